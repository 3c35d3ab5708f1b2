//! A [`Set`] is up to sixteen machines in two bytes, since a search keeps many steps in memory.

use std::fmt;

use paxos::AcceptorId;

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Set(u16);

impl Set {
    pub fn of(ids: impl IntoIterator<Item = AcceptorId>) -> Self {
        Self(ids.into_iter().fold(0, |set, id| set | 1 << id.index()))
    }

    pub fn contains(self, id: AcceptorId) -> bool {
        self.0 & 1 << id.index() != 0
    }

    pub fn less(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn ids(self) -> impl Iterator<Item = AcceptorId> + Clone {
        (0..16).map(AcceptorId::from_index).filter(move |&id| self.contains(id))
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.ids().map(|id| id.0)).finish()
    }
}
