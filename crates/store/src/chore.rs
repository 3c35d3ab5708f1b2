//! A [`Chore`] is the slow half of cleaning: reading the oldest entries, and dropping the rows
//! that are already dead. It runs apart from the executor, which has clients to serve.

use std::ops::Range;
use std::sync::Arc;

use paxos::Slot;

use crate::batch;
use crate::row::Short;
use crate::{Reader, Result, Row, Snapshot, View};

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
        // Taken second, so that it shows every entry that was read.
        let committed = self.reader.snapshot();
        let mut slice = Slice {
            slots: self.from..self.from,
            bytes: 0,
            rows: Vec::new(),
            judged_at: committed.applied(),
            _ticket: self.ticket,
        };
        for entry in entries {
            let (slot, bytes) = (entry.tag.slot, entry.batch.expose());
            let batch = batch::decode(slot, bytes)?;
            for write in batch.writes {
                // A delete is never rewritten: the put that it undid is trimmed no later than it.
                if let Some(put) = write.put
                    && committed.get(write.key)?.is_some_and(|row| row.is_from(slot))
                {
                    let row = Row::drafted(put.head, bytes.slice(put.place.span()));
                    slice.rows.push(OldRow { slot, key: write.key.into(), row });
                }
            }
            slice.slots.end = slot + 1;
            slice.bytes += batch.log_bytes;
            if slice.rows.len() >= SLICE_ROWS_MAX || slice.bytes >= self.bytes_max as u64 {
                break;
            }
        }
        Ok(slice)
    }
}
