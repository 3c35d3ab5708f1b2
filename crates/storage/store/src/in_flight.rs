//! [`InFlight`] holds the batches that the executor has sealed, until its snapshot shows them.
//!
//! They stay as they were written, so nothing is decoded, and one table finds the last write to a
//! key however many batches there are.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use itertools::Itertools;
use paxos::Slot;

use crate::merge::{KeyRange, Layer};
use crate::write_set::{Hashed, Pending, WriteSet};

/// A large command leaves no more than some 400 kB of table behind.
const IDLE_CAPACITY_MAX: usize = 8192;

pub(crate) struct InFlight {
    batches: Batches,
    last_writes: HashTable<LastWrite>,
}

/// Those of consecutive slots. They never change, so a clone may be read on another thread.
#[derive(Clone, Default)]
pub(crate) struct Batches {
    start: Slot,
    sets: VecDeque<Arc<WriteSet>>,
}

#[derive(Clone, Copy, PartialEq)]
struct LastWrite {
    hash: u64,
    slot: Slot,
    position: usize,
}

impl InFlight {
    pub fn starting_at(start: Slot) -> Self {
        Self { batches: Batches { start, sets: VecDeque::new() }, last_writes: HashTable::new() }
    }

    pub fn batches(&self) -> &Batches {
        &self.batches
    }

    pub fn push(&mut self, batch: Arc<WriteSet>) {
        let (slot, Self { batches, last_writes }) = (self.batches.slots().end, self);
        for (position, write) in batch.writes().iter().enumerate() {
            let is_same =
                |it: &LastWrite| it.hash == write.hash && it.among(batches).is_of(write.hashed());
            let last = LastWrite { hash: write.hash, slot, position };
            // No key is in a batch twice, so one of this batch is never looked into.
            last_writes
                .entry(last.hash, |it| it.slot < slot && is_same(it), |it| it.hash)
                .insert(last);
        }
        batches.sets.push_back(batch);
    }

    /// Returns the batches, which take a while to drop.
    pub fn forget_below(&mut self, end: Slot) -> Vec<Arc<WriteSet>> {
        let Batches { start, sets } = &mut self.batches;
        let forgotten = Vec::from_iter(sets.drain(..(end - *start) as usize));
        *start = end;
        for &hash in forgotten.iter().flat_map(|batch| batch.hashes()) {
            let is_old = |it: &LastWrite| it.hash == hash && it.slot < end;
            _ = self.last_writes.find_entry(hash, is_old).map(|it| it.remove());
        }
        if sets.is_empty() {
            self.last_writes.shrink_to(IDLE_CAPACITY_MAX, |it| it.hash);
        }
        forgotten
    }

    /// The last write to `key`, and its slot.
    pub fn get(&self, key: Hashed) -> Option<(Slot, &Pending)> {
        let write = |it: &LastWrite| it.among(&self.batches);
        let last =
            self.last_writes.find(key.hash, |it| it.hash == key.hash && write(it).is_of(key));
        last.map(|it| (it.slot, write(it)))
    }
}

impl Batches {
    pub fn slots(&self) -> Range<Slot> {
        self.start..self.start + self.sets.len() as u64
    }

    /// None unless it has them all.
    pub fn of(&self, slots: Range<Slot>) -> Option<impl Iterator<Item = &WriteSet>> {
        let (start, count) = (self.start, slots.end - slots.start);
        let own = self.sets.iter().zip(0..).filter(move |(_, at)| slots.contains(&(start + *at)));
        (own.clone().count() as u64 == count).then(|| own.map(|(set, _)| &**set))
    }

    /// Of the batches from slot `first` on.
    pub fn layer(&self, first: Slot, range: KeyRange) -> Layer<'_> {
        let older = (first.max(self.start) - self.start) as usize;
        let newest_first = self.sets.iter().skip(older).rev().enumerate();
        let by_age = newest_first.map(|(age, it)| it.range(range).map(move |write| (write, age)));
        let is_before =
            |a: &(&Pending, usize), b: &(&Pending, usize)| (&a.0.key, a.1) < (&b.0.key, b.1);
        let merged = itertools::kmerge_by(by_age, is_before);
        let last = merged.dedup_by(|(newer, _), (older, _)| newer.key == older.key);
        Box::new(last.map(|(write, _)| Ok((write.key.clone(), write.row.clone()))))
    }
}

impl LastWrite {
    fn among(self, batches: &Batches) -> &Pending {
        &batches.sets[(self.slot - batches.start) as usize].writes()[self.position]
    }
}
