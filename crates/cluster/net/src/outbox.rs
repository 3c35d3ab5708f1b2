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
use crate::delay::FineTimer;
use crate::frame::Frame;
use crate::stripes::Writer;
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

    /// Like [`Self::send`], but a small message for an idle link is encrypted and sent by the calling
    /// thread. That saves a wake-up if it has only this one to send.
    pub fn send_directly(&self, message: M) {
        let frame = Frame::new(wire::encode(message));
        if !frame.as_ref().is_ok_and(|frame| self.outbox.try_write(frame)) {
            self.outbox.push(frame);
        }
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
    /// An injected delay, and the timer that is set for the first frame.
    delay: Option<(Duration, FineTimer)>,
    /// Here while the link's task has nothing to write.
    writer: Option<Writer>,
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
        let timer = (!delay.is_zero()).then(FineTimer::new).transpose();
        *self.state.lock() = match timer {
            Ok(timer) => State::Open(Queue { delay: Some(delay).zip(timer), ..Queue::default() }),
            Err(error) => {
                self.failed.notify_one();
                State::Failed(error.into())
            }
        };
        Opened(self)
    }

    fn try_write(&self, frame: &Frame) -> bool {
        let mut state = self.state.lock();
        let State::Open(Queue { frames, writer: Some(writer), .. }) = &mut *state else {
            return false;
        };
        let is_taken = frames.is_empty() && writer.try_write(frame.pieces());
        self.allowance().filter(|_| is_taken).inspect(|it| it.credit(REPLY_TIME));
        is_taken
    }

    fn push(&self, frame: Result<Frame>) {
        let mut state = self.state.lock();
        let State::Open(queue) = &mut *state else { return };
        self.allowance().inspect(|it| it.credit(REPLY_TIME));
        match frame.and_then(|frame| queue.push(frame)) {
            Ok(()) if queue.frames.len() == 1 => match &queue.delay {
                Some((delay, timer)) => timer.set(*delay),
                None => self.news.notify_one(),
            },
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
        let delay = self.delay.as_ref().map_or(Duration::ZERO, |(delay, _)| *delay);
        self.frames.push_back((Instant::now() + delay, frame));
        if self.bytes > QUEUE_BYTES_MAX { Err(Error::Overflow) } else { Ok(()) }
    }

    fn take_due(&mut self) -> Vec<Frame> {
        let (mut burst, now) = (Vec::new(), Instant::now());
        let enough = self.bytes.saturating_sub(BURST_BYTES);
        while self.bytes > enough
            && let Some((_, frame)) = self.frames.pop_front_if(|(due, _)| *due <= now)
        {
            self.bytes -= frame.weight();
            burst.push(frame);
        }
        if burst.is_empty()
            && let Some(((_, timer), (due, _))) = self.delay.as_ref().zip(self.frames.front())
        {
            timer.set(*due - now);
        }
        burst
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

    /// Waits until some frames are due.
    pub async fn next_burst(&self) -> Result<Vec<Frame>> {
        loop {
            let (burst, delay) = match &mut *self.0.state.lock() {
                State::Open(queue) => {
                    queue.delay.iter_mut().for_each(|(_, timer)| timer.follow_task());
                    (queue.take_due(), queue.delay.clone())
                }
                _ => (Vec::new(), None),
            };
            match delay {
                _ if !burst.is_empty() => return Ok(burst),
                Some((_, timer)) => timer.fired().await?,
                None => self.0.news.notified().await,
            }
        }
    }

    /// Leaves `writer` to [`Sender::send_directly`] until a frame has been queued.
    pub async fn lend(&self, writer: Writer) -> Writer {
        match &mut *self.0.state.lock() {
            State::Open(queue) if queue.delay.is_none() && queue.frames.is_empty() => {
                queue.writer = Some(writer);
            }
            _ => return writer,
        }
        loop {
            self.0.news.notified().await;
            if let State::Open(queue) = &mut *self.0.state.lock()
                && let Some(writer) = queue.writer.take_if(|_| !queue.frames.is_empty())
            {
                return writer;
            }
        }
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
