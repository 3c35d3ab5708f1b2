//! A connection's [`Backlog`] stops it from being read while its answers do not leave.
//!
//! HTTP/2 keeps a stream for as long as it is queued for sending, but stops counting it once the
//! client resets it. So a client that resets its calls and reads nothing could pile up any number.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use crate::quota::CONNECTION_CALLS;

const CALLS_MAX: usize = 2 * CONNECTION_CALLS;

#[derive(Default)]
pub struct Backlog {
    /// Accepted since HTTP/2 last wrote all that it had.
    calls: AtomicUsize,
    /// Accepted since HTTP/2 last had no more.
    in_a_row: AtomicUsize,
    is_blocked: AtomicBool,
    owes_flush: AtomicBool,
}

impl Backlog {
    /// `accept` must also drive the connection's writing.
    pub fn poll_accept<T>(
        &self,
        cx: &mut Context,
        accept: impl FnOnce(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        self.is_blocked.store(false, Relaxed);
        let polled = accept(cx);
        if !self.is_blocked.load(Relaxed) && self.calls.swap(0, Relaxed) >= CALLS_MAX {
            cx.waker().wake_by_ref();
        }
        // After a call, the connection is polled again as it is.
        if polled.is_pending() && self.owes_flush.load(Relaxed) {
            self.owes_flush.store(false, Relaxed);
            cx.waker().wake_by_ref();
        }
        self.calls.fetch_add(polled.is_ready().into(), Relaxed);
        self.in_a_row
            .store(if polled.is_ready() { self.in_a_row.load(Relaxed) + 1 } else { 0 }, Relaxed);
        polled
    }

    /// So many streams HTTP/2 may have held at once, even if each call ended as soon as we saw it.
    pub fn recent_calls(&self) -> usize {
        self.calls.load(Relaxed).max(self.in_a_row.load(Relaxed).min(CALLS_MAX))
    }

    pub fn note_write<T>(&self, written: Poll<T>) -> Poll<T> {
        self.is_blocked.fetch_or(written.is_pending(), Relaxed);
        written
    }

    pub fn note_flush(&self, is_put_off: bool) {
        self.owes_flush.store(is_put_off, Relaxed);
    }

    /// If so, the write that is blocked will wake the connection.
    pub fn is_full(&self) -> bool {
        self.calls.load(Relaxed) >= CALLS_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_connection_is_not_read_from_many_calls_after_its_writes_block_until_they_go_on() {
        let (backlog, mut cx) = (Backlog::default(), Context::from_waker(Waker::noop()));
        for write in [Poll::Ready(()), Poll::Pending, Poll::Ready(())] {
            for _ in 0..CALLS_MAX {
                _ = backlog.poll_accept(&mut cx, |_| Poll::Ready(backlog.note_write(write)));
            }
            assert_eq!(backlog.is_full(), write.is_pending());
        }
    }
}
