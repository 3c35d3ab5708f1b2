//! Takes each connection, and decides what its caller's certificate entitles it to.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::{Barred, Cluster, Door, Node, Role, Seats, Terms};
use parking_lot::Mutex;
use paxos::ShardId;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use super::{OnDeclaration, Route, Routes};
use crate::badge::Badge;
use crate::hello::{self, Declaration, Part, Purpose};
use crate::link::{self, HANDSHAKE_TIMEOUT, Link, SOCKET_CALL_BYTES, Stream};
use crate::outbox::Outbox;
use crate::{Error, Identity, Result};

/// A refused caller tries again at once, and must not be able to fill the disk with log lines.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Accepting fails when file descriptors run out, which only waiting can cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

type StatusSource = Box<dyn Fn() -> Value + Send + Sync>;

pub struct Server {
    identity: Identity,
    status: StatusSource,
    routes: Routes,
    on_declaration: OnDeclaration,
    gatherings: Mutex<HashMap<(String, u64), Gathering>>,
    doors: Mutex<HashMap<ShardId, Door>>,
}

/// The connections so far of one attempt at a link. A keeper may be making several at once.
struct Gathering {
    began: Instant,
    streams: BTreeMap<u8, Stream>,
}

/// A keeper that has been admitted to a link.
struct Caller {
    node: Node,
    part: Part,
    seats: Option<Seats>,
    route: Route,
}

impl Server {
    pub(super) fn new(
        identity: Identity,
        status: StatusSource,
        routes: Routes,
        on_declaration: OnDeclaration,
    ) -> Self {
        Self {
            identity,
            status,
            routes,
            on_declaration,
            gatherings: Mutex::default(),
            doors: Mutex::default(),
        }
    }

    pub async fn accept(self: Arc<Self>, port: TcpListener) {
        let mut connections = JoinSet::new();
        let mut quiet_until = Instant::now();
        loop {
            let complaint = tokio::select! {
                accepted = port.accept() => match accepted {
                    Ok((tcp, from)) => {
                        let served = self.clone().serve(tcp);
                        connections.spawn(async move { (from, served.await) });
                        continue;
                    }
                    Err(error) => {
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                        format!("cannot accept a connection: {error}")
                    }
                },
                Some(ended) = connections.join_next() => match ended {
                    Ok((from, Err(error))) => format!("turned away {from}: {error}"),
                    _ => continue,
                },
            };
            if Instant::now() >= quiet_until {
                quiet_until = Instant::now() + COMPLAINT_INTERVAL;
                tracing::warn!("{complaint}");
            }
        }
    }

    async fn serve(self: Arc<Self>, tcp: TcpStream) -> Result<()> {
        let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.handshake(tcp));
        let (stream, caller) = handshake.await.unwrap_or(Err(Error::Silent))?;
        if let Some(Caller { node, part, seats, mut route }) = caller
            && let Some(streams) = self.gather(&node, &part, stream)
        {
            let outbox = Arc::new(Outbox::default());
            let link = Link::open(&self.identity, &node, seats, &outbox);
            let reader = (route.open)(seats.map(|seats| seats.peer), outbox.clone());
            let error = tokio::select! {
                error = link.run(streams, reader) => error,
                _ = route.alive.changed() => Error::Closed,
            };
            tracing::info!("the connection from {} ended: {error}", node.name);
        }
        Ok(())
    }

    /// Returns all of a link's connections, in order, once this one completes them.
    fn gather(&self, keeper: &Node, part: &Part, stream: Stream) -> Option<Vec<Stream>> {
        let mut gatherings = self.gatherings.lock();
        gatherings.retain(|_, it| !it.streams.is_empty() && it.began.elapsed() < HANDSHAKE_TIMEOUT);
        let new = || Gathering { began: Instant::now(), streams: BTreeMap::new() };
        let streams =
            &mut gatherings.entry((keeper.name.clone(), part.link)).or_insert_with(new).streams;
        streams.insert(part.index, stream);
        (streams.len() == usize::from(part.count))
            .then(|| std::mem::take(streams).into_values().collect())
    }

    async fn handshake(&self, tcp: TcpStream) -> Result<(Stream, Option<Caller>)> {
        let acceptor = TlsAcceptor::from(self.identity.keyring.now().peer_port.clone());
        let mut stream = acceptor.accept(link::socket(tcp)?).await?;
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(SOCKET_CALL_BYTES));
        let badge = Badge::of_peer(session)?;
        let mut stream = Stream::from(stream);

        let cluster = self.identity.directory.now();
        let (answer, caller) = match hello::hear(&mut stream, &cluster).await {
            Ok(Purpose::Status) => (self.status(&cluster, &badge), None),
            Ok(Purpose::Layout(text)) => (self.adopt(&cluster, &badge, text).await, None),
            Ok(Purpose::Fetch) => (
                badge.administrator(&cluster).map(|()| cluster.text_for(Role::Keeper).into()),
                None,
            ),
            Ok(Purpose::DeclareLost(it)) => (self.declare_lost(&cluster, &badge, it), None),
            Ok(Purpose::Link(part)) => match self.admit(&cluster, &badge, part) {
                Ok((caller, terms)) => (Ok(serde_json::json!(terms)), Some(caller)),
                Err(error) => (Err(error), None),
            },
            Err(error) => (Err(error), None),
        };
        let said = answer.as_ref().cloned().map_err(Error::to_string);
        let answered = hello::answer(&mut stream, said).await;
        answer.and(answered).map(|()| (stream, caller))
    }

    fn status(&self, cluster: &Cluster, badge: &Badge) -> Result<Value> {
        if as_keeper(cluster, badge, "ask for status").is_err() {
            badge.administrator(cluster)?;
        }
        let mut status = (self.status)();
        if let Some(fields) = status.as_object_mut() {
            let generations = cluster.nodes().iter().map(|node| (&*node.name, node.generation));
            fields.insert("generations".to_owned(), generations.collect());
            fields.insert("certificate".to_owned(), serde_json::json!(self.identity.certificate()));
            fields.insert("edition".to_owned(), cluster.edition.into());
            fields.insert("epochs".to_owned(), cluster.epochs().into());
            fields.insert("edition_id".to_owned(), cluster.edition_id.into());
        }
        Ok(status)
    }

    async fn adopt(&self, cluster: &Cluster, badge: &Badge, text: String) -> Result<Value> {
        if badge.administrator(cluster).is_err() {
            as_keeper(cluster, badge, "change the configuration")?;
        }
        let directory = self.identity.directory.clone();
        let adopted = tokio::task::spawn_blocking(move || directory.adopt(&text)).await;
        adopted.unwrap_or(Err(Error::Closed)).map(|()| Value::Null)
    }

    fn declare_lost(&self, cluster: &Cluster, badge: &Badge, it: Declaration) -> Result<Value> {
        badge.administrator(cluster)?;
        let forbidden = || Error::Forbidden { who: badge.to_string(), what: "declare losses here" };
        let handler = self.on_declaration.get().ok_or_else(forbidden)?;
        handler(it).map(|()| Value::Null).map_err(Error::Declaration)
    }

    fn admit(
        &self,
        cluster: &Cluster,
        badge: &Badge,
        part: Part,
    ) -> Result<(Caller, Option<Terms>)> {
        let (node, own) = (as_keeper(cluster, badge, "send messages")?, &self.identity.node);
        let shard = part.shard.map(|(shard, _)| shard);
        let unseated = |shard| Barred::Unseated { name: own.name.clone(), shard };
        let admission = part.shard.map(|(shard, epoch)| {
            let table =
                cluster.shards().get(usize::from(shard.0)).ok_or_else(|| unseated(shard))?;
            let mut doors = self.doors.lock();
            doors.entry(shard).or_default().admit(table, &own.name, &node.name, epoch, &part.roll)
        });
        let (seats, terms) = admission.transpose()?.unzip();
        let route = self.routes.lock().get(&shard).cloned().ok_or_else(|| match shard {
            Some(shard) => unseated(shard).into(),
            None => Error::Forbidden { who: badge.to_string(), what: "forward calls here" },
        })?;
        Ok((Caller { node: node.clone(), part, seats, route }, terms))
    }
}

fn as_keeper<'a>(cluster: &'a Cluster, badge: &Badge, what: &'static str) -> Result<&'a Node> {
    let holder = Some(badge.holder(cluster)?).filter(|node| node.role == Role::Keeper);
    holder.ok_or_else(|| Error::Forbidden { who: badge.to_string(), what })
}
