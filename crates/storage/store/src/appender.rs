//! The [`Appender`] gives the store entries before they are committed, so that the flusher can
//! write them early. It touches only memory, and never waits for the disk.

use std::sync::Arc;

use dealing::Entry;
use paxos::Slot;

use crate::reader::Shared;

pub struct Appender {
    pub(crate) shared: Arc<Shared>,
}

impl Appender {
    /// `entry` must follow the last one. No reader sees it until it is applied.
    pub fn append(&mut self, entry: Entry) {
        self.shared.entries.append(entry);
    }

    /// Notes that the entries below `end` are committed. The disk learns it later.
    pub fn commit(&mut self, end: Slot) {
        self.shared.entries.commit(end);
    }

    /// Drops the entries from `from` on, none of which may be committed. A crash before the
    /// flusher's next turn can bring them back, still uncommitted.
    pub fn truncate(&mut self, from: Slot) {
        self.shared.entries.truncate(from);
    }

    /// Every entry of the present log below this slot is on the disk.
    pub fn synced(&self) -> Slot {
        self.shared.entries.synced()
    }

    /// The entries from the commit point on. After opening, they include any whose commit had not
    /// been recorded yet.
    pub fn uncommitted(&self) -> Vec<Entry> {
        self.shared.entries.uncommitted()
    }
}
