//! An [`Address`] names one value, and [`Addresses`] is a compact list of them.
//!
//! A value is a large body that is sealed and split by itself. It is sent once, with the slot that
//! creates it, and stays where it is when that slot is trimmed.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Slot;

/// The slot that created a value, and its number within that slot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Address {
    pub slot: Slot,
    pub index: u32,
}

/// Ascending addresses, at about a byte each: only the steps between them are stored.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Addresses(Bytes);

/// A place in the bytes of a list.
#[derive(Clone, Copy, Default)]
struct Decoder {
    at: usize,
    /// The next address is not below this.
    least: Address,
}

impl Address {
    pub const END: Self = Self::first_of(Slot::LIMIT);

    pub const fn first_of(slot: Slot) -> Self {
        Self { slot, index: 0 }
    }

    pub fn all_of(slots: Range<Slot>) -> Range<Self> {
        Self::first_of(slots.start)..Self::first_of(slots.end)
    }

    /// The least address above this one.
    #[inline]
    pub fn next(self) -> Self {
        match self.index.checked_add(1) {
            Some(index) => Self { index, ..self },
            None => Self::first_of(self.slot + 1),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.slot, self.index)
    }
}

impl Addresses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn encoded_bytes(&self) -> usize {
        self.0.len()
    }

    /// Ends early at bytes that make no sense.
    pub fn iter(&self) -> impl Iterator<Item = Address> + use<> {
        let (bytes, mut decoder) = (self.0.clone(), Decoder::default());
        std::iter::from_fn(move || decoder.take(&bytes))
    }

    /// Those of `lists` that are in `range`.
    pub fn within(lists: &[Self], range: &Range<Address>) -> Vec<Address> {
        let mut addresses = Vec::with_capacity(lists.iter().map(Self::encoded_bytes).sum());
        for list in lists {
            let (bytes, mut decoder) = (&list.0[..], Decoder::default());
            while let Some(address) = decoder.take(bytes) {
                if range.contains(&address) {
                    addresses.push(address);
                }
            }
        }
        addresses
    }

    /// The list without the ascending `removed`, and the positions that those had in it. Only the
    /// step after each is encoded again.
    pub fn without(&self, mut removed: &[Address]) -> (Self, Vec<usize>) {
        let (old, mut decoder) = (&self.0[..], Decoder::default());
        let (mut new, mut positions) = (Vec::with_capacity(old.len()), Vec::new());
        // Where the bytes begin that `new` lacks, and what its next step starts from after a removal.
        let (mut uncopied, mut gap_from) = (0, None);
        for position in 0.. {
            let before = decoder;
            let is_done = removed.is_empty() && gap_from.is_none();
            let Some(address) = decoder.take(old).filter(|_| !is_done) else { break };
            while removed.first().is_some_and(|&it| it < address) {
                removed = &removed[1..];
            }
            if removed.first() == Some(&address) {
                new.extend_from_slice(&old[uncopied..before.at]);
                (uncopied, gap_from) = (decoder.at, gap_from.or(Some(before.least)));
                positions.push(position);
            } else if let Some(least) = gap_from.take() {
                put_step(least, address, &mut new);
                uncopied = decoder.at;
            }
        }
        new.extend_from_slice(&old[uncopied..]);
        (Self(new.into_boxed_slice().into()), positions)
    }
}

impl Decoder {
    #[inline(always)]
    fn take(&mut self, bytes: &[u8]) -> Option<Address> {
        let (least, step) = (self.least, take_varint(bytes, &mut self.at)?);
        let address = if step & 1 == 0 {
            Address { index: least.index.checked_add((step >> 1).try_into().ok()?)?, ..least }
        } else {
            let slot = Slot(least.slot.0.checked_add(1 + (step >> 1))?);
            Address { slot, index: take_varint(bytes, &mut self.at)?.try_into().ok()? }
        };
        (address.slot.0 < Slot::LIMIT.0).then(|| self.least = address.next())?;
        Some(address)
    }
}

impl FromIterator<Address> for Addresses {
    fn from_iter<I: IntoIterator<Item = Address>>(addresses: I) -> Self {
        let (mut bytes, mut least) = (Vec::new(), Address::default());
        for address in addresses {
            assert!(address >= least, "{address} is out of order");
            put_step(least, address, &mut bytes);
            least = address.next();
        }
        Self(bytes.into_boxed_slice().into())
    }
}

impl fmt::Debug for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} addresses", self.iter().count())
    }
}

#[inline]
fn put_step(least: Address, address: Address, to: &mut Vec<u8>) {
    if address.slot == least.slot {
        put_varint(u64::from(address.index - least.index) << 1, to);
    } else {
        put_varint((address.slot - least.slot - 1) << 1 | 1, to);
        put_varint(address.index.into(), to);
    }
}

#[inline]
fn put_varint(mut number: u64, to: &mut Vec<u8>) {
    while number >= 0x80 {
        to.push(number as u8 | 0x80);
        number >>= 7;
    }
    to.push(number as u8);
}

#[inline]
fn take_varint(bytes: &[u8], at: &mut usize) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.get(*at)?;
        *at += 1;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_reads_back_and_a_busy_slot_costs_a_byte_a_value() {
        let address = |(slot, index)| Address { slot: Slot(slot), index };
        let sparse = [(0, 0), (0, 900), (1, 0), (1, u32::MAX), (2, 0), (1 << 61, 7)].map(address);
        assert!(Addresses::from_iter(sparse).iter().eq(sparse));
        let dense = Addresses::from_iter((0..1000).map(|index| address((5, index))));
        assert_eq!((dense.iter().count(), dense.encoded_bytes()), (1000, 1001));
    }

    #[test]
    fn any_addresses_can_be_removed_from_a_list() {
        let address = |(slot, index)| Address { slot: Slot(slot), index };
        let all = [(0, 0), (0, 1), (0, 900), (1, 0), (1, u32::MAX), (2, 0), (300, 7)].map(address);
        let chosen =
            |set: u32| Vec::from_iter((0..7).filter(|at| set >> at & 1 == 1).map(|at| all[at]));
        for (listed, removed) in (0..1 << 14).map(|sets| (sets >> 7, sets & 127)) {
            let (rest, positions) = Addresses::from_iter(chosen(listed)).without(&chosen(removed));
            assert_eq!(rest, Addresses::from_iter(chosen(listed & !removed)));
            assert!(positions.iter().map(|&at| chosen(listed)[at]).eq(chosen(listed & removed)));
        }
    }

    #[test]
    fn nonsense_ends_the_list() {
        assert_eq!(Addresses(vec![0xff; 40].into()).iter().count(), 0);
        assert_eq!(Addresses(vec![0, 0, 1].into()).iter().count(), 2);
    }
}
