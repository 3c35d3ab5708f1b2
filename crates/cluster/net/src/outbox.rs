//! The bounded queue between whoever sends a message and the task that writes it.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use wire::Message;

use crate::allowance::{Allowance, PAGE_TIME, REPLY_TIME};
use crate::frame::Frame;
use crate::{Error, Result, Segments};

/// Four times a leader's default window, so only a peer that has stopped reading gets here.
const QUEUE_BYTES_MAX: usize = 256 << 20;
/// How much the writer takes at once. What it has taken no longer counts against the bound.
const BURST_BYTES: usize = 1 << 20;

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
        self.outbox.push(Frame::new(wire::encode(message)));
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
    news: Notify,
    failed: Notify,
    segments: Mutex<Segments>,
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
    frames: VecDeque<(Instant, Frame)>,
    bytes: usize,
    delay: Duration,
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

    fn push(&self, frame: Result<Frame>) {
        let mut state = self.state.lock();
        let State::Open(queue) = &mut *state else { return };
        self.allowance().inspect(|it| it.credit(REPLY_TIME));
        match frame.and_then(|frame| queue.push(frame)) {
            Ok(()) if queue.frames.len() == 1 => self.news.notify_one(),
            Ok(()) => {}
            Err(error) => {
                *state = State::Failed(error);
                self.failed.notify_one();
            }
        }
    }
}

impl Queue {
    fn push(&mut self, frame: Frame) -> Result<()> {
        self.bytes += frame.weight();
        self.frames.push_back((Instant::now() + self.delay, frame));
        if self.bytes > QUEUE_BYTES_MAX { Err(Error::Overflow) } else { Ok(()) }
    }
}

impl Opened<'_> {
    /// For what the link itself has to say.
    pub fn push(&self, frame: Frame) {
        self.0.push(Ok(frame));
    }

    pub fn count(&self, new: Segments) {
        let mut total = self.0.segments.lock();
        total.sent = total.sent.saturating_add(new.sent);
        total.resent = total.resent.saturating_add(new.resent);
    }

    /// Waits for a frame, and returns when it falls due.
    pub async fn next_due(&self) -> Instant {
        loop {
            if let State::Open(queue) = &*self.0.state.lock()
                && let Some((due, _)) = queue.frames.front()
            {
                return *due;
            }
            self.0.news.notified().await;
        }
    }

    pub fn take_due(&self) -> Vec<Frame> {
        let mut burst = Vec::new();
        if let State::Open(queue) = &mut *self.0.state.lock() {
            let now = Instant::now();
            let enough = queue.bytes.saturating_sub(BURST_BYTES);
            while queue.bytes > enough
                && let Some((_, frame)) = queue.frames.pop_front_if(|(due, _)| *due <= now)
            {
                queue.bytes -= frame.weight();
                burst.push(frame);
            }
        }
        burst
    }

    /// Returns once a frame could not be queued.
    pub async fn failure(&self) -> Error {
        loop {
            self.0.failed.notified().await;
            let mut state = self.0.state.lock();
            match std::mem::take(&mut *state) {
                State::Failed(error) => return error,
                // The signal was left over from an earlier connection.
                other => *state = other,
            }
        }
    }
}

impl Drop for Opened<'_> {
    fn drop(&mut self) {
        *self.0.state.lock() = State::Closed;
    }
}
