//! Each opening of a log begins a new file. On a disk that is short of inodes, the small segments
//! that earlier openings left are joined, so that no number of restarts takes more than a few files.

use crate::seal::{unless_missing, write_copy};
use crate::{Error, Found, Reclaimer, Result};

/// An opening copies no more than this.
const JOINED_BYTES_MAX: u64 = 1 << 20;

impl Reclaimer {
    /// Replaces the last sealed segments with one copy, if all of their entries read and there is
    /// room. The writer must not truncate meanwhile.
    pub fn join(&self) -> Result<()> {
        let (log, mut bytes, mut joined) = (&self.0, 0, Vec::new());
        let whole_from = log.gaps().last().map_or(0, |gap| gap.end).max(log.span().start);
        for segment in log.catalog.lock().sealed().iter().rev() {
            bytes += segment.bytes;
            if bytes > JOINED_BYTES_MAX || segment.name.first < whole_from {
                break;
            }
            joined.push(*segment);
        }
        let [_, .., earliest] = &joined[..] else { return Ok(()) };
        let (first, end) = (earliest.name.first, joined.iter().map(|it| it.end).fold(0, u64::max));
        let intact = |found| match found {
            Found::Intact(_, payload) => Some(vec![payload]),
            Found::Damaged(_) | Found::Unreadable(_) => None,
        };
        let found = log.salvage(first..end, usize::MAX)?;
        let entries = Vec::from_iter(found.into_iter().map_while(intact));
        if first + (entries.len() as u64) < end {
            return Ok(());
        }
        match write_copy(log, first, &entries) {
            Err(Error::Full) => return Ok(()),
            result => result?,
        }
        let replaced =
            log.catalog.lock().extract(end, |it| joined.iter().any(|old| old.name == it.name));
        replaced.iter().try_for_each(|it| unless_missing(log.disk.remove(&it.name.to_string())))?;
        // One that came back after a truncation had passed it over would undo that.
        Ok(log.disk.sync_names()?)
    }
}
