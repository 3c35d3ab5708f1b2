//! The [`Forwarder`] forwards a request to the leader of a shard in which this keeper is no
//! member, or is catching up. The keepers of a shard that is being called say what they lead, so one
//! hop is enough.
//!
//! A call is made again only if it is known to have had no effect.

mod contacts;
mod line;
mod messages;
mod questions;
mod subscribers;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::Identity;
use paxos::ShardId;
use reactors::{Place, Reactors};
use store::ClientId;

use crate::neighbours::keepers_of;
use crate::{Handle, Host, WriteResult, await_configuration, machine};
use contacts::{Contacts, Remote};
use keeper::{Refusal, State};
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
/// How often a call looks whether the links that it waits for have opened.
const DIALING_INTERVAL: Duration = Duration::from_millis(5);
/// A keeper that keeps restarting must not be handed shards each time.
const STEADY_AFTER: Duration = Duration::from_secs(2);

/// Answers a question about a shard, given the keeper that holds it here.
pub type Answerer =
    Box<dyn Fn(Handle, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;

pub(crate) struct Forwarder {
    identity: Identity,
    contacts: Contacts,
    pub answerer: OnceLock<Answerer>,
    questions: Questions,
    subscribers: Subscribers,
    /// Where other keepers' calls wait for their outcomes.
    serving: Place,
}

impl Forwarder {
    pub fn new(identity: &Identity) -> std::io::Result<Self> {
        let serving = Reactors::start("calls", 1, || ())?.next_place();
        let (answerer, questions, subscribers) = Default::default();
        let (identity, contacts) = (identity.clone(), Contacts::new(identity));
        Ok(Self { identity, contacts, answerer, questions, subscribers, serving })
    }

    pub async fn write(&self, shard: ShardId, command: Bytes) -> WriteResult {
        self.call(shard, Kind::Write, machine::client_of(&command), command).await
    }

    pub async fn ask(&self, shard: ShardId, client: ClientId, question: Bytes) -> WriteResult {
        self.call(shard, Kind::Question, client, question).await
    }

    /// Puts `question` to every keeper in reach that offers `shard`, and drops their answers.
    pub async fn ask_all(&self, shard: ShardId, question: Bytes) {
        self.reach(shard).await;
        let view = self.identity.view();
        let bytes_max = view.latest().tuning.queue_bytes;
        let ask = async |remote: Arc<Remote>| {
            if remote.standing_in(shard).is_some() {
                let (client, body) = (ClientId::default(), question.clone());
                remote.questions.call(Kind::Question, shard, client, body, bytes_max).await;
            }
        };
        let keepers = keepers_of(&view, shard).filter_map(|name| self.contacts.get(name));
        FuturesUnordered::from_iter(keepers.map(ask)).count().await;
    }

    pub async fn confirm(&self, shard: ShardId) -> Result<(), Refusal> {
        self.call(shard, Kind::Confirm, ClientId::default(), Bytes::new()).await.map(drop)
    }

    /// Succeeds as soon as `shard` answers at another of its keepers, or at a neighbour.
    pub async fn probe(&self, shard: ShardId) -> Result<(), Refusal> {
        self.reach(shard).await;
        let view = self.identity.view();
        let bytes_max = view.latest().tuning.queue_bytes;
        let mut keepers = BTreeMap::from_iter(self.contacts.neighbours());
        let own = |name: &str| Some((name.to_owned(), self.contacts.get(name)?));
        keepers.extend(keepers_of(&view, shard).filter_map(own));
        let probe = async |remote: Arc<Remote>| {
            let (client, body) = (ClientId::default(), Bytes::new());
            let outcome = remote.questions.call(Kind::Probe, shard, client, body, bytes_max).await;
            matches!(outcome, Some(Outcome::Done { .. }))
        };
        let probes = FuturesUnordered::from_iter(keepers.into_values().map(probe));
        probes.any(ready).await.then_some(()).ok_or(Refusal::NoLeader)
    }

    /// Whether another keeper of `shard` leads it, or is current and staying.
    pub fn has_fit_keeper(&self, shard: ShardId) -> bool {
        self.contacts.best(shard).is_some_and(|(standing, _)| standing > Standing::Leaving)
    }

    /// Whether it hears what the keepers of `shard` lead, without a call to make it dial them.
    pub fn follows(&self, shard: ShardId) -> bool {
        self.contacts.has_route(shard)
    }

    pub fn is_distant(&self, shard: ShardId) -> bool {
        self.contacts.is_distant(shard)
    }

    /// Whether a call for `shard`, of any kind, would leave at once, or would have to dial first anyway.
    pub fn reaches(&self, shard: ShardId) -> bool {
        let is_up = |(_, it): (_, Arc<Remote>)| it.writes().state.lock().connected_at.is_some();
        self.contacts.best(shard).is_some_and(is_up) || self.contacts.is_distant(shard)
    }

    pub fn leading_ballot(&self, shard: ShardId) -> Option<u64> {
        match self.contacts.best(shard)? {
            (Standing::Leader { ballot }, _) => Some(ballot),
            _ => None,
        }
    }

    /// What its neighbours last said of their shards.
    pub fn steady_keepers(&self) -> BTreeMap<String, Standings> {
        let steady = |(name, remote): (String, Arc<Remote>)| {
            let state = remote.questions.state.lock();
            (state.connected_at?.elapsed() > STEADY_AFTER).then(|| (name, state.standings.clone()))
        };
        self.contacts.neighbours().into_iter().filter_map(steady).collect()
    }

    /// Keeps the links to other keepers, and keeps its callers told of `host`'s standings.
    pub async fn keep_in_touch(&self, host: &Host) -> Infallible {
        let (mut views, mut held) = (self.identity.views(), Vec::new());
        views.mark_changed();
        loop {
            let is_new = views.has_changed().is_ok_and(|is_new| is_new);
            let view = views.borrow_and_update().clone();
            let earlier = std::mem::replace(&mut held, host.shards().into_keys().collect());
            if is_new || held != earlier {
                self.contacts.follow(&view, &held);
            }
            let is_upgraded = config::is_upgraded(view.protocol());
            if is_upgraded {
                self.subscribers.tell_changes(|| standings_of(host));
            }
            let interval = if is_upgraded { REFRESH_INTERVAL } else { Duration::ZERO };
            let version = view.directory().version();
            self.contacts.review(&view, |remote| remote.questions.poll(version, interval));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// A write that is on its way here when the process ends has an unknown outcome. So once this
    /// keeper offers no shards, it stays until the others have heard so.
    pub async fn let_callers_leave(&self) {
        if !self.contacts.neighbours().is_empty() {
            tokio::time::sleep(POLL_INTERVAL * 3).await;
        }
    }

    /// Returns once every keeper in reach has had the outcome of each write that it sent here, however
    /// long that was on the link. This keeper must offer no shards any more.
    pub async fn bid_farewell(&self) {
        let bid = async |remote: Arc<Remote>| {
            while remote.questions.is_dialing() {
                tokio::time::sleep(DIALING_INTERVAL).await;
            }
            let (client, body) = (ClientId::default(), Bytes::new());
            remote.questions.call(Kind::Farewell, ShardId(0), client, body, usize::MAX).await;
        };
        let mut callers = BTreeMap::from_iter(self.contacts.neighbours());
        callers.retain(|_, it| it.questions.state.lock().connected_at.is_some());
        for name in self.subscribers.names() {
            let remote = self.contacts.get(&name).or_else(|| self.contacts.dial(&name));
            callers.extend(remote.map(|it| (name.to_string(), it)));
        }
        FuturesUnordered::from_iter(callers.into_values().map(bid)).count().await;
    }

    /// Whether a write is under way to the keeper called `name`, or one might yet be sent there.
    fn relies_on(&self, name: &str) -> bool {
        self.contacts.get(name).is_some_and(|remote| {
            let offers_shards = !remote.questions.state.lock().standings.is_empty();
            offers_shards || remote.has_writes_under_way()
        })
    }

    /// The best keeper to call about `shard`. It waits only for links that are new.
    async fn reach(&self, shard: ShardId) -> Option<Arc<Remote>> {
        self.contacts.want(shard);
        loop {
            match self.contacts.best(shard) {
                Some((Standing::Leader { .. }, leader)) => return Some(leader),
                best if !self.contacts.is_dialing(shard) => return best.map(|(_, it)| it),
                _ => {}
            }
            let view = self.identity.view();
            for remote in keepers_of(&view, shard).filter_map(|name| self.contacts.get(name)) {
                remote.questions.poll(view.directory().version(), REFRESH_INTERVAL);
            }
            tokio::time::sleep(DIALING_INTERVAL).await;
        }
    }

    async fn call(&self, shard: ShardId, kind: Kind, client: ClientId, body: Bytes) -> WriteResult {
        let bytes_max = self.identity.view().latest().tuning.queue_bytes;
        for _ in 0..ATTEMPTS_MAX {
            if let Some(remote) = self.reach(shard).await {
                let is_write = matches!(kind, Kind::Write);
                let line = if is_write { remote.writes() } else { &remote.questions };
                while line.is_dialing() && remote.standing_in(shard).is_some() {
                    tokio::time::sleep(DIALING_INTERVAL).await;
                }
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
            } else if self.contacts.is_outage(shard) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(Refusal::NoLeader)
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
