//! [`Memtable`] holds the last write to each key over some slots, in memory.
//!
//! It is a stack of sorted runs that never change, so a snapshot shares them all and adding a
//! batch copies nothing. A batch arrives sorted and becomes a run of its own, and runs are merged
//! to keep the stack short: small ones by the applier, large ones by the maintainer, for whom no
//! client waits. Each run has a hash table, so a lookup seldom compares keys.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use paxos::Slot;

use crate::batch::Write;
use crate::merge::{KeyRange, Keyed, Layer, merge};
use crate::row::Place;
use crate::write_set::Hashed;
use crate::{Progress, Row};

/// A run is merged with the newer ones once they are this many times its size.
const MERGE_RATIO: usize = 3;
/// Each large merge misses the processor's cache for every row. With this a row takes part in two before
/// a checkpoint, and not four, and a lookup probes about three more runs.
const LARGE_MERGE_RATIO: usize = 7;

/// Some 1,500 rows. Merging a few runs below this size takes well under a millisecond.
const LARGE_RUN_BYTES: usize = 64 << 10;

/// A large merge reports a step for so many rows, which take about a millisecond.
pub(crate) const STEP_ROWS: usize = 4096;

const HASHES_AT_ONCE: usize = 64;

#[derive(Clone, Default)]
pub struct Memtable {
    /// Oldest first.
    runs: Vec<Arc<Run>>,
}

/// One run, to take the place of those at `positions`.
pub(crate) struct Merged {
    positions: Range<usize>,
    run: Run,
}

/// A key, and its row as [`Row::unpack`] takes it.
type Packed<'a> = (&'a [u8], &'a [u8]);

struct Run {
    /// The newest slot that it covers.
    last: Slot,
    bytes: Vec<u8>,
    sorted: Vec<Cell>,
    hashed: HashTable<Cell>,
}

/// Where a key and its row lie in a run's bytes.
#[derive(Clone, Copy)]
struct Cell {
    key: u32,
    row: u32,
    end: u32,
}

impl Memtable {
    /// `writes` are in the order of their keys.
    pub(crate) fn add(&mut self, slot: Slot, writes: &[Write]) {
        if writes.is_empty() {
            return;
        }
        let mut run = Run::with_room(slot, writes.len(), writes.iter().map(packed_max).sum());
        for Write { key, put } in writes {
            run.push(key, |bytes| put.iter().for_each(|put| put.place.pack(put.head, bytes)));
        }
        run.hash_keys();
        self.runs.push(Arc::new(run));
    }

    /// What was last written to `key`, if anything was: a row, or None for a delete.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Option<Row>> {
        self.get_since(key, Slot(0))
    }

    /// Like `get`, but may overlook what was written before `slot`.
    pub(crate) fn get_since(&self, key: &[u8], slot: Slot) -> Option<Option<Row>> {
        let hash = Hashed::new(key).hash;
        let mut runs = self.runs.iter().rev().take_while(|run| run.last >= slot);
        runs.find_map(|run| run.get(hash, key)).map(unpack)
    }

    /// Like `get`, for each key that is not `found` yet. It takes one run at a time, so that the
    /// processor's cache misses overlap.
    pub(crate) fn get_all(&self, keys: &[&[u8]], found: &mut [Option<Option<Row>>]) {
        let missing = keys.iter().enumerate().filter(|&(at, _)| found[at].is_none());
        let mut missing = Vec::from_iter(missing.map(|(at, key)| (at, Hashed::new(key))));
        for run in self.runs.iter().rev() {
            missing.retain(|&(at, Hashed { key, hash })| {
                run.get(hash, key).map(|row| found[at] = Some(unpack(row))).is_none()
            });
        }
    }

    pub(crate) fn layer(&self, range: KeyRange) -> Layer<'_> {
        Box::new(merged(&self.runs, range).map(|(key, row)| Ok((key.into(), unpack(row)))))
    }

    /// Of the keys and rows.
    pub(crate) fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes.len() as u64).sum()
    }

    /// In the order of their keys.
    pub(crate) fn packed(&self) -> impl Iterator<Item = Packed<'_>> {
        merged(&self.runs, (&[], None))
    }

    /// Keeps the top of the stack short, if it is called after each `add`.
    pub(crate) fn merge_small(&mut self) {
        if let Some(merged) = self.merge(self.small_from()..self.runs.len(), || ()) {
            self.adopt(merged);
        }
    }

    pub(crate) fn large_merge_is_due(&self) -> bool {
        self.due(0..self.small_from()).is_some()
    }

    /// The result fits this stack still after any number of `add` and `merge_small`.
    pub(crate) fn merge_large(&self, progress: &Progress) -> Option<Merged> {
        self.merge(0..self.small_from(), || progress.step())
    }

    pub(crate) fn adopt(&mut self, Merged { positions, run }: Merged) {
        assert_eq!(self.runs[positions.end - 1].last, run.last);
        self.runs.splice(positions, [Arc::new(run)]);
    }

    fn small_from(&self) -> usize {
        let last_large = self.runs.iter().rposition(|run| run.bytes.len() >= LARGE_RUN_BYTES);
        last_large.map_or(0, |position| position + 1)
    }

    /// As many of the newest of `among` as are due to be merged.
    fn due(&self, among: Range<usize>) -> Option<Range<usize>> {
        let (mut newer_bytes, mut from) = (0, None);
        for position in among.clone().rev() {
            let bytes = self.runs[position].bytes.len();
            let ratio = if bytes < LARGE_RUN_BYTES { MERGE_RATIO } else { LARGE_MERGE_RATIO };
            if newer_bytes >= ratio * bytes {
                from = Some(position);
            }
            newer_bytes += bytes;
        }
        Some(from?..among.end)
    }

    fn merge(&self, among: Range<usize>, step: impl Fn()) -> Option<Merged> {
        let positions = self.due(among)?;
        let parts = &self.runs[positions.clone()];
        let mut run = Run::with_room(
            parts.last()?.last,
            parts.iter().map(|part| part.sorted.len()).sum(),
            parts.iter().map(|part| part.bytes.len()).sum(),
        );
        for (count, (key, row)) in merged(parts, (&[], None)).enumerate() {
            if count % STEP_ROWS == 0 {
                step();
            }
            run.push(key, |bytes| bytes.extend_from_slice(row));
        }
        run.hash_keys();
        Some(Merged { positions, run })
    }
}

impl Run {
    fn with_room(last: Slot, rows: usize, bytes: usize) -> Self {
        let (sorted, hashed) = (Vec::with_capacity(rows), HashTable::new());
        Self { last, bytes: Vec::with_capacity(bytes), sorted, hashed }
    }

    fn push(&mut self, key: &[u8], pack_row: impl FnOnce(&mut Vec<u8>)) {
        let offset = |bytes: usize| u32::try_from(bytes).expect("a run is far below 4 GiB");
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        pack_row(&mut self.bytes);
        let [key_at, row, end] = [start, start + key.len(), self.bytes.len()].map(offset);
        self.sorted.push(Cell { key: key_at, row, end });
    }

    /// In a loop of its own, where the processor's cache misses overlap.
    fn hash_keys(&mut self) {
        let hash = |cell: &Cell| Hashed::new(cell.key(&self.bytes)).hash;
        self.hashed = HashTable::with_capacity(self.sorted.len());
        for cells in self.sorted.chunks(HASHES_AT_ONCE) {
            let mut hashes = [0; HASHES_AT_ONCE];
            hashes.iter_mut().zip(cells).for_each(|(to, cell)| *to = hash(cell));
            for (&cell, own) in cells.iter().zip(hashes) {
                self.hashed.insert_unique(own, cell, hash);
            }
        }
    }

    fn get(&self, hash: u64, key: &[u8]) -> Option<&[u8]> {
        let cell = self.hashed.find(hash, |cell| cell.key(&self.bytes) == key)?;
        Some(cell.row(&self.bytes))
    }

    /// The cells from position `first` on, up to the key `to`.
    fn range(&self, first: usize, to: Option<&[u8]>) -> &[Cell] {
        let rest = &self.sorted[first..];
        let Some(to) = to else { return rest };
        let reaches = |cell: &Cell| cell.key(&self.bytes) < to;
        // Most ranges are short, so their end is sought nearby first.
        let mut near = 1;
        while rest.get(near - 1).is_some_and(reaches) {
            near *= 4;
        }
        &rest[..rest[..near.min(rest.len())].partition_point(reaches)]
    }
}

impl Cell {
    fn key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key as usize..self.row as usize]
    }

    fn row(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.row as usize..self.end as usize]
    }
}

fn merged<'a>(runs: &'a [Arc<Run>], range: KeyRange) -> impl Iterator<Item = Packed<'a>> + use<'a> {
    let layers = runs.iter().zip(seek(runs, range.0)).rev().map(|(run, first)| {
        let (cells, bytes) = (run.range(first.start, range.1).iter(), &run.bytes[..]);
        cells.map(move |cell| Ok::<_, Infallible>((cell.key(bytes), cell.row(bytes))))
    });
    merge(layers).map(|Ok(packed)| packed)
}

impl Keyed for Packed<'_> {
    fn key(&self) -> &[u8] {
        self.0
    }
}

/// For each run, an empty range where `key` is or would be.
///
/// Nearly every step of a binary search misses the processor's cache. So the searches go in step,
/// and each step first touches the keys of all runs, whose misses then overlap.
fn seek(runs: &[Arc<Run>], key: &[u8]) -> Vec<Range<usize>> {
    let mut searches = Vec::from_iter(runs.iter().map(|run| 0..run.sorted.len()));
    let middle = |left: &Range<usize>| left.start.midpoint(left.end);
    while searches.iter().any(|left| !left.is_empty()) {
        for (run, left) in runs.iter().zip(&searches).filter(|(_, it)| it.start < it.end) {
            std::hint::black_box(run.sorted[middle(left)].key(&run.bytes).last().copied());
        }
        for (run, left) in runs.iter().zip(&mut searches).filter(|(_, it)| it.start < it.end) {
            let middle = middle(left);
            let is_before = run.sorted[middle].key(&run.bytes) < key;
            *left = if is_before { middle + 1..left.end } else { left.start..middle };
        }
    }
    searches
}

fn packed_max(write: &Write) -> usize {
    write.key.len() + write.put.as_ref().map_or(0, |put| Place::PACKED_BYTES_MAX + put.head.len())
}

fn unpack(row: &[u8]) -> Option<Row> {
    Row::unpack(row).expect("a run holds what was packed")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use itertools::Itertools;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::batch::Put;

    /// K154.
    #[test]
    fn a_large_merge_reports_its_progress() {
        let mut memtable = Memtable::default();
        for slot in 0..8 {
            let keys = Vec::from_iter((0..4 * STEP_ROWS).map(|it| (it * 8 + slot).to_be_bytes()));
            let writes = Vec::from_iter(keys.iter().map(|key| Write { key, put: None }));
            memtable.add(Slot(slot as u64), &writes);
        }
        let progress = Progress::in_steps_of(STEP_ROWS);
        memtable.merge_large(&progress).unwrap();
        assert_eq!(progress.steps(), 32);
    }

    #[test]
    fn merges_keep_the_last_write_and_the_stack_short() {
        let (mut memtable, mut model) = (Memtable::default(), BTreeMap::new());
        let (mut rng, mut late, mut adopted) = (StdRng::seed_from_u64(0), None, 0);
        for slot in (0..2000).map(Slot) {
            let keys = (0..rng.random_range(0..200)).map(|_| rng.random::<u16>().to_be_bytes());
            let keys: Vec<_> = keys.sorted().dedup().collect();
            let place = Place { slot, offset: 0, len: 0, check: 0, value: None, key: None };
            let write = |key| Write {
                key,
                put: rng.random_bool(0.7).then_some(Put { head: &[7; 40], place }),
            };
            let writes: Vec<_> = keys.iter().map(|key| &key[..]).map(write).collect();
            model.extend(writes.iter().map(|w| (w.key.to_vec(), w.put.as_ref().map(|_| slot))));
            memtable.add(slot, &writes);
            memtable.merge_small();
            if slot.0 % 20 == 0 {
                adopted += late.map(|merged| memtable.adopt(merged)).into_iter().count();
                late = memtable.merge_large(&Progress::in_steps_of(STEP_ROWS));
            }
            assert!(memtable.runs.len() < 30);
        }
        assert!(adopted > 10);
        assert!(memtable.packed().map(|(key, _)| key).eq(model.keys()));
        for (key, slot) in model {
            let row = memtable.get(&key).unwrap();
            assert!(slot.map_or(row.is_none(), |slot| row.is_some_and(|row| row.is_from(slot))));
        }
    }
}
