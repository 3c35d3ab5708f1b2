//! The bounded queue between whoever sends a message and the [`Pump`] that writes it.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::JoinSet;
use wire::Message;

use crate::allowance::{Allowance, PAGE_TIME, REPLY_TIME};
use crate::frame::Frame;
use crate::pump::Pump;
use crate::{Error, Result, Segments};

/// Four times a leader's default window, so only a peer that has stopped reading gets here.
const QUEUE_BYTES_MAX: usize = 256 << 20;
/// How much the writer takes at once. What it has taken no longer counts against the bound.
const BURST_BYTES: usize = 1 << 20;
/// Encrypting and sending this much takes about as long as waking another thread to do it.
const DIRECT_BYTES_MAX: usize = 64 << 10;

/// The sending end of a link.
pub struct Sender<M> {
    outbox: Arc<Outbox>,
    /// The task that dials, if any. It is aborted when the last clone is dropped.
    _dialer: Arc<JoinSet<()>>,
    message: PhantomData<fn(M)>,
}

impl<M: Message> Sender<M> {
    /// Never blocks. The message is dropped if there is no connection, and the connection is
    /// broken if the peer has fallen too far behind.
    pub fn send(&self, message: M) {
        self.outbox.push(Frame::of(message));
    }

    /// Like [`Self::send`], but a small message for an idle link is encrypted and sent by the calling
    /// thread. That saves a wake-up if it has only this one to send.
    pub fn send_directly(&self, message: M) {
        self.outbox.push_and_tell(Frame::of(message), true);
    }

    /// For the callback that has just been given a message from this link. What comes next need not
    /// wake the link's thread, and may be left unread for up to `patience`.
    pub fn read_later(&self, patience: Duration) {
        *self.outbox.rest.lock() = Some(patience);
    }

    /// Ends [`Self::read_later`], from any thread.
    pub fn read_now(&self) {
        self.outbox.take_rest();
        let pump = match &*self.outbox.state.lock() {
            State::Open(queue) => queue.pump.clone(),
            _ => None,
        };
        pump.inspect(|it| it.seat().wake());
    }

    pub fn is_connected(&self) -> bool {
        matches!(*self.outbox.state.lock(), State::Open(_))
    }

    /// For a request that an acceptor answers with a page of bulk, which takes longer to read.
    pub fn send_fetch(&self, message: M) {
        self.outbox.allowance().inspect(|it| it.credit(PAGE_TIME));
        self.send(message);
    }

    /// What TCP has sent for this link since the last call. It is counted four times a second.
    pub fn take_segments(&self) -> Segments {
        std::mem::take(&mut self.outbox.segments.lock())
    }

    /// Drops every message.
    pub fn disconnected() -> Self {
        Self::new(Arc::default(), JoinSet::new())
    }

    pub(crate) fn new(outbox: Arc<Outbox>, dialer: JoinSet<()>) -> Self {
        Self { outbox, _dialer: Arc::new(dialer), message: PhantomData }
    }
}

impl<M> Clone for Sender<M> {
    fn clone(&self) -> Self {
        Self { outbox: self.outbox.clone(), _dialer: self._dialer.clone(), message: PhantomData }
    }
}

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    segments: Mutex<Segments>,
    /// How long reading may rest after the present turn.
    rest: Mutex<Option<Duration>>,
    /// That of an acceptor at the other end. Each frame pays for its reply.
    allowance: Option<Arc<Allowance>>,
}

#[derive(Default)]
enum State {
    #[default]
    Closed,
    Open(Queue),
    /// A frame was lost, so no later one may follow it on this connection.
    Failed(Error),
}

#[derive(Default)]
struct Queue {
    /// With an injected delay, each has the time at which it falls due.
    frames: VecDeque<(Option<Instant>, Frame)>,
    bytes: usize,
    delay: Duration,
    pump: Option<Arc<Pump>>,
}

/// Keeps an outbox open for the life of one connection.
pub struct Opened<'a>(&'a Outbox);

impl Outbox {
    pub fn new(allowance: Option<Arc<Allowance>>) -> Self {
        Self { allowance, ..Self::default() }
    }

    pub fn allowance(&self) -> Option<&Allowance> {
        self.allowance.as_deref()
    }

    /// From now on frames are kept, and each falls due `delay` after it was sent.
    pub fn open(&self, delay: Duration) -> Opened<'_> {
        *self.state.lock() = State::Open(Queue { delay, ..Queue::default() });
        Opened(self)
    }

    pub fn push(&self, frame: Result<Frame>) {
        self.push_and_tell(frame, false);
    }

    pub fn take_rest(&self) -> Option<Duration> {
        self.rest.lock().take()
    }

    pub fn count(&self, new: Segments) {
        let mut total = self.segments.lock();
        total.sent = total.sent.saturating_add(new.sent);
        total.resent = total.resent.saturating_add(new.resent);
    }

    /// Moves frames that are due to `burst`. Returns when the next one is, if any is left: nobody
    /// tells the pump of that, or of those behind it.
    pub fn take_due(&self, now: Instant, burst: &mut VecDeque<Frame>) -> Result<Option<Instant>> {
        let mut state = self.state.lock();
        let State::Open(Queue { frames, bytes, .. }) = &mut *state else {
            return Err(state.take_failure().unwrap_or(Error::Closed));
        };
        let enough = bytes.saturating_sub(BURST_BYTES);
        while *bytes > enough
            && let Some((_, frame)) = frames.pop_front_if(|(due, _)| *due <= Some(now))
        {
            *bytes -= frame.weight();
            burst.push_back(frame);
        }
        Ok(frames.front().map(|(due, _)| due.unwrap_or(now)))
    }

    /// Fails if a frame could not be queued.
    pub fn check(&self) -> Result<()> {
        self.state.lock().take_failure().map_or(Ok(()), Err)
    }

    fn push_and_tell(&self, frame: Result<Frame>, may_write: bool) {
        let mut state = self.state.lock();
        let State::Open(queue) = &mut *state else { return };
        self.allowance().inspect(|it| it.credit(REPLY_TIME));
        let pushed = frame.and_then(|frame| queue.push(frame));
        if pushed.is_ok() && queue.frames.len() > 1 {
            return;
        }
        let (pump, is_small) = (queue.pump.clone(), queue.bytes <= DIRECT_BYTES_MAX);
        let due = pushed.unwrap_or_else(|error| {
            *state = State::Failed(error);
            None
        });
        drop(state);
        match (pump, due) {
            (Some(pump), Some(due)) => pump.seat().wake_by(due),
            (Some(pump), None) if may_write && is_small => pump.write_now(),
            (Some(pump), None) => pump.seat().wake(),
            (None, _) => {}
        }
    }
}

impl State {
    fn take_failure(&mut self) -> Option<Error> {
        match std::mem::take(self) {
            Self::Failed(error) => return Some(error),
            other => *self = other,
        }
        None
    }
}

impl Queue {
    fn push(&mut self, frame: Frame) -> Result<Option<Instant>> {
        let due = (!self.delay.is_zero()).then(|| Instant::now() + self.delay);
        self.bytes += frame.weight();
        self.frames.push_back((due, frame));
        if self.bytes > QUEUE_BYTES_MAX { Err(Error::Overflow) } else { Ok(due) }
    }
}

impl Opened<'_> {
    /// `pump` is told of new frames from now on. Its first turn finds the earlier ones.
    pub fn attach(&self, pump: Arc<Pump>) {
        if let State::Open(queue) = &mut *self.0.state.lock() {
            queue.pump = Some(pump);
        }
    }
}

impl Drop for Opened<'_> {
    fn drop(&mut self) {
        let former = std::mem::take(&mut *self.0.state.lock());
        drop(former);
    }
}
