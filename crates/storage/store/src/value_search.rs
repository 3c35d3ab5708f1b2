//! A [`ValueSearch`] finds what the headers say about values that the store lacks.
//!
//! It may have to read the whole log, so it goes in short steps and keeps no snapshot between them.

use std::collections::BTreeMap;

use dealing::ValueRef;
use paxos::{Address, Slot};

use crate::batch::referred_values;
use crate::{Result, Snapshot};

/// Values' keys are in the headers, in no useful order. So each search of those should find this
/// many, which takes about 200 MB.
pub const SEARCHED_VALUES_MAX: usize = 1 << 22;

/// A step only reads, so it takes this many times the bytes of a job of garbage collection.
const STEP_GC_JOBS: usize = 4;

pub struct ValueSearch {
    addresses: Vec<Address>,
    found: BTreeMap<Address, ValueRef>,
    next: Slot,
}

impl ValueSearch {
    /// `addresses` must ascend.
    pub fn new(addresses: Vec<Address>) -> Self {
        let next = addresses.first().map_or(Slot::LIMIT, |first| first.slot);
        Self { addresses, found: BTreeMap::new(), next }
    }

    /// Reads on. At the end it returns those of the values that still live, and perhaps others.
    pub fn step(&mut self, snapshot: &Snapshot) -> Result<Option<Vec<ValueRef>>> {
        // A live row that was trimmed since the last step has been written again further on.
        self.next = self.next.max(snapshot.trim());
        let bytes_max = snapshot.shared.options.gc_job_bytes * STEP_GC_JOBS;
        for entry in snapshot.headers(self.next, bytes_max)? {
            self.next = self.next + 1;
            let values = snapshot.shared.watch(referred_values(&entry))?.into_iter();
            let wanted = values.filter(|it| self.addresses.binary_search(&it.address).is_ok());
            self.found.extend(wanted.map(|value| (value.address, value)));
        }
        let is_over = self.next >= snapshot.applied() || self.found.len() == self.addresses.len();
        Ok(is_over.then(|| std::mem::take(&mut self.found).into_values().collect()))
    }

    /// Takes all the steps.
    pub fn run(mut self, snapshot: &Snapshot) -> Result<Vec<ValueRef>> {
        loop {
            if let Some(found) = self.step(snapshot)? {
                return Ok(found);
            }
        }
    }
}
