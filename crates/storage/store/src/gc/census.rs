//! The [`Census`] goes through all rows once, after each opening. It finds out which values live,
//! and checks the index against the totals in the log.
//!
//! Cleaning drops every row that the index lacks, and a release every value. So neither rests on
//! an index from the disk until the census has passed.

use bytes::Bytes;

use super::address_set::AddressSet;
use crate::row::{Body, Footprint};
use crate::totals::Totals;
use crate::{Error, Result, Snapshot, View};

pub(super) struct Census {
    pub snapshot: Snapshot,
    pub values: AddressSet<u32>,
    next_key: Bytes,
    /// Of the rows so far.
    sum: Totals,
}

impl Census {
    /// `snapshot` must have all rows.
    pub fn new(snapshot: Snapshot) -> Self {
        let (values, next_key, sum) = Default::default();
        Self { snapshot, values, next_key, sum }
    }

    /// Returns true once it has seen all rows.
    pub fn step(&mut self) -> Result<bool> {
        let slots = self.snapshot.trim()..self.snapshot.applied();
        let (mut rows, mut addresses) = (self.snapshot.scan(&self.next_key, None), Vec::new());
        for found in rows.by_ref().take(self.snapshot.shared.options.census_step_rows) {
            let (key, row) = found?;
            if !matches!(row.body, Body::Logged(place) if slots.contains(&place.slot)) {
                return Err(Error::damaged("the index has a row that the log does not"));
            }
            self.sum.replace(Footprint::default(), row.footprint(&key));
            self.snapshot.shared.old_rows.note(&row);
            addresses.extend(row.fingerprinted());
        }
        addresses.sort_unstable();
        self.values.insert_noted(&addresses);
        let Some((key, _)) = rows.next().transpose()? else { return Ok(true) };
        self.next_key = key;
        Ok(false)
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
}

impl Snapshot {
    /// Takes a whole census at once. The store must [have all rows](crate::Reader::has_all_rows).
    pub fn check_totals(&self) -> Result<()> {
        let mut census = Census::new(self.clone());
        while !census.step()? {}
        census.check()
    }
}
