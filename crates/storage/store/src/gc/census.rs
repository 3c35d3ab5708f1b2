//! The [`Census`] goes through all rows once, after each opening. It finds out which values live,
//! and checks the index against the totals in the log.
//!
//! Cleaning drops every row that the index lacks, and a release every value. So neither rests on
//! an index from the disk until the census has passed.
//!
//! It takes minutes in a large store, and its snapshot keeps every table that is merged meanwhile.
//! It can move on to newer ones, but must then look up each row that has changed behind it.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use paxos::{Address, Slot};

use super::address_set::AddressSet;
use crate::row::{Body, Footprint};
use crate::totals::Totals;
use crate::{Error, PARTS_PER_STEP, Result, Row, Snapshot, batch, side_by_side};

/// A round must take less time than clients took to make its changes, or the next is longer. So one
/// step takes this many times as many changes as it scans rows, and looks them up on several threads.
const CHANGES_PER_ROW: usize = 2;
const CHANGES_PER_PART: usize = 1024;
/// The two lookups for a change take as long as scanning this many rows.
const ROWS_PER_CHANGE: usize = 8;
const HEADER_BYTES_AT_ONCE: usize = 1 << 20;

/// It moves on only while it has taken at most so many steps for each that has scanned, and a few
/// more. So it ends however fast writers are.
const STEPS_PER_SCAN_MAX: i64 = 4;
const SPARE_STEPS_MAX: i64 = 32;

/// Adding to a block of the set costs the same for one address as for many, and rows come in no order
/// of address. So addresses wait in heaps, each for stretches of so many slots, up to so many steps' worth.
const HEAPS: usize = 256;
const STRETCH_SLOTS: u64 = 1024;
const WAITING_STEPS: usize = 128;

pub(super) struct Census {
    /// All below is about its rows before `next_key`, once `changes` is None.
    pub snapshot: Snapshot,
    /// None after the last row.
    next_key: Option<Bytes>,
    sum: Totals,
    /// With the addresses in `heaps`, and without those that have `died`.
    pub values: AddressSet<u32>,
    heaps: Vec<Vec<(Address, u32)>>,
    died: Vec<Address>,
    changes: Option<Changes>,
    spare_steps: i64,
}

/// What the census needs of a row. The default is that of a key without one.
#[derive(Default)]
struct Counted {
    footprint: Footprint,
    /// With the fingerprint of its key.
    value: Option<(Address, u32)>,
}

/// What was written behind the scan between two snapshots.
struct Changes {
    before: Snapshot,
    /// The slots whose headers have yet to be read.
    unread: Range<Slot>,
    /// These are still counted as they are in `before`.
    keys: BTreeSet<Bytes>,
}

impl Census {
    /// `snapshot` must have all rows.
    pub fn new(snapshot: Snapshot) -> Self {
        let snapshot = snapshot.without_pin();
        let (values, sum, died, changes) = Default::default();
        let (next_key, heaps) = (Some(Bytes::new()), vec![Vec::new(); HEAPS]);
        Self { snapshot, next_key, sum, values, heaps, died, changes, spare_steps: SPARE_STEPS_MAX }
    }

    /// The headers from here on must not be trimmed.
    pub fn needs_log_from(&self) -> Slot {
        self.changes.as_ref().map_or(self.snapshot.applied(), |it| it.unread.start)
    }

    /// Scans so many `parts`. Returns true once it has seen all rows.
    pub fn step(&mut self, parts: usize) -> Result<bool> {
        let step_rows = self.snapshot.shared.options.census_step_rows;
        self.spare_steps -= 1;
        self.recount(step_rows * CHANGES_PER_ROW)?;
        if self.changes.is_some() {
            return Ok(false);
        }
        self.scan(parts)?;
        self.spare_steps = (self.spare_steps + STEPS_PER_SCAN_MAX).min(SPARE_STEPS_MAX);
        let waiting_max = if self.next_key.is_some() { step_rows * WAITING_STEPS } else { 0 };
        let mut added = 0;
        while added < step_rows * 4 && self.heaps.iter().map(Vec::len).sum::<usize>() > waiting_max
        {
            let heap = self.heaps.iter_mut().max_by_key(|it| it.len()).expect("there are heaps");
            let mut heap = std::mem::take(heap);
            heap.sort_unstable();
            self.values.insert_noted(&heap);
            added += heap.len();
        }
        if self.next_key.is_some() || self.heaps.iter().any(|it| !it.is_empty()) {
            return Ok(false);
        }
        self.died.sort_unstable();
        let rest = self.died.len().saturating_sub(step_rows * 4);
        self.values.remove(&self.died.split_off(rest));
        Ok(self.died.is_empty())
    }

    /// Goes on in the present snapshot, once it has caught up with its own.
    pub fn move_on(&mut self) {
        if self.changes.is_none() && self.next_key.is_some() && self.spare_steps > 0 {
            let present = self.snapshot.renewed().without_pin();
            let unread = self.snapshot.applied()..present.applied();
            let before = std::mem::replace(&mut self.snapshot, present);
            self.changes = Some(Changes { before, unread, keys: BTreeSet::new() });
        }
    }

    /// Compares all rows with what the last batch says that they take.
    pub fn check(&self) -> Result<()> {
        let bytes = |totals: &Totals| (totals.live_bytes, totals.value_bytes);
        let (found, stated) = (bytes(&self.sum), bytes(&self.snapshot.state.mark.totals));
        if found == stated {
            return Ok(());
        }
        Err(Error::damaged(format!(
            "the index has {} bytes of rows and {} of values, and the log says {} and {}",
            found.0, found.1, stated.0, stated.1
        )))
    }

    fn scan(&mut self, parts: usize) -> Result<()> {
        let Some(from) = self.next_key.take() else { return Ok(()) };
        let snapshot = &self.snapshot;
        let slots = snapshot.trim()..snapshot.applied();
        let (parts, next_key) = snapshot.scan_step(&from, parts, |key, row| {
            if !matches!(row.body, Body::Logged(place) if slots.contains(&place.slot)) {
                return Err(Error::damaged("the index has a row that the log does not"));
            }
            snapshot.shared.old_rows.note(&row);
            Ok(Some(Counted::of(key, Some(row))))
        })?;
        self.next_key = next_key;
        parts.into_iter().flatten().for_each(|row| self.count(Counted::default(), row));
        Ok(())
    }

    fn recount(&mut self, count: usize) -> Result<()> {
        let Some(mut changes) = self.changes.take() else { return Ok(()) };
        let keys = changes.take_keys(count, self.next_key.as_ref().expect("it has moved on"))?;
        for (old, new) in look_up(&keys, &changes.before, &self.snapshot)?.into_iter().flatten() {
            self.count(old, new);
        }
        self.changes = Some(changes).filter(|it| !it.unread.is_empty() || !it.keys.is_empty());
        Ok(())
    }

    /// A value belongs to one key, and never returns once that has another.
    fn count(&mut self, old: Counted, new: Counted) {
        self.died.extend(self.sum.replace(old.footprint, new.footprint));
        if let Some(value) = new.value.filter(|new| old.value.is_none_or(|old| old.0 != new.0)) {
            self.heaps[(value.0.slot.0 / STRETCH_SLOTS) as usize % HEAPS].push(value);
        }
    }
}

impl Counted {
    fn of(key: &[u8], row: Option<Row>) -> Self {
        let counted = |row: Row| Self { footprint: row.footprint(key), value: row.fingerprinted() };
        row.map(counted).unwrap_or_default()
    }
}

impl Changes {
    /// Reads about `count` more writes. Once it has read all, it gives that many of the keys below `end`.
    fn take_keys(&mut self, count: usize, end: &[u8]) -> Result<Vec<Bytes>> {
        let mut writes = 0;
        while !self.unread.is_empty() {
            if writes >= count {
                return Ok(Vec::new());
            }
            for entry in self.before.headers_in(self.unread.clone(), HEADER_BYTES_AT_ONCE)? {
                let written =
                    batch::references(&entry)?.map(|(key, _)| key).inspect(|_| writes += 1);
                self.keys.extend(written.filter(|&key| key < end).map(Bytes::copy_from_slice));
                self.unread.start = entry.tag.slot + 1;
            }
        }
        Ok(std::iter::from_fn(|| self.keys.pop_first()).take(count).collect())
    }
}

/// The row of each key in both snapshots.
fn look_up(keys: &[Bytes], old: &Snapshot, new: &Snapshot) -> Result<Vec<Vec<(Counted, Counted)>>> {
    let parts = Vec::from_iter(keys.chunks(CHANGES_PER_PART));
    side_by_side(&parts, keys.len() * ROWS_PER_CHANGE, |keys| {
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        let rows = itertools::izip!(&keys, old.get_all(&keys)?, new.get_all(&keys)?);
        Ok(rows.map(|(key, old, new)| (Counted::of(key, old), Counted::of(key, new))).collect())
    })
}

impl Snapshot {
    /// Takes a whole census at once. The store must [have all rows](crate::Reader::has_all_rows).
    pub fn check_totals(&self) -> Result<()> {
        let mut census = Census::new(self.clone());
        while !census.step(PARTS_PER_STEP)? {}
        census.check()
    }
}
