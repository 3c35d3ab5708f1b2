//! A keeper's [`Cache`]: one budget of memory that spares its disk, for all its shards.
//!
//! | part   | share | holds                                          | evicts       |
//! |--------|-------|------------------------------------------------|--------------|
//! | recent | 1/2   | each log's newest entries, as they were dealt  | oldest first |
//! | bodies | 1/4   | values and small bodies that came from a disk  | S3-FIFO      |
//! | blocks | 1/4   | the parts of the index that came from a disk   | S3-FIFO      |
//!
//! The first is the tail of `Entries`, so a write is cached without a copy or an insertion. The
//! parts are fixed so that neither an import nor a flood of cold reads can evict the others.
//!
//! Nothing here is ever invalidated, because nothing that a key names can change. A body gets in
//! only once its slot is committed, and under the number of one opening of one store.

use std::fmt;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lsm_tree::table::DataBlock;
use paxos::{Address, Slot};
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::row::Place;

/// What nobody has read for two of these leaves memory, and so does every deleted record.
pub const EXPIRY_INTERVAL: Duration = Duration::from_mins(10);

/// What an item takes besides its bytes: its key, its links, and two allocations.
const ITEM_BYTES: u64 = 192;

/// Each lock guards at least this much, which leaves room for the largest values.
const STRIPE_BYTES_MIN: u64 = 8 << 20;
const STRIPES_MAX: u64 = 64;

/// Only what is read again gets into this share of a part. The rest is all that a scan can evict.
const PROTECTED_SHARE: f64 = 0.8;

#[derive(Clone)]
pub struct Cache(Arc<Parts>);

struct Parts {
    recent_bytes: u64,
    bodies: Part<(u64, Origin), Arc<Body>>,
    blocks: Part<(u64, u64), DataBlock>,
    next_owner: AtomicU64,
}

/// The hasher has no random seed, so that a simulation repeats. Clients choose none of the keys.
type Part<K, V> = quick_cache::sync::Cache<K, V, ByBytes, FxBuildHasher>;

/// One opening of a store's share of the cache.
pub(crate) struct BodyCache {
    cache: Cache,
    owner: u64,
}

/// One table's share of the cache.
pub(crate) struct BlockCache {
    cache: Cache,
    owner: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    /// It stays the same when its row is rewritten.
    Value(Address),
    Batch(Slot, u32),
}

struct Body {
    bytes: Bytes,
    /// Since the last expiry.
    was_used: AtomicBool,
}

#[derive(Clone)]
struct ByBytes;

impl Cache {
    /// Memory is taken only as it fills.
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(Parts {
            recent_bytes: bytes / 2,
            bodies: part(bytes / 4),
            blocks: part(bytes / 4),
            next_owner: AtomicU64::new(0),
        }))
    }

    /// Drops the bodies that were not read since the last call. Call it every [`EXPIRY_INTERVAL`].
    pub fn expire(&self) {
        // Unlike `retain`, this holds a lock for one item at a time.
        for (key, body) in self.0.bodies.iter() {
            if !body.was_used.swap(false, Relaxed) {
                self.0.bodies.remove(&key);
            }
        }
    }

    pub(crate) fn recent_bytes(&self) -> u64 {
        self.0.recent_bytes
    }

    pub(crate) fn for_bodies(&self) -> BodyCache {
        BodyCache { cache: self.clone(), owner: self.new_owner() }
    }

    pub(crate) fn for_blocks(&self) -> BlockCache {
        BlockCache { cache: self.clone(), owner: self.new_owner() }
    }

    fn new_owner(&self) -> u64 {
        self.0.next_owner.fetch_add(1, Relaxed)
    }
}

impl BodyCache {
    pub fn get(&self, place: &Place) -> Option<Bytes> {
        let body = self.cache.0.bodies.get(&self.key(place))?;
        body.was_used.store(true, Relaxed);
        Some(body.bytes.clone())
    }

    /// Like `get`, but it does not count as a use.
    pub fn peek(&self, place: &Place) -> Option<Bytes> {
        Some(self.cache.0.bodies.peek(&self.key(place))?.bytes.clone())
    }

    /// `place` must be committed. It takes a copy, since `body` may be a slice of far more.
    pub fn insert(&self, place: &Place, body: &[u8]) {
        let body = Body { bytes: Bytes::copy_from_slice(body), was_used: AtomicBool::new(true) };
        self.cache.0.bodies.insert(self.key(place), Arc::new(body));
    }

    fn key(&self, place: &Place) -> (u64, Origin) {
        (self.owner, place.value.map_or(Origin::Batch(place.slot, place.offset), Origin::Value))
    }
}

impl BlockCache {
    pub fn get(&self, offset: u64) -> Option<DataBlock> {
        self.cache.0.blocks.get(&(self.owner, offset))
    }

    pub fn insert(&self, offset: u64, block: DataBlock) {
        self.cache.0.blocks.insert((self.owner, offset), block);
    }

    pub fn remove(&self, offset: u64) {
        self.cache.0.blocks.remove(&(self.owner, offset));
    }
}

impl<K> Weighter<K, Arc<Body>> for ByBytes {
    fn weight(&self, _: &K, body: &Arc<Body>) -> u64 {
        ITEM_BYTES + body.bytes.len() as u64
    }
}

impl<K> Weighter<K, DataBlock> for ByBytes {
    fn weight(&self, _: &K, block: &DataBlock) -> u64 {
        ITEM_BYTES + block.as_slice().len() as u64
    }
}

impl fmt::Debug for Cache {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Cache({} bytes)", 2 * self.0.recent_bytes)
    }
}

fn part<K: Eq + Hash, V: Clone>(bytes: u64) -> Part<K, V>
where
    ByBytes: Weighter<K, V>,
{
    let stripes = 1 << (bytes / STRIPE_BYTES_MIN).clamp(1, STRIPES_MAX).ilog2();
    let options = OptionsBuilder::new()
        .weight_capacity(bytes)
        .estimated_items_capacity((bytes / 4096).max(64) as usize)
        .hot_allocation(PROTECTED_SHARE)
        .shards(stripes)
        .build()
        .expect("they are all within range");
    Part::with_options(options, ByBytes, FxBuildHasher, DefaultLifecycle::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(slot: u64) -> Place {
        Place { slot: Slot(slot), offset: 0, len: 0, check: 0, value: None, key: None }
    }

    #[test]
    fn what_is_read_once_does_not_evict_what_is_read_often() {
        let bodies = Cache::new(4 << 20).for_bodies();
        let read = |slot| {
            let is_hit = bodies.get(&place(slot)).is_some();
            if !is_hit {
                bodies.insert(&place(slot), &[0; 8192]);
            }
            is_hit
        };
        // So that the cache is full of others before the hot ones come.
        (1000..2000).for_each(|slot| _ = read(slot));
        (0..5).flat_map(|_| 0..50).for_each(|slot| _ = read(slot));
        (2000..10_000).for_each(|slot| _ = read(slot));
        assert!((0..50).all(read));
        assert!(bodies.cache.0.bodies.weight() <= 1 << 20);
    }

    #[test]
    fn a_body_that_nobody_reads_leaves_by_the_second_expiry() {
        let cache = Cache::new(1 << 20);
        let bodies = cache.for_bodies();
        (0..2).for_each(|slot| bodies.insert(&place(slot), b"body"));
        cache.expire();
        bodies.get(&place(0));
        cache.expire();
        assert!(bodies.peek(&place(0)).is_some() && bodies.peek(&place(1)).is_none());
    }
}
