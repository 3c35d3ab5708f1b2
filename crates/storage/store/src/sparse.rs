//! [`SparseRanges`] let a command cross millions of deleted rows, and still be short.
//!
//! The index keeps a mark for each deleted row until a merge drops it, and a scan must pass over
//! them all. So a transaction remembers the ranges that it found to hold little else, and the few
//! keys that live in them. A command that has surveyed enough new ground ends with
//! [`Error::Unfinished`], others take their turn, and its next try skips that ground.
//!
//! The ranges describe the map *under* the open batch. That changes only when a batch is sealed,
//! and each of its writes is then [noted](SparseRanges::note).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::{Duration, SystemTime};

use crate::merge::{Change, KeyRange, Layer};
use crate::meter::{KEY_WORK, LOOKUP_WORK, pass_work};
use crate::row::Short;
use crate::{Error, Result, Row};

/// A scan is judged in stretches of some 2,000 deleted rows. One is worth remembering if it has so
/// few live keys that looking them up takes less work.
const STRETCH_WORK: u64 = 1024 * KEY_WORK;
const STRETCH_KEYS_MAX: usize = (STRETCH_WORK / LOOKUP_WORK) as usize;

/// Room for all the keys that one command can look up. Past it, everything is forgotten.
const BYTES_MAX: usize = 64 << 20;
/// Bounds are deleted keys, which should not stay in memory for long.
const UNUSED_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct SparseRanges(RefCell<Known>);

#[derive(Default)]
struct Known {
    /// From the first key of each to the key at which it stops. No two touch.
    ranges: BTreeMap<Short, Short>,
    /// Every key in them that has a row.
    live: BTreeSet<Short>,
    /// Of those two, and of the keys that have left `live`.
    bytes: usize,
    /// How much more the running command may survey. None for no limit.
    survey_work_left: Option<u64>,
    unused_since: Option<SystemTime>,
}

/// The map that the ranges describe.
pub(crate) trait Surveyed {
    fn row(&self, key: &[u8]) -> Result<Option<Row>>;

    /// With the rows that are deleted.
    fn changes(&self, range: KeyRange) -> Layer<'_>;
}

impl SparseRanges {
    pub fn allow_survey(&mut self, work: Option<u64>) {
        self.0.get_mut().survey_work_left = work;
    }

    pub fn note(&mut self, key: &Short, has_row: bool) {
        let known = self.0.get_mut();
        if !has_row {
            known.live.remove(key);
        } else if known.end_of_range_at(key).is_some() {
            known.add_live(key.clone());
        }
    }

    pub fn expire(&mut self, now: SystemTime) {
        let known = self.0.get_mut();
        let unused_for = now.duration_since(*known.unused_since.get_or_insert(now));
        if known.bytes > BYTES_MAX || !unused_for.is_ok_and(|it| it < UNUSED_MAX) {
            *known = Known::default();
        }
    }

    /// Like [`Surveyed::changes`], but it may leave out rows that are deleted.
    pub fn scan<'a>(&'a self, map: &'a impl Surveyed, (from, to): KeyRange) -> Layer<'a> {
        let (mut next, to) = (Some(Short::from(from)), to.map(Short::from));
        let parts = std::iter::from_fn(move || {
            let from = next.take()?;
            let (is_known, end) = self.0.borrow_mut().part_at(&from);
            next = end.filter(|end| to.as_ref().is_none_or(|to| end < to));
            Some(match next.as_ref().or(to.as_ref()) {
                Some(end) if is_known => self.look_up(map, from, end.clone()),
                end => self.survey(map, from, end),
            })
        });
        Box::new(parts.flatten())
    }

    fn look_up<'a>(&'a self, map: &'a impl Surveyed, from: Short, to: Short) -> Layer<'a> {
        let mut from = Included(from);
        Box::new(std::iter::from_fn(move || {
            let key = self.0.borrow().live.range((from.clone(), Unbounded)).next().cloned();
            let key = key.filter(|key| *key < to)?;
            from = Excluded(key.clone());
            Some(map.row(&key).map(|row| (key, row)))
        }))
    }

    fn survey<'a>(&'a self, map: &'a impl Surveyed, from: Short, to: Option<&Short>) -> Layer<'a> {
        let changes = map.changes((&from, to.map(|to| &to[..])));
        let mut stretch = Stretch::starting_at(from);
        Box::new(changes.filter_map(move |change| {
            let noted = change.and_then(|change| stretch.pass(&change, &self.0).map(|()| change));
            noted.map(|change| change.1.is_some().then_some(change)).transpose()
        }))
    }
}

struct Stretch {
    from: Short,
    live: Vec<Short>,
    deleted_work: u64,
}

impl Stretch {
    fn starting_at(from: Short) -> Self {
        Self { from, live: Vec::new(), deleted_work: 0 }
    }

    fn pass(&mut self, change: &Change, known: &RefCell<Known>) -> Result<()> {
        match change {
            (key, Some(_)) => self.live.push(key.clone()),
            (_, None) => self.deleted_work += pass_work(change),
        }
        let is_sparse = self.deleted_work >= STRETCH_WORK;
        if is_sparse || self.live.len() > STRETCH_KEYS_MAX {
            let end = Short::from(&[&change.0[..], &[0]].concat()[..]);
            let ended = std::mem::replace(self, Self::starting_at(end.clone()));
            if is_sparse {
                return known.borrow_mut().add(ended, end);
            }
        }
        Ok(())
    }
}

impl Known {
    fn end_of_range_at(&self, key: &Short) -> Option<&Short> {
        self.ranges
            .range::<Short, _>(..=key)
            .next_back()
            .map(|(_, end)| end)
            .filter(|end| key < *end)
    }

    /// Whether `key` is in a range, and the first key after it for which that is different.
    fn part_at(&mut self, key: &Short) -> (bool, Option<Short>) {
        if let Some(end) = self.end_of_range_at(key).cloned() {
            self.unused_since = None;
            return (true, Some(end));
        }
        (false, self.ranges.range::<Short, _>(key..).next().map(|(from, _)| from.clone()))
    }

    fn add(
        &mut self,
        Stretch { mut from, live, deleted_work }: Stretch,
        mut end: Short,
    ) -> Result<()> {
        if self.bytes > BYTES_MAX {
            return Ok(());
        }
        while let Some((other, _)) =
            self.ranges.range::<Short, _>(..=&end).next_back().filter(|(_, end)| from <= **end)
        {
            let (other, other_end) = self.ranges.remove_entry(&other.clone()).expect("just seen");
            self.bytes -= weight(&other) + weight(&other_end);
            (from, end) = (from.min(other), end.max(other_end));
        }
        self.bytes += weight(&from) + weight(&end);
        self.ranges.insert(from, end);
        live.into_iter().for_each(|key| self.add_live(key));
        self.unused_since = None;
        if let Some(left) = &mut self.survey_work_left {
            *left = left.checked_sub(deleted_work).ok_or(Error::Unfinished)?;
        }
        Ok(())
    }

    fn add_live(&mut self, key: Short) {
        let bytes = weight(&key);
        self.bytes += bytes * usize::from(self.live.insert(key));
    }
}

/// The nodes of an ordered map are half full.
fn weight(key: &Short) -> usize {
    2 * size_of::<Short>() + key.len()
}
