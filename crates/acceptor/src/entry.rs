//! An [`Entry`] is how a share lies in the log, under the number of its slot.

use bytes::Bytes;
use paxos::{Share, Signed, Slot, Watermarks};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub share: Share,
    /// The latest when the share was written. Those of a repaired share claim nothing.
    pub watermarks: Signed<Watermarks>,
}

impl Entry {
    /// `None` unless `payload` is an intact share of `slot`.
    pub fn decode(slot: u64, payload: Bytes) -> Option<Self> {
        let entry: Self = wire::decode(payload).ok()?;
        (entry.share.tag.slot == Slot(slot) && entry.share.is_intact()).then_some(entry)
    }
}

impl wire::Message for Entry {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        self.share.visit_bulk(visit);
    }
}
