//! A [`Counter`] answers for one request how many records a range has at one revision, and where.
//!
//! It scans whatever the [`Counts`] do not know, so they only ever save time.

use bytes::Bytes;
use parking_lot::MutexGuard;
use store::{Error, KEY_WORK, View};

use super::Counts;
use super::buckets::{BUCKETS_AT_ONCE, Buckets, Stretch, ends_by};
use crate::rows::{Counters, Latest, Stamp, Version};

/// Adding a bucket costs about this much at the newest revision, and a key's work at a past one.
const BUCKET_WORK: u64 = KEY_WORK / 32;

pub struct Counter<'a, V> {
    view: &'a V,
    counters: &'a Counters,
    revision: i64,
}

type Scan<'a> = Box<dyn Iterator<Item = Result<(Bytes, Latest), Error>> + 'a>;

/// The rows of a range, less those of the buckets that have no record at the revision.
pub struct Rows<'a, V> {
    counter: &'a Counter<'a, V>,
    to: Option<&'a [u8]>,
    scan: Option<Scan<'a>>,
    /// Where the next scan begins.
    rest: Option<Bytes>,
}

impl<'a, V: View> Counter<'a, V> {
    /// `revision` must be one that `view` can show.
    pub fn new(view: &'a V, counters: &'a Counters, revision: i64) -> Self {
        Self { view, counters, revision }
    }

    pub fn count(&self, from: Bytes, to: Option<&[u8]>) -> Result<i64, Error> {
        let Some((counts, committed)) = self.counts() else {
            return self.scan(&from, to, self.revision);
        };
        // A range that covers no whole bucket needs no counts, and so no correction either.
        let mut last = self.stretch(counts, (&from, to), committed, |_| true)?;
        if let Stretch { count: None, end: Some(fence), .. } = &last
            && ends_by(Some(fence), to)
        {
            last = self.stretch(counts, (fence, to), committed, |_| true)?;
        }
        if last.count.is_none() && !ends_by(last.end.as_ref(), to) {
            return self.scan(&from, to, self.revision);
        }
        let mut count = self.gains_after(committed, &from, to)?.iter().sum();
        let mut next = Some(from);
        while let Some(from) = next.filter(|from| to.is_none_or(|to| **from < *to)) {
            let Stretch { end, count: known, .. } =
                self.stretch(counts, (&from, to), committed, |_| true)?;
            let scan_to = if ends_by(end.as_ref(), to) { end.as_deref() } else { to };
            count += known.map_or_else(|| self.scan(&from, scan_to, committed), Ok)?;
            next = end;
        }
        Ok(count)
    }

    /// A key from which the range has at least `wanted` records left, or else its start.
    pub fn start_of_last(
        &self,
        wanted: usize,
        from: &Bytes,
        to: Option<&[u8]>,
    ) -> Result<Bytes, Error> {
        let Some((counts, committed)) = self.counts() else { return Ok(from.clone()) };
        let mut wanted = i64::try_from(wanted).unwrap_or(i64::MAX);
        let (mut end, mut is_corrected) = (to.map(Bytes::copy_from_slice), false);
        loop {
            let reach = |buckets: &Buckets| buckets.reach_back(end.as_deref(), committed, wanted);
            let (fence, records) = with_buckets(counts, reach);
            if fence <= from {
                return Ok(from.clone());
            }
            if !std::mem::replace(&mut is_corrected, true) {
                let gains = self.gains_after(committed, from, to)?;
                wanted = wanted.saturating_add(gains.iter().filter(|&&it| it < 0).count() as i64);
            }
            wanted -= records;
            if wanted <= 0 {
                return Ok(fence);
            }
            self.charge(BUCKETS_AT_ONCE)?;
            end = Some(fence);
        }
    }

    pub fn rows(&'a self, from: Bytes, to: Option<&'a [u8]>) -> Rows<'a, V> {
        Rows { counter: self, to, scan: None, rest: Some(from) }
    }

    /// With the revision to ask them about. A transaction is ahead of them by what is not yet committed.
    fn counts(&self) -> Option<(&'a Counts, i64)> {
        let counts = Counts::of(self.view)?;
        let committed = counts.revision(self.view)?.min(self.revision);
        (committed >= self.counters.compacted).then_some((counts, committed))
    }

    /// Of each version in the range that is newer than `committed`.
    fn gains_after(
        &self,
        committed: i64,
        from: &[u8],
        to: Option<&[u8]>,
    ) -> Result<Vec<i64>, Error> {
        let mut gains = Vec::new();
        if committed < self.revision {
            for found in Version::scan(self.view, Stamp { revision: committed + 1, change: 0 }) {
                let (stamp, _, version) = found?;
                if stamp.revision > self.revision {
                    break;
                }
                if *version.key >= *from && to.is_none_or(|to| *version.key < *to) {
                    gains.push(version.gain());
                }
            }
        }
        Ok(gains)
    }

    /// The next keys from `from` on that may have records, with an end if that is before `to`.
    fn occupied(
        &self,
        mut from: Bytes,
        to: Option<&[u8]>,
    ) -> Result<Option<(Bytes, Option<Bytes>)>, Error> {
        let Some((counts, _)) = self.counts().filter(|it| it.1 == self.revision) else {
            return Ok(Some((from, None)));
        };
        while to.is_none_or(|to| *from < *to) {
            match self.stretch(counts, (&from, to), self.revision, |count| count == 0)? {
                Stretch { count: None, .. } => {
                    let end = with_buckets(counts, |it| it.scan_end((&from, to), self.revision));
                    return Ok(Some((from, end)));
                }
                Stretch { end: None, .. } => break,
                Stretch { end: Some(end), .. } => from = end,
            }
        }
        Ok(None)
    }

    fn stretch(
        &self,
        counts: &Counts,
        range: (&[u8], Option<&[u8]>),
        revision: i64,
        is_wanted: impl Fn(i64) -> bool,
    ) -> Result<Stretch, Error> {
        let stretch = with_buckets(counts, |buckets| buckets.stretch(range, revision, is_wanted));
        self.charge(stretch.buckets).map(|()| stretch)
    }

    fn charge(&self, buckets: usize) -> Result<(), Error> {
        let each = if self.revision == self.counters.revision { BUCKET_WORK } else { KEY_WORK };
        self.view.charge(buckets as u64 * each)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>, revision: i64) -> Result<i64, Error> {
        let rows = Latest::between(self.view, from, to);
        rows.map(|found| Ok(i64::from(found?.1.exists_at(self.view, revision)?))).sum()
    }
}

impl<V: View> Rows<'_, V> {
    pub fn next(&mut self) -> Result<Option<(Bytes, Latest)>, Error> {
        loop {
            if let Some(found) = self.scan.as_mut().and_then(Iterator::next) {
                return found.map(Some);
            }
            let rest = self.rest.take().map(|from| self.counter.occupied(from, self.to));
            let Some((from, end)) = rest.transpose()?.flatten() else { return Ok(None) };
            self.scan = Some(Box::new(Latest::between(
                self.counter.view,
                &from,
                end.as_deref().or(self.to),
            )));
            self.rest = end;
        }
    }
}

/// Hands the lock to the applier if that waits, although the caller may want it again at once.
fn with_buckets<T>(counts: &Counts, read: impl FnOnce(&Buckets) -> T) -> T {
    let state = counts.state.lock();
    let result = read(&state.buckets);
    MutexGuard::unlock_fair(state);
    result
}
