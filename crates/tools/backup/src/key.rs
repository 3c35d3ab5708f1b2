//! The backup's [`Key`], and the one form in which everything is stored.
//!
//! | bytes | hold |
//! |---|---|
//! | 15, 1 | `blindlog backup`, and the format's number |
//! | 8 | a check that tells a wrong key from damage |
//! | 24 | a random salt |
//! | any, 16 | the contents under AES-256-GCM, and its tag |
//!
//! The AES key is an HMAC of the bytes before the contents and of the object's name. So each key
//! seals one thing, and nothing opens under another name.

use std::path::Path;

use anyhow::Result;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::{Bytes, BytesMut};
use keeper_server::key_file;
use zeroize::Zeroizing;

use crate::Refusal;

const MAGIC: &[u8] = b"blindlog backup";
const FORMAT: u8 = 2;
const KEY_BYTES: usize = 32;
const CHECK_BYTES: usize = 8;
const SALT_BYTES: usize = 24;
const HEADER_BYTES: usize = MAGIC.len() + 1 + CHECK_BYTES + SALT_BYTES;
/// What sealing adds.
pub const SEAL_BYTES: usize = HEADER_BYTES + 16;

/// Why something did not open. It takes the object's full name.
pub type Flaw = fn(String) -> Refusal;

pub struct Key {
    secret: hmac::Key,
    check: [u8; CHECK_BYTES],
}

impl Key {
    /// `None` if there is no such file.
    pub fn read(path: &Path) -> Result<Option<Self>> {
        key_file::read(path, |bytes| bytes.try_into().ok().map(Self::new))
    }

    pub fn create(path: &Path) -> Result<Self> {
        let secret = Zeroizing::new(rand::random::<[u8; KEY_BYTES]>());
        key_file::create(path, &*secret)?;
        Ok(Self::new(&secret))
    }

    pub fn new(secret: &[u8; KEY_BYTES]) -> Self {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let check = *hmac::sign(&secret, b"check").as_ref().first_chunk().expect("256 bits");
        Self { secret, check }
    }

    /// Appends the `parts` to `to`, sealed as one.
    pub fn seal<'a>(
        &self,
        name: &str,
        parts: impl IntoIterator<Item = &'a [u8]>,
        to: &mut Vec<u8>,
    ) {
        let header = self.header(&rand::random::<[u8; SALT_BYTES]>());
        to.extend_from_slice(&header);
        let start = to.len();
        parts.into_iter().for_each(|part| to.extend_from_slice(part));
        let cipher = self.cipher(&header, name);
        let tag = cipher.seal_in_place_separate_tag(nonce(), Aad::empty(), &mut to[start..]);
        to.extend_from_slice(tag.expect("it is far below 64 GiB").as_ref());
    }

    pub fn open(&self, name: &str, sealed: Bytes) -> Result<Bytes, Flaw> {
        if sealed.len() < SEAL_BYTES || !sealed.starts_with(MAGIC) {
            return Err(Refusal::Damaged);
        }
        let mut contents = BytesMut::from(sealed);
        let found = contents.split_to(HEADER_BYTES);
        // Tried with our own header, so that a changed byte there is known for damage.
        let header = self.header(&found[HEADER_BYTES - SALT_BYTES..]);
        let opened = self.cipher(&header, name).open_in_place(nonce(), Aad::empty(), &mut contents);
        match (opened.map(|it| it.len()), found == header) {
            (Ok(length), true) => Ok(contents.freeze().slice(..length)),
            (Err(_), false) if found[MAGIC.len()] != FORMAT => Err(Refusal::OtherFormat),
            (Err(_), false) => Err(Refusal::OtherKey),
            _ => Err(Refusal::Damaged),
        }
    }

    fn header(&self, salt: &[u8]) -> Vec<u8> {
        [MAGIC, &[FORMAT], &self.check, salt].concat()
    }

    fn cipher(&self, header: &[u8], name: &str) -> LessSafeKey {
        let key = hmac::sign(&self.secret, &[header, name.as_bytes()].concat());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("256 bits"))
    }
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
