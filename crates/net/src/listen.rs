//! The answering end: decides what each caller's certificate entitles it to.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::{Barred, Cluster, Door, Node, Role, Seat, Seats};
use parking_lot::Mutex;
use paxos::{KeeperId, ShardId};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use wire::Message;

use crate::badge::Badge;
use crate::hello::{self, Part, Purpose};
use crate::link::{self, HANDSHAKE_TIMEOUT, Link, SOCKET_CALL_BYTES, Stream};
use crate::outbox::Outbox;
use crate::{Error, Identity, Result, Sender};

/// A refused caller tries again at once, and must not be able to fill the disk with log lines.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Accepting fails when file descriptors run out, which only waiting can cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Dropping it closes the port and every connection.
#[must_use = "the port closes when this is dropped"]
pub struct Listener {
    routes: Routes,
    _task: JoinSet<()>,
}

/// Dropping it ends the links that it serves, and refuses new ones.
#[must_use = "the service ends when this is dropped"]
pub struct Service {
    routes: Routes,
    shard: Option<ShardId>,
    _alive: watch::Sender<()>,
}

type Routes = Arc<Mutex<HashMap<Option<ShardId>, Route>>>;

#[derive(Clone)]
struct Route {
    /// Makes the reader of a new link, given the caller's seat and the way back.
    open: Arc<dyn Fn(Option<Seat>, Arc<Outbox>) -> Reader + Send + Sync>,
    alive: watch::Receiver<()>,
}

type Reader = Box<dyn FnMut(Bytes) -> Result<()> + Send>;

/// Answers at the node's address. Administrators get `status`, a JSON object, which must not block.
pub async fn listen(
    identity: &Identity,
    status: impl Fn() -> Value + Send + Sync + 'static,
) -> Result<Listener> {
    let address = identity.node.listen_address();
    let port = TcpListener::bind(address)
        .await
        .map_err(|problem| Error::Bind { address: address.to_owned(), problem })?;
    let routes = Routes::default();
    let server = Server {
        identity: identity.clone(),
        status: Box::new(status),
        routes: routes.clone(),
        gatherings: Mutex::default(),
        doors: Mutex::default(),
    };
    let mut task = JoinSet::new();
    task.spawn(Arc::new(server).accept(port));
    Ok(Listener { routes, _task: task })
}

impl Listener {
    /// Gives the messages of `shard`'s keepers to `on_message`, which must not block, with a
    /// sender that replies on the same link.
    pub fn serve<In: Message + 'static, Out: Message + 'static>(
        &self,
        shard: ShardId,
        on_message: impl Fn(KeeperId, In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        self.route(Some(shard), move |seat, message, replies| match seat {
            Some(Seat::Keeper(from)) => on_message(from, message, replies),
            _ => unreachable!("only a shard's keepers are admitted to it"),
        })
    }

    /// The same for links to [`Peer::Keeper`](crate::Peer::Keeper), which any keeper may open.
    pub fn serve_calls<In: Message + 'static, Out: Message + 'static>(
        &self,
        on_message: impl Fn(In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        self.route(None, move |_, message, replies| on_message(message, replies))
    }

    fn route<In: Message + 'static, Out: Message + 'static>(
        &self,
        shard: Option<ShardId>,
        on_message: impl Fn(Option<Seat>, In, &Sender<Out>) + Send + Sync + 'static,
    ) -> Service {
        let on_message = Arc::new(on_message);
        let open = Arc::new(move |seat, outbox| -> Reader {
            let (on_message, replies) = (on_message.clone(), Sender::new(outbox, JoinSet::new()));
            Box::new(move |frame| {
                on_message(seat, wire::decode(frame)?, &replies);
                Ok(())
            })
        });
        let (_alive, alive) = watch::channel(());
        self.routes.lock().insert(shard, Route { open, alive });
        Service { routes: self.routes.clone(), shard, _alive }
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.routes.lock().remove(&self.shard);
    }
}

struct Server {
    identity: Identity,
    status: Box<dyn Fn() -> Value + Send + Sync>,
    routes: Routes,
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
    async fn accept(self: Arc<Self>, port: TcpListener) {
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
            && let Some(streams) = self.gather(&node, part, stream)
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
    fn gather(&self, keeper: &Node, part: Part, stream: Stream) -> Option<Vec<Stream>> {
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
            Ok(Purpose::Link(part)) => match self.admit(&cluster, &badge, part) {
                Ok(caller) => (Ok(Value::Null), Some(caller)),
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

    fn admit(&self, cluster: &Cluster, badge: &Badge, part: Part) -> Result<Caller> {
        let (node, own) = (as_keeper(cluster, badge, "send messages")?, &self.identity.node);
        let shard = part.shard.map(|(shard, _)| shard);
        let unseated = |shard| Barred::Unseated { name: own.name.clone(), shard };
        let seats = part.shard.map(|(shard, epoch)| {
            let table =
                cluster.shards().get(usize::from(shard.0)).ok_or_else(|| unseated(shard))?;
            self.doors.lock().entry(shard).or_default().admit(table, &own.name, &node.name, epoch)
        });
        let seats = seats.transpose()?;
        let route = self.routes.lock().get(&shard).cloned().ok_or_else(|| match shard {
            Some(shard) => unseated(shard).into(),
            None => Error::Forbidden { who: badge.to_string(), what: "forward calls here" },
        })?;
        Ok(Caller { node: node.clone(), part, seats, route })
    }
}

fn as_keeper<'a>(cluster: &'a Cluster, badge: &Badge, what: &'static str) -> Result<&'a Node> {
    let holder = Some(badge.holder(cluster)?).filter(|node| node.role == Role::Keeper);
    holder.ok_or_else(|| Error::Forbidden { who: badge.to_string(), what })
}
