//! [`Upcoming`] holds the versions that the sweep will pass next. They are read beside the executor,
//! which then need not search the map for them.
//!
//! A committed version stays as it is until the sweep has passed it, or an erasure edits the history.
//! Until then, what any snapshot shows of them holds for every later state, in any term.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use store::{Error, Footprint, View};

use crate::erasure::Queue;
use crate::rows::{Counters, Stamp, Version};

/// Read at a time: under a millisecond's work.
const STRETCH_VERSIONS: usize = 1024;
const STRETCH_KEY_BYTES_MAX: usize = 256 << 10;
/// One is being passed, and the next ones are ready.
const STRETCHES_MAX: usize = 3;

type Found = (Stamp, Footprint, Version);

#[derive(Default)]
pub struct Upcoming(Mutex<State>);

#[derive(Default)]
struct State {
    known: Known,
    /// Where the sweep last began, unless a stretch has been read since.
    wanted_from: Option<Stamp>,
}

/// Every version from `start` up to `end` that the sweep has not deleted.
#[derive(Clone, Default)]
pub struct Known {
    start: Stamp,
    end: Stamp,
    /// [`Queue::edits`] when they were read.
    edits: u64,
    /// None is empty.
    stretches: VecDeque<Arc<Vec<Found>>>,
}

impl Upcoming {
    /// For a piece of the sweep that begins at `swept`.
    pub fn for_piece(&self, swept: Stamp, edits: u64) -> Known {
        let mut state = self.0.lock();
        if state.known.edits != edits {
            state.known = Known { edits, ..Known::default() };
        }
        state.wanted_from = Some(swept);
        state.known.clone()
    }

    /// Reads another stretch if the sweep may soon need it. It stops where it would wait for the disk.
    pub fn read_ahead(&self, committed: &impl View) -> Result<(), Error> {
        let (from, passed) = {
            let mut state = self.0.lock();
            let Some(swept) = state.wanted_from.take() else { return Ok(()) };
            let passed = state.known.move_to(swept);
            ((state.known.stretches.len() < STRETCHES_MAX).then_some(state.known.end), passed)
        };
        drop(passed);
        let Some(from) = from else { return Ok(()) };
        // A load may yet put versions between these, or clear them.
        if Counters::load(committed)?.is_loading {
            return Ok(());
        }
        let (mut stretch, mut key_bytes) = (Vec::new(), 0);
        for found in Version::scan(committed, from).take(STRETCH_VERSIONS) {
            if key_bytes > STRETCH_KEY_BYTES_MAX || matches!(found, Err(Error::WouldBlock)) {
                break;
            }
            let found = found?;
            key_bytes += found.2.key.len();
            stretch.push(found);
        }
        let edits = match Queue::load(committed) {
            Err(Error::WouldBlock) => return Ok(()),
            queue => queue?.edits,
        };
        let known = &mut self.0.lock().known;
        if let Some((last, ..)) =
            stretch.last().filter(|_| (known.end, known.edits) == (from, edits))
        {
            known.end = last.next();
            known.stretches.push_back(Arc::new(stretch));
        }
        Ok(())
    }

    /// Keeps the keys of erased versions out of the memory of a keeper that no longer leads.
    pub fn follow(&self, committed: &impl View) -> Result<(), Error> {
        if self.0.lock().known.stretches.is_empty() {
            return Ok(());
        }
        let swept = Counters::load(committed)?.swept;
        let _passed = {
            let known = &mut self.0.lock().known;
            (known.start < swept).then(|| known.move_to(swept))
        };
        Ok(())
    }
}

impl Known {
    /// Like [`Version::scan`], which it goes on with where its own versions end.
    pub fn scan<'a, V: View>(
        &'a self,
        view: &V,
        from: Stamp,
    ) -> impl Iterator<Item = Result<(Stamp, Footprint, Cow<'a, Version>), Error>> {
        let is_covered = (self.start..self.end).contains(&from);
        let own = self.stretches.iter().filter(move |_| is_covered);
        let own = own.flat_map(move |it| &it[it.partition_point(|(stamp, ..)| *stamp < from)..]);
        let rest = std::iter::once(if is_covered { self.end } else { from })
            .flat_map(move |from| Version::scan(view, from))
            .map(|found| found.map(|(stamp, footprint, it)| (stamp, footprint, Cow::Owned(it))));
        own.map(|(stamp, footprint, it)| Ok((*stamp, *footprint, Cow::Borrowed(it)))).chain(rest)
    }

    /// Returns the stretches that it no longer needs. A new leader may begin before `start`.
    fn move_to(&mut self, swept: Stamp) -> VecDeque<Arc<Vec<Found>>> {
        if !(self.start..self.end).contains(&swept) {
            (self.start, self.end) = (swept, swept);
            return std::mem::take(&mut self.stretches);
        }
        self.start = swept;
        let passed = self.stretches.partition_point(|it| it[it.len() - 1].0 < swept);
        self.stretches.drain(..passed).collect()
    }
}
