//! An [`Inflow`] is what a client sends on one call.
//!
//! HTTP/2 hands over each frame as a slice of the buffer that it arrived in, whatever else that
//! holds. So a window of 128 KiB, sent a byte at a time, would keep gigabytes while nobody reads it.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use h2::{FlowControl, RecvStream};

pub struct Inflow {
    stream: RecvStream,
    /// The first frame, if it has been [looked at](Self::poll_first). It still counts against the window.
    peeked: Option<Bytes>,
    /// Copied out of HTTP/2's buffers, and still counted against the window.
    gathered: Vec<u8>,
    fault: Option<h2::Error>,
}

impl Inflow {
    pub fn new(stream: RecvStream) -> Self {
        Self { stream, peeked: None, gathered: Vec::new(), fault: None }
    }

    /// Ready once the call's first frame has come, or none can. It is left to be read, and that or a
    /// copy must follow without a wait.
    pub fn poll_first(&mut self, cx: &mut Context) -> Poll<Option<&mut Bytes>> {
        if self.peeked.is_none() && self.fault.is_none() {
            match std::task::ready!(self.stream.poll_data(cx)) {
                Some(Ok(frame)) => self.peeked = Some(frame),
                Some(Err(error)) => self.fault = Some(error),
                None => {}
            }
        }
        Poll::Ready(self.peeked.as_mut())
    }

    /// How much is unread, if no more can come.
    pub fn rest_bytes(&self) -> Option<usize> {
        self.stream.is_end_stream().then_some(self.gathered.len())
    }

    /// What has been [gathered](Self::gather_during), and not yet read.
    pub fn gathered(&self) -> &[u8] {
        &self.gathered
    }

    /// Its used capacity is what has arrived, gathered or not, and is yet to be read.
    pub fn window(&mut self) -> FlowControl {
        self.stream.flow_control().clone()
    }

    /// Lets the client send as much again. Giving up on it loses nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let piece = if let Some(frame) = self.peeked.take() {
            frame
        } else if self.gathered.is_empty() {
            self.fault.take().map_or(Ok(()), Err)?;
            let Some(frame) = self.stream.data().await else { return Ok(None) };
            frame?
        } else {
            std::mem::take(&mut self.gathered).into()
        };
        self.stream.flow_control().release_capacity(piece.len())?;
        Ok(Some(piece))
    }

    /// Whenever a call waits for anything but its client, it must do so here.
    pub async fn gather_during<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        poll_fn(|cx| {
            let polled = wait.as_mut().poll(cx);
            while polled.is_pending()
                && self.fault.is_none()
                && let Poll::Ready(Some(frame)) = self.stream.poll_data(cx)
            {
                match frame {
                    Ok(frame) => self.gathered.extend_from_slice(&frame),
                    Err(error) => self.fault = Some(error),
                }
            }
            polled
        })
        .await
    }
}
