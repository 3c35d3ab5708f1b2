//! [`Hints`] say in which pages an id may be. They are in memory only, at some 12 bytes an id.
//!
//! Each hint is checked against its page, so one too many does no harm: those for pages that never
//! committed can stay. One too few would let a write be applied twice.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::id::Digest;

/// Growing or tidying one then takes under a millisecond, and little memory besides.
const TABLES: usize = 1024;

/// Far more than the limit of bytes allows.
const PAGES_KEPT_MAX: u64 = 1 << 30;

pub struct Hints {
    tables: Vec<HashTable<Hint>>,
    /// So that no client can choose ids that crowd one place.
    seed: u64,
    /// The pages before this are deleted for good.
    first: u64,
    next_to_tidy: usize,
}

/// With the choice of its table, the tag is 42 bits of the digest's hash. So among 24 million ids,
/// one new id in 180,000 has a page read in vain.
#[derive(Clone, Copy, PartialEq)]
struct Hint {
    tag: u32,
    /// The low bits of the page's number.
    page: u32,
}

impl Hints {
    pub fn new() -> Self {
        let (tables, seed) = (vec![HashTable::new(); TABLES], RandomState::new().hash_one(()));
        Self { tables, seed, first: 0, next_to_tidy: 0 }
    }

    pub fn add(&mut self, digest: &Digest, page: u64) {
        // The low bits of a number tell a page only near `first`, and nobody may have said what that is.
        self.first = self.first.max(page.saturating_sub(PAGES_KEPT_MAX));
        let (index, tag) = self.place(digest);
        let (table, hint) = (&mut self.tables[index], Hint { tag, page: page as u32 });
        if table.len() == table.capacity() {
            tidy(table, self.first);
        }
        table.entry(hint.hash(), |it| *it == hint, Hint::hash).or_insert(hint);
    }

    /// Those from `first` on. Some may not exist.
    pub fn pages(&self, digest: &Digest, first: u64) -> SmallVec<[u64; 2]> {
        let (index, tag) = self.place(digest);
        let hints = self.tables[index].iter_hash(Hint { tag, page: 0 }.hash());
        hints.filter(|hint| hint.tag == tag).filter_map(|hint| hint.page_from(first)).collect()
    }

    /// The delete of the pages before `first` has committed. Tables that fill up drop their hints
    /// anyway. This gives the memory back once fewer ids come.
    pub fn forget_before(&mut self, first: u64, is_empty: bool) {
        if first <= self.first {
            return;
        }
        self.first = first;
        for _ in 0..if is_empty { TABLES } else { 1 } {
            self.next_to_tidy = (self.next_to_tidy + 1) % TABLES;
            let table = &mut self.tables[self.next_to_tidy];
            let sample = table.iter().take(32).filter(|it| it.page_from(first).is_some());
            if sample.count() < 8 {
                tidy(table, first);
            }
        }
    }

    fn place(&self, digest: &Digest) -> (usize, u32) {
        let hash = xxh3_64_with_seed(digest, self.seed);
        ((hash >> 32) as usize % TABLES, hash as u32)
    }
}

impl Hint {
    fn hash(&self) -> u64 {
        u64::from(self.tag) << 32 | u64::from(self.tag)
    }

    /// None if it is before `first`.
    fn page_from(self, first: u64) -> Option<u64> {
        let distance = self.page.wrapping_sub(first as u32).cast_signed();
        u64::try_from(distance).ok().map(|distance| first + distance)
    }
}

/// Leaves the hints from `first` on, and room for at least a sixteenth more.
fn tidy(table: &mut HashTable<Hint>, first: u64) {
    let kept = || table.iter().filter(|hint| hint.page_from(first).is_some());
    let count = kept().count();
    let mut tidied = HashTable::with_capacity(count + count / 16);
    kept().for_each(|&hint| _ = tidied.insert_unique(hint.hash(), hint, Hint::hash));
    *table = tidied;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_follows_the_ids_that_are_kept_and_none_of_those_is_lost() {
        let bytes =
            |hints: &Hints| hints.tables.iter().map(|it| it.allocation_size()).sum::<usize>();
        let digest = |page: u64, at: u64| (u128::from(page) << 64 | u128::from(at)).to_le_bytes();
        // The pages' numbers outgrow 32 bits on the way.
        let (mut hints, start, kept) = (Hints::new(), u64::from(u32::MAX) - 45_000, 10_000);
        let end = start + 5 * kept;
        for page in start..end {
            (0..30).for_each(|at| hints.add(&digest(page, at), page));
            assert!(page >= start + kept || !hints.pages(&digest(start, 0), start).is_empty());
            if page >= start + kept {
                hints.forget_before(page - kept, false);
            }
        }
        assert!(bytes(&hints) < 30 * kept as usize * 20);
        for page in end - kept..end {
            assert!((0..30).all(|at| hints.pages(&digest(page, at), end - kept).contains(&page)));
        }
        hints.forget_before(end, true);
        assert_eq!(bytes(&hints), 0);
    }
}
