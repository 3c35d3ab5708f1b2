//! [`Tables`] has a name pay for what the h2 crate keeps until a connection ends.
//!
//! Its tables of streams and frames never shrink, so a connection pays for the most entries that it
//! has had at once. And a stream that is reset while it waits for the connection's window is left
//! in them for good.
//!
//! A connection that its name has no room for, or that has many such leftovers, is asked to make way
//! for a new one. Until it has, it takes from the name's room for calls. Past that, it is closed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::pool::{Grant, Room};

/// Entries are paid for so many at a time. The first are free: an idle connection takes as much.
const STEP_ENTRIES: usize = 128;
const STEP_BYTES: usize = STEP_ENTRIES << 10;
const FREE_LEFTOVERS: usize = 256;
/// For each further one. That is generous, since the tables grow by doubling.
const LEFTOVER_BYTES: usize = 2 << 10;

pub struct Tables {
    room: Room,
    calls: Room,
    entries: AtomicUsize,
    entries_paid: AtomicUsize,
    paid: Mutex<Vec<Grant>>,
    leftovers: Mutex<(usize, Grant)>,
    are_large: watch::Sender<bool>,
    are_too_large: Notify,
}

/// Counts as one until it is dropped.
pub struct Entry(Arc<Tables>);

/// Part of an answer. It counts as a leftover if it is dropped before it has been sent.
pub struct Piece {
    bytes: Chain<Bytes, Bytes>,
    entry: Entry,
}

impl Tables {
    pub fn new(room: Room, calls: Room) -> Arc<Self> {
        Arc::new(Self {
            leftovers: Mutex::new((0, calls.empty_grant())),
            room,
            calls,
            entries: AtomicUsize::new(0),
            entries_paid: AtomicUsize::new(STEP_ENTRIES),
            paid: Mutex::default(),
            are_large: watch::Sender::new(false),
            are_too_large: Notify::new(),
        })
    }

    pub fn entry(self: &Arc<Self>) -> Entry {
        self.have_held(self.entries.fetch_add(1, Relaxed) + 1);
        Entry(self.clone())
    }

    pub fn piece(self: &Arc<Self>, front: Bytes, back: Bytes) -> Piece {
        Piece { bytes: front.chain(back), entry: self.entry() }
    }

    pub fn have_held(&self, entries: usize) {
        while entries > self.entries_paid.load(Relaxed) {
            let grant = self.room.try_take(STEP_BYTES).or_else(|| {
                self.are_large.send_replace(true);
                self.calls.try_take(STEP_BYTES)
            });
            let Some(grant) = grant else { return self.are_too_large.notify_one() };
            self.paid.lock().push(grant);
            self.entries_paid.fetch_add(STEP_ENTRIES, Relaxed);
        }
    }

    pub fn add_leftover(&self) {
        let (count, room) = &mut *self.leftovers.lock();
        *count += 1;
        if *count > FREE_LEFTOVERS {
            room.overdraw(LEFTOVER_BYTES);
            self.are_large.send_replace(true);
        }
    }

    /// Returns when the client should open another connection.
    pub async fn until_large(&self) {
        _ = self.are_large.subscribe().wait_for(|&are| are).await;
    }

    pub fn are_large(&self) -> bool {
        *self.are_large.borrow()
    }

    /// Returns when the connection must end.
    pub async fn until_too_large(&self) {
        self.are_too_large.notified().await;
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.entries.fetch_sub(1, Relaxed);
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn chunks_vectored<'a>(&'a self, to: &mut [std::io::IoSlice<'a>]) -> usize {
        self.bytes.chunks_vectored(to)
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        if self.has_remaining() {
            self.entry.0.add_leftover();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use store::ClientId;

    use super::*;
    use crate::pool::Pool;

    fn room(bytes: usize) -> Room {
        Pool::new(bytes).room(ClientId(1))
    }

    #[test]
    fn only_many_unsent_answers_cost_room_and_only_until_their_connection_ends() {
        let calls = room(LEFTOVER_BYTES);
        let tables = Tables::new(room(STEP_BYTES), calls.clone());
        let piece = || tables.piece("a".into(), "b".into());
        for _ in 0..FREE_LEFTOVERS {
            piece().advance(2);
            piece().advance(1);
        }
        assert!(!calls.is_in_use() && tables.until_large().now_or_never().is_none());
        drop(piece());
        assert!(calls.try_take(1).is_none() && tables.until_large().now_or_never().is_some());
        drop(tables);
        assert!(!calls.is_in_use());
    }

    #[test]
    fn a_burst_that_its_name_has_no_room_for_moves_the_client_and_then_ends_the_connection() {
        let (room, calls) = (room(STEP_BYTES), room(STEP_BYTES));
        let tables = Tables::new(room.clone(), calls.clone());
        let burst = |steps| {
            drop(Vec::from_iter((0..steps * STEP_ENTRIES).map(|_| tables.entry())));
            [tables.until_large().now_or_never(), tables.until_too_large().now_or_never()]
        };
        assert_eq!([burst(2), burst(2)], [[None, None]; 2]);
        assert_eq!(burst(3), [Some(()), None]);
        assert_eq!(burst(4), [Some(()), Some(())]);
        drop(tables);
        assert!(!room.is_in_use() && !calls.is_in_use());
    }
}
