//! A [`Cork`] lets all that is ready for one client leave in one system call.
//!
//! HTTP/2's encoder flushes after each large frame. So a record would leave apart from its
//! trailers, and from the next record, and each part would cost both ends a packet and a wake.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

use crate::backlog::Backlog;
use crate::key_life::KeyLife;

const BUFFER_BYTES: usize = 32 << 10;

/// The encoder gathers frames below this size itself, so after one of them it has no more.
const LARGE_BYTES: usize = 256;

/// Together 100 kbit/s, which is far more than pings take.
const PROGRESS_BYTES: usize = 128 << 10;
const PROGRESS_INTERVAL_MAX: Duration = Duration::from_secs(10);

pub struct Cork<S> {
    stream: Arc<Mutex<BufWriter<S>>>,
    expects_more: bool,
    backlog: Arc<Backlog>,
    /// Only if TLS cannot change its keys.
    key_life: Option<Arc<KeyLife>>,
    has_unflushed: bool,
    sent: Tally,
    received: Tally,
}

struct Tally {
    progress: Progress,
    bytes_since_progress: usize,
}

/// When a connection last got another [`PROGRESS_BYTES`] through, in one direction.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Option<Instant>>>);

impl Progress {
    /// If so, a message that does not move may only be waiting for its turn on a slow link.
    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < PROGRESS_INTERVAL_MAX)
    }
}

impl Tally {
    fn add(&mut self, bytes: usize) {
        self.bytes_since_progress += bytes;
        if self.bytes_since_progress >= PROGRESS_BYTES {
            self.bytes_since_progress = 0;
            *self.progress.0.lock() = Some(Instant::now());
        }
    }
}

impl<S: AsyncWrite> Cork<S> {
    pub fn new(
        stream: S,
        sending: Progress,
        receiving: Progress,
        backlog: Arc<Backlog>,
        key_life: Option<Arc<KeyLife>>,
    ) -> Self {
        Self {
            stream: Arc::new(Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, stream))),
            expects_more: false,
            backlog,
            key_life,
            has_unflushed: false,
            sent: Tally { progress: sending, bytes_since_progress: 0 },
            received: Tally { progress: receiving, bytes_since_progress: 0 },
        }
    }

    /// HTTP/2 takes the cork for good. This still reaches the socket, without a second descriptor.
    pub fn stream(&self) -> Arc<Mutex<BufWriter<S>>> {
        self.stream.clone()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Cork<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.backlog.is_full() {
            return Poll::Pending;
        }
        // The stream has a buffer, so without this one turn could take in many megabytes.
        let turn = ready!(tokio::task::coop::poll_proceed(cx));
        let before = buf.filled().len();
        let read = ready!(Pin::new(&mut *self.stream.lock()).poll_read(cx, buf));
        self.received.add(buf.filled().len() - before);
        turn.made_progress();
        Poll::Ready(read)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Cork<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut *self.stream.lock()).poll_write_vectored(cx, pieces);
        let written = ready!(self.backlog.note_write(written))?;
        self.expects_more = written >= LARGE_BYTES;
        self.sent.add(written);
        self.has_unflushed = true;
        self.key_life.iter().for_each(|it| it.note_bytes(written));
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// A flush that is put off wakes the connection, which flushes whenever it is polled.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.expects_more) {
            cx.waker().wake_by_ref();
            return Poll::Ready(Ok(()));
        }
        if std::mem::take(&mut self.has_unflushed) {
            self.key_life.iter().for_each(|it| it.note_flush());
        }
        let flushed = Pin::new(&mut *self.stream.lock()).poll_flush(cx);
        self.backlog.note_write(flushed)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(cx)
    }
}
