//! Takes each connection, and decides what its caller's certificate entitles it to.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use config::Role;
use futures_util::future::BoxFuture;
use membership::View;
use parking_lot::Mutex;
use reactors::Place;
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::cert_identity::CertIdentity;
use crate::hello::{self, Part, Purpose, Topic};
use crate::link::{self, HANDSHAKE_TIMEOUT, Link, SOCKET_CALL_BYTES, Socket, Stream};
use crate::outbox::Outbox;
use crate::{Error, Identity, Result};

/// A refused caller tries again at once, and must not be able to fill the disk with log lines.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Accepting fails when file descriptors run out, which only waiting can cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

type StatusSource = Box<dyn Fn() -> Value + Send + Sync>;

type RequestHandler = Box<dyn Fn(CertIdentity, Value) -> BoxFuture<'static, Value> + Send + Sync>;
pub type Reader = Box<dyn FnMut(Bytes) -> Result<()> + Send>;

pub struct Server {
    identity: Identity,
    status: StatusSource,
    routes: Arc<Routes>,
    gatherings: Mutex<HashMap<(Arc<str>, u64), Gathering>>,
}

#[derive(Default)]
pub struct Routes {
    pub by_topic: Mutex<HashMap<Topic, Route>>,
    pub on_demand: OnceLock<Box<dyn Fn(Topic) + Send + Sync>>,
    pub on_request: OnceLock<RequestHandler>,
}

#[derive(Clone)]
pub struct Route {
    /// Makes the reader of a new link, given the caller's name and the way back.
    pub open: Arc<dyn Fn(Arc<str>, Arc<Outbox>) -> Reader + Send + Sync>,
    pub alive: watch::Receiver<()>,
}

/// The connections so far of one attempt at a link. A keeper may be making several at once.
struct Gathering {
    began: Instant,
    streams: BTreeMap<u8, Stream>,
}

/// A keeper that has been admitted to a link.
struct Caller {
    name: Arc<str>,
    part: Part,
    route: Route,
}

impl Server {
    pub fn new(identity: Identity, status: StatusSource, routes: Arc<Routes>) -> Self {
        Self { identity, status, routes, gatherings: Mutex::default() }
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
        let handshake =
            self.identity.answering_place().run(self.clone().handshake(link::socket(tcp)?));
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake);
        let (mut stream, cert, purpose) = handshake.await.unwrap_or(Err(Error::Silent))?;
        let view = self.identity.view();
        let (answer, caller) = match purpose {
            Ok(Purpose::Status) => (self.status(&view, &cert), None),
            Ok(Purpose::Request(request)) => (self.request(cert, request).await, None),
            Ok(Purpose::Link(part)) => match self.admit(&view, &cert, part) {
                Ok(caller) => (Ok(Value::Null), Some(caller)),
                Err(error) => (Err(error), None),
            },
            Err(error) => (Err(error), None),
        };
        let said = answer.as_ref().cloned().map_err(Error::to_string);
        let answered = timeout(HANDSHAKE_TIMEOUT, hello::answer(&mut stream, said)).await;
        answer.and(answered.unwrap_or(Err(Error::Silent)))?;

        if let Some(Caller { name, part, route }) = caller
            && let Some(streams) = self.gather(&name, &part, stream)
        {
            let place = self.identity.next_place();
            let link = self.run_link(name.clone(), route, place.clone(), streams);
            let error = place.run(link).await;
            tracing::info!("the connection from {name} ended: {error}");
        }
        Ok(())
    }

    async fn run_link(
        self: Arc<Self>,
        keeper: Arc<str>,
        mut route: Route,
        place: Place,
        streams: Vec<Stream>,
    ) -> Error {
        let outbox = Arc::new(Outbox::default());
        let link = Link::open(&self.identity, &keeper, &outbox);
        let reader = (route.open)(keeper, outbox.clone());
        tokio::select! {
            error = link.run(&place, streams, reader) => error,
            _ = route.alive.changed() => Error::Closed,
        }
    }

    /// Returns all of a link's connections, in order, once this one completes them.
    fn gather(&self, keeper: &Arc<str>, part: &Part, stream: Stream) -> Option<Vec<Stream>> {
        let mut gatherings = self.gatherings.lock();
        gatherings.retain(|_, it| !it.streams.is_empty() && it.began.elapsed() < HANDSHAKE_TIMEOUT);
        let new = || Gathering { began: Instant::now(), streams: BTreeMap::new() };
        let streams =
            &mut gatherings.entry((keeper.clone(), part.link)).or_insert_with(new).streams;
        streams.insert(part.index, stream);
        (streams.len() == usize::from(part.count))
            .then(|| std::mem::take(streams).into_values().collect())
    }

    async fn handshake(
        self: Arc<Self>,
        socket: Socket,
    ) -> Result<(Stream, CertIdentity, Result<Purpose>)> {
        let acceptor = TlsAcceptor::from(self.identity.keyring.now().peer_port.clone());
        let mut stream = acceptor.accept(socket).await?;
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(SOCKET_CALL_BYTES));
        let cert = CertIdentity::of_peer(session)?;
        let mut stream = Stream::from(stream);
        let purpose = hello::hear(&mut stream, self.identity.view().file()).await;
        Ok((stream, cert, purpose))
    }

    /// A keeper confirms a client's rights first, and so takes its question as a request.
    fn status(&self, view: &View, cert: &CertIdentity) -> Result<Value> {
        match cert.keeper(view, "ask for status") {
            Err(_) if self.identity.node.role == Role::Acceptor => {
                cert.administrator(view.committed_or_file())?;
            }
            admitted => _ = admitted?,
        }
        Ok(self.identity.add_to_status((self.status)()))
    }

    async fn request(&self, cert: CertIdentity, request: Value) -> Result<Value> {
        match self.routes.on_request.get() {
            Some(handler) => Ok(handler(cert, request).await),
            None => Err(Error::Forbidden { who: cert.to_string(), what: "make requests here" }),
        }
    }

    fn admit(&self, view: &View, cert: &CertIdentity, part: Part) -> Result<Caller> {
        let name = cert.keeper(view, "send messages")?.into();
        if let Some(route) = self.routes.by_topic.lock().get(&part.topic).cloned() {
            return Ok(Caller { name, part, route });
        }
        self.routes.on_demand.get().inspect(|on_demand| on_demand(part.topic));
        Err(match part.topic {
            Topic::Shard(shard) => {
                Error::NotServing { name: self.identity.node.name.clone(), shard }
            }
            _ => Error::Forbidden { who: cert.to_string(), what: "forward calls here" },
        })
    }
}
