//! [`Buckets`] divide the keys at fences, hundreds or thousands of rows apart, and keep a [`Timeline`] of each part.
//!
//! The applier only adds changes. Fences move on the maintainer's thread alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;

use super::timeline::Timeline;

/// A timeline holds this many changes for each row that a bucket may have. More come only from keys that
/// are created and deleted over and over, and then the bucket is scanned for its older revisions.
const CHANGES_PER_ROW_MAX: usize = 4;
const BUCKETS_PER_SCAN: usize = 16;
const BUCKETS_PER_ROW: usize = 5;
const ROWS_MAX_AT_FIRST: usize = 512;
/// The applier waits while so many buckets are added up: a tenth of a millisecond at most.
pub const BUCKETS_AT_ONCE: usize = 256;

pub struct Buckets {
    /// By the least key that each may hold. The first fence is empty, and any other is a key with a row, or the
    /// least key after one.
    by_fence: BTreeMap<Bytes, Bucket>,
    rows_limit: usize,
    /// The fences of buckets that are too large, or lack counts that their rows could give.
    due: BTreeSet<Bytes>,
    /// Fences whose rows are gone. They are to be moved.
    stale: BTreeSet<Bytes>,
}

#[derive(Clone, Default)]
pub struct Bucket {
    /// Deleted keys that have history included. An estimate, which only says when to split.
    pub rows: usize,
    /// None until it has been counted.
    pub timeline: Option<Timeline>,
}

#[derive(Clone, Copy)]
pub enum Change {
    /// A record was created or deleted.
    Record {
        revision: i64,
        gain: i64,
        adds_row: bool,
    },
    RowGone,
    /// Records have been erased from the revisions before this one.
    VoidBefore(i64),
}

/// What is known of the keys from some key up to `end`, which is None after the last bucket.
pub struct Stretch {
    pub end: Option<Bytes>,
    /// None if they must be scanned.
    pub count: Option<i64>,
    pub buckets: usize,
}

/// A fence, its bucket's rows, its count and the revision since which that has held.
pub type Saved<'a> = (&'a [u8], usize, Option<(i64, i64)>);

impl Buckets {
    pub fn new(rows_limit: usize, saved: &[Saved]) -> Self {
        let (by_fence, due, stale) = Default::default();
        let mut buckets = Self { by_fence, rows_limit, due, stale };
        if saved.is_empty() {
            buckets.insert(Bytes::new(), Bucket::default());
        }
        for &(fence, rows, point) in saved {
            let timeline = point.map(|(since, count)| Timeline::new(since, count, []));
            buckets.due.extend(timeline.is_none().then(|| Bytes::copy_from_slice(fence)));
            buckets.by_fence.insert(Bytes::copy_from_slice(fence), Bucket { rows, timeline });
        }
        buckets
    }

    /// One bucket that has not been counted.
    pub fn unknown() -> Self {
        Self::new(usize::MAX, &[])
    }

    /// The most rows in a bucket. A count scans two buckets and adds up the others, so it is cheapest
    /// if this grows with their number. It reaches 8,192 at some 200 million keys.
    pub fn rows_max(&self) -> usize {
        self.rows_max_among(self.by_fence.len())
    }

    /// Some buckets from the fence `from` on, as they stood at `revision`, and the fence after them.
    pub fn save(&self, from: &[u8], revision: i64, to: &mut Vec<u8>) -> Option<Bytes> {
        let mut buckets = self.by_fence.range::<[u8], _>((Included(from), Unbounded));
        for (fence, bucket) in buckets.by_ref().take(BUCKETS_AT_ONCE) {
            let point = bucket.timeline.as_ref().and_then(|it| it.point_at(revision));
            let saved: Saved = (fence, bucket.rows, point);
            postcard::to_io(&saved, &mut *to).expect("a Vec has room");
        }
        buckets.next().map(|(fence, _)| fence.clone())
    }

    pub fn apply(&mut self, key: &[u8], change: Change) {
        let rows_max = self.rows_max();
        let mut up_to_key = self.by_fence.range_mut::<[u8], _>((Unbounded, Included(key)));
        let (fence, bucket) = up_to_key.next_back().expect("the first fence is empty");
        bucket.apply(change, rows_max);
        match change {
            Change::RowGone => self.note_gone(key),
            Change::Record { adds_row: true, .. }
                if bucket.rows > rows_max && !self.due.contains(fence) =>
            {
                self.due.insert(fence.clone());
            }
            _ => {}
        }
    }

    /// Adds up whole buckets from `from` on, no further than `to`, while `is_wanted` takes their counts.
    pub fn stretch(
        &self,
        (from, to): (&[u8], Option<&[u8]>),
        revision: i64,
        is_wanted: impl Fn(i64) -> bool,
    ) -> Stretch {
        let (first_fence, mut bucket) = self.holding(from);
        let mut later = self.by_fence.range::<[u8], _>((Excluded(from), Unbounded));
        let (mut sum, mut summed_to, mut buckets) = (0, None, 0);
        loop {
            let next = later.next();
            let end = next.map(|(fence, _)| fence);
            let is_whole = (buckets > 0 || first_fence == from) && ends_by(end, to);
            let count =
                bucket.count_at(revision).filter(|&it| (is_whole || it == 0) && is_wanted(it));
            match count {
                None if buckets == 0 => return Stretch { end: end.cloned(), count, buckets: 1 },
                None => break,
                Some(count) => (sum, summed_to, buckets) = (sum + count, end, buckets + 1),
            }
            match next {
                Some((_, next)) if buckets < BUCKETS_AT_ONCE && ends_by(end, to) => bucket = next,
                _ => break,
            }
        }
        Stretch { end: summed_to.cloned(), count: Some(sum), buckets }
    }

    /// Where a scan from `from` should stop: at the next bucket that is empty, or after some that are not.
    pub fn scan_end(&self, (from, to): (&[u8], Option<&[u8]>), revision: i64) -> Option<Bytes> {
        let later = self.by_fence.range::<[u8], _>((Excluded(from), Unbounded));
        let mut within =
            later.take_while(|(fence, _)| to.is_none_or(|to| ***fence < *to)).enumerate();
        let stops = |(passed, (_, bucket)): &(usize, (&Bytes, &Bucket))| {
            *passed == BUCKETS_PER_SCAN || bucket.count_at(revision) == Some(0)
        };
        within.find(stops).map(|(_, (fence, _))| fence.clone())
    }

    /// Goes back from `to` over some buckets, until they are known to hold `wanted` records. Returns
    /// the fence that it reached, and how many records at least lie between that and `to`.
    pub fn reach_back(&self, to: Option<&[u8]>, revision: i64, wanted: i64) -> (Bytes, i64) {
        let earlier = self.by_fence.range::<[u8], _>((Unbounded, to.map_or(Unbounded, Excluded)));
        let mut is_whole = to.is_none_or(|to| self.by_fence.contains_key(to));
        let (mut reached, mut sum) = (None, 0);
        for (fence, bucket) in earlier.rev().take(BUCKETS_AT_ONCE) {
            sum += bucket.count_at(revision).filter(|_| is_whole).unwrap_or(0);
            (reached, is_whole) = (Some(fence), true);
            if sum >= wanted {
                break;
            }
        }
        (reached.cloned().unwrap_or_default(), sum)
    }

    pub fn has_work(&self) -> bool {
        !(self.due.is_empty() && self.stale.is_empty())
    }

    pub fn due(&self) -> impl Iterator<Item = &Bytes> {
        self.due.iter()
    }

    /// The fence of the bucket that holds `key`, that bucket, and the next fence.
    pub fn around(&self, key: &[u8]) -> (Bytes, &Bucket, Option<Bytes>) {
        let (fence, bucket) = self.holding(key);
        let next = self.by_fence.range::<[u8], _>((Excluded(key), Unbounded)).next();
        (fence.clone(), bucket, next.map(|(fence, _)| fence.clone()))
    }

    /// Of the buckets that may hold a key of the range.
    pub fn fences_over(&self, from: &[u8], to: Option<&[u8]>) -> impl Iterator<Item = Bytes> {
        let fences = self.by_fence.range(self.holding(from).0.clone()..).map(|(fence, _)| fence);
        fences.take_while(move |fence| to.is_none_or(|to| ***fence < *to)).cloned()
    }

    /// Puts the `counted` buckets in place of the one at their first fence, or of its keys below `cut`.
    /// Returns false if that had a count at `revision` which they contradict.
    pub fn replace(
        &mut self,
        counted: Vec<(Bytes, Bucket)>,
        cut: Option<Bytes>,
        revision: i64,
    ) -> bool {
        let (old, parts) = (self.remove(&counted[0].0), || counted.iter().map(|(_, it)| it));
        let count: Option<i64> = parts().map(|it| it.count_at(revision)).sum();
        let agrees = cut.is_some() || old.count_at(revision).zip(count).is_none_or(|(a, b)| a == b);
        if let Some(cut) = cut {
            let timelines = || parts().map(|it| it.timeline.as_ref().expect("it was counted"));
            let timeline = old.timeline.map(|old| {
                if timelines().any(|counted| old.since() > counted.since()) {
                    self.due.insert(cut.clone());
                }
                let none = Timeline::new(old.since(), 0, []);
                old.plus(-1, &timelines().fold(none, |sum, it| sum.plus(1, it)))
            });
            let rows = old.rows.saturating_sub(parts().map(|it| it.rows).sum());
            self.insert(cut, Bucket { rows, timeline });
        }
        counted.into_iter().for_each(|(fence, bucket)| self.insert(fence, bucket));
        agrees
    }

    /// A fence that was made from this key is stale now.
    pub fn note_gone(&mut self, key: &[u8]) {
        let near = self.by_fence.range::<[u8], _>((Included(key), Unbounded)).take(2);
        let is_its = |fence: &&Bytes| matches!(fence.strip_prefix(key), Some([] | [0]));
        self.stale.extend(near.map(|(fence, _)| fence).filter(is_its).cloned());
    }

    pub fn take_stale(&mut self) -> BTreeSet<Bytes> {
        std::mem::take(&mut self.stale)
    }

    /// The bucket that ends at `fence`, with its own fence. None if there is no such fence any more.
    pub fn before(&self, fence: &[u8]) -> Option<(Bytes, &Bucket)> {
        let (from, bucket) =
            self.by_fence.range::<[u8], _>((Unbounded, Excluded(fence))).next_back()?;
        self.by_fence.contains_key(fence).then(|| (from.clone(), bucket))
    }

    /// No key between the two places may have had a record at `since` or later.
    pub fn move_fence(&mut self, fence: &[u8], place: Bytes, since: i64) {
        self.due.extend(self.due.contains(fence).then(|| place.clone()));
        let mut later = self.by_fence.remove(fence).expect("only the caller moves fences");
        let mut earlier = self.by_fence.range_mut::<[u8], _>((Unbounded, Excluded(fence)));
        let (_, earlier) = earlier.next_back().expect("the first fence stays");
        let timelines = earlier.timeline.iter_mut().chain(&mut later.timeline);
        timelines.for_each(|timeline| timeline.void_before(since));
        if place != fence {
            self.due.remove(fence);
        }
        self.by_fence.insert(place, later);
    }

    /// Joins its two buckets.
    pub fn remove_fence(&mut self, stale: &[u8]) {
        let is_due = self.due.contains(stale);
        let (later, fence) = (self.remove(stale), self.holding(stale).0.clone());
        let earlier = self.by_fence.remove(&fence).expect("it holds the key");
        let timeline = earlier.timeline.zip(later.timeline).map(|(a, b)| a.plus(1, &b));
        self.due.extend(is_due.then(|| fence.clone()));
        self.insert(fence, Bucket { rows: earlier.rows + later.rows, timeline });
    }

    /// Has some buckets from `from` on forget the revisions before `revision`. Returns where to go on.
    pub fn forget_before(&mut self, revision: i64, from: &[u8]) -> Bytes {
        let mut buckets = self.by_fence.range_mut::<[u8], _>((Included(from), Unbounded));
        let timelines = buckets.by_ref().take(BUCKETS_AT_ONCE).flat_map(|(_, it)| &mut it.timeline);
        timelines.for_each(|timeline| timeline.forget_before(revision));
        buckets.next().map(|(fence, _)| fence.clone()).unwrap_or_default()
    }

    fn holding(&self, key: &[u8]) -> (&Bytes, &Bucket) {
        let mut up_to_key = self.by_fence.range::<[u8], _>((Unbounded, Included(key)));
        up_to_key.next_back().expect("the first fence is empty")
    }

    fn rows_max_among(&self, buckets: usize) -> usize {
        (buckets / BUCKETS_PER_ROW).max(ROWS_MAX_AT_FIRST).min(self.rows_limit)
    }

    fn insert(&mut self, fence: Bytes, mut bucket: Bucket) {
        // As its recount will see it. With a lower limit it would be due for ever, and never split.
        let rows_max = self.rows_max_among(self.by_fence.len() + 1);
        if bucket.rows > rows_max || bucket.timeline.is_none() {
            self.due.insert(fence.clone());
        }
        bucket.limit_changes(rows_max);
        self.by_fence.insert(fence, bucket);
    }

    fn remove(&mut self, fence: &[u8]) -> Bucket {
        self.due.remove(fence);
        self.by_fence.remove(fence).expect("only the caller moves fences")
    }
}

impl Bucket {
    pub fn apply(&mut self, change: Change, rows_max: usize) {
        match change {
            Change::Record { revision, gain, adds_row } => {
                self.rows += usize::from(adds_row);
                self.timeline.iter_mut().for_each(|timeline| timeline.push(revision, gain));
                self.limit_changes(rows_max);
            }
            Change::RowGone => self.rows = self.rows.saturating_sub(1),
            Change::VoidBefore(revision) => {
                self.timeline.iter_mut().for_each(|it| it.void_before(revision))
            }
        }
    }

    fn limit_changes(&mut self, rows_max: usize) {
        self.timeline.iter_mut().for_each(|it| it.limit_to(CHANGES_PER_ROW_MAX * rows_max));
    }

    fn count_at(&self, revision: i64) -> Option<i64> {
        self.timeline.as_ref()?.count_at(revision)
    }
}

/// None stands for no end.
pub fn ends_by(end: Option<&Bytes>, to: Option<&[u8]>) -> bool {
    to.is_none_or(|to| end.is_some_and(|end| **end <= *to))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_that_is_just_full_is_not_due_again_after_its_recount() {
        for count in 3000..3000 + BUCKETS_PER_ROW {
            let fences = Vec::from_iter((1..count).map(usize::to_be_bytes));
            let fences = fences.iter().map(|it| &it[..]).chain([&[][..]]);
            let mut buckets =
                Buckets::new(8192, &Vec::from_iter(fences.map(|it| (it, 0, Some((0, 0))))));
            let full = Bucket { rows: buckets.rows_max(), timeline: Some(Timeline::new(0, 0, [])) };
            buckets.replace(vec![(Bytes::new(), full)], None, 0);
            assert!(!buckets.has_work(), "among {count}");
        }
    }
}
