//! One ordered byte stream, dealt in turn over several connections.
//!
//! A WAN often caps each TCP connection far below the link, and one core encrypts and sends little
//! more than a standby's feed. Both ends move to the next connection after the same number of
//! bytes, so order needs no sequence numbers. Each connection is written by a task of its own.
//! Reading costs less, and one task serves them in turn.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use reactors::Place;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::{Error, Result, frame};

/// Small beside a socket's buffer, and a whole number of TLS records.
const STRIPE_BYTES: usize = 256 << 10;

/// How many stripes may wait for one connection: enough to keep its task busy.
const QUEUED_STRIPES_MAX: usize = 4;

pub struct Reader<S> {
    streams: Vec<S>,
    cursor: Cursor,
}

pub struct Writer {
    queues: Vec<mpsc::Sender<Vec<Bytes>>>,
    cursor: Cursor,
}

/// The tasks that write. Dropping it ends them.
pub struct Tasks(JoinSet<Result<Infallible>>);

struct Cursor {
    stream: usize,
    bytes_left: usize,
}

/// Both ends must list the streams in the same order. The first is written at `place`, and the
/// others at the places after it.
pub fn split(
    streams: Vec<impl AsyncRead + AsyncWrite + Send + 'static>,
    place: &Place,
) -> (Reader<impl AsyncRead + Unpin>, Writer, Tasks) {
    let mut tasks = JoinSet::new();
    let start = |(index, stream)| {
        let (reading, mut writing) = tokio::io::split(stream);
        let (queue, mut stripes) = mpsc::channel::<Vec<Bytes>>(QUEUED_STRIPES_MAX);
        tasks.spawn(place.neighbour(index).run(async move {
            loop {
                frame::write(&mut writing, &stripes.recv().await.ok_or(Error::Closed)?).await?;
            }
        }));
        (reading, queue)
    };
    let (streams, queues) = streams.into_iter().enumerate().map(start).unzip();
    let cursor = || Cursor { stream: 0, bytes_left: STRIPE_BYTES };
    (Reader { streams, cursor: cursor() }, Writer { queues, cursor: cursor() }, Tasks(tasks))
}

impl Cursor {
    fn turn(&mut self, streams: usize) {
        *self = Self { stream: (self.stream + 1) % streams, bytes_left: STRIPE_BYTES };
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Reader<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { streams, cursor } = self.get_mut();
        if cursor.bytes_left == 0 {
            cursor.turn(streams.len());
        }
        let mut stripe = (&mut streams[cursor.stream]).take(cursor.bytes_left as u64);
        ready!(Pin::new(&mut stripe).poll_read(cx, buf))?;
        cursor.bytes_left = stripe.limit() as usize;
        Poll::Ready(Ok(()))
    }
}

impl Writer {
    pub async fn write(&mut self, pieces: impl Iterator<Item = Bytes>) {
        let mut stripe = Vec::new();
        for mut piece in pieces {
            while piece.len() >= self.cursor.bytes_left {
                stripe.push(piece.split_to(self.cursor.bytes_left));
                self.queue(std::mem::take(&mut stripe)).await;
                self.cursor.turn(self.queues.len());
            }
            self.cursor.bytes_left -= piece.len();
            stripe.extend((!piece.is_empty()).then_some(piece));
        }
        if !stripe.is_empty() {
            self.queue(stripe).await;
        }
    }

    /// Never returns if that connection has failed, which [`Tasks::failure`] tells.
    async fn queue(&self, stripe: Vec<Bytes>) {
        if self.queues[self.cursor.stream].send(stripe).await.is_err() {
            std::future::pending().await
        }
    }
}

impl Tasks {
    pub async fn failure(mut self) -> Error {
        match self.0.join_next().await {
            Some(Ok(Err(error))) => error,
            _ => Error::Closed,
        }
    }
}
