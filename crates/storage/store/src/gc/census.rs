//! The [`Census`] goes through all rows once, after each opening. It finds out which values live,
//! and checks the index against the totals in the log.
//!
//! Cleaning drops every row that the index lacks, and a release every value. So neither rests on
//! an index from the disk until the census has passed.
//!
//! It takes minutes in a large store, and one snapshot would keep every table that was merged
//! meanwhile. So it moves on to newer ones, and counts again the rows that have changed behind it.

use std::collections::BTreeSet;

use bytes::Bytes;
use paxos::Address;

use super::address_set::AddressSet;
use crate::row::{Body, Footprint};
use crate::totals::Totals;
use crate::{Error, Result, Row, Snapshot, View, batch};

/// So many rows are scanned for each that has changed, so that it ends however fast clients write.
/// A round must take less time than clients took to make its changes, or the next is longer and keeps
/// its snapshot for longer. So this is small, and a step takes many changes.
const ROWS_PER_CHANGE: usize = 2;
const HEADER_BYTES_AT_ONCE: usize = 4 << 20;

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
    /// The snapshot before, and the keys that are still counted as they are in that.
    changes: Option<(Snapshot, Vec<Bytes>)>,
    /// How many rows to scan before moving on again.
    owed_rows: usize,
}

impl Census {
    /// `snapshot` must have all rows.
    pub fn new(snapshot: Snapshot) -> Self {
        let (values, sum, died, changes, owed_rows) = Default::default();
        let (next_key, heaps) = (Some(Bytes::new()), vec![Vec::new(); HEAPS]);
        Self { snapshot, next_key, sum, values, heaps, died, changes, owed_rows }
    }

    /// Returns true once it has seen all rows.
    pub fn step(&mut self) -> Result<bool> {
        let step_rows = self.snapshot.shared.options.census_step_rows;
        self.recount(step_rows.div_ceil(ROWS_PER_CHANGE))?;
        if self.changes.is_some() {
            return Ok(false);
        }
        self.scan(step_rows)?;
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
        let rest = self.died.len().saturating_sub(step_rows);
        self.values.remove(&self.died.split_off(rest));
        Ok(self.died.is_empty())
    }

    /// Goes on in the present snapshot, unless it has only just moved.
    pub fn move_on(&mut self) -> Result<()> {
        let is_due = self.changes.is_none() && self.owed_rows == 0;
        let Some(next_key) = self.next_key.as_ref().filter(|_| is_due) else { return Ok(()) };
        let (present, mut keys) = (self.snapshot.renewed(), BTreeSet::new());
        let mut slot = self.snapshot.applied();
        while slot < present.applied() {
            for entry in self.snapshot.headers_in(slot..present.applied(), HEADER_BYTES_AT_ONCE)? {
                let written = batch::references(&entry)?.map(|(key, _)| key);
                keys.extend(written.filter(|key| *key < &next_key[..]).map(Bytes::copy_from_slice));
                slot = slot + 1;
            }
        }
        self.owed_rows = keys.len() * ROWS_PER_CHANGE;
        let before = std::mem::replace(&mut self.snapshot, present);
        self.changes = (!keys.is_empty()).then(|| (before, keys.into_iter().collect()));
        Ok(())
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

    fn scan(&mut self, count: usize) -> Result<()> {
        let Some(from) = self.next_key.take() else { return Ok(()) };
        let snapshot = self.snapshot.clone();
        let (slots, mut rows) = (snapshot.trim()..snapshot.applied(), snapshot.scan(&from, None));
        for found in rows.by_ref().take(count) {
            let (key, row) = found?;
            if !matches!(row.body, Body::Logged(place) if slots.contains(&place.slot)) {
                return Err(Error::damaged("the index has a row that the log does not"));
            }
            snapshot.shared.old_rows.note(&row);
            self.count(&key, None, Some(&row));
        }
        self.next_key = rows.next().transpose()?.map(|(key, _)| key);
        self.owed_rows = self.owed_rows.saturating_sub(count);
        Ok(())
    }

    fn recount(&mut self, count: usize) -> Result<()> {
        let Some((before, mut rest)) = self.changes.take() else { return Ok(()) };
        let keys = rest.split_off(rest.len().saturating_sub(count));
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        let rows = before.get_all(&keys)?.into_iter().zip(self.snapshot.get_all(&keys)?);
        for (key, (old, new)) in keys.iter().zip(rows) {
            self.count(key, old.as_ref(), new.as_ref());
        }
        self.changes = (!rest.is_empty()).then_some((before, rest));
        Ok(())
    }

    /// A value belongs to one key, and never returns once that has another.
    fn count(&mut self, key: &[u8], old: Option<&Row>, new: Option<&Row>) {
        let footprint =
            |row: Option<&Row>| row.map_or(Footprint::default(), |it| it.footprint(key));
        self.died.extend(self.sum.replace(footprint(old), footprint(new)));
        let is_new = |it: &(Address, u32)| old.and_then(Row::address) != Some(it.0);
        if let Some(value) = new.and_then(Row::fingerprinted).filter(is_new) {
            self.heaps[(value.0.slot.0 / STRETCH_SLOTS) as usize % HEAPS].push(value);
        }
    }
}

impl Snapshot {
    /// Takes a whole census at once. The store must [have all rows](crate::Reader::has_all_rows).
    pub fn check_totals(&self) -> Result<()> {
        let mut census = Census::new(self.clone());
        while !census.step()? {}
        census.check()
    }
}
