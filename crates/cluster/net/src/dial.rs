//! The calling end: a keeper's link to another node, and an administrator's single request.

use std::collections::HashSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use config::{Cluster, Node, Role};
use futures_util::future::{join_all, try_join_all};
use membership::View;
use parking_lot::Mutex;
use paxos::{Member, Sharing};
use rustls::ClientConfig;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tracing::Instrument;
use wire::Message;

use crate::allowance::Allowance;
use crate::cert_identity::CertIdentity;
use crate::growth::{self, Growth, Notice};
use crate::hello::{self, Part, Purpose, Topic};
use crate::link::{self, End, HANDSHAKE_TIMEOUT, Link, Stream};
use crate::node_verifier::no_name;
use crate::outbox::Outbox;
use crate::resolver::Name;
use crate::tls::Credentials;
use crate::{Error, Identity, Peer, Result, Sender, hedge, lives, pki, silence};

const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// Between two of all the links for forwarded calls.
const CALLS_REDIAL_SPACING: Duration = Duration::from_millis(2);
/// The directory also goes to former members, most of which are gone for good.
const DIRECTORY_REDIAL_PAUSE: Duration = Duration::from_millis(400);
/// An acceptor that ends each link as soon as it opens would cost a handshake and a new session
/// twenty times a second. After so many brief links in a row, it is called once a second.
const BRIEF_LINKS_MAX: u32 = 4;
const BRIEF_LINK: Duration = Duration::from_secs(1);
/// From one call to the next, while an acceptor makes them costly.
const COSTLY_CALL_INTERVAL: Duration = Duration::from_secs(1);
/// Three round trips, with room to spare. A slower attempt goes on, but another begins beside it.
const HANDSHAKE_PATIENCE: Duration = Duration::from_millis(750);
/// After a stream could not be added to a link.
const GROWTH_PAUSE: Duration = Duration::from_secs(5);
/// Different reasons logged for one outage. Behind a proxy, two may alternate with every attempt.
const COMPLAINTS_MAX: usize = 8;

/// What happens on a link. Messages are lost only around a `Disconnected`.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<M> {
    Connected,
    Message(M),
    Disconnected,
}

/// Keeps a connection to `peer` up, wherever it moves, until the last clone of the result is
/// dropped. Call it within a tokio runtime. Messages come on a thread that links share, and that has no
/// runtime, so `on_event` must neither block nor spawn.
pub fn dial<Out: Message, In: Message + 'static>(
    identity: &Identity,
    peer: &Peer,
    topic: Topic,
    on_event: impl FnMut(Event<In>) + Send + 'static,
) -> Sender<Out> {
    let allowance = identity.allowance_of(peer.role, peer.locate(&identity.view()).id);
    let outbox = Arc::new(Outbox::new(allowance));
    let mut dialer = JoinSet::new();
    let redial = redial(identity.clone(), peer.clone(), topic, outbox.clone(), on_event);
    dialer.spawn(redial.in_current_span());
    Sender::new(outbox, dialer)
}

/// Asks an acceptor how it is, with the cluster's client certificate. See also
/// [`Identity::add_to_status`].
pub async fn ask_status(cluster: &Cluster, node: &Node) -> Result<Value> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    metered(Some(Arc::default()), ask(tls, cluster, node, Purpose::Status)).await
}

/// Hands `request` to the [handler](crate::Listener::serve_requests) at a keeper, with the
/// cluster's client certificate. The caller limits how long the answer may take.
pub async fn request(cluster: &Cluster, keeper: &Node, request: Value) -> Result<Value> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    ask(tls, cluster, keeper, Purpose::Request(request)).await
}

impl Identity {
    /// [`ask_status`], with a keeper's own certificate. Other keepers answer that too.
    pub async fn ask_status(&self, cluster: &Cluster, node: &Node) -> Result<Value> {
        let asking = ask(self.keyring.now().dialing.clone(), cluster, node, Purpose::Status);
        metered(self.allowance_of(node.role, node.member().id), asking).await
    }

    /// A single question, whose answer must come within the time of a handshake.
    pub(crate) async fn ask_acceptor(&self, acceptor: &Member, purpose: Purpose) -> Result<Value> {
        let (tls, view) = (self.keyring.now().dialing.clone(), self.view());
        let peer = Peer::new(Role::Acceptor, acceptor.clone()).locate(&view);
        let allowance = self.allowance_of(Role::Acceptor, peer.id);
        let calling = async move { Ok(call(tls, &view, Role::Acceptor, &peer, purpose).await?.1) };
        let calling = self.calling_place().run(metered(allowance, calling));
        timeout(HANDSHAKE_TIMEOUT, calling).await.unwrap_or(Err(Error::Silent))
    }
}

async fn redial<In: Message>(
    identity: Identity,
    peer: Peer,
    topic: Topic,
    outbox: Arc<Outbox>,
    on_event: impl FnMut(Event<In>) + Send + 'static,
) {
    let on_event = Arc::new(Mutex::new(on_event));
    // Any node that matters has other links too, and those tell of its outages.
    let is_quiet = topic == Topic::Directory;
    let (mut complaints, mut brief_links) = (HashSet::new(), 0u32);
    loop {
        let (view, called) = (identity.view(), Instant::now());
        let member = peer.locate(&view);
        let Member { name, address, .. } = &member;
        let count = streams_of_link(view.latest(), peer.role, topic);
        match hedge::first_of(HANDSHAKE_PATIENCE, count.into(), || {
            connect(&identity, &view, peer.role, &member, topic)
        })
        .await
        {
            Ok(Connected { id, streams, .. }) => {
                if !is_quiet {
                    tracing::info!("connected to {name}");
                }
                complaints.clear();
                let opened = Instant::now();
                let growth = Arc::new(Growth::new(peer.role, topic));
                let link = Link::open(&identity, End::Caller, name, &outbox, &growth);
                on_event.lock()(Event::Connected);
                let told = on_event.clone();
                let deliver = Box::new(move |frame| {
                    told.lock()(Event::Message(wire::decode(frame)?));
                    Ok(())
                });
                let is_there = |now: &View| match peer.locate(now) {
                    found if found.address != *address => Err(Error::Moved),
                    _ if now.protocol() != view.protocol() => Err(Error::Upgraded),
                    _ => Ok(()),
                };
                let error = tokio::select! {
                    biased;
                    error = identity.view.until_broken(is_there) => error,
                    error = link.run(streams, deliver) => error,
                    never = grow(&identity, (peer.role, &member), id, count, &growth) => match never {},
                };
                on_event.lock()(Event::Disconnected);
                if !is_quiet {
                    tracing::warn!("lost the connection to {name}: {error}");
                }
                let was_brief = peer.role == Role::Acceptor && opened.elapsed() < BRIEF_LINK;
                brief_links = if was_brief { brief_links.saturating_add(1) } else { 0 };
                if brief_links > BRIEF_LINKS_MAX {
                    tokio::time::sleep_until(opened + BRIEF_LINK).await;
                }
            }
            Err(_) if is_quiet => {}
            Err(error) => {
                if complaints.len() < COMPLAINTS_MAX && complaints.insert(error.to_string()) {
                    tracing::warn!("cannot reach {name} at {address}: {error}");
                }
            }
        }
        if outbox.allowance().is_some_and(Allowance::are_calls_costly) {
            tokio::time::sleep_until(called + COSTLY_CALL_INTERVAL).await;
        }
        match topic {
            Topic::Shard(_) => tokio::time::sleep(REDIAL_PAUSE).await,
            Topic::Directory => tokio::time::sleep(DIRECTORY_REDIAL_PAUSE).await,
            Topic::Calls => _ = tokio::join!(tokio::time::sleep(REDIAL_PAUSE), await_turn()),
        }
    }
}

/// When a site is lost, a keeper that calls every shard has hundreds of links to dial again.
async fn await_turn() {
    static LAST_TURN: Mutex<Option<Instant>> = Mutex::new(None);
    let turn = {
        let (mut last, now) = (LAST_TURN.lock(), Instant::now());
        let turn = last.map_or(now, |last| now.max(last + CALLS_REDIAL_SPACING));
        *last.insert(turn)
    };
    tokio::time::sleep_until(turn).await;
}

/// How many connections make up a link to a node of that role.
pub fn streams_of_link(cluster: &Cluster, role: Role, topic: Topic) -> u8 {
    // A crowded network shares itself out by connections, as do our threads, and a keeper is sent
    // whole batches where an acceptor is sent its part.
    let streams = cluster.tuning.streams_per_link;
    match (topic, role, cluster.sharing) {
        (Topic::Directory, ..) => 1,
        (Topic::Shard(_), Role::Keeper, Sharing::Ssms) => {
            streams.saturating_mul(cluster.quorums().threshold() as u8)
        }
        _ => streams,
    }
}

pub(crate) struct Connected {
    id: u64,
    streams: Vec<Stream>,
    /// The peer's.
    pub life: Option<u64>,
}

pub(crate) async fn connect(
    identity: &Identity,
    view: &Arc<View>,
    role: Role,
    peer: &Member,
    topic: Topic,
) -> Result<Connected> {
    let count = streams_of_link(view.latest(), role, topic);
    let (link, life) = (rand::random(), view.life());
    let calls = (0..count).map(|index| {
        let purpose = Purpose::Link(Part { link, index, count, topic, life });
        open_stream(identity, view.clone(), (role, peer), purpose)
    });
    let outcome = try_join_all(calls).await;
    identity.note_outcome(role, peer.id, &outcome);
    let (streams, answers): (Vec<_>, Vec<_>) = outcome?.into_iter().unzip();
    let life = answers.iter().find_map(Value::as_u64);
    identity.note_life(peer.id, life);
    lives::check(&identity.view(), life)?;
    Ok(Connected { id: link, streams, life })
}

/// Opens the streams that a link of `count` comes to want. One that fails does not harm the link.
async fn grow(
    identity: &Identity,
    peer: (Role, &Member),
    link: u64,
    mut count: u8,
    growth: &Growth,
) -> Infallible {
    let (mut numbers, mut has_complained, name) = (0.., false, &peer.1.name);
    let add = async |number| {
        let (held, purpose) = (growth::descriptors()?, Purpose::Stream { link, number });
        let (stream, _) = open_stream(identity, identity.view(), peer, purpose).await?;
        growth.arrive(number, stream, held);
        growth.say(Notice::Add(number));
        Ok::<_, Error>(())
    };
    loop {
        let missing = growth.wanted_beyond(count).await - count;
        let outcomes = join_all(numbers.by_ref().take(missing.into()).map(&add)).await;
        count += outcomes.iter().flatten().count() as u8;
        let Some(error) = outcomes.into_iter().find_map(Result::err) else {
            tracing::info!("a link to {name} has grown to {count} streams");
            continue;
        };
        if !std::mem::replace(&mut has_complained, true) {
            tracing::warn!("cannot add a stream to the link to {name}: {error}");
        }
        tokio::time::sleep(GROWTH_PAUSE).await;
    }
}

async fn open_stream(
    identity: &Identity,
    view: Arc<View>,
    (role, peer): (Role, &Member),
    purpose: Purpose,
) -> Result<(Stream, Value)> {
    let (tls, peer) = (identity.keyring.now().dialing.clone(), peer.clone());
    let allowance = identity.allowance_of(role, peer.id);
    let calling = async move { call(tls, &view, role, &peer, purpose).await };
    let calling = identity.calling_place().run(metered(allowance, calling));
    // A call that is held back for a debt cannot see to its own deadline.
    timeout(HANDSHAKE_TIMEOUT, calling).await.unwrap_or(Err(Error::Silent))
}

async fn metered<T>(allowance: Option<Arc<Allowance>>, call: impl Future<Output = T>) -> T {
    match allowance {
        Some(allowance) => allowance.meter_call(call).await,
        None => call.await,
    }
}

async fn ask(
    tls: Arc<ClientConfig>,
    cluster: &Cluster,
    node: &Node,
    purpose: Purpose,
) -> Result<Value> {
    let view = View::new(cluster.clone());
    call(tls, &view, node.role, &node.member(), purpose).await.map(|(_, answer)| answer)
}

async fn call(
    tls: Arc<ClientConfig>,
    view: &View,
    role: Role,
    peer: &Member,
    purpose: Purpose,
) -> Result<(Stream, Value)> {
    let name = Name::of(&peer.address);
    let addresses = silence::excused(name.addresses()).await?;
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    // What takes a connection at one address of several need not be the node.
    let handshake = hedge::first_success(addresses.into_iter().map(async |address| {
        let stream = shake_hands(tls.clone(), address, view, role, peer).await?;
        name.prefer(address);
        Ok(stream)
    }));
    let mut stream = timeout_at(deadline, handshake).await.unwrap_or(Err(Error::Silent))?;
    silence::note_answer();
    let may_take_long = matches!(purpose, Purpose::Request(_));
    let greeting = hello::greet(&mut stream, view, role, purpose);
    let answer = match may_take_long {
        true => greeting.await,
        false => timeout_at(deadline, greeting).await.unwrap_or(Err(Error::Silent)),
    }?;
    Ok((stream, answer))
}

async fn shake_hands(
    tls: Arc<ClientConfig>,
    address: SocketAddr,
    view: &View,
    role: Role,
    peer: &Member,
) -> Result<Stream> {
    let socket = link::socket(hedge::connect(address).await?)?;
    silence::note_answer();
    let stream = TlsConnector::from(tls).connect(no_name(), socket).await?;
    let (_, session) = stream.get_ref();
    CertIdentity::of_peer(session)?.expect(view, role, peer)?;
    Ok(Stream::from(stream))
}
