//! One client's connection from its handshake to its end. In between, a [`Session`] is the one task
//! that reads, writes and runs its calls.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::Context as _;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use reactors::Place;
use tokio::io::AsyncBufReadExt;
use tokio::net::TcpStream;
use tokio::task::coop::unconstrained;
use tokio::time::timeout;

use crate::backlog::Backlog;
use crate::calls::{Agenda, Calls, Part};
use crate::connection::Connection;
use crate::cork::{Cork, Progress};
use crate::keepalive::{self, Signs, Stalled};
use crate::key_life::KeyLife;
use crate::quota::{CALL_WINDOW_BYTES, CONNECTION_CALLS};
use crate::receipt::Pinger;
use crate::rights::Caller;
use crate::shedding::Origin;
use crate::tables::Piece;
use crate::{Api, gateway, not_grpc, thread_share};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the kernel may hold unsent, ahead of a ping: four seconds' worth at 500 kbit/s.
const BACKLOG_BYTES_MAX: usize = 256 << 10;

/// Room for every call's window, so that calls waiting for memory cannot hold up the others.
pub const CONNECTION_WINDOW_BYTES: usize = 2 * CONNECTION_CALLS * CALL_WINDOW_BYTES;
/// Up to this, a call that has too much metadata is told so. Clients learn it when they connect, and
/// beyond it get only HTTP's 431.
const HEADER_BYTES_MAX: u32 = 64 << 10;

pub type Tls = tokio_rustls::server::TlsStream<net::Socket>;
type Stream = Arc<Mutex<Tls>>;

/// A struct and not an `async` block: a connection's memory goes cold between its calls, and each
/// future inside another would be one more wait for it.
struct Session {
    http: h2::server::Connection<Cork<Tls>, Piece>,
    calls: Calls,
    backlog: Arc<Backlog>,
    connection: Arc<Connection>,
    stream: Stream,
    /// Ready when the client should open another connection.
    closing: Fuse<BoxFuture<'static, ()>>,
    ending: BoxFuture<'static, anyhow::Result<()>>,
}

/// What a connection's [`Keepalive`](keepalive::Keepalive) goes by.
struct Vitals {
    connection: Arc<Connection>,
    key_life: Arc<KeyLife>,
    stream: Stream,
    agenda: Arc<Agenda>,
    loss: Mutex<net::LossMonitor>,
}

pub async fn serve(
    api: Arc<Api>,
    place: Place,
    mut tls: Tls,
    caller: Caller,
    round_trip: Duration,
) -> anyhow::Result<()> {
    let (shared, own) = (api.clone(), place.clone());
    let opening = async move {
        let first_bytes =
            timeout(HANDSHAKE_TIMEOUT, tls.fill_buf()).await.context("no handshake")??;
        match not_grpc::is_http1(first_bytes) {
            true => Box::pin(gateway::http1::serve(shared, own, tls, caller)).await.map(|()| None),
            false => Session::open(shared, own, tls, caller, round_trip).await.map(Some),
        }
    };
    let Some(session) = place.clone().run(opening).await? else { return Ok(()) };
    let (client, stream) = (session.connection.quota.client, session.stream.clone());
    let closed = place.clone().run(thread_share::in_turns(client, session)).await?;
    let tcp = socket(&stream).as_fd().try_clone_to_owned()?.into();
    drop(stream);
    _ = place.run(async { timeout(keepalive::VANISHED, linger(api, tcp)).await }).await;
    Ok(closed?)
}

impl Session {
    async fn open(
        api: Arc<Api>,
        place: Place,
        tls: Tls,
        caller: Caller,
        round_trip: Duration,
    ) -> anyhow::Result<Box<Self>> {
        tokio::select! {
            () = api.shedding.hold(Origin::of(&caller)) => {}
            () = api.until_closing() => anyhow::bail!("the keeper is stopping"),
        }
        net::limit_backoff(&tls.get_ref().0, keepalive::VANISHED)?;
        net::limit_backlog(&tls.get_ref().0, BACKLOG_BYTES_MAX)?;
        let (sending, receiving) = (Progress::default(), Progress::default());
        let (backlog, counted) = (Arc::<Backlog>::default(), KeyLife::of(tls.get_ref().1));
        let key_life = counted.clone().unwrap_or_default();
        let cork = Cork::new(tls, sending.clone(), receiving.clone(), backlog.clone(), counted);
        let stream = cork.stream();
        let http = http_settings().handshake(cork);
        let mut http = timeout(HANDSHAKE_TIMEOUT, http).await.context("no handshake")??;
        let pings = http.ping_pong().expect("taken once");
        let connection = Connection::new(api, place, caller, sending, receiving);
        let calls = Calls::new();
        connection.agenda.get_or_init(|| calls.agenda());
        let vitals = Vitals {
            connection: connection.clone(),
            key_life: key_life.clone(),
            stream: stream.clone(),
            agenda: calls.agenda(),
            loss: Mutex::default(),
        };
        Ok(Box::new(Self {
            closing: until_closing(connection.clone(), key_life).boxed().fuse(),
            ending: until_ending(vitals, pings, round_trip).boxed(),
            http,
            calls,
            backlog,
            connection,
            stream,
        }))
    }

    fn poll_transport(&mut self) -> Poll<Result<(), h2::Error>> {
        let Self { http, calls, backlog, connection, .. } = self;
        let cx = &mut calls.context_of(Part::Transport);
        while let Some((request, to)) = ready!(backlog.poll_accept(cx, |cx| http.poll_accept(cx))?)
        {
            connection.tables.have_held(backlog.recent_calls());
            if let Some(call) = connection.begin_call(request, to) {
                calls.start(call);
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_guards(&mut self) -> Poll<anyhow::Result<()>> {
        let cx = &mut self.calls.context_of(Part::Guards);
        if pin!(unconstrained(&mut self.closing)).poll(cx).is_ready() {
            // GOAWAY. Calls that cross it on the wire are still taken, and answered.
            self.connection.is_open.store(false, Relaxed);
            self.connection.keepalive.rouse();
            self.http.graceful_shutdown();
            self.calls.context_of(Part::Transport).waker().wake_by_ref();
        }
        pin!(unconstrained(&mut self.ending)).poll(cx)
    }
}

impl Future for Session {
    /// After the outer error, the client is left no time to take its answers.
    type Output = anyhow::Result<Result<(), h2::Error>>;

    fn poll(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<Self::Output> {
        loop {
            let polled = match ready!(self.calls.poll_next(task)) {
                Part::Transport => self.poll_transport().map(Ok),
                Part::Guards => self.poll_guards().map_ok(Ok),
            };
            if polled.is_ready() {
                return polled;
            }
        }
    }
}

pub fn http_settings() -> h2::server::Builder {
    let mut settings = h2::server::Builder::new();
    settings
        .max_concurrent_streams(CONNECTION_CALLS as u32)
        .initial_window_size(CALL_WINDOW_BYTES as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES as u32)
        .max_send_buffer_size(CALL_WINDOW_BYTES)
        .max_header_list_size(HEADER_BYTES_MAX)
        // After a stall, a client may give up all its calls before we have seen them.
        .max_pending_accept_reset_streams(4 * CONNECTION_CALLS);
    settings
}

async fn until_closing(connection: Arc<Connection>, key_life: Arc<KeyLife>) {
    let Connection { api, caller, inquiry, receipts, .. } = &*connection;
    let leaving =
        api.shedding.until_leaving((inquiry, Origin::of(caller)), || receipts.round_trip());
    let reason = tokio::select! {
        () = leaving => "this keeper is slow",
        () = api.until_closing() => "this keeper is stopping",
        () = connection.keepalive.until_stalled() => "it has stalled",
        () = connection.tables.until_large() => "its tables are large",
        () = key_life.until_ending() => "its keys are worn",
    };
    tracing::debug!(client = %caller.address, reason, "asking for a new connection");
}

async fn until_ending(
    vitals: Vitals,
    pings: h2::PingPong,
    round_trip: Duration,
) -> anyhow::Result<()> {
    let Vitals { connection, stream, .. } = &vitals;
    let Connection { api, caller, tables, keepalive, receipts, is_open, .. } = &**connection;
    let watching = keepalive.watch(Pinger::new(pings, receipts, is_open), round_trip, &vitals);
    let rousing = api.sentry.rouse_while_congested(keepalive);
    tokio::select! {
        never = rousing => match never {},
        // No stream is reset, since stock clients would send a write again. To them a connection
        // that ends is UNAVAILABLE, and they take only reads to another keeper.
        () = api.closing.until_over() => Ok(()),
        stalled = watching => {
            if stalled.as_ref().is_err_and(|error| error.is::<Stalled>()) {
                net::reset_on_close(&*socket(stream))?;
            }
            stalled
        }
        () = api.gate.until_shut_out(caller) => {
            // The kernel may still hold answers for it.
            net::reset_on_close(&*socket(stream))?;
            anyhow::bail!("its certificate no longer counts")
        }
        () = tables.until_too_large() => anyhow::bail!("its name has no room for it"),
        error = api.host.identity().distrusts(&caller.proof) => Err(error.into()),
    }
}

impl Signs for Vitals {
    fn link_is_congested(&self) -> bool {
        self.connection.api.host.link_is_congested()
    }

    fn is_draining(&self) -> bool {
        net::is_draining(&*socket(&self.stream))
    }

    fn is_behind(&self) -> bool {
        // A connection that has had its turn is woken only later.
        self.agenda.has_work()
            || rustix::io::ioctl_fionread(&*socket(&self.stream)).is_ok_and(|bytes| bytes > 0)
    }

    fn has_sent_much_within(&self, time: Duration) -> bool {
        self.connection.receiving.is_within(time)
    }

    fn is_in_the_way(&self) -> Option<bool> {
        let Connection { api, tables, is_open, .. } = &*self.connection;
        (!is_open.load(Relaxed)).then(|| {
            tables.are_large() || self.key_life.is_ending() || api.is_crowded.load(Relaxed)
        })
    }

    /// A socket that has failed is for HTTP/2 to report.
    fn sample_loss(&self) {
        _ = self.loss.lock().sample(&*socket(&self.stream));
    }
}

fn socket(stream: &Stream) -> MappedMutexGuard<'_, net::Socket> {
    MutexGuard::map(stream.lock(), |tls| tls.get_mut().0)
}

/// Waits for the client to close its end. Until then the kernel may still hold answers for it, and
/// would throw them away if a closed socket were sent anything, such as a window update.
async fn linger(api: Arc<Api>, socket: std::net::TcpStream) -> io::Result<()> {
    socket.shutdown(Shutdown::Write)?;
    let (mut socket, mut sink) = (TcpStream::from_std(socket)?, tokio::io::sink());
    tokio::select! {
        discarded = tokio::io::copy(&mut socket, &mut sink) => discarded.map(drop),
        () = api.closing.until_over() => net::leave_to_kernel(socket.into_std()?),
    }
}
