//! An established connection, the same at both ends: reads, writes, and watches for silence.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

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
use crate::congestion::Chooser;
use crate::frame::{self, Frame};
use crate::growth::{Growth, Notice};
use crate::keyring::Proof;
use crate::loss::{Flow, LossMonitor};
use crate::outbox::{Opened, Outbox};
use crate::port::Buffered;
use crate::renewal::{Challenge, is_renewal};
use crate::tls::Credentials;
use crate::width::{STREAMS_MAX, Width};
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
    /// With second descriptors, since the tasks that read and write own the streams. Without one to
    /// spare, a stream goes unwatched.
    monitors: Mutex<Vec<Option<(LossMonitor, OwnedFd)>>>,
    growth: &'a Growth,
    outbox: Opened<'a>,
    /// Only an acceptor has one.
    allowance: Option<&'a Allowance>,
    silent_intervals: AtomicU32,
}

impl<'a> Link<'a> {
    /// From here on, what is sent to `outbox` is kept for `peer`, whose identity has been checked.
    pub fn open(
        identity: &'a Identity,
        end: End,
        peer: &str,
        outbox: &'a Outbox,
        growth: &'a Growth,
    ) -> Self {
        let cluster = identity.cluster();
        let delay = cluster.node(peer).map(|peer| cluster.injected_delay(&identity.node, peer));
        Self {
            identity,
            end,
            proofs: Mutex::default(),
            monitors: Mutex::default(),
            growth,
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
        streams.iter().for_each(|stream| self.watch(stream));
        let challenge = Challenge::of(&streams).expect("their handshakes are over");
        let count = streams.len();
        self.growth.want(count as u8);
        let (reader, writer, failures) = stripes::split(streams, place);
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
            failures.first().boxed(),
            self.ping(count).boxed(),
            self.outbox.failure().boxed(),
            self.identity.view.until_broken(|view| self.check(view)).boxed(),
            self.follow_keyring(&challenge).boxed(),
        ]);
        duties.next().await.expect("there are duties")
    }

    fn watch(&self, stream: &Stream) {
        let (socket, session) = stream.get_ref();
        self.proofs.lock().push(Proof::of_peer(session).expect("its certificate has been checked"));
        let copy = socket.as_fd().try_clone_to_owned().ok();
        self.monitors.lock().push(copy.map(|socket| (LossMonitor::default(), socket)));
    }

    async fn read(
        &self,
        mut reader: stripes::Reader<Stream>,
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
            } else if let Some(notice) = Notice::parse(&frame) {
                self.take_notice(notice, &mut reader).await?;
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

    async fn take_notice(
        &self,
        notice: Notice,
        reader: &mut stripes::Reader<Stream>,
    ) -> Result<()> {
        match notice {
            Notice::Want(count) => _ = self.growth.want(count.min(STREAMS_MAX.into()) as u8),
            Notice::Use(count) => reader.use_streams(count as usize)?,
            Notice::Add(number) => {
                let stream = self.growth.take(number).await;
                self.watch(&stream);
                // Its certificate may have been withdrawn while it waited.
                self.check(&self.identity.view())?;
                self.check_trust(&self.identity.keyring.now().credentials)?;
                self.growth.append(reader.append(stream));
                if self.end == End::Listener {
                    self.growth.say(notice);
                    self.outbox.push(Frame::ping());
                }
            }
        }
        Ok(())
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
            self.growth.write_to(&mut writer).await;
            // Looked up after the frames are taken, so that none that was sent in a life precedes it.
            let life = owes_life.then(|| self.identity.view().life()).flatten();
            owes_life &= life.is_none();
            let frames = life.map(lives::frame_naming).into_iter().chain(due);
            writer.write(frames.flat_map(Frame::into_pieces)).await;
        }
    }

    async fn ping(&self, mut in_use: usize) -> Error {
        let (mut width, mut chooser, mut sampled) =
            (Width::default(), Chooser::default(), Instant::now());
        while self.silent_intervals.fetch_add(1, Relaxed) < SILENT_INTERVALS_MAX {
            tokio::time::sleep(PING_INTERVAL).await;
            let elapsed = std::mem::replace(&mut sampled, Instant::now()).elapsed();
            let mut flows = self.sample();
            flows.truncate(in_use);
            if let Some(algorithm) = chooser.observe(&flows, elapsed) {
                self.monitors.lock().iter().flatten().for_each(|(_, it)| _ = algorithm.apply(it));
            }
            in_use = self.resize(in_use, width.observe(&flows, elapsed));
            self.outbox.push(Frame::ping());
        }
        Error::Silent
    }

    fn sample(&self) -> Vec<Flow> {
        let mut monitors = self.monitors.lock();
        // A socket that has failed is for its reader and writer to report.
        let flows = monitors.iter_mut().flatten().flat_map(|(it, socket)| it.flow(socket));
        flows.inspect(|flow| self.outbox.count(flow.segments)).collect()
    }

    /// Returns how many streams are in use from now on.
    fn resize(&self, in_use: usize, needed: u8) -> usize {
        if self.growth.want(needed) && self.end == End::Listener {
            self.growth.say(Notice::Want(needed.into()));
        }
        let wanted = needed.max(self.growth.streams_min(&self.identity.view()));
        self.growth.want(wanted);
        let count = self.monitors.lock().len().min(wanted.into());
        if count != in_use {
            self.growth.say(Notice::Use(count as u32));
        }
        count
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
            self.check_trust(own)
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

    fn check_trust(&self, own: &Credentials) -> Result<()> {
        self.proofs.lock().iter().try_for_each(|proof| proof.check(own))
    }

    fn check(&self, view: &View) -> Result<()> {
        self.proofs.lock().iter().try_for_each(|proof| proof.cert.check_node(view))
    }
}
