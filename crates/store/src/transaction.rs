//! A [`Transaction`] is the map as the leader sees it: the committed rows, under the batches that
//! are still in flight, under the batch that is being written.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque, btree_map};
use std::mem;
use std::time::SystemTime;

use bytes::Bytes;
use dealing::Plaintext;
use paxos::Slot;

use crate::batch::{self, CONFIGURATION_KEY, KEY_BYTES_MAX, Totals, entry_bytes, write_bytes};
use crate::gc::OldRow;
use crate::memtable::Memtable;
use crate::merge::bounds;
use crate::row::{Body, Footprint, Short};
use crate::{Prefetched, Result, Row, Scan, Snapshot, View};

/// Batches in flight are soon forgotten, so merging their runs pays only if there are more.
const UNMERGED_BATCHES_MAX: usize = 32;

/// Scanning a row takes about as long as reading and checking this many bytes.
const ROW_SCAN_COST: usize = 256;

/// Room to undo this many writes is kept from one command to the next.
const UNDO_KEPT_MAX: usize = 4096;

pub struct Transaction {
    open: BTreeMap<Short, Pending>,
    open_bytes: usize,
    /// What `open` held for each key before the running command wrote to it, oldest first.
    undo: Vec<(Short, Option<Pending>)>,
    command_bytes: usize,
    /// What this run has read, in bytes of bodies or their worth in scanned rows.
    read_bytes: Cell<usize>,
    /// The batches in flight, which end at `slot`, and what they write.
    in_flight: VecDeque<Bytes>,
    ahead: Memtable,
    committed: Snapshot,
    /// Answers from `committed` that were asked for ahead of time.
    prefetched: HashMap<Short, Option<Row>>,
    /// The slot that the open batch will take, and the totals before it.
    slot: Slot,
    totals: Totals,
    now: SystemTime,
    low_on_space: bool,
}

/// What the open batch does to one key.
struct Pending {
    /// None for a delete.
    row: Option<Row>,
    /// Of the row that the key had before this batch. If nobody stated it, it is looked up.
    replaced: Option<Footprint>,
}

impl Transaction {
    /// `head` is kept in the index, so it should be a few dozen bytes; `body` may be large.
    /// The state machine must see to it that no key is longer than [`KEY_BYTES_MAX`], or begins
    /// with the byte 0xff.
    pub fn put(&mut self, key: &[u8], head: &[u8], body: Bytes) {
        self.write(key, Some(Row::in_memory(head, body)), None);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write(key, None, None);
    }

    /// Like `put`, for a caller that knows what the key holds now, which spares a lookup.
    /// A wrong footprint spoils no answer, only the count of live bytes that paces cleaning.
    pub fn replace(&mut self, key: &[u8], old: Footprint, head: &[u8], body: Bytes) -> Footprint {
        let row = Row::in_memory(head, body);
        let footprint = row.footprint(key);
        self.write(key, Some(row), Some(old));
        footprint
    }

    /// Deletes `key`; `old` saves a size lookup.
    pub fn remove(&mut self, key: &[u8], old: Footprint) {
        self.write(key, None, Some(old));
    }

    /// Announces keys that are about to be read, so that those which must come from the disk are
    /// fetched side by side. It changes no answer.
    pub fn prefetch(&mut self, keys: &[&[u8]]) -> Result<()> {
        let rows = self.committed.get_all(keys)?;
        self.prefetched.extend(keys.iter().map(|&key| Short::from(key)).zip(rows));
        Ok(())
    }

    /// Like [`View::get`], but as it was before the batch that is being written.
    pub fn under_open(&self, key: &[u8]) -> Result<Option<Row>> {
        let known = self.ahead.get(key).or_else(|| self.prefetched.get(key).cloned());
        known.map_or_else(|| self.committed.get(key), Ok)
    }

    /// Undoes all that this command has written.
    pub fn discard(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            let bytes = |pending: &Pending| write_bytes(&key, pending.row.as_ref());
            self.open_bytes += before.as_ref().map_or(0, bytes);
            self.open_bytes -= self.open.remove(&key).as_ref().map_or(0, bytes);
            self.open.extend(before.map(|before| (key, before)));
        }
        self.command_bytes = 0;
    }

    /// How much this command has written.
    pub fn written_bytes(&self) -> usize {
        self.command_bytes
    }

    /// The leader's clock. It may jump, most of all when the leader changes.
    pub fn now(&self) -> SystemTime {
        self.now
    }

    /// Whether to reject commands that would make the map larger.
    pub fn low_on_space(&self) -> bool {
        self.low_on_space
    }

    /// Costs no lookup.
    pub fn configuration_version(&self) -> Option<u64> {
        self.totals.configuration_version(self.committed.shared.options.cluster)
    }

    /// What [`Self::set_configuration`] last wrote in this cluster.
    pub fn configuration(&self) -> Result<Option<Bytes>> {
        self.configuration_version().map(|_| batch::configuration(self)).transpose()
    }

    /// For the keeper, and not for state machines. [`Self::discard`] must not follow it.
    pub fn set_configuration(&mut self, version: u64, body: Bytes) {
        self.totals.configuration = Some((self.committed.shared.options.cluster, version));
        self.put(CONFIGURATION_KEY, &[], body);
    }

    pub(crate) fn new(committed: Snapshot) -> Self {
        Self {
            open: BTreeMap::new(),
            open_bytes: 0,
            undo: Vec::new(),
            command_bytes: 0,
            read_bytes: Cell::new(0),
            in_flight: VecDeque::new(),
            ahead: Memtable::default(),
            prefetched: HashMap::new(),
            slot: committed.applied(),
            totals: committed.state.mark.totals,
            committed,
            now: SystemTime::UNIX_EPOCH,
            low_on_space: false,
        }
    }

    /// Moves onto a newer snapshot, and forgets the batches that it shows.
    pub(crate) fn refresh(&mut self, prefetched: Prefetched, now: SystemTime, low_on_space: bool) {
        let Prefetched { snapshot: committed, rows, .. } = prefetched;
        let unapplied = (self.slot - committed.applied()) as usize;
        self.in_flight.drain(..self.in_flight.len() - unapplied);
        self.ahead.forget_below(committed.applied());
        self.read_bytes.set(0);
        self.prefetched.clear();
        self.prefetched.extend(rows);
        (self.committed, self.now, self.low_on_space) = (committed, now, low_on_space);
    }

    pub(crate) fn into_prefetched(self) -> impl Iterator<Item = (Short, Option<Row>)> {
        self.prefetched.into_iter()
    }

    /// Puts what has been written so far beyond the reach of `discard`.
    pub(crate) fn end_command(&mut self) {
        self.undo.clear();
        self.undo.shrink_to(UNDO_KEPT_MAX);
        self.command_bytes = 0;
    }

    pub(crate) fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub(crate) fn read_bytes(&self) -> usize {
        self.read_bytes.get()
    }

    pub(crate) fn slot(&self) -> Slot {
        self.slot
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    /// Has the open batch move the trim point, past entries of `bytes` in all.
    pub(crate) fn trim(&mut self, to: Slot, bytes: u64) {
        self.totals.trim = to;
        self.totals.log_bytes = self.totals.log_bytes.saturating_sub(bytes);
    }

    /// Writes a row again that was alive when it was scanned, unless it has died since: a delete in
    /// flight must not be undone.
    pub(crate) fn rewrite(&mut self, old: OldRow) -> Result<()> {
        let OldRow { slot, key, row, judged_at } = old;
        let is_alive = match self.ahead.get(&key) {
            Some(last) => last.is_some_and(|last| last.is_from(slot)),
            None => self.committed.still_holds(&key, slot, judged_at)?,
        };
        let footprint = row.footprint(&key);
        if is_alive && let btree_map::Entry::Vacant(untouched) = self.open.entry(key) {
            self.open_bytes += footprint.bytes();
            untouched.insert(Pending { row: Some(row), replaced: Some(footprint) });
        }
        Ok(())
    }

    /// Closes the open batch, which is in flight from now on.
    pub(crate) fn seal(&mut self, block_bytes: u32) -> Result<Plaintext> {
        self.end_command();
        let (open, open_bytes) = (mem::take(&mut self.open), mem::take(&mut self.open_bytes));
        for (key, Pending { row, replaced }) in &open {
            let bytes =
                |row: &Option<Row>| row.as_ref().map_or(0, |row| row.footprint(key).bytes());
            let freed = match replaced {
                Some(replaced) => replaced.bytes(),
                None => bytes(&self.under_open(key)?),
            };
            self.totals.live_bytes =
                (self.totals.live_bytes + bytes(row) as u64).saturating_sub(freed as u64);
        }
        let unpadded = entry_bytes(open_bytes);
        let padding = unpadded.next_multiple_of(block_bytes.into()) - unpadded;
        let writes = open.iter().map(|(key, pending)| (&key[..], pending.row.as_ref()));
        let batch = Bytes::from(batch::encode(self.totals, padding as u32, writes, open_bytes));
        self.totals.log_bytes += entry_bytes(batch.len()) + padding;

        self.ahead.add(self.slot, &batch::decode(self.slot, &batch)?.writes);
        if self.in_flight.len() >= UNMERGED_BATCHES_MAX {
            self.ahead.merge_small();
        }
        self.in_flight.push_back(batch.clone());
        self.slot = self.slot + 1;
        Ok(Plaintext::new(batch))
    }

    fn write(&mut self, key: &[u8], row: Option<Row>, replaced: Option<Footprint>) {
        assert!(key.len() <= KEY_BYTES_MAX, "a key of {} bytes", key.len());
        let bytes = write_bytes(key, row.as_ref());
        self.command_bytes += bytes;
        self.open_bytes += bytes;
        let before = match self.open.entry(key.into()) {
            btree_map::Entry::Vacant(untouched) => {
                untouched.insert(Pending { row, replaced });
                None
            }
            btree_map::Entry::Occupied(mut earlier) => {
                self.open_bytes -= write_bytes(key, earlier.get().row.as_ref());
                Some(earlier.insert(Pending { row, replaced: earlier.get().replaced }))
            }
        };
        self.undo.push((key.into(), before));
    }
}

impl View for Transaction {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.open.get(key).map_or_else(|| self.under_open(key), |pending| Ok(pending.row.clone()))
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let range = (from, to);
        let open = self.open.range::<[u8], _>(bounds(range));
        let open = open.map(|(key, pending)| Ok((key.clone(), pending.row.clone())));
        let rows = self.committed.scan_under(vec![Box::new(open), self.ahead.layer(range)], range);
        Box::new(rows.inspect(|_| self.read_bytes.update(|bytes| bytes + ROW_SCAN_COST)))
    }

    fn body(&self, row: &Row) -> Result<Bytes> {
        self.read_bytes.update(|bytes| bytes + row.body_len());
        match &row.body {
            Body::Logged(place) if place.slot >= self.committed.applied() => {
                let batch = self.in_flight.len() - (self.slot - place.slot) as usize;
                Ok(self.in_flight[batch].slice(place.span()))
            }
            _ => self.committed.body(row),
        }
    }

    fn announce(&self, row: &Row) {
        self.committed.announce(row);
    }
}
