//! A [`Value`] is a large body that is sealed and split by itself, so that it can outlive its slot.
//!
//! It is shared like a batch (see the crate's description), with the stripes of its [`Sealed`] form
//! as anchors. So with `ssms` the first t fragments are slices of that. Its key is not shared: it
//! travels in the slot's batch, so the fragments are of no use once the last header that names them
//! is gone.

use aws_lc_rs::aead::Aad;
use aws_lc_rs::hmac;
use bytes::Bytes;
use paxos::{AcceptorId, AcceptorSet, Address, Fragment, Handle, Piece};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::keys::SEAL_BYTES;
use crate::polynomial::{Point, add_up, interpolate, weights};
use crate::rebuild::{SUBSETS_MAX, subsets};
use crate::{Dealer, Sealed, ValueKey};

/// Cheap to clone. Lacks `Debug` on purpose.
#[derive(Clone, Serialize, Deserialize)]
pub struct Value {
    pub address: Address,
    #[serde(skip)]
    pub body: Sealed,
}

/// All that a header says about a value, which is all that it takes to rebuild it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ValueRef {
    pub address: Address,
    /// Only keepers may be sent it.
    #[serde(serialize_with = "serialize_key", deserialize_with = "deserialize_key")]
    pub key: ValueKey,
    pub len: u32,
}

fn serialize_key<S: serde::Serializer>(key: &ValueKey, to: S) -> Result<S::Ok, S::Error> {
    key.expose().serialize(to)
}

fn deserialize_key<'de, D: serde::Deserializer<'de>>(from: D) -> Result<ValueKey, D::Error> {
    Deserialize::deserialize(from).map(|bytes| ValueKey::from_bytes(&bytes))
}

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
        let pad = hmac::sign(&self.0, place.as_flattened());
        ValueKey::from_bytes(&std::array::from_fn(|at| key.expose()[at] ^ pad.as_ref()[at]))
    }
}

/// One share number's fragments, while they are made.
struct Output {
    x: u8,
    /// Those of the anchors. None if `x` is a stripe, whose fragments need no work.
    weights: Option<Vec<u8>>,
    /// The fragments, end to end.
    made: Vec<u8>,
}

impl Value {
    /// About what it takes in memory, in a message or on a disk.
    pub fn weight(&self) -> usize {
        self.body.0.len() + Fragment::OVERHEAD_BYTES
    }
}

impl wire::Message for Value {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.body.0);
    }
}

impl Dealer {
    /// For each of `numbers`, its fragment of each value: the same bytes every time. A fragment
    /// shares its memory with its value, or with the others of its number.
    pub fn deal_values(&self, values: &[Value], numbers: &[AcceptorId]) -> Vec<Vec<Fragment>> {
        self.deal_or_name(values, numbers, &[])
    }

    /// The same fragments, of values that have no address yet.
    pub fn deal_pieces(&self, values: &[Sealed], numbers: &[AcceptorId]) -> Vec<Vec<Piece>> {
        let placed = |it: &Sealed| Value { address: Address::default(), body: it.clone() };
        let dealt = self.deal_values(&Vec::from_iter(values.iter().map(placed)), numbers);
        let handles = Vec::from_iter(values.iter().map(Sealed::handle));
        let piece = |(it, &handle): (Fragment, _)| Piece { handle, body: it.body };
        dealt.into_iter().map(|it| it.into_iter().zip(&handles).map(piece).collect()).collect()
    }

    /// See [`Dealer::deal_beside`] for `spread`.
    pub(crate) fn deal_or_name(
        &self,
        values: &[Value],
        numbers: &[AcceptorId],
        spread: &[(Handle, AcceptorSet)],
    ) -> Vec<Vec<Fragment>> {
        if values.is_empty() {
            return vec![Vec::new(); numbers.len()];
        }
        let length = |value: &Value| self.fragment_bytes(value.body.len());
        let name = |at: usize, x: u8| {
            spread.get(at).filter(|(_, to)| to.contains(AcceptorId(x))).map(|(handle, _)| *handle)
        };
        let output = |&number: &AcceptorId| {
            assert!(self.is_share_number(number), "there is no acceptor {number}");
            let (x, is_stripe) = (number.0, self.stripes().contains(&number.0));
            let weights = (!is_stripe).then(|| weights(self.anchors(), x));
            let due = (0..values.len()).filter(|&at| !is_stripe && name(at, x).is_none());
            Output { x, weights, made: Vec::with_capacity(due.map(|at| length(&values[at])).sum()) }
        };
        let mut outputs = Vec::from_iter(numbers.iter().map(output));

        // A value at a time, so that it is read from memory only once.
        let mut noise = Vec::new();
        for (at, value) in values.iter().enumerate() {
            let mut due = outputs.iter_mut().filter(|it| name(at, it.x).is_none()).peekable();
            if due.peek().is_none() {
                continue;
            }
            let anchors = self.anchors_of(&value.body, &mut noise);
            for Output { weights, made, .. } in due {
                weights.iter().for_each(|weights| add_up(weights, anchors.clone(), made));
            }
        }

        let fragments_of = |Output { x, weights, made }| {
            let mut made = Bytes::from(made);
            let cut = |(at, value): (usize, &Value)| {
                if let Some(handle) = name(at, x) {
                    return Fragment::named(value.address, handle);
                }
                let (sealed, length) = (&value.body.0, length(value));
                let body = match weights {
                    Some(_) => made.split_to(length),
                    None => {
                        let end = sealed.len() - usize::from(self.threshold() - x) * length;
                        sealed.slice(end - length..end)
                    }
                };
                Fragment::new(value.address, body)
            };
            values.iter().enumerate().map(cut).collect()
        };
        outputs.into_iter().map(fragments_of).collect()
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
        let mut tries =
            subsets(points.len(), self.quorums.threshold()).take(SUBSETS_MAX).enumerate();
        let (failures, body) = tries.find_map(|(failures, subset)| {
            let subset = Vec::from_iter(subset.iter().map(|&index| points[index]));
            let is_repeated = |at: usize| subset[..at].iter().any(|it| it.0 == subset[at].0);
            if (0..subset.len()).any(is_repeated) {
                return None;
            }
            Some((failures, self.combine_stripes(wanted, &subset)?))
        })?;
        let value = Value { address: wanted.address, body };

        let suspects = &points[..if failures > 0 { points.len() } else { 0 }];
        let numbers = Vec::from_iter(suspects.iter().map(|&(x, _)| AcceptorId(x)));
        let dealt = self.deal_values(std::slice::from_ref(&value), &numbers);
        let forged = suspects.iter().zip(dealt).filter(|((_, got), dealt)| dealt[0].body != got);
        Some(RebuiltValue { forged: forged.map(|(&(x, _), _)| AcceptorId(x)).collect(), value })
    }

    /// The length of each fragment of a value of `value_bytes`.
    pub fn fragment_bytes(&self, value_bytes: usize) -> usize {
        self.sealer().fragment_bytes(value_bytes)
    }

    /// The stripes of `sealed`, and with `shamir` the anchors of sealed zeros, which it makes in `noise`.
    fn anchors_of<'a>(
        &self,
        sealed: &'a Sealed,
        noise: &'a mut Vec<u8>,
    ) -> impl Iterator<Item = &'a [u8]> + Clone + use<'a> {
        let parts = sealed.parts().filter(|parts| parts.sealer == self.sealer());
        let parts = parts.expect("a value is sealed for its cluster's sharing");
        let length = parts.stripes.len() / self.stripes().len();
        noise.clear();
        if let Some(key) = parts.key {
            let cipher = ValueKey::from_bytes(key).cipher();
            for x in self.anchors().skip(1) {
                let (start, nonce) = (noise.len(), parts.sealer.nonce(x));
                noise.resize(start + length - SEAL_BYTES, 0);
                let seal =
                    cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut noise[start..]);
                noise.extend_from_slice(seal.expect("GCM takes up to 64 GiB").as_ref());
            }
        }
        parts.stripes.chunks(length).chain(noise.chunks(length))
    }

    /// None unless the stripes through `points` open under the key of `wanted`.
    fn combine_stripes(&self, wanted: &ValueRef, points: &[Point]) -> Option<Sealed> {
        let (sealer, len) = (self.sealer(), wanted.len as usize);
        let mut sealed = Vec::with_capacity(sealer.sealed_bytes(len));
        sealer.put_prefix(&wanted.key, len, &mut sealed);
        self.stripes().for_each(|x| interpolate(points, x, &mut sealed));
        Some(Sealed(sealed.into())).filter(|sealed| sealed.open(&wanted.key).is_some())
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use paxos::{Quorums, Sharing};

    use super::*;

    fn deal(sharing: Sharing, len: usize) -> (Dealer, Value, ValueRef, Vec<Fragment>) {
        let dealer = Dealer::new(sharing, Quorums::new(7, 3, 5, 5).unwrap());
        let (address, key) = (Address::default(), ValueKey::random(&mut rand::rng()));
        let body = Vec::from_iter((0..len).map(|at| at as u8 | 1));
        let value = Value { address, body: dealer.sealer().seal(&key, &body) };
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
                assert!(rebuilt.value.body == value.body);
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
}
