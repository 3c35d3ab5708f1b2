//! Frames on a byte stream: a length of four bytes, then that many bytes. An empty one is a ping.

use std::io::IoSlice;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Result};

/// A length is only a claim. Memory past this much is taken as the bytes really arrive.
const TRUSTED_BYTES: usize = 2 << 20;

/// The length, and then the message's own pieces.
pub struct Frame(Vec<Bytes>);

impl Frame {
    pub const BYTES_MAX: usize = 128 << 20;

    pub fn new(mut pieces: Vec<Bytes>) -> Result<Self> {
        let length = pieces.iter().map(Bytes::len).sum();
        if length > Self::BYTES_MAX {
            return Err(Error::TooLarge(length));
        }
        pieces.insert(0, Bytes::copy_from_slice(&(length as u32).to_le_bytes()));
        Ok(Self(pieces))
    }

    pub fn ping() -> Self {
        Self::new(Vec::new()).expect("it is empty")
    }

    /// About how much memory the frame holds on to.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.0.iter().map(|it| size_of::<Bytes>() + it.len()).sum::<usize>()
    }

    pub fn pieces(&self) -> &[Bytes] {
        &self.0
    }

    pub fn into_pieces(self) -> Vec<Bytes> {
        self.0
    }
}

/// Writes by reference, so that small pieces share a TLS record and large ones are not gathered.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), pieces: &[Bytes]) -> Result<()> {
    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(piece)));
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(Error::Closed),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    Ok(stream.flush().await?)
}

/// Reads one frame. Calls `on_progress` as bytes arrive, since a large one can take a while.
pub async fn read(
    stream: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
    on_progress: impl Fn(),
) -> Result<Bytes> {
    let length = read_length(stream, bytes_max).await?;
    on_progress();
    read_body(stream, length, on_progress).await
}

pub async fn read_length(stream: &mut (impl AsyncRead + Unpin), bytes_max: usize) -> Result<usize> {
    let length = stream.read_u32_le().await? as usize;
    if length > bytes_max { Err(Error::TooLarge(length)) } else { Ok(length) }
}

pub async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    length: usize,
    on_progress: impl Fn(),
) -> Result<Bytes> {
    let mut body = Vec::new();
    while body.len() < length {
        let missing = length - body.len();
        if body.len() == body.capacity() {
            body.reserve_exact(missing.min(TRUSTED_BYTES.max(3 * body.len())));
        }
        if stream.read_buf(&mut (&mut body).limit(missing)).await? == 0 {
            return Err(Error::Closed);
        }
        on_progress();
    }
    Ok(body.into())
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::pin::Pin;
    use std::task::{Context, Poll};

    use tokio::io::ReadBuf;

    use super::*;

    /// Ends the stream, and notes how much room the reader had made for what was to come.
    struct Gauge(usize);

    impl AsyncRead for Gauge {
        fn poll_read(
            mut self: Pin<&mut Self>,
            _: &mut Context,
            buf: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            self.0 = buf.remaining();
            Poll::Ready(Ok(()))
        }
    }

    #[tokio::test]
    async fn a_claimed_length_reserves_little() {
        let (claim, mut gauge) = ((100u32 << 20).to_le_bytes(), Gauge(0));
        let mut stream = AsyncReadExt::chain(&claim[..], &mut gauge);
        assert!(matches!(read(&mut stream, Frame::BYTES_MAX, || ()).await, Err(Error::Closed)));
        assert_eq!(gauge.0, TRUSTED_BYTES);
    }
}
