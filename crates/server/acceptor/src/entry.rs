//! An [`Entry`] is how a share lies in the log, under the number of its slot.

use bytes::Bytes;
use paxos::{Share, Signed, Slot, Watermarks};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Entry {
    /// Its fragments lie in the value files.
    pub share: Share,
    /// How many came with it.
    pub fragments: u32,
    /// The latest when the share was written or repaired.
    pub watermarks: Signed<Watermarks>,
}

impl Entry {
    pub fn encode(mut share: Share, watermarks: Signed<Watermarks>) -> Vec<Bytes> {
        let fragments = std::mem::take(&mut share.fragments).len() as u32;
        wire::encode(Self { share, fragments, watermarks })
    }

    /// `None` unless `payload` is an intact share of `slot`.
    pub fn decode(slot: u64, payload: Bytes) -> Option<Self> {
        let entry: Self = wire::decode(payload).ok()?;
        (entry.share.tag.slot == Slot(slot) && entry.share.is_intact()).then_some(entry)
    }
}

impl wire::Message for Entry {
    /// A tag and watermarks take under 250 bytes, and it lists no fragments.
    const HEAD_BYTES_MAX: usize = 512;

    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        self.share.visit_bulk(visit);
    }
}
