//! A [`Keyring`] encrypts what a keeper stores, in blocks that each say how they are opened.
//!
//! ```text
//! key's id 4 | salt 16 | position 12 | length 4 | ciphertext | authenticator 16
//! ```
//!
//! Each entry, table or other thing gets a random salt, and so an AES-256-GCM key of its own. The
//! nonce is the block's position in that thing. Nothing is counted on the disk, so no crash, rollback
//! or clone can bring a key and nonce round again. See `journal/encrypted-disks.md`.

use std::sync::{Arc, LazyLock};
use std::{fmt, io};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::BufMut;

use crate::Disk;

const ID_BYTES: usize = 4;
const HEADER_BYTES: usize = size_of::<CipherId>() + NONCE_LEN + size_of::<u32>();
const TAG_BYTES: usize = 16;

pub type KeyBytes = [u8; 32];

/// A key's id and a salt. It is no secret.
pub type CipherId = [u8; ID_BYTES + 16];

/// Such as an entry's number, and that of a block in it.
pub type Position = (u64, u32);

/// The first key encrypts, and all decrypt. Clones share them.
#[derive(Clone)]
pub struct Keyring(Arc<[([u8; ID_BYTES], hmac::Key)]>);

/// Encrypts or decrypts the blocks of one thing.
pub struct Cipher {
    id: CipherId,
    key: LessSafeKey,
}

impl Keyring {
    pub fn new<'a>(keys: impl IntoIterator<Item = &'a KeyBytes>) -> Self {
        let keys = keys.into_iter().map(|bytes| {
            let key = hmac::Key::new(hmac::HMAC_SHA256, bytes);
            (*hmac::sign(&key, b"id").as_ref().first_chunk().expect("256 bits"), key)
        });
        Self(keys.collect())
    }

    /// Of the first key. It is no help in finding that.
    pub fn id(&self) -> u32 {
        u32::from_be_bytes(self.0[0].0)
    }

    /// For something new.
    pub fn draw(&self, disk: &dyn Disk) -> io::Result<Cipher> {
        Ok(self.with_salt(u128::from(disk.random()?) << 64 | u128::from(disk.random()?)))
    }

    /// The same, for a file that is on no [`Disk`].
    pub fn draw_from_system(&self) -> io::Result<Cipher> {
        let mut salt = [0; 16];
        getrandom::fill(&mut salt)?;
        Ok(self.with_salt(u128::from_le_bytes(salt)))
    }

    /// The one that wrote `block`, or whose id that is. None if its key is not here.
    pub fn cipher_of(&self, block: &[u8]) -> Option<Cipher> {
        let id: CipherId = *block.first_chunk()?;
        let (_, key) = self.0.iter().find(|(own, _)| id.starts_with(own))?;
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(key, &id).as_ref()).expect("256 bits");
        Some(Cipher { id, key: LessSafeKey::new(key) })
    }

    /// For a thing that is one block: see [`Cipher::encrypt_whole`].
    pub fn decrypt_whole(&self, block: &[u8]) -> Option<Vec<u8>> {
        let mut plain = Vec::new();
        self.cipher_of(block)?.decrypt(WHOLE, block, &mut plain).map(|()| plain)
    }

    /// Every intact block anywhere in `file`, decrypted and end to end, for an audit.
    pub fn reveal(&self, file: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        for at in self.0.iter().flat_map(|(id, _)| memchr::memmem::find_iter(file, id)) {
            self.cipher_of(&file[at..]).and_then(|it| it.open(&file[at..], &mut plain));
        }
        plain
    }

    fn with_salt(&self, salt: u128) -> Cipher {
        self.cipher_of(&[&self.0[0].0[..], &salt.to_le_bytes()].concat()).expect("it has that key")
    }
}

/// Has a key that dies with this process. The simulator's is fixed, so that its runs repeat.
impl Default for Keyring {
    fn default() -> Self {
        static KEYRING: LazyLock<Keyring> = LazyLock::new(|| {
            let mut key = KeyBytes::default();
            if !cfg!(feature = "sim") {
                getrandom::fill(&mut key).expect("the system has random bytes");
            }
            Keyring::new([&key])
        });
        KEYRING.clone()
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keyring").finish_non_exhaustive()
    }
}

const WHOLE: Position = (u64::MAX, 0);

impl Cipher {
    /// What a block takes beyond its plain bytes.
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

    pub fn id(&self) -> CipherId {
        self.id
    }

    /// Appends a block. This cipher must have been drawn, and may encrypt only one at `position`.
    pub fn encrypt(&self, position: Position, plain: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.reserve(plain.len() + Self::OVERHEAD_BYTES);
        out.put_slice(&self.id);
        out.put_slice(&nonce(position));
        out.put_u32_le(plain.len().try_into().expect("a block is below 4 GiB"));
        out.put_slice(plain);
        let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
        let nonce = Nonce::assume_unique_for_key(nonce(position));
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        out.put_slice(tag.expect("GCM takes up to 64 GiB").as_ref());
    }

    pub fn encrypt_whole(self, plain: &[u8]) -> Vec<u8> {
        let mut block = Vec::new();
        self.encrypt(WHOLE, plain, &mut block);
        block
    }

    /// Appends what it encrypted at `position`, if `bytes` begin with that very block.
    pub fn decrypt(&self, position: Position, bytes: &[u8], out: &mut Vec<u8>) -> Option<()> {
        bytes.strip_prefix(&self.id)?.strip_prefix(&nonce(position))?;
        self.open(bytes, out)
    }

    fn open(&self, bytes: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let (front, length) = header.split_last_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let (tag, start) = (rest.get(..TAG_BYTES)?, out.len());
        let nonce = Nonce::assume_unique_for_key(*front.last_chunk()?);
        out.resize(start + body.len(), 0);
        let opened =
            self.key.open_separate_gather(nonce, Aad::from(header), body, tag, &mut out[start..]);
        opened.inspect_err(|_| out.truncate(start)).ok()
    }
}

fn nonce((major, minor): Position) -> [u8; NONCE_LEN] {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&major.to_le_bytes());
    nonce[8..].copy_from_slice(&minor.to_le_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_opens_only_unchanged_in_its_place_and_under_its_key() {
        let (old, new) = ([1; 32], [2; 32]);
        let (cipher, mut block) = (Keyring::new([&old]).draw_from_system().unwrap(), Vec::new());
        cipher.encrypt((7, 1), b"record", &mut block);
        let opens = |keyring: &Keyring, position, block: &[u8]| {
            let mut plain = Vec::new();
            keyring.cipher_of(block).and_then(|it| it.decrypt(position, block, &mut plain));
            assert!(plain.is_empty() || plain == b"record");
            !plain.is_empty()
        };
        let both = Keyring::new([&new, &old]);
        assert!(opens(&both, (7, 1), &block));
        assert!(!opens(&both, (7, 0), &block) && !opens(&both, (8, 1), &block));
        assert!(!opens(&Keyring::new([&new]), (7, 1), &block));
        for at in 0..block.len() {
            let mut changed = block.clone();
            changed[at] ^= 1;
            assert!(!opens(&both, (7, 1), &changed) && !opens(&both, (7, 1), &block[..at]));
        }
    }
}
