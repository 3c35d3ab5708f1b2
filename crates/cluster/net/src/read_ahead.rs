//! Bytes that have been read from a socket, and that TLS has not yet taken.
//!
//! rustls would otherwise make a system call for every few kilobytes.

use std::cell::RefCell;
use std::io::{self, Read};
use std::ops::Range;

/// Several streams of a link may each have bytes unread at once.
const SPARE_BUFFERS_MAX: usize = 8;

thread_local! {
    /// Lent to one socket after another, and so still in the processor's cache.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub struct ReadAhead {
    /// Empty unless some of it is unread.
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl ReadAhead {
    pub fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }

    /// Call it only when it is empty. `read` is given room for so many `bytes`, and returns how
    /// many it has put there.
    pub fn fill(&mut self, bytes: usize, read: impl FnOnce(&mut [u8]) -> usize) {
        self.buffer = SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
        self.buffer.resize(self.buffer.len().max(bytes), 0);
        self.unread = 0..read(&mut self.buffer[..bytes]);
        self.take(0, |_| ());
    }

    /// Gives `taker` up to `bytes_max`, and returns how many that was.
    pub fn take(&mut self, bytes_max: usize, taker: impl FnOnce(&[u8])) -> usize {
        let length = self.unread.len().min(bytes_max);
        taker(&self.buffer[self.unread.start..][..length]);
        self.unread.start += length;
        if self.is_empty() && !self.buffer.is_empty() {
            SPARE_BUFFERS.with_borrow_mut(|spares| {
                spares.truncate(SPARE_BUFFERS_MAX - 1);
                spares.push(std::mem::take(self).buffer);
            });
        }
        length
    }
}

impl Read for ReadAhead {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        Ok(self.take(room.len(), |bytes| room[..bytes.len()].copy_from_slice(bytes)))
    }
}
