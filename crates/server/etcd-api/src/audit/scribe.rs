//! The [`Scribe`] takes what a keeper has recorded to the log, within a few seconds, and to its shards
//! in turn. A keeper that gets no calls writes nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keeper::{Refusal, State, Trouble};
use keeper_server::{Command, Handle, Host};
use parking_lot::{Mutex, RwLock};
use paxos::ShardId;
use store::ClientId;
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use trail::{Note, Outcome, PAGE_BYTES, Page, Recorder, Sheet, Who};

use super::spool::{Pages, Spool, Writer};
use crate::readers::off_thread;

/// How long an event waits for others. A page takes 200 bytes of its own, and a search must visit each.
pub const GATHERING_TIME: Duration = Duration::from_secs(4);
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A keeper has five seconds to stop, and its clients get 3.75 of them. What they leave of those can be
/// used too, while the log takes pages.
const STOP_TIME: Duration = Duration::from_millis(500);
const CLIENTS_STOP_TIME: Duration = Duration::from_millis(3750);
/// A log that has taken no page for so long is stalled, if no shard can be written. That is more than an
/// election takes.
const STALL_TIME: Duration = Duration::from_secs(5);
/// How long a run's first answers can be held up by the mark of its start.
const MARK_PATIENCE: Duration = Duration::from_secs(1);
/// How long the command that shuts a keeper out may take to commit that.
const LEAVING_TIME: Duration = Duration::from_secs(10);
/// With so much held, the books that have an eighth of it are stored before their time.
const EARLY_BYTES: usize = 512 << 10;
/// So many full pages are on their way at once, or up to 64 times as many small ones.
const PAGES_AT_ONCE: usize = 4;

pub struct Scribe {
    host: Host,
    flushes: Flushes,
    task: JoinHandle<()>,
    _folding: JoinSet<()>,
}

#[derive(Clone, Default)]
pub struct Flushes {
    asked: watch::Sender<Asked>,
    /// The last that has been carried out.
    done: watch::Sender<u64>,
    /// Whether the run's start is in the log, or has been waited for in vain.
    is_marked: Arc<AtomicBool>,
    /// Until then, answers wait for their events.
    leaves_by: Arc<RwLock<Option<Instant>>>,
    pub spool: Spool,
    pub(super) copies: super::queue::Copies,
}

#[derive(Clone, Copy, Default)]
struct Asked {
    flush: u64,
    is_last: bool,
    /// Even if no call has been recorded yet.
    marks_start: bool,
}

/// The shards whose last try of a page failed, and not merely because they were busy.
#[derive(Default)]
struct Failures(Mutex<BTreeSet<ShardId>>);

impl Failures {
    fn note(&self, shard: ShardId, refusal: Option<&Refusal>) {
        match refusal {
            None | Some(Refusal::Busy) => self.0.lock().remove(&shard),
            Some(_) => self.0.lock().insert(shard),
        };
    }

    fn cover(&self, shards: &[ShardId]) -> bool {
        shards.iter().all(|it| self.0.lock().contains(it))
    }
}

impl Scribe {
    pub async fn start(host: Host, flushes: Flushes) -> anyhow::Result<Self> {
        let (identity, keyring) = (host.identity(), host.keyring().clone());
        let folder = identity.cluster().data_dir(&identity.node().name);
        let reserve_bytes = identity.tuning().reserve_bytes;
        let account = host.account().clone();
        let writer =
            off_thread(move || Writer::open(folder, keyring, account, reserve_bytes)).await?;
        let (sent, unsent) = host.recorder().adopt(&writer.unstored);
        flushes.spool.start(writer, host.clone())?;
        let task = tokio::spawn(run(host.clone(), flushes.clone(), sent, unsent));
        let fold = |shard| super::queue::fold_in_time(host.clone(), shard, flushes.copies.clone());
        let _folding = all_shards(&host).into_iter().map(fold).collect();
        Ok(Self { task, host, flushes, _folding })
    }

    /// Once no more calls are answered.
    pub async fn stop(mut self, asked_at: Instant) {
        let is_all_stored = self.store_the_rest(asked_at).await;
        if !is_all_stored {
            tracing::warn!("stopping before the end of the audit trail is in the log");
            self.task.abort();
        }
        self.flushes.spool.end(self.host.recorder().notes(), is_all_stored).await;
    }

    async fn store_the_rest(&mut self, asked_at: Instant) -> bool {
        self.flushes.asked.send_modify(|it| it.is_last = true);
        let mut before = self.host.recorder().held_bytes();
        while timeout(STOP_TIME, &mut self.task).await.is_err() {
            let left = self.host.recorder().held_bytes();
            if left >= std::mem::replace(&mut before, left)
                || asked_at.elapsed() > CLIENTS_STOP_TIME
            {
                return false;
            }
        }
        true
    }
}

impl Flushes {
    /// Returns once a crash would leave a mark in the trail. The caller has `waited` so long already.
    pub async fn mark_start(&self, waited: Duration) {
        if !self.is_marked.load(Relaxed) {
            self.asked.send_modify(|it| it.marks_start = true);
            let Some(patience) = MARK_PATIENCE.checked_sub(waited) else { return };
            _ = Box::pin(timeout(patience, self.flush())).await;
            self.is_marked.store(true, Relaxed);
        }
    }

    /// A keeper that is shut out stores no more, and never runs again. So from now on it gathers nothing.
    pub async fn prepare_to_leave(&self) {
        *self.leaves_by.write() = Some(Instant::now() + LEAVING_TIME);
        self.flush().await;
    }

    pub async fn flush_if_leaving(&self) {
        let leaves_by = *self.leaves_by.read();
        if let Some(end) = leaves_by.filter(|&end| Instant::now() < end) {
            _ = Box::pin(timeout_at(end, self.flush())).await;
        }
    }

    /// Returns once all that has been recorded is in the log.
    pub async fn flush(&self) {
        self.asked.send_modify(|it| it.flush += 1);
        let flush = self.asked.borrow().flush;
        _ = self.done.subscribe().wait_for(|&done| done >= flush).await;
    }
}

/// A start that no stop precedes shows where a crash may have dropped events. `sent` and `unsent`
/// are what the last run has left.
async fn run(host: Host, flushes: Flushes, mut sent: Pages, unsent: Vec<Sheet>) {
    let (own, mut asked) = (host.recorder().book(Who::default()), flushes.asked.subscribe());
    own.note("KeeperStarted", Outcome::Ok);
    sent.extend(lay_out(&host, &flushes.spool, unsent, true).await);
    let (mut waiting, mut pages, mut bytes_min, mut empty_at) = (Vec::new(), 0, 0, Instant::now());
    loop {
        let Asked { flush, is_last, marks_start } = *asked.borrow_and_update();
        if bytes_min == 0 || is_last || flush > *flushes.done.borrow() {
            (bytes_min, empty_at) = (0, Instant::now());
        }
        waiting.extend(host.recorder().take(bytes_min));
        let has_calls = !sent.is_empty() || waiting.iter().any(|it| *it.who() != Who::default());
        if pages > 0 || marks_start || has_calls {
            sent.extend(lay_out(&host, &flushes.spool, std::mem::take(&mut waiting), false).await);
            pages += store_all(&host, std::mem::take(&mut sent), pages).await;
            // Only now, since pages overtake each other.
            if is_last {
                own.note("KeeperStopped", Outcome::Ok);
                let last = lay_out(&host, &flushes.spool, host.recorder().take(0), false).await;
                store_all(&host, last, pages).await;
            }
        }
        flushes.done.send_replace(flush);
        if is_last {
            return;
        }
        let taken_bytes = waiting.iter().map(|it| it.events.len()).sum();
        bytes_min = tokio::select! {
            _ = asked.changed() => 0,
            bytes_min = gather(host.recorder(), taken_bytes, &mut empty_at) => bytes_min,
        };
    }
}

/// Waits until much is held, or what is beyond `taken_bytes` has waited long enough. Returns how much
/// a book must hold to be stored now.
async fn gather(recorder: &Recorder, taken_bytes: usize, empty_at: &mut Instant) -> usize {
    loop {
        if recorder.held_bytes() == taken_bytes {
            *empty_at = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
        if empty_at.elapsed() >= GATHERING_TIME {
            return 0;
        } else if recorder.held_bytes() >= EARLY_BYTES {
            return EARLY_BYTES / 8;
        }
    }
}

/// The spool has their ids first, so that a search drops those which the next run stores again.
async fn lay_out(host: &Host, spool: &Spool, sheets: Vec<Sheet>, are_adopted: bool) -> Pages {
    let laid_out = match are_adopted {
        // Then only a page that has all of a sheet can outrank it.
        true => sheets.into_iter().map(|it| vec![it]).collect(),
        false => Page::lay_out(sheets),
    };
    spool
        .name_pages(host.recorder().notes(), &host.identity().node().name, laid_out, are_adopted)
        .await
}

/// Returns their number. Meanwhile it tells the recorder whether the log is stalled.
async fn store_all(host: &Host, pages: Pages, first_turn: usize) -> usize {
    let (recorder, failed) = (host.recorder(), &Failures::default());
    let (count, room) = (pages.len(), &Semaphore::new(PAGES_AT_ONCE * PAGE_BYTES));
    let store = |(turn, (page, sheets)): (usize, (u128, Vec<Sheet>))| async move {
        let bytes = sheets.iter().map(|it| it.events.len()).sum::<usize>();
        let _room = room.acquire_many(bytes.clamp(PAGE_BYTES / 64, PAGE_BYTES) as u32).await;
        store(host, page, sheets.into(), turn, failed).await;
        recorder.notes().add(|_| Note::Stored { page });
    };
    let mut storing = FuturesUnordered::from_iter((first_turn..).zip(pages).map(store));
    let mut stored_at = Instant::now();
    while !storing.is_empty() {
        if timeout(POLL_INTERVAL, storing.next()).await.is_ok() {
            stored_at = Instant::now();
        }
        recorder
            .set_stalled(stored_at.elapsed() > STALL_TIME && failed.cover(&writable_shards(host)));
        meters::UNRECORDED_CALLS.inc_by(recorder.newly_unrecorded());
    }
    count
}

/// Tries until some shard has committed the page.
async fn store(host: &Host, id: u128, sheets: Arc<[Sheet]>, first_turn: usize, failed: &Failures) {
    let (keeper, encoded) = (host.identity().node().name.clone(), sheets.clone());
    let append = move |to: &mut _| Page::command(&keeper, id, &encoded, to);
    let command = off_thread(|| Command::new(ClientId::default(), u64::MAX, append)).await;
    let mut pause = RETRY_PAUSE;
    for turn in first_turn.. {
        let shards = writable_shards(host);
        let Some(&shard) = turn.checked_rem(shards.len()).map(|at| &shards[at]) else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        let outcome = execute(host, shard, &command).await;
        failed.note(shard, outcome.as_ref().err());
        if outcome.is_ok() {
            return;
        }
        sleep(pause).await;
        pause = RETRY_PAUSE_MAX.min(2 * pause);
    }
}

/// For a command of the trail's, which no rights forbid and no leader rejects.
pub async fn execute(host: &Host, shard: ShardId, command: &Command) -> Result<Bytes, Refusal> {
    let reply = host.execute(shard, command).await?.ok();
    reply.and_then(records::decode_reply).and_then(Result::ok).ok_or(Refusal::TimedOut)
}

/// A write that is refused, or times out, would show in `status` as if it were a client's. So shards
/// whose state this keeper does not know are tried only if it has none of its own, or memory is short.
fn writable_shards(host: &Host) -> Vec<ShardId> {
    let own = host.shards();
    let tries_others = own.is_empty() || host.recorder().is_crowded();
    let mut shards = all_shards(host);
    shards.retain(|it| own.get(it).map_or(tries_others, is_writable));
    shards
}

fn all_shards(host: &Host) -> Vec<ShardId> {
    host.identity().cluster().shards().iter().map(|it| it.id).collect()
}

pub fn is_writable(keeper: &Handle) -> bool {
    let status = keeper.status();
    let is_full = status.refusing == Some(Trouble::LowOnSpace)
        || status.state == State::Leader && status.low_on_space;
    status.waiting_for.is_none() && !is_full
}

#[cfg(test)]
mod tests {
    use super::*;

    /// K110
    #[test]
    fn the_log_is_stalled_only_once_every_shard_has_failed() {
        let (failed, shards) = (Failures::default(), [ShardId(0), ShardId(1)]);
        let is_stalled_after = |shard: usize, refusal| {
            failed.note(shards[shard], Some(&refusal));
            failed.cover(&shards)
        };
        assert!(!is_stalled_after(0, Refusal::TimedOut) && !is_stalled_after(1, Refusal::Busy));
        assert!(is_stalled_after(1, Refusal::NoSpace));
        assert!(!is_stalled_after(0, Refusal::Busy));
    }
}
