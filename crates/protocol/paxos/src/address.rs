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

impl Address {
    pub const END: Self = Self::first_of(Slot::LIMIT);

    pub const fn first_of(slot: Slot) -> Self {
        Self { slot, index: 0 }
    }

    pub fn all_of(slots: Range<Slot>) -> Range<Self> {
        Self::first_of(slots.start)..Self::first_of(slots.end)
    }

    /// The least address above this one.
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
        let (bytes, mut at, mut least) = (self.0.clone(), 0, Address::default());
        std::iter::from_fn(move || {
            let step = take_varint(&bytes, &mut at)?;
            let address = if step & 1 == 0 {
                Address { index: least.index.checked_add((step >> 1).try_into().ok()?)?, ..least }
            } else {
                let slot = Slot(least.slot.0.checked_add(1 + (step >> 1))?);
                Address { slot, index: take_varint(&bytes, &mut at)?.try_into().ok()? }
            };
            (address < Address::END).then(|| least = address.next())?;
            Some(address)
        })
    }
}

impl FromIterator<Address> for Addresses {
    fn from_iter<I: IntoIterator<Item = Address>>(addresses: I) -> Self {
        let (mut bytes, mut least) = (Vec::new(), Address::default());
        for address in addresses {
            assert!(address >= least, "{address} is out of order");
            if address.slot == least.slot {
                put_varint(u64::from(address.index - least.index) << 1, &mut bytes);
            } else {
                put_varint((address.slot - least.slot - 1) << 1 | 1, &mut bytes);
                put_varint(address.index.into(), &mut bytes);
            }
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

fn put_varint(mut number: u64, to: &mut Vec<u8>) {
    while number >= 0x80 {
        to.push(number as u8 | 0x80);
        number >>= 7;
    }
    to.push(number as u8);
}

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
    fn nonsense_ends_the_list() {
        assert_eq!(Addresses(vec![0xff; 40].into()).iter().count(), 0);
        assert_eq!(Addresses(vec![0, 0, 1].into()).iter().count(), 2);
    }
}
