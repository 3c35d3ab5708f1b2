//! A [`Salt`] is 64 random bits that belong to one file. They lie in its name and nowhere else.
//!
//! Files are recycled, writes tear, and clients choose the bytes of payloads. So whatever gives a
//! file its structure carries a MAC under the salt. A guess at one is right once in 2^64.

use std::hash::Hasher;
use std::io;

use siphasher::sip::SipHasher24;

use crate::Disk;

pub const MAC_BYTES: usize = 8;

/// Lacks `Debug` and `Display` on purpose: no client or other machine may learn it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Salt(u64);

impl Salt {
    pub fn draw(disk: &dyn Disk) -> io::Result<Self> {
        disk.random().map(Self)
    }

    pub fn from_hex(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }

    /// For the file's name.
    pub fn to_hex(self) -> String {
        format!("{:016x}", self.0)
    }

    /// `context` says what the bytes were written for, such as a file and an offset.
    pub fn mac(self, context: &[u64], bytes: &[u8]) -> [u8; MAC_BYTES] {
        let mut hasher = SipHasher24::new_with_keys(self.0, 0);
        context.iter().for_each(|word| hasher.write_u64(*word));
        hasher.write(bytes);
        hasher.finish().to_le_bytes()
    }

    /// `bytes` without the MAC that ends them, if that is right.
    pub fn verify<'a>(self, context: &[u64], bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (covered, stored) = bytes.split_last_chunk()?;
        (self.mac(context, covered) == *stored).then_some(covered)
    }
}

/// A file's name as errors show it, since they may be passed on: with a `*` for its salt.
pub fn without_salt(name: &str) -> String {
    let is_salt = |part: &str| part.len() == 16 && Salt::from_hex(part).is_some();
    Vec::from_iter(name.split('.').map(|part| if is_salt(part) { "*" } else { part })).join(".")
}
