//! One ordered byte stream, dealt in turn over several connections.
//!
//! A WAN often caps each TCP connection far below the link. Both ends move to the next connection
//! after the same number of bytes, so order needs no sequence numbers, and the kernel's socket
//! buffers keep every connection busy while one task serves them in turn.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// Small beside a socket's buffer, and a whole number of TLS records.
const STRIPE_BYTES: usize = 256 << 10;

pub struct Stripes<S> {
    streams: Vec<S>,
    reading: Cursor,
    writing: Cursor,
}

struct Cursor {
    stream: usize,
    bytes_left: usize,
}

impl<S> Stripes<S> {
    /// Both ends must list the streams in the same order.
    pub fn new(streams: Vec<S>) -> Self {
        let start = || Cursor { stream: 0, bytes_left: STRIPE_BYTES };
        Self { streams, reading: start(), writing: start() }
    }
}

impl Cursor {
    fn turn(&mut self, streams: usize) {
        *self = Self { stream: (self.stream + 1) % streams, bytes_left: STRIPE_BYTES };
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Stripes<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { streams, reading, .. } = self.get_mut();
        if reading.bytes_left == 0 {
            reading.turn(streams.len());
        }
        let mut stripe = (&mut streams[reading.stream]).take(reading.bytes_left as u64);
        ready!(Pin::new(&mut stripe).poll_read(cx, buf))?;
        reading.bytes_left = stripe.limit() as usize;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Stripes<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.writing.bytes_left == 0 {
            // The reader will not move on without the end of this stripe, so it may not linger
            // in a buffer while we wait for room on the next stream.
            ready!(self.as_mut().poll_flush(cx))?;
            let streams = self.streams.len();
            self.writing.turn(streams);
        }
        let Self { streams, writing, .. } = self.get_mut();
        let stripe = prefix(slices, writing.bytes_left);
        let written =
            ready!(Pin::new(&mut streams[writing.stream]).poll_write_vectored(cx, &stripe))?;
        writing.bytes_left -= written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { streams, writing, .. } = self.get_mut();
        Pin::new(&mut streams[writing.stream]).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        for stream in &mut self.get_mut().streams {
            ready!(Pin::new(stream).poll_shutdown(cx))?;
        }
        Poll::Ready(Ok(()))
    }
}

fn prefix<'a>(slices: &'a [IoSlice<'_>], mut bytes: usize) -> Vec<IoSlice<'a>> {
    let clipped = slices.iter().map_while(|slice| {
        let taken = (bytes > 0).then(|| &slice[..slice.len().min(bytes)])?;
        bytes -= taken.len();
        Some(IoSlice::new(taken))
    });
    clipped.collect()
}
