//! [`LiveRows`] spare a pass over the headers its lookups, each of which is a random read in a large store.
//!
//! One scan of the index marks where in the log each row lies. A marked row still lives unless its key
//! has been written since, which a filter of the later headers tells. A row without a mark is dead.
//! That is believed only if the scan added up to the log's totals, and each mark of the slot fits a row
//! of its header. Any other row is looked up as usual.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use paxos::Slot;

use super::job::{Chunk, OldRow};
use crate::row::Body;
use crate::totals::Totals;
use crate::{PARTS_PER_STEP, Result, Snapshot, batch};

/// A bit stands for so many bytes of a header. Few rows are shorter, and those that share a bit are looked up.
const BYTES_PER_BIT: u32 = 16;

/// Enough for 32 GB of headers, or 250 million small records. Later slots wait for another scan.
const MARKS_BYTES_MAX: usize = 256 << 20;

/// 32 MiB. After ten minutes of the peak, a quarter of all rows are looked up.
const FILTER_BITS_MAX: u64 = 1 << 28;

const HEADER_BYTES_AT_ONCE: usize = 1 << 20;

/// Several minutes' worth. To forget one only costs lookups.
const REWRITTEN_SLOTS_MAX: usize = 1 << 16;

/// The latest slots that hold nothing but what this leader's cleaning rewrote, ascending. It has passed
/// the old rows of their keys, so they need not go into the filter, which they would fill.
#[derive(Clone, Default)]
pub(crate) struct RewrittenSlots(Arc<Mutex<VecDeque<Slot>>>);

pub(crate) struct LiveRows {
    first: Slot,
    /// For each slot from `first` on, a bit for the offset of each row that the index has.
    marks: Vec<Vec<u64>>,
    /// A bit for each key that was written since the scan's snapshot, by its checksum.
    written: Vec<AtomicU64>,
    /// The filter covers the slots below this.
    followed_to: Mutex<Slot>,
    rewritten: RewrittenSlots,
}

/// The scan that makes them.
pub struct Marking {
    snapshot: Snapshot,
    /// None after the last row.
    next_key: Option<Bytes>,
    rows: LiveRows,
    marks_bytes: usize,
    /// Of the rows so far.
    sum: Totals,
}

impl RewrittenSlots {
    /// It must be told before the slot can be committed.
    pub fn note(&self, slot: Slot) {
        let mut slots = self.0.lock();
        if slots.len() == REWRITTEN_SLOTS_MAX {
            slots.pop_front();
        }
        slots.push_back(slot);
    }

    fn contains(&self, slot: Slot) -> bool {
        self.0.lock().binary_search(&slot).is_ok()
    }
}

impl Marking {
    /// For the slots from `first` up to `end`, all of which `snapshot` shows.
    pub(crate) fn new(
        snapshot: &Snapshot,
        first: Slot,
        end: Slot,
        rewritten: RewrittenSlots,
    ) -> Self {
        let slots = ((end - first) as usize).min(MARKS_BYTES_MAX / 4 / size_of::<Vec<u64>>());
        let filter_bits = (snapshot.state.mark.totals.live_bytes / 8).clamp(64, FILTER_BITS_MAX);
        let rows = LiveRows {
            first,
            marks: vec![Vec::new(); slots],
            written: Vec::from_iter((0..filter_bits / 64).map(|_| AtomicU64::new(0))),
            followed_to: snapshot.applied().into(),
            rewritten,
        };
        Self {
            snapshot: snapshot.without_pin(),
            next_key: Some(Bytes::new()),
            rows,
            marks_bytes: 0,
            sum: Totals::default(),
        }
    }

    /// Some tens of milliseconds' worth. `present` is a newer snapshot, or the same.
    pub(crate) fn step(&mut self, present: &Snapshot) -> Result<()> {
        let from = self.next_key.take().expect("it is not done");
        let (parts, next_key) = self.snapshot.scan_step(&from, PARTS_PER_STEP, |key, row| {
            let Body::Logged(place) = row.body else { return Ok(None) };
            Ok(Some((place.slot, place.offset, row.footprint(key))))
        })?;
        let trim = self.snapshot.trim();
        for (slot, offset, footprint) in parts.into_iter().flatten().filter(|it| it.0 >= trim) {
            self.sum.replace(Default::default(), footprint);
            if slot >= self.rows.first {
                self.mark((slot - self.rows.first) as usize, (offset / BYTES_PER_BIT) as usize);
            }
        }
        self.next_key = next_key;
        let bytes = |totals: &Totals| (totals.live_bytes, totals.value_bytes);
        if self.is_done() && bytes(&self.sum) != bytes(&self.snapshot.state.mark.totals) {
            tracing::warn!("a scan of the index differs from the log's totals, and is not used");
            self.rows.marks.clear();
        }
        if !self.rows.follow(present)? {
            self.rows.marks.clear();
        }
        Ok(())
    }

    pub(crate) fn is_done(&self) -> bool {
        self.next_key.is_none()
    }

    /// The pass may overtake it, and the disk may need the room that its snapshot takes.
    pub(crate) fn is_worthwhile(&self, cursor: Slot) -> bool {
        cursor.max(self.rows.first) < self.rows.end() && self.snapshot.has_room_to_linger()
    }

    pub(crate) fn into_rows(self) -> LiveRows {
        self.rows
    }

    fn mark(&mut self, number: usize, bit: usize) {
        let Some(words) = self.rows.marks.get_mut(number) else { return };
        if let Some(more) = (bit / 64 + 1).checked_sub(words.len()) {
            words.reserve_exact(more);
            words.resize(bit / 64 + 1, 0);
            self.marks_bytes += more * size_of::<u64>();
        }
        words[bit / 64] |= 1 << (bit % 64);
        while self.marks_bytes > MARKS_BYTES_MAX {
            self.marks_bytes -= size_of_val(&self.rows.marks.pop().expect("they take room")[..]);
        }
    }
}

impl LiveRows {
    /// They say nothing of this slot and later ones.
    pub fn end(&self) -> Slot {
        self.first + self.marks.len() as u64
    }

    /// For each row of `chunks`, which have all the puts of one entry each, whether it lives in
    /// `committed`. None if that takes a lookup.
    pub fn judge(&self, chunks: &[Chunk], committed: &Snapshot) -> Result<Vec<Option<bool>>> {
        let has_followed = self.follow(committed)?;
        let bit_of = |old: &OldRow| (old.offset / BYTES_PER_BIT) as usize;
        let mut verdicts = Vec::new();
        for Chunk { slots, rows, .. } in chunks {
            let number = slots.start.0.checked_sub(self.first.0);
            let is_marked = |words: &[u64], bit: usize| {
                words.get(bit / 64).is_some_and(|word| word >> (bit % 64) & 1 == 1)
            };
            let fit_rows = |words: &&Vec<u64>| {
                let marked = rows.iter().map(bit_of).dedup().filter(|&bit| is_marked(words, bit));
                marked.count() == words.iter().map(|word| word.count_ones() as usize).sum()
            };
            let words = number.and_then(|it| self.marks.get(it as usize)).filter(fit_rows);
            verdicts.extend(rows.iter().enumerate().map(|(at, old)| {
                if !is_marked(words?, bit_of(old)) {
                    return Some(false);
                }
                let mut neighbours =
                    [at.wrapping_sub(1), at + 1].into_iter().filter_map(|it| rows.get(it));
                let (word, bit) = self.place_in_filter(&old.key);
                let is_alive = has_followed
                    && neighbours.all(|it| bit_of(it) != bit_of(old))
                    && word.load(Relaxed) & bit == 0;
                is_alive.then_some(true)
            }));
        }
        Ok(verdicts)
    }

    fn place_in_filter(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = crc32fast::hash(key) as usize;
        (&self.written[hash / 64 % self.written.len()], 1 << (hash % 64))
    }

    /// Adds to the filter all that `committed` shows, unless some of that has been trimmed. The lock
    /// makes it visible to the next holder.
    fn follow(&self, committed: &Snapshot) -> Result<bool> {
        let (next, end) = (&mut *self.followed_to.lock(), committed.applied());
        if *next < committed.trim() {
            return Ok(false);
        }
        while *next < end {
            let is_others = |slot: &u64| !self.rewritten.contains(Slot(*slot));
            let others = (next.0..end.0).take(1024).take_while(is_others).count() as u64;
            if others == 0 {
                *next = *next + 1;
                continue;
            }
            for entry in committed.headers_in(*next..*next + others, HEADER_BYTES_AT_ONCE)? {
                for write in batch::decode(entry.tag.slot, entry.batch.expose())?.writes {
                    let (word, bit) = self.place_in_filter(write.key);
                    word.fetch_or(bit, Relaxed);
                }
                *next = entry.tag.slot + 1;
            }
        }
        Ok(true)
    }
}
