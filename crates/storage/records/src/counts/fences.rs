//! Moves a fence whose key has been swept, so that the counts keep no trace of that key.
//!
//! Deleted rows stay in the index for a while, and a scan must pass each. So the fences close in on
//! the rows that are left, and a long run of deleted ones ends up in an empty bucket, which scans skip.

use bytes::Bytes;
use store::{Error, Reader, View};

use super::Counts;
use super::buckets::Change;
use crate::rows::{Counters, Latest, successor};

impl Counts {
    pub(super) fn move_stale_fences(&self, store: &Reader) -> Result<(), Error> {
        let stale = self.state.lock().buckets.take_stale();
        stale.into_iter().try_for_each(|fence| self.move_fence(fence, store))
    }

    fn move_fence(&self, fence: Bytes, store: &Reader) -> Result<(), Error> {
        let mut state = self.state.lock();
        let Some((from, earlier)) = state.buckets.before(&fence) else { return Ok(()) };
        let (_, later, to) = state.buckets.around(&fence);
        let has_rows = [earlier, later].map(|it| it.rows > 0 && it.timeline.is_some());
        state.watch(&from, &to);
        drop(state);

        let snapshot = store.followed_snapshot();
        let compacted = Counters::load(&snapshot)?.compacted;
        let place = new_place(&snapshot, (&from, &fence, to.as_deref()), has_rows)?;

        let state = &mut *self.state.lock();
        let changes = state.recounting.remove(&from).expect("it was begun").changes;
        // No row lay between the two places, so neither bucket gains or loses one, unless one has come since.
        let is_crossed = |place: &Bytes| {
            let gap = place.min(&fence)..place.max(&fence);
            changes
                .iter()
                .any(|(key, it)| matches!(it, Change::Record { .. }) && gap.contains(&key))
        };
        match place.filter(|place| !is_crossed(place)) {
            Some(place) => state.buckets.move_fence(&fence, place, compacted),
            None => state.buckets.remove_fence(&fence),
        }
        state.note_gone_fences(&changes);
        Ok(())
    }
}

/// At the later bucket's first row, or else just after the earlier one's last.
fn new_place(
    view: &impl View,
    (from, fence, to): (&[u8], &[u8], Option<&[u8]>),
    [earlier_has_rows, later_has_rows]: [bool; 2],
) -> Result<Option<Bytes>, Error> {
    if later_has_rows && let Some(first) = Latest::between(view, fence, to).next() {
        return Ok(Some(Bytes::copy_from_slice(&first?.0)));
    }
    let last = earlier_has_rows.then(|| Latest::between(view, from, Some(fence)).last()).flatten();
    last.map(|last| Ok(successor(&last?.0))).transpose()
}
