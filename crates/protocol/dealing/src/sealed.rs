//! A [`Sealed`] value is encrypted once, and has the same bytes in a command, on a link, in a
//! keeper's cache and on its disk. Acceptors' fragments are cut from it.
//!
//! ```text
//! magic 6 | last x 1 | t 1 | length 4 | key's fingerprint 4 | key 32, with `shamir` only | stripe | ...
//! ```
//!
//! The value is padded to its [`size_class`] and cut into stripes. Each is sealed by AES-256-GCM,
//! with the number of stripes, t and its x as the nonce.
//!
//! With `shamir` the other anchors are zeros under the same key, so dealing needs that key. A keeper
//! deals by address, without the row, when it refills an acceptor. So there the key stays with the value.

use std::ops::{Range, RangeInclusive};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, BufMut, Bytes};
use paxos::{Handle, Quorums, Sharing};
use rand::CryptoRng;
use siphasher::sip128::SipHasher24;
use zeroize::ZeroizeOnDrop;

use crate::keys::SEAL_BYTES;

/// With the fields after it, it cannot be mistaken for the random key that format v8 stored first.
const MAGIC: &[u8; 6] = b"sealed";
const PREFIX_BYTES: usize = 16;

/// Draw one for each value: two values under one key would reveal their difference.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop)]
pub struct ValueKey([u8; ValueKey::BYTES]);

/// How a cluster's values are cut into stripes. The default is `ssms` with t = 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sealer {
    sharing: Sharing,
    threshold: u8,
}

/// Cheap to clone. One that came in a message may be malformed, and then has no fingerprint.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Sealed(pub(crate) Bytes);

/// The fields of a well-formed [`Sealed`].
pub(crate) struct Parts<'a> {
    pub sealer: Sealer,
    len: usize,
    fingerprint: u32,
    /// With `shamir` only.
    pub key: Option<&'a [u8; ValueKey::BYTES]>,
    /// End to end, each with its authenticator.
    pub stripes: &'a [u8],
}

impl ValueKey {
    pub const BYTES: usize = 32;

    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut key = Self([0; Self::BYTES]);
        rng.fill_bytes(&mut key.0);
        key
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self(*bytes)
    }

    /// The only way to the bytes: each caller is a place to review.
    pub fn expose(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    /// Tells a value from one that a losing dealing had at the same address, for a keeper that has
    /// no row at hand. It is stored with the value, and leaves 224 bits of the key unknown.
    pub fn fingerprint(&self) -> u32 {
        crc32fast::hash(&self.0)
    }

    pub(crate) fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("256 bits"))
    }
}

impl Default for Sealer {
    fn default() -> Self {
        Self { sharing: Sharing::Ssms, threshold: 3 }
    }
}

impl Sealer {
    pub fn new(sharing: Sharing, quorums: Quorums) -> Self {
        Self { sharing, threshold: quorums.threshold().try_into().expect("at most 255 acceptors") }
    }

    /// `key` must seal nothing else, ever.
    pub fn seal(self, key: &ValueKey, value: &[u8]) -> Sealed {
        let mut sealed = Vec::with_capacity(self.sealed_bytes(value.len()));
        self.seal_into(key, value, &mut sealed);
        Sealed(sealed.into())
    }

    /// Appends what [`Sealed::parse`] takes. It reads `value` once, and copies nothing.
    pub fn seal_into(self, key: &ValueKey, value: &[u8], out: &mut Vec<u8>) {
        self.put_prefix(key, value.len(), out);
        let stripe_bytes = self.fragment_bytes(value.len()) - SEAL_BYTES;
        let (cipher, mut stripes) = (key.cipher(), value.chunks(stripe_bytes));
        for x in self.stripes() {
            let stripe = stripes.next().unwrap_or_default();
            let padding = vec![0; stripe_bytes - stripe.len()];
            cipher
                .seal_out_of_place_append(self.nonce(x), Aad::empty(), stripe, &padding, out)
                .expect("GCM takes up to 64 GiB");
        }
    }

    /// The length of a value of `value_bytes` once it is sealed.
    pub fn sealed_bytes(self, value_bytes: usize) -> usize {
        PREFIX_BYTES + self.key_bytes() + self.stripes().len() * self.fragment_bytes(value_bytes)
    }

    pub(crate) fn fragment_bytes(self, value_bytes: usize) -> usize {
        size_class(value_bytes).div_ceil(self.stripes().len()) + SEAL_BYTES
    }

    /// The anchors that hold a batch or a value, a stripe each.
    pub(crate) fn stripes(self) -> RangeInclusive<u8> {
        match self.sharing {
            Sharing::Shamir => 0..=0,
            Sharing::Ssms => 1..=self.threshold,
        }
    }

    pub(crate) fn put_prefix(self, key: &ValueKey, value_bytes: usize, out: &mut Vec<u8>) {
        out.put_slice(MAGIC);
        out.put_slice(&[*self.stripes().end(), self.threshold]);
        out.put_u32_le(value_bytes.try_into().expect("a value is below 4 GiB"));
        out.put_u32_le(key.fingerprint());
        out.put_slice(&key.0[..self.key_bytes()]);
    }

    pub(crate) fn nonce(self, x: u8) -> Nonce {
        let mut bytes = [0; NONCE_LEN];
        bytes[..3].copy_from_slice(&[self.stripes().len() as u8, self.threshold, x]);
        Nonce::assume_unique_for_key(bytes)
    }

    /// Whether a sealed value has its own key, and so is not erased by forgetting that elsewhere.
    pub fn includes_key(self) -> bool {
        self.sharing == Sharing::Shamir
    }

    fn key_bytes(self) -> usize {
        if self.includes_key() { ValueKey::BYTES } else { 0 }
    }
}

impl Sealed {
    /// Checks the form, and not the authenticators.
    pub fn parse(bytes: Bytes) -> Option<Self> {
        Self::is_well_formed(&bytes).then_some(Self(bytes))
    }

    pub fn is_well_formed(bytes: &[u8]) -> bool {
        Parts::of(bytes).is_some()
    }

    /// Whether `bytes` begin as a sealed value does, whatever a keeper has stored after it.
    pub fn has_magic(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    /// Where the key lies in `bytes`, if they are a sealed value that has it.
    pub fn place_of_key(bytes: &[u8]) -> Option<Range<usize>> {
        Parts::of(bytes)?.key.map(|key| PREFIX_BYTES..PREFIX_BYTES + key.len())
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// The length of the value itself.
    pub fn len(&self) -> usize {
        self.parts().map_or(0, |parts| parts.len)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// [That of its key](ValueKey::fingerprint).
    pub fn fingerprint(&self) -> Option<u32> {
        Some(self.parts()?.fingerprint)
    }

    /// Any keeper that has the value can tell its handle, so none is stored or passed on with it.
    ///
    /// The last authenticator is 128 bits that pass for random, since every value has its own key. It
    /// keys a pseudorandom function, so that no acceptor is shown bytes of another's fragment.
    pub fn handle(&self) -> Handle {
        let seal = self.0.last_chunk::<SEAL_BYTES>().unwrap_or(&[0; SEAL_BYTES]);
        Handle(SipHasher24::new_with_key(seal).hash(b"handle").as_bytes())
    }

    /// Whether it says that `sealer` sealed it under `key`.
    pub fn claims(&self, sealer: Sealer, key: &ValueKey) -> bool {
        self.parts().is_some_and(|it| (it.sealer, it.fingerprint) == (sealer, key.fingerprint()))
    }

    /// None unless these very bytes were sealed under `key`.
    pub fn open(&self, key: &ValueKey) -> Option<Vec<u8>> {
        let mut value = Vec::new();
        self.open_into(key, &mut value).map(|()| value)
    }

    /// Appends the value, or nothing if it does not open.
    pub fn open_into(&self, key: &ValueKey, out: &mut Vec<u8>) -> Option<()> {
        let (Parts { sealer, len, stripes, .. }, cipher) = (self.parts()?, key.cipher());
        let (start, stripe_bytes) = (out.len(), sealer.fragment_bytes(len) - SEAL_BYTES);
        out.resize(start + stripe_bytes * sealer.stripes().len(), 0);
        let pairs =
            stripes.chunks(stripe_bytes + SEAL_BYTES).zip(out[start..].chunks_mut(stripe_bytes));
        let is_authentic = sealer.stripes().zip(pairs).all(|(x, (stripe, opened))| {
            let (stripe, seal) = stripe.split_at(stripe_bytes);
            cipher.open_separate_gather(sealer.nonce(x), Aad::empty(), stripe, seal, opened).is_ok()
        });
        out.truncate(if is_authentic { start + len } else { start });
        is_authentic.then_some(())
    }

    pub(crate) fn parts(&self) -> Option<Parts<'_>> {
        Parts::of(&self.0)
    }
}

impl<'a> Parts<'a> {
    fn of(bytes: &'a [u8]) -> Option<Self> {
        let (prefix, rest) = bytes.split_first_chunk::<PREFIX_BYTES>()?;
        let mut fields = prefix.strip_prefix(MAGIC)?;
        let (last_stripe, threshold) = (fields.get_u8(), fields.get_u8());
        let sharing = if last_stripe == 0 { Sharing::Shamir } else { Sharing::Ssms };
        let sealer = Sealer { sharing, threshold };
        let (len, fingerprint) = (fields.get_u32_le() as usize, fields.get_u32_le());
        let is_whole =
            last_stripe == *sealer.stripes().end() && bytes.len() == sealer.sealed_bytes(len);
        let (key, stripes) = is_whole.then(|| rest.split_at(sealer.key_bytes()))?;
        Some(Self { sealer, len, fingerprint, key: key.try_into().ok(), stripes })
    }
}

/// Padmé (Nikitin and others, PETS 2019): the length is rounded up to a number with about as many
/// significant bits as its exponent has. From 256 bytes to 64 KiB there are 16 classes to each
/// doubling, which costs 3% on average.
pub fn size_class(bytes: usize) -> usize {
    let exponent = bytes.max(2).ilog2();
    bytes.max(1).next_multiple_of(1 << (exponent - exponent.ilog2() - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sealers() -> [Sealer; 2] {
        [Sealer::default(), Sealer { sharing: Sharing::Shamir, threshold: 3 }]
    }

    #[test]
    fn a_value_of_any_length_opens_under_its_key_alone() {
        let [key, other] = [(); 2].map(|()| ValueKey::random(&mut rand::rng()));
        for sealer in sealers() {
            for len in (0..300).chain([8191, 8192, 8193, 1 << 20]) {
                let value = Vec::from_iter((0..len).map(|at| at as u8 | 1));
                let sealed = sealer.seal(&key, &value);
                assert_eq!((sealed.len(), sealed.0.len()), (len, sealer.sealed_bytes(len)));
                let mut out = b"before".to_vec();
                assert!(sealed.open_into(&other, &mut out).is_none());
                sealed.open_into(&key, &mut out).unwrap();
                assert!(out == [b"before", &value[..]].concat());
            }
        }
    }

    #[test]
    fn a_damaged_stripe_or_a_cut_is_found_out() {
        let key = ValueKey::random(&mut rand::rng());
        for sealer in sealers() {
            let sealed = sealer.seal(&key, &[7; 100]).0;
            assert!((0..sealed.len()).all(|cut| Sealed::parse(sealed.slice(..cut)).is_none()));
            for at in PREFIX_BYTES + sealer.key_bytes()..sealed.len() {
                let mut damaged = sealed.to_vec();
                damaged[at] ^= 1;
                assert!(Sealed(damaged.into()).open(&key).is_none());
            }
        }
    }

    #[test]
    fn with_ssms_it_holds_no_piece_of_its_key() {
        let key = ValueKey::random(&mut rand::rng());
        let sealed = Sealer::default().seal(&key, &[7; 100]).0;
        assert!(!sealed.windows(6).any(|piece| key.0.windows(6).any(|it| it == piece)));
    }

    #[test]
    fn sizes_fall_into_classes() {
        assert_eq!([1025, 7937, 8192, 8193].map(size_class), [1088, 8192, 8192, 8704]);
    }
}
