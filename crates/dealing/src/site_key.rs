//! A [`SiteKey`] is a secret of the keepers alone, without which even all shares reveal nothing.

use aws_lc_rs::hmac;
use rand::CryptoRng;
use zeroize::ZeroizeOnDrop;

const SITE_KEY_BYTES: usize = 32;

/// Always random, never a passphrase: whoever has enough shares can test a guess at it.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SiteKey([u8; SITE_KEY_BYTES]);

impl SiteKey {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self([0; SITE_KEY_BYTES]);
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

    /// Tells this key from any other, and may be public: it is a pseudorandom function of the
    /// key, so it is no help in finding it.
    pub fn check(&self) -> u64 {
        let tag =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"blindlog site key check");
        u64::from_be_bytes(*tag.as_ref().first_chunk().expect("256 bits"))
    }
}
