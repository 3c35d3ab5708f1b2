//! A [`Transaction`] is the map as the leader sees it: the committed rows, under the batches that
//! are still in flight, under the batch that is being written.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque, btree_map};
use std::mem;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use dealing::{Plaintext, Value, ValueKey, ValueRef};
use paxos::{Address, Slot};
use rand::rngs::StdRng;

use crate::batch::{self, CONFIGURATION_KEY, KEY_BYTES_MAX, Preamble, entry_bytes, write_bytes};
use crate::gc::OldRow;
use crate::memtable::Memtable;
use crate::merge::{KeyRange, Layer, bounds, merge};
use crate::meter::{LOOKUP_WORK, Meter, Progress, work_of};
use crate::row::{Body, Footprint, Place, Short};
use crate::sparse::{SparseRanges, Surveyed};
use crate::totals::Totals;
use crate::{Error, Pass, Payload, Prefetched, Result, Row, Scan, Snapshot, View, Wait};

/// Batches in flight are soon forgotten, so merging their runs pays only if there are more.
const UNMERGED_BATCHES_MAX: usize = 32;

/// Room to undo this many writes is kept from one command to the next.
const UNDO_KEPT_MAX: usize = 4096;

/// Later bodies of the batch stay in its header, so that a share lists a bounded number.
const VALUES_PER_BATCH_MAX: u32 = 1 << 15;

pub struct Transaction {
    open: BTreeMap<Short, Pending>,
    /// Its rows, and the values that it creates.
    open_bytes: usize,
    /// The index of its next value, and what that was before the running command.
    next_index: u32,
    undo_index: u32,
    /// Draws the keys of values. None in a transaction that only reads.
    rng: Option<StdRng>,
    /// What `open` held for each key before the running command wrote to it, oldest first.
    undo: Vec<(Short, Option<Pending>)>,
    command_bytes: usize,
    /// The bodies that this run has read.
    read_bytes: Cell<usize>,
    /// Reading more fails with [`Error::WouldBlock`].
    pub(crate) read_bytes_max: usize,
    meter: Meter,
    sparse: SparseRanges,
    /// The batches in flight, which end at `slot`, and what they write.
    in_flight: VecDeque<Proposal>,
    ahead: Memtable,
    committed: Snapshot,
    /// Answers from `committed` that were asked for ahead of time.
    prefetched: HashMap<Short, Option<Row>>,
    /// The slot that the open batch will take, and the totals before it.
    slot: Slot,
    totals: Totals,
    now: SystemTime,
    pub(crate) since_last_run: Option<Duration>,
    low_on_space: bool,
    pub(crate) drops_history: bool,
    pub(crate) is_held: bool,
    pub(crate) fitting_bytes: usize,
    pub(crate) wait: Wait,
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

/// What a slot holds.
#[derive(Clone, Default)]
pub struct Proposal {
    pub batch: Plaintext,
    pub values: Arc<Vec<Value>>,
}

/// What the open batch does to one key.
struct Pending {
    /// None for a delete.
    row: Option<Row>,
    /// Of the row that the key had before this batch. If nobody stated it, it is looked up.
    replaced: Option<Footprint>,
}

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
        let row = self.new_row(head, body.into());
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

    /// Like [`View::get`], for a row that the state machine keeps for itself: no client pays for it.
    pub fn get_uncharged(&self, key: &[u8]) -> Result<Option<Row>> {
        self.open.get(key).map_or_else(|| self.under_open(key), |pending| Ok(pending.row.clone()))
    }

    /// Like [`View::get`], but as it was before the batch that is being written.
    pub fn under_open(&self, key: &[u8]) -> Result<Option<Row>> {
        let known = self.ahead.get(key).or_else(|| self.prefetched.get(key).cloned());
        known.map_or_else(|| self.committed.row(key, self.wait), Ok)
    }

    /// Undoes all that this command has written.
    pub fn discard(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            let bytes = |pending: &Pending| weight(&key, pending.row.as_ref());
            self.open_bytes += before.as_ref().map_or(0, bytes);
            self.open_bytes -= self.open.remove(&key).as_ref().map_or(0, bytes);
            self.open.extend(before.map(|before| (key, before)));
        }
        (self.command_bytes, self.next_index) = (0, self.undo_index);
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

    /// How long ago this keeper last saw a leader at work, itself included, by its monotonic clock.
    /// `None` if it has seen none since it started.
    pub fn since_last_run(&self) -> Option<Duration> {
        self.since_last_run
    }

    /// Whether to reject commands that would make the map larger.
    pub fn low_on_space(&self) -> bool {
        self.low_on_space
    }

    /// Whether to give up what is kept only as history, because no other room is in sight.
    pub fn drops_history(&self) -> bool {
        self.drops_history
    }

    /// Whether to refuse every command of a client, because the room that is left is the cleaning's.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Whether the disks have room for what the running command has written. If not, it is
    /// [too large](crate::TooLarge), unless the state machine refuses it.
    pub fn fits(&self) -> bool {
        self.command_bytes <= self.fitting_bytes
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

    pub(crate) fn new(committed: Snapshot, rng: Option<StdRng>) -> Self {
        Self {
            next_index: 0,
            undo_index: 0,
            rng,
            open: BTreeMap::new(),
            open_bytes: 0,
            undo: Vec::new(),
            command_bytes: 0,
            read_bytes: Cell::new(0),
            read_bytes_max: usize::MAX,
            meter: Meter::new(usize::MAX, None),
            sparse: SparseRanges::default(),
            in_flight: VecDeque::new(),
            ahead: Memtable::default(),
            prefetched: HashMap::new(),
            slot: committed.applied(),
            totals: committed.state.mark.totals,
            committed,
            now: SystemTime::UNIX_EPOCH,
            since_last_run: None,
            low_on_space: false,
            drops_history: false,
            is_held: false,
            fitting_bytes: usize::MAX,
            wait: Wait::ForDisk,
        }
    }

    pub(crate) fn reporting_to(self, progress: &Progress) -> Self {
        Self { meter: Meter::new(usize::MAX, Some(progress.clone())), ..self }
    }

    pub(crate) fn allow(&mut self, allowance: Allowance) {
        self.meter.allow(allowance.keys, allowance.excusable_keys, allowance.excess);
        self.sparse.allow_survey(allowance.survey_keys.map(work_of));
    }

    /// Moves onto a newer snapshot, and forgets the batches that it shows.
    pub(crate) fn refresh(&mut self, prefetched: Prefetched, now: SystemTime, low_on_space: bool) {
        let Prefetched { snapshot: committed, rows, .. } = prefetched;
        let unapplied = (self.slot - committed.applied()) as usize;
        self.in_flight.drain(..self.in_flight.len() - unapplied);
        self.ahead.forget_below(committed.applied());
        self.read_bytes.set(0);
        self.sparse.expire(now);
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
        (self.command_bytes, self.undo_index) = (0, self.next_index);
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
        let OldRow { slot, key, mut row, judged_at } = old;
        let is_alive = match self.ahead.get(&key) {
            Some(last) => last.is_some_and(|last| last.is_from(slot)),
            None => self.committed.still_holds(&key, slot, judged_at)?,
        };
        if !is_alive || self.open.contains_key(&key) {
            return Ok(());
        }
        let replaced = Some(row.footprint(&key));
        match is_redealt.then(|| self.old_body(&row)) {
            Some(Ok(body)) => row = self.new_row(&row.head.clone(), body.into()),
            // It is left to the next lap.
            None | Some(Err(Error::Missing)) => {}
            Some(Err(error)) => return Err(error),
        }
        if let Some(address) = row.address() {
            self.totals.note_kept(address.slot);
        }
        self.open_bytes += weight(&key, Some(&row));
        self.open.insert(key, Pending { row: Some(row), replaced });
        Ok(())
    }

    /// Closes the open batch, which is in flight from now on.
    pub(crate) fn seal(&mut self, receipts: &[u8], block_bytes: u32) -> Result<Proposal> {
        self.next_index = 0;
        self.end_command();
        self.open_bytes = 0;
        let open = mem::take(&mut self.open);
        let (mut died, mut writes_bytes) = (Vec::new(), 0);
        for (key, Pending { row, replaced }) in &open {
            let footprint =
                |row: &Option<Row>| row.as_ref().map(|it| it.footprint(key)).unwrap_or_default();
            // A value that has been dealt afresh is no longer where its footprint says.
            let old = match replaced.filter(|it| !self.totals.may_be_redealt(it)) {
                Some(old) => old,
                None => footprint(&self.under_open(key)?),
            };
            died.extend(self.totals.replace(old, footprint(row)));
            writes_bytes += write_bytes(key, row.as_ref());
            self.sparse.note(key, row.is_some());
        }
        died.sort_unstable();
        died.dedup();

        let values = created_values(open.values().filter_map(|pending| pending.row.as_ref()));
        let unpadded = entry_bytes(receipts.len() + writes_bytes);
        let padding = unpadded.next_multiple_of(block_bytes.into()) - unpadded;
        let preamble = Preamble {
            totals: self.totals,
            padding: padding as u32,
            created: values.len(),
            died: died.into_iter().collect(),
        };
        let writes = open.iter().map(|(key, pending)| (&key[..], pending.row.as_ref()));
        let batch = Bytes::from(batch::encode(&preamble, receipts, writes, writes_bytes));
        self.totals.log_bytes += entry_bytes(batch.len()) + padding;

        self.ahead.add(self.slot, &batch::decode(self.slot, &batch)?.writes);
        if self.in_flight.len() >= UNMERGED_BATCHES_MAX {
            self.ahead.merge_small();
        }
        let proposal = Proposal { batch: Plaintext::new(batch), values: Arc::new(values) };
        self.in_flight.push_back(proposal.clone());
        self.slot = self.slot + 1;
        Ok(proposal)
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

    /// The body, if it is in the open batch or one in flight, or else where it lies.
    fn uncommitted_body(&self, row: &Row) -> Result<Payload, Place> {
        let place = match row.body_or_place() {
            Ok(body) => return Ok(body),
            Err(place) if place.origin() < self.committed.applied() => return Err(place),
            Err(place) => place,
        };
        let Proposal { batch, values } =
            &self.in_flight[self.in_flight.len() - (self.slot - place.origin()) as usize];
        Ok(match place.value_ref() {
            Some(ValueRef { address, key, .. }) => {
                let value = &values[values.partition_point(|it| it.address < address)];
                Payload::Sealed(key, value.body.clone())
            }
            None => batch.expose().slice(place.span()).into(),
        })
    }

    /// A sealed or large body becomes a value.
    fn new_row(&mut self, head: &[u8], body: Payload) -> Row {
        let options = &self.committed.shared.options;
        let (key, sealed) = match (body, &mut self.rng) {
            (body, _) if self.next_index >= VALUES_PER_BATCH_MAX => {
                return Row::in_memory(head, body.open().expect("a keeper sealed it"));
            }
            (Payload::Sealed(key, sealed), _) => (key, sealed),
            (Payload::Plain(body), Some(rng)) if body.len() >= options.separate_value_bytes => {
                let key = ValueKey::random(rng);
                let sealed = options.sealer.seal(&key, &body);
                (key, sealed)
            }
            (Payload::Plain(body), _) => return Row::in_memory(head, body),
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
        self.open_bytes += bytes;
        let before = match self.open.entry(key.into()) {
            btree_map::Entry::Vacant(untouched) => {
                untouched.insert(Pending { row, replaced });
                None
            }
            btree_map::Entry::Occupied(mut earlier) => {
                self.open_bytes -= weight(key, earlier.get().row.as_ref());
                Some(earlier.insert(Pending { row, replaced: earlier.get().replaced }))
            }
        };
        self.undo.push((key.into(), before));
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
        let open = self.open.range::<[u8], _>(bounds(range));
        let open = open.map(|(key, pending)| Ok((key.clone(), pending.row.clone())));
        if let Err(error) = self.meter.charge(LOOKUP_WORK + from.len() as u64) {
            return Box::new(std::iter::once(Err(error)));
        }
        let layers = vec![self.meter.charge_layer(Box::new(open)), self.sparse.scan(self, range)];
        self.meter.charge_returned(self.committed.rows_of(layers))
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.count_read(rows.iter().map(Row::body_len).sum())?;
        self.meter.charge_bodies(rows)?;
        let bodies = Vec::from_iter(rows.iter().map(|row| self.uncommitted_body(row)));
        let places = Vec::from_iter(bodies.iter().filter_map(|body| body.as_ref().err().copied()));
        let mut committed = self.committed.bodies_at(&places, self.wait)?.into_iter();
        let open = |body: Result<Payload, Place>| body.ok().map(|it| it.open());
        bodies.into_iter().filter_map(|it| open(it).or_else(|| committed.next().map(Ok))).collect()
    }
}

impl Surveyed for Transaction {
    fn row(&self, key: &[u8]) -> Result<Option<Row>> {
        self.meter.charge_lookup(key, self.under_open(key)?)
    }

    fn changes(&self, range: KeyRange) -> Layer<'_> {
        let mut layers = self.committed.layers(range, self.wait);
        layers.insert(0, self.ahead.layer(range));
        Box::new(merge(self.meter.charge_layers(range, layers)))
    }
}

impl Proposal {
    pub fn weight(&self) -> usize {
        self.batch.len() + self.values.iter().map(Value::weight).sum::<usize>()
    }
}

/// What writing `row` adds to a slot.
fn weight(key: &[u8], row: Option<&Row>) -> usize {
    let created = row.filter(|row| matches!(row.body, Body::Separate(_, Some(_))));
    write_bytes(key, row) + created.map_or(0, Row::body_len)
}

/// Ascending.
fn created_values<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<Value> {
    let created = rows.filter_map(|row| match &row.body {
        Body::Separate(value, Some(body)) => {
            Some(Value { address: value.address, body: body.clone() })
        }
        _ => None,
    });
    let mut created = Vec::from_iter(created);
    created.sort_unstable_by_key(|value| value.address);
    created
}
