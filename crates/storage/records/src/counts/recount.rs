//! Works out a [`Bucket`] from its rows. That builds the counts, splits a bucket and checks one.

use bytes::Bytes;
use store::{Error, KEY_WORK, Meter, Metered, View};

use super::buckets::Bucket;
use super::timeline::Timeline;
use crate::rows::{Counters, Latest};

/// A key is followed back through this many creations and deletes.
const CHANGES_OF_A_KEY_MAX: usize = 32;
/// Deleted keys take lookups. A bucket ends early once it has taken this much for each row that it may
/// have, so that neither this step nor a later scan of it takes long.
const WORK_PER_ROW_MAX: u64 = 6 * KEY_WORK;
/// Enough for a few rows beside the start of the scan.
const WORK_MIN: u64 = 256 * KEY_WORK;

pub struct Recount {
    pub bucket: Bucket,
    /// The first key that it left out, if it did not reach the end.
    pub cut: Option<Bytes>,
    /// Of the view.
    pub revision: i64,
    pub work: u64,
}

/// Takes at most `rows_max` rows.
pub fn recount(
    view: &impl View,
    from: &[u8],
    to: Option<&[u8]>,
    rows_max: usize,
) -> Result<Recount, Error> {
    let meter = &Meter::new(usize::MAX, None);
    let view = &Metered { view, meter };
    let Counters { revision, compacted, .. } = Counters::load(view)?;
    let (mut since, mut count, mut changes) = (compacted.max(0), 0, Vec::new());
    let (mut rows, mut cut) = (0, None);
    for found in Latest::between(view, from, to) {
        let (key, latest) = found?;
        if rows == rows_max
            || rows > 0 && meter.spent() > WORK_MIN + rows_max as u64 * WORK_PER_ROW_MAX
        {
            cut = Some(Bytes::copy_from_slice(&key));
            break;
        }
        rows += 1;
        count += i64::from(latest.facts.is_some());
        since = trace(view, &latest, since, &mut changes)?;
    }
    changes.retain(|&(revision, _)| revision > since);
    changes.sort_unstable();
    count -= changes.iter().map(|(_, gain)| gain).sum::<i64>();
    let bucket = Bucket { rows, timeline: Some(Timeline::new(since, count, changes)) };
    Ok(Recount { bucket, cut, revision, work: meter.spent() })
}

/// Adds the key's creations and deletes after `since`, newest first. Returns the revision after which
/// it has added them all, which is later than `since` if there are too many.
fn trace(
    view: &impl View,
    latest: &Latest,
    since: i64,
    changes: &mut Vec<(i64, i64)>,
) -> Result<i64, Error> {
    // Whether it existed at `revision`, and from when on that was so.
    let state_at = |revision| {
        Ok::<_, Error>(match latest.version_at(view, revision)? {
            Some((_, Some(facts))) => (1, facts.create_revision),
            Some((stamp, None)) => (0, stamp.revision),
            None => (0, 0),
        })
    };
    let (mut exists, mut from) = state_at(i64::MAX)?;
    for _ in 0..CHANGES_OF_A_KEY_MAX {
        if from <= since {
            break;
        }
        let before = state_at(from - 1)?;
        changes.push((from, exists - before.0));
        (exists, from) = before;
    }
    Ok(since.max(from))
}
