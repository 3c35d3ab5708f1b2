//! [`Live`] says which values may still be needed, and a [`Releaser`] decides when to tell a node.
//!
//! A dead value counts as living until its whole segment has been freed.

use std::ops::Range;

use paxos::{Address, Addresses, Slot};

use super::address_set::AddressSet;

/// A node that has missed more than so many freed segments is told of all live values.
const FREED_KEPT_MAX: usize = 1024;

/// Up to 65,536 addresses.
const STATEMENT_BLOCKS_MAX: usize = 256;

#[derive(Clone, Default)]
pub struct Live {
    /// The values created below `end`, less those that died below `as_of`.
    pub(super) set: AddressSet,
    pub(super) end: Slot,
    pub(super) as_of: Slot,
    /// The segments that were freed last, and how many ever were.
    pub(super) freed: imbl::Vector<Range<Slot>>,
    pub(super) freed_count: usize,
    pub(super) garbage_bytes_max: u64,
}

/// Of the values in this range, only these live. The first list may begin before the range.
pub type Statement = (Range<Address>, Vec<Addresses>);

/// Goes over the live values once, and from then on names each segment that is freed.
pub struct Releaser {
    cursor: Address,
    /// Whether the rest of this lap is due.
    is_forced: bool,
    freed_count: Option<usize>,
}

impl Live {
    /// It says nothing about the values of this slot and later ones.
    pub fn end(&self) -> Slot {
        self.end
    }

    /// Every value that it leaves out died in a slot below this.
    pub fn as_of(&self) -> Slot {
        self.as_of
    }

    /// How much that is released may stay in a keeper's files.
    pub fn garbage_bytes_max(&self) -> u64 {
        self.garbage_bytes_max
    }

    pub fn iter_from(&self, from: Address) -> impl Iterator<Item = Address> {
        self.set.iter_from(from)
    }

    /// A random one, old or new. It takes some milliseconds among hundreds of millions.
    pub fn choose(&self, rng: &mut impl rand::Rng) -> Option<Address> {
        self.set.choose(rng)
    }

    pub fn contains(&self, address: Address) -> bool {
        address.slot >= self.end || self.set.contains(address)
    }

    pub(super) fn note_freed(&mut self, segment: Range<Slot>) {
        self.freed.push_back(segment);
        self.freed_count += 1;
        if self.freed.len() > FREED_KEPT_MAX {
            self.freed.pop_front();
        }
    }

    /// The statement that begins at `from`, and whether it is the last.
    pub(super) fn statement(&self, from: Address) -> (Statement, bool) {
        let mut blocks = self.set.blocks_from(from);
        let lists = blocks.by_ref().take(STATEMENT_BLOCKS_MAX).map(|(_, it)| it.clone()).collect();
        let next = blocks.next().map(|(&first, _)| first);
        ((from..next.unwrap_or(Address::first_of(self.end)), lists), next.is_none())
    }
}

impl Default for Releaser {
    fn default() -> Self {
        Self { cursor: Address::default(), is_forced: true, freed_count: None }
    }
}

impl Releaser {
    /// Has it go through all values again, although none may have died.
    pub fn repeat(&mut self) {
        self.is_forced = true;
    }

    pub fn is_due(&self, live: &Live, _is_urgent: bool) -> bool {
        let has_had_values = live.freed_count > 0 || !live.set.is_empty();
        has_had_values && (self.is_forced || self.freed_count < Some(live.freed_count))
    }

    pub fn next(&mut self, live: &Live, is_urgent: bool) -> Option<Statement> {
        if !self.is_due(live, is_urgent) {
            return None;
        }
        let told = self.freed_count.get_or_insert(live.freed_count);
        let untold = live.freed_count.saturating_sub(*told);
        if untold > live.freed.len() {
            *self = Self { freed_count: Some(live.freed_count), ..Self::default() };
        } else if untold > 0 {
            *told += 1;
            let segment = live.freed[live.freed.len() - untold].clone();
            return Some((Address::all_of(segment), Vec::new()));
        }
        let (statement, is_last) = live.statement(self.cursor);
        self.cursor = if is_last { Address::default() } else { statement.0.end };
        self.is_forced &= !is_last;
        Some(statement)
    }
}
