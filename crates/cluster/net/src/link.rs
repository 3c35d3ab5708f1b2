//! An established connection, the same at both ends: reads, writes, and watches for silence.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use membership::View;
use parking_lot::Mutex;
use reactors::Place;
use rustix::net::sockopt;
use tokio::io::AsyncRead;
use tokio::net::TcpStream;

use crate::allowance::{self, Allowance, DELIVERY_TIME, TakingTurns};
use crate::frame::{self, Frame};
use crate::keyring::Proof;
use crate::loss::LossMonitor;
use crate::outbox::{Opened, Outbox};
use crate::port::Buffered;
use crate::renewal::{Challenge, is_renewal};
use crate::tls::Credentials;
use crate::{Error, Identity, Result, limit_backoff, lives, stripes};

pub type Socket = TakingTurns<Buffered>;
pub type Stream = tokio_rustls::TlsStream<Socket>;

/// From the first packet to the end of the hello.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// rustls would otherwise make a system call for each record read, and each 64 KiB written.
pub const SOCKET_CALL_BYTES: usize = 256 << 10;

const PING_INTERVAL: Duration = Duration::from_millis(250);
/// Counted rather than timed, so that a process that was itself frozen does not blame its peers.
/// TCP sends a lost packet again after about 0.2, 0.6, 1.4 and 3 s, or later on a link that was
/// congested. Giving up after 1.5 s leaves time to reconnect within 2 s of the network's recovery.
const SILENT_INTERVALS_MAX: u32 = 6;
/// Pings take only the stream whose turn it is. A firewall must not forget the others.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(20);

pub fn socket(tcp: TcpStream) -> Result<Socket> {
    tune(&tcp)?;
    Ok(TakingTurns(Buffered::new(tcp, SOCKET_CALL_BYTES)))
}

pub fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    notice_vanishing(tcp)
}

/// Has the kernel end a connection whose peer has gone without a word, even an idle one.
pub fn notice_vanishing(tcp: &impl AsFd) -> io::Result<()> {
    limit_backoff(tcp, 3 * KEEPALIVE_AFTER)?;
    sockopt::set_socket_keepalive(tcp, true)?;
    sockopt::set_tcp_keepidle(tcp, KEEPALIVE_AFTER)?;
    Ok(sockopt::set_tcp_keepintvl(tcp, KEEPALIVE_AFTER)?)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    /// Always a keeper.
    Caller,
    Listener,
}

pub struct Link<'a> {
    identity: &'a Identity,
    end: End,
    /// One for each stream: the peer may have renewed its certificate between two of them.
    proofs: Mutex<Vec<Proof>>,
    outbox: Opened<'a>,
    /// Only an acceptor has one.
    allowance: Option<&'a Allowance>,
    silent_intervals: AtomicU32,
}

impl<'a> Link<'a> {
    /// From here on, what is sent to `outbox` is kept for `peer`, whose identity has been checked.
    pub fn open(identity: &'a Identity, end: End, peer: &str, outbox: &'a Outbox) -> Self {
        let cluster = identity.cluster();
        let delay = cluster.node(peer).map(|peer| cluster.injected_delay(&identity.node, peer));
        Self {
            identity,
            end,
            proofs: Mutex::default(),
            outbox: outbox.open(delay.unwrap_or_default()),
            allowance: outbox.allowance(),
            silent_intervals: AtomicU32::new(0),
        }
    }

    /// Carries messages both ways until something goes wrong, and returns what did. The caller
    /// should be running at `place`.
    pub async fn run(
        self,
        place: &Place,
        streams: Vec<Stream>,
        deliver: impl FnMut(Bytes) -> Result<()> + Send,
    ) -> Error {
        let proofs = streams.iter().map(|stream| Proof::of_peer(stream.get_ref().1));
        *self.proofs.lock() =
            proofs.collect::<Result<_>>().expect("their badges have been checked");
        let challenge = Challenge::of(&streams).expect("their handshakes are over");
        // Second descriptors, since the tasks that read and write own the streams. Without one to spare,
        // a stream goes unwatched.
        let sockets = streams.iter().map(|stream| stream.get_ref().0);
        let sockets = sockets.flat_map(|socket| socket.as_fd().try_clone_to_owned());
        let monitors = sockets.map(|socket| (LossMonitor::default(), socket)).collect();
        let (reader, writer, tasks) = stripes::split(streams, place);
        let fails = |result: Result<Infallible>| result.unwrap_err();
        let read = self.read(reader, &challenge, deliver).map(fails);
        let read = match self.allowance {
            Some(allowance) => allowance.meter(Duration::ZERO, read).boxed(),
            None => read.boxed(),
        };
        // Unlike `select!`, this polls only the one that was woken. Reading would otherwise wait
        // for a stream's lock whenever something is sent.
        let mut duties = FuturesUnordered::from_iter([
            read,
            self.write(writer).map(fails).boxed(),
            tasks.failure().boxed(),
            self.ping(monitors).boxed(),
            self.outbox.failure().boxed(),
            self.identity.view.until_broken(|view| self.check(view)).boxed(),
            self.follow_keyring(&challenge).boxed(),
        ]);
        duties.next().await.expect("there are duties")
    }

    async fn read(
        &self,
        mut reader: impl AsyncRead + Unpin,
        challenge: &Challenge,
        mut deliver: impl FnMut(Bytes) -> Result<()>,
    ) -> Result<Infallible> {
        let mut checked = None;
        loop {
            let frame = self.read_frame(&mut reader).await?;
            // Nothing that arrives after this node has reported a revocation may count, however
            // late this task is told.
            let view = self.identity.view();
            if checked.as_ref().is_none_or(|checked| !Arc::ptr_eq(checked, &view)) {
                self.check(checked.insert(view))?;
            }
            if is_renewal(&frame) {
                self.take_renewal(challenge, &frame);
            } else if self.end == End::Listener
                && let Some(life) = lives::life_named_by(&frame)
            {
                self.identity.view.take_life(life).await?;
            } else if !frame.is_empty() {
                self.allowance.inspect(|it| it.charge(DELIVERY_TIME));
                deliver(frame)?;
            }
            // Buffered frames are read without waiting, and must not starve the writer.
            tokio::task::coop::consume_budget().await;
            if allowance::is_turn_over() {
                tokio::task::yield_now().await;
            }
        }
    }

    async fn read_frame(&self, reader: &mut (impl AsyncRead + Unpin)) -> Result<Bytes> {
        let on_progress = || self.silent_intervals.store(0, Relaxed);
        let length = frame::read_length(reader, Frame::BYTES_MAX).await?;
        on_progress();
        let _room = match self.allowance {
            Some(allowance) => allowance.room_for(length).await,
            None => None,
        };
        frame::read_body(reader, length, on_progress).await
    }

    async fn write(&self, mut writer: stripes::Writer) -> Result<Infallible> {
        let mut owes_life = self.end == End::Caller;
        loop {
            if !owes_life {
                writer = self.outbox.lend(writer).await;
            }
            let due = self.outbox.next_burst().await?;
            // Looked up after the frames are taken, so that none that was sent in a life precedes it.
            let life = owes_life.then(|| self.identity.view().life()).flatten();
            owes_life &= life.is_none();
            let frames = life.map(lives::frame_naming).into_iter().chain(due);
            writer.write(frames.flat_map(Frame::into_pieces)).await;
        }
    }

    async fn ping(&self, mut monitors: Vec<(LossMonitor, OwnedFd)>) -> Error {
        while self.silent_intervals.fetch_add(1, Relaxed) < SILENT_INTERVALS_MAX {
            tokio::time::sleep(PING_INTERVAL).await;
            self.outbox.push(Frame::ping());
            // A socket that has failed is for its reader and writer to report.
            let samples = monitors.iter_mut().flat_map(|(monitor, socket)| monitor.sample(socket));
            samples.for_each(|it| self.outbox.count(it));
        }
        Error::Silent
    }

    /// Shows the peer each new certificate, and returns once the peer's is no longer trusted.
    async fn follow_keyring(&self, challenge: &Challenge) -> Error {
        let mut shown = self.identity.certificate().key;
        let on_change = |own: &Credentials| {
            if std::mem::replace(&mut shown, own.cert.key) != own.cert.key
                && let Some(Ok(renewal)) = challenge.answer(own).map(Frame::new)
            {
                self.outbox.push(renewal);
            }
            self.proofs.lock().iter().try_for_each(|proof| proof.check(own))
        };
        self.identity.keyring.until_broken(on_change).await
    }

    /// One that fails changes nothing: the link lasts as long as the earlier certificate does.
    fn take_renewal(&self, challenge: &Challenge, frame: &Bytes) {
        if let Ok(proof) = challenge.check(frame, &self.identity.keyring.now().credentials)
            && self.proofs.lock().iter().all(|old| old.cert.bearer == proof.cert.bearer)
            && proof.cert.check_node(&self.identity.view()).is_ok()
        {
            *self.proofs.lock() = vec![proof];
        }
    }

    fn check(&self, view: &View) -> Result<()> {
        self.proofs.lock().iter().try_for_each(|proof| proof.cert.check_node(view))
    }
}
