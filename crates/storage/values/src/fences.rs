//! [`Fences`] are what memory keeps of a file's table: the first address and a checksum of each block.
//!
//! A table's MACs are checked when it is loaded. Releases then read it dozens of times, and check
//! only that each block is still the same, which is twenty times as quick.

use std::ops::Range;

use paxos::Address;
use segments::{MAC_BYTES, Unreadable};

use crate::format::{self, BLOCK_BYTES, BLOCK_CELLS, CELL_BYTES, Cell};

pub(crate) struct Fences {
    firsts: Vec<Address>,
    checksums: Vec<u32>,
}

/// Some intact blocks of a table. A cell is decoded only when it is asked for.
pub(crate) struct Blocks {
    bytes: Vec<u8>,
    /// Of their cells, in the whole table.
    positions: Range<usize>,
}

impl Fences {
    pub fn of(cells: &[Cell]) -> Self {
        let fence =
            |block: &[Cell]| (block[0].address, crc32fast::hash(&format::encode_block(block)));
        let (firsts, checksums) = cells.chunks(BLOCK_CELLS).map(fence).unzip();
        Self { firsts, checksums }
    }

    /// The blocks that may have a cell in `range`, which `read` fetches by their numbers. None if
    /// any is damaged.
    pub fn read(
        &self,
        range: &Range<Address>,
        read: impl FnOnce(Range<usize>) -> Result<Vec<u8>, Unreadable>,
    ) -> Result<Option<Blocks>, Unreadable> {
        let first = self.firsts.partition_point(|&it| it <= range.start).saturating_sub(1);
        let end = self.firsts.partition_point(|&it| it < range.end).max(first);
        let bytes = read(first..end)?;
        let blocks = bytes.chunks(BLOCK_BYTES).map(|it| &it[..it.len().saturating_sub(MAC_BYTES)]);
        let is_intact =
            blocks.clone().map(crc32fast::hash).eq(self.checksums[first..end].iter().copied());
        let count: usize = blocks.map(|block| block.len() / CELL_BYTES).sum();
        let positions = first * BLOCK_CELLS..first * BLOCK_CELLS + count;
        Ok(is_intact.then_some(Blocks { bytes, positions }))
    }
}

impl Blocks {
    #[inline]
    pub fn get(&self, position: usize) -> Cell {
        let at = position - self.positions.start;
        let offset = at / BLOCK_CELLS * BLOCK_BYTES + at % BLOCK_CELLS * CELL_BYTES;
        Cell::decode(self.bytes[offset..].first_chunk().expect("it is within the blocks"))
    }

    /// Of the first cell that is not below `address`.
    pub fn position(&self, address: Address) -> usize {
        let Range { mut start, mut end } = self.positions;
        while start < end {
            let middle = start.midpoint(end);
            if self.get(middle).address < address { start = middle + 1 } else { end = middle }
        }
        start
    }
}
