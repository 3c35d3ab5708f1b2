//! A [`Counter`] answers for one request how many records a range has at one revision, and where.
//!
//! It scans whatever the [`Counts`] do not know, so they only ever save time. They are shared, and an
//! erasure may have got further in them than in the view, or the other way round. So each look at
//! them checks, under their lock, that both [agree](Queue::agrees_with) on the revision in question.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::MutexGuard;
use store::{Error, KEY_WORK, View};

use super::buckets::{BUCKETS_AT_ONCE, Buckets, Stretch, ends_by};
use super::{Counts, Uncounted};
use crate::erasure::Queue;
use crate::rows::{Counters, Latest, successor};

/// Adding a bucket costs about this much at the newest revision, and a key's work at a past one.
const BUCKET_WORK: u64 = KEY_WORK / 32;

pub struct Counter<'a, V> {
    view: &'a V,
    counters: &'a Counters,
    revision: i64,
    uncounted: Option<&'a Uncounted>,
}

/// The counts, as one view may use them at one revision.
struct Usable<'a> {
    counts: &'a Counts,
    /// The view's.
    erasures: Queue,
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
    /// The keys that were written after the counts' revision, once a bucket has been passed over.
    uncounted: Option<BTreeSet<Bytes>>,
}

impl<'a, V: View> Counter<'a, V> {
    /// `revision` must be one that `view` can show.
    pub fn new(view: &'a V, counters: &'a Counters, revision: i64) -> Self {
        Self { view, counters, revision, uncounted: None }
    }

    /// For one of a request's many ranges.
    pub fn sharing(self, uncounted: &'a Uncounted) -> Self {
        Self { uncounted: Some(uncounted), ..self }
    }

    pub fn count(&self, from: Bytes, to: Option<&[u8]>) -> Result<i64, Error> {
        let Some(counts) = &self.counts()? else { return self.scan(&from, to, self.revision) };
        let committed = counts.revision;
        // A range that covers no whole bucket needs no counts, and so no correction either.
        let mut last = self.stretch(counts, (&from, to), |_| true)?;
        if let Stretch { count: None, end: Some(fence), .. } = &last
            && ends_by(Some(fence), to)
        {
            last = self.stretch(counts, (fence, to), |_| true)?;
        }
        if last.count.is_none() && !ends_by(last.end.as_ref(), to) {
            return self.scan(&from, to, self.revision);
        }
        let mut count = self.gains_after(committed, &from, to)?.iter().map(|it| it.1).sum();
        let mut next = Some(from);
        while let Some(from) = next.filter(|from| to.is_none_or(|to| **from < *to)) {
            let Stretch { end, count: known, .. } = self.stretch(counts, (&from, to), |_| true)?;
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
        let Some(counts) = self.counts()? else { return Ok(from.clone()) };
        let committed = counts.revision;
        let mut wanted = i64::try_from(wanted).unwrap_or(i64::MAX);
        let (mut end, mut is_corrected) = (to.map(Bytes::copy_from_slice), false);
        loop {
            let reach = |buckets: &Buckets| buckets.reach_back(end.as_deref(), committed, wanted);
            let (fence, records) = counts.read(reach);
            if fence <= from {
                return Ok(from.clone());
            }
            if !std::mem::replace(&mut is_corrected, true) {
                let gains = self.gains_after(committed, from, to)?;
                wanted = wanted.saturating_add(gains.iter().filter(|it| it.1 < 0).count() as i64);
            }
            wanted -= records;
            if wanted <= 0 {
                return Ok(fence);
            }
            self.charge(BUCKETS_AT_ONCE)?;
            end = Some(fence);
        }
    }

    /// A key before which the range has no record. None if it has none at all.
    pub fn skip_empty(&self, from: Bytes, to: Option<&[u8]>) -> Result<Option<Bytes>, Error> {
        Ok(self.occupied(from, to, &mut None)?.map(|(first, _)| first))
    }

    pub fn rows(&'a self, from: Bytes, to: Option<&'a [u8]>) -> Rows<'a, V> {
        Rows { counter: self, to, scan: None, rest: Some(from), uncounted: None }
    }

    /// A transaction is ahead of them by what is not yet committed.
    fn counts(&self) -> Result<Option<Usable<'a>>, Error> {
        let Some(counts) = Counts::of(self.view) else { return Ok(None) };
        let (erasures, state) = (Queue::load(self.view)?, counts.state.lock());
        let Some(committed) = state.revision.min(Some(self.revision)) else { return Ok(None) };
        let has_later_versions = committed >= self.counters.compacted
            && erasures.agrees_with(&state.erasures, committed);
        Ok(has_later_versions.then_some(Usable { counts, erasures, revision: committed }))
    }

    /// Of each version in the range that is newer than `committed`, with its key.
    fn gains_after(
        &self,
        committed: i64,
        from: &Bytes,
        to: Option<&[u8]>,
    ) -> Result<Vec<(Bytes, i64)>, Error> {
        let revisions = committed + 1..=self.revision;
        self.uncounted.unwrap_or(&Uncounted::default()).gains(self.view, revisions, from, to)
    }

    /// The next keys from `from` on that may have records, with an end if that is before `to`.
    fn occupied(
        &self,
        from: Bytes,
        to: Option<&[u8]>,
        uncounted: &mut Option<BTreeSet<Bytes>>,
    ) -> Result<Option<(Bytes, Option<Bytes>)>, Error> {
        let Some(counts) = &self.counts()? else { return Ok(Some((from, None))) };
        let counted = self.counted_as_occupied(counts, from.clone(), to)?;
        let is_passed_over = |key: &Bytes| counted.as_ref().is_none_or(|(start, _)| key < start);
        if uncounted.is_none() && is_passed_over(&from) {
            let gains = self.gains_after(counts.revision, &from, to)?;
            *uncounted = Some(gains.into_iter().map(|(key, _)| key).collect());
        }
        let next = uncounted.as_ref().and_then(|keys| keys.range(from..).next());
        let next = next.filter(|key| is_passed_over(key));
        Ok(next.map(|key| (key.clone(), Some(successor(key)))).or(counted))
    }

    fn counted_as_occupied(
        &self,
        counts: &Usable,
        mut from: Bytes,
        to: Option<&[u8]>,
    ) -> Result<Option<(Bytes, Option<Bytes>)>, Error> {
        while to.is_none_or(|to| *from < *to) {
            match self.stretch(counts, (&from, to), |count| count == 0)? {
                Stretch { count: None, .. } => {
                    let end = counts.read(|it| it.scan_end((&from, to), counts.revision));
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
        counts: &Usable,
        range: (&[u8], Option<&[u8]>),
        is_wanted: impl Fn(i64) -> bool,
    ) -> Result<Stretch, Error> {
        let stretch = counts.read(|buckets| buckets.stretch(range, counts.revision, is_wanted));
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
            let rest = self
                .rest
                .take()
                .map(|from| self.counter.occupied(from, self.to, &mut self.uncounted));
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

impl Usable<'_> {
    /// Hands the lock to the applier if that waits, although the caller may want it again at once.
    fn read<T>(&self, read: impl FnOnce(&Buckets) -> T) -> T {
        let state = self.counts.state.lock();
        let result = match self.erasures.agrees_with(&state.erasures, self.revision) {
            true => read(&state.buckets),
            false => read(&Buckets::unknown()),
        };
        MutexGuard::unlock_fair(state);
        result
    }
}
