//! The [`Catalog`] is what a log and its readers share: which file holds which synced entries.
//!
//! It costs 56 bytes a segment. Open files and their tables are a cache of bounded size.

use std::ops::Range;
use std::sync::Arc;

use lru::LruCache;

use crate::name::Name;
use crate::table::Table;
use crate::{Error, File, Result};

const TABLES_BYTES_MAX: usize = 32 << 20;

pub struct Catalog {
    pub span: Range<u64>,
    /// Counts the changes that can pull a file from under a reader.
    pub generation: u64,
    /// Ascending by first entry, then by serial. Where they overlap, they hold the same entries.
    sealed: Vec<Segment>,
    sealed_bytes: u64,
    /// Follows all of `sealed`. A log that is open only for reading has none.
    pub tail: Option<Tail>,
    pub next_serial: u64,
    /// The serial of the segment that is being purged, and the first entry not yet copied from it.
    pub purging: Option<(u64, u64)>,
    /// What its copies take so far.
    pub copied_bytes: u64,
    /// At the last stocktaking, no segment or spare had an entry below this,
    pub files_from: u64,
    /// and nor has the rest of the file that the tail was made from.
    pub tail_past_from: u64,
    opened: LruCache<u64, Arc<Opened>>,
    tables_bytes: usize,
}

/// A file that no longer changes.
#[derive(Clone, Copy)]
pub struct Segment {
    pub name: Name,
    /// Where its name should say that it ends.
    pub end: u64,
    pub bytes: u64,
}

pub struct Tail {
    pub first: u64,
    pub opened: Opened,
    pub bytes: u64,
}

pub struct Opened {
    pub file: Arc<dyn File>,
    pub name: Name,
    pub table: Table,
}

impl Catalog {
    pub fn new(mut sealed: Vec<Segment>, end: u64) -> Self {
        sealed.sort_by_key(Segment::order);
        Self {
            span: sealed.first().map_or(end, |segment| segment.name.first)..end,
            generation: 0,
            sealed_bytes: sealed.iter().map(|segment| segment.bytes).sum(),
            sealed,
            tail: None,
            next_serial: 0,
            purging: None,
            copied_bytes: 0,
            files_from: 0,
            tail_past_from: u64::MAX,
            opened: LruCache::unbounded(),
            tables_bytes: 0,
        }
    }

    pub fn take_serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.next_serial - 1
    }

    /// The tail is about to be made from any of the spares.
    pub fn expect_recycled_tail(&mut self) {
        self.tail_past_from = self.files_from;
    }

    pub fn check_holds(&self, number: u64) -> Result<()> {
        match number {
            _ if number < self.span.start => Err(Error::Trimmed),
            _ if number >= self.span.end => Err(Error::PastEnd),
            _ => Ok(()),
        }
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.sealed_bytes + self.tail.as_ref().map_or(0, |tail| tail.bytes)
    }

    pub fn sealed(&self) -> &[Segment] {
        &self.sealed
    }

    /// The sealed segments that hold `number`, replacements before what they replace.
    pub fn holders(&self, number: u64) -> impl Iterator<Item = &Segment> {
        self.sealed[..self.begun_by(number)].iter().rev().filter(move |it| number < it.end)
    }

    /// Where the first file after `number` starts.
    pub fn next_start(&self, number: u64) -> u64 {
        let sealed = self.sealed.get(self.begun_by(number)).map(|segment| segment.name.first);
        let tail = self.tail.as_ref().map(|tail| tail.first).filter(|&first| first > number);
        sealed.or(tail).unwrap_or(self.span.end)
    }

    /// The entries that no file claims to hold.
    pub fn gaps(&self) -> Vec<Range<u64>> {
        let mut covered = self.span.start;
        let mut gaps = Vec::new();
        for segment in &self.sealed {
            gaps.push(covered..segment.name.first);
            covered = covered.max(segment.end);
        }
        gaps.push(covered..self.tail.as_ref().map_or(self.span.end, |tail| tail.first));
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub fn insert(&mut self, segment: Segment) {
        let index = self.sealed.partition_point(|other| other.order() < segment.order());
        self.sealed.insert(index, segment);
        self.sealed_bytes += segment.bytes;
        self.generation += 1;
    }

    /// Takes out the segments that start below `first_max` and are `unwanted`.
    pub fn extract(&mut self, first_max: u64, unwanted: impl Fn(&Segment) -> bool) -> Vec<Segment> {
        let begun = self.sealed.partition_point(|segment| segment.name.first < first_max);
        let extracted: Vec<_> = self.sealed.extract_if(..begun, |it| unwanted(it)).collect();
        for segment in &extracted {
            self.sealed_bytes -= segment.bytes;
            self.purging.take_if(|(serial, _)| *serial == segment.name.serial);
            self.close(segment);
            self.generation += 1;
        }
        extracted
    }

    pub fn opened(&mut self, segment: &Segment) -> Option<Arc<Opened>> {
        self.opened.get(&segment.name.serial).cloned()
    }

    pub fn keep_open(&mut self, segment: &Segment, opened: Arc<Opened>, files_max: usize) {
        self.close(segment);
        while (self.opened.len() >= files_max || self.tables_bytes > TABLES_BYTES_MAX)
            && let Some((_, oldest)) = self.opened.pop_lru()
        {
            self.tables_bytes -= oldest.table.memory_bytes();
        }
        self.tables_bytes += opened.table.memory_bytes();
        self.opened.put(segment.name.serial, opened);
    }

    pub fn close(&mut self, segment: &Segment) {
        if let Some(opened) = self.opened.pop(&segment.name.serial) {
            self.tables_bytes -= opened.table.memory_bytes();
        }
    }

    fn begun_by(&self, number: u64) -> usize {
        self.sealed.partition_point(|segment| segment.name.first <= number)
    }
}

impl Tail {
    pub fn empty(name: Name, file: Arc<dyn File>) -> Self {
        let first = name.first;
        Self { first, opened: Opened { file, name, table: Table::empty_at(first) }, bytes: 0 }
    }
}

impl Segment {
    fn order(&self) -> (u64, u64) {
        (self.name.first, self.name.serial)
    }
}
