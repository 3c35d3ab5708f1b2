//! A [`Snapshot`] is the committed map at one slot.

use std::sync::Arc;

use bytes::Bytes;
use dealing::Entry;
use paxos::Slot;

use crate::index::{Checkpoint, Mark};
use crate::memtable::Memtable;
use crate::merge::{KeyRange, Layer, merge};
use crate::reader::Shared;
use crate::row::Body;
use crate::{Error, Result, Row, Scan, View};

/// Cheap to take and to clone. While it lives, the segments that it may read stay on disk.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) state: Arc<State>,
    pub(crate) shared: Arc<Shared>,
}

/// Three layers, newest first. A published state never changes, so reading it takes no lock.
#[derive(Clone)]
pub(crate) struct State {
    pub recent: Memtable,
    /// On their way into the index.
    pub saving: Memtable,
    pub checkpoint: Arc<dyn Checkpoint>,
    pub mark: Mark,
    /// What it would take to replay `recent`, in bytes of log or their worth in rows.
    pub replay_cost: u64,
    /// The trim point, below which no row of this state has its body. The maintainer watches it.
    pub pin: Arc<Slot>,
}

impl Snapshot {
    /// The first slot whose writes this snapshot does not show.
    pub fn applied(&self) -> Slot {
        self.state.mark.chain.end()
    }

    /// The same store as it is now.
    pub fn renewed(&self) -> Self {
        Self { state: self.shared.state(), shared: self.shared.clone() }
    }

    /// Costs no lookup.
    pub fn configuration_version(&self) -> Option<u64> {
        self.state.mark.totals.configuration_version(self.shared.options.cluster)
    }

    /// What [`Transaction::set_configuration`](crate::Transaction::set_configuration) last wrote
    /// in this cluster. The store must be [whole](crate::Reader::is_whole).
    pub fn configuration(&self) -> Result<Option<Bytes>> {
        let read = self.configuration_version().map(|_| crate::batch::configuration(self));
        self.shared.watch(read.transpose())
    }

    /// The trim point when it was taken.
    pub fn trim(&self) -> Slot {
        self.state.mark.chain.start()
    }

    /// Like [`Reader::entries`](crate::Reader::entries), but back to this snapshot's trim point.
    pub fn entries(&self, from: Slot, bytes_max: usize) -> Result<Vec<Entry>> {
        if from < self.trim() {
            return Err(Error::Trimmed);
        }
        let applied = self.shared.state().mark.chain.end();
        self.shared.watch(self.shared.entries.run(from..applied, bytes_max))
    }

    /// Like [`View::get`] for each key, and much sooner if many of them must come from the disk.
    pub(crate) fn get_all(&self, keys: &[&[u8]]) -> Result<Vec<Option<Row>>> {
        let unsaved: Vec<_> = keys.iter().map(|key| self.unsaved(key)).collect();
        let rest = keys.iter().zip(&unsaved).filter(|(_, row)| row.is_none()).map(|(key, _)| *key);
        let saved = self.state.checkpoint.get_all(&rest.collect::<Vec<_>>());
        let mut saved = self.shared.watch(saved)?.into_iter();
        Ok(unsaved.into_iter().map(|row| row.or_else(|| saved.next()).flatten()).collect())
    }

    /// Whether the row that `slot` wrote to `key`, which was alive at `judged_at`, still is.
    pub(crate) fn still_holds(&self, key: &[u8], slot: Slot, judged_at: Slot) -> Result<bool> {
        // As a rule, all that was written since is still in memory, and the index can be spared.
        let State { recent, saving, checkpoint, .. } = &*self.state;
        if checkpoint.mark().chain.end() <= judged_at
            && [recent, saving].iter().all(|memtable| memtable.get_since(key, judged_at).is_none())
        {
            return Ok(true);
        }
        Ok(self.get(key)?.is_some_and(|row| row.is_from(slot)))
    }

    /// Scans with `layers`, newest first, on top of the snapshot's own.
    pub(crate) fn scan_under<'a>(
        &'a self,
        mut layers: Vec<Layer<'a>>,
        range: KeyRange,
    ) -> Scan<'a> {
        layers.push(self.state.recent.layer(range));
        layers.push(self.state.saving.layer(range));
        layers.extend(self.state.checkpoint.layers(range));
        Box::new(merge(layers).map(|row| self.shared.watch(row)))
    }

    fn unsaved(&self, key: &[u8]) -> Option<Option<Row>> {
        self.state.recent.get(key).or_else(|| self.state.saving.get(key))
    }
}

impl View for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        match self.unsaved(key) {
            Some(row) => Ok(row),
            None => self.shared.watch(self.state.checkpoint.get(key)),
        }
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.scan_under(Vec::new(), (from, to))
    }

    fn body(&self, row: &Row) -> Result<Bytes> {
        match &row.body {
            Body::InMemory(bytes) => Ok(bytes.clone()),
            Body::Logged(place) => self.shared.watch(self.shared.entries.body(*place)),
        }
    }

    fn announce(&self, row: &Row) {
        if let Body::Logged(place) = row.body {
            self.shared.entries.announce(place);
        }
    }
}
