//! The calling end: a keeper's link to another node, and a client's question about status.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use config::{Cluster, Farewells, Node, Role, Seat, Seats, Shard, Terms};
use futures_util::future::try_join_all;
use paxos::{ShardId, Sharing};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use serde::Deserialize;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tracing::Instrument;
use wire::Message;

use crate::badge::Badge;
use crate::hello::{self, Declaration, Part, Purpose};
use crate::link::{self, HANDSHAKE_TIMEOUT, Link, SOCKET_CALL_BYTES, Stream};
use crate::outbox::Outbox;
use crate::tls::Credentials;
use crate::{Error, Identity, Result, Sender, hedge, pki};

const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// Three round trips, with room to spare. A slower attempt goes on, but another begins beside it.
const HANDSHAKE_PATIENCE: Duration = Duration::from_millis(750);
/// Different reasons logged for one outage. Behind a proxy, two may alternate with every attempt.
const COMPLAINTS_MAX: usize = 8;

/// Whom a link leads to.
#[derive(Clone, Debug)]
pub enum Peer {
    /// Whoever holds this seat, for that shard's messages.
    Seat(ShardId, Seat),
    /// The keeper of this name, for calls about shards in which the caller has no seat.
    Keeper(String),
}

/// What happens on a link. Messages are lost only around a `Disconnected`.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<M> {
    Connected,
    Message(M),
    Disconnected,
}

/// Keeps a connection to `peer` up, wherever it moves, until the last clone of the result is
/// dropped. Call it within a tokio runtime, whose threads run `on_event`: that must not block.
pub fn dial<Out: Message, In: Message + 'static>(
    identity: &Identity,
    peer: Peer,
    on_event: impl FnMut(Event<In>) + Send + 'static,
) -> Sender<Out> {
    let outbox = Arc::new(Outbox::default());
    let mut dialer = JoinSet::new();
    dialer.spawn(redial(identity.clone(), peer, outbox.clone(), on_event).in_current_span());
    Sender::new(outbox, dialer)
}

/// Asks a node how it is, with the cluster's client certificate. The answer is the node's own
/// status, plus the `edition` that it follows, the `epochs` of its tables, and the `generations`
/// that it admits, by name.
pub async fn ask_status(cluster: &Cluster, node: &Node) -> Result<Value> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    let (_, status) = call(tls, cluster, node, Purpose::Status).await?;
    Ok(status)
}

/// Hands `declaration` to a keeper, with the cluster's client certificate.
pub async fn declare_lost(
    cluster: &Cluster,
    keeper: &Node,
    declaration: Declaration,
) -> Result<()> {
    let tls = Credentials::load(cluster, pki::CLIENT)?.for_dialing()?;
    call(tls, cluster, keeper, Purpose::DeclareLost(declaration)).await.map(drop)
}

impl Identity {
    /// [`ask_status`], with a keeper's own certificate.
    pub async fn ask_status(&self, cluster: &Cluster, node: &Node) -> Result<Value> {
        let tls = self.keyring.now().dialing.clone();
        call(tls, cluster, node, Purpose::Status).await.map(|(_, status)| status)
    }
}

async fn redial<In: Message>(
    identity: Identity,
    to: Peer,
    outbox: Arc<Outbox>,
    mut on_event: impl FnMut(Event<In>) + Send,
) {
    let mut complaints = HashSet::new();
    loop {
        let cluster = identity.directory.now();
        let Some((peer, seats)) = to.find(&cluster, &identity.node) else {
            tokio::time::sleep(REDIAL_PAUSE).await;
            continue;
        };
        let name = &peer.name;
        match hedge::first_of(HANDSHAKE_PATIENCE, || connect(&identity, &cluster, peer, seats))
            .await
        {
            Ok((streams, terms)) => {
                let seats = seats.map(|seats| seats.on(terms));
                tracing::info!("connected to {name}");
                complaints.clear();
                identity.offered.forget(name);
                let link = Link::open(&identity, peer, seats, &outbox);
                on_event(Event::Connected);
                let deliver = |frame| {
                    // At once, however late this task is told: another link may rest on it.
                    check_farewells(&identity.farewells.borrow(), seats, peer)?;
                    on_event(Event::Message(wire::decode(frame)?));
                    Ok(())
                };
                let error = tokio::select! {
                    error = link.run(streams, deliver) => error,
                    error = until_let_go(&identity, seats, peer) => error,
                };
                on_event(Event::Disconnected);
                tracing::warn!("lost the connection to {name}: {error}");
            }
            Err(error) => {
                identity.offered.forget(name);
                if complaints.len() < COMPLAINTS_MAX && complaints.insert(error.to_string()) {
                    tracing::warn!("cannot reach {name} at {}: {error}", peer.address);
                }
            }
        }
        tokio::time::sleep(REDIAL_PAUSE).await;
    }
}

fn check_farewells(farewells: &Farewells, seats: Option<Seats>, peer: &Node) -> Result<()> {
    Ok(seats.map_or(Ok(()), |seats| farewells.check(seats, &peer.name))?)
}

async fn until_let_go(identity: &Identity, seats: Option<Seats>, peer: &Node) -> Error {
    let mut farewells = identity.farewells.subscribe();
    loop {
        if let Err(error) = check_farewells(&farewells.borrow_and_update(), seats, peer) {
            return error;
        }
        farewells.changed().await.expect("the identity has the sender");
    }
}

impl Peer {
    /// `None` if the peer is gone from the file, or `own` has lost its seat.
    fn find<'a>(&self, cluster: &'a Cluster, own: &Node) -> Option<(&'a Node, Option<Seats>)> {
        Some(match *self {
            Self::Keeper(ref name) => (cluster.node(name)?, None),
            Self::Seat(shard, seat) => {
                let table = cluster.shard(shard);
                let peer = cluster.node(table.holder(seat)?)?;
                (peer, Some(Seats::find(table, &own.name, &peer.name).ok()?))
            }
        })
    }
}

async fn connect(
    identity: &Identity,
    cluster: &Cluster,
    peer: &Node,
    seats: Option<Seats>,
) -> Result<(Vec<Stream>, Terms)> {
    check_farewells(&identity.farewells.borrow(), seats, peer)?;
    let table = seats.map(|seats| cluster.shard(seats.shard));
    if let Some(table) = table {
        let has_taken = |name: &str| identity.offered.has_taken(name, table);
        table.may_call(&peer.name, cluster.quorums(), has_taken)?;
    }
    // A crowded network shares itself out by connections, as do our threads, and a keeper is sent
    // whole batches where an acceptor is sent its part.
    let streams = cluster.tuning.streams_per_link;
    let count = match (peer.role, cluster.sharing) {
        (Role::Keeper, Sharing::Ssms) => {
            streams.saturating_mul(cluster.quorums().threshold() as u8)
        }
        _ => streams,
    };
    let link = rand::random();
    let shard = table.map(|table| (table.id, table.epoch));
    let roll = table.map(Shard::roll).unwrap_or_default();
    let calls = (0..count).map(|index| {
        let purpose = Purpose::Link(Part { link, index, count, shard, roll: roll.clone() });
        call(identity.keyring.now().dialing.clone(), cluster, peer, purpose)
    });
    let (mut streams, mut terms) = (Vec::new(), Terms::default());
    for (stream, answer) in try_join_all(calls).await? {
        streams.push(stream);
        terms = terms
            .and(Option::deserialize(answer).map_err(|_| wire::Malformed)?.unwrap_or_default());
    }
    if let Some(table) = table.filter(|_| terms.must_let_go) {
        identity.farewells.send_modify(|farewells| farewells.note(table));
    }
    Ok((streams, terms))
}

pub(crate) async fn call(
    tls: Arc<ClientConfig>,
    cluster: &Cluster,
    peer: &Node,
    purpose: Purpose,
) -> Result<(Stream, Value)> {
    let handshake = async {
        let socket = link::socket(hedge::connect(peer.address.as_str()).await?)?;
        let host = ServerName::try_from(pki::ANY_NODE).expect("a valid host name");
        let mut stream = TlsConnector::from(tls).connect(host, socket).await?;
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(SOCKET_CALL_BYTES));
        Badge::of_peer(session)?.expect(cluster, &peer.name)?;
        let mut stream = Stream::from(stream);
        let answer = hello::greet(&mut stream, cluster, purpose).await?;
        Ok((stream, answer))
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or(Err(Error::Silent))
}
