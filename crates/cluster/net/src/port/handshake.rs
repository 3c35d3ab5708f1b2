//! A stranger's TLS handshake, with bounds on what it may send.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::Visit;
use crate::allowance::TakingTurns;
use crate::read_ahead::ReadAhead;

/// An honest hello is one record of up to 2 KiB.
const HELLO: Amount = Amount { bytes: 8 << 10, records: 16 };
/// Two hellos and the longest chain, even in records of 512 bytes, the least that TLS can ask for.
const HANDSHAKE: Amount = Amount { bytes: 40 << 10, records: 96 };

/// A record's type, version and length.
const HEADER_BYTES: usize = 5;

/// A socket that reads ahead, though not for a stranger.
pub struct Buffered {
    socket: reactors::Socket,
    buffer_bytes: usize,
    ahead: ReadAhead,
    stranger: Option<Stranger>,
}

struct Stranger {
    visit: Visit,
    is_answered: bool,
    received: Amount,
    /// What has come of a record's header, or else what is still to come of its body.
    header: Vec<u8>,
    body_bytes: usize,
}

#[derive(Default)]
struct Amount {
    bytes: usize,
    records: usize,
}

/// Fails with [`ErrorKind::InvalidData`] if the caller is refused. Afterwards the socket is read
/// `buffer_bytes` at a time.
pub async fn accept_tls(
    config: Arc<ServerConfig>,
    tcp: TcpStream,
    visit: Visit,
    buffer_bytes: usize,
) -> io::Result<TlsStream<TakingTurns<Buffered>>> {
    // A node that was frozen finds thousands whose callers gave up long ago.
    if tcp.ready(Interest::READABLE).await?.is_read_closed() {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let (is_answered, received, header, body_bytes) = Default::default();
    let stranger = Some(Stranger { visit, is_answered, received, header, body_bytes });
    let socket = TakingTurns(Buffered { stranger, ..Buffered::new(tcp, 0) });
    let mut tls = TlsAcceptor::from(config).accept(socket).await?;
    let socket = &mut tls.get_mut().0.0;
    (socket.stranger, socket.buffer_bytes) = (None, buffer_bytes);
    Ok(tls)
}

impl Buffered {
    pub(crate) fn new(tcp: TcpStream, buffer_bytes: usize) -> Self {
        let (socket, ahead) = (reactors::Socket::new(tcp), ReadAhead::default());
        Self { socket, buffer_bytes, ahead, stranger: None }
    }

    pub(crate) fn into_parts(self) -> io::Result<(std::net::TcpStream, ReadAhead)> {
        Ok((self.socket.into_std()?, self.ahead))
    }
}

impl Stranger {
    fn count(&mut self, mut bytes: &[u8]) {
        self.received.bytes += bytes.len();
        loop {
            let skipped = self.body_bytes.min(bytes.len());
            self.body_bytes -= skipped;
            let Some((&next, rest)) = bytes[skipped..].split_first() else { return };
            bytes = rest;
            self.header.push(next);
            if let Ok([.., high, low]) = <[u8; HEADER_BYTES]>::try_from(&self.header[..]) {
                self.body_bytes = u16::from_be_bytes([high, low]).into();
                self.received.records += 1;
                self.header.clear();
            }
        }
    }

    fn check(&self, Amount { bytes, records }: Amount) -> io::Result<()> {
        if self.received.bytes <= bytes && self.received.records <= records {
            return Ok(());
        }
        let problem = format!("its handshake has more than {bytes} bytes or {records} records");
        Err(io::Error::new(ErrorKind::InvalidData, problem))
    }
}

impl AsFd for Buffered {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsyncRead for Buffered {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer_bytes, ahead, stranger } = self.get_mut();
        if let Some(stranger) = stranger {
            // Before the read, since the one that ends a handshake may bring much that follows it.
            stranger.check(HANDSHAKE)?;
            let before = buf.filled().len();
            ready!(Pin::new(socket).poll_read(cx, buf))?;
            stranger.count(&buf.filled()[before..]);
            return Poll::Ready(if stranger.is_answered { Ok(()) } else { stranger.check(HELLO) });
        }
        let mut polled = Poll::Ready(Ok(()));
        if ahead.is_empty() {
            ahead.fill(*buffer_bytes, |room| {
                let mut room = ReadBuf::new(room);
                polled = Pin::new(socket).poll_read(cx, &mut room);
                room.filled().len()
            });
        }
        ahead.take(buf.remaining(), |bytes| buf.put_slice(bytes));
        polled
    }
}

impl AsyncWrite for Buffered {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Some(stranger) = &mut self.stranger
            && !std::mem::replace(&mut stranger.is_answered, true)
        {
            stranger.visit.note_answer();
        }
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
