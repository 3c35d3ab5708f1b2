//! The versions that the [counts](super) have not followed yet, such as a transaction's own.
//!
//! They lie in the order of their writing, so a range must look through all of them. A request with
//! many ranges sorts them by key instead, and reads each version only once more.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeInclusive;

use bytes::Bytes;
use store::{Error, KEY_WORK, View};

use crate::rows::{Stamp, Version};

const SORTED_GAIN_WORK: u64 = KEY_WORK / 8;

/// For one request, in whose view versions are only ever added.
#[derive(Default)]
pub struct Uncounted {
    was_asked: Cell<bool>,
    sorted: RefCell<Option<Sorted>>,
}

/// All versions from the revision `first` on that are before `next`.
struct Sorted {
    first: i64,
    next: Stamp,
    gains: BTreeMap<(Bytes, Stamp), i64>,
}

impl Uncounted {
    /// What each version of these revisions in the range adds to the number of records, with its key.
    pub(super) fn gains(
        &self,
        view: &impl View,
        revisions: RangeInclusive<i64>,
        from: &Bytes,
        to: Option<&[u8]>,
    ) -> Result<Vec<(Bytes, i64)>, Error> {
        let mut gains = Vec::new();
        if revisions.is_empty() || to.is_some_and(|to| **from >= *to) {
            return Ok(gains);
        }
        let (first, last) = (*revisions.start(), *revisions.end());
        let start = Stamp { revision: first, change: 0 };
        if !self.was_asked.replace(true) {
            visit(view, start, last, |_, version| {
                if version.key >= *from && to.is_none_or(|to| *version.key < *to) {
                    gains.push((version.key.clone(), version.gain()));
                }
            })?;
            return Ok(gains);
        }
        let mut sorted = self.sorted.borrow_mut();
        sorted.take_if(|it| it.first > first);
        let sorted = sorted.get_or_insert(Sorted { first, next: start, gains: BTreeMap::new() });
        visit(view, sorted.next, last, |stamp, version| {
            sorted.next = Stamp { change: stamp.change + 1, ..stamp };
            sorted.gains.insert((version.key.clone(), stamp), version.gain());
        })?;
        let end =
            to.map_or(Unbounded, |to| Excluded((Bytes::copy_from_slice(to), Stamp::default())));
        for ((key, stamp), &gain) in
            sorted.gains.range((Included((from.clone(), Stamp::default())), end))
        {
            view.charge(SORTED_GAIN_WORK)?;
            if revisions.contains(&stamp.revision) {
                gains.push((key.clone(), gain));
            }
        }
        Ok(gains)
    }
}

fn visit(
    view: &impl View,
    start: Stamp,
    last_revision: i64,
    mut visit: impl FnMut(Stamp, Version),
) -> Result<(), Error> {
    for found in Version::scan(view, start) {
        let (stamp, _, version) = found?;
        if stamp.revision > last_revision {
            break;
        }
        visit(stamp, version);
    }
    Ok(())
}
