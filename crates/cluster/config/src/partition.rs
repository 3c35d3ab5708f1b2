//! Which partition a key belongs to. Fixed for the life of a cluster.
//!
//! A key's **partition** is a prefix of it, chosen by a [`Spread`] or else by a depth. All the keys of
//! one partition are in one shard. Only keepers can tell which: that takes the shard key.

use std::num::NonZeroUsize;

use crate::Spread;

const SEPARATOR: u8 = b'/';

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partitioning {
    pub(crate) shards: usize,
    /// The partition ends at the key's `depth`th separator, or at its last if it has fewer.
    pub(crate) depth: Option<NonZeroUsize>,
    pub spread: Option<Spread>,
}

impl Partitioning {
    pub fn partition_of<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        if let Some(spread) = &self.spread {
            return spread.partition_of(key);
        }
        let depth = self.depth.map_or(usize::MAX, NonZeroUsize::get);
        &key[..ends(key).take(depth).last().unwrap_or(0)]
    }

    /// The partition of etcd's range from `key` to `end`, or `None` if it reaches beyond one.
    ///
    /// Without a depth, `a/` is a partition and so is `a/b/`, and no range can tell by its looks
    /// whether it is meant to cover both. The shard of `a/` can: see [`Self::branches_above`].
    pub fn partition_of_range<'a>(&self, key: &'a [u8], end: &[u8]) -> Option<&'a [u8]> {
        let partition = self.partition_of(key);
        if end.is_empty() {
            return Some(partition);
        }
        if let Some(spread) = &self.spread {
            return spread.is_within(key, end).then_some(partition);
        }
        let is_deep_enough = self.depth.is_none_or(|depth| ends(partition).count() == depth.get());
        let is_within = partition
            .split_last()
            .is_none_or(|(_, stem)| end != [0] && end <= &[stem, &[SEPARATOR + 1]].concat()[..]);
        (is_deep_enough && is_within).then_some(partition)
    }

    /// With a depth or a spread there are none, because a range is judged by its looks.
    pub fn has_branches(&self) -> bool {
        self.shards > 1 && self.depth.is_none() && self.spread.is_none()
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
}

/// The position after each separator.
fn ends(key: &[u8]) -> impl Iterator<Item = usize> {
    (1..).zip(key).filter(|&(_, &byte)| byte == SEPARATOR).map(|(end, _)| end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO_LAST: Partitioning = Partitioning { shards: 1000, depth: None, spread: None };
    const TWO_DEEP: Partitioning =
        Partitioning { shards: 1000, depth: NonZeroUsize::new(2), spread: None };

    fn spreading(prefixes: &[&str]) -> Partitioning {
        let prefixes = Vec::from_iter(prefixes.iter().map(|&it| it.to_owned()));
        Partitioning { spread: Some(prefixes.try_into().unwrap()), ..TO_LAST }
    }

    #[test]
    fn all_that_is_not_spread_is_one_partition() {
        let rule = spreading(&["patient/"]);
        for (start, end) in [("/", "0"), ("\0", "patient/"), ("patient0", "\0"), ("a/b/c", "")] {
            assert_eq!(rule.partition_of_range(start.as_bytes(), end.as_bytes()), Some(&[][..]));
        }
        assert_eq!(rule.partition_of(b"patient/7"), rule.partition_of(b"patient/7/notes/1"));
    }

    /// Over all short keys: whatever a range covers is in its partition, or below a branch there.
    #[test]
    fn no_range_misses_a_key_in_silence() {
        let mut keys = vec![Vec::new()];
        for length in 0..4 {
            let shorter = Vec::from_iter(keys.iter().filter(|key| key.len() == length).cloned());
            keys.extend(
                shorter.iter().flat_map(|key| b"\0./0".map(|byte| [key, &[byte][..]].concat())),
            );
        }
        for rule in [TO_LAST, TWO_DEEP, spreading(&["/"]), spreading(&["./", "0/"])] {
            for (start, end) in itertools::iproduct!(&keys[1..], &keys[1..]) {
                let Some(partition) = rule.partition_of_range(start, end) else { continue };
                for key in keys.iter().filter(|&key| start <= key && (key < end || end == &[0])) {
                    let is_marked = || rule.branches_above(key).contains(&rule.partition_of(start));
                    assert!(
                        rule.partition_of(key) == partition || is_marked(),
                        "{start:?} {end:?} {key:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_patient_is_one_range() {
        for rule in [TO_LAST, TWO_DEEP, spreading(&["patient/"])] {
            let partition = Some(rule.partition_of(b"patient/7/allergy"));
            assert_eq!(rule.partition_of_range(b"patient/7/", b"patient/70"), partition);
            assert_eq!(rule.partition_of_range(b"patient/7/b", b"patient/70"), partition);
            assert_eq!(rule.partition_of_range(b"patient/7/", b"patient/8/"), None);
        }
        assert_eq!(
            TWO_DEEP.partition_of(b"patient/7/notes/1"),
            TWO_DEEP.partition_of(b"patient/7/")
        );
        assert_eq!(TWO_DEEP.partition_of_range(b"patient/", b"patient0"), None);
    }
}
