//! A [`AcceptorSet`] is a set of acceptors.

use serde::{Deserialize, Serialize};

use crate::AcceptorId;

/// One bit for each share number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorSet([u64; 4]);

impl AcceptorSet {
    pub fn contains(&self, AcceptorId(number): AcceptorId) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }

    pub fn insert(&mut self, AcceptorId(number): AcceptorId) {
        self.0[usize::from(number / 64)] |= 1 << (number % 64);
    }

    /// Adds all of `other`. Returns whether any of them was new.
    pub fn merge(&mut self, other: Self) -> bool {
        let before = *self;
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
        *self != before
    }
}
