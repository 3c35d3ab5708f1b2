//! A [`Timeline`] says how many records some span of keys had at each revision.
//!
//! It lists the revisions at which one was created or deleted, in one to three bytes each.

use itertools::Itertools;

/// A search decodes up to this many changes.
const CHANGES_BETWEEN_MARKS: usize = 64;

#[derive(Clone)]
pub struct Timeline {
    /// Nothing is known of the revisions before this.
    since: i64,
    first: Point,
    last: Point,
    /// For each change: its distance from the one before, times two, plus one for a delete.
    changes: Vec<u8>,
    /// After each [`CHANGES_BETWEEN_MARKS`] changes.
    marks: Vec<Point>,
    len: usize,
}

/// The state after the changes before `offset`. The next change may be of the same revision.
#[derive(Clone, Copy)]
struct Point {
    revision: i64,
    count: i32,
    offset: u32,
}

impl Timeline {
    /// `changes` are revisions after `since`, ascending, each with the records that it gained.
    pub fn new(since: i64, count: i64, changes: impl IntoIterator<Item = (i64, i64)>) -> Self {
        let first = Point { revision: since, count: count as i32, offset: 0 };
        let mut timeline =
            Self { since, first, last: first, changes: Vec::new(), marks: Vec::new(), len: 0 };
        changes.into_iter().for_each(|(revision, gain)| timeline.push(revision, gain));
        timeline
    }

    pub fn since(&self) -> i64 {
        self.since
    }

    /// `revision` must not be before that of the last change.
    pub fn push(&mut self, revision: i64, gain: i64) {
        for _ in 0..gain.abs() {
            // Doubling would waste a third of the memory.
            if self.changes.capacity() < self.changes.len() + 10 {
                self.changes.reserve_exact(32 + self.changes.len() / 8);
            }
            let code = (revision - self.last.revision).cast_unsigned() << 1 | u64::from(gain < 0);
            postcard::to_io(&code, &mut self.changes).expect("a Vec has room");
            let (count, offset) =
                (self.last.count + gain.signum() as i32, self.changes.len() as u32);
            self.last = Point { revision, count, offset };
            self.len += 1;
            if self.len.is_multiple_of(CHANGES_BETWEEN_MARKS) {
                self.marks.push(self.last);
            }
        }
    }

    pub fn count_at(&self, revision: i64) -> Option<i64> {
        self.point_at(revision).map(|(_, count)| count)
    }

    /// The count at `revision`, and the revision since which it has not changed.
    pub fn point_at(&self, revision: i64) -> Option<(i64, i64)> {
        let point = if revision >= self.last.revision.max(self.since) {
            self.last
        } else {
            let mark = self.mark_at(revision)?;
            self.points_after(mark).take_while(|it| it.revision <= revision).last().unwrap_or(mark)
        };
        Some((point.revision.max(self.since), point.count.into()))
    }

    /// Frees most of what only the revisions before `revision` need.
    pub fn forget_before(&mut self, revision: i64) {
        if revision >= self.last.revision {
            *self = Self::new(self.last.revision.max(self.since), self.last.count.into(), []);
        } else {
            self.drop_marks(self.marks.partition_point(|mark| mark.revision <= revision));
        }
    }

    /// For a span whose bounds have moved, and whose earlier counts are no longer its own.
    pub fn void_before(&mut self, revision: i64) {
        self.since = self.since.max(revision);
    }

    /// Forgets the older half of the changes if there are too many.
    pub fn limit_to(&mut self, changes_max: usize) {
        if self.len > changes_max {
            self.drop_marks(self.marks.len() / 2);
        }
    }

    /// This one plus `sign` times `other`, for the revisions that both know.
    pub fn plus(&self, sign: i64, other: &Self) -> Self {
        let since = self.since().max(other.since());
        let count = |timeline: &Self| timeline.count_at(since).expect("it is known");
        let theirs = other.changes_after(since).map(|(revision, gain)| (revision, sign * gain));
        let changes = self.changes_after(since).merge_by(theirs, |a, b| a.0 <= b.0);
        let net =
            changes.coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) });
        Self::new(since, count(self) + sign * count(other), net)
    }

    fn changes_after(&self, revision: i64) -> impl Iterator<Item = (i64, i64)> {
        let mark = self.mark_at(revision).expect("it is known");
        let pairs = std::iter::once(mark).chain(self.points_after(mark)).tuple_windows();
        let changes = pairs.map(|(before, it)| (it.revision, i64::from(it.count - before.count)));
        changes.skip_while(move |change| change.0 <= revision)
    }

    fn mark_at(&self, revision: i64) -> Option<Point> {
        let passed = &self.marks[..self.marks.partition_point(|mark| mark.revision <= revision)];
        (revision >= self.since()).then(|| *passed.last().unwrap_or(&self.first))
    }

    fn points_after(&self, mut point: Point) -> impl Iterator<Item = Point> {
        std::iter::from_fn(move || {
            let unread = &self.changes[point.offset as usize..];
            let (code, rest) = postcard::take_from_bytes::<u64>(unread).ok()?;
            point.revision += (code >> 1).cast_signed();
            point.count += 1 - 2 * (code & 1) as i32;
            point.offset = (self.changes.len() - rest.len()) as u32;
            Some(point)
        })
    }

    /// Makes the last of the first `marks` the start.
    fn drop_marks(&mut self, marks: usize) {
        let Some(first) = self.marks.drain(..marks).next_back() else { return };
        self.changes = self.changes[first.offset as usize..].to_vec();
        (self.first, self.since) = (first, self.since.max(first.revision));
        for point in self.marks.iter_mut().chain([&mut self.first, &mut self.last]) {
            point.offset -= first.offset;
        }
        self.len -= marks * CHANGES_BETWEEN_MARKS;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn sums_differences_and_what_is_left_after_forgetting_match_a_plain_list() {
        for seed in 0..20 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut draw = || {
                let changes = (0..400).map(|_| (rng.random_range(1..300), rng.random_range(-2..3)));
                changes.sorted().collect_vec()
            };
            let (a, b) = (draw(), draw());
            let count = |changes: &[(i64, i64)], revision| {
                1000 + changes.iter().filter(|it| it.0 <= revision).map(|it| it.1).sum::<i64>()
            };
            let [mut first, mut second] = [&a, &b].map(|it| Timeline::new(0, 1000, it.clone()));
            first.forget_before(15 * seed as i64);
            second.limit_to(seed as usize * 50);
            assert!(first.since() <= 15 * seed as i64 && second.since() < 200);
            let (sum, difference) = (first.plus(1, &second), first.plus(-1, &second));
            for revision in 0..310 {
                let (a, b) = (count(&a, revision), count(&b, revision));
                let is_known = revision >= first.since().max(second.since());
                assert_eq!(first.count_at(revision), (revision >= first.since()).then_some(a));
                assert_eq!(sum.count_at(revision), is_known.then_some(a + b));
                assert_eq!(difference.count_at(revision), is_known.then_some(a - b));
            }
        }
    }
}
