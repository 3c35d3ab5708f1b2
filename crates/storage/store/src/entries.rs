//! The log's entries: the newest in memory, and all that were written in the segments and the
//! value files.
//!
//! The commit point and the end of what is synced move independently, and either may be ahead.
//! An entry leaves memory only once both have passed it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use dealing::Entry;
use parking_lot::RwLock;
use paxos::Slot;

use crate::Result;
use crate::batch::entry_bytes;
use crate::record::{self, PREFIX_BYTES};
use crate::row::Place;
use crate::value_files::ValueFiles;

/// The prefix, and an allowance for the frame that the segments add.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = PREFIX_BYTES + 32;

/// Past the first, the tail grows no faster than the second. It takes its memory on the path of
/// writes, and a virtual machine may get fresh pages at a third of their rate (`journal/pages.md`).
const TAIL_BYTES_AT_FIRST: u64 = 128 << 20;
const TAIL_GROWTH_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// Room that goes unused is not saved up beyond this.
const TAIL_HEADROOM_BYTES: u64 = 32 << 20;

pub(crate) struct Entries {
    tail: RwLock<Tail>,
    pub log: segments::Reader,
    pub values: ValueFiles,
}

/// Every entry that is uncommitted or not yet in the segments, after some others.
struct Tail {
    start: Slot,
    entries: VecDeque<Entry>,
    committed: Slot,
    /// Below this, the segments hold these very entries.
    synced: Slot,
    /// What `synced` will be after the write in progress. A truncation lowers both.
    writing_to: Slot,
    /// Whether the segments go on past `writing_to`, with entries that were dropped.
    must_truncate: bool,
    /// Where it ended at the last expiry.
    expires_to: Slot,
    bytes: u64,
    /// How far it may grow just now.
    room_bytes: u64,
    unwritten_bytes: u64,
}

/// What the segments should hold from `first` on.
pub(crate) struct Unwritten {
    pub first: Slot,
    pub entries: Vec<Entry>,
    pub committed: Slot,
}

impl Entries {
    /// `uncommitted` lies in the segments from `committed` on. Whatever follows it there is dropped.
    pub fn new(
        log: segments::Reader,
        values: ValueFiles,
        committed: Slot,
        uncommitted: VecDeque<Entry>,
    ) -> Self {
        let synced = committed + uncommitted.len() as u64;
        let tail = Tail {
            start: committed,
            committed,
            synced,
            writing_to: synced,
            must_truncate: log.span().end > synced.0,
            expires_to: committed,
            bytes: total_bytes(&uncommitted),
            room_bytes: TAIL_BYTES_AT_FIRST,
            unwritten_bytes: 0,
            entries: uncommitted,
        };
        Self { tail: RwLock::new(tail), log, values }
    }

    pub fn append(&self, entry: Entry) {
        self.tail.write().append(entry);
    }

    pub fn commit(&self, end: Slot) {
        let mut tail = self.tail.write();
        assert!(end <= tail.end(), "slot {end} lies past the end of the log");
        tail.committed = tail.committed.max(end);
    }

    pub fn truncate(&self, from: Slot) {
        self.tail.write().truncate(from);
    }

    /// Commits `entries`, which replace any uncommitted ones of other dealings in their slots.
    pub fn append_committed(&self, entries: Vec<Entry>) {
        let mut tail = self.tail.write();
        for entry in entries {
            let slot = entry.tag.slot;
            if slot < tail.committed {
                continue;
            }
            if tail.entries.get(tail.position(slot)).is_none_or(|held| held.tag != entry.tag) {
                tail.truncate(slot);
                tail.append(entry);
            }
            tail.committed = slot + 1;
        }
    }

    pub fn end(&self) -> Slot {
        self.tail.read().end()
    }

    pub fn synced(&self) -> Slot {
        self.tail.read().synced
    }

    pub fn uncommitted(&self) -> Vec<Entry> {
        let tail = self.tail.read();
        tail.entries.range(tail.position(tail.committed)..).cloned().collect()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.tail.read().unwritten_bytes
    }

    pub fn differ_from_disk(&self) -> bool {
        let tail = self.tail.read();
        tail.must_truncate || tail.synced < tail.end()
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.log.bytes_on_disk() + self.values.files.local_bytes()
    }

    /// On the disk and in cold storage.
    pub fn stored_bytes(&self) -> u64 {
        self.log.bytes_on_disk() + self.values.files.bytes_on_disk()
    }

    /// The size of what [`Self::begin_write`] would return.
    pub fn next_write_bytes(&self, bytes_max: usize) -> u64 {
        let tail = self.tail.read();
        let count = tail.run(tail.synced..tail.end(), bytes_max).len();
        tail.bytes_of(tail.synced..tail.synced + count as u64)
    }

    /// The next entries for the segments, of about `bytes_max` in all.
    pub fn begin_write(&self, bytes_max: usize) -> Unwritten {
        let mut tail = self.tail.write();
        let entries = tail.run(tail.synced..tail.end(), bytes_max);
        (tail.writing_to, tail.must_truncate) = (tail.synced + entries.len() as u64, false);
        Unwritten { first: tail.synced, entries, committed: tail.committed }
    }

    /// They are synced. Lets go of all but the newest `keep_bytes` of the entries that may go.
    pub fn finish_write(&self, keep_bytes: u64) {
        let mut tail = self.tail.write();
        tail.unwritten_bytes -= tail.bytes_of(tail.synced..tail.writing_to);
        tail.synced = tail.writing_to;
        let _freed_without_the_lock =
            tail.evict_while(|tail| tail.bytes > keep_bytes.min(tail.room_bytes));
        drop(tail);
    }

    pub fn allow_growth(&self, elapsed: Duration) {
        let mut tail = self.tail.write();
        let growth = (TAIL_GROWTH_BYTES_PER_SECOND * elapsed.as_secs_f64()) as u64;
        tail.room_bytes = (tail.room_bytes + growth)
            .min(tail.bytes + TAIL_HEADROOM_BYTES)
            .max(TAIL_BYTES_AT_FIRST);
    }

    /// Lets go of the entries that were here at the last call, which a quiet log would keep for ever.
    pub fn expire(&self) {
        let mut tail = self.tail.write();
        let _freed_without_the_lock = tail.evict_while(|tail| tail.start < tail.expires_to);
        tail.expires_to = tail.end();
        drop(tail);
    }

    /// A prefix of `slots`, which must all be applied. Not empty unless `slots` is. Those that are
    /// read from the disk come without their values.
    pub fn headers(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Vec<Entry>> {
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        let tail = self.tail.read();
        if slots.start >= tail.start {
            return Ok(tail.run(slots, bytes_max));
        }
        let end = slots.end.min(tail.start);
        drop(tail);
        record::read(&self.log, slots.start, end, bytes_max)?.map(|it| Ok(it?.entry)).collect()
    }

    /// The body as it is stored. `place` must be applied. None if it is not in memory.
    pub fn recent_body(&self, place: &Place) -> Option<Bytes> {
        if place.len == 0 {
            return Some(Bytes::new());
        }
        let (tail, slot) = (self.tail.read(), place.origin());
        if slot < tail.start {
            return None;
        }
        let entry = &tail.entries[tail.position(slot)];
        let Some(address) = place.value else {
            return Some(entry.batch.expose().slice(place.span()));
        };
        entry.value(address).map(|value| value.body.as_bytes().clone())
    }
}

impl Tail {
    fn end(&self) -> Slot {
        self.start + self.entries.len() as u64
    }

    fn position(&self, slot: Slot) -> usize {
        (slot - self.start) as usize
    }

    fn range(&self, slots: Range<Slot>) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.position(slots.start)..self.position(slots.end))
    }

    fn bytes_of(&self, slots: Range<Slot>) -> u64 {
        total_bytes(self.range(slots))
    }

    fn run(&self, slots: Range<Slot>, bytes_max: usize) -> Vec<Entry> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let first = bytes == 0;
            bytes += weight(entry);
            first || bytes <= bytes_max as u64
        };
        self.range(slots).take_while(fits).cloned().collect()
    }

    fn append(&mut self, entry: Entry) {
        assert_eq!(entry.tag.slot, self.end());
        self.bytes += weight(&entry);
        self.unwritten_bytes += weight(&entry);
        self.entries.push_back(entry);
    }

    /// Takes out the oldest entries, as far as they are both committed and synced.
    fn evict_while(&mut self, is_due: impl Fn(&Self) -> bool) -> Vec<Entry> {
        let mut evicted = Vec::new();
        while self.start < self.synced.min(self.committed) && is_due(self) {
            let entry = self.entries.pop_front().expect("the tail reaches the log's end");
            self.start = self.start + 1;
            self.bytes -= weight(&entry);
            evicted.push(entry);
        }
        evicted
    }

    fn truncate(&mut self, from: Slot) {
        assert!(from >= self.committed, "slot {from} is committed");
        let end = self.end();
        if from >= end {
            return;
        }
        self.bytes -= self.bytes_of(from..end);
        self.unwritten_bytes -= self.bytes_of(from.max(self.synced)..end);
        self.entries.truncate(self.position(from));
        self.must_truncate |= from < self.writing_to;
        self.synced = self.synced.min(from);
        self.writing_to = self.writing_to.min(from);
    }
}

fn total_bytes<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> u64 {
    entries.into_iter().map(weight).sum()
}

pub(crate) fn weight(entry: &Entry) -> u64 {
    entry_bytes(entry.weight())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dealing::Seed;
    use paxos::Tag;
    use segments::MemoryDisk;

    use super::*;

    #[test]
    fn a_write_in_progress_does_not_count_for_the_entries_that_replace_its_own() {
        let disk = Arc::new(MemoryDisk::new());
        let options =
            crate::Options::new(Default::default(), Default::default(), &Default::default());
        let values = ValueFiles::open(disk.clone(), &options).unwrap();
        let entries =
            Entries::new(segments::Reader::open(disk).unwrap(), values, Slot(0), VecDeque::new());
        let append = |slot| {
            let tag = Tag { slot: Slot(slot), ..Tag::default() };
            let seed = Seed::random(&mut rand::rng());
            entries.append(Entry {
                tag,
                seed,
                batch: Default::default(),
                values: Default::default(),
            });
        };
        (0..3).for_each(append);
        assert_eq!(entries.begin_write(usize::MAX).entries.len(), 3);
        entries.truncate(Slot(1));
        (1..3).for_each(append);
        entries.finish_write(0);
        assert_eq!((entries.synced(), entries.unwritten_bytes()), (Slot(1), 2 * entry_bytes(0)));
        assert_eq!(entries.begin_write(usize::MAX).first, Slot(1));
    }
}
