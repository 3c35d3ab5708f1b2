//! [`InFlight`] holds the batches that the executor has sealed, until its snapshot shows them.
//!
//! They stay as they were written, so nothing is decoded, and one table finds the last write to a
//! key however many batches there are.

use std::collections::VecDeque;
use std::sync::Arc;

use hashbrown::HashTable;
use itertools::Itertools;
use paxos::Slot;

use crate::merge::{KeyRange, Layer};
use crate::write_set::{Hashed, Pending, WriteSet};

/// A large command leaves no more than some 400 kB of table behind.
const IDLE_CAPACITY_MAX: usize = 8192;

pub(crate) struct InFlight {
    /// The slot of the first batch.
    start: Slot,
    batches: VecDeque<Arc<WriteSet>>,
    last_writes: HashTable<LastWrite>,
}

#[derive(Clone, Copy, PartialEq)]
struct LastWrite {
    hash: u64,
    slot: Slot,
    position: usize,
}

impl InFlight {
    pub fn starting_at(start: Slot) -> Self {
        Self { start, batches: VecDeque::new(), last_writes: HashTable::new() }
    }

    pub fn end(&self) -> Slot {
        self.start + self.batches.len() as u64
    }

    pub fn push(&mut self, batch: Arc<WriteSet>) {
        let (slot, Self { start, batches, last_writes }) = (self.end(), self);
        for (position, write) in batch.writes().iter().enumerate() {
            let is_same = |it: &LastWrite| {
                it.hash == write.hash && it.among(*start, batches).is_of(write.hashed())
            };
            let last = LastWrite { hash: write.hash, slot, position };
            // No key is in a batch twice, so one of this batch is never looked into.
            last_writes
                .entry(last.hash, |it| it.slot < slot && is_same(it), |it| it.hash)
                .insert(last);
        }
        batches.push_back(batch);
    }

    /// Returns the batches, which take a while to drop.
    pub fn forget_below(&mut self, end: Slot) -> Vec<Arc<WriteSet>> {
        let forgotten = Vec::from_iter(self.batches.drain(..(end - self.start) as usize));
        self.start = end;
        for &hash in forgotten.iter().flat_map(|batch| batch.hashes()) {
            let is_old = |it: &LastWrite| it.hash == hash && it.slot < end;
            _ = self.last_writes.find_entry(hash, is_old).map(|it| it.remove());
        }
        if self.batches.is_empty() {
            self.last_writes.shrink_to(IDLE_CAPACITY_MAX, |it| it.hash);
        }
        forgotten
    }

    /// The last write to `key`, and its slot.
    pub fn get(&self, key: Hashed) -> Option<(Slot, &Pending)> {
        let write = |it: &LastWrite| it.among(self.start, &self.batches);
        let last =
            self.last_writes.find(key.hash, |it| it.hash == key.hash && write(it).is_of(key));
        last.map(|it| (it.slot, write(it)))
    }

    pub fn layer(&self, range: KeyRange) -> Layer<'_> {
        let newest_first = self.batches.iter().rev().enumerate();
        let by_age = newest_first.map(|(age, it)| it.range(range).map(move |write| (write, age)));
        let is_before =
            |a: &(&Pending, usize), b: &(&Pending, usize)| (&a.0.key, a.1) < (&b.0.key, b.1);
        let merged = itertools::kmerge_by(by_age, is_before);
        let last = merged.dedup_by(|(newer, _), (older, _)| newer.key == older.key);
        Box::new(last.map(|(write, _)| Ok((write.key.clone(), write.row.clone()))))
    }
}

impl LastWrite {
    fn among(self, start: Slot, batches: &VecDeque<Arc<WriteSet>>) -> &Pending {
        &batches[(self.slot - start) as usize].writes()[self.position]
    }
}
