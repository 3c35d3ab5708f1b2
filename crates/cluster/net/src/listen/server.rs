//! Takes each connection, and decides what its caller's certificate entitles it to.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use config::Role;
use descriptors::{Held, Use};
use futures_util::future::BoxFuture;
use membership::View;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::cert_identity::{Bearer, CertIdentity};
use crate::growth::{self, Growth};
use crate::hello::{self, Part, Purpose, Topic};
use crate::link::{self, End, HANDSHAKE_TIMEOUT, Link, SOCKET_CALL_BYTES, Stream};
use crate::outbox::Outbox;
use crate::pump::Deliver;
use crate::{Error, Identity, Occupant, Port, PortRules, Result, Room, Visit, accept_tls, lives};

/// A refused caller tries again at once, and must not be able to fill the disk with log lines.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
const RULES: PortRules = PortRules {
    thread: "answering",
    share: Use::PeerHandshakes,
    first_byte: HANDSHAKE_TIMEOUT,
    patience: HANDSHAKE_TIMEOUT,
};

type StatusSource = Box<dyn Fn() -> Value + Send + Sync>;

type RequestHandler = Box<dyn Fn(CertIdentity, Value) -> BoxFuture<'static, Value> + Send + Sync>;

/// The calling keeper's name, and the number that it drew.
type LinkId = (Arc<str>, u64);

pub struct Server {
    identity: Identity,
    status: StatusSource,
    routes: Arc<Routes>,
    gatherings: Mutex<HashMap<LinkId, Gathering>>,
    open_links: Mutex<HashMap<LinkId, Weak<Growth>>>,
    /// Callers that are not keepers, by [payer](Identity::payer).
    guests: Room<Option<String>>,
    quiet_until: Mutex<Instant>,
}

/// A caller that has shown a certificate, and said what it wants.
struct Greeted {
    stream: Stream,
    cert: CertIdentity,
    /// With the caller's protocol.
    purpose: Result<(Purpose, u32)>,
}

type Guest = Option<Occupant<Option<String>>>;

#[derive(Default)]
pub struct Routes {
    pub by_topic: Mutex<HashMap<Topic, Route>>,
    pub on_demand: OnceLock<Box<dyn Fn(Topic) + Send + Sync>>,
    pub on_request: OnceLock<RequestHandler>,
}

#[derive(Clone)]
pub struct Route {
    /// Makes the reader of a new link, given the caller's name and the way back.
    pub open: Arc<dyn Fn(Arc<str>, Arc<Outbox>) -> Deliver + Send + Sync>,
    pub on_hangup: Arc<dyn Fn(&str) + Send + Sync>,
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

/// What a connection goes on to be, once its hello has been answered.
enum Admitted {
    ToNewLink(Caller),
    ToOpenLink { growth: Arc<Growth>, number: u32, held: Held },
}

impl Server {
    pub fn new(identity: Identity, status: StatusSource, routes: Arc<Routes>) -> Self {
        let (gatherings, open_links, guests) = Default::default();
        Self {
            identity,
            status,
            routes,
            gatherings,
            open_links,
            guests,
            quiet_until: Instant::now().into(),
        }
    }

    /// Dropping the set ends the connections that the port has passed on.
    pub async fn open(self: Arc<Self>, address: &str) -> io::Result<(Port, JoinSet<()>)> {
        let ((arrive, mut arrivals), server) = (mpsc::unbounded_channel(), self.clone());
        let addresses = crate::own_addresses(self.identity.view().file(), address).await?;
        let port = Port::open(&addresses, RULES, move |tcp, visit| {
            let (server, arrive, from) = (server.clone(), arrive.clone(), visit.from);
            async move {
                match server.handshake(tcp, visit).await {
                    Ok(greeted) => _ = arrive.send((from, greeted)),
                    Err(error) => server.complain(from, error),
                }
            }
        });
        let (port, mut task) = (port.await?, JoinSet::new());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Some((from, (greeted, guest))) = arrivals.recv().await {
                while connections.try_join_next().is_some() {}
                let server = self.clone();
                connections.spawn(async move {
                    if let Err(error) = unless_evicted(&guest, server.clone().serve(greeted)).await
                    {
                        server.complain(from, error);
                    }
                });
            }
        });
        Ok((port, task))
    }

    fn complain(&self, from: SocketAddr, error: Error) {
        let mut quiet_until = self.quiet_until.lock();
        if Instant::now() >= *quiet_until {
            *quiet_until = Instant::now() + COMPLAINT_INTERVAL;
            tracing::warn!("turned away {from}: {error}");
        }
    }

    async fn serve(self: Arc<Self>, Greeted { mut stream, cert, purpose }: Greeted) -> Result<()> {
        let view = self.identity.view();
        let life = Value::from(view.life());
        let protocol = purpose.as_ref().map_or(0, |it| it.1);
        let (answer, admitted) = match purpose.map(|it| it.0) {
            Ok(Purpose::Status) => (self.status(&view, &cert), None),
            Ok(Purpose::Request(request)) => (self.request(cert, request).await, None),
            Ok(Purpose::Cancellations(asked)) => {
                let each = asked.iter().map(|(name, it)| view.is_abandoned(name, *it));
                (cert.keeper(&view, "ask about replacements").map(|_| each.collect()), None)
            }
            // The answer tells it why no link follows.
            Ok(Purpose::Link(part)) if lives::check(&view, part.life).is_err() => {
                (cert.keeper(&view, "send messages").map(|_| life), None)
            }
            Ok(Purpose::Link(part)) => match self.admit(&view, &cert, part, protocol) {
                Ok(caller) => (Ok(life), Some(Admitted::ToNewLink(caller))),
                Err(error) => (Err(error), None),
            },
            Ok(Purpose::Stream { link, number }) => {
                match self.admit_stream(&view, &cert, link, number) {
                    Ok(admitted) => (Ok(life), Some(admitted)),
                    Err(error) => (Err(error), None),
                }
            }
            Err(error) => (Err(error), None),
        };
        let said = answer.as_ref().cloned().map_err(Error::to_string);
        let answered = timeout(HANDSHAKE_TIMEOUT, hello::answer(&mut stream, said)).await;
        answer.and(answered.unwrap_or(Err(Error::Silent)))?;

        match admitted {
            Some(Admitted::ToNewLink(Caller { name, part, route })) => {
                let Some(streams) = self.gather(&name, &part, stream) else { return Ok(()) };
                let growth = self.list_link(&name, &part);
                let error = self.run_link(name.clone(), route, streams, growth).await;
                tracing::info!("the connection from {name} ended: {error}");
            }
            Some(Admitted::ToOpenLink { growth, number, held }) => {
                growth.arrive(number, stream, held)
            }
            None => {}
        }
        Ok(())
    }

    fn list_link(&self, keeper: &Arc<str>, part: &Part) -> Arc<Growth> {
        let growth = Arc::new(Growth::new(self.identity.node.role, part.topic));
        let mut open_links = self.open_links.lock();
        open_links.retain(|_, growth| growth.strong_count() > 0);
        open_links.insert((keeper.clone(), part.link), Arc::downgrade(&growth));
        growth
    }

    fn admit_stream(
        &self,
        view: &View,
        cert: &CertIdentity,
        link: u64,
        number: u32,
    ) -> Result<Admitted> {
        let id: LinkId = (cert.keeper(view, "send messages")?.into(), link);
        let growth = self.open_links.lock().get(&id).and_then(Weak::upgrade);
        let (growth, held) = (growth.ok_or(Error::UnknownLink)?, growth::descriptors()?);
        Ok(Admitted::ToOpenLink { growth, number, held })
    }

    async fn run_link(
        self: Arc<Self>,
        keeper: Arc<str>,
        mut route: Route,
        streams: Vec<Stream>,
        growth: Arc<Growth>,
    ) -> Error {
        let outbox = Arc::new(Outbox::default());
        let link = Link::open(&self.identity, End::Listener, &keeper, &outbox, &growth);
        let reader = (route.open)(keeper.clone(), outbox.clone());
        let error = tokio::select! {
            biased;
            _ = route.alive.changed() => return Error::Closed,
            error = link.run(streams, reader) => error,
        };
        if matches!(error, Error::Closed | Error::Io(_)) {
            (route.on_hangup)(&keeper);
        }
        error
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

    async fn handshake(&self, tcp: TcpStream, visit: Visit) -> Result<(Greeted, Guest)> {
        link::tune(&tcp)?;
        let config = self.identity.keyring.now().peer_port.clone();
        let stream = accept_tls(config, tcp, visit, SOCKET_CALL_BYTES).await?;
        let (_, session) = stream.get_ref();
        let cert = CertIdentity::of_peer(session)?;
        let (mut stream, view) = (Stream::from(stream), self.identity.view());
        // The layout has room for keepers' links.
        let guest = cert.keeper(&view, "call").is_err().then(|| {
            let places = descriptors::share(Use::Guests);
            self.guests.try_enter(self.identity.payer(&cert), places).ok_or(Error::Crowded)
        });
        let guest = guest.transpose()?;
        let hello = async { Ok(hello::hear(&mut stream, &view).await) };
        let purpose = unless_evicted(&guest, hello).await?;
        Ok((Greeted { stream, cert, purpose }, guest))
    }

    /// A keeper confirms a client's rights first, and so takes its question as a request.
    fn status(&self, view: &View, cert: &CertIdentity) -> Result<Value> {
        match cert.keeper(view, "ask for status") {
            Err(_) if self.identity.node.role == Role::Acceptor => {
                cert.administrator(view)?;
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

    fn admit(&self, view: &View, cert: &CertIdentity, part: Part, protocol: u32) -> Result<Caller> {
        let name: Arc<str> = cert.keeper(view, "send messages")?.into();
        self.identity.view.stamp_for(protocol)?;
        if let (Role::Acceptor, Bearer::Node { generation, .. }) =
            (self.identity.node.role, &cert.bearer)
        {
            self.identity.view.note_caller(&name, *generation);
        }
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

async fn unless_evicted<T>(guest: &Guest, work: impl Future<Output = Result<T>>) -> Result<T> {
    let Some(guest) = guest else { return work.await };
    tokio::select! {
        outcome = work => outcome,
        () = guest.evicted() => Err(Error::Crowded),
    }
}
