//! A [`Socket`] follows the task that reads it from one runtime to the next. An ordinary one
//! would go on waking the thread where it was made, only to pass the news on.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

pub struct Socket {
    tcp: TcpStream,
    runtime: Id,
    /// A task that waits for room to write. Only the present registration would wake it.
    writer: Option<Waker>,
}

impl Socket {
    /// `tcp` should belong to the caller's runtime.
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, runtime: Handle::current().id(), writer: None }
    }

    /// Takes it from its runtime. It still does not block.
    pub fn into_std(self) -> io::Result<std::net::TcpStream> {
        self.tcp.into_std()
    }

    /// Without a descriptor to spare it stays where it is, which is only slower.
    fn follow_reader(&mut self) {
        let here = Handle::current().id();
        if std::mem::replace(&mut self.runtime, here) != here
            && let Ok(copy) = self.as_fd().try_clone_to_owned()
            && let Ok(tcp) = TcpStream::from_std(copy.into())
        {
            self.tcp = tcp;
            self.writer.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.tcp.as_fd()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.follow_reader();
        Pin::new(&mut self.tcp).poll_read(cx, buf)
    }
}

impl AsyncWrite for Socket {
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
        let written = Pin::new(&mut self.tcp).poll_write_vectored(cx, slices);
        self.writer = written.is_pending().then(|| cx.waker().clone());
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
