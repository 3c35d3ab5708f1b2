//! A [`ShardKey`] keys the hash that picks a record's shard. Providers see which shard each write
//! goes to, so with a public hash they could test guesses at its partition.

use aws_lc_rs::hmac;
use rand::CryptoRng;
use siphasher::sip::SipHasher24;
use zeroize::ZeroizeOnDrop;

const KEY_BYTES: usize = 32;

/// Half of it keys the hash, and the other half the [check](Self::check).
#[derive(Clone, ZeroizeOnDrop)]
pub struct ShardKey([u8; KEY_BYTES]);

impl ShardKey {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self([0; KEY_BYTES]);
        rng.fill_bytes(&mut key.0);
        key
    }

    /// `None` unless there are as many bytes as [`expose`](Self::expose) gives.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }

    /// The only way to the bytes: each caller is a place to review.
    pub fn expose(&self) -> &[u8] {
        &self.0
    }

    /// SipHash-2-4, a pseudorandom function for short inputs. Fixed for a cluster's life.
    pub fn hash(&self, partition: &[u8]) -> u64 {
        SipHasher24::new_with_key(self.0.first_chunk().expect("128 bits")).hash(partition)
    }

    /// Tells this key from any other, and may be public. It covers both halves, and the second
    /// keeps it from being a test of guesses at the first.
    pub fn check(&self) -> u64 {
        let (for_hash, for_check) = self.0.split_at(KEY_BYTES / 2);
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, for_check), for_hash);
        u64::from_be_bytes(*tag.as_ref().first_chunk().expect("256 bits"))
    }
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
