//! Which shard a key belongs to. Fixed for the life of a cluster, hash and all.
//!
//! A key's **partition** is a prefix of it that ends in `/`, or is empty. All the keys of one
//! partition are in one shard.

use std::num::NonZeroUsize;

use paxos::ShardId;

const SEPARATOR: u8 = b'/';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partitioning {
    pub(crate) shards: usize,
    /// The partition ends at the key's `depth`th separator, or at its last if it has fewer.
    pub(crate) depth: Option<NonZeroUsize>,
}

impl Partitioning {
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        let hash = xxhash_rust::xxh3::xxh3_64(self.partition_of(key));
        ShardId((hash % self.shards as u64) as u16)
    }

    /// The shard of etcd's range from `key` to `end`, or `None` if it reaches beyond a partition.
    ///
    /// Without a depth, `a/` is a partition and so is `a/b/`, and no range can tell by its looks
    /// whether it is meant to cover both. The shard of `a/` can: see [`Self::branches_above`].
    pub fn shard_of_range(&self, key: &[u8], end: &[u8]) -> Option<ShardId> {
        if end.is_empty() || self.shards == 1 {
            return Some(self.shard_of(key));
        }
        let partition = self.partition_of(key);
        let is_deep_enough = self.depth.is_none_or(|depth| ends(partition).count() == depth.get());
        let is_within = partition
            .split_last()
            .is_none_or(|(_, stem)| end != [0] && end <= &[stem, &[SEPARATOR + 1]].concat()[..]);
        (is_deep_enough && is_within).then(|| self.shard_of(key))
    }

    /// With a depth there are none, because a range that stops short of it is never accepted.
    pub fn has_branches(&self) -> bool {
        self.shards > 1 && self.depth.is_none()
    }

    /// The partitions whose ranges would cover `key` although it is in another, outermost first.
    /// Each must be marked as a branch before `key` is written.
    pub fn branches_above<'a>(&self, key: &'a [u8]) -> Vec<&'a [u8]> {
        if !self.has_branches() {
            return Vec::new();
        }
        let mut branches = Vec::from_iter([0].into_iter().chain(ends(key)).map(|end| &key[..end]));
        branches.pop();
        branches
    }

    fn partition_of<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        let depth = self.depth.map_or(usize::MAX, NonZeroUsize::get);
        &key[..ends(key).take(depth).last().unwrap_or(0)]
    }
}

/// The position after each separator.
fn ends(key: &[u8]) -> impl Iterator<Item = usize> {
    (1..).zip(key).filter(|&(_, &byte)| byte == SEPARATOR).map(|(end, _)| end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO_LAST: Partitioning = Partitioning { shards: 1000, depth: None };
    const TWO_DEEP: Partitioning = Partitioning { shards: 1000, depth: NonZeroUsize::new(2) };

    /// If this changes, every sharded cluster looks for its records in the wrong place.
    #[test]
    fn the_hash_is_fixed() {
        let shards = [&b""[..], b"patient/7/", b"patient/8/"].map(|key| TO_LAST.shard_of(key).0);
        assert_eq!(shards, [138, 686, 407]);
    }

    /// Over all short keys: whatever a range covers is in its shard, or below a branch there.
    #[test]
    fn no_range_misses_a_key_in_silence() {
        let mut keys = vec![Vec::new()];
        for length in 0..4 {
            let shorter = Vec::from_iter(keys.iter().filter(|key| key.len() == length).cloned());
            keys.extend(
                shorter.iter().flat_map(|key| b"\0./0".map(|byte| [key, &[byte][..]].concat())),
            );
        }
        for rule in [TO_LAST, TWO_DEEP] {
            for (start, end) in itertools::iproduct!(&keys[1..], &keys[1..]) {
                let Some(shard) = rule.shard_of_range(start, end) else { continue };
                for key in keys.iter().filter(|&key| start <= key && (key < end || end == &[0])) {
                    let is_marked = || rule.branches_above(key).contains(&rule.partition_of(start));
                    assert!(
                        rule.shard_of(key) == shard || is_marked(),
                        "{start:?} {end:?} {key:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_patient_is_one_range() {
        for rule in [TO_LAST, TWO_DEEP] {
            let shard = Some(rule.shard_of(b"patient/7/allergy"));
            assert_eq!(rule.shard_of_range(b"patient/7/", b"patient/70"), shard);
            assert_eq!(rule.shard_of_range(b"patient/7/b", b"patient/70"), shard);
            assert_eq!(rule.shard_of_range(b"patient/7/", b"patient/8/"), None);
        }
        assert_eq!(TWO_DEEP.shard_of(b"patient/7/notes/1"), TWO_DEEP.shard_of(b"patient/7/"));
        assert_eq!(TWO_DEEP.shard_of_range(b"patient/", b"patient0"), None);
    }
}
