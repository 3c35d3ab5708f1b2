//! The [`Index`] keeps the map as it stood at some slot, so that a restart replays little.
//!
//! Rows written since then live in memory, above the index, and reach it in sorted heaps. So an
//! index needs no journal, no transactions and no versions of a key: only whole checkpoints.

mod block;
mod failed_reads;
mod fences;
mod headroom;
mod lanes;
mod levels;
mod lsm;
#[cfg(feature = "sim")]
mod memory;
mod scrub;
mod table;
mod tables;
mod tree;
mod v8;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
use paxos::{Chain, ClusterId, ShardId, Slot, Tag};
use serde::{Deserialize, Serialize};

pub(crate) use lanes::map_in_lanes;
pub(crate) use lsm::LsmIndex;
#[cfg(feature = "sim")]
pub use memory::MemoryIndex;
pub use scrub::IndexScrub;

pub use crate::memtable::Memtable;
use crate::merge::{KeyRange, Layer};
use crate::totals::Totals;
use crate::{Error, IndexSize, Result, Row, Wait};

pub trait Index: Send + Sync {
    /// The last checkpoint that reached the disk, if any did.
    fn load(&self) -> Result<Option<Arc<dyn Checkpoint>>>;

    /// Forgets everything. If that is cut short, `load` finds nothing, or damage.
    fn erase(&self) -> Result<()>;

    /// Makes an empty first checkpoint, in an index that has none.
    fn create(&self, mark: Mark) -> Result<Arc<dyn Checkpoint>>;

    /// Begins the next checkpoint, which is the last one plus `memtable`. Does not wait for it.
    fn save(&self, memtable: Memtable, mark: Mark, derived: Bytes);

    /// The last durable checkpoint. It may be a tidier copy of one that was returned before.
    fn latest(&self) -> Result<Arc<dyn Checkpoint>>;

    /// No file of it has a trace of the rows that were deleted below this slot.
    fn purged_below(&self) -> Slot {
        Slot::LIMIT
    }
}

/// The map at one slot. It never changes.
pub trait Checkpoint: Send + Sync {
    fn mark(&self) -> &Mark;

    /// The index keeps no trace of rows that were deleted below this slot. Saving a checkpoint
    /// whose trim point lies higher moves it up to that checkpoint's end.
    fn forgotten_below(&self) -> Slot;

    /// What was saved for [`Derived`](crate::Derived).
    fn derived(&self) -> Result<Bytes>;

    fn size(&self) -> IndexSize;

    /// Begins a search for rot in its files.
    fn scrub(&self) -> IndexScrub {
        IndexScrub::default()
    }

    fn get(&self, key: &[u8], wait: Wait) -> Result<Option<Row>>;

    /// One answer for each key. Where lookups go to a disk, they do so side by side.
    fn get_all(&self, keys: &[&[u8]], wait: Wait) -> Vec<Result<Option<Row>>> {
        keys.iter().map(|key| self.get(key, wait)).collect()
    }

    /// Newest first.
    fn layers(&self, range: KeyRange<'_>, wait: Wait) -> Vec<Layer<'_>>;

    /// See [`Snapshot::part_ends`](crate::Snapshot::part_ends). Each part has so many `blocks`.
    fn part_ends(&self, range: KeyRange<'_>, blocks: usize, count: usize) -> Vec<Bytes>;
}

/// Says which state a map is: all that the store knows besides its rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) cluster: ClusterId,
    pub(crate) shard: ShardId,
    pub(crate) chain: Chain,
    pub(crate) totals: Totals,
}

impl Mark {
    pub(crate) fn is_own(&self, tag: &Tag) -> bool {
        (tag.cluster, tag.shard) == (self.cluster, self.shard)
    }

    /// Fails if an entry that was applied has come back from the disk as another. A sound segment
    /// of another shard or history does that, and cleaning would trim the true one's rows.
    pub(crate) fn check_applied(&self, tag: &Tag) -> Result<()> {
        if self.is_own(tag) && self.chain.dealing(tag.slot).is_none_or(|it| it == tag.dealing) {
            return Ok(());
        }
        Err(Error::damaged(format!("slot {} is another log's", tag.slot)))
    }
}
