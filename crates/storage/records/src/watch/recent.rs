//! [`Recent`] holds the changes of the last few batches, for the watchers that keep up.
//!
//! They are taken from the log and not from the map, where a Compact or a short retention may
//! have dropped them by the time anyone looks.

use std::collections::VecDeque;
use std::sync::Arc;

use dealing::Entry;
use etcd_proto::WatchCreateRequest;
use store::Error;

use super::{Change, PAGE_CHANGES};
use crate::rows::{COUNTERS, Counters, Stamp, Version, inconsistent};
use crate::{Failure, Rejection};

/// Values are slices of their batches, which the store keeps in memory for longer anyway.
const BYTES_MAX: usize = 64 << 20;

/// Every change from revision `first` to revision `last`.
pub struct Recent {
    first: i64,
    last: i64,
    runs: VecDeque<Arc<Run>>,
    bytes: usize,
}

/// The changes that one batch made.
pub struct Run {
    changes: Vec<Change>,
    last: i64,
    bytes: usize,
}

impl Run {
    /// `revision` is the last one before `entry`. Gives `None` if the entry adds none. It fails
    /// at the start of a load, whose versions come in any order.
    pub fn read(entry: &Entry, revision: i64) -> Result<Option<Self>, Failure> {
        let mut run = Self { changes: Vec::new(), last: revision, bytes: entry.weight() };
        for (row_key, row) in store::writes(entry)? {
            if let (COUNTERS, Some((head, _))) = (row_key, &row)
                && Counters::from_head(head)?.is_loading
            {
                return Err(Rejection::Loading.into());
            }
            // An older version is only being moved or swept.
            let stamp = Stamp::from_row_key(row_key).filter(|stamp| stamp.revision > revision);
            let Some(stamp) = stamp else { continue };
            run.last = stamp.revision;
            let (head, value) = row.ok_or_else(inconsistent)?;
            run.bytes += size_of::<Change>() + head.len();
            run.changes.push(Change::new(
                stamp,
                Version::from_head(head)?,
                Some(value.ok_or(Error::Missing(Default::default()))?),
            ));
        }
        Ok((run.last > revision).then_some(run))
    }

    pub fn revision(&self) -> i64 {
        self.last
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }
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
        self.last = run.last;
        self.bytes += run.bytes;
        self.runs.push_back(Arc::new(run));
        while self.bytes > BYTES_MAX && self.runs.len() > 1 {
            let oldest = self.runs.pop_front().expect("there are several");
            self.first = oldest.last + 1;
            self.bytes -= oldest.bytes;
        }
    }

    /// About a page's worth from `revision` on, or `None` if it does not reach back that far.
    pub fn since(&self, revision: i64) -> Option<Self> {
        let mut part = Self::after(self.last.min(revision - 1));
        let mut changes = 0;
        for run in self.runs_since(revision) {
            if changes >= PAGE_CHANGES {
                break;
            }
            changes += run.changes.len();
            part.last = run.last;
            part.runs.push_back(run.clone());
        }
        (revision >= self.first).then_some(part)
    }

    /// A revision up to which nothing concerns `watch`. It gives up after a page of changes.
    pub fn quiet_until(&self, watch: &WatchCreateRequest) -> i64 {
        if watch.start_revision < self.first {
            return watch.start_revision - 1;
        }
        let mut changes = self.changes(watch.start_revision).enumerate();
        let next =
            changes.find(|(passed, change)| *passed >= PAGE_CHANGES || change.concerns(watch));
        next.map_or(self.last, |(_, change)| change.stamp.revision - 1)
    }

    pub(super) fn changes(&self, revision: i64) -> impl Iterator<Item = &Change> {
        self.runs_since(revision).flat_map(move |run| {
            &run.changes[run.changes.partition_point(|change| change.stamp.revision < revision)..]
        })
    }

    fn runs_since(&self, revision: i64) -> impl Iterator<Item = &Arc<Run>> {
        self.runs.range(self.runs.partition_point(|run| run.last < revision)..)
    }
}
