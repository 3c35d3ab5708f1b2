//! The [`Forwarder`] forwards a request to the leader of a shard in which this keeper has no
//! seat, or is catching up. Every keeper keeps asking every other what it leads, so that one hop
//! is enough.
//!
//! A call is made again only if it is known to have had no effect.

mod line;
mod messages;

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Cluster;
use net::Identity;
use parking_lot::RwLock;
use paxos::ShardId;

use crate::{Handle, Host, WriteResult};
use keeper::{Refusal, State};
use line::Line;
use messages::{Call, Kind, Outcome, Return};
pub(crate) use messages::{Seats, Standing};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Enough to learn who has taken over a seat. A call that waits holds up its client's connection.
const ATTEMPTS_MAX: usize = 6;
/// With none of a shard's keepers in reach for this long, its calls no longer wait for one.
const OUTAGE_AFTER: Duration = Duration::from_secs(1);
/// A keeper that keeps restarting must not be handed shards each time.
const STEADY_AFTER: Duration = Duration::from_secs(2);

/// Answers a question about a shard, given the keeper that holds it here.
pub type Answerer =
    Box<dyn Fn(Handle, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Forwarder {
    remotes: RwLock<HashMap<String, Arc<Remote>>>,
    out_of_reach_since: RwLock<HashMap<ShardId, Instant>>,
    pub answerer: OnceLock<Answerer>,
}

/// Two links, so that no flood of answers can break the one that has writes under way.
struct Remote {
    writes: Line,
    questions: Line,
}

impl Forwarder {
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

    /// Keeps links to all other keepers.
    pub async fn keep_in_touch(&self, identity: &Identity) -> Infallible {
        let layout = identity.layout();
        loop {
            let cluster = layout.borrow().clone();
            let others = cluster.keepers().filter(|it| it.name != identity.node().name);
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
            self.note_outages(&cluster);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn note_outages(&self, cluster: &Cluster) {
        let mut since = self.out_of_reach_since.write();
        for shard in cluster.shards() {
            match self.best(cluster, shard.id) {
                Some(_) => _ = since.remove(&shard.id),
                None => _ = since.entry(shard.id).or_insert_with(Instant::now),
            }
        }
    }

    fn is_outage(&self, shard: ShardId) -> bool {
        self.out_of_reach_since.read().get(&shard).is_some_and(|it| it.elapsed() > OUTAGE_AFTER)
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
            } else if self.is_outage(shard) {
                break;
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

/// The other end of a [`Line`].
pub(crate) fn answer(host: &Host, call: Call, back: &net::Sender<Return>) {
    let Call::Request { id, kind, shard, body } = call else {
        return back.send(Return::Seats(seats_of(host)));
    };
    let (host, back) = (host.clone(), back.clone());
    tokio::spawn(async move {
        let outcome =
            match (host.seat_for_other_keepers(shard), kind, host.forwarder().answerer.get()) {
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

pub(crate) fn seats_of(host: &Host) -> Seats {
    let is_impaired = host.shards().values().any(|keeper| keeper.status().impairment.is_some());
    host.shards()
        .into_keys()
        .filter_map(|id| Some((id, standing(&host.seat_for_other_keepers(id)?, is_impaired))))
        .collect()
}

fn standing(keeper: &Handle, is_impaired: bool) -> Standing {
    let status = keeper.status();
    match status.state {
        State::Leader => Standing::Leader { ballot: status.ballot },
        State::Standby if is_impaired => Standing::Impaired,
        State::Standby => Standing::Standby,
        State::CatchingUp => Standing::CatchingUp,
    }
}
