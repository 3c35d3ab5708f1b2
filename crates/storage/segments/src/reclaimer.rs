//! A [`Reclaimer`] frees the space of trimmed entries. That is slow, so it may work on another
//! thread than the log's writer, which it never holds up. Use one at a time, and none across a
//! trim, a repair, or the opening of another log in the folder.

use std::io;

use crate::catalog::Segment;
use crate::seal::{unless_missing, write_copy};
use crate::{Disk, Found, Reader, Result};

/// How much one step of purging copies: a few milliseconds' worth.
const PURGE_STEP_BYTES: usize = 2 << 20;

pub struct Reclaimer(pub(crate) Reader);

impl Reclaimer {
    /// Deletes the segments that hold only trimmed entries.
    pub fn finish_trim(&self) -> Result<()> {
        let start = self.0.span().start;
        self.remove(|segment| segment.end <= start, |disk, name| disk.retire(name))
    }

    /// One step of [`Log::purge`](crate::Log::purge). It copies only entries below `stable`, which
    /// the writer must not truncate meanwhile.
    pub fn purge(&self, stable: u64) -> Result<bool> {
        let log = &self.0;
        let catalog = log.catalog.lock();
        let (start, purging) = (catalog.span.start, catalog.purging);
        let oldest = catalog.sealed().first().copied();
        drop(catalog);
        let Some(oldest) = oldest.filter(|it| it.name.first < start && it.end <= stable) else {
            return Ok(false);
        };
        if log.disk.free_bytes()? < 2 * oldest.bytes {
            return Ok(false);
        }
        let serial = oldest.name.serial;
        let next = purging.filter(|it| it.0 == serial).map_or(start, |it| it.1.max(start));
        if next >= oldest.end {
            self.remove(|segment| segment.name.serial == serial, |disk, name| disk.remove(name))?;
            log.disk.sync_names()?;
        }
        let found = log.salvage(next..oldest.end, PURGE_STEP_BYTES)?;
        for run in found.split(|found| matches!(found, Found::Damaged(_))) {
            let entries = run.iter().filter_map(|found| match found {
                Found::Intact(_, payload) => Some(vec![payload.clone()]),
                Found::Damaged(_) => None,
            });
            if let Some(first) = run.first() {
                write_copy(log, first.entries().start, &entries.collect::<Vec<_>>())?;
            }
        }
        log.catalog.lock().purging = found.last().map(|found| (serial, found.entries().end));
        Ok(true)
    }

    /// Deletes the `unwanted` among the segments that start below the span.
    fn remove(
        &self,
        unwanted: impl Fn(&Segment) -> bool,
        how: fn(&dyn Disk, &str) -> io::Result<()>,
    ) -> Result<()> {
        let start = self.0.span().start;
        let segments = self.0.catalog.lock().extract(start, unwanted);
        for segment in segments {
            unless_missing(how(&*self.0.disk, &segment.name.to_string()))?;
        }
        Ok(())
    }
}
