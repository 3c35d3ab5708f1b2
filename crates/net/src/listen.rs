//! The answering end: decides what each caller's certificate entitles it to.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::{Cluster, Node};
use parking_lot::Mutex;
use paxos::KeeperId;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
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
    _task: JoinSet<()>,
}

/// Answers at the node's address. Keepers' messages go to `on_message`, with a sender that replies
/// on the same connection. Administrators get `status`, a JSON object. Neither callback may block.
pub async fn listen<In: Message + 'static, Out: Message + 'static>(
    identity: &Identity,
    status: impl Fn() -> Value + Send + Sync + 'static,
    on_message: impl Fn(KeeperId, In, &Sender<Out>) + Send + Sync + 'static,
) -> Result<Listener> {
    let address = identity.node.listen_address();
    let port = TcpListener::bind(address)
        .await
        .map_err(|problem| Error::Bind { address: address.to_owned(), problem })?;
    let server = Server {
        identity: identity.clone(),
        status: Box::new(status),
        on_message: Box::new(on_message),
        gatherings: Mutex::default(),
    };
    let mut task = JoinSet::new();
    task.spawn(Arc::new(server).accept(port));
    Ok(Listener { _task: task })
}

type OnMessage<In, Out> = dyn Fn(KeeperId, In, &Sender<Out>) + Send + Sync;

struct Server<In, Out> {
    identity: Identity,
    status: Box<dyn Fn() -> Value + Send + Sync>,
    on_message: Box<OnMessage<In, Out>>,
    gatherings: Mutex<HashMap<(KeeperId, u64), Gathering>>,
}

/// The connections so far of one attempt at a link. A keeper may be making several at once.
struct Gathering {
    began: Instant,
    streams: BTreeMap<u8, Stream>,
}

enum Caller {
    Client,
    Keeper(KeeperId, Box<Node>, Part),
}

impl<In: Message + 'static, Out: Message + 'static> Server<In, Out> {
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
        if let Caller::Keeper(id, node, part) = caller
            && let Some(streams) = self.gather(id, part, stream)
        {
            let outbox = Arc::new(Outbox::default());
            let replies = Sender::new(outbox.clone(), JoinSet::new());
            let link = Link::open(&self.identity, &node, &outbox);
            let error = link.run(streams, |message| (self.on_message)(id, message, &replies)).await;
            tracing::info!("the connection from {} ended: {error}", node.name);
        }
        Ok(())
    }

    /// Returns all of a link's connections, in order, once this one completes them.
    fn gather(&self, keeper: KeeperId, part: Part, stream: Stream) -> Option<Vec<Stream>> {
        let mut gatherings = self.gatherings.lock();
        gatherings.retain(|_, it| !it.streams.is_empty() && it.began.elapsed() < HANDSHAKE_TIMEOUT);
        let new = || Gathering { began: Instant::now(), streams: BTreeMap::new() };
        let streams = &mut gatherings.entry((keeper, part.link)).or_insert_with(new).streams;
        streams.insert(part.index, stream);
        (streams.len() == usize::from(part.count))
            .then(|| std::mem::take(streams).into_values().collect())
    }

    async fn handshake(&self, tcp: TcpStream) -> Result<(Stream, Caller)> {
        let acceptor = TlsAcceptor::from(self.identity.keyring.now().peer_port.clone());
        let mut stream = acceptor.accept(link::socket(tcp)?).await?;
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(SOCKET_CALL_BYTES));
        let badge = Badge::of_peer(session)?;
        let mut stream = Stream::from(stream);

        let cluster = self.identity.directory.now();
        let purpose = hello::hear(&mut stream, &cluster).await;
        let caller = purpose.and_then(|purpose| admit(&cluster, &badge, purpose));
        let answer = match &caller {
            Ok(Caller::Client) => Ok(self.status(&cluster)),
            Ok(Caller::Keeper(..)) => Ok(Value::Null),
            Err(error) => Err(error.to_string()),
        };
        let answered = hello::answer(&mut stream, answer).await;
        caller.and_then(|caller| answered.map(|()| (stream, caller)))
    }

    fn status(&self, cluster: &Cluster) -> Value {
        let mut status = (self.status)();
        if let Some(fields) = status.as_object_mut() {
            let generations = cluster.nodes().iter().map(|node| (&*node.name, node.generation));
            fields.insert("generations".to_owned(), generations.collect());
            fields.insert("certificate".to_owned(), serde_json::json!(self.identity.certificate()));
        }
        status
    }
}

fn admit(cluster: &Cluster, badge: &Badge, purpose: Purpose) -> Result<Caller> {
    let forbidden = |what| Error::Forbidden { who: badge.to_string(), what };
    match purpose {
        Purpose::Status => badge.administrator(cluster).map(|()| Caller::Client),
        Purpose::Link(part) => {
            let holder = badge.holder(cluster)?;
            let id = cluster.keeper_id(&holder.name).ok_or_else(|| forbidden("send messages"))?;
            Ok(Caller::Keeper(id, holder.clone().into(), part))
        }
    }
}
