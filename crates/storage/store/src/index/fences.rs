//! [`Fences`] say which block of a table may hold a key. They stay in memory while it is open.
//!
//! The table's own list has the whole last key of each block, and a key of 4 KiB fills a block,
//! so that list can be as large as the table. Fences keep only the start of each key. Where that
//! does not settle a comparison, the caller reads the key from its block.
//!
//! The library can only read its list whole, so it is parsed here, a piece at a time.

use std::cmp::Ordering;
use std::io::{self, Read};

use lsm_tree::table::{BlockHandle, BlockOffset};

use super::tables::read_error;
use crate::{Error, Result};

/// A block has at least 4 KiB of keys and rows, so the fences take under 4% of those.
const KEPT_BYTES: usize = 128;

/// In place of the 0 that precedes each entry of the list.
const END_OF_LIST: u8 = 255;

#[derive(Default)]
pub struct Fences {
    /// The starts of the blocks' last keys, end to end.
    keys: Vec<u8>,
    fences: Vec<Fence>,
}

struct Fence {
    key_start: u32,
    key_bytes: u32,
    offset: u32,
    size: u32,
}

impl Fences {
    /// An entry is a block's offset, size, sequence number and length of key, and then that key.
    pub fn read(list: &mut dyn Read) -> Result<Self> {
        let mut all = Self::default();
        let narrow = |number: u64| u32::try_from(number).map_err(Error::damaged);
        while byte(list)? != END_OF_LIST {
            let (offset, size, _, key_bytes) =
                (varint(list)?, varint(list)?, varint(list)?, varint(list)?);
            let key = &mut [0; KEPT_BYTES][..key_bytes.min(KEPT_BYTES as u64) as usize];
            list.read_exact(key).map_err(read_error)?;
            let mut rest = list.take(key_bytes - key.len() as u64);
            io::copy(&mut rest, &mut io::sink()).map_err(read_error)?;
            all.fences.push(Fence {
                key_start: narrow(all.keys.len() as u64)?,
                key_bytes: key.len() as u32,
                offset: narrow(offset)?,
                size: narrow(size)?,
            });
            all.keys.extend_from_slice(key);
        }
        all.keys.shrink_to_fit();
        all.fences.shrink_to_fit();
        Ok(all)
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
            let kept = &self.keys[fence.key_start as usize..][..fence.key_bytes as usize];
            let is_below = match kept.cmp(start) {
                Ordering::Equal if kept.len() == KEPT_BYTES => ends_below(fence.handle())?,
                order => order.is_lt(),
            };
            (low, high) = if is_below { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }

    pub fn blocks_from(&self, position: usize) -> impl Iterator<Item = BlockHandle> {
        self.fences[position..].iter().map(Fence::handle)
    }
}

impl Fence {
    fn handle(&self) -> BlockHandle {
        BlockHandle::new(BlockOffset(self.offset.into()), self.size)
    }
}

fn byte(list: &mut dyn Read) -> Result<u8> {
    let mut byte = [0];
    list.read_exact(&mut byte).map_err(read_error)?;
    Ok(byte[0])
}

/// Seven bits to a byte, lowest first.
fn varint(list: &mut dyn Read) -> Result<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = byte(list)?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Error::damaged("a table's list of blocks is malformed"))
}

#[cfg(test)]
mod tests {
    use lsm_tree::table::{IndexBlock, KeyedBlockHandle};

    use super::*;

    #[test]
    fn the_list_is_read_as_the_library_writes_it() {
        let entries = [
            (1, 0, 0),
            (127, 127, 127),
            (128, 255, 255),
            (129, 1 << 14, 1 << 40),
            (32_769, u32::MAX, u64::MAX),
        ];
        let key = |bytes: usize| Vec::from_iter((0..bytes).map(|at| !at as u8));
        let handles = entries.map(|(key_bytes, place, seqno)| {
            let handle = BlockHandle::new(BlockOffset(place.into()), place / 2);
            KeyedBlockHandle::new(key(key_bytes).into(), seqno, handle)
        });
        let mut list = Vec::new();
        IndexBlock::encode_into(&mut list, &handles).unwrap();

        let all = Fences::read(&mut &list[..]).unwrap();
        let found = all.fences.iter().map(|it| (it.key_bytes as usize, it.offset, it.size));
        assert!(found.eq(entries.map(|(bytes, at, _)| (bytes.min(KEPT_BYTES), at, at / 2))));
        assert_eq!(all.keys, entries.map(|it| key(it.0.min(KEPT_BYTES))).concat());
        for cut in (0..600).chain([30_000]) {
            assert!(matches!(Fences::read(&mut &list[..cut]), Err(Error::Damaged(_))));
        }
    }
}
