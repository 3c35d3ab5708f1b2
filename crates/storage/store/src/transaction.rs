//! A [`Transaction`] is the map as the leader sees it: the committed rows, under the batches that
//! are still in flight, under the batch that is being written.

use std::cell::Cell;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::{Bytes, BytesMut};
use dealing::{Sealed, ValueKey, ValueRef};
use paxos::{Address, Slot};
use rand::rngs::StdRng;

use crate::batch::{self, CONFIGURATION_KEY, KEY_BYTES_MAX, Preamble, entry_bytes, write_bytes};
use crate::draft::Draft;
use crate::gc::OldRow;
use crate::in_flight::{Batches, InFlight};
use crate::merge::{KeyRange, Layer, merge};
use crate::meter::{KEY_WORK, LOOKUP_WORK, Meter, Progress, work_of};
use crate::prefetched::Prefetched;
use crate::row::{Body, Footprint};
use crate::sparse::{SparseRanges, Surveyed};
use crate::totals::Totals;
use crate::write_set::{Hashed, WriteSet};
use crate::{Error, Pass, Payload, Result, Row, Scan, Snapshot, View, Wait};

/// Room to undo this many writes is kept from one command to the next.
const UNDO_KEPT_MAX: usize = 4096;

/// A batch begins with room for no more than this, which takes about 2 MB.
const EXPECTED_WRITES_MAX: usize = 8192;

/// Later bodies of the batch stay in its header, so that a share lists a bounded number.
const VALUES_PER_BATCH_MAX: u32 = 1 << 15;

/// A range with more rows, deleted or not, is not prefetched. Visiting them costs more than finding them.
const PREFETCHED_RANGE_ROWS_MAX: usize = 64;
/// Nor is any once a transaction has done the work of visiting so many keys: some 800 ranges, in 10 ms.
const PREFETCHED_RANGES_KEYS_MAX: usize = 32 << 10;

pub struct Transaction {
    open: WriteSet,
    expected_writes: usize,
    /// Its rows, and the values that it creates.
    open_bytes: usize,
    /// The index of its next value, and what that was before the running command.
    next_index: u32,
    undo_index: u32,
    /// Draws the keys of values. None in a transaction that only reads.
    rng: Option<StdRng>,
    /// How many writes `open` had before the running command,
    undo_from: usize,
    /// and what those were that it has changed, by position and oldest first.
    undo: Vec<(usize, Before)>,
    command_bytes: usize,
    /// The bodies that this run has read.
    read_bytes: Cell<usize>,
    /// Reading more fails with [`Error::WouldBlock`].
    pub(crate) read_bytes_max: usize,
    meter: Meter,
    sparse: SparseRanges,
    /// From where `committed` ends up to `slot`.
    pub(crate) in_flight: InFlight,
    committed: Snapshot,
    /// Answers from `committed` that were asked for ahead of time.
    prefetched: Prefetched,
    /// The slot that the open batch will take, and the totals before it.
    slot: Slot,
    totals: Totals,
    now: SystemTime,
    pub(crate) since_last_run: Option<Duration>,
    pub(crate) uptime: fn() -> Option<crate::Uptime>,
    pub(crate) tenure: Option<crate::Tenure>,
    low_on_space: bool,
    pub(crate) unwanted_history_bytes: u64,
    pub(crate) is_held: bool,
    /// Whether the running command has asked that. One that does not is never held.
    pub(crate) heeds_hold: AtomicBool,
    /// Whether the running command's sealed bodies get new keys. Providers would otherwise see the
    /// same fragments at two addresses, perhaps under different memberships.
    pub(crate) seals_afresh: bool,
    pub(crate) fitting_bytes: usize,
    pub(crate) wait: Wait,
}

enum Before {
    Row(Option<Row>),
    /// The same row, with a body of this length.
    Shorter(usize),
}

/// How much work the running command may do, in keys visited.
pub(crate) struct Allowance {
    keys: usize,
    /// What may be [excused](Meter::excuse) besides.
    excusable_keys: usize,
    excess: Error,
    /// The part that may go to deleted rows which its next try will skip.
    survey_keys: Option<usize>,
}

/// What a transaction no longer needs. Freeing it takes a while, and needs no order.
pub(crate) struct Leftovers {
    _batches: Vec<Arc<WriteSet>>,
    _rows: Prefetched,
    _snapshot: Snapshot,
}

/// The map as it was before the batch that is being written.
#[derive(Clone, Copy)]
struct BeforeBatch<'a>(&'a Transaction);

impl Allowance {
    /// Some 5 ms. A command that needs more steps aside, like one that needs the disk.
    pub const LIGHT: Self =
        Self { keys: 16 << 10, excusable_keys: 0, excess: Error::WouldBlock, survey_keys: None };
    /// Every other write waits for it, for about a third of a second. One survey is of 250,000 rows.
    pub const FULL: Self = Self {
        keys: 1 << 20,
        excusable_keys: 3 << 19,
        excess: Error::TooMuchWork,
        survey_keys: Some(128 << 10),
    };
    /// It does not know what the executor has surveyed, and would only go over that again.
    pub const REHEARSAL: Self =
        Self { excusable_keys: 0, survey_keys: Some(16 << 10), ..Self::FULL };
    /// For work that bounds itself.
    pub const UNLIMITED: Self =
        Self { keys: usize::MAX, excusable_keys: 0, excess: Error::TooMuchWork, survey_keys: None };
}

impl Transaction {
    /// `head` is kept in the index, so it should be a few dozen bytes; `body` may be large.
    /// The state machine must see to it that no key is longer than [`KEY_BYTES_MAX`], or begins
    /// with the byte 0xff.
    pub fn put(&mut self, key: &[u8], head: &[u8], body: Bytes) {
        let row = self.new_row(head, body.into());
        self.write(key, Some(row), None);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.write(key, None, None);
    }

    /// Like `put`, for a caller that knows what the key holds now, which spares a lookup.
    /// `old` must be a footprint of this very key: it names the value that the write frees.
    pub fn replace(&mut self, key: &[u8], old: Footprint, head: &[u8], body: Bytes) -> Footprint {
        self.replace_with(key, old, head, body.into())
    }

    /// Like `replace`, for a body that may be sealed already. It must be one that this [takes](Self::takes).
    pub fn replace_with(
        &mut self,
        key: &[u8],
        old: Footprint,
        head: &[u8],
        body: Payload,
    ) -> Footprint {
        let row = self.new_row(head, body);
        let footprint = row.footprint(key);
        self.write(key, Some(row), Some(old));
        footprint
    }

    /// Puts a key that has no row. Its body stays in the header whatever its size, and so is dealt
    /// afresh by every pass.
    pub fn insert_inline(&mut self, key: &[u8], head: &[u8], body: Bytes) -> Footprint {
        let row = Row::in_memory(head, body);
        let footprint = row.footprint(key);
        self.write(key, Some(row), Some(Footprint::default()));
        footprint
    }

    /// Adds `bytes` to the body of the row that this batch has [inserted](Self::insert_inline) at `key`,
    /// if that `has_room`. Returns whether it did. It does not copy what is there.
    pub fn extend_inline(
        &mut self,
        key: &[u8],
        bytes: &[u8],
        has_room: impl FnOnce(&Row) -> bool,
    ) -> bool {
        let Some(position) = self.open.position(Hashed::new(key)) else { return false };
        let write = &self.open.writes()[position];
        let row = write.row.as_ref().filter(|_| write.replaced == Some(Footprint::default()));
        let Some(row) = row.filter(|it| matches!(it.body, Body::InMemory(_)) && has_room(it))
        else {
            return false;
        };
        self.undo.push((position, Before::Shorter(row.body_len())));
        let before = self.open_bytes;
        self.edit_body(position, |body| body.extend_from_slice(bytes));
        self.command_bytes += self.open_bytes - before;
        true
    }

    /// False for a body that was sealed for another kind of cluster, or under another key, and for
    /// one that would have to be opened and does not.
    pub fn takes(&self, body: &Payload) -> bool {
        let Payload::Sealed(key, sealed) = body else { return true };
        sealed.claims(self.committed.shared.options.sealer, key)
            && (self.is_value(body) && !self.seals_afresh || sealed.open(key).is_some())
    }

    /// Deletes `key`; `old` saves a size lookup.
    pub fn remove(&mut self, key: &[u8], old: Footprint) {
        self.write(key, None, Some(old));
    }

    /// Announces keys that are about to be read, so that those which must come from the disk are
    /// fetched side by side, or else left out if it must not wait. It changes no answer.
    pub fn prefetch(&mut self, keys: &[&[u8]]) -> Result<()> {
        self.prefetched.reserve(keys.len());
        if self.wait == Wait::ForDisk {
            let rows = keys.iter().zip(self.committed.get_all(keys)?);
            rows.for_each(|(key, row)| self.prefetched.insert(Hashed::new(key), row));
            return Ok(());
        }
        // By the time the disk has been asked for the last block, it may have brought the first.
        let mut missing = Vec::from_iter(keys.iter().map(|key| Hashed::new(key)));
        for wait in [Wait::Later, Wait::Never] {
            let mut asked = mem::take(&mut missing);
            asked.retain(|&key| self.prefetched.get(key).is_none());
            let rows = self.committed.rows(&Vec::from_iter(asked.iter().map(|it| it.key)), wait);
            for (key, row) in asked.into_iter().zip(rows) {
                match row {
                    Err(Error::WouldBlock) => missing.push(key),
                    row => self.prefetched.insert(key, row?),
                }
            }
        }
        Ok(())
    }

    /// Announces a scan from `from` up to `to`. If the range is short and in memory, the executor then
    /// searches only the batches that it has sealed since. It changes no answer.
    pub fn prefetch_range(&mut self, from: &[u8], to: &[u8]) -> Result<()> {
        let range = (from, Some(to));
        if self.meter.spent() > work_of(PREFETCHED_RANGES_KEYS_MAX)
            || self.prefetched.range(range).is_some()
        {
            return Ok(());
        }
        let changes = self.changes_after(&self.prefetched.batches, range);
        match changes.take(PREFETCHED_RANGE_ROWS_MAX + 1).collect::<Result<Vec<_>>>() {
            Ok(changes) if changes.len() > PREFETCHED_RANGE_ROWS_MAX => {}
            Err(Error::WouldBlock) => {}
            changes => self.prefetched.insert_range(from, to, changes?),
        }
        Ok(())
    }

    /// Like [`View::get`], for a row that the state machine keeps for itself: no client pays for it.
    pub fn get_uncharged(&self, key: &[u8]) -> Result<Option<Row>> {
        let key = Hashed::new(key);
        match self.open.position(key) {
            Some(position) => Ok(self.open.writes()[position].row.clone()),
            None => self.row_under_open(key),
        }
    }

    /// Like [`View::get`], but as it was before the batch that is being written.
    pub fn under_open(&self, key: &[u8]) -> Result<Option<Row>> {
        self.row_under_open(Hashed::new(key))
    }

    /// The map as it was before the batch that is being written. A scan of it spares sorting that.
    pub fn before_batch(&self) -> impl View + Copy {
        BeforeBatch(self)
    }

    /// Undoes all that this command has written.
    pub fn discard(&mut self) {
        while let Some((position, before)) = self.undo.pop() {
            match before {
                Before::Row(row) => drop(self.overwrite(position, row)),
                Before::Shorter(len) => self.edit_body(position, |body| body.truncate(len)),
            }
        }
        for write in self.open.drain_from(self.undo_from) {
            self.open_bytes -= weight(&write.key, write.row.as_ref());
        }
        (self.command_bytes, self.next_index) = (0, self.undo_index);
    }

    /// See [`Meter::gathering`]. The state machine must pass the error on.
    pub fn gathering<T>(&mut self, command: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.meter.begin_gathering();
        let result = command(self);
        self.meter.end_gathering().inspect_err(|_| self.discard())?;
        result
    }

    /// Reads are charged already. This is for the command's other work.
    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// How much this command has written.
    pub fn written_bytes(&self) -> usize {
        self.command_bytes
    }

    /// The leader's clock. It may jump, most of all when the leader changes.
    pub fn now(&self) -> SystemTime {
        self.now
    }

    /// How long ago a leader last did the housekeeping whose writes this run sees, by this keeper's
    /// monotonic clock. `None` if it has heard of none since it started.
    pub fn since_last_run(&self) -> Option<Duration> {
        self.since_last_run
    }

    /// Of the leader's machine. It measures time across a restart, and takes two reads of files.
    pub fn uptime(&self) -> Option<crate::Uptime> {
        (self.uptime)()
    }

    /// Of the executor. None in a rehearsal, whose writes and reply are thrown away.
    pub fn tenure(&self) -> Option<crate::Tenure> {
        self.tenure
    }

    pub fn shard(&self) -> paxos::ShardId {
        self.committed.shared.options.shard
    }

    /// Whether to reject commands that would make the map larger.
    pub fn low_on_space(&self) -> bool {
        self.low_on_space
    }

    /// How much of the oldest history to give up, because no other room is in sight.
    pub fn unwanted_history_bytes(&self) -> u64 {
        self.unwanted_history_bytes
    }

    /// Whether to refuse every command of a client, because the room that is left is the cleaning's.
    pub fn is_held(&self) -> bool {
        self.heeds_hold.store(true, Relaxed);
        self.is_held
    }

    /// Whether the disks have room for what the running command has written. If not, it is
    /// [too large](crate::TooLarge), unless the state machine refuses it.
    pub fn fits(&self) -> bool {
        self.command_bytes <= self.fitting_bytes
    }

    /// What all rows and their values take, as of the last batch.
    pub fn live_bytes(&self) -> u64 {
        self.totals.live_bytes + self.totals.value_bytes
    }

    /// The part of [`Self::live_bytes`] that is not separate values.
    pub fn header_bytes(&self) -> u64 {
        self.totals.live_bytes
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
        // Never a value, since a store that lacks values must still be able to read it.
        self.write(CONFIGURATION_KEY, Some(Row::in_memory(&[], body)), None);
    }

    /// What [`Self::set_issued`] last wrote for `subject` in this cluster.
    pub fn issued(&self, subject: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.get(&self.issued_key(subject))?.map(|row| row.head().to_vec()))
    }

    /// Notes a few bytes about a certificate. For the keeper, like [`Self::set_configuration`].
    pub fn set_issued(&mut self, subject: &str, head: &[u8]) {
        self.write(&self.issued_key(subject), Some(Row::in_memory(head, Bytes::new())), None);
    }

    /// A store that was salvaged still has the rows of the lost cluster.
    fn issued_key(&self, subject: &str) -> Vec<u8> {
        let cluster = self.committed.shared.options.cluster.0.to_be_bytes();
        [b"\xffissued", &cluster[..], subject.as_bytes()].concat()
    }

    /// Has garbage collection go over all that the log holds, this batch included, whether or not
    /// it needs the space. For the keeper, like [`Self::set_configuration`].
    pub fn begin_pass(&mut self, pass: Pass) {
        self.totals.begin_pass(pass, self.slot + 1);
    }

    pub fn is_passing(&self) -> bool {
        self.totals.trim < self.totals.rewrite_below
    }

    pub(crate) fn new(committed: Snapshot, rng: Option<StdRng>) -> Self {
        Self {
            next_index: 0,
            undo_index: 0,
            rng,
            open: WriteSet::default(),
            expected_writes: 0,
            open_bytes: 0,
            undo_from: 0,
            undo: Vec::new(),
            command_bytes: 0,
            read_bytes: Cell::new(0),
            read_bytes_max: usize::MAX,
            meter: Meter::new(usize::MAX, None),
            sparse: SparseRanges::default(),
            in_flight: InFlight::starting_at(committed.applied()),
            prefetched: Prefetched::default(),
            slot: committed.applied(),
            totals: committed.state.mark.totals,
            committed,
            now: SystemTime::UNIX_EPOCH,
            since_last_run: None,
            uptime: || None,
            tenure: None,
            low_on_space: false,
            unwanted_history_bytes: 0,
            is_held: false,
            heeds_hold: false.into(),
            seals_afresh: false,
            fitting_bytes: usize::MAX,
            wait: Wait::ForDisk,
        }
    }

    /// For prefetching. `in_flight` are the executor's batches, as they were at some time.
    pub(crate) fn looking_ahead(committed: Snapshot, in_flight: Batches) -> Self {
        let mut tx = Self { wait: Wait::Never, ..Self::new(committed, None) };
        if in_flight.slots().start <= tx.slot {
            tx.prefetched.batches = in_flight;
        }
        tx
    }

    pub(crate) fn reporting_to(self, progress: &Progress) -> Self {
        Self { meter: Meter::new(usize::MAX, Some(progress.clone())), ..self }
    }

    pub(crate) fn allow(&mut self, allowance: Allowance) {
        self.meter.allow(allowance.keys, allowance.excusable_keys, allowance.excess);
        self.sparse.allow_survey(allowance.survey_keys.map(work_of));
    }

    /// Moves onto `snapshot`, which `rows` are from, and forgets the batches that it shows. If it has
    /// a newer one already, it keeps that, and only the rows that still hold there.
    pub(crate) fn refresh(
        &mut self,
        (mut snapshot, mut rows): (Snapshot, Prefetched),
        now: SystemTime,
        low_on_space: bool,
    ) -> Leftovers {
        let looked_up_at = snapshot.applied();
        if looked_up_at >= self.committed.applied() {
            mem::swap(&mut self.committed, &mut snapshot);
        }
        if rows.advance(looked_up_at..self.committed.applied()) {
            mem::swap(&mut self.prefetched, &mut rows);
        }
        let batches = self.in_flight.forget_below(self.committed.applied());
        self.read_bytes.set(0);
        self.sparse.expire(now);
        (self.now, self.low_on_space) = (now, low_on_space);
        Leftovers { _batches: batches, _rows: rows, _snapshot: snapshot }
    }

    pub(crate) fn into_prefetched(self) -> Prefetched {
        self.prefetched
    }

    /// Copies the open batch's bodies, so that they keep no larger buffers in memory.
    pub(crate) fn detach_bodies(&mut self) {
        for position in 0..self.open.writes().len() {
            match self.open.row_mut(position).as_mut().map(|row| &mut row.body) {
                Some(Body::InMemory(body)) => *body = Bytes::copy_from_slice(body),
                Some(Body::Separate(_, Some(body))) => {
                    *body = Sealed::parse(Bytes::copy_from_slice(body.as_bytes()))
                        .expect("it parsed before");
                }
                _ => {}
            }
        }
    }

    /// Puts what has been written so far beyond the reach of `discard`.
    pub(crate) fn end_command(&mut self) {
        self.undo_from = self.open.writes().len();
        self.undo.clear();
        self.undo.shrink_to(UNDO_KEPT_MAX);
        (self.command_bytes, self.undo_index) = (0, self.next_index);
    }

    pub(crate) fn open_bytes(&self) -> usize {
        self.open_bytes
    }

    pub(crate) fn read_bytes(&self) -> usize {
        self.read_bytes.get()
    }

    /// The one that the open batch will take.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// How many terms have a committed slot that is not about to be trimmed.
    pub(crate) fn terms(&self) -> usize {
        self.committed.state.mark.chain.terms_from(self.totals.trim)
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    /// Has the open batch move the trim point, past entries of `bytes` in all.
    pub(crate) fn trim(&mut self, to: Slot, bytes: u64) {
        self.totals.trim_to(to, bytes, self.slot + 1);
    }

    pub(crate) fn allow_garbage(&mut self, bytes_max: u64) {
        self.totals.garbage_bytes_max = bytes_max;
    }

    /// Writes a row again that was alive when it was scanned, unless it has died since: a delete in
    /// flight must not be undone. If `is_redealt`, its value gets a new key and address.
    pub(crate) fn rewrite(&mut self, old: OldRow, is_redealt: bool) -> Result<()> {
        let OldRow { slot, key, mut row, judged_at, .. } = old;
        let hashed = Hashed::new(&key);
        let is_alive = match self.in_flight.get(hashed) {
            Some((last, _)) => last == slot,
            None => self.committed.still_holds(&key, slot, judged_at)?,
        };
        if !is_alive || self.open.position(hashed).is_some() {
            return Ok(());
        }
        let replaced = Some(row.footprint(&key));
        match is_redealt.then(|| self.old_body(&row)) {
            Some(Ok(body)) => row = self.new_row(&row.head.clone(), body.into()),
            // It is left to the next lap.
            None | Some(Err(Error::Missing(_))) => {}
            Some(Err(error)) => return Err(error),
        }
        if let Some(address) = row.address() {
            self.totals.note_kept(address.slot);
        }
        self.open_bytes += weight(&key, Some(&row));
        self.open.push(hashed, Some(row), replaced);
        Ok(())
    }

    /// Closes the open batch, which is in flight from now on.
    pub(crate) fn seal(&mut self, receipts: &[u8], block_bytes: u32) -> Result<Draft> {
        // Growing would copy every write, and batches of clients and of cleaning come in turns.
        let writes = self.open.writes().len() * 5 / 4;
        self.expected_writes = writes.max(self.expected_writes * 7 / 8).min(EXPECTED_WRITES_MAX);
        let open = mem::replace(&mut self.open, WriteSet::with_capacity(self.expected_writes));
        self.next_index = 0;
        self.end_command();
        let (mut died, mut writes_bytes, mut values) = (Vec::new(), 0, 0);
        for write in open.writes() {
            let (key, row) = (&write.key, write.row.as_ref());
            let footprint = |row: Option<&Row>| row.map(|it| it.footprint(key)).unwrap_or_default();
            // A value that has been dealt afresh is no longer where its footprint says.
            let old = match write.replaced.filter(|it| !self.totals.may_be_redealt(it)) {
                Some(old) => old,
                None => footprint(self.row_under_open(write.hashed())?.as_ref()),
            };
            died.extend(self.totals.replace(old, footprint(row)));
            writes_bytes += write_bytes(key, row);
            values += usize::from(created(row).is_some());
            self.sparse.note(key, row.is_some());
        }
        died.sort_unstable();
        died.dedup();

        let unpadded = entry_bytes(receipts.len() + writes_bytes);
        let padding = unpadded.next_multiple_of(block_bytes.into()) - unpadded;
        let preamble = Preamble {
            totals: self.totals,
            padding: padding as u32,
            created: values,
            died: died.into_iter().collect(),
        };
        let draft = Draft {
            opening: batch::opening(&preamble, receipts),
            writes: Arc::new(open),
            writes_bytes,
            values_bytes: mem::take(&mut self.open_bytes) - writes_bytes,
        };
        self.totals.log_bytes += entry_bytes(draft.batch_bytes()) + padding;
        self.in_flight.push(draft.writes.clone());
        self.slot = self.slot + 1;
        Ok(draft)
    }

    pub(crate) fn store(&self) -> &crate::reader::Shared {
        &self.committed.shared
    }

    /// Has the disk begin on the value of a row that is about to be rewritten.
    pub(crate) fn announce(&self, row: &Row) {
        row.address().inspect(|&it| self.committed.shared.entries.values.files.announce(it));
    }

    fn count_read(&self, bytes: usize) -> Result<()> {
        self.read_bytes.update(|before| before + bytes);
        if self.read_bytes() > self.read_bytes_max { Err(Error::WouldBlock) } else { Ok(()) }
    }

    fn old_body(&self, row: &Row) -> Result<Bytes> {
        let bodies = self.committed.shared.bodies();
        row.body_or_place().map_or_else(|place| bodies.read_once(place), |body| body.open())
    }

    fn row_under_open(&self, key: Hashed) -> Result<Option<Row>> {
        let in_flight = self.in_flight.get(key).map(|(_, write)| &write.row);
        match in_flight.or_else(|| self.prefetched.get(key)) {
            Some(row) => Ok(row.clone()),
            None => self.committed.row(key.key, self.wait),
        }
    }

    /// Scans `layers`, and under them the map as it was before the open batch.
    fn scan_under<'a>(&'a self, mut layers: Vec<Layer<'a>>, range: KeyRange) -> Scan<'a> {
        if let Err(error) = self.meter.charge(LOOKUP_WORK + range.0.len() as u64) {
            return Box::new(std::iter::once(Err(error)));
        }
        layers.push(self.sparse.scan(self, range));
        self.meter.charge_returned(self.committed.rows_of(layers))
    }

    /// The committed rows under `batches`, with those that are deleted.
    fn changes_after<'a>(&'a self, batches: &'a Batches, range: KeyRange) -> Layer<'a> {
        let applied = self.committed.applied();
        let (mut layers, unsearched): (Vec<Layer>, _) = match self.prefetched.range(range) {
            Some(changes) => (
                vec![Box::new(changes.iter().cloned().map(Ok))],
                applied.max(self.prefetched.batches.slots().end),
            ),
            None => (self.committed.layers(range, self.wait), applied),
        };
        layers.insert(0, batches.layer(unsearched, range));
        // Each batch in flight is searched, now or ahead. If that is too much, the next charge fails too.
        _ = self.meter.charge((batches.slots().end.max(applied) - applied) * KEY_WORK / 4);
        Box::new(merge(self.meter.charge_layers(range, layers)))
    }

    /// Which sizes providers may see is for the leader to say, whoever sealed the body.
    fn is_value(&self, body: &Payload) -> bool {
        body.len() >= self.committed.shared.options.separate_value_bytes
            && self.next_index < VALUES_PER_BATCH_MAX
    }

    /// A large body becomes a value.
    fn new_row(&mut self, head: &[u8], body: Payload) -> Row {
        let is_value = self.is_value(&body);
        let (key, sealed) = match body {
            Payload::Sealed(key, sealed) if is_value && !self.seals_afresh => (key, sealed),
            body => {
                let body = body.open().expect("the transaction takes it");
                let Some(rng) = self.rng.as_mut().filter(|_| is_value) else {
                    return Row::in_memory(head, body);
                };
                let key = ValueKey::random(rng);
                let sealed = self.committed.shared.options.sealer.seal(&key, &body);
                (key, sealed)
            }
        };
        let address = Address { slot: self.slot, index: self.next_index };
        self.next_index += 1;
        let value = ValueRef { address, key, len: sealed.len() as u32 };
        Row { head: head.into(), body: Body::Separate(Arc::new(value), Some(sealed)) }
    }

    fn write(&mut self, key: &[u8], row: Option<Row>, replaced: Option<Footprint>) {
        assert!(key.len() <= KEY_BYTES_MAX, "a key of {} bytes", key.len());
        let bytes = weight(key, row.as_ref());
        self.command_bytes += bytes;
        let key = Hashed::new(key);
        let Some(position) = self.open.position(key) else {
            self.open_bytes += bytes;
            return self.open.push(key, row, replaced);
        };
        let before = self.overwrite(position, row);
        self.undo.push((position, Before::Row(before)));
    }

    fn edit_body(&mut self, position: usize, edit: impl FnOnce(&mut BytesMut)) {
        let mut row = self.overwrite(position, None);
        if let Some(Row { body: Body::InMemory(body), .. }) = &mut row {
            let mut own = BytesMut::from(mem::take(body));
            edit(&mut own);
            *body = own.freeze();
        }
        self.overwrite(position, row);
    }

    /// Returns the row that the open batch had there.
    fn overwrite(&mut self, position: usize, row: Option<Row>) -> Option<Row> {
        let earlier = &self.open.writes()[position];
        self.open_bytes += weight(&earlier.key, row.as_ref());
        self.open_bytes -= weight(&earlier.key, earlier.row.as_ref());
        mem::replace(self.open.row_mut(position), row)
    }
}

impl View for Transaction {
    fn derived(&self) -> Option<&dyn crate::Derived> {
        self.committed.derived()
    }

    fn charge(&self, work: u64) -> Result<()> {
        self.meter.charge(work)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.meter.charge_lookup(key, self.get_uncharged(key)?)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let range = (from, to);
        let open = self.open.range(range).map(|it| Ok((it.key.clone(), it.row.clone())));
        self.scan_under(vec![self.meter.charge_layer(Box::new(open))], range)
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.count_read(rows.iter().map(Row::body_len).sum())?;
        self.meter.charge_bodies(rows)?;
        let bodies = Vec::from_iter(rows.iter().map(|row| row.body_or_place()));
        let places = Vec::from_iter(bodies.iter().filter_map(|body| body.as_ref().err().copied()));
        let mut committed = match self.committed.bodies_at(&places, self.wait) {
            Ok(bodies) => bodies.into_iter(),
            Err(error) => return self.meter.stand_ins(rows, error),
        };
        let open = |body: Result<Payload, _>| body.ok().map(|it| it.open());
        bodies.into_iter().filter_map(|it| open(it).or_else(|| committed.next().map(Ok))).collect()
    }
}

impl View for BeforeBatch<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.0.row(key)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.0.scan_under(Vec::new(), (from, to))
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.0.bodies(rows)
    }
}

impl Surveyed for Transaction {
    fn row(&self, key: &[u8]) -> Result<Option<Row>> {
        self.meter.charge_lookup(key, self.under_open(key)?)
    }

    fn changes(&self, range: KeyRange) -> Layer<'_> {
        self.changes_after(self.in_flight.batches(), range)
    }
}

/// What writing `row` adds to a slot.
fn weight(key: &[u8], row: Option<&Row>) -> usize {
    write_bytes(key, row) + created(row).map_or(0, Row::body_len)
}

/// `row`, if it creates a value.
fn created(row: Option<&Row>) -> Option<&Row> {
    row.filter(|row| matches!(row.body, Body::Separate(_, Some(_))))
}
