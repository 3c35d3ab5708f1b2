//! The two secrets of the keepers that are plain random bytes: [`SiteKey`] and [`ShardKey`].

use std::marker::PhantomData;

use aws_lc_rs::hmac;
use rand::CryptoRng;
use siphasher::sip::SipHasher24;
use zeroize::Zeroizing;

const KEY_BYTES: usize = 32;

/// `Use` keeps one kind from being passed for the other.
#[derive(Clone)]
pub struct Secret<Use>(Zeroizing<[u8; KEY_BYTES]>, PhantomData<Use>);

/// Without it, even all shares reveal nothing. Always random, never a passphrase: whoever has
/// enough shares can test a guess at it.
pub type SiteKey = Secret<ForSites>;

/// Keys the hash that picks a record's shard. Providers see which shard each write goes to, so
/// with a public hash they could test guesses at its partition.
pub type ShardKey = Secret<ForShards>;

#[derive(Clone)]
pub enum ForSites {}

#[derive(Clone)]
pub enum ForShards {}

impl<Use> Secret<Use> {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self(Zeroizing::default(), PhantomData);
        rng.fill_bytes(&mut *key.0);
        key
    }

    /// `None` unless there are as many bytes as [`expose`](Self::expose) gives.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(Zeroizing::new(bytes.try_into().ok()?), PhantomData))
    }

    /// The only way to the bytes: each caller is a place to review.
    pub fn expose(&self) -> &[u8] {
        &*self.0
    }
}

impl SiteKey {
    /// Tells this key from any other, and may be public: it is a pseudorandom function of the
    /// key, so it is no help in finding it.
    pub fn check(&self) -> u64 {
        short_hmac(self.expose(), b"blindlog site key check")
    }
}

impl ShardKey {
    /// SipHash-2-4, a pseudorandom function for short inputs, under the key's first half. Fixed
    /// for a cluster's life.
    pub fn hash(&self, partition: &[u8]) -> u64 {
        SipHasher24::new_with_key(self.0.first_chunk().expect("128 bits")).hash(partition)
    }

    /// Tells this key from any other, and may be public. It covers both halves, and the second
    /// keeps it from being a test of guesses at the first.
    pub fn check(&self) -> u64 {
        self.check_with(&[])
    }

    /// The same for the key together with the rule that chooses partitions.
    pub fn check_with(&self, rule: &[u8]) -> u64 {
        let (for_hash, for_check) = self.0.split_at(KEY_BYTES / 2);
        short_hmac(for_check, &zeroize::Zeroizing::new([for_hash, rule].concat()))
    }
}

fn short_hmac(key: &[u8], message: &[u8]) -> u64 {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    u64::from_be_bytes(*tag.as_ref().first_chunk().expect("256 bits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this changes, every sharded cluster looks for its records in the wrong place. The
    /// example is from appendix A of the SipHash paper.
    #[test]
    fn the_hash_is_fixed() {
        let bytes = Vec::from_iter(0..32);
        let key = ShardKey::from_bytes(&bytes).unwrap();
        assert_eq!(key.hash(&bytes[..15]), 0xa129_ca61_49be_45e5);
    }

    #[test]
    fn the_check_depends_on_every_byte() {
        let key = ShardKey::random(&mut rand::rng());
        for byte in 0..KEY_BYTES {
            let mut other = key.clone();
            other.0[byte] ^= 1;
            assert_ne!(other.check(), key.check());
        }
    }
}
