//! A [`ReadAhead`] has several jobs read consecutive slots at once, and hands their pages on in order.
//!
//! A job stops at a number of bytes, so where it will end is not known when the next must begin. Each
//! is given as many slots as the last one would have filled most of a page with. What it leaves is a
//! hole, which is read before anything beyond.

use std::collections::BTreeMap;
use std::ops::Range;

use paxos::Slot;

/// One job reads and deals about 700 MB/s.
const PAGES_MAX: usize = 4;

pub(crate) struct ReadAhead<T> {
    /// By first slot: the end, and the page unless its job is out.
    pages: BTreeMap<Slot, (Slot, Option<T>)>,
    /// Those whose pages are no longer wanted count too.
    jobs: usize,
    /// None until a page has been read.
    stride: Option<u64>,
}

impl<T> Default for ReadAhead<T> {
    fn default() -> Self {
        Self { pages: BTreeMap::new(), jobs: 0, stride: None }
    }
}

impl<T> ReadAhead<T> {
    pub fn clear(&mut self) {
        self.pages.clear();
    }

    /// The page that begins at `next`, if it has been read, and its end.
    pub fn take(&mut self, next: Slot) -> Option<(Slot, T)> {
        self.pages.retain(|&first, _| first >= next);
        let page =
            self.pages.first_entry().filter(|it| *it.key() == next && it.get().1.is_some())?;
        let (end, page) = page.remove();
        Some((end, page?))
    }

    /// The slots for one more job, of those that are `wanted`. It must then be [finished](Self::finish).
    pub fn begin(&mut self, wanted: Range<Slot>) -> Option<Range<Slot>> {
        let (mut hole, mut pages_max) = (wanted.clone(), PAGES_MAX);
        for (&first, &(end, _)) in self.pages.range(wanted.start..) {
            if first > hole.start {
                // Where slots have suddenly grown, the pages beyond may be far away.
                (hole.end, pages_max) = (hole.end.min(first), 2 * PAGES_MAX);
                break;
            }
            hole.start = end;
        }
        // The others are of no use until the first has gone.
        let has_room = self.pages.len() < pages_max || hole.start == wanted.start;
        if hole.is_empty() || !has_room || self.jobs >= PAGES_MAX {
            return None;
        }
        hole.end = hole.start + self.stride.unwrap_or(u64::MAX).min(hole.end - hole.start);
        self.pages.insert(hole.start, (hole.end, None));
        self.jobs += 1;
        Some(hole)
    }

    /// The job for `slots` has read nothing, or a page that ends at some slot and is so `full`,
    /// where 1 is all that a job may read.
    pub fn finish(&mut self, slots: Range<Slot>, read: Option<(Slot, T)>, full: f64) {
        self.jobs = self.jobs.saturating_sub(1);
        if !matches!(self.pages.get(&slots.start), Some((end, None)) if *end == slots.end) {
            return;
        }
        self.pages.remove(&slots.start);
        let Some((end, page)) = read else { return };
        self.pages.insert(slots.start, (end, Some(page)));
        let count = end - slots.start;
        let fitting = ((count as f64 * (0.8 / full).min(4.0)) as u64).max(1);
        // A small hole says little about the slots beyond it.
        let is_telling = end < slots.end || self.stride.is_none_or(|stride| count >= stride);
        self.stride = if is_telling { Some(fitting) } else { self.stride };
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_slot_is_read_once_and_leaves_in_order_whatever_its_size() {
        for seed in 0..50 {
            let mut rng = StdRng::seed_from_u64(seed);
            let size = |slot: u64| [0.0, 0.001, 0.02, 3.0][((slot / 500 + seed) % 4) as usize];
            let (mut ahead, mut jobs) = (ReadAhead::default(), Vec::new());
            let (mut next, mut slots_read, mut jobs_max) = (Slot(0), 0, 0);
            while next < Slot(4000) {
                jobs.extend(std::iter::from_fn(|| ahead.begin(next..Slot(4000))));
                jobs_max = jobs_max.max(jobs.len());
                assert!(ahead.pages.len() <= 3 * PAGES_MAX);
                let slots = jobs.swap_remove(rng.random_range(0..jobs.len()));
                let (mut end, mut full) = (slots.start, 0.0);
                while end < slots.end && full < 1.0 {
                    (full, end, slots_read) = (full + size(end.0), end + 1, slots_read + 1);
                }
                ahead.finish(slots.clone(), Some((end, slots.start)), full);
                while let Some((end, first)) = ahead.take(next) {
                    assert_eq!(std::mem::replace(&mut next, end), first);
                }
            }
            assert_eq!((slots_read, jobs_max), (4000, PAGES_MAX));
        }
    }
}
