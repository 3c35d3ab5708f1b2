//! [`Fences`] say which block of a table may hold a key. They stay in memory while it is open.
//!
//! A key of 4 KiB fills a block, so the blocks' last keys can be as large as the table. Fences keep
//! only the start of each. Where that does not settle a comparison, the caller reads the block.

use std::cmp::Ordering;

use lsm_tree::table::{BlockHandle, BlockOffset};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// A block has at least 4 KiB of keys and rows, so the fences take under 4% of those.
pub const KEPT_BYTES: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub struct Fences {
    /// The starts of the blocks' last keys, end to end.
    keys: Vec<u8>,
    fences: Vec<Fence>,
}

#[derive(Serialize, Deserialize)]
struct Fence {
    key_start: u32,
    key_bytes: u32,
    offset: u32,
    size: u32,
}

impl Fences {
    /// Adds the next block.
    pub fn push(&mut self, last_key: &[u8], offset: u64, size: u64) -> Result<()> {
        let narrow = |number: u64| u32::try_from(number).map_err(Error::damaged);
        let key = &last_key[..last_key.len().min(KEPT_BYTES)];
        self.fences.push(Fence {
            key_start: narrow(self.keys.len() as u64)?,
            key_bytes: key.len() as u32,
            offset: narrow(offset)?,
            size: narrow(size)?,
        });
        self.keys.extend_from_slice(key);
        Ok(())
    }

    pub fn shrink_to_fit(&mut self) {
        self.keys.shrink_to_fit();
        self.fences.shrink_to_fit();
    }

    /// The position of the first block whose last key is not below `key`, or else one past the end.
    ///
    /// `ends_below` says whether a block's last key is below `key`. It is asked only about blocks
    /// whose last key shares its first [`KEPT_BYTES`] with `key`, in a binary search.
    pub fn seek(
        &self,
        key: &[u8],
        ends_below: impl Fn(BlockHandle) -> Result<bool>,
    ) -> Result<usize> {
        let start = &key[..key.len().min(KEPT_BYTES)];
        let (mut low, mut high) = (0, self.fences.len());
        while low < high {
            let middle = low.midpoint(high);
            let fence = &self.fences[middle];
            let kept = self.kept(fence);
            let is_below = match kept.cmp(start) {
                Ordering::Equal if kept.len() == KEPT_BYTES => ends_below(fence.handle())?,
                order => order.is_lt(),
            };
            (low, high) = if is_below { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }

    /// The start of each block's last key, and the block's size, but for those that surely end below `key`.
    pub fn ends_from(&self, key: &[u8]) -> impl Iterator<Item = (&[u8], u64)> + use<'_> {
        let start = &key[..key.len().min(KEPT_BYTES)];
        let later = &self.fences[self.fences.partition_point(|fence| self.kept(fence) < start)..];
        later.iter().map(|fence| (self.kept(fence), fence.size.into()))
    }

    pub fn blocks_from(&self, position: usize) -> impl Iterator<Item = BlockHandle> {
        self.fences[position..].iter().map(Fence::handle)
    }

    fn kept(&self, fence: &Fence) -> &[u8] {
        &self.keys[fence.key_start as usize..][..fence.key_bytes as usize]
    }
}

impl Fence {
    fn handle(&self) -> BlockHandle {
        BlockHandle::new(BlockOffset(self.offset.into()), self.size)
    }
}
