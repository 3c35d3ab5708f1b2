//! An index without files or threads, for the simulator and for tests.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use paxos::Slot;

use super::{Checkpoint, Index, Mark, Memtable};
use crate::merge::{KeyRange, Layer};
use crate::row::{Body, Short};
use crate::{Error, Result, Row, Wait};

/// Holds nothing but its last checkpoint, so opening the store again is all that a crash takes.
#[derive(Default)]
pub struct MemoryIndex {
    last: Mutex<Option<Arc<Saved>>>,
}

struct Saved {
    rows: imbl::OrdMap<Short, Row>,
    mark: Mark,
    derived: Bytes,
}

impl MemoryIndex {
    pub fn new() -> Self {
        Self::default()
    }

    /// Leaves the rows as format v8 wrote them. Returns how many had a value's key.
    pub fn drop_keys(&self) -> usize {
        let (mut last, mut count) = (self.last.lock(), 0);
        let Some(saved) = &mut *last else { return 0 };
        let without_key = |(key, mut row): (Short, Row)| {
            if let Body::Logged(place) = &mut row.body {
                count += usize::from(place.key.take().is_some());
            }
            (key, row)
        };
        let rows = saved.rows.clone().into_iter().map(without_key).collect();
        *saved = Arc::new(Saved { rows, mark: saved.mark.clone(), derived: saved.derived.clone() });
        count
    }

    /// A copy that goes its own way from here.
    pub fn fork(&self) -> Self {
        Self { last: Mutex::new(self.last.lock().clone()) }
    }
}

impl Index for MemoryIndex {
    fn load(&self) -> Result<Option<Arc<dyn Checkpoint>>> {
        Ok(self.last.lock().clone().map(|saved| saved as _))
    }

    fn erase(&self) -> Result<()> {
        *self.last.lock() = None;
        Ok(())
    }

    fn create(&self, mark: Mark) -> Result<Arc<dyn Checkpoint>> {
        self.save(Memtable::default(), mark, Bytes::new());
        self.latest()
    }

    fn save(&self, memtable: Memtable, mark: Mark, derived: Bytes) {
        let mut last = self.last.lock();
        let mut rows = last.as_ref().map(|saved| saved.rows.clone()).unwrap_or_default();
        for change in memtable.layer((&[], None)) {
            match change.expect("it is all in memory") {
                (key, Some(row)) => rows.insert(key, row),
                (key, None) => rows.remove(&key),
            };
        }
        *last = Some(Arc::new(Saved { rows, mark, derived }));
    }

    fn latest(&self) -> Result<Arc<dyn Checkpoint>> {
        self.load()?.ok_or(Error::Replaced)
    }
}

impl Checkpoint for Saved {
    fn mark(&self) -> &Mark {
        &self.mark
    }

    fn forgotten_below(&self) -> Slot {
        self.mark.chain.end()
    }

    fn derived(&self) -> Result<Bytes> {
        Ok(self.derived.clone())
    }

    fn size(&self) -> crate::IndexSize {
        Default::default()
    }

    fn get(&self, key: &[u8], _: Wait) -> Result<Option<Row>> {
        Ok(self.rows.get(key).cloned())
    }

    fn layers(&self, range: KeyRange<'_>, _: Wait) -> Vec<Layer<'_>> {
        // The map would panic on a range that is backwards.
        let end = range.1.map_or(Bound::Unbounded, |to| Bound::Excluded(to.max(range.0)));
        let rows = self.rows.range::<_, [u8]>((Bound::Included(range.0), end));
        vec![Box::new(rows.map(|(key, row)| Ok((key.clone(), Some(row.clone())))))]
    }

    /// It has no blocks.
    fn part_ends(&self, _: KeyRange<'_>, _: usize, _: usize) -> Vec<Bytes> {
        Vec::new()
    }
}
