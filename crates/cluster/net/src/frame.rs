//! Frames on a byte stream: a length of four bytes, then that many bytes. An empty one is a ping.

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use wire::Message;

use crate::{Error, Result};

const LENGTH_BYTES: usize = 4;
/// A length is only a claim. Memory past this much is taken as the bytes really arrive.
const TRUSTED_BYTES: usize = 2 << 20;

pub struct Frame {
    /// It begins with the length.
    head: Vec<u8>,
    bulk: Vec<Bytes>,
    bytes: usize,
}

/// A frame that is on its way in.
#[derive(Default)]
pub struct Partial {
    length: [u8; LENGTH_BYTES],
    length_bytes: usize,
    body: Vec<u8>,
}

impl Frame {
    pub const BYTES_MAX: usize = 128 << 20;

    pub fn new(pieces: Vec<Bytes>) -> Result<Self> {
        Self::with_length(vec![0; LENGTH_BYTES], pieces)
    }

    pub fn of(message: impl Message) -> Result<Self> {
        let (head, bulk) = wire::encode_after(&[0; LENGTH_BYTES], message);
        Self::with_length(head, bulk)
    }

    fn with_length(mut head: Vec<u8>, bulk: Vec<Bytes>) -> Result<Self> {
        let bytes = head.len() + bulk.iter().map(Bytes::len).sum::<usize>();
        let length = bytes - LENGTH_BYTES;
        if length > Self::BYTES_MAX {
            return Err(Error::TooLarge(length));
        }
        head[..LENGTH_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(Self { head, bulk, bytes })
    }

    pub fn ping() -> Self {
        Self::new(Vec::new()).expect("it is empty")
    }

    /// How much it takes on the stream.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// About how much memory the frame holds on to.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.bulk.len() * size_of::<Bytes>() + self.bytes
    }

    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        [&self.head[..]].into_iter().chain(self.bulk.iter().map(|it| &it[..]))
    }
}

impl Partial {
    /// What the frame claims, once that has come.
    pub fn length(&self) -> Option<usize> {
        (self.length_bytes == LENGTH_BYTES).then(|| u32::from_le_bytes(self.length) as usize)
    }

    /// Returns how many of `bytes` it has taken: no more than end the length, or else the body.
    pub fn extend(&mut self, bytes: &[u8], bytes_max: usize) -> Result<usize> {
        let Some(length) = self.length() else {
            let count = bytes.len().min(LENGTH_BYTES - self.length_bytes);
            self.length[self.length_bytes..][..count].copy_from_slice(&bytes[..count]);
            self.length_bytes += count;
            let excess = self.length().filter(|&length| length > bytes_max);
            return excess.map_or(Ok(count), |length| Err(Error::TooLarge(length)));
        };
        make_room(&mut self.body, length);
        let count = bytes.len().min(self.body.capacity().min(length) - self.body.len());
        self.body.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    /// The body, if all of it has come.
    pub fn finish(&mut self) -> Option<Bytes> {
        (self.length()? == self.body.len()).then(|| std::mem::take(self).body.into())
    }
}

fn make_room(body: &mut Vec<u8>, length: usize) {
    if body.len() == body.capacity() {
        body.reserve_exact((length - body.len()).min(TRUSTED_BYTES.max(3 * body.len())));
    }
}

/// For the few frames that come before a link is open.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), frame: &Frame) -> Result<()> {
    stream.write_all(&Vec::from_iter(frame.pieces()).concat()).await?;
    Ok(stream.flush().await?)
}

/// Reads one frame, and no byte beyond it.
pub async fn read(stream: &mut (impl AsyncRead + Unpin), bytes_max: usize) -> Result<Bytes> {
    let (mut frame, mut length) = (Partial::default(), [0; LENGTH_BYTES]);
    stream.read_exact(&mut length).await?;
    frame.extend(&length, bytes_max)?;
    let length = frame.length().expect("it has come");
    loop {
        if let Some(body) = frame.finish() {
            return Ok(body);
        }
        make_room(&mut frame.body, length);
        let missing = length - frame.body.len();
        if stream.read_buf(&mut (&mut frame.body).limit(missing)).await? == 0 {
            return Err(Error::Closed);
        }
    }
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
        assert!(matches!(read(&mut stream, Frame::BYTES_MAX).await, Err(Error::Closed)));
        assert_eq!(gauge.0, TRUSTED_BYTES);

        let mut frame = Partial::default();
        [&claim[..], b"a"].iter().for_each(|it| _ = frame.extend(it, Frame::BYTES_MAX).unwrap());
        assert_eq!(frame.body.capacity(), TRUSTED_BYTES);
    }
}
