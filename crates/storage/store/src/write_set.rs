//! A [`WriteSet`] is what one batch does to each key that it writes.
//!
//! Writes lie in the order in which their keys were first written, and a hash table finds them. Only
//! scans and encoding need the order of the keys, so that is worked out when it is asked for.

use std::sync::{Arc, LazyLock};

use hashbrown::HashTable;
use parking_lot::Mutex;

use crate::merge::KeyRange;
use crate::row::{Footprint, Row, Short};

/// Clients choose keys, so they must not be able to tell which ones collide.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

/// A key with its hash, which is the same for every table in this process.
#[derive(Clone, Copy)]
pub(crate) struct Hashed<'a> {
    pub key: &'a [u8],
    pub hash: u64,
}

#[derive(Default)]
pub(crate) struct WriteSet {
    writes: Vec<Pending>,
    /// Theirs again, close together, for those who need no more.
    hashes: Vec<u64>,
    positions: HashTable<u32>,
    /// The positions of the first so many writes, in the order of their keys.
    order: Mutex<Arc<Vec<u32>>>,
}

pub(crate) struct Pending {
    pub key: Short,
    pub hash: u64,
    /// None for a delete.
    pub row: Option<Row>,
    /// Of the row that the key had before this batch. If nobody stated it, it is looked up.
    pub replaced: Option<Footprint>,
}

impl<'a> Hashed<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        Self { key, hash: HASHER.hash_one(key) }
    }
}

impl Pending {
    pub fn hashed(&self) -> Hashed<'_> {
        Hashed { key: &self.key, hash: self.hash }
    }

    pub fn is_of(&self, key: Hashed) -> bool {
        self.hash == key.hash && *self.key == *key.key
    }
}

impl WriteSet {
    pub fn with_capacity(writes: usize) -> Self {
        let (hashes, positions) = (Vec::with_capacity(writes), HashTable::with_capacity(writes));
        Self { writes: Vec::with_capacity(writes), hashes, positions, order: Mutex::default() }
    }

    /// By position.
    pub fn writes(&self) -> &[Pending] {
        &self.writes
    }

    pub fn hashes(&self) -> &[u64] {
        &self.hashes
    }

    pub fn position(&self, key: Hashed) -> Option<usize> {
        let found = self.positions.find(key.hash, |&at| self.writes[at as usize].is_of(key));
        found.map(|&at| at as usize)
    }

    pub fn row_mut(&mut self, position: usize) -> &mut Option<Row> {
        &mut self.writes[position].row
    }

    /// `key` must not be here yet.
    pub fn push(&mut self, key: Hashed, row: Option<Row>, replaced: Option<Footprint>) {
        let position = u32::try_from(self.writes.len()).expect("a batch is far below 4 GiB");
        self.positions.insert_unique(key.hash, position, |&at| self.hashes[at as usize]);
        self.hashes.push(key.hash);
        self.writes.push(Pending { key: key.key.into(), hash: key.hash, row, replaced });
    }

    /// Removes and returns the writes from `position` on.
    pub fn drain_from(&mut self, position: usize) -> impl Iterator<Item = Pending> {
        for (at, write) in self.writes.iter().enumerate().skip(position) {
            let entry = self.positions.find_entry(write.hash, |&it| it as usize == at);
            entry.expect("each write is in the table").remove();
        }
        let order = self.order.get_mut();
        if order.len() > position {
            Arc::make_mut(order).retain(|&at| (at as usize) < position);
        }
        self.hashes.truncate(position);
        self.writes.drain(position..)
    }

    /// In the order of their keys.
    pub fn range<'a>(&'a self, range: KeyRange) -> impl Iterator<Item = &'a Pending> + use<'a> {
        let order = self.order();
        let seek = |key: &[u8]| order.partition_point(|&at| *self.writes[at as usize].key < *key);
        let (first, end) = (seek(range.0), range.1.map_or(order.len(), seek));
        (first..end).map(move |rank| &self.writes[order[rank] as usize])
    }

    /// Sorts the writes that are new since the last call, and merges them in from the back. So a
    /// command that writes and scans in turn does not compare every key each time.
    fn order(&self) -> Arc<Vec<u32>> {
        let mut shared = self.order.lock();
        if shared.len() < self.writes.len() {
            let (order, key) =
                (Arc::make_mut(&mut shared), |at: u32| &self.writes[at as usize].key);
            let mut old = order.len();
            let new = (old as u32..self.writes.len() as u32).map(|at| (beginning(key(at)), at));
            let mut new = Vec::from_iter(new);
            new.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| key(a.1).cmp(key(b.1))));
            order.resize(self.writes.len(), 0);
            for (new_before, &(_, at)) in new.iter().enumerate().rev() {
                let old_before = order[..old].partition_point(|&it| key(it) < key(at));
                order.copy_within(old_before..old, old_before + new_before + 1);
                (order[old_before + new_before], old) = (at, old_before);
            }
        }
        shared.clone()
    }
}

/// Orders keys as they are ordered, unless it is equal. Most sorting then visits no key.
fn beginning(key: &[u8]) -> u128 {
    let (mut bytes, len) = ([0; 16], key.len().min(16));
    bytes[..len].copy_from_slice(&key[..len]);
    u128::from_be_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn scans_between_writes_and_undoing_see_each_key_once_and_in_order() {
        let (mut set, mut model) = (WriteSet::default(), BTreeSet::new());
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..2000 {
            for _ in 0..rng.random_range(0..8) {
                let key = rng.random_range(0..4096u16).to_be_bytes();
                assert_eq!(set.position(Hashed::new(&key)).is_some(), model.contains(&key[..]));
                if model.insert(key.to_vec()) {
                    set.push(Hashed::new(&key), None, None);
                }
            }
            let kept = set.writes().len().saturating_sub(rng.random_range(0..5));
            set.drain_from(kept).for_each(|write| assert!(model.remove(&write.key[..])));
            let [from, to] = [(); 2].map(|()| rng.random_range(0..4096u16).to_be_bytes());
            let expected = model.iter().filter(|key| from[..] <= key[..] && key[..] < to[..]);
            assert!(set.range((&from, Some(&to))).map(|write| &write.key[..]).eq(expected));
        }
    }
}
