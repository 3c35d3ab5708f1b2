//! The leader's [`SegmentTable`] says how full each segment is, and which to clean next.
//!
//! A segment is a run of slots whose values lie in one file on every node. Its first value has
//! index 0, and no other has. Nobody is told of a death until all of a segment is dead.
//!
//! The table lasts for one term. The segments of earlier terms are never cleaned or freed.

use std::collections::BTreeMap;
use std::ops::Range;

use paxos::{Address, Slot};

use crate::row::Short;

/// One cleaning ends once it has a segment's worth of survivors, or frees this many.
const FREED_SEGMENTS_MAX: u64 = 4;

#[derive(Default)]
pub(crate) struct SegmentTable {
    /// By first slot.
    segments: BTreeMap<Slot, Segment>,
    /// The first slot of the one that takes new values.
    open: Option<Slot>,
    garbage_bytes: u64,
}

#[derive(Default)]
struct Segment {
    end: Slot,
    bytes: u64,
    live_bytes: u64,
    /// With the key of its row, and its length.
    live: BTreeMap<Address, (Short, u64)>,
}

impl SegmentTable {
    /// The index of the next batch's first value.
    pub fn first_index(&self) -> u32 {
        self.open.is_some().into()
    }

    pub fn close(&mut self) {
        self.open = None;
    }

    pub fn is_live(&self, address: Address) -> bool {
        let segment = self.segments.range(..=address.slot).next_back();
        segment.is_some_and(|(_, segment)| segment.live.contains_key(&address))
    }

    pub fn add(&mut self, address: Address, key: Short, bytes: u64) {
        let segment = self.segments.entry(*self.open.get_or_insert(address.slot)).or_default();
        segment.end = address.slot + 1;
        segment.bytes += bytes;
        segment.live_bytes += bytes;
        segment.live.insert(address, (key, bytes));
    }

    pub fn note_death(&mut self, address: Address) {
        if let Some((_, segment)) = self.segments.range_mut(..=address.slot).next_back()
            && let Some((_, bytes)) = segment.live.remove(&address)
        {
            segment.live_bytes -= bytes;
            self.garbage_bytes += bytes;
        }
    }

    /// Returns the segments that may go once this batch is committed.
    pub fn end_batch(&mut self, segment_bytes: u64) -> Vec<Range<Slot>> {
        self.open.take_if(|first| self.segments[first].bytes >= segment_bytes);
        let open = self.open;
        let dead =
            self.segments.extract_if(.., |&first, it| it.live.is_empty() && Some(first) != open);
        let freed = dead.map(|(first, segment)| {
            self.garbage_bytes -= segment.bytes;
            first..segment.end
        });
        freed.collect()
    }

    /// The keys of the rows that live in the emptiest segments, if there is too much garbage.
    pub fn survivors(&self, garbage_bytes_max: u64, segment_bytes: u64) -> Vec<Short> {
        if self.garbage_bytes <= garbage_bytes_max {
            return Vec::new();
        }
        let closed = self.segments.iter().filter(|(first, _)| Some(**first) != self.open);
        let mut closed = Vec::from_iter(closed.map(|(_, segment)| segment));
        closed.sort_by_key(|segment| (segment.live_bytes << 20) / segment.bytes);
        let (mut keys, mut copied, mut freed) = (Vec::new(), 0, 0);
        for Segment { bytes, live_bytes, live, .. } in closed {
            let is_enough = copied + live_bytes > segment_bytes && copied > 0
                || freed >= FREED_SEGMENTS_MAX * segment_bytes;
            if is_enough || live_bytes == bytes {
                break;
            }
            keys.extend(live.values().map(|(key, _)| key.clone()));
            (copied, freed) = (copied + live_bytes, freed + bytes - live_bytes);
        }
        keys
    }
}
