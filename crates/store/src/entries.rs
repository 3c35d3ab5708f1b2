//! The committed entries: the newest in memory, and all that were written in the segments.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use dealing::{Entry, Plaintext};
use parking_lot::RwLock;
use paxos::Slot;

use crate::batch::entry_bytes;
use crate::row::Place;
use crate::{Error, Result};

/// On disk an entry is its tag and seed, at most 75 bytes, padded to this size; then its batch.
const PREFIX_BYTES: usize = 80;

/// The prefix, and an allowance for the frame that the segments add.
pub(crate) const ENTRY_OVERHEAD_BYTES: usize = PREFIX_BYTES + 32;

pub(crate) struct Entries {
    tail: RwLock<Tail>,
    log: segments::Reader,
}

/// Every entry that is not yet in the segments, after some that are.
struct Tail {
    start: Slot,
    entries: VecDeque<Entry>,
    bytes: u64,
    unwritten_bytes: u64,
}

impl Entries {
    pub fn new(log: segments::Reader) -> Self {
        let start = Slot(log.span().end);
        let tail = Tail { start, entries: VecDeque::new(), bytes: 0, unwritten_bytes: 0 };
        Self { tail: RwLock::new(tail), log }
    }

    pub fn extend(&self, entries: Vec<Entry>) {
        let bytes = total_bytes(&entries);
        let mut tail = self.tail.write();
        tail.entries.extend(entries);
        tail.bytes += bytes;
        tail.unwritten_bytes += bytes;
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.tail.read().unwritten_bytes
    }

    pub fn synced(&self) -> Slot {
        Slot(self.log.span().end)
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.log.bytes_on_disk()
    }

    /// Writes and syncs `unwritten`, which `log` lacks next, then lets go of all but the newest
    /// `keep_bytes` of the entries that it has.
    pub fn write_out(
        &self,
        log: &mut segments::Log,
        unwritten: &[Entry],
        keep_bytes: u64,
    ) -> Result<()> {
        for entry in unwritten {
            let mut prefix = [0; PREFIX_BYTES];
            postcard::to_slice(entry, &mut prefix).expect("a tag and a seed fit");
            log.append(&[&prefix[..], entry.batch.expose()])?;
        }
        log.sync()?;

        // Declared first so that the batches are freed after the lock is released.
        let mut evicted = Vec::new();
        let mut tail = self.tail.write();
        tail.unwritten_bytes -= total_bytes(unwritten);
        while tail.start.0 < log.span().end && tail.bytes > keep_bytes {
            let entry = tail.entries.pop_front().expect("the tail reaches the log's end");
            tail.start = tail.start + 1;
            tail.bytes -= entry_bytes(entry.batch.len());
            evicted.push(entry);
        }
        Ok(())
    }

    /// A prefix of `slots`, which must all be applied. Not empty unless `slots` is.
    pub fn run(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Vec<Entry>> {
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        let tail = self.tail.read();
        if slots.start >= tail.start {
            let wanted = (slots.start - tail.start) as usize..(slots.end - tail.start) as usize;
            let mut bytes = 0;
            let fits = |entry: &&Entry| {
                let first = bytes == 0;
                bytes += entry_bytes(entry.batch.len());
                first || bytes <= bytes_max as u64
            };
            return Ok(tail.entries.range(wanted).take_while(fits).cloned().collect());
        }
        let end = slots.end.min(tail.start);
        drop(tail);
        let run = self.log.read_run(slots.start.0..end.0, bytes_max)?;
        (slots.start.0..).zip(run).map(|(slot, bytes)| decode(Slot(slot), bytes)).collect()
    }

    pub fn announce(&self, place: Place) {
        if place.slot < self.tail.read().start {
            let offset = PREFIX_BYTES + place.offset as usize;
            self.log.announce_part(place.slot.0, offset, place.len as usize);
        }
    }

    pub fn body(&self, place: Place) -> Result<Bytes> {
        let Place { slot, checksum, .. } = place;
        let (offset, len) = (place.offset as usize, place.len as usize);
        if len == 0 {
            return Ok(Bytes::new());
        }
        let tail = self.tail.read();
        if slot >= tail.start {
            let batch = tail.entries[(slot - tail.start) as usize].batch.expose();
            return Ok(batch.slice(place.span()));
        }
        drop(tail);
        let body = self.log.read_part(slot.0, PREFIX_BYTES + offset, len)?;
        if crc32fast::hash(&body) != checksum {
            return Err(Error::damaged(format!("a row of slot {slot} fails its checksum")));
        }
        Ok(body)
    }
}

fn total_bytes(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| entry_bytes(entry.batch.len())).sum()
}

fn decode(slot: Slot, bytes: Bytes) -> Result<Entry> {
    let prefix = bytes.get(..PREFIX_BYTES).and_then(|prefix| postcard::from_bytes(prefix).ok());
    match prefix {
        Some(entry @ Entry { tag, .. }) if tag.slot == slot => {
            Ok(Entry { batch: Plaintext::new(bytes.slice(PREFIX_BYTES..)), ..entry })
        }
        _ => Err(Error::damaged(format!("slot {slot} holds something else"))),
    }
}
