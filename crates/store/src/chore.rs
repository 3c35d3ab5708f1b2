//! A [`Chore`] is the slow half of cleaning: reading the oldest entries, and dropping the rows
//! that are already dead. It runs apart from the executor, which has clients to serve.

use std::ops::Range;

use paxos::Slot;

use crate::batch::{self, Put};
use crate::row::Short;
use crate::{Reader, Result, Row, Snapshot};

/// The executor looks at each row of a slice once more; this keeps that to a few milliseconds.
pub(crate) const SLICE_ROWS_MAX: usize = 2048;

pub struct Chore {
    pub(crate) reader: Reader,
    /// Keeps the entries readable: the term may end, and the next trim them, before this runs.
    pub(crate) pin: Snapshot,
    pub(crate) from: Slot,
    pub(crate) bytes_max: usize,
}

/// The rows of some old slots that were alive a moment ago.
pub struct Slice {
    pub(crate) slots: Range<Slot>,
    /// The size of the entries in `slots`.
    pub(crate) bytes: u64,
    pub(crate) rows: Vec<OldRow>,
}

pub(crate) struct OldRow {
    pub slot: Slot,
    pub key: Short,
    pub row: Row,
    /// It was alive when this was the first slot not applied.
    pub judged_at: Slot,
}

impl Chore {
    /// Returns a slice for each entry that it read.
    pub fn run(self) -> Result<Vec<Slice>> {
        let entries = self.pin.entries(self.from, self.bytes_max)?;
        let (mut slices, mut bytes, mut puts) = (Vec::new(), 0, Vec::new());
        for entry in &entries {
            let (slot, contents) = (entry.tag.slot, entry.batch.expose());
            let batch = batch::decode(slot, contents)?;
            // A delete is never rewritten: the put that it undid is trimmed no later than it.
            let writes = batch.writes.into_iter();
            puts.extend(writes.filter_map(|write| Some((write.key, write.put?, contents))));
            slices.push(Slice { slots: slot..slot + 1, bytes: batch.log_bytes, rows: Vec::new() });
            bytes += batch.log_bytes;
            if puts.len() >= SLICE_ROWS_MAX || bytes >= self.bytes_max as u64 {
                break;
            }
        }

        // Taken second, so that it shows every entry that was read.
        let committed = self.reader.snapshot();
        let present = committed.get_all(&puts.iter().map(|(key, ..)| *key).collect::<Vec<_>>())?;
        for ((key, Put { head, place }, contents), present) in puts.into_iter().zip(present) {
            if present.is_some_and(|row| row.is_from(place.slot)) {
                slices[(place.slot - self.from) as usize].rows.push(OldRow {
                    slot: place.slot,
                    key: key.into(),
                    row: Row::drafted(head, contents.slice(place.span())),
                    judged_at: committed.applied(),
                });
            }
        }
        Ok(slices)
    }
}

impl Slice {
    pub(crate) fn extend(&mut self, next: Self) {
        self.slots.end = next.slots.end;
        self.bytes += next.bytes;
        self.rows.extend(next.rows);
    }
}
