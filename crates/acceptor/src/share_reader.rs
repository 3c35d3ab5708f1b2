//! The [`ShareReader`] is the reading side of an acceptor's storage. Any thread may use it while
//! another writes, and whatever damage a read meets is remembered until it is repaired.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use paxos::acceptor::{DiskHealth, Seat};
use paxos::messages::Fetched;
use paxos::{Chain, Request, Share, Slot};
use rangemap::RangeSet;
use segments::{Found, Reader};

use crate::Result;
use crate::entry::Entry;

const FETCH_BYTES: usize = 4 << 20;

/// Bounds memory. The next scrub finds whatever is left out.
const DAMAGED_RANGES_MAX: usize = 1 << 16;

/// Bounds the size of a heartbeat's answer. Repairing these brings the next into view.
const REPORTED_RANGES_MAX: usize = 64;

/// More than what the log adds to a share on average, padding included.
const SHARE_OVERHEAD_BYTES: u64 = 256;

/// With less room than a leader may have in flight, some of its shares may be turned away.
const FULL_ROOM_BYTES: u64 = 32 << 20;

#[derive(Clone)]
pub struct ShareReader {
    seat: Seat,
    log: Reader,
    state: Arc<Mutex<State>>,
}

struct State {
    /// Runs ahead of the log while a write is under way.
    chain: Chain,
    /// Within the chain.
    damaged: RangeSet<Slot>,
    space: Space,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Space {
    pub is_low: bool,
    /// How much more may be written before the disk counts as full.
    pub room_bytes: u64,
}

impl ShareReader {
    pub(crate) fn new(seat: Seat, chain: Chain, log: Reader) -> Self {
        let state = State { chain, damaged: RangeSet::new(), space: Space::default() };
        Self { seat, log, state: Arc::new(Mutex::new(state)) }
    }

    /// The usable shares of a prefix of `slots`, which is empty only if `slots` is.
    pub fn fetch(&self, slots: Range<Slot>) -> Result<Fetched> {
        self.read(slots, |entries| self.log.salvage(entries, FETCH_BYTES))
    }

    /// Checks about `bytes_max` from the start of `slots`, and returns where to go on from.
    pub fn scrub(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Slot> {
        Ok(self.read(slots, |entries| self.log.scrub(entries, bytes_max))?.slots.end)
    }

    /// The slots whose shares are on disk, or should be.
    pub fn span(&self) -> Range<Slot> {
        let chain = &self.state.lock().chain;
        chain.start()..Slot(self.log.span().end).clamp(chain.start(), chain.end())
    }

    /// What to tell [`paxos::Acceptor::set_disk_health`] before each request.
    pub fn health(&self) -> DiskHealth {
        let state = self.state.lock();
        let damaged = state.damaged.iter().take(REPORTED_RANGES_MAX).cloned().collect();
        let Space { is_low, room_bytes } = state.space;
        DiskHealth { damaged, low_on_space: is_low, full: is_low && room_bytes < FULL_ROOM_BYTES }
    }

    pub fn damaged_slots(&self) -> u64 {
        self.state.lock().damaged.iter().map(|slots| slots.end - slots.start).sum()
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.log.bytes_on_disk()
    }

    /// Takes the shares out of a request if they would not fit after `queued_bytes` more. To be
    /// called before the acceptor sees it: a write that failed later would stop the node, whereas
    /// this way it goes on taking promises, and the trim points that free its disk.
    pub fn shed_shares_if_full(&self, request: &mut Request, queued_bytes: u64) {
        let shares = match request {
            Request::Accept(_, accept) => &mut accept.shares,
            Request::Repair(_, shares) => shares,
            _ => return,
        };
        if queued_bytes + stored_bytes(shares) > self.state.lock().space.room_bytes {
            shares.clear();
        }
    }

    pub(crate) fn set_space(&self, space: Space) -> Space {
        std::mem::replace(&mut self.state.lock().space, space)
    }

    pub(crate) fn change_chain(&self, change: impl FnOnce(&mut Chain)) {
        let state = &mut *self.state.lock();
        change(&mut state.chain);
        for outside in [Slot(0)..state.chain.start(), state.chain.end()..Slot(u64::MAX)] {
            if !outside.is_empty() {
                state.damaged.remove(outside);
            }
        }
    }

    pub(crate) fn is_repaired_by(&self, share: &Share) -> bool {
        let (state, tag) = (self.state.lock(), &share.tag);
        state.damaged.contains(&tag.slot) && state.chain.dealing(tag.slot) == Some(tag.dealing)
    }

    pub(crate) fn note_repaired(&self, slots: Range<Slot>) {
        self.state.lock().damaged.remove(slots);
    }

    pub(crate) fn note_damaged(&self, entries: Range<u64>) {
        let mut state = self.state.lock();
        let slots =
            Slot(entries.start).max(state.chain.start())..Slot(entries.end).min(state.chain.end());
        if !slots.is_empty() && state.damaged.len() < DAMAGED_RANGES_MAX {
            state.damaged.insert(slots);
        }
    }

    fn read(
        &self,
        slots: Range<Slot>,
        read: impl Fn(Range<u64>) -> segments::Result<Vec<Found>>,
    ) -> Result<Fetched> {
        // Only a trim or a truncation at the same moment brings this round again.
        let (chain, found) = loop {
            let chain = self.state.lock().chain.clone();
            let span = self.log.span();
            let start = slots.start.max(chain.start()).0;
            let end = slots.end.min(chain.end()).0.min(span.end);
            match read(start.max(span.start)..end) {
                Err(segments::Error::Trimmed | segments::Error::PastEnd) => {}
                found => break (chain, found?),
            }
        };
        let end = found.last().map_or(slots.end, |found| Slot(found.entries().end));
        let is_usable = |share: &Share| {
            self.seat.owns(share) && chain.dealing(share.tag.slot) == Some(share.tag.dealing)
        };
        let mut shares = Vec::new();
        for found in found {
            let entries = found.entries();
            let entry = match found {
                Found::Intact(slot, payload) => Entry::decode(slot, payload),
                Found::Damaged(_) => None,
            };
            let slot = Slot(entries.start);
            match entry.map(|entry| entry.share).filter(is_usable) {
                Some(share) => shares.push(share),
                None if self.state.lock().chain.dealing(slot) != chain.dealing(slot) => {}
                None => self.note_damaged(entries),
            }
        }
        Ok(Fetched { slots: slots.start..end, shares })
    }
}

/// About how much of the disk `shares` take up.
pub(crate) fn stored_bytes(shares: &[Share]) -> u64 {
    shares.iter().map(|share| share.body.len() as u64 + SHARE_OVERHEAD_BYTES).sum()
}
