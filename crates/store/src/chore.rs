//! A [`Chore`] is the slow half of cleaning: reading the oldest entries, and dropping the rows
//! that are already dead. It runs apart from the executor, which has clients to serve.

use std::ops::Range;
use std::sync::Arc;

use paxos::Slot;

use crate::batch::{self, Put};
use crate::row::Short;
use crate::{Reader, Result, Row, Snapshot};

/// The executor looks at each row of a slice once more; this keeps that to a few milliseconds.
const SLICE_ROWS_MAX: usize = 2048;

pub struct Chore {
    pub(crate) reader: Reader,
    /// Keeps the entries readable: the term may end, and the next trim them, before this runs.
    pub(crate) pin: Snapshot,
    pub(crate) from: Slot,
    pub(crate) bytes_max: usize,
    /// Lets the cleaner see whether this chore, or its slice, is still around.
    pub(crate) ticket: Arc<()>,
}

/// The rows of some old slots that were alive a moment ago. Hand it to [`crate::Executor::run`].
pub struct Slice {
    pub(crate) slots: Range<Slot>,
    /// The size of the entries in `slots`.
    pub(crate) bytes: u64,
    pub(crate) rows: Vec<OldRow>,
    /// They were alive when this was the first slot not applied.
    pub(crate) judged_at: Slot,
    _ticket: Arc<()>,
}

pub(crate) struct OldRow {
    pub slot: Slot,
    pub key: Short,
    pub row: Row,
}

impl Chore {
    pub fn run(self) -> Result<Slice> {
        let entries = self.pin.entries(self.from, self.bytes_max)?;
        let (mut slots, mut bytes, mut puts) = (self.from..self.from, 0, Vec::new());
        for entry in &entries {
            let (slot, contents) = (entry.tag.slot, entry.batch.expose());
            let batch = batch::decode(slot, contents)?;
            // A delete is never rewritten: the put that it undid is trimmed no later than it.
            let writes = batch.writes.into_iter();
            puts.extend(writes.filter_map(|write| Some((write.key, write.put?, contents))));
            slots.end = slot + 1;
            bytes += batch.log_bytes;
            if puts.len() >= SLICE_ROWS_MAX || bytes >= self.bytes_max as u64 {
                break;
            }
        }

        // Taken second, so that it shows every entry that was read.
        let committed = self.reader.snapshot();
        let present = committed.get_all(&puts.iter().map(|(key, ..)| *key).collect::<Vec<_>>())?;
        let mut rows = Vec::new();
        for ((key, Put { head, place }, contents), present) in puts.into_iter().zip(present) {
            if present.is_some_and(|row| row.is_from(place.slot)) {
                let row = Row::drafted(head, contents.slice(place.span()));
                rows.push(OldRow { slot: place.slot, key: key.into(), row });
            }
        }
        Ok(Slice { slots, bytes, rows, judged_at: committed.applied(), _ticket: self.ticket })
    }
}
