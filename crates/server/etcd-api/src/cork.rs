//! A [`Cork`] lets all that is ready for one client leave in one system call.
//!
//! HTTP/2's encoder flushes after each large frame. So a record would leave apart from its
//! trailers, and from the next record, and each part would cost both ends a packet and a wake.
//!
//! HTTP/2 also tries to read and to flush each time that it is polled, which is three times for a
//! call. The cork knows when there is nothing to do, and then leaves TLS and the socket alone.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::backlog::Backlog;
use crate::key_life::KeyLife;

const BUFFER_BYTES: usize = 32 << 10;

/// The encoder gathers frames below this size itself, so after one of them it has no more.
const LARGE_BYTES: usize = 256;

/// Together 100 kbit/s, which is far more than pings take.
const PROGRESS_BYTES: usize = 128 << 10;
const PROGRESS_INTERVAL_MAX: Duration = Duration::from_secs(10);

thread_local! {
    /// Lent to one connection after another, and so still in the processor's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct Cork<S> {
    stream: Arc<Mutex<S>>,
    /// Has no memory unless some of it is unsent.
    buffer: Vec<u8>,
    /// How much of that the stream has taken.
    taken: usize,
    readable: Arc<Readable>,
    expects_more: bool,
    backlog: Arc<Backlog>,
    /// Only if TLS cannot change its keys.
    key_life: Option<Arc<KeyLife>>,
    has_unflushed: bool,
    sent: Tally,
    received: Tally,
}

/// The waker of reads. It notes that the stream has news.
struct Readable {
    has_news: AtomicBool,
    reader: Waker,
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
        self.is_within(PROGRESS_INTERVAL_MAX)
    }

    pub fn is_within(&self, time: Duration) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < time)
    }
}

impl Readable {
    fn new(reader: &Waker) -> Arc<Self> {
        Arc::new(Self { has_news: AtomicBool::new(true), reader: reader.clone() })
    }
}

impl Wake for Readable {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.has_news.store(true, SeqCst);
        self.reader.wake_by_ref();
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

impl<S: AsyncWrite + Unpin> Cork<S> {
    pub fn new(
        stream: S,
        sending: Progress,
        receiving: Progress,
        backlog: Arc<Backlog>,
        key_life: Option<Arc<KeyLife>>,
    ) -> Self {
        Self {
            stream: Arc::new(Mutex::new(stream)),
            buffer: Vec::new(),
            taken: 0,
            readable: Readable::new(Waker::noop()),
            expects_more: false,
            backlog,
            key_life,
            has_unflushed: false,
            sent: Tally { progress: sending, bytes_since_progress: 0 },
            received: Tally { progress: receiving, bytes_since_progress: 0 },
        }
    }

    /// HTTP/2 takes the cork for good. This still reaches the socket, without a second descriptor.
    pub fn stream(&self) -> Arc<Mutex<S>> {
        self.stream.clone()
    }

    fn poll_drain(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while self.taken < self.buffer.len() {
            let rest = &self.buffer[self.taken..];
            match ready!(Pin::new(&mut *self.stream.lock()).poll_write(cx, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.taken += count,
            }
        }
        self.taken = 0;
        self.buffer.clear();
        if self.buffer.capacity() > 0 {
            SPARE_BUFFER.set(std::mem::take(&mut self.buffer));
        }
        Poll::Ready(Ok(()))
    }

    /// Takes as much of `pieces` as the buffer has room for.
    fn gather(&mut self, pieces: &[IoSlice]) -> usize {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE_BUFFER.take();
            self.buffer.reserve_exact(BUFFER_BYTES);
        }
        let before = self.buffer.len();
        for piece in pieces {
            let room = BUFFER_BYTES - self.buffer.len();
            self.buffer.extend_from_slice(&piece[..piece.len().min(room)]);
        }
        self.buffer.len() - before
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
        if !self.readable.reader.will_wake(cx.waker()) {
            self.readable = Readable::new(cx.waker());
        }
        if !self.readable.has_news.load(SeqCst) {
            return Poll::Pending;
        }
        // The stream has a buffer, so without this one turn could take in many megabytes.
        let turn = ready!(tokio::task::coop::poll_proceed(cx));
        let before = buf.filled().len();
        // Cleared first, so that news that comes during the read is kept.
        self.readable.has_news.store(false, SeqCst);
        let waker = Waker::from(self.readable.clone());
        let cx = &mut Context::from_waker(&waker);
        let read = ready!(Pin::new(&mut *self.stream.lock()).poll_read(cx, buf));
        self.readable.has_news.store(true, SeqCst);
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
        if self.buffer.len() == BUFFER_BYTES {
            let drained = self.poll_drain(cx);
            ready!(self.backlog.note_write(drained))?;
        }
        let written = self.gather(pieces);
        self.expects_more = written >= LARGE_BYTES;
        self.sent.add(written);
        self.has_unflushed = true;
        self.key_life.iter().for_each(|it| it.note_bytes(written));
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// If a flush is put off and no other follows, the [`Backlog`] wakes the connection, which
    /// flushes whenever it is polled.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if !self.has_unflushed {
            return Poll::Ready(Ok(()));
        }
        let is_put_off = std::mem::take(&mut self.expects_more);
        self.backlog.note_flush(is_put_off);
        if is_put_off {
            return Poll::Ready(Ok(()));
        }
        let flushed = match self.poll_drain(cx)? {
            Poll::Ready(()) => Pin::new(&mut *self.stream.lock()).poll_flush(cx),
            Poll::Pending => Poll::Pending,
        };
        ready!(self.backlog.note_write(flushed))?;
        self.has_unflushed = false;
        self.key_life.iter().for_each(|it| it.note_flush());
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_drain(cx))?;
        Pin::new(&mut *self.stream.lock()).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    fn pair(bytes: usize) -> (Cork<DuplexStream>, DuplexStream) {
        let ((near, far), (sending, receiving, backlog)) = (duplex(bytes), Default::default());
        (Cork::new(near, sending, receiving, backlog, None), far)
    }

    #[tokio::test]
    async fn connections_that_share_a_threads_buffer_get_each_their_own_bytes_in_order() {
        let carry = async |seed: usize| {
            let (mut cork, mut far) = pair(1000 + seed);
            let sent = Vec::from_iter((0..500_000).map(|it| (it % 251 + seed) as u8));
            let send = async {
                for piece in sent.chunks(100 + 20_000 * seed) {
                    cork.write_all(piece).await.unwrap();
                    cork.flush().await.unwrap();
                }
                cork.shutdown().await.unwrap();
            };
            let mut received = Vec::new();
            tokio::join!(send, far.read_to_end(&mut received)).1.unwrap();
            assert!(received == sent);
        };
        tokio::join!(carry(0), carry(1), carry(2));
    }

    #[tokio::test]
    async fn a_reader_that_found_nothing_is_woken_though_another_task_read_before_it() {
        let (mut cork, mut far) = pair(10);
        assert!(cork.read_u8().now_or_never().is_none());
        let reader = tokio::spawn(async move { [cork.read_u8().await, cork.read_u8().await] });
        for byte in [1, 2] {
            tokio::task::yield_now().await;
            far.write_u8(byte).await.unwrap();
        }
        assert_eq!(reader.await.unwrap().map(Result::unwrap), [1, 2]);
    }
}
