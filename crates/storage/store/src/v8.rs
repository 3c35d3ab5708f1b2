//! What a keeper of format v8 stored differs in these ways. All are read as they are, and go away.
//!
//! | v8 | until it is gone | how it goes |
//! |---|---|---|
//! | A value lies in the clear, after its key | It is sealed whenever it is read, which gives the bytes that were dealt | The compactor rewrites each old file |
//! | A segment is in the clear | Its name says so | The maintainer copies its entries into encrypted ones |
//! | A table of the index is in the clear | The tree's manifest says so | The tree rewrites each |
//! | An index row lacks its value's key | The key is read [from the header](crate::row::Place::of_absent_key) | A leader that finds such a row begins a pass over the headers |

use std::borrow::Cow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use dealing::{Sealed, Sealer, ValueKey};

use crate::entries::Entries;
use crate::row::{Body, Row};
use crate::snapshot::State;
use crate::totals::Totals;

/// 2 TB take nine hours.
pub(crate) const CONVERSION_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

/// The slot below which the census has met rows without keys.
#[derive(Default)]
pub(crate) struct OldRows(AtomicU64);

impl OldRows {
    pub fn note(&self, row: &Row) {
        if let Body::Logged(place) = &row.body
            && place.of_absent_key().is_some()
        {
            self.0.fetch_max(place.slot.0 + 1, Relaxed);
        }
    }

    /// Whether some may be left that no pass is going to write again.
    pub fn need_pass(&self, totals: &Totals) -> bool {
        totals.pass().is_none() && totals.trim.0 < self.0.load(Relaxed)
    }
}

/// Of the files that have yet to be converted.
pub(crate) fn clear_bytes(entries: &Entries, state: &State) -> u64 {
    entries.log.clear_bytes()
        + entries.values.files.old_bytes()
        + state.checkpoint.size().clear_bytes
}

/// Seals a payload of a value file, unless it is sealed.
pub(crate) fn sealed(payload: &[u8], sealer: Sealer) -> Cow<'_, [u8]> {
    let Some((key, value)) =
        payload.split_first_chunk().filter(|_| !Sealed::is_well_formed(payload))
    else {
        return payload.into();
    };
    let mut sealed = Vec::with_capacity(sealer.sealed_bytes(value.len()));
    sealer.seal_into(&ValueKey::from_bytes(key), value, &mut sealed);
    sealed.into()
}
