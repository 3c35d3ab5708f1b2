//! The [`Forwarder`] forwards a request to the leader of a shard in which this keeper is no
//! member, or is catching up. Every keeper hears from every other what it leads, so that one hop
//! is enough.
//!
//! A call is made again only if it is known to have had no effect.

mod line;
mod messages;
mod questions;
mod subscribers;

use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::future::ready;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Role;
use futures_util::stream::{FuturesUnordered, StreamExt};
use membership::View;
use net::{Identity, Peer};
use parking_lot::RwLock;
use paxos::ShardId;
use reactors::{Place, Reactors};
use store::ClientId;

use crate::{Handle, Host, WriteResult, await_configuration, machine};
use keeper::{Refusal, State};
use line::Line;
use messages::{Call, Kind, Outcome, Return};
pub(crate) use messages::{Standing, Standings};
use questions::Questions;
use subscribers::Subscribers;

/// Other keepers learn within this time that a keeper's standings have changed.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// From protocol 14 on they are told. They still ask now and then, for a keeper that is opening
/// its shards, or that cannot call them with a new configuration.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Enough to learn who has taken over a shard. A call that waits holds up its client's connection.
const ATTEMPTS_MAX: usize = 6;
/// With none of a shard's keepers in reach for this long, its calls no longer wait for one.
const OUTAGE_AFTER: Duration = Duration::from_secs(1);
/// A keeper that keeps restarting must not be handed shards each time.
const STEADY_AFTER: Duration = Duration::from_secs(2);

/// Answers a question about a shard, given the keeper that holds it here.
pub type Answerer =
    Box<dyn Fn(Handle, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;

pub(crate) struct Forwarder {
    identity: Identity,
    remotes: RwLock<HashMap<String, Arc<Remote>>>,
    out_of_reach_since: RwLock<HashMap<ShardId, Instant>>,
    pub answerer: OnceLock<Answerer>,
    questions: Questions,
    subscribers: Subscribers,
    /// Where other keepers' calls wait for their outcomes.
    serving: Place,
}

/// Two links, so that no flood of answers can break the one that has writes under way.
struct Remote {
    peer: Peer,
    writes: Line,
    questions: Line,
}

impl Forwarder {
    pub fn new(identity: &Identity) -> std::io::Result<Self> {
        let serving = Reactors::start("calls", 1, || ())?.next_place();
        let (remotes, out_of_reach_since, answerer, questions, subscribers) = Default::default();
        let identity = identity.clone();
        Ok(Self {
            identity,
            remotes,
            out_of_reach_since,
            answerer,
            questions,
            subscribers,
            serving,
        })
    }

    pub async fn write(&self, shard: ShardId, command: Bytes) -> WriteResult {
        self.call(shard, Kind::Write, machine::client_of(&command), command).await
    }

    pub async fn ask(&self, shard: ShardId, client: ClientId, question: Bytes) -> WriteResult {
        self.call(shard, Kind::Question, client, question).await
    }

    /// Puts `question` to every keeper in reach that offers `shard`, and drops their answers.
    pub async fn ask_all(&self, shard: ShardId, question: Bytes) {
        let bytes_max = self.identity.view().latest().tuning.queue_bytes;
        let ask = async |remote: Arc<Remote>| {
            if remote.questions.state.lock().standings.contains_key(&shard) {
                let (client, body) = (ClientId::default(), question.clone());
                remote.questions.call(Kind::Question, shard, client, body, bytes_max).await;
            }
        };
        let asked = FuturesUnordered::from_iter(self.remotes.read().values().cloned().map(ask));
        asked.count().await;
    }

    pub async fn confirm(&self, shard: ShardId) -> Result<(), Refusal> {
        self.call(shard, Kind::Confirm, ClientId::default(), Bytes::new()).await.map(drop)
    }

    /// Succeeds as soon as `shard` answers at any other keeper.
    pub async fn probe(&self, shard: ShardId) -> Result<(), Refusal> {
        let bytes_max = self.identity.view().latest().tuning.queue_bytes;
        let probe = async |remote: Arc<Remote>| {
            let (client, body) = (ClientId::default(), Bytes::new());
            let outcome = remote.questions.call(Kind::Probe, shard, client, body, bytes_max).await;
            matches!(outcome, Some(Outcome::Done { .. }))
        };
        let probes = FuturesUnordered::from_iter(self.remotes.read().values().cloned().map(probe));
        probes.any(ready).await.then_some(()).ok_or(Refusal::NoLeader)
    }

    /// Whether another keeper of `shard` leads it, or is current and staying.
    pub fn has_fit_keeper(&self, shard: ShardId) -> bool {
        self.best(shard).is_some_and(|(standing, _)| standing > Standing::Leaving)
    }

    /// Whether a call for `shard`, of any kind, would leave at once.
    pub fn reaches(&self, shard: ShardId) -> bool {
        self.best(shard).is_some_and(|(_, it)| it.writes.state.lock().connected_at.is_some())
    }

    pub fn leading_ballot(&self, shard: ShardId) -> Option<u64> {
        match self.best(shard)? {
            (Standing::Leader { ballot }, _) => Some(ballot),
            _ => None,
        }
    }

    /// What the other keepers last said of their shards.
    pub fn steady_keepers(&self) -> BTreeMap<String, Standings> {
        let steady = |(name, remote): (&String, &Arc<Remote>)| {
            let state = remote.questions.state.lock();
            (state.connected_at?.elapsed() > STEADY_AFTER)
                .then(|| (name.clone(), state.standings.clone()))
        };
        self.remotes.read().iter().filter_map(steady).collect()
    }

    /// Keeps links to all other keepers, and keeps them told of `host`'s standings.
    pub async fn keep_in_touch(&self, host: &Host) -> Infallible {
        let mut views = self.identity.views();
        views.mark_changed();
        loop {
            let is_new = views.has_changed().is_ok_and(|is_new| is_new);
            let view = views.borrow_and_update().clone();
            if is_new {
                self.follow(&view);
            }
            let is_upgraded = config::is_upgraded(view.protocol());
            if is_upgraded {
                self.subscribers.tell_changes(|| standings_of(host));
            }
            let interval = if is_upgraded { REFRESH_INTERVAL } else { Duration::ZERO };
            for remote in self.remotes.read().values() {
                remote.questions.poll(view.directory().version(), interval);
            }
            self.note_outages(&view);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn follow(&self, view: &View) {
        let keepers = view.keepers();
        let mut remotes = self.remotes.write();
        remotes.retain(|name, _| keepers.iter().any(|keeper| keeper.name == *name));
        for keeper in keepers.iter().filter(|it| it.name != self.identity.node().name) {
            let remote = remotes.entry(keeper.name.clone()).or_insert_with(|| {
                let peer = Peer::new(Role::Keeper, keeper.clone());
                let [writes, questions] = [(); 2].map(|()| Line::dial(&self.identity, &peer));
                Arc::new(Remote { peer, writes, questions })
            });
            remote.peer.update(keeper);
        }
    }

    fn note_outages(&self, view: &View) {
        let mut since = self.out_of_reach_since.write();
        for shard in view.file().shards() {
            match self.best(shard.id) {
                Some(_) => _ = since.remove(&shard.id),
                None => _ = since.entry(shard.id).or_insert_with(Instant::now),
            }
        }
    }

    fn is_outage(&self, shard: ShardId) -> bool {
        self.out_of_reach_since.read().get(&shard).is_some_and(|it| it.elapsed() > OUTAGE_AFTER)
    }

    /// A write that is on its way here when the process ends has an unknown outcome. So once this
    /// keeper offers no shards, it stays until the others have heard so.
    pub async fn let_callers_leave(&self) {
        if !self.remotes.read().is_empty() {
            tokio::time::sleep(POLL_INTERVAL * 3).await;
        }
    }

    /// Returns once every keeper in reach has had the outcome of each write that it sent here, however
    /// long that was on the link. This keeper must offer no shards any more.
    pub async fn bid_farewell(&self) {
        let bid = async |remote: Arc<Remote>| {
            let (client, body) = (ClientId::default(), Bytes::new());
            remote.questions.call(Kind::Farewell, ShardId(0), client, body, usize::MAX).await;
        };
        let farewells = FuturesUnordered::from_iter(self.remotes.read().values().cloned().map(bid));
        farewells.count().await;
    }

    /// Whether a write is under way to the keeper called `name`, or one might yet be sent there.
    fn relies_on(&self, name: &str) -> bool {
        self.remotes.read().get(name).is_some_and(|remote| {
            let offers_shards = !remote.questions.state.lock().standings.is_empty();
            offers_shards || !remote.writes.state.lock().is_idle()
        })
    }

    async fn call(&self, shard: ShardId, kind: Kind, client: ClientId, body: Bytes) -> WriteResult {
        let bytes_max = self.identity.view().latest().tuning.queue_bytes;
        for _ in 0..ATTEMPTS_MAX {
            if let Some((_, remote)) = self.best(shard) {
                let is_write = matches!(kind, Kind::Write);
                let line = if is_write { &remote.writes } else { &remote.questions };
                match line.call(kind, shard, client, body.clone(), bytes_max).await {
                    Some(Outcome::Done { reply, .. }) if is_write => return Ok(reply),
                    Some(Outcome::Done { reply, configuration }) => {
                        let own = self.identity.view().directory().version();
                        if own < configuration {
                            line.poll(own, POLL_INTERVAL);
                        }
                        await_configuration(&self.identity, configuration).await?;
                        return Ok(reply);
                    }
                    Some(Outcome::Refused(refusal)) => return Err(refusal),
                    None if is_write => return Err(Refusal::TimedOut),
                    None | Some(Outcome::NotHere) => {}
                }
            } else if self.is_outage(shard) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(Refusal::NoLeader)
    }

    /// With no leader in sight, a standby holds the request until there is one.
    fn best(&self, shard: ShardId) -> Option<(Standing, Arc<Remote>)> {
        let (view, remotes) = (self.identity.view(), self.remotes.read());
        let wanted = &view.latest().shard(shard).keepers;
        let members = view.directory().membership(shard).into_iter().flat_map(|it| it.places());
        let leaving = members.map(|(_, it)| &it.name).filter(|name| !wanted.contains(name));
        let keepers = wanted.iter().chain(leaving).filter_map(|name| remotes.get(name));
        let present = keepers.filter_map(|remote| {
            Some((*remote.questions.state.lock().standings.get(&shard)?, remote))
        });
        present.max_by_key(|(standing, _)| *standing).map(|(standing, it)| (standing, it.clone()))
    }
}

/// The other end of a [`Line`].
pub(crate) fn answer(host: &Host, from: &Arc<str>, call: Call, back: &net::Sender<Return>) {
    let (id, kind, shard, body) = match call {
        Call::Request { id, kind, shard, body } => (id, kind, shard, body),
        Call::Cancel(id) => return host.forwarder().questions.cancel(&(from.clone(), id)),
        Call::Poll(version) => {
            let view = host.identity().view();
            if view.directory().version() > version {
                back.send(Return::Directory(view.directory().clone()));
            }
            return host.forwarder().subscribers.answer(from, back, || standings_of(host));
        }
    };
    let open = || host.forwarder().questions.open((from.clone(), id));
    let question = matches!(kind, Kind::Question).then(open);
    let thread = host.forwarder().serving.own_thread();
    let (host, from, back) = (host.clone(), from.clone(), back.clone());
    thread.spawn(async move {
        let answerer = host.forwarder().answerer.get().zip(question);
        let result = match (host.keeper_for_others(shard), kind, answerer) {
            (Some(keeper), Kind::Write, _) => keeper.submit(body).await,
            (Some(keeper), Kind::Confirm, _) => keeper.read().await.map(|_| Bytes::new()),
            (_, Kind::Probe, _) => host.confirm_configuration(shard).await.map(|()| Bytes::new()),
            (_, Kind::Farewell, _) => {
                while back.is_connected() && host.forwarder().relies_on(&from) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Ok(Bytes::new())
            }
            (Some(keeper), Kind::Question, Some((answer, question))) => tokio::select! {
                reply = answer(keeper, body) => Ok(reply),
                () = question.until_unwanted(&back) => return,
            },
            _ => return back.send(Return::Outcome(id, Outcome::NotHere)),
        };
        // A keeper that stops refuses its queue, and the caller can still try another.
        if result == Err(Refusal::Busy) && host.keeper_for_others(shard).is_none() {
            return back.send(Return::Outcome(id, Outcome::NotHere));
        }
        let configuration = host.identity().view().directory().version();
        let done = |reply| Outcome::Done { configuration, reply };
        back.send(Return::Outcome(id, result.map_or_else(Outcome::Refused, done)));
    });
}

pub(crate) fn standings_of(host: &Host) -> Standings {
    let is_impaired = host.shards().values().any(|keeper| keeper.status().impairment.is_some());
    let standing = |shard| {
        let status = host.keeper_for_others(shard)?.status();
        Some(match status.state {
            State::Leader => Standing::Leader { ballot: status.ballot },
            State::Standby if host.is_leaving(shard) => Standing::Leaving,
            State::Standby if is_impaired => Standing::Impaired,
            State::Standby => Standing::Standby,
            State::CatchingUp => Standing::CatchingUp,
        })
    };
    host.shards().into_keys().filter_map(|shard| Some((shard, standing(shard)?))).collect()
}
