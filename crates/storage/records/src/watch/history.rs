//! [`History`] holds the parts of the store's history that watches have lately caught up on. When many
//! resume together, one reads each part, and the others search it.
//!
//! A part has no values, and says nothing of what has since been compacted or erased. Each page checks
//! that in its own view, which must therefore be no older than the one that the part was read from.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use etcd_proto::WatchCreateRequest;
use itertools::Itertools;
use parking_lot::Mutex;
use paxos::Slot;
use store::{Error, View};

use super::{Change, PAGE_BYTES, PAGE_CHANGES, Run};
use crate::rows::{Stamp, Version};

/// A page searches at most so many parts that are at hand, which takes less time than reading one.
const PARTS_AT_ONCE: usize = 256;

/// So many parts may be read at once. Watches that miss the same one wait for the first to read it.
const READINGS: usize = 16;

pub struct History {
    bytes_max: usize,
    parts: Mutex<Parts>,
    readings: [Mutex<()>; READINGS],
}

#[derive(Default)]
struct Parts {
    by_start: BTreeMap<Stamp, Arc<Part>>,
    /// The start of each, from the one that was read first.
    by_age: VecDeque<Stamp>,
    bytes: usize,
}

/// Every change from its start up to `end`. A large revision takes several.
struct Part {
    run: Run,
    end: Stamp,
    /// Of the view that it was read from.
    applied: Slot,
}

/// A view of the store, with the parts that are good for it.
pub(super) struct Reader<'a, V> {
    pub history: &'a History,
    pub view: &'a V,
    pub applied: Slot,
    pub revision: i64,
}

impl History {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, parts: Mutex::default(), readings: Default::default() }
    }

    pub fn clear(&self) {
        let parts = std::mem::take(&mut *self.parts.lock());
        drop(parts);
    }

    fn add(&self, start: Stamp, part: &Arc<Part>) {
        let Parts { by_start, by_age, bytes } = &mut *self.parts.lock();
        if by_start.contains_key(&start) {
            return;
        }
        by_start.insert(start, part.clone());
        by_age.push_back(start);
        *bytes += part.bytes();
        while let Some(oldest) = by_age.pop_front_if(|_| *bytes > self.bytes_max) {
            *bytes -= by_start.remove(&oldest).expect("both list each part").bytes();
        }
    }
}

impl Part {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.run.bytes()
    }
}

impl<'a, V: View> Reader<'a, V> {
    /// The changes that concern `watch`, from revision `first` up to the one that is returned. The
    /// history must reach back to `first`. They lack their values.
    pub fn changes(
        self,
        watch: &'a WatchCreateRequest,
        first: i64,
    ) -> Result<(impl Iterator<Item = Result<Change, Error>>, i64), Error> {
        let mut next = Stamp { revision: first, change: 0 };
        let start = (first <= self.revision).then(|| self.find_or_read(next)).transpose()?;
        let at_hand = std::iter::successors(start, |part| self.find(part.end));
        let at_hand: Vec<_> = at_hand.take(PARTS_AT_ONCE).collect();
        let last = at_hand.last().map_or(self.revision, |it| first.max(it.end.revision - 1));

        // More are read only to finish a revision that goes on beyond these.
        let mut at_hand = at_hand.into_iter();
        let parts = std::iter::from_fn(move || {
            let from = Some(next).filter(|it| it.revision <= last)?;
            let part = at_hand.next().map_or_else(|| self.find_or_read(from), Ok);
            next = part.as_ref().map_or(Stamp { revision: last + 1, change: 0 }, |it| it.end);
            Some(part.map(|part| {
                let places = part.run.places(watch).sorted_unstable().collect_vec();
                let changes = places.into_iter().map(move |it| part.run.changes()[it].clone());
                changes.filter(move |it| it.stamp >= from && it.stamp.revision <= last)
            }))
        });
        Ok((parts.flatten_ok(), last))
    }

    fn find(&self, stamp: Stamp) -> Option<Arc<Part>> {
        let parts = self.history.parts.lock();
        let (_, part) = parts.by_start.range(..=stamp).next_back()?;
        (stamp < part.end && part.applied <= self.applied).then(|| part.clone())
    }

    fn find_or_read(&self, start: Stamp) -> Result<Arc<Part>, Error> {
        if let Some(part) = self.find(start) {
            return Ok(part);
        }
        let _reading =
            self.history.readings[start.revision as usize / PAGE_CHANGES % READINGS].lock();
        if let Some(part) = self.find(start) {
            return Ok(part);
        }
        let known = self.history.parts.lock().by_start.range(start.next()..).next().map(|it| *it.0);
        let (mut changes, mut bytes) = (Vec::new(), 0);
        let mut end = Stamp { revision: self.revision + 1, change: 0 };
        for found in Version::scan(self.view, start) {
            let (stamp, _, version) = found?;
            let is_full = changes.len() >= PAGE_CHANGES || bytes >= PAGE_BYTES;
            if is_full || known.is_some_and(|it| stamp >= it) {
                end = stamp;
                break;
            }
            bytes += version.key.len();
            changes.push(Change::new(stamp, version, None));
        }
        let part = Arc::new(Part { run: Run::new(changes, 0), end, applied: self.applied });
        self.history.add(start, &part);
        Ok(part)
    }
}
