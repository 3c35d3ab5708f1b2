//! A Bloom filter of what a page's events name, so that a search need not read the page.
//!
//! It holds *folders*: the prefixes of a key that are empty or end in `/`.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Event, Keys, Query};

/// One page in 400 is read in vain.
const BITS_PER_TERM: usize = 13;
const PROBES: u64 = 8;
const FOLDERS_MAX: usize = 7;

#[derive(Clone, Copy)]
enum Term {
    Client,
    User,
    /// Some event has keys in this folder.
    Within,
    /// Some event may have keys in any folder below this one.
    Across,
}

#[derive(Default)]
pub struct Terms(Vec<u64>);

impl Terms {
    pub fn add_client(&mut self, client: &str) {
        self.0.push(hash(Term::Client, client.as_bytes()));
    }

    pub fn add(&mut self, Event { call, .. }: &Event) {
        self.0.push(hash(Term::User, call.user));
        for keys in call.touches.iter().map(|it| it.keys) {
            self.0.extend(folders(keys.stem()).skip(1).map(|it| hash(Term::Within, it)));
            if !matches!(keys, Keys::One(_)) {
                self.0.extend(folders(keys.stem()).last().map(|it| hash(Term::Across, it)));
            }
        }
    }

    pub fn into_filter(mut self) -> Bytes {
        self.0.sort_unstable();
        self.0.dedup();
        let mut filter = vec![0; (self.0.len() * BITS_PER_TERM).div_ceil(8).max(8)];
        for term in self.0 {
            places(term, filter.len()).for_each(|(byte, bit)| filter[byte] |= bit);
        }
        filter.into()
    }
}

/// False only if no event of the page matches. `filter` must not be empty.
pub fn may_match(filter: &[u8], query: &Query) -> bool {
    let has = |term, name: &[u8]| {
        places(hash(term, name), filter.len()).all(|(byte, bit)| filter[byte] & bit != 0)
    };
    let deepest = folders(&query.prefix).skip(1).last();
    query.client.as_ref().is_none_or(|it| has(Term::Client, it.as_bytes()))
        && query.user.as_ref().is_none_or(|it| has(Term::User, it.as_bytes()))
        && (deepest.is_none_or(|it| has(Term::Within, it))
            || folders(&query.prefix).any(|it| has(Term::Across, it)))
}

/// Outermost first.
fn folders(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = (1..).zip(key).filter(|&(_, &byte)| byte == b'/').map(|(end, _)| end);
    [0].into_iter().chain(ends).take(FOLDERS_MAX).map(|end| &key[..end])
}

fn hash(term: Term, name: &[u8]) -> u64 {
    xxh3_64_with_seed(name, term as u64)
}

fn places(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBES).map(move |probe| {
        let spot = hash.wrapping_add(hash.rotate_left(32).wrapping_mul(probe));
        let bit = ((u128::from(spot) * 8 * filter_bytes as u128) >> 64) as usize;
        (bit / 8, 1 << (bit % 8))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Call, Touch};

    /// Over all short keys, and the same behind a long stem.
    #[test]
    fn no_search_misses_a_range_that_has_one_of_its_keys() {
        let mut short = vec![Vec::new()];
        for at in 0..31 {
            short.extend(b"\0./0\xff".map(|byte| [&short[at][..], &[byte]].concat()));
        }
        for stem in [&[][..], &[b'x'; 255]] {
            let keys = Vec::from_iter(short.iter().map(|it| [stem, it].concat()));
            let ends = || keys.iter().chain(&short[..2]);
            for (start, end) in keys.iter().flat_map(|it| ends().map(move |end| (it, end))) {
                let touch = Touch::new(Action::Read, Keys::of(start, end));
                let call = Call { touches: [touch].into_iter().collect(), ..Call::default() };
                let mut terms = Terms::default();
                terms.add(&Event { call, ending: Default::default() });
                let filter = terms.into_filter();
                let covers = |key: &&Vec<u8>| match &end[..] {
                    [] => *key == start,
                    end => *key >= start && (end == [0] || &key[..] < end),
                };
                for key in keys.iter().filter(covers) {
                    for prefix in (stem.len()..=key.len()).map(|length| key[..length].to_vec()) {
                        assert!(touch.keys.meet(&prefix), "{start:?} {end:?} {prefix:?}");
                        assert!(may_match(&filter, &Query { prefix, ..Query::default() }));
                    }
                }
            }
        }
    }
}
