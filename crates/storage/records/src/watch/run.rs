//! A [`Run`] is some consecutive changes, indexed by key. So a watch finds those that concern it by a
//! search, and however many watches there are, each change is passed over only once.

use dealing::Entry;
use etcd_proto::WatchCreateRequest;
use etcd_proto::watch_create_request::FilterType;
use itertools::Itertools;
use store::Error;

use super::{Change, is_in_range};
use crate::rows::{COUNTERS, Counters, Stamp, Version, inconsistent};
use crate::{Failure, Rejection};

pub struct Run {
    /// In the order in which they were made.
    changes: Vec<Change>,
    /// The places of the puts and of the deletes, sorted by key, with the filter that hides them.
    by_key: [(FilterType, Vec<u32>); 2],
    bytes: usize,
}

impl Run {
    /// `held_bytes` is the memory that the changes' values keep.
    pub(super) fn new(changes: Vec<Change>, held_bytes: usize) -> Self {
        let by_key = [FilterType::Noput, FilterType::Nodelete].map(|filter| {
            let places = changes.iter().positions(|change| change.hidden_by() == filter);
            let places = places.map(|place| place as u32);
            let sorted = places.sorted_unstable_by_key(|&place| &changes[place as usize].key);
            (filter, sorted.collect())
        });
        let bytes = held_bytes + changes.iter().map(Change::weight).sum::<usize>();
        Self { changes, by_key, bytes }
    }

    /// The changes that one batch made. `revision` is the last one before `entry`. Gives `None` if
    /// the entry adds none. It fails at the start of a load, whose versions come in any order.
    pub fn read(entry: &Entry, revision: i64) -> Result<Option<Self>, Failure> {
        let mut changes = Vec::new();
        for (row_key, row) in store::writes(entry)? {
            if let (COUNTERS, Some((head, _))) = (row_key, &row)
                && Counters::from_head(head)?.is_loading
            {
                return Err(Rejection::Loading.into());
            }
            // An older version is only being moved or swept.
            let stamp = Stamp::from_row_key(row_key).filter(|stamp| stamp.revision > revision);
            let Some(stamp) = stamp else { continue };
            let (head, value) = row.ok_or_else(inconsistent)?;
            let value = value.ok_or(Error::Missing(Default::default()))?;
            changes.push(Change::new(stamp, Version::from_head(head)?, Some(value)));
        }
        Ok((!changes.is_empty()).then(|| Self::new(changes, entry.weight())))
    }

    /// That of its last change.
    pub fn revision(&self) -> i64 {
        self.changes.last().map_or(0, |change| change.stamp.revision)
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// About how many changes one could pass over in the time of a search.
    pub(super) fn search_steps(&self) -> usize {
        1 + self.changes.len().max(1).ilog2() as usize
    }

    /// True if any change [concerns](Change::concerns) `watch`, and seldom otherwise.
    pub fn may_concern(&self, watch: &WatchCreateRequest) -> bool {
        watch.start_revision <= self.revision() && self.in_range(watch).next().is_some()
    }

    /// The places of the changes that concern `watch`, in no order.
    pub(super) fn places(&self, watch: &WatchCreateRequest) -> impl Iterator<Item = usize> {
        let first = self.changes.partition_point(|it| it.stamp.revision < watch.start_revision);
        self.in_range(watch).filter(move |&place| place >= first)
    }

    fn in_range(&self, watch: &WatchCreateRequest) -> impl Iterator<Item = usize> {
        let key = |place: &u32| &self.changes[*place as usize].key;
        let wanted =
            self.by_key.iter().filter(|(filter, _)| !watch.filters.contains(&(*filter).into()));
        let found = wanted.flat_map(move |(_, places)| {
            let from = &places[places.partition_point(|it| *key(it) < watch.key)..];
            &from[..from.partition_point(|it| is_in_range(key(it), watch))]
        });
        found.map(|&place| place as usize)
    }
}
