//! The account of a keeper's disk. Its free space is spoken for in this order, from the last byte up:
//!
//! | part | size | with less free |
//! |---|---|---|
//! | for entries in flight | a sixteenth of the reserve | a leader rebuilds no value |
//! | for a leader's values | another sixteenth | no more is proposed or fetched |
//! | for checkpoints | another eighth | merges are given up |
//! | for cleaning | another quarter, and what the indexes are owed | clients wait for the cleaning |
//! | for deletes | half of the reserve | puts are refused |
//! | a margin | a quarter to a half of all the above | a keeper that is only joining takes no more |
//!
//! A pass over the headers builds a second index before it drops the first, so an index is *owed*
//! the room for that. Shards share the disk, so each leaves alone what any of them is owed.

use std::io;
use std::path::Path;

use config::Tuning;
use paxos::Room;
use segments::{Account, Claim, Limits};

use crate::Options;

/// The largest merge of the young tree: a table of 64 MiB, and the ten or so that lie beneath it.
pub(crate) const MERGE_BYTES_MAX: u64 = 1 << 30;

/// The size of an index on the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexSize {
    pub young_bytes: u64,
    pub old_bytes: u64,
    /// The live bytes of the headers when the old tree was last added to.
    pub old_live_bytes: u64,
    /// Of the tables that format v8 wrote.
    pub clear_bytes: u64,
}

/// How one shard's store stands.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    /// How much more it can take, and still be a good way from low.
    pub ample_bytes: u64,
    /// How much of the disk is free beyond the reserve. A quota does not lower it.
    pub unreserved_bytes: u64,
    /// How much more it can take of the values without which it cannot lead.
    pub last_bytes: u64,
    pub is_low: bool,
    pub short_bytes: u64,
    pub quota_bytes: u64,
    /// What would be short without the quota. None if it would then not be low.
    pub disk_short_bytes: Option<u64>,
    /// What is left of the quota and the reserve together. None beyond them.
    pub quota_left_bytes: Option<u64>,
    pub room: Room,
    pub is_any_passing: bool,
    pub neighbours_bytes: u64,
    /// The values that the disk's other shards have yet to fetch.
    pub neighbours_lack_bytes: u64,
}

impl IndexSize {
    /// How much more room cleaning may need, on this pass or a later one. `live_bytes` are the
    /// headers' now, and `unsaved_bytes` of rows have yet to reach the young tree.
    pub(crate) fn owed_bytes(self, live_bytes: u64, unsaved_bytes: u64) -> u64 {
        if self.young_bytes == 0 {
            return 0;
        }
        let (young, old) = (self.young_bytes + unsaved_bytes, self.old_bytes);
        // The young tree holds copies of old rows, and new ones. A row takes at most twice what it
        // does in its header, if its key is so long that it has a block to itself.
        let inserted = young.min(2 * live_bytes.saturating_sub(self.old_live_bytes));
        let whole = young.max(old + inserted);
        2 * whole + whole.min(MERGE_BYTES_MAX) - (self.young_bytes + old)
    }
}

impl Space {
    /// `total` is that of all shards on the disk.
    pub fn new(options: &Options, free_bytes: u64, total: Claim) -> Self {
        let Options { quota_bytes, value_file_bytes, .. } = *options;
        let reserve = options.reserve_bytes();
        let Claim { used_bytes: used, owed_bytes: owed, doubled_bytes, .. } = total;
        let doubled = doubled_bytes.min(reserve / 2);
        let quota = options.account.raised_quota(quota_bytes).unwrap_or(u64::MAX);
        let short_bytes = |reserve: u64, quota: u64| {
            let on_disk = (reserve + owed).saturating_sub(free_bytes);
            on_disk.max(used.saturating_sub(quota)).saturating_sub(doubled)
        };
        // Each table of an index stays open, so descriptors are a kind of space too.
        let is_low = |reserve, quota| short_bytes(reserve, quota) > 0 || descriptors::are_short();
        let is_within = |it: Limits| !is_low(it.reserve_bytes, it.quota_bytes.unwrap_or(u64::MAX));
        Self {
            ample_bytes: ample_bytes(reserve, quota, value_file_bytes, free_bytes, total),
            unreserved_bytes: free_bytes.saturating_sub(reserve + owed),
            last_bytes: free_bytes.saturating_sub(reserve / 16),
            is_low: is_low(reserve, quota),
            short_bytes: short_bytes(reserve, quota),
            quota_bytes: quota,
            disk_short_bytes: is_low(reserve, u64::MAX).then(|| short_bytes(reserve, u64::MAX)),
            quota_left_bytes: quota.saturating_add(reserve).checked_sub(used),
            is_any_passing: total.is_passing,
            neighbours_bytes: 0,
            neighbours_lack_bytes: 0,
            room: Room {
                is_critical: free_bytes < reserve / 2 + owed
                    || used > critical_bytes(quota, options),
                bytes: free_bytes.saturating_sub(reserve / 8),
                is_self_imposed: is_low(reserve, quota)
                    && options.account.committed_limits().is_some_and(is_within),
            },
        }
    }
}

/// With more used than this, deletes have spent their half of the reserve.
pub(crate) fn critical_bytes(quota_bytes: u64, options: &Options) -> u64 {
    quota_bytes.saturating_add(options.reserve_bytes() / 2)
}

/// How much the disk under `folder` has for shards that join those of `account`.
pub fn room_to_join_bytes(folder: &Path, tuning: &Tuning, account: &Account) -> io::Result<u64> {
    let (quota, free) = (tuning.quota_bytes.unwrap_or(u64::MAX), account.free_bytes(folder)?);
    Ok(ample_bytes(tuning.reserve_bytes, quota, tuning.segment_bytes, free, account.total()))
}

fn ample_bytes(reserve: u64, quota: u64, file_bytes: u64, free_bytes: u64, total: Claim) -> u64 {
    let Claim { used_bytes: used, owed_bytes: owed, .. } = total;
    // Equal disks differ by what each has yet to trim, which is a few files.
    let margin = |of: u64| (file_bytes * 4).clamp(of / 4, of / 2);
    let on_disk = free_bytes.saturating_sub(reserve + owed + margin(reserve + owed));
    on_disk.min((quota - margin(quota)).saturating_sub(used))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_pass_spends_what_the_index_is_owed_and_no_more() {
        for copied in [1, 9, 18] {
            let size = IndexSize {
                young_bytes: copied * GIB,
                old_bytes: 18 * GIB,
                old_live_bytes: 40,
                clear_bytes: 0,
            };
            assert_eq!(size.owed_bytes(40, 0), (19 - copied) * GIB);
        }
        let only_young = IndexSize { young_bytes: 18 * GIB, ..IndexSize::default() };
        assert_eq!(only_young.owed_bytes(40 * GIB, 0), 19 * GIB);
    }

    #[test]
    fn a_shard_leaves_alone_what_its_neighbours_are_owed() {
        let options = Options::new(Default::default(), Default::default(), &Default::default());
        let claim = Claim { owed_bytes: GIB, ..Claim::default() };
        let space = |shard: u8| Space::new(&options, 2 * GIB, options.account.post(shard, claim));
        assert!(!space(0).is_low);
        assert!(space(1).is_low && space(0).room.is_critical);
    }
}
