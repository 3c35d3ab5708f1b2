//! The [`Switchboard`] forwards a request to the leader of a shard in which this keeper has no
//! seat. Every keeper keeps asking every other what it leads, so that one hop is enough.
//!
//! A call is made again only if it is known to have had no effect.

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Cluster;
use net::{Event, Identity, Peer};
use parking_lot::{Mutex, RwLock};
use paxos::ShardId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::{Handle, Host, WriteResult};
use crate::{Refusal, State};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Enough to learn who has taken over a seat. A call that waits holds up its client's connection.
const ATTEMPTS_MAX: usize = 6;
/// A keeper that keeps restarting must not be handed shards each time.
const STEADY_AFTER: Duration = Duration::from_secs(2);

/// Answers a question about a shard, given the keeper that holds it here.
pub type Answerer =
    Box<dyn Fn(Handle, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    Poll,
    Request {
        id: u64,
        kind: Kind,
        shard: ShardId,
        #[serde(skip)]
        body: Bytes,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Kind {
    Write,
    Question,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Return {
    Seats(Seats),
    Outcome(u64, Outcome),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Done(#[serde(skip)] Bytes),
    Refused(Refusal),
    NotHere,
}

pub(super) type Seats = BTreeMap<ShardId, Standing>;

/// How a keeper stands in one shard. The greater, the better to call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Standing {
    CatchingUp,
    Standby,
    Leader { ballot: u64 },
}

#[derive(Default)]
pub(super) struct Switchboard {
    remotes: RwLock<HashMap<String, Arc<Remote>>>,
    pub answerer: OnceLock<Answerer>,
}

/// Two links, so that no flood of answers can break the one that has writes under way.
struct Remote {
    writes: Line,
    questions: Line,
}

struct Line {
    sender: net::Sender<Call>,
    state: Arc<Mutex<LineState>>,
}

#[derive(Default)]
struct LineState {
    connected_at: Option<Instant>,
    seats: Seats,
    last_id: u64,
    waiting: HashMap<u64, Waiter>,
    /// By shard, so that one that is stuck does not use up the others' room.
    waiting_bytes: HashMap<ShardId, usize>,
}

struct Waiter {
    shard: ShardId,
    bytes: usize,
    outcome: oneshot::Sender<Outcome>,
}

impl Switchboard {
    pub async fn write(&self, cluster: &Cluster, shard: ShardId, command: Bytes) -> WriteResult {
        self.call(cluster, shard, Kind::Write, command).await
    }

    pub async fn ask(&self, cluster: &Cluster, shard: ShardId, question: Bytes) -> WriteResult {
        self.call(cluster, shard, Kind::Question, question).await
    }

    pub fn leading_ballot(&self, cluster: &Cluster, shard: ShardId) -> Option<u64> {
        match self.best(cluster, shard)? {
            (Standing::Leader { ballot }, _) => Some(ballot),
            _ => None,
        }
    }

    /// What the other keepers last said of their seats.
    pub fn steady_keepers(&self) -> BTreeMap<String, Seats> {
        let steady = |(name, remote): (&String, &Arc<Remote>)| {
            let state = remote.questions.state.lock();
            (state.connected_at?.elapsed() > STEADY_AFTER)
                .then(|| (name.clone(), state.seats.clone()))
        };
        self.remotes.read().iter().filter_map(steady).collect()
    }

    /// Keeps links to all other keepers, unless there is one shard and they all sit in it.
    pub async fn keep_in_touch(&self, identity: &Identity) -> Infallible {
        let layout = identity.layout();
        loop {
            let cluster = layout.borrow().clone();
            let is_needed = !matches!(cluster.shards(), [only] if only.keepers.len() == cluster.keepers().count());
            let others =
                cluster.keepers().filter(|it| is_needed && it.name != identity.node().name);
            for name in others.map(|keeper| &keeper.name) {
                let known = self.remotes.read().get(name).cloned();
                let remote = known.unwrap_or_else(|| {
                    let [writes, questions] = [(); 2].map(|()| Line::dial(identity, name));
                    let remote = Arc::new(Remote { writes, questions });
                    self.remotes.write().insert(name.clone(), remote.clone());
                    remote
                });
                remote.questions.sender.send(Call::Poll);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// A write that is on its way here when the process ends has an unknown outcome. So once this
    /// keeper offers no seats, it stays until the others have asked again.
    pub async fn let_callers_leave(&self) {
        if !self.remotes.read().is_empty() {
            tokio::time::sleep(POLL_INTERVAL * 3).await;
        }
    }

    async fn call(
        &self,
        cluster: &Cluster,
        shard: ShardId,
        kind: Kind,
        body: Bytes,
    ) -> WriteResult {
        for _ in 0..ATTEMPTS_MAX {
            if let Some((_, remote)) = self.best(cluster, shard) {
                let line = match kind {
                    Kind::Write => &remote.writes,
                    Kind::Question => &remote.questions,
                };
                match (line.call(kind, shard, body.clone(), cluster.tuning.queue_bytes).await, kind)
                {
                    (Some(Outcome::Done(reply)), _) => return Ok(reply),
                    (Some(Outcome::Refused(refusal)), _) => return Err(refusal),
                    (None, Kind::Write) => return Err(Refusal::TimedOut),
                    (None, Kind::Question) | (Some(Outcome::NotHere), _) => {}
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(Refusal::NoLeader)
    }

    /// With no leader in sight, a standby holds the request until there is one.
    fn best(&self, cluster: &Cluster, shard: ShardId) -> Option<(Standing, Arc<Remote>)> {
        let remotes = self.remotes.read();
        let keepers = cluster.shard(shard).keepers.iter().filter_map(|name| remotes.get(name));
        let seated = keepers
            .filter_map(|remote| Some((*remote.questions.state.lock().seats.get(&shard)?, remote)));
        seated.max_by_key(|(standing, _)| *standing).map(|(standing, it)| (standing, it.clone()))
    }
}

impl Line {
    fn dial(identity: &Identity, name: &str) -> Self {
        let state = Arc::<Mutex<LineState>>::default();
        let heard = state.clone();
        let sender =
            net::dial(identity, Peer::Keeper(name.into()), move |it| heard.lock().hear(it));
        Self { sender, state }
    }

    /// `None` if the link broke. It needs no timer: the other end has one, and a silent link breaks.
    async fn call(
        &self,
        kind: Kind,
        shard: ShardId,
        body: Bytes,
        bytes_max: usize,
    ) -> Option<Outcome> {
        let (outcome, heard) = oneshot::channel();
        let id = {
            let state = &mut *self.state.lock();
            let (waiting_bytes, bytes) =
                (state.waiting_bytes.entry(shard).or_default(), body.len() + 512);
            if state.connected_at.is_none() {
                return Some(Outcome::NotHere);
            } else if *waiting_bytes > bytes_max {
                return Some(Outcome::Refused(Refusal::Busy));
            }
            *waiting_bytes += bytes;
            state.last_id += 1;
            state.waiting.insert(state.last_id, Waiter { shard, bytes, outcome });
            state.last_id
        };
        self.sender.send(Call::Request { id, kind, shard, body });
        heard.await.ok()
    }
}

impl LineState {
    fn hear(&mut self, event: Event<Return>) {
        match event {
            Event::Connected => self.connected_at = Some(Instant::now()),
            // Ids go on rising: a call that raced with the break may yet be answered.
            Event::Disconnected => *self = Self { last_id: self.last_id, ..Self::default() },
            Event::Message(Return::Seats(seats)) => self.seats = seats,
            Event::Message(Return::Outcome(id, outcome)) => {
                if let Some(waiter) = self.waiting.remove(&id) {
                    self.waiting_bytes.entry(waiter.shard).and_modify(|all| *all -= waiter.bytes);
                    _ = waiter.outcome.send(outcome);
                }
            }
        }
    }
}

/// The other end of a [`Line`].
pub(super) fn answer(host: &Host, call: Call, back: &net::Sender<Return>) {
    let Call::Request { id, kind, shard, body } = call else {
        return back.send(Return::Seats(seats_of(host)));
    };
    let (host, back) = (host.clone(), back.clone());
    tokio::spawn(async move {
        let outcome =
            match (host.seat_for_other_keepers(shard), kind, host.switchboard().answerer.get()) {
                (Some(keeper), Kind::Write, _) => {
                    keeper.write(body).await.map_or_else(Outcome::Refused, Outcome::Done)
                }
                (Some(keeper), Kind::Question, Some(answer)) => {
                    Outcome::Done(answer(keeper, body).await)
                }
                _ => Outcome::NotHere,
            };
        back.send(Return::Outcome(id, outcome));
    });
}

pub(super) fn seats_of(host: &Host) -> Seats {
    host.shards()
        .into_keys()
        .filter_map(|id| Some((id, standing(&host.seat_for_other_keepers(id)?))))
        .collect()
}

fn standing(keeper: &Handle) -> Standing {
    let status = keeper.status();
    match status.state {
        State::Leader => Standing::Leader { ballot: status.ballot },
        State::Standby => Standing::Standby,
        State::CatchingUp => Standing::CatchingUp,
    }
}

impl wire::Message for Call {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Request { body, .. } = self {
            visit(body);
        }
    }
}

impl wire::Message for Return {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Outcome(_, Outcome::Done(reply)) = self {
            visit(reply);
        }
    }
}
