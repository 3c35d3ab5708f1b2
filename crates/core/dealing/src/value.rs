//! A [`Value`] is a large body that is sealed and split by itself, so that it can outlive its slot.
//!
//! It is padded to a size class, and then shared like a batch (see the crate's description), with
//! two differences. Its key is random and is not shared: it travels in the slot's batch, so the
//! fragments are of no use once the last header that names them is gone. And the nonce holds the
//! mode and t besides x, since the key is not derived from them.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use paxos::{AcceptorId, Address, Fragment};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::keys::SEAL_BYTES;
use crate::polynomial::{Point, interpolate};
use crate::rebuild::{SUBSETS_MAX, subsets};
use crate::{Dealer, Plaintext};

/// Cheap to clone. Lacks `Debug` on purpose.
#[derive(Clone, Serialize, Deserialize)]
pub struct Value {
    pub address: Address,
    pub key: ValueKey,
    #[serde(skip)]
    pub body: Plaintext,
}

/// All that a header says about a value, which is all that it takes to rebuild it.
#[derive(Clone)]
pub struct ValueRef {
    pub address: Address,
    pub key: ValueKey,
    pub len: u32,
}

/// Draw one for each value: two values under one key would reveal their difference.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct ValueKey([u8; ValueKey::BYTES]);

pub struct RebuiltValue {
    pub value: Value,
    /// Those whose fragment is not what was dealt. Only looked for if some did not combine.
    pub forged: Vec<AcceptorId>,
}

/// Gives each value of a salvaged log a key that is unrelated to its old one, so that no fragment of
/// the new cluster combines with one of the old, or opens under an old header.
pub struct Rekeying(hmac::Key);

impl Rekeying {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, ValueKey::random(rng).expose()))
    }

    /// The new key for an old one, and the old for a new. So no table of keys is needed.
    pub fn switch(&self, address: Address, key: &ValueKey) -> ValueKey {
        let place = [address.slot.0, address.index.into()].map(u64::to_be_bytes);
        let (pad, mut key) = (hmac::sign(&self.0, place.as_flattened()), key.clone());
        key.0.iter_mut().zip(pad.as_ref()).for_each(|(byte, pad)| *byte ^= pad);
        key
    }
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

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("256 bits"))
    }
}

impl Value {
    /// About what it takes in memory, in a message or on a disk.
    pub fn weight(&self) -> usize {
        self.body.len() + ValueKey::BYTES + Fragment::OVERHEAD_BYTES
    }
}

impl wire::Message for Value {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.body.0);
    }
}

impl Dealer {
    /// For each of `numbers`, its fragment of each value: the same bytes every time. The fragments
    /// of one number share their memory.
    pub fn deal_values(&self, values: &[Value], numbers: &[AcceptorId]) -> Vec<Vec<Fragment>> {
        if values.is_empty() {
            return vec![Vec::new(); numbers.len()];
        }
        let length = |value: &Value| self.fragment_bytes(value.body.len());
        let total = values.iter().map(length).sum();
        let is_anchor = |number: &AcceptorId| self.anchors().contains(&number.0);
        let is_needed =
            |x: &u8| numbers.contains(&AcceptorId(*x)) || !numbers.iter().all(is_anchor);
        let mut anchors = Vec::from_iter(
            self.anchors().filter(is_needed).map(|x| (x, Vec::with_capacity(total))),
        );
        for value in values {
            let cipher = value.key.cipher();
            for (x, sealed) in &mut anchors {
                self.seal_stripe(&cipher, *x, value.body.expose(), sealed);
            }
        }

        let anchors = Vec::from_iter(anchors.into_iter().map(|(x, it)| (x, Bytes::from(it))));
        let points: Vec<Point> = anchors.iter().map(|(x, sealed)| (*x, &sealed[..])).collect();
        let fragments_of = |&number: &AcceptorId| {
            assert!(self.is_share_number(number), "there is no acceptor {number}");
            let anchor = anchors.iter().find(|(x, _)| *x == number.0);
            let mut all = anchor.map_or_else(
                || {
                    let mut all = Vec::with_capacity(total);
                    interpolate(&points, number.0, &mut all);
                    all.into()
                },
                |(_, sealed)| sealed.clone(),
            );
            let cut = |it: &Value| Fragment { address: it.address, body: all.split_to(length(it)) };
            values.iter().map(cut).collect()
        };
        numbers.iter().map(fragments_of).collect()
    }

    /// Takes the ascending fragments of any number of acceptors, of which any may be forged. The
    /// first acceptors are tried first, and several may claim one number.
    pub fn rebuild_value(
        &self,
        wanted: &ValueRef,
        sources: &[(AcceptorId, &[Fragment])],
    ) -> Option<RebuiltValue> {
        let length = self.fragment_bytes(wanted.len as usize);
        let mut points: Vec<Point> = Vec::new();
        for &(number, fragments) in sources {
            let position = fragments.binary_search_by_key(&wanted.address, |it| it.address);
            let Ok(body) = position.map(|at| &fragments[at].body) else { continue };
            let is_new = !points.contains(&(number.0, body));
            if is_new && self.is_share_number(number) && body.len() == length {
                points.push((number.0, body));
            }
        }
        let cipher = wanted.key.cipher();
        let mut tries =
            subsets(points.len(), self.quorums.threshold()).take(SUBSETS_MAX).enumerate();
        let (failures, mut body) = tries.find_map(|(failures, subset)| {
            let subset = Vec::from_iter(subset.iter().map(|&index| points[index]));
            let is_repeated = |at: usize| subset[..at].iter().any(|it| it.0 == subset[at].0);
            if (0..subset.len()).any(is_repeated) {
                return None;
            }
            Some((failures, self.open_stripes(&cipher, &subset)?))
        })?;
        body.truncate(wanted.len as usize);
        let value =
            Value { address: wanted.address, key: wanted.key.clone(), body: Plaintext::new(body) };

        let suspects = &points[..if failures > 0 { points.len() } else { 0 }];
        let numbers = Vec::from_iter(suspects.iter().map(|&(x, _)| AcceptorId(x)));
        let dealt = self.deal_values(std::slice::from_ref(&value), &numbers);
        let forged = suspects.iter().zip(dealt).filter(|((_, got), dealt)| dealt[0].body != got);
        Some(RebuiltValue { forged: forged.map(|(&(x, _), _)| AcceptorId(x)).collect(), value })
    }

    /// The length of each fragment of a value of `value_bytes`.
    pub fn fragment_bytes(&self, value_bytes: usize) -> usize {
        size_class(value_bytes).div_ceil(self.stripes().len()) + SEAL_BYTES
    }

    /// Appends the anchor `x`: a stripe of the padded body, or else zeros, sealed.
    fn seal_stripe(&self, cipher: &LessSafeKey, x: u8, body: &[u8], out: &mut Vec<u8>) {
        let (start, stripe_bytes) = (out.len(), self.fragment_bytes(body.len()) - SEAL_BYTES);
        let stripe = self.stripes().position(|stripe| stripe == x);
        out.extend_from_slice(
            stripe.and_then(|it| body.chunks(stripe_bytes).nth(it)).unwrap_or(&[]),
        );
        out.resize(start + stripe_bytes, 0);
        let seal =
            cipher.seal_in_place_separate_tag(self.nonce(x), Aad::empty(), &mut out[start..]);
        out.extend_from_slice(seal.expect("GCM takes up to 64 GiB").as_ref());
    }

    fn open_stripes(&self, cipher: &LessSafeKey, points: &[Point]) -> Option<Vec<u8>> {
        let mut body = Vec::with_capacity(points[0].1.len() * self.stripes().len());
        for x in self.stripes() {
            let start = body.len();
            interpolate(points, x, &mut body);
            cipher.open_in_place(self.nonce(x), Aad::empty(), &mut body[start..]).ok()?;
            body.truncate(body.len() - SEAL_BYTES);
        }
        Some(body)
    }

    fn nonce(&self, x: u8) -> Nonce {
        let mut bytes = [0; NONCE_LEN];
        bytes[..3].copy_from_slice(&[self.stripes().len() as u8, self.threshold(), x]);
        Nonce::assume_unique_for_key(bytes)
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
    use itertools::Itertools;
    use paxos::{Quorums, Sharing};

    use super::*;

    fn deal(sharing: Sharing, len: usize) -> (Dealer, Value, ValueRef, Vec<Fragment>) {
        let dealer = Dealer::new(sharing, Quorums::new(7, 3, 5, 5).unwrap());
        let (address, key) = (Address::default(), ValueKey::random(&mut rand::rng()));
        let body = Plaintext::new(Vec::from_iter((0..len).map(|at| at as u8 | 1)));
        let value = Value { address, key: key.clone(), body };
        let numbers = Vec::from_iter((1..=7).map(AcceptorId));
        let dealt = dealer.deal_values(&[value.clone(), value.clone()], &numbers);
        let dealt = dealt.into_iter().map(|fragments| fragments[1].clone()).collect();
        (dealer, value, ValueRef { address, key, len: len as u32 }, dealt)
    }

    fn pick<'a>(dealt: &'a [Fragment], numbers: &[u8]) -> Vec<(AcceptorId, &'a [Fragment])> {
        numbers.iter().map(|&x| (AcceptorId(x), &dealt[usize::from(x) - 1..][..1])).collect()
    }

    #[test]
    fn any_three_fragments_rebuild_a_value_and_each_can_be_dealt_alone() {
        for (sharing, len) in
            [Sharing::Ssms, Sharing::Shamir].into_iter().cartesian_product([0, 1, 2, 1000, 8192])
        {
            let (dealer, value, wanted, dealt) = deal(sharing, len);
            for numbers in (1..=7).combinations(3) {
                let rebuilt = dealer.rebuild_value(&wanted, &pick(&dealt, &numbers)).unwrap();
                assert!(rebuilt.value.body.expose() == value.body.expose());
            }
            for (x, body) in (1..).zip(&dealt) {
                let alone = dealer.deal_values(std::slice::from_ref(&value), &[AcceptorId(x)]);
                assert_eq!(&alone[0][0], body);
            }
            assert!(dealer.rebuild_value(&wanted, &pick(&dealt, &[4, 4, 5])).is_none());
        }
    }

    #[test]
    fn forgers_are_named_and_all_fragments_are_useless_without_the_key() {
        let (dealer, _, wanted, mut dealt) = deal(Sharing::Ssms, 1000);
        let other = ValueRef { key: ValueKey::random(&mut rand::rng()), ..wanted.clone() };
        assert!(dealer.rebuild_value(&other, &pick(&dealt, &[1, 2, 3, 4, 5, 6, 7])).is_none());
        dealt[1].body = vec![0; dealt[1].body.len()].into();
        assert!(dealer.rebuild_value(&wanted, &pick(&dealt, &[1, 2, 3])).is_none());
        let rebuilt = dealer.rebuild_value(&wanted, &pick(&dealt, &[1, 2, 3, 6])).unwrap();
        assert_eq!(rebuilt.forged, [AcceptorId(2)]);

        let impostor = (AcceptorId(3), &dealt[1..2]);
        let sources = [&[impostor][..], &pick(&dealt, &[1, 3, 6])].concat();
        assert!(dealer.rebuild_value(&wanted, &sources).is_some());
    }

    #[test]
    fn sizes_fall_into_classes() {
        assert_eq!([1025, 7937, 8192, 8193].map(size_class), [1088, 8192, 8192, 8704]);
    }
}
