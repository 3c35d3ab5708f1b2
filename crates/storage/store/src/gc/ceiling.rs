//! The [`Ceiling`] makes writers wait when the folder is at its bound and cleaning is behind.
//!
//! Garbage leaves the disk only after the maintainer has read of it, and no snapshot needs it. Slow
//! reads or a long-lived snapshot can put that off for any time, so this goes by the bytes that are
//! on the disk. Nobody waits for garbage that cleaning has seen and chosen to leave.
//!
//! A quota lowers the bound. Above the quota cleaning leaves no garbage, and half a reserve further
//! on writers wait for that. They never wait for what only more entries could free.

use paxos::Slot;

use super::budget::bound;
use super::live::{LAPS_PER_TURN, release_batch_bytes};
use crate::Options;
use crate::space::critical_bytes;
use crate::totals::Totals;

pub(crate) struct Ceiling {
    /// Deletes can drop the bound far below the folder's size. Writers then get each byte that is
    /// freed, and do not wait for all of it.
    pub bytes: u64,
    /// How much had died when the collector last found nothing to do. None until the store has all
    /// rows: it cannot tell what is dead before it has taken in more.
    pub collected_bytes: Option<u64>,
    /// While a store that started over has values from before that: how much it held at its opening.
    pub kept_bytes: Option<u64>,
    /// Whether the collector may hold values that it would free if the store were low on space.
    pub may_keep_garbage: bool,
    /// What the machine's other shards take of the quota.
    pub neighbours_bytes: u64,
    /// What lies in the bucket takes nothing of the quota.
    pub cold_bytes: u64,
    /// The headers below this have left the disk.
    pub trimmed: Slot,
    /// The most that writers have had under way, since the collector last asked.
    pub coming_bytes: u64,
}

impl Ceiling {
    pub fn new() -> Self {
        Self {
            bytes: u64::MAX,
            collected_bytes: None,
            kept_bytes: None,
            may_keep_garbage: true,
            neighbours_bytes: 0,
            cold_bytes: 0,
            trimmed: Slot(0),
            coming_bytes: 0,
        }
    }

    /// The folder may hold two more files of values, which are [unfinished](values::Values::unfinished_bytes)
    /// or wait to be recycled.
    pub fn with_unfinished(&self, options: &Options) -> u64 {
        self.bytes.saturating_add(2 * options.value_file_bytes)
    }

    /// `held_bytes` are on the disk, or on their way there, and `retired_bytes` have yet to leave it.
    /// `coming_bytes` are yet to be applied, and can no longer be held back.
    pub fn is_passed(
        &mut self,
        held_bytes: u64,
        retired_bytes: u64,
        coming_bytes: u64,
        totals: Totals,
        options: &Options,
    ) -> bool {
        let is_behind = self.collected_bytes.is_some_and(|collected| {
            totals.dead_value_bytes.saturating_sub(collected) >= release_batch_bytes(options).max(1)
                || self.trimmed < totals.trim
        });
        // Its bound is unknown until it has applied a batch.
        let kept_bytes = self.kept_bytes.filter(|_| totals.live_bytes > 0);
        let is_behind = is_behind || kept_bytes.is_some();
        let quota = options.account.raised_quota(options.quota_bytes).unwrap_or(u64::MAX);
        let quota = quota.saturating_add(self.cold_bytes);
        let is_behind =
            is_behind || self.may_keep_garbage && held_bytes + self.neighbours_bytes > quota;
        let share = critical_bytes(quota, options).saturating_sub(self.neighbours_bytes);
        let (is_behind, held_bytes) = (is_behind || retired_bytes > 0, held_bytes + retired_bytes);
        let nearby =
            (held_bytes + 2 * options.value_file_bytes).min(kept_bytes.unwrap_or(u64::MAX));
        let kept = if is_behind { self.bytes.min(nearby) } else { nearby };
        self.bytes = kept.max(aim(totals, options).min(share));
        is_behind && held_bytes + coming_bytes > self.bytes
    }
}

fn aim(totals: Totals, options: &Options) -> u64 {
    let files = options.value_file_bytes + options.segment_bytes;
    let bound = bound(options, totals, options.log_bytes_floor / 14);
    // Half of the slack is left for the index. Not counted are a compaction's new file, and what a
    // recycled file of each kind has yet to be filled with.
    let within_bound = (bound - bound / 28).saturating_sub(files + options.value_file_bytes);
    // The leader may allow more: its options may differ, or leave cleaning too little room.
    let unreleased = totals.value_bytes / LAPS_PER_TURN + release_batch_bytes(options);
    let allowed = (totals.log_bytes + totals.value_bytes + unreleased + 2 * files)
        .saturating_add(totals.garbage_bytes_max);
    within_bound.max(allowed)
}
