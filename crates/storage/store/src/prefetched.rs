//! [`Prefetched`] rows and ranges are answers that were asked for ahead of time, beside the executor.

use hashbrown::HashTable;
use paxos::Slot;

use crate::in_flight::Batches;
use crate::merge::{Change, KeyRange};
use crate::row::{Row, Short};
use crate::write_set::{Hashed, WriteSet};

#[derive(Default)]
pub(crate) struct Prefetched {
    /// As one snapshot has them.
    rows: HashTable<(u64, Short, Option<Row>)>,
    /// As they are after that snapshot and `batches`.
    ranges: HashTable<Range>,
    /// No slot lies between the snapshot and these.
    pub batches: Batches,
}

struct Range {
    /// Of `from`.
    hash: u64,
    from: Short,
    to: Short,
    changes: Vec<Change>,
}

impl Prefetched {
    pub fn reserve(&mut self, rows: usize) {
        self.rows.reserve(rows, |it| it.0);
    }

    pub fn insert(&mut self, Hashed { key, hash }: Hashed, row: Option<Row>) {
        self.rows.entry(hash, |it| *it.1 == *key, |it| it.0).insert((hash, key.into(), row));
    }

    pub fn get(&self, Hashed { key, hash }: Hashed) -> Option<&Option<Row>> {
        self.rows.find(hash, |it| *it.1 == *key).map(|it| &it.2)
    }

    /// Moves on to a snapshot that has applied `slots` too, by forgetting the rows that they wrote.
    /// False if it does not know which those are.
    pub fn advance(&mut self, slots: std::ops::Range<Slot>) -> bool {
        let Some(batches) = self.batches.of(slots) else { return false };
        for write in batches.flat_map(WriteSet::writes) {
            _ = self.rows.find_entry(write.hash, |it| it.1 == write.key).map(|it| it.remove());
        }
        true
    }

    /// It replaces any other range that begins at `from`.
    pub fn insert_range(&mut self, from: &[u8], to: &[u8], changes: Vec<Change>) {
        let hash = Hashed::new(from).hash;
        let range = Range { hash, from: from.into(), to: to.into(), changes };
        self.ranges.entry(hash, |it| *it.from == *from, |it| it.hash).insert(range);
    }

    pub fn range(&self, (from, to): KeyRange) -> Option<&[Change]> {
        let range = self.ranges.find(Hashed::new(from).hash, |it| *it.from == *from)?;
        (to == Some(&range.to)).then_some(&range.changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::in_flight::InFlight;

    #[test]
    fn nothing_is_kept_across_a_batch_that_was_not_seen() {
        let mut in_flight = InFlight::starting_at(Slot(5));
        in_flight.push(Default::default());
        let mut rows = Prefetched { batches: in_flight.batches().clone(), ..Default::default() };
        let is_kept = [5..6, 9..9, 5..7, 4..6].map(|it| rows.advance(Slot(it.start)..Slot(it.end)));
        assert_eq!(is_kept, [true, true, false, false]);
    }
}
