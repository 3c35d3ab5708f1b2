//! A [`Tail`] follows this keeper's log for as long as anyone watches it, and wakes the watches
//! that each batch concerns. Each batch is read once, on a thread that no write waits for.
//!
//! It starts from a confirmed snapshot, so an old or empty disk has caught up by then. While the log
//! stands still it has its place confirmed every second, because a keeper that hears nothing must
//! not pass for a cluster in which nothing happens. It ends if that fails, or the store starts over.

use std::sync::Arc;
use std::time::{Duration, Instant};

use etcd_proto::WatchCreateRequest;
use keeper::Refusal;
use keeper_server::Handle;
use parking_lot::Mutex;
use records::Failure;
use records::watch::{History, Recent, Run, Shared};
use serde::{Deserialize, Serialize};
use store::Snapshot;
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::sleepers::{Bed, Sleepers};
use crate::errors;
use crate::readers::off_thread;

const CONFIRM_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough for an election.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(2);
/// How long a tail goes on after its last use.
pub const LINGER: Duration = Duration::from_secs(10);
/// What watches have read of the history is dropped once none has been behind for this long.
const HISTORY_LINGER: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 4 << 20;

/// `None` once it has ended.
pub struct Tail(Mutex<Option<State>>);

struct State {
    /// No older than `recent`.
    snapshot: Snapshot,
    recent: Recent,
    history: Arc<History>,
    history_used_at: Instant,
    /// As of the last watch to begin, which may have been told of later changes than a hidden delete.
    erased_up_to: i64,
    sleepers: Sleepers,
    used_at: Instant,
}

/// What [`records::watch::page`] needs for a page from some revision on.
pub struct PageSource {
    pub snapshot: Snapshot,
    pub recent: Option<Recent>,
    history: Arc<History>,
}

impl PageSource {
    pub fn shared(&self) -> Shared<'_> {
        let applied = self.snapshot.applied();
        Shared { recent: self.recent.as_ref(), history: Some(&self.history), applied }
    }
}

/// What a watch learns by waiting.
#[derive(Serialize, Deserialize)]
pub struct Lull {
    /// Nothing concerns it up to this revision.
    pub quiet_until: i64,
    /// Whether something may after that.
    pub has_news: bool,
}

impl Tail {
    /// `snapshot` is confirmed and at `revision`. `store` was the keeper's before it was asked for.
    pub fn start(
        keeper: Handle,
        store: u32,
        snapshot: Snapshot,
        revision: i64,
        history: History,
    ) -> Arc<Self> {
        // The state's snapshot may be renewed before the task first runs, so that gets its own.
        let (recent, from) = (Recent::after(revision), (snapshot.clone(), revision));
        let state = State {
            snapshot,
            recent,
            history: Arc::new(history),
            history_used_at: Instant::now(),
            erased_up_to: 0,
            sleepers: Sleepers::default(),
            used_at: Instant::now(),
        };
        let tail = Arc::new(Self(Mutex::new(Some(state))));
        tokio::spawn(tail.clone().run(keeper, store, from));
        tail
    }

    pub fn has_ended(&self) -> bool {
        self.0.lock().is_none()
    }

    /// No later page has what was erased before the call, even if the tail is behind.
    pub fn renew(&self, erased_up_to: i64) {
        _ = self.with(|state| {
            state.snapshot = state.snapshot.renewed();
            state.erased_up_to = state.erased_up_to.max(erased_up_to);
        });
    }

    pub fn since(&self, revision: i64) -> Result<PageSource, Status> {
        self.with(|state| {
            let recent = state.recent.since(revision);
            if recent.is_none() {
                state.history_used_at = Instant::now();
            }
            PageSource { snapshot: state.snapshot.clone(), recent, history: state.history.clone() }
        })
    }

    /// Returns as soon as there may be news for `watch`, or else after `impatience`.
    pub async fn wait(
        &self,
        watch: &WatchCreateRequest,
        impatience: impl Future<Output = ()>,
    ) -> Result<Lull, Status> {
        let sleep = self.with(|state| match state.recent.quiet_until(watch) {
            _ if watch.start_revision <= state.erased_up_to => Err(watch.start_revision - 1),
            quiet_until if quiet_until < state.recent.revision() => Err(quiet_until),
            _ => Ok(state.sleepers.add(watch.clone())),
        })?;
        let (bed, mut woken) = match sleep {
            Ok(asleep) => asleep,
            Err(quiet_until) => return Ok(Lull { quiet_until, has_news: true }),
        };
        let sleep = Sleep { tail: self, bed };
        let quiet_until = tokio::select! {
            biased;
            quiet_until = &mut woken => quiet_until,
            () = impatience => {
                drop(sleep);
                woken.await
            }
        };
        let quiet_until = quiet_until.map_err(|_| ended())?;
        let has_news = self.with(|state| quiet_until < state.recent.revision()).unwrap_or(false);
        Ok(Lull { quiet_until, has_news })
    }

    async fn run(self: Arc<Self>, keeper: Handle, store: u32, from: (Snapshot, i64)) {
        self.follow(&keeper, store, from).await;
        if let Some(state) = self.0.lock().take() {
            state.sleepers.wake_all(state.recent.revision());
        }
    }

    async fn follow(
        self: &Arc<Self>,
        keeper: &Handle,
        store: u32,
        (mut seen, mut revision): (Snapshot, i64),
    ) -> Option<()> {
        let (mut applied, mut noted_at) = (keeper.applied(), None);
        let is_in_use =
            |state: &State| !state.sleepers.is_empty() || state.used_at.elapsed() < LINGER;
        while self.0.lock().as_ref().is_some_and(is_in_use) {
            if noted_at.is_none_or(|at: Instant| at.elapsed() >= CONFIRM_INTERVAL) {
                keeper.note_watched();
                noted_at = Some(Instant::now());
            }
            let end = seen.applied();
            let news = async {
                applied.wait_for(|now| now.store != store || now.end > end).await.map(|now| *now)
            };
            let confirmation = async {
                sleep(CONFIRM_INTERVAL).await;
                matches!(
                    timeout(CONFIRM_PATIENCE, keeper.read()).await,
                    Ok(Ok(_) | Err(Refusal::Busy))
                )
            };
            let may_go_on = tokio::select! {
                now = news => now.is_ok_and(|now| now.store == store),
                is_confirmed = confirmation => is_confirmed,
            };
            if !may_go_on {
                break;
            }
            // Even without news: an old snapshot would keep the values that died last on the disk.
            let tail = self.clone();
            // The store remembers its fault, and the keeper acts on it.
            (seen, revision) = off_thread(move || tail.advance(&seen, revision)).await.ok()?;
        }
        None
    }

    /// Takes in all that was applied since `seen`, which keeps those entries from being trimmed.
    fn advance(&self, seen: &Snapshot, mut revision: i64) -> Result<(Snapshot, i64), Failure> {
        let (now, mut slot) = (seen.renewed(), seen.applied());
        while slot < now.applied() {
            let entries = seen.entries(slot, READ_BYTES)?;
            for entry in entries.iter().take((now.applied() - slot) as usize) {
                slot = slot + 1;
                let Some(run) = Run::read(entry, revision)? else { continue };
                revision = run.revision();
                if let Some(state) = &mut *self.0.lock() {
                    state.move_to(&now);
                    state.add(run);
                }
            }
        }
        // An older one would hold on to segments that cleaning is done with.
        let unused = self.0.lock().as_mut().and_then(|state| {
            state.move_to(&now);
            (state.history_used_at.elapsed() > HISTORY_LINGER).then(|| state.history.clone())
        });
        unused.iter().for_each(|history| history.clear());
        Ok((now, revision))
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> Result<T, Status> {
        let mut state = self.0.lock();
        let state = state.as_mut().ok_or_else(ended)?;
        state.used_at = Instant::now();
        Ok(act(state))
    }
}

impl State {
    fn move_to(&mut self, snapshot: &Snapshot) {
        if snapshot.applied() >= self.snapshot.applied() {
            self.snapshot = snapshot.clone();
        }
    }

    fn add(&mut self, run: Run) {
        let before = self.recent.revision();
        self.sleepers.wake_concerned(&run, before);
        self.recent.push(run);
    }
}

/// Ends a sleep that no change has ended, also if its watch is cancelled.
struct Sleep<'a> {
    tail: &'a Tail,
    bed: Bed,
}

impl Drop for Sleep<'_> {
    fn drop(&mut self) {
        _ = self.tail.with(|state| state.sleepers.wake(&self.bed, state.recent.revision()));
    }
}

fn ended() -> Status {
    errors::refused(Refusal::NoLeader)
}
