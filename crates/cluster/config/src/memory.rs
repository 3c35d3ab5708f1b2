//! Fits a node into the memory that it has.

use crate::{Role, Tuning};

/// A keeper's memory besides its cache: buffers, and rows that have yet to reach the index.
pub const KEEPER_BASE_BYTES: u64 = 500_000_000;
/// The rest of a keeper's least memory, of which the cache gets half.
const KEEPER_SPARE_BYTES_MIN: u64 = 100_000_000;
/// Its queue for the disk, and its buffers.
const ACCEPTOR_BYTES_MIN: u64 = 250_000_000;

impl Role {
    /// With less memory, a node does not start.
    pub fn memory_bytes_min(self) -> u64 {
        match self {
            Self::Keeper => KEEPER_BASE_BYTES + KEEPER_SPARE_BYTES_MIN,
            Self::Acceptor => ACCEPTOR_BYTES_MIN,
        }
    }
}

impl Tuning {
    /// As much again is left for clients' calls, and for what the allocator keeps.
    pub fn cache_bytes_within(&self, memory_bytes: u64) -> u64 {
        let spare_bytes = memory_bytes.saturating_sub(KEEPER_BASE_BYTES);
        self.cache_bytes.min(spare_bytes.max(KEEPER_SPARE_BYTES_MIN) / 2)
    }
}
