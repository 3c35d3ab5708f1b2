//! Works out [`Bucket`]s from their rows. That builds the counts, splits a bucket and checks one.

use bytes::Bytes;
use itertools::Itertools;
use store::{Error, KEY_WORK, Meter, Metered, PARTS_PER_STEP, Snapshot, View, side_by_side};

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

/// A bucket that is to be counted.
pub struct Due {
    pub from: Bytes,
    pub to: Option<Bytes>,
    /// For each bucket that is made of it.
    pub rows_max: usize,
    pub is_split: bool,
}

/// Some of a bucket's keys, for one thread.
struct Part<'a> {
    of: &'a Due,
    from: Bytes,
    /// The key of a row. Without it, only one new bucket is made.
    end: Option<Bytes>,
}

pub struct Recount {
    /// With their fences, in order. There is at least one.
    pub buckets: Vec<(Bytes, Bucket)>,
    /// The first key that it left out, if it did not reach the end.
    pub cut: Option<Bytes>,
    /// Of the view.
    pub revision: i64,
    pub work: u64,
}

/// Counts each of `due`, or its first parts if it is very large.
pub fn recount(snapshot: &Snapshot, due: &[Due]) -> Result<Vec<Recount>, Error> {
    let parts_of: Vec<_> =
        due.iter().map(|it| it.parts(snapshot, PARTS_PER_STEP / due.len())).try_collect()?;
    let all = Vec::from_iter(parts_of.iter().flatten());
    let rows = |part: &&Part| part.end.as_ref().map_or(part.of.rows_max, |_| snapshot.part_rows());
    let mut counted =
        side_by_side(&all, all.iter().map(rows).sum(), |it| it.count(snapshot))?.into_iter();
    let join = |parts: &Vec<Part>| counted.by_ref().take(parts.len()).reduce(Recount::join);
    Ok(parts_of.iter().filter_map(join).collect())
}

impl Due {
    fn parts(&self, snapshot: &Snapshot, count: usize) -> Result<Vec<Part<'_>>, Error> {
        let (mut parts, mut from, to) = (Vec::new(), self.from.clone(), self.to.as_deref());
        for near in Latest::part_ends(snapshot, &from, to, if self.is_split { count } else { 0 }) {
            if near > from {
                let Some(row) = Latest::between(snapshot, &near, to).next() else { break };
                let end = Bytes::copy_from_slice(&row?.0);
                let from = std::mem::replace(&mut from, end.clone());
                parts.push(Part { of: self, from, end: Some(end) });
            }
        }
        Ok(if parts.is_empty() { vec![Part { of: self, from, end: None }] } else { parts })
    }
}

impl Part<'_> {
    fn count(&self, view: &impl View) -> Result<Recount, Error> {
        let to = self.end.as_deref().or(self.of.to.as_deref());
        let count_from = |from| count_bucket(view, from, to, self.of.rows_max);
        let mut counted = count_from(self.from.clone())?;
        while let Some(from) = counted.cut.take_if(|_| self.end.is_some()) {
            counted = counted.join(count_from(from)?);
        }
        Ok(Recount { cut: self.end.clone().or(counted.cut), ..counted })
    }
}

impl Recount {
    fn join(mut self, later: Self) -> Self {
        self.buckets.extend(later.buckets);
        Self { cut: later.cut, work: self.work + later.work, ..self }
    }
}

/// Takes at most `rows_max` rows.
fn count_bucket(
    view: &impl View,
    from: Bytes,
    to: Option<&[u8]>,
    rows_max: usize,
) -> Result<Recount, Error> {
    let meter = &Meter::new(usize::MAX, None);
    let view = &Metered { view, meter };
    let Counters { revision, compacted, .. } = Counters::load(view)?;
    let (mut since, mut count, mut changes) = (compacted.max(0), 0, Vec::new());
    let (mut rows, mut cut) = (0, None);
    for found in Latest::between(view, &from, to) {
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
    Ok(Recount { buckets: vec![(from, bucket)], cut, revision, work: meter.spent() })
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
