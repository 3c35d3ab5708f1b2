//! A [`Draft`] is the map as the leader sees it: the committed rows, under the batches that are
//! still in flight, under the batch that is being written.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque, btree_map};
use std::time::SystemTime;

use bytes::Bytes;
use dealing::Plaintext;
use paxos::Slot;

use crate::batch::{self, KEY_BYTES_MAX, Totals, entry_bytes, write_bytes};
use crate::chore::OldRow;
use crate::merge::{key_range, layer};
use crate::row::{Body, Short};
use crate::{Result, Row, Scan, Snapshot, View};

pub struct Draft {
    open: BTreeMap<Short, Option<Row>>,
    open_bytes: usize,
    /// What `open` held for each key before the running command wrote to it, oldest first.
    undo: Vec<(Short, Option<Option<Row>>)>,
    command_bytes: usize,
    /// The sizes of the rows that were read from under `open`. Most rows are read before they
    /// are replaced, and this saves looking them up again to count what they free.
    sizes_read: RefCell<BTreeMap<Short, usize>>,
    /// The last write to each key by a batch in flight, and that batch's slot.
    ahead: BTreeMap<Short, (Slot, Option<Row>)>,
    /// The keys of those batches, oldest first.
    in_flight: VecDeque<(Slot, Vec<Short>)>,
    committed: Snapshot,
    /// The slot that the open batch will take, and the totals before it.
    slot: Slot,
    totals: Totals,
    now: SystemTime,
    low_on_space: bool,
}

impl Draft {
    /// `head` is kept in the index, so it should be a few dozen bytes; `body` may be large.
    /// The state machine must see to it that no key is longer than [`KEY_BYTES_MAX`].
    pub fn put(&mut self, key: &[u8], head: &[u8], body: Bytes) {
        self.write(key, Some(Row { head: head.into(), body: Body::Drafted(body) }));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write(key, None);
    }

    /// Undoes all that this command has written.
    pub fn discard(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            self.set(key, before);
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

    pub(crate) fn new(committed: Snapshot) -> Self {
        Self {
            open: BTreeMap::new(),
            open_bytes: 0,
            undo: Vec::new(),
            command_bytes: 0,
            sizes_read: RefCell::default(),
            ahead: BTreeMap::new(),
            in_flight: VecDeque::new(),
            slot: committed.applied(),
            totals: committed.state.mark.totals,
            committed,
            now: SystemTime::UNIX_EPOCH,
            low_on_space: false,
        }
    }

    /// Moves onto a newer snapshot, and forgets the batches that it shows.
    pub(crate) fn refresh(&mut self, committed: Snapshot, now: SystemTime, low_on_space: bool) {
        let applied = committed.applied();
        while let Some((slot, keys)) = self.in_flight.pop_front_if(|(slot, _)| *slot < applied) {
            for key in keys {
                if let btree_map::Entry::Occupied(last) = self.ahead.entry(key)
                    && last.get().0 == slot
                {
                    last.remove();
                }
            }
        }
        self.sizes_read.get_mut().clear();
        (self.committed, self.now, self.low_on_space) = (committed, now, low_on_space);
    }

    /// Puts what has been written so far beyond the reach of `discard`.
    pub(crate) fn end_command(&mut self) {
        self.undo.clear();
        self.command_bytes = 0;
    }

    pub(crate) fn open_bytes(&self) -> usize {
        self.open_bytes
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

    /// Writes a row again that was alive at `judged_at`, unless it has died since: a delete in
    /// flight must not be undone.
    pub(crate) fn rewrite(&mut self, old: OldRow, judged_at: Slot) -> Result<()> {
        let OldRow { slot, key, head, body } = old;
        if self.open.contains_key(&key)
            || self.ahead.contains_key(&key)
            || !self.committed.still_holds(&key, slot, judged_at)?
        {
            return Ok(());
        }
        let row = Some(Row { head, body: Body::Drafted(body) });
        self.sizes_read.get_mut().insert(key.clone(), live_size(&key, &row));
        self.set(key, Some(row));
        Ok(())
    }

    /// Closes the open batch, which is in flight from now on.
    pub(crate) fn seal(&mut self, block_bytes: u32) -> Result<Plaintext> {
        self.end_command();
        let sizes_read = self.sizes_read.take();
        let mut live_bytes = self.totals.live_bytes;
        for (key, row) in &self.open {
            let replaced = match sizes_read.get(key) {
                Some(&size) => size,
                None => live_size(key, &self.under_open(key)?),
            };
            live_bytes = (live_bytes + live_size(key, row) as u64).saturating_sub(replaced as u64);
        }
        self.totals.live_bytes = live_bytes;
        let unpadded = entry_bytes(self.open_bytes);
        let padding = unpadded.next_multiple_of(block_bytes.into()) - unpadded;
        let batch = batch::encode(self.totals, padding as u32, self.open.iter(), self.open_bytes);
        self.totals.log_bytes += entry_bytes(batch.len()) + padding;

        let writes = std::mem::take(&mut self.open);
        self.in_flight.push_back((self.slot, writes.keys().cloned().collect()));
        self.ahead.extend(writes.into_iter().map(|(key, row)| (key, (self.slot, row))));
        self.open_bytes = 0;
        self.slot = self.slot + 1;
        Ok(Plaintext::new(batch))
    }

    fn write(&mut self, key: &[u8], row: Option<Row>) {
        assert!(key.len() <= KEY_BYTES_MAX, "a key of {} bytes", key.len());
        self.command_bytes += write_bytes(key, row.as_ref());
        let before = self.set(key.into(), Some(row));
        self.undo.push((key.into(), before));
    }

    /// Sets what the open batch says of `key`, if anything, and returns what it said before.
    fn set(&mut self, key: Short, write: Option<Option<Row>>) -> Option<Option<Row>> {
        let bytes = |write: &Option<Option<Row>>| {
            write.as_ref().map_or(0, |row| write_bytes(&key, row.as_ref()))
        };
        self.open_bytes += bytes(&write);
        let before = match write {
            Some(row) => self.open.insert(key.clone(), row),
            None => self.open.remove(&key),
        };
        self.open_bytes -= bytes(&before);
        before
    }

    fn under_open(&self, key: &[u8]) -> Result<Option<Row>> {
        match self.ahead.get(key) {
            Some((_, row)) => Ok(row.clone()),
            None => self.committed.get(key),
        }
    }
}

impl View for Draft {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        if let Some(row) = self.open.get(key) {
            return Ok(row.clone());
        }
        let row = self.under_open(key)?;
        self.sizes_read.borrow_mut().insert(key.into(), live_size(key, &row));
        Ok(row)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let range = key_range(from, to);
        let open = layer(self.open.range::<[u8], _>(range));
        let ahead = layer(self.ahead.range::<[u8], _>(range).map(|(key, (_, row))| (key, row)));
        self.committed.scan_under(vec![open, ahead], range)
    }

    fn body(&self, row: &Row) -> Result<Bytes> {
        self.committed.body(row)
    }
}

fn live_size(key: &[u8], row: &Option<Row>) -> usize {
    row.as_ref().map_or(0, |row| write_bytes(key, Some(row)))
}
