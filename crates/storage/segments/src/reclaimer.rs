//! A [`Reclaimer`] frees the space of trimmed entries. That is slow, so it may work on another
//! thread than the log's writer, which it never holds up. Use one at a time, and none across a
//! trim, a repair, or the opening of another log in the folder.

use crate::catalog::Segment;
use crate::name::Name;
use crate::seal::{unless_missing, write_copy};
use crate::{Disk, Found, Reader, Result};

/// How much one step of purging copies: a few milliseconds' worth.
const PURGE_STEP_BYTES: usize = 2 << 20;

pub struct Reclaimer(pub(crate) Reader);

impl Reclaimer {
    /// Deletes the segments that hold only trimmed entries.
    pub fn finish_trim(&self) -> Result<()> {
        let start = self.0.span().start;
        let trimmed = self.0.catalog.lock().extract(start, |segment| segment.end <= start);
        for Segment { name, .. } in trimmed {
            // Its clear entries would lie on in the unused end of an encrypted segment.
            let is_outdated = self.0.keyring.is_some() && !name.is_encrypted;
            let delete = if is_outdated { Disk::remove } else { Disk::retire };
            unless_missing(delete(&*self.0.disk, &name.to_string()))?;
        }
        Ok(())
    }

    /// Brings [`Reader::purged_below`] up to date.
    pub fn take_stock(&self) {
        let spares = self.0.disk.lingering();
        // A spare of another kind holds no entries, but one that an earlier run left may.
        let spares = spares.iter().filter_map(|name| match Name::parse(name) {
            Ok(Some(name)) => Some(name.first),
            _ => name.is_empty().then_some(0),
        });
        let mut catalog = self.0.catalog.lock();
        let oldest = catalog.sealed().first().map(|segment| segment.name.first);
        let tail = catalog.tail.as_ref().map(|tail| tail.first);
        catalog.files_from = spares.chain(oldest).chain(tail).fold(catalog.span.start, u64::min);
    }

    /// One step toward replacing the segments from before the log had a keyring, by copying them as
    /// [`Reclaimer::purge`] does. Each undoes the other's progress, so finish this first.
    pub fn encrypt(&self, stable: u64) -> Result<bool> {
        let is_due = |it: &&Segment| !it.name.is_encrypted && it.end <= stable;
        let clear = self.0.catalog.lock().sealed().iter().find(is_due).copied();
        clear.map_or(Ok(false), |segment| self.copy_out(segment))
    }

    /// One step of [`Log::purge`](crate::Log::purge). It copies only entries below `stable`, which
    /// the writer must not truncate meanwhile.
    pub fn purge(&self, stable: u64) -> Result<bool> {
        let (start, oldest) =
            (self.0.span().start, self.0.catalog.lock().sealed().first().copied());
        let oldest = oldest.filter(|it| it.name.first < start && it.end <= stable);
        oldest.map_or(Ok(false), |segment| self.copy_out(segment))
    }

    /// Copies some more of a segment's live entries, or deletes it once all have been.
    fn copy_out(&self, oldest: Segment) -> Result<bool> {
        let log = &self.0;
        let (start, purging) = (log.span().start, log.catalog.lock().purging);
        if log.disk.free_bytes()? < 2 * oldest.bytes {
            return Ok(false);
        }
        let serial = oldest.name.serial;
        let next = purging.filter(|it| it.0 == serial).map_or(start, |it| it.1.max(start));
        let next = next.max(oldest.name.first);
        if next >= oldest.end {
            let copied = log.catalog.lock().extract(u64::MAX, |it| it.name.serial == serial);
            copied
                .iter()
                .try_for_each(|it| unless_missing(log.disk.remove(&it.name.to_string())))?;
            log.disk.sync_names()?;
        }
        let mut found = log.salvage(next..oldest.end, PURGE_STEP_BYTES)?;
        // The segment stays until those entries can be read, or have been repaired or trimmed.
        match found.iter().position(|it| matches!(it, Found::Unreadable(_))) {
            Some(0) => return Ok(false),
            Some(readable) => found.truncate(readable),
            None => {}
        }
        if purging.is_none_or(|it| it.0 != serial) {
            log.catalog.lock().copied_bytes = 0;
        }
        for run in found.split(|found| matches!(found, Found::Damaged(_))) {
            let entries = run.iter().filter_map(|found| match found {
                Found::Intact(_, payload) => Some(vec![payload.clone()]),
                Found::Damaged(_) | Found::Unreadable(_) => None,
            });
            if let Some(first) = run.first() {
                let entries = Vec::from_iter(entries);
                write_copy(log, first.entries().start, &entries)?;
                log.catalog.lock().copied_bytes +=
                    entries.iter().map(|it| it[0].len() as u64).sum::<u64>();
            }
        }
        log.catalog.lock().purging = found.last().map(|found| (serial, found.entries().end));
        Ok(true)
    }
}
