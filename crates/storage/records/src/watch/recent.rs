//! [`Recent`] holds the changes of the last few batches, for the watchers that keep up.
//!
//! They are taken from the log and not from the map, where a Compact or a short retention may
//! have dropped them by the time anyone looks.

use std::collections::VecDeque;
use std::sync::Arc;

use etcd_proto::WatchCreateRequest;
use itertools::Itertools;

use super::{Change, PAGE_CHANGES, Run};

/// Values are slices of their batches, which the store keeps in memory for longer anyway.
const BYTES_MAX: usize = 64 << 20;

/// Every change from revision `first` to revision `last`.
pub struct Recent {
    first: i64,
    last: i64,
    runs: VecDeque<Arc<Run>>,
    bytes: usize,
}

impl Recent {
    pub fn after(revision: i64) -> Self {
        Self { first: revision + 1, last: revision, runs: VecDeque::new(), bytes: 0 }
    }

    pub fn revision(&self) -> i64 {
        self.last
    }

    /// `run` must follow the last one.
    pub fn push(&mut self, run: Run) {
        self.last = run.revision();
        self.bytes += run.bytes();
        self.runs.push_back(Arc::new(run));
        while self.bytes > BYTES_MAX && self.runs.len() > 1 {
            let oldest = self.runs.pop_front().expect("there are several");
            self.first = oldest.revision() + 1;
            self.bytes -= oldest.bytes();
        }
    }

    /// As much from `revision` on as a page may search, or `None` if it does not reach back that far.
    pub fn since(&self, revision: i64) -> Option<Self> {
        (revision >= self.first).then(|| {
            let runs: VecDeque<_> = self.first_runs(revision).cloned().collect();
            let last = runs.back().map_or(self.last, |run| run.revision());
            Self { first: revision, last, runs, bytes: 0 }
        })
    }

    /// A revision up to which nothing concerns `watch`. It searches no further than a page would.
    pub fn quiet_until(&self, watch: &WatchCreateRequest) -> i64 {
        let mut quiet_until = self.last.min(watch.start_revision - 1);
        if watch.start_revision >= self.first {
            for run in self.first_runs(watch.start_revision) {
                if let Some(place) = run.places(watch).min() {
                    return run.changes()[place].stamp.revision - 1;
                }
                quiet_until = run.revision();
            }
        }
        quiet_until
    }

    /// Those that concern `watch`.
    pub(super) fn changes(&self, watch: &WatchCreateRequest) -> impl Iterator<Item = &Change> {
        self.runs_since(watch.start_revision)
            .flat_map(|run| run.places(watch).sorted_unstable().map(|it| &run.changes()[it]))
    }

    fn first_runs(&self, revision: i64) -> impl Iterator<Item = &Arc<Run>> {
        let mut steps = 0;
        self.runs_since(revision).take_while(move |run| {
            steps += run.search_steps();
            steps <= PAGE_CHANGES
        })
    }

    fn runs_since(&self, revision: i64) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.range(self.runs.partition_point(|run| run.revision() < revision)..)
    }
}
