//! [`Totals`] are the leader's account of the log, as it stands after a batch.
//!
//! Every batch states them. That spares each applier a lookup per row, keeps them exact on one that
//! began at the trim point, and lets the next leader carry on with a pass.

use paxos::{Address, ClusterId, Slot};
use serde::{Deserialize, Serialize};

use crate::Footprint;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub trim: Slot,
    /// The bytes of all headers from `trim` on, not counting this batch's own.
    pub log_bytes: u64,
    /// The bytes that the rows of the map take up in their headers.
    pub live_bytes: u64,
    /// The bytes of their values.
    pub value_bytes: u64,
    /// The bytes of all values that have ever died.
    pub dead_value_bytes: u64,
    /// How much that is released may stay in a keeper's value files.
    pub garbage_bytes_max: u64,
    pub lap: Lap,
    /// Nothing that lives was dealt before this slot.
    pub dealt_from: Slot,
    /// The headers below this slot are to be rewritten,
    pub rewrite_below: Slot,
    /// and the values below this one to be dealt afresh.
    pub redeal_below: Slot,
    /// Whose configuration is in [`CONFIGURATION_KEY`](crate::batch::CONFIGURATION_KEY), and its
    /// version. Every request asks for that, and here it costs no lookup.
    pub configuration: Option<(ClusterId, u64)>,
}

/// The trim point's way over the slots that the log had at some moment. It meets every row that
/// lives throughout, and so finds the oldest value.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lap {
    start: Slot,
    pub end: Slot,
    /// The least slot of a value that has been kept where it was, or else `end`.
    oldest: Slot,
}

/// What to deal afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    /// Afterwards no header holds the key of a value that had died, and all have new seeds.
    Headers,
    /// Those, and every value.
    Values,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassProgress {
    pub kind: Pass,
    pub slots_done: u64,
    pub slots_total: u64,
}

impl Totals {
    /// None too in a log that was salvaged from another cluster, until its own is set.
    pub fn configuration_version(&self, cluster: ClusterId) -> Option<u64> {
        self.configuration.filter(|&(owner, _)| owner == cluster).map(|(_, version)| version)
    }

    /// False only for totals that were decoded from bad bytes. The trim point must not pass `slot`.
    pub fn are_plausible(&self, slot: Slot) -> bool {
        self.trim <= slot && self.log_bytes.max(self.live_bytes).max(self.value_bytes) < 1 << 60
    }

    /// Counts a write. Returns the value that dies by it.
    pub fn replace(&mut self, old: Footprint, new: Footprint) -> Option<Address> {
        let value_bytes = |it: Footprint| it.value.map_or(0, |(_, len)| u64::from(len));
        self.live_bytes =
            (self.live_bytes + new.header_bytes as u64).saturating_sub(old.header_bytes as u64);
        self.value_bytes = (self.value_bytes + value_bytes(new)).saturating_sub(value_bytes(old));
        let (address, len) = old.value.filter(|_| old.value != new.value)?;
        self.dead_value_bytes += u64::from(len);
        Some(address)
    }

    /// `end` is the end of the log.
    pub fn begin_pass(&mut self, pass: Pass, end: Slot) {
        self.lap = Lap { start: self.trim, end, oldest: end };
        self.rewrite_below = end;
        if pass == Pass::Values {
            self.redeal_below = end;
        }
    }

    pub fn pass(&self) -> Option<PassProgress> {
        let kind = if self.dealt_from < self.redeal_below { Pass::Values } else { Pass::Headers };
        (kind == Pass::Values || self.trim < self.rewrite_below).then_some(PassProgress {
            kind,
            slots_done: self.trim - self.lap.start,
            slots_total: self.lap.end - self.lap.start,
        })
    }

    pub fn is_to_be_redealt(&self, address: Address) -> bool {
        address.slot < self.redeal_below
    }

    pub fn may_be_redealt(&self, footprint: &Footprint) -> bool {
        footprint.value.is_some_and(|(address, _)| self.is_to_be_redealt(address))
    }

    /// A row was rewritten, and its value stays in `slot`.
    pub fn note_kept(&mut self, slot: Slot) {
        self.lap.oldest = self.lap.oldest.min(slot);
    }

    /// Moves the trim point past headers of `bytes` in all. `end` is the end of the log.
    pub fn trim_to(&mut self, to: Slot, bytes: u64, end: Slot) {
        (self.trim, self.log_bytes) = (to, self.log_bytes.saturating_sub(bytes));
        if self.value_bytes == 0 {
            self.dealt_from = to;
        }
        if to >= self.lap.end {
            self.dealt_from = self.dealt_from.max(self.lap.oldest);
            self.lap = Lap { start: to, end, oldest: end };
        }
    }
}
