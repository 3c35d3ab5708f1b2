//! A table's blocks of rows, for those who go through all of them: checkpoints and merges.
//!
//! The format is the `lsm-tree` library's, which also does the lookups. Its own way to encode and
//! decode takes two allocations for each row, which were most of the cost of a merge.
//!
//! ```text
//! block     row | row | ... | 255 | offset of each restart | hash buckets | trailer 31
//! restart   is a tombstone | 0 | key's length | key | value's length | value
//! other     is a tombstone | 0 | length shared with the restart's key | rest's length | rest | ...
//! ```

use std::ops::Range;
use std::rc::Rc;

use lsm_tree::table::DataBlock;
use lsm_tree::table::util::{SliceIndexes, longest_shared_prefix_length};

use crate::merge::Keyed;

/// Nearly all reads are of one key. These spare them a search through each block.
const HASH_RATIO: f32 = 1.33;
const RESTART_INTERVAL: u8 = 8;

/// A hash bucket has the number of a restart, or one of these.
const EMPTY_BUCKET: u8 = 254;
const SHARED_BUCKET: u8 = 255;
const END_OF_ROWS: u8 = 255;

#[derive(Default)]
pub struct BlockBuilder {
    bytes: Vec<u8>,
    restarts: Vec<u32>,
    /// Where the last restart's key lies, and the two parts of the last key.
    base: Range<usize>,
    last_key: (usize, Range<usize>),
    /// Of the keys and values, before any is shortened.
    pub row_bytes: usize,
    rows: usize,
}

/// One row of a decoded block.
pub struct Item {
    block: Rc<Decoded>,
    position: usize,
}

struct Decoded {
    block: DataBlock,
    keys: Vec<u8>,
    /// Where each key lies in `keys`, and its value in `block`.
    rows: Vec<(Range<usize>, Option<Range<usize>>)>,
}

impl BlockBuilder {
    /// Keys must ascend. None makes a tombstone.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let is_restart = self.rows.is_multiple_of(RESTART_INTERVAL.into());
        let mut shared = 0;
        if is_restart {
            self.restarts.push(self.bytes.len() as u32);
        }
        self.bytes.extend_from_slice(&[value.is_none().into(), 0]);
        if !is_restart {
            shared = longest_shared_prefix_length(&self.bytes[self.base.clone()], key);
            self.put_length(shared);
        }
        self.last_key = (shared, self.put(&key[shared..]));
        if is_restart {
            self.base = self.last_key.1.clone();
        }
        self.row_bytes += key.len() + value.map_or(0, |value| self.put(value).len());
        self.rows += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn last_key(&self) -> Vec<u8> {
        let (shared, rest) = self.last_key.clone();
        [&self.bytes[self.base.start..][..shared], &self.bytes[rest]].concat()
    }

    /// `hashes` end with the filter's hash of each key. It must be cleared afterwards.
    pub fn finish(&mut self, hashes: &[u64]) -> &[u8] {
        let Self { bytes, restarts, rows, .. } = self;
        bytes.push(END_OF_ROWS);
        let restarts_at = bytes.len();
        let width = if restarts.iter().all(|&it| it <= u16::MAX.into()) { 2 } else { 4 };
        restarts.iter().for_each(|it| bytes.extend_from_slice(&it.to_le_bytes()[..width]));
        let (mut buckets_at, mut buckets) = (0, 0);
        if restarts.len() <= EMPTY_BUCKET.into() {
            (buckets_at, buckets) = (bytes.len(), (*rows as f32 * HASH_RATIO) as usize);
            bytes.resize(buckets_at + buckets, EMPTY_BUCKET);
            for (row, hash) in hashes[hashes.len() - *rows..].iter().enumerate() {
                let bucket = &mut bytes[buckets_at + (hash % buckets as u64) as usize];
                let restart = (row / usize::from(RESTART_INTERVAL)) as u8;
                let is_own = (*bucket == EMPTY_BUCKET) | (*bucket == restart);
                *bucket = if is_own { restart } else { SHARED_BUCKET };
            }
        }
        bytes.extend([RESTART_INTERVAL, width as u8]);
        for field in [restarts.len(), restarts_at, buckets, buckets_at] {
            bytes.extend((field as u32).to_le_bytes());
        }
        // Keys are shortened, and neither they nor values have a fixed length.
        bytes.extend([1, 0, 0, 0, 0, 0, 0, 0, 0]);
        bytes.extend((*rows as u32).to_le_bytes());
        bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.restarts.clear();
        (self.rows, self.row_bytes) = (0, 0);
    }

    /// Returns where they lie, after their length.
    #[inline]
    fn put(&mut self, bytes: &[u8]) -> Range<usize> {
        self.put_length(bytes.len());
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    #[inline]
    fn put_length(&mut self, mut length: usize) {
        while length >= 0x80 {
            self.bytes.push(length as u8 | 0x80);
            length >>= 7;
        }
        self.bytes.push(length as u8);
    }
}

/// The rows of `block` whose keys are `from` or later.
pub fn items_from(block: DataBlock, from: &[u8]) -> impl Iterator<Item = Item> + use<> {
    let bytes: &[u8] = block.as_slice();
    let (mut keys, mut rows) = (Vec::with_capacity(bytes.len()), Vec::with_capacity(block.len()));
    let place = |it: &SliceIndexes| it.0..it.1;
    for row in block.iter() {
        let start = keys.len();
        if let Some(prefix) = &row.prefix {
            keys.extend_from_slice(&bytes[place(prefix)]);
        }
        keys.extend_from_slice(&bytes[place(&row.key)]);
        let value = row.value.as_ref().map_or(0..0, place);
        rows.push((start..keys.len(), (!row.value_type.is_tombstone()).then_some(value)));
    }
    let positions = rows.iter().take_while(|it| keys[it.0.clone()] < *from).count()..rows.len();
    let block = Rc::new(Decoded { block, keys, rows });
    positions.map(move |position| Item { block: block.clone(), position })
}

impl Item {
    /// None for a tombstone.
    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        let place = self.block.rows[self.position].1.clone();
        place.map(|place| &self.block.block.as_slice()[place])
    }
}

impl Keyed for Item {
    #[inline]
    fn key(&self) -> &[u8] {
        &self.block.keys[self.block.rows[self.position].0.clone()]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
    use lsm_tree::{InternalValue, ValueType};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_block_has_the_bytes_that_the_library_would_give_it() {
        let (rng, mut builder) = (&mut StdRng::seed_from_u64(0), BlockBuilder::default());
        let few = (1..100).map(|rows| (rows, 1 + rows * 3));
        // Also offsets of over 16 bits, and on both sides of the most restarts that buckets can name.
        for (count, bytes_max) in few.chain([(30, 30_000), (2032, 3), (2033, 3)]) {
            let mut rows = BTreeMap::new();
            while rows.len() < count {
                let shared = vec![7; rng.random_range(0..bytes_max)];
                let value = rng.random_bool(0.8).then(|| vec![1; rng.random_range(0..bytes_max)]);
                rows.insert([&shared[..], &rng.random::<[u8; 2]>()].concat(), value);
            }
            let items = Vec::from_iter(rows.iter().map(|(key, value)| {
                builder.push(key, value.as_deref());
                assert_eq!(builder.last_key(), *key);
                let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
                InternalValue::from_components(&key[..], value.clone().unwrap_or_default(), 0, kind)
            }));
            let expected = DataBlock::encode_into_vec(&items, RESTART_INTERVAL, HASH_RATIO);
            let hashes = Vec::from_iter(rows.keys().map(|key| Bloom::get_hash(key)));
            assert!(builder.finish(&hashes) == expected.unwrap(), "{count} rows");
            builder.clear();
        }
    }
}
