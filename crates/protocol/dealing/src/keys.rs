//! [`Keys`] are all that derives from one seed: the seed's own shares, and the seal.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use paxos::{Sharing, Tag};
use zeroize::Zeroizing;

use crate::entry::SEED_BYTES;
use crate::polynomial::{Point, interpolate};
use crate::{Seed, SiteKey};

/// What sealing adds to a stripe: GCM's authenticator.
pub const SEAL_BYTES: usize = 16;

/// Sets this format apart from any other use of a seed, and from any later format.
const SALT: &[u8] = b"blindlog dealing 1";

/// Wiped when dropped; the cipher library does so for its own key.
pub struct Keys {
    tag: Tag,
    /// "Less safe" in that we pick the nonces. A key serves one dealing, and a nonce one anchor.
    cipher: LessSafeKey,
    /// The seed's polynomials at 0, 1 .. t - 1: the seed itself, then the masks.
    seed_anchors: Zeroizing<Vec<u8>>,
}

impl Keys {
    pub fn derive(
        seed: &Seed,
        site_key: Option<&SiteKey>,
        tag: Tag,
        sharing: Sharing,
        threshold: u8,
    ) -> Self {
        let mode = match sharing {
            Sharing::Shamir => 1,
            Sharing::Ssms => 2,
        };
        let secret =
            Zeroizing::new([&seed.bytes[..], site_key.map_or(&[][..], SiteKey::expose)].concat());
        let root = Salt::new(HKDF_SHA256, SALT).extract(&secret);
        let expand = |label: &[u8; 4], out: &mut [u8]| {
            let info = [label.as_slice(), &[mode, threshold], &tag.to_bytes()];
            let filled = root.expand(&info, Length(out.len())).and_then(|bytes| bytes.fill(out));
            filled.expect("HKDF yields up to 255 blocks, and there are at most 254 masks");
        };

        let mut key = Zeroizing::new([0; 32]);
        expand(b"seal", &mut *key);
        let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("256 bits"));

        let mut seed_anchors = Zeroizing::new(vec![0; usize::from(threshold) * SEED_BYTES]);
        seed_anchors[..SEED_BYTES].copy_from_slice(&seed.bytes);
        expand(b"mask", &mut seed_anchors[SEED_BYTES..]);
        Self { tag, cipher, seed_anchors }
    }

    /// Appends the seed's share numbered `x`.
    pub fn share_seed(&self, x: u8, out: &mut Vec<u8>) {
        assert_ne!(x, 0, "that would be the seed itself");
        let points: Vec<Point> = (0..=u8::MAX).zip(self.seed_anchors.chunks(SEED_BYTES)).collect();
        interpolate(&points, x, out);
    }

    /// Appends `stripe` and `padding`, sealed as one for the anchor `x`.
    pub fn seal(&self, x: u8, stripe: &[u8], padding: &[u8], out: &mut Vec<u8>) {
        // An empty `Bytes` keeps its address but not its memory, which `out` may have been given
        // since. The cipher library would then refuse the two as overlapping.
        let stripe = if stripe.is_empty() { &[] } else { stripe };
        let sealed =
            self.cipher.seal_out_of_place_append(nonce(x), self.aad(), stripe, padding, out);
        sealed.expect("GCM takes up to 64 GiB");
    }

    /// Appends `length` zeros, sealed for the anchor `x`: bytes that pass for random. Plain
    /// counter mode would do, but the library has wider instructions for GCM.
    pub fn seal_zeros(&self, x: u8, length: usize, out: &mut Vec<u8>) {
        assert!(out.is_empty());
        out.resize(length, 0);
        let sealed = self.cipher.seal_in_place_append_tag(nonce(x), self.aad(), out);
        sealed.expect("GCM takes up to 64 GiB");
    }

    /// Decrypts in place, and returns the length without the seal. `None` unless these very
    /// bytes were sealed under this seed and tag, for the anchor `x`.
    pub fn open(&self, x: u8, sealed: &mut [u8]) -> Option<usize> {
        self.cipher.open_in_place(nonce(x), self.aad(), sealed).ok().map(|opened| opened.len())
    }

    fn aad(&self) -> Aad<[u8; 34]> {
        Aad::from(self.tag.to_bytes())
    }
}

fn nonce(x: u8) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[NONCE_LEN - 1] = x;
    Nonce::assume_unique_for_key(bytes)
}

struct Length(usize);

impl KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn an_empty_stripe_is_sealed_wherever_it_points() {
        let buffer = Bytes::from(vec![0; 64]);
        let stripe = buffer.slice(8..8);
        let mut out = Vec::from(buffer);
        out.clear();
        assert_eq!(stripe.as_ptr().addr(), out.as_ptr().addr() + 8);

        let seed = Seed::random(&mut rand::rng());
        let keys = Keys::derive(&seed, None, Tag::default(), Sharing::Ssms, 3);
        keys.seal(1, &stripe, &[0x80], &mut out);
        assert_eq!(keys.open(1, &mut out), Some(1));
    }
}
