//! An [`AcceptorSet`] is a set of acceptors, small enough to copy.

use serde::{Deserialize, Serialize};

use crate::ids::AcceptorId;

/// One bit for each share number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorSet([u64; 4]);

impl AcceptorSet {
    pub const ALL: Self = Self([!1, u64::MAX, u64::MAX, u64::MAX]);

    pub fn contains(&self, AcceptorId(number): AcceptorId) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }

    pub fn includes(&self, other: Self) -> bool {
        self.0.iter().zip(other.0).all(|(word, other)| other & !word == 0)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(self) -> impl Iterator<Item = AcceptorId> {
        (1..=u8::MAX).map(AcceptorId).filter(move |&id| self.contains(id)).take(self.len())
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    pub fn insert(&mut self, AcceptorId(number): AcceptorId) {
        self.0[usize::from(number / 64)] |= 1 << (number % 64);
    }

    pub fn merge(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
    }
}

impl FromIterator<AcceptorId> for AcceptorSet {
    fn from_iter<I: IntoIterator<Item = AcceptorId>>(ids: I) -> Self {
        let mut set = Self::default();
        ids.into_iter().for_each(|id| set.insert(id));
        set
    }
}
