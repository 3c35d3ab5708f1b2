//! The library's list of a table's blocks has each one's whole last key, and can be as large as the
//! table. The library can only read it whole, so it is parsed here, a piece at a time.

use std::io::{self, Read};

use crate::index::fences::{Fences, KEPT_BYTES};
use crate::index::tables::read_error;
use crate::{Error, Result};

/// In place of the 0 that precedes each entry of the list.
const END_OF_LIST: u8 = 255;

/// An entry is a block's offset, size, sequence number and length of key, and then that key.
pub fn read(list: &mut dyn Read) -> Result<Fences> {
    let mut all = Fences::default();
    while byte(list)? != END_OF_LIST {
        let (offset, size, _, key_bytes) =
            (varint(list)?, varint(list)?, varint(list)?, varint(list)?);
        let key = &mut [0; KEPT_BYTES][..key_bytes.min(KEPT_BYTES as u64) as usize];
        list.read_exact(key).map_err(read_error)?;
        let mut rest = list.take(key_bytes - key.len() as u64);
        io::copy(&mut rest, &mut io::sink()).map_err(read_error)?;
        all.push(key, offset, size)?;
    }
    Ok(all)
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
    use lsm_tree::table::{BlockHandle, BlockOffset, IndexBlock, KeyedBlockHandle};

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

        let all = read(&mut &list[..]).unwrap();
        let mut right = Fences::default();
        for (bytes, at, _) in entries {
            right.push(&key(bytes), at.into(), (at / 2).into()).unwrap();
        }
        assert_eq!(postcard::to_stdvec(&all), postcard::to_stdvec(&right));
        for cut in (0..600).chain([30_000]) {
            assert!(matches!(read(&mut &list[..cut]), Err(Error::Damaged(_))));
        }
    }
}
