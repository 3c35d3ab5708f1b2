//! The payload of an entry in an encrypted segment: [blocks](crate::Keyring) of 4 KiB, so that a
//! part can be read by itself. The last one is shorter, and may be empty.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::{Cipher, Disk, Keyring};

const PLAIN_BYTES: usize = 4096;
const BLOCK_BYTES: usize = PLAIN_BYTES + Cipher::OVERHEAD_BYTES;

pub fn stored_bytes(plain_bytes: usize) -> usize {
    plain_bytes + (plain_bytes / PLAIN_BYTES + 1) * Cipher::OVERHEAD_BYTES
}

pub fn encrypt(
    keyring: &Keyring,
    disk: &dyn Disk,
    number: u64,
    pieces: &[impl AsRef<[u8]>],
) -> io::Result<Vec<u8>> {
    let plain = Vec::from_iter(pieces.iter().map(AsRef::as_ref)).concat();
    let (cipher, mut stored) = (keyring.draw(disk)?, Vec::with_capacity(stored_bytes(plain.len())));
    let whole = plain.chunks_exact(PLAIN_BYTES);
    for (index, block) in (0..).zip(whole.clone().chain([whole.remainder()])) {
        cipher.encrypt((number, index), block, &mut stored);
    }
    Ok(stored)
}

pub fn decrypt(keyring: &Keyring, number: u64, stored: &[u8]) -> Option<Bytes> {
    decrypt_from(keyring, number, 0, stored).filter(|it| stored_bytes(it.len()) == stored.len())
}

/// Where the blocks lie that hold `part`. The entry may end sooner.
pub fn place_of(part: &Range<usize>) -> Option<Range<usize>> {
    let end = part.end.div_ceil(PLAIN_BYTES).max(part.start / PLAIN_BYTES + 1);
    end.checked_mul(BLOCK_BYTES).map(|end| part.start / PLAIN_BYTES * BLOCK_BYTES..end)
}

/// `stored` was read at [`place_of`].
pub fn decrypt_part(
    keyring: &Keyring,
    number: u64,
    part: &Range<usize>,
    stored: &[u8],
) -> Option<Bytes> {
    let plain = decrypt_from(keyring, number, (part.start / PLAIN_BYTES) as u32, stored)?;
    Some(plain.slice_ref(plain.get(part.start % PLAIN_BYTES..)?.get(..part.len())?))
}

fn decrypt_from(keyring: &Keyring, number: u64, first: u32, stored: &[u8]) -> Option<Bytes> {
    let (cipher, mut plain) = (keyring.cipher_of(stored)?, Vec::with_capacity(stored.len()));
    for (index, block) in (first..).zip(stored.chunks(BLOCK_BYTES)) {
        cipher.decrypt((number, index), block, &mut plain)?;
    }
    Some(plain.into())
}
