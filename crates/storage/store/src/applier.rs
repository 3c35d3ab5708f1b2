//! The [`Applier`] makes committed entries visible, and leaves the disk to the flusher.

use std::sync::Arc;

use dealing::Entry;

use crate::batch;
use crate::reader::Shared;
use crate::snapshot::State;
use crate::{Error, Result};

/// Replaying a row takes about as long as reading and checking this many bytes.
const ROW_REPLAY_COST: u64 = 1024;

pub struct Applier {
    pub(crate) shared: Arc<Shared>,
}

impl Applier {
    /// `entries` must be committed, and follow the last one applied. Readers see all or none.
    /// They need not have been appended first, nor come with all their values.
    pub fn apply(&mut self, entries: Vec<Entry>) -> Result<()> {
        self.shared.check()?;
        let updated = self.shared.update(|state| {
            for entry in &entries {
                if !batch::has_all_values(entry) {
                    state.note_lack(entry.tag.slot);
                }
                apply(state, entry)?;
            }
            self.shared.entries.append_committed(entries);
            Ok(())
        });
        self.shared.watch(updated).map(drop)
    }
}

pub(crate) fn apply(state: &mut State, entry: &Entry) -> Result<()> {
    let (tag, mark) = (&entry.tag, &mut state.mark);
    if !mark.is_own(tag) || !mark.chain.is_continued_by(tag) {
        let (slot, end) = (tag.slot, mark.chain.end());
        return Err(Error::damaged(format!("slot {slot} does not follow the log ending at {end}")));
    }
    let batch = batch::decode(tag.slot, entry.batch.expose())?;
    if !entry.has_own_values() || batch.stranger_among(tag.slot, &entry.values).is_some() {
        return Err(Error::damaged(format!("slot {} comes with another's values", tag.slot)));
    }
    mark.chain.push(tag);
    if let Some(totals) = batch.totals {
        mark.totals = totals;
        mark.chain.trim(totals.trim);
    }
    mark.totals.log_bytes = mark.totals.log_bytes.saturating_add(batch.log_bytes);
    if state.lacks_values && mark.totals.value_bytes == 0 && mark.totals.trim >= mark.chain.start()
    {
        (state.lacks_values, state.complete_from) = (false, tag.slot + 1);
    }
    state.replay_cost +=
        batch::entry_bytes(entry.batch.len()) + ROW_REPLAY_COST * (1 + batch.writes.len() as u64);
    if let Some(derived) = &state.derived {
        let writes = batch.writes.iter();
        derived.follow(&mut writes.map(|it| (it.key, it.put.as_ref().map(|put| put.head))));
    }
    state.recent.add(tag.slot, &batch.writes);
    state.recent.merge_small();
    Ok(())
}
