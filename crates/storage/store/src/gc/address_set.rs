//! An [`AddressSet`] holds hundreds of millions of addresses in about as many bytes, and costs
//! nothing to copy. It can keep a note of type `T` with each.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use itertools::Itertools;
use paxos::{Address, Addresses};
use rand::Rng;
use rand::seq::IteratorRandom;

/// Each change rewrites a block, which takes about a microsecond.
const BLOCK_ADDRESSES_MAX: usize = 256;

/// A smaller block joins the next, since each costs some 80 bytes.
const BLOCK_ADDRESSES_MIN: usize = 64;

/// Fewer are counted one by one.
const COUNTED_MAX: usize = 16 * BLOCK_ADDRESSES_MAX;

#[derive(Clone, Default)]
pub(crate) struct AddressSet<T = ()> {
    /// By their first address.
    blocks: OrdMap<Address, Block<T>>,
    len: usize,
}

#[derive(Clone, Default)]
struct Block<T> {
    addresses: Addresses,
    notes: Arc<[T]>,
}

/// Looks up many addresses that lie near each other, and decodes each block once for all of them.
pub(crate) struct Lookup<T = ()> {
    set: AddressSet<T>,
    covers: Range<Address>,
    block: Vec<(Address, T)>,
}

impl<T: Copy> Lookup<T> {
    pub fn note(&mut self, address: Address) -> Option<T> {
        if !self.covers.contains(&address) {
            let (&first, block) = self.set.blocks.get_prev(&address)?;
            let next = self.set.blocks.range((Excluded(first), Unbounded)).next();
            self.covers = first..next.map_or(Address::END, |(&next, _)| next);
            self.block = block.iter().collect();
        }
        self.block.binary_search_by_key(&address, |it| it.0).ok().map(|at| self.block[at].1)
    }

    pub fn contains(&mut self, address: Address) -> bool {
        self.note(address).is_some()
    }
}

impl AddressSet {
    /// `addresses` are ascending.
    pub fn insert(&mut self, addresses: &[Address]) {
        self.insert_noted(&Vec::from_iter(addresses.iter().map(|&address| (address, ()))));
    }
}

impl<T: Copy + Default> AddressSet<T> {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// About how many are in `range`, at the cost of a step for each block. Exact for a few.
    pub fn estimate(&self, range: Range<Address>) -> usize {
        let addresses = self.iter_from(range.start).take_while(|&address| address < range.end);
        match addresses.take(COUNTED_MAX).count() {
            COUNTED_MAX => self.blocks.range(range).count() * self.len / self.block_count(),
            count => count,
        }
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn contains(&self, address: Address) -> bool {
        self.iter_from(address).next() == Some(address)
    }

    pub fn lookup(&self) -> Lookup<T> {
        Lookup { set: self.clone(), covers: Range::default(), block: Vec::new() }
    }

    pub fn iter_from(&self, from: Address) -> impl Iterator<Item = Address> {
        let addresses = self.blocks_from(from).flat_map(|(_, block)| block.iter());
        addresses.skip_while(move |&address| address < from)
    }

    pub fn noted_from(&self, from: Address) -> impl Iterator<Item = (Address, T)> {
        let first = self.blocks.get_prev(&from).map_or(from, |(&first, _)| first);
        let noted = self.blocks.range(first..).flat_map(|(_, block)| block.iter());
        noted.skip_while(move |it| it.0 < from)
    }

    /// Goes over all blocks. No address is much less likely than another.
    pub fn choose(&self, rng: &mut impl Rng) -> Option<Address> {
        self.blocks.values().choose(rng)?.addresses.iter().choose(rng)
    }

    pub fn last(&self) -> Option<Address> {
        self.blocks.get_max()?.1.addresses.iter().last()
    }

    /// Each with its first address. The first block may begin before `from`.
    pub fn blocks_from(&self, from: Address) -> impl Iterator<Item = (&Address, &Addresses)> {
        let first = self.blocks.get_prev(&from).map_or(from, |(&first, _)| first);
        self.blocks.range(first..).map(|(first, block)| (first, &block.addresses))
    }

    /// `addresses` are ascending.
    pub fn insert_noted(&mut self, addresses: &[(Address, T)]) {
        self.edit(
            addresses,
            |it| it.0,
            |block, added| {
                let merged = block.iter().merge_by(added.iter().copied(), |a, b| a.0 <= b.0);
                Block::of(&Vec::from_iter(merged.dedup_by(|a, b| a.0 == b.0)))
            },
        );
    }

    /// `addresses` are ascending. Returns whether any was there.
    pub fn remove(&mut self, addresses: &[Address]) -> bool {
        let len = self.len;
        self.edit(addresses, |&it| it, Block::without);
        self.len < len
    }

    /// Gives `change` each block that `addresses` fall into, with those that do.
    fn edit<A>(
        &mut self,
        mut addresses: &[A],
        address_of: impl Fn(&A) -> Address,
        mut change: impl FnMut(&Block<T>, &[A]) -> Block<T>,
    ) {
        while let Some(address) = addresses.first().map(&address_of) {
            let first = self.blocks.get_prev(&address).map_or(address, |(&first, _)| first);
            let block = self.blocks.remove(&first).unwrap_or_default();
            let next =
                self.blocks.range((Excluded(first), Unbounded)).next().map(|(&next, _)| next);
            let count =
                addresses.partition_point(|it| next.is_none_or(|next| address_of(it) < next));
            let changed = change(&block, addresses.split_off(..count).expect("they are there"));
            self.len = self.len + changed.notes.len() - block.notes.len();
            let joined = next.filter(|_| (1..BLOCK_ADDRESSES_MIN).contains(&changed.notes.len()));
            if joined.is_none() && changed.notes.len() <= BLOCK_ADDRESSES_MAX {
                self.put(changed);
                continue;
            }
            let joined = joined.and_then(|next| self.blocks.remove(&next)).unwrap_or_default();
            let noted = Vec::from_iter(changed.iter().chain(joined.iter()));
            let blocks = noted.len().div_ceil(BLOCK_ADDRESSES_MAX);
            noted.chunks(noted.len().div_ceil(blocks)).for_each(|it| self.put(Block::of(it)));
        }
    }

    fn put(&mut self, block: Block<T>) {
        if let Some(first) = block.addresses.iter().next() {
            self.blocks.insert(first, block);
        }
    }
}

impl<T: Copy> Block<T> {
    fn of(noted: &[(Address, T)]) -> Self {
        let addresses = noted.iter().map(|it| it.0).collect();
        Self { addresses, notes: noted.iter().map(|it| it.1).collect() }
    }

    fn iter(&self) -> impl Iterator<Item = (Address, T)> {
        self.addresses.iter().zip(self.notes.iter().copied())
    }

    fn without(&self, removed: &[Address]) -> Self {
        let (addresses, positions) = self.addresses.without(removed);
        let (mut notes, mut from) = (Vec::with_capacity(self.notes.len()), 0);
        for end in positions.into_iter().chain([self.notes.len()]) {
            notes.extend_from_slice(&self.notes[from..end]);
            from = end + 1;
        }
        Self { addresses, notes: notes.into() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use paxos::Slot;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_set_and_keeps_its_blocks_well_filled() {
        let (mut set, mut model) = (AddressSet::default(), BTreeSet::new());
        let mut rng = StdRng::seed_from_u64(0);
        for round in 0..300 {
            let count = rng.random_range(0..600);
            let mut random =
                || Address { slot: Slot(rng.random_range(0..200)), index: rng.random_range(0..50) };
            let (probe, some) =
                (random(), Vec::from_iter((0..count).map(|_| random()).sorted().dedup()));
            if round % 100 < 30 {
                set.insert_noted(&Vec::from_iter(some.iter().map(|&it| (it, it))));
                model.extend(some);
            } else {
                let removed = some.iter().filter(|it| model.remove(*it)).count();
                assert_eq!(set.remove(&some), removed > 0);
            }
            assert!(set.iter_from(probe).eq(model.range(probe..).copied()));
            assert_eq!(set.len(), model.len());
            let (estimate, count) =
                (set.estimate(probe..Address::END), model.range(probe..).count());
            assert!(estimate.abs_diff(count) <= count / 5, "{estimate} for {count}");
            assert_eq!(set.contains(probe), model.contains(&probe));
            let mut lookup = set.lookup();
            for probe in
                [probe, probe.next(), Address::first_of(probe.slot + 1), Address::default()]
            {
                assert_eq!(lookup.note(probe), model.get(&probe).copied());
            }
            assert!(set.block_count() <= 8 + 2 * model.len() / BLOCK_ADDRESSES_MIN);
        }
    }
}
