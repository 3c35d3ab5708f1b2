//! A [`Port`] takes the connections of callers who may be strangers, on a thread of its own.
//!
//! Until a caller has shown a certificate, all that it can be charged to is its address. So
//! addresses share the port's descriptors and its thread evenly: one that floods the port displaces
//! its own connections, and waits behind them. Those that have been answered count apart from those
//! that have not, so that idle connections displace no handshake that is under way.

mod addresses;
mod handshake;
mod room;

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use descriptors::Use;
use reactors::Reactors;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backlog::waiting_connections;
pub use addresses::own_addresses;
pub use handshake::{Buffered, accept_tls};
pub use room::{Occupant, Room};

/// Connections that wait in the kernel take no descriptor, and displace nobody. So while the port
/// is full it takes them only so fast that they wait about this long.
const KERNEL_WAIT: Duration = Duration::from_secs(1);
const ACCEPT_INTERVAL_MAX: Duration = Duration::from_millis(2);
/// After a failure, such as when the whole machine has no descriptor left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);

/// Dropping it closes the port, and the connections that it still has.
#[must_use = "the port closes when this is dropped"]
pub struct Port {
    listeners: Arc<[TcpListener]>,
    task: JoinSet<()>,
    _thread: Reactors,
}

#[derive(Clone, Copy)]
pub struct PortRules {
    pub thread: &'static str,
    pub share: Use,
    /// How long a caller has for its first byte, and for all that it does here.
    pub first_byte: Duration,
    pub patience: Duration,
}

/// One connection, for as long as it is the port's.
#[derive(Clone)]
pub struct Visit {
    pub from: SocketAddr,
    occupant: Arc<Occupant<Source>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    network: IpAddr,
    is_answered: bool,
}

impl Port {
    /// Runs `serve` for each connection that has sent something. It may be dropped at any time,
    /// so it should pass on a connection that is to last.
    pub async fn open<F: Future<Output = ()> + Send + 'static>(
        addresses: &[SocketAddr],
        rules: PortRules,
        serve: impl Fn(TcpStream, Visit) -> F + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let bound = addresses::bind(addresses).await?;
        let (thread, mut task) = (Reactors::start(rules.thread, 1, || ())?, JoinSet::new());
        let place = thread.next_place();
        let move_there = |listener: TcpListener| {
            // As long a queue as the kernel allows.
            rustix::net::listen(&listener, i32::MAX)?;
            let _there = place.own_thread().enter();
            TcpListener::from_std(listener.into_std()?)
        };
        let listeners = bound.into_iter().map(move_there).collect::<io::Result<Arc<_>>>()?;
        task.spawn_on(accept(listeners.clone(), rules, Arc::new(serve)), place.own_thread());
        Ok(Self { listeners, task, _thread: thread })
    }
}

/// Its thread ends a moment later, and the address must be free at once.
impl Drop for Port {
    fn drop(&mut self) {
        self.task.abort_all();
        for listener in &*self.listeners {
            _ = rustix::net::shutdown(listener, rustix::net::Shutdown::Read);
        }
    }
}

impl Visit {
    /// The caller has sent a whole hello or request.
    pub fn note_answer(&self) {
        self.occupant.move_to(Source { is_answered: true, ..Source::of(self.from) });
    }

    /// Each time that `work` can go on, it first waits behind the others from its source.
    async fn in_turns(&self, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        while let Some(turn) = self.occupant.turn() {
            let turn = turn.lock().await;
            // Lets the port accept, and every other source have a turn.
            tokio::task::yield_now().await;
            if poll_fn(|cx| Poll::Ready(work.as_mut().poll(cx))).await.is_ready() {
                return;
            }
            drop(turn);
            let mut is_woken = false;
            poll_fn(|_| match std::mem::replace(&mut is_woken, true) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            })
            .await;
        }
    }
}

impl Source {
    /// Whoever has one IPv6 address has the whole /64.
    fn of(from: SocketAddr) -> Self {
        let network = match from.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        };
        Self { network, is_answered: false }
    }
}

async fn accept<F: Future<Output = ()> + Send + 'static>(
    listeners: Arc<[TcpListener]>,
    rules: PortRules,
    serve: Arc<impl Fn(TcpStream, Visit) -> F + Send + Sync + 'static>,
) {
    let (room, mut visits) = (Room::default(), JoinSet::new());
    let (mut pace, mut quiet_until, mut turn) = (Pace::new(), Instant::now(), 0);
    let mut complain = |what: std::fmt::Arguments| {
        if Instant::now() >= quiet_until {
            quiet_until = Instant::now() + COMPLAINT_INTERVAL;
            let port = listeners[0].local_addr().map_or(0, |it| it.port());
            tracing::warn!("port {port} {what}");
        }
    };
    loop {
        while visits.try_join_next().is_some() {}
        // The rest is for those that have been evicted, and are not closed yet.
        let share = descriptors::share(rules.share);
        let places = share - share.div_ceil(8);
        room.shrink_to(places);
        let is_full = room.occupants() == places;
        if visits.len() >= share || is_full && pace.next > Instant::now() {
            tokio::select! {
                _ = visits.join_next() => {}
                () = sleep_until(pace.next), if visits.len() < share => {}
            }
            continue;
        }
        // The one that was last served comes last, so that a flood at one starves no other.
        let accepted = poll_fn(|cx| {
            let mut polls = listeners.iter().map(|_| {
                turn = (turn + 1) % listeners.len();
                listeners[turn].poll_accept(cx)
            });
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        let (tcp, from) = match accepted.await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                complain(format_args!("cannot accept a connection: {error}"));
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        if room.occupants() == places {
            complain(format_args!("has {places} unknown callers, and drops some for new ones"));
        }
        // A place that came free by itself counts too, so nobody is evicted while the line moves.
        if room.occupants() + 1 >= places {
            pace.note_accepted(&listeners[turn]);
        }
        let visit = Visit { from, occupant: Arc::new(room.enter(Source::of(from), places)) };
        let serve = serve.clone();
        visits.spawn(async move {
            let served = async {
                if timeout(rules.first_byte, tcp.readable()).await.is_ok() {
                    visit.in_turns(Box::pin(async { serve(tcp, visit.clone()).await })).await;
                }
            };
            tokio::select! {
                biased;
                () = visit.occupant.evicted() => {}
                _ = timeout(rules.patience, served) => {}
            }
        });
    }
}

/// When a full port takes its next connection.
struct Pace {
    next: Instant,
    /// The longest that the kernel's queue has been since it was last empty.
    longest: u32,
}

impl Pace {
    fn new() -> Self {
        Self { next: Instant::now(), longest: 0 }
    }

    fn note_accepted(&mut self, listener: &TcpListener) {
        let (waiting, waiting_max) = waiting_connections(listener).unwrap_or_default();
        self.longest = if waiting == 0 { 0 } else { self.longest.max(waiting) };
        // Once its queue is full, the kernel turns callers away whatever their address.
        let interval = match waiting < waiting_max - waiting_max / 4 {
            true => (KERNEL_WAIT / self.longest.max(1)).min(ACCEPT_INTERVAL_MAX),
            false => Duration::ZERO,
        };
        // Timers are late by a millisecond or two, which is made up for.
        let now = Instant::now();
        self.next = self.next.clamp(now - 2 * ACCEPT_INTERVAL_MAX, now) + interval;
    }
}
