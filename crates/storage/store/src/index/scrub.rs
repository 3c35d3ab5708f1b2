//! An [`IndexScrub`] reads the tables of one checkpoint, as a part of a pass of the store's scrub.

use std::sync::{Arc, Weak};

use rand::seq::SliceRandom;
use segments::Disk;

use super::table::TableReader;
use super::tables::Run;
use crate::Result;

/// The default has nothing to read.
#[derive(Default)]
pub struct IndexScrub {
    /// Each with the offset from which it is unread. They keep no merged table on the disk.
    tables: Vec<(Weak<TableReader>, u64)>,
    /// Below zero after a block that was larger than the step.
    credit_bytes: i64,
}

impl IndexScrub {
    /// Tables of format v8 are left out, since their conversion reads them.
    pub(super) fn of(runs: &[Run]) -> Self {
        let tables = runs.iter().flatten().filter(|it| !it.is_clear());
        let mut tables = Vec::from_iter(tables.map(|it| (Arc::downgrade(it), 0)));
        // A restart ends this part of a pass, so no table may always come last.
        tables.shuffle(&mut rand::rng());
        Self { tables, credit_bytes: 0 }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.tables.is_empty()
    }

    /// Reads about `bytes`. A table that cannot be read is left to the next pass.
    pub(crate) fn step(&mut self, disk: &dyn Disk, bytes: usize) -> Result<()> {
        self.credit_bytes += bytes as i64;
        while self.credit_bytes > 0
            && let Some((table, from)) = self.tables.pop()
        {
            if let Some(open) = table.upgrade()
                && let Some(end) = open.scrub(disk, from, self.credit_bytes as u64)?
            {
                self.credit_bytes -= (end - from) as i64;
                self.tables.push((table, end));
            }
        }
        Ok(())
    }
}
