//! A [`ValueSearch`] finds the keys of values that the store lacks, in the order of their addresses.
//!
//! Fragments are read and values are written in that order, but the index is in another. So a search
//! goes through all rows, in short steps, and keeps no snapshot between them.

use bytes::Bytes;
use dealing::ValueRef;
use paxos::Address;

use crate::{Reader, Result};

/// One search is for this part of the live values, so that however many those are, all take this many.
/// It needs 72 bytes for each, which is 1.1 GB among 250 million.
const SEARCHES_MAX: usize = 16;
const VALUES_MIN: usize = 1 << 21;

#[derive(Default)]
pub struct ValueSearch {
    from: Address,
    /// Ascending. Empty before the first step.
    addresses: Vec<Address>,
    found: Vec<Option<ValueRef>>,
    found_count: usize,
    next_key: Bytes,
}

/// The missing values from where the search began, up to `end`, that still live.
pub struct FoundValues {
    /// Ascending.
    pub values: Vec<ValueRef>,
    pub end: Address,
}

impl ValueSearch {
    pub fn new(from: Address) -> Self {
        Self { from, ..Self::default() }
    }

    pub fn step(&mut self, reader: &Reader) -> Result<Option<FoundValues>> {
        let snapshot = reader.snapshot();
        if self.addresses.is_empty() {
            let count = snapshot.live().map_or(0, |it| it.count()) / SEARCHES_MAX;
            self.addresses = reader.missing(self.from, count.max(VALUES_MIN));
            self.found = vec![None; self.addresses.len()];
        }
        let (Some(&first), Some(&last)) = (self.addresses.first(), self.addresses.last()) else {
            return Ok(Some(FoundValues { values: Vec::new(), end: self.from }));
        };
        let (wanted, next_key) =
            snapshot.scan_step(&self.next_key, crate::PARTS_PER_STEP, |_, row| {
                let address = row.address().filter(|it| (first..=last).contains(it));
                Ok(address
                    .and_then(|it| self.addresses.binary_search(&it).ok())
                    .map(|at| (at, row)))
            })?;
        let (positions, wanted): (Vec<_>, Vec<_>) = wanted.into_iter().flatten().unzip();
        for (position, value) in positions.into_iter().zip(snapshot.value_refs(&wanted)?) {
            self.found_count += usize::from(self.found[position].replace(value).is_none());
        }
        match next_key.filter(|_| self.found_count < self.addresses.len()) {
            Some(key) => self.next_key = key,
            None => {
                let values = std::mem::take(&mut self.found).into_iter().flatten().collect();
                return Ok(Some(FoundValues { values, end: last.next() }));
            }
        }
        Ok(None)
    }

    /// Takes all the steps.
    pub fn run(mut self, reader: &Reader) -> Result<FoundValues> {
        loop {
            if let Some(found) = self.step(reader)? {
                return Ok(found);
            }
        }
    }
}
