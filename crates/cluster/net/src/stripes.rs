//! One ordered byte stream, dealt in turn over several connections.
//!
//! A WAN often caps each TCP connection far below the link, and one core encrypts and sends little
//! more than a standby's feed. Both ends move to the next connection after the same number of
//! bytes, so order needs no sequence numbers. Each connection has a task of its own to write it,
//! but a few bytes for an idle one are written on the spot. Reading costs less, and one task serves
//! them in turn.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use reactors::Place;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf, ReadHalf};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::{Error, Result, frame};

/// Small beside a socket's buffer, and a whole number of TLS records.
const STRIPE_BYTES: usize = 256 << 10;

/// A stream that joins has stripes of this part of what it has carried. They grow about as fast as
/// TCP's window does, so it does not hold up the others.
const STRIPES_PER_WINDOW: usize = 16;
const STRIPE_BYTES_MIN: usize = 2 << 10;

/// How many stripes may wait for one connection: enough to keep its task busy.
const QUEUED_STRIPES_MAX: usize = 4;

/// Encrypting and sending this much takes about as long as waking another thread to do it.
const DIRECT_BYTES_MAX: usize = 64 << 10;

pub struct Reader<S> {
    streams: Vec<ReadHalf<S>>,
    cursor: Cursor,
}

pub struct Writer {
    connections: Vec<Connection>,
    cursor: Cursor,
    place: Place,
    /// One for each connection.
    tasks: JoinSet<()>,
    failures: mpsc::Sender<Error>,
}

struct Connection {
    /// Each unfinished write holds a clone. It takes the stream out, and returns it only on success.
    stream: Arc<Mutex<Option<WriteHalf>>>,
    /// To the task that finishes writes, in order.
    queue: mpsc::Sender<Write>,
}

pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;
type Write = BoxFuture<'static, Result<()>>;

/// Hears from the tasks that write.
pub struct Failures(mpsc::Receiver<Error>);

struct Cursor {
    /// The size of the next stripe, for each stream in use. Those are always the first ones.
    stripe_bytes: Vec<usize>,
    stream: usize,
    bytes_left: usize,
}

/// Both ends must list the streams in the same order. The first is written at `place`, and the
/// others at the places after it.
pub fn split<S: AsyncRead + AsyncWrite + Send + 'static>(
    streams: Vec<S>,
    place: &Place,
) -> (Reader<S>, Writer, Failures) {
    let ((failures, failed), width) = (mpsc::channel(1), streams.len());
    let (connections, tasks, place) = (Vec::new(), JoinSet::new(), place.clone());
    let mut reader = Reader { streams: Vec::new(), cursor: Cursor::new(width) };
    let mut writer = Writer { connections, cursor: Cursor::new(width), place, tasks, failures };
    streams.into_iter().for_each(|stream| writer.append(reader.append(stream)));
    (reader, writer, Failures(failed))
}

impl Cursor {
    fn new(width: usize) -> Self {
        Self { stripe_bytes: vec![STRIPE_BYTES; width], stream: 0, bytes_left: STRIPE_BYTES }
    }

    fn resize(&mut self, width: usize) {
        self.stripe_bytes.resize(width, STRIPE_BYTES_MIN);
        (self.stream, self.bytes_left) = (0, STRIPE_BYTES);
    }

    fn turn(&mut self) {
        let last = &mut self.stripe_bytes[self.stream];
        *last = STRIPE_BYTES.min(*last + *last / STRIPES_PER_WINDOW);
        self.stream = (self.stream + 1) % self.stripe_bytes.len();
        self.bytes_left = self.stripe_bytes[self.stream];
    }
}

impl<S: AsyncRead + AsyncWrite + Send + 'static> Reader<S> {
    /// It is not read before [`Self::use_streams`] says so. Returns the half for the writer.
    pub fn append(&mut self, stream: S) -> WriteHalf {
        let (reading, writing) = tokio::io::split(stream);
        self.streams.push(reading);
        Box::new(writing)
    }

    /// Call it at the same byte as [`Writer::use_streams`]. The `count` is the peer's word.
    pub fn use_streams(&mut self, count: usize) -> Result<()> {
        if !(1..=self.streams.len()).contains(&count) {
            return Err(wire::Malformed.into());
        }
        self.cursor.resize(count);
        Ok(())
    }
}

impl<S: AsyncRead> AsyncRead for Reader<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { streams, cursor } = self.get_mut();
        if cursor.bytes_left == 0 {
            cursor.turn();
        }
        let mut stripe = (&mut streams[cursor.stream]).take(cursor.bytes_left as u64);
        ready!(Pin::new(&mut stripe).poll_read(cx, buf))?;
        cursor.bytes_left = stripe.limit() as usize;
        Poll::Ready(Ok(()))
    }
}

impl Writer {
    pub fn append(&mut self, stream: WriteHalf) {
        let (queue, mut writes) = mpsc::channel::<Write>(QUEUED_STRIPES_MAX);
        let failures = self.failures.clone();
        self.tasks.spawn(self.place.neighbour(self.connections.len()).run(async move {
            while let Some(write) = writes.recv().await {
                if let Err(error) = write.await {
                    _ = failures.try_send(error);
                    return;
                }
            }
        }));
        self.connections.push(Connection { stream: Arc::new(Mutex::new(Some(stream))), queue });
    }

    /// What follows is dealt over the first `count` streams, beginning with the first.
    pub fn use_streams(&mut self, count: usize) {
        assert!((1..=self.connections.len()).contains(&count));
        self.cursor.resize(count);
    }

    pub async fn write(&mut self, pieces: impl Iterator<Item = Bytes>) {
        let mut stripe = Vec::new();
        for mut piece in pieces {
            while piece.len() >= self.cursor.bytes_left {
                stripe.push(piece.split_to(self.cursor.bytes_left));
                self.connections[self.cursor.stream].write(std::mem::take(&mut stripe)).await;
                self.cursor.turn();
            }
            self.cursor.bytes_left -= piece.len();
            stripe.extend((!piece.is_empty()).then_some(piece));
        }
        if !stripe.is_empty() {
            self.connections[self.cursor.stream].write(stripe).await;
        }
    }

    /// Takes all of `pieces` or none, and returns which. It needs no runtime, and never waits.
    pub fn try_write(&mut self, pieces: &[Bytes]) -> bool {
        let (Cursor { stream, bytes_left, .. }, bytes) = (&mut self.cursor, length(pieces));
        let is_taken = bytes < *bytes_left && self.connections[*stream].try_write(pieces);
        if is_taken {
            *bytes_left -= bytes;
        }
        is_taken
    }
}

impl Connection {
    /// May never return if the connection has failed, which [`Failures::first`] tells.
    async fn write(&mut self, stripe: Vec<Bytes>) {
        if !self.try_write(&stripe) && self.queue.send(self.prepare(stripe)).await.is_err() {
            std::future::pending().await
        }
    }

    fn try_write(&mut self, stripe: &[Bytes]) -> bool {
        let is_idle = Arc::get_mut(&mut self.stream).is_some();
        if !is_idle || length(stripe) > DIRECT_BYTES_MAX {
            return false;
        }
        let mut write = self.prepare(stripe.to_vec());
        // An idle connection's queue has room, unless it has failed already.
        match (&mut write).now_or_never() {
            Some(Ok(())) => {}
            Some(failure) => _ = self.queue.try_send(std::future::ready(failure).boxed()),
            None => _ = self.queue.try_send(write),
        }
        true
    }

    fn prepare(&self, stripe: Vec<Bytes>) -> Write {
        let home = self.stream.clone();
        Box::pin(async move {
            let mut stream = home.lock().take().ok_or(Error::Closed)?;
            frame::write(&mut stream, &stripe).await?;
            *home.lock() = Some(stream);
            Ok(())
        })
    }
}

fn length(pieces: &[Bytes]) -> usize {
    pieces.iter().map(Bytes::len).sum()
}

impl Failures {
    /// Never returns once the writer has been dropped: whoever did that has the reason.
    pub async fn first(mut self) -> Error {
        match self.0.recv().await {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use reactors::Reactors;

    use super::*;

    #[tokio::test]
    async fn a_direct_write_that_does_not_fit_is_finished_by_the_task_and_none_overtakes_it() {
        let (near, mut far) = tokio::io::duplex(4);
        let place = Reactors::none().next_place();
        let (_reader, mut writer, failures) = split(vec![near], &place);
        let taken = ["ab", "cdef", "!"].map(|piece| writer.try_write(&[piece.into()]));
        assert_eq!(taken, [true, true, false]);
        writer.write(["gh".into()].into_iter()).await;
        assert_eq!(&far.read_u64().await.unwrap().to_be_bytes(), b"abcdefgh");

        drop(far);
        assert!(writer.try_write(&["lost".into()]));
        assert!(matches!(failures.first().await, Error::Io(_)));
    }
}
