//! A [`FragmentPass`] rebuilds values from the folders' fragments, and notes which folders let it down.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use dealing::{Dealer, Value, ValueRef};
use paxos::{Address, Fragment};
use rayon::prelude::*;

use super::complaints::Complaints;
use super::source::{Fragments, Source};
use crate::output::counted;

const VALUES_PER_TASK: usize = 32;
/// One thread reads and checks about 1 GB/s, and nothing is rebuilt meanwhile.
const READS_PER_FOLDER: usize = 4;

/// It is asked for ascending addresses, reads all folders at once, and rebuilds on every core.
pub struct FragmentPass<'a> {
    dealer: &'a Dealer,
    readers: Vec<SourceReader<'a>>,
}

struct SourceReader<'a> {
    source: &'a Source,
    /// After an error it yields no more.
    fragments: Result<Fragments>,
    forged: AtomicUsize,
    lacking: AtomicUsize,
}

impl<'a> FragmentPass<'a> {
    pub fn new(sources: &'a [Source], dealer: &'a Dealer) -> Self {
        let reader = |source: &'a Source| SourceReader {
            source,
            fragments: source.fragments(),
            forged: 0.into(),
            lacking: 0.into(),
        };
        Self { dealer, readers: sources.iter().filter(|it| it.has_shares).map(reader).collect() }
    }

    /// Those of the ascending `wanted` that have enough sound fragments.
    pub fn rebuild(&mut self, wanted: &[ValueRef]) -> Vec<Value> {
        let (dealer, addresses) = (self.dealer, Vec::from_iter(wanted.iter().map(|it| it.address)));
        let length = |address: Address| {
            let value = &wanted[addresses.partition_point(|&it| it < address)];
            dealer.fragment_bytes(value.len as usize)
        };
        let held: Vec<_> =
            self.readers.par_iter_mut().map(|it| it.read(&addresses, length)).collect();
        let numbers = Vec::from_iter(self.readers.iter().map(|it| it.source.seat.number));
        let sources = Vec::from_iter(numbers.iter().copied().zip(held.iter().map(Vec::as_slice)));
        let rebuild = |wanted: &[ValueRef]| {
            let rebuilt = wanted.iter().filter_map(|it| dealer.rebuild_value(it, &sources));
            let values = Vec::from_iter(rebuilt.map(|it| it.value));
            // Two folders may claim one number, and a spare fragment may be forged as well.
            let dealt = dealer.deal_values(&values, &numbers);
            for ((reader, held), dealt) in self.readers.iter().zip(&held).zip(&dealt) {
                reader.judge(wanted, held, dealt);
            }
            values
        };
        wanted.par_chunks(VALUES_PER_TASK).flat_map_iter(rebuild).collect()
    }

    pub fn complain(self, complaints: &mut Complaints) {
        for SourceReader { source, fragments, forged, lacking } in self.readers {
            let (forged, lacking) = (forged.into_inner(), lacking.into_inner());
            if forged > 0 {
                let fragments = counted(forged, "forged fragment");
                complaints.add(&source.path, format!("it lies: it holds {fragments}"));
            }
            if let Err(error) = fragments {
                complaints.add(&source.path, error.context("its fragments cannot be read"));
            } else if lacking > 0 {
                let values = counted(lacking, "value");
                let cause = if source.gap.is_empty() {
                    "It is damaged, has discarded them, or is newer than the folders that it was read with"
                } else {
                    "It was still catching up"
                };
                complaints
                    .add(&source.path, format!("it lacks the fragments of {values}. {cause}"));
            }
        }
    }
}

impl SourceReader<'_> {
    fn read(
        &mut self,
        addresses: &[Address],
        length: impl Fn(Address) -> usize + Sync,
    ) -> Vec<Fragment> {
        let Ok(fragments) = &self.fragments else { return Vec::new() };
        let parts = addresses.par_chunks(addresses.len().div_ceil(READS_PER_FOLDER).max(1));
        let read: Result<Vec<_>> = parts.map(|part| fragments.read(part, &length)).collect();
        read.map_err(|error| self.fragments = Err(error)).unwrap_or_default().concat()
    }

    /// A folder that is merely behind has been blamed for its shares already.
    fn judge(&self, wanted: &[ValueRef], held: &[Fragment], dealt: &[Fragment]) {
        for &ValueRef { address, .. } in wanted {
            let is_vouched_for = self.source.vouches_for(address.slot);
            let count = match (find(held, address), find(dealt, address)) {
                (Some(held), Some(dealt)) if is_vouched_for && held != dealt => &self.forged,
                (None, _) if is_vouched_for || self.source.gap.contains(&address.slot) => {
                    &self.lacking
                }
                _ => continue,
            };
            count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

fn find(fragments: &[Fragment], address: Address) -> Option<&Fragment> {
    fragments.binary_search_by_key(&address, |it| it.address).ok().map(|at| &fragments[at])
}
