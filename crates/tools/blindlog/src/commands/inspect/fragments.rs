//! [`Fragments`] sums up the fragments of values that were found in a folder.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use dealing::Sealed;
use paxos::acceptor::Seat;
use paxos::{AcceptorId, Fragment};

use super::noise::{Noise, Seen};

/// More than the header of a frame.
const START_BYTES: usize = 64;

#[derive(Default)]
pub struct Fragments {
    /// Copies included.
    pub bytes: u64,
    /// How many have each length.
    pub sizes: BTreeMap<usize, u64>,
    /// How many are no fragments, but whole values as a keeper stores them.
    pub whole_values: usize,
    pub noise: Noise,
    pub last: Option<Fragment>,
    seen: Seen,
    /// The name and first bytes of each file of them.
    files: Vec<(String, Vec<u8>)>,
}

impl Fragments {
    pub fn add_file(&mut self, path: &Path, bytes: &[u8]) {
        let name = path.file_name().and_then(|name| name.to_str());
        if let Some(name) = name.filter(|name| values::is_value_file(name)) {
            self.files.push((name.to_owned(), bytes[..bytes.len().min(START_BYTES)].to_vec()));
        }
    }

    pub fn add(&mut self, fragment: Fragment) {
        self.bytes += fragment.body.len() as u64;
        *self.sizes.entry(fragment.body.len()).or_default() += 1;
        self.whole_values += usize::from(Sealed::has_magic(&fragment.body));
        if !self.seen.is_copy(&fragment) {
            self.noise.add(&fragment.body);
        }
        self.last = Some(fragment);
    }

    pub fn count(&self) -> u64 {
        self.sizes.values().sum()
    }

    /// The share numbers that the files were written for, in the shards of `seats`. A fragment has
    /// no label that says so, but the MAC of its header covers it.
    pub fn numbers(&self, seats: &[Seat]) -> BTreeSet<AcceptorId> {
        let others = seats
            .iter()
            .flat_map(|&seat| (1..=u8::MAX).map(move |it| Seat { number: AcceptorId(it), ..seat }));
        let candidates = seats.iter().copied().chain(others);
        let owner = |(name, start): &(String, Vec<u8>)| {
            candidates.clone().find(|&seat| acceptor::holds_fragments_of(seat, name, start))
        };
        self.files.iter().filter_map(owner).map(|seat| seat.number).collect()
    }
}
