//! A [`Snapshot`] is the committed map at one slot.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dealing::{Entry, Value, ValueRef};
use paxos::{Address, ClusterId, Slot};

use crate::batch::{self, created_values, has_all_values};
use crate::entries::weight;
use crate::gc::Live;
use crate::index::{Checkpoint, Mark};
use crate::memtable::Memtable;
use crate::merge::{KeyRange, Layer, merge_rows};
use crate::reader::Shared;
use crate::row::{Body, Place};
use crate::{
    Derived, Error, Footprint, Meter, Reader, Result, Row, Scan, View, Visit, Wait, Wanted,
};

/// Cheap to take and to clone. While it lives, the segments and values that it may read stay on disk.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) state: Arc<State>,
    pub(crate) shared: Arc<Shared>,
}

/// A snapshot for a thread that others need: its reads [never wait](Wait::Never) for the disk.
pub struct InMemory<'a>(&'a Snapshot);

/// Three layers, newest first. A published state never changes, so reading it takes no lock.
#[derive(Clone)]
pub(crate) struct State {
    pub recent: Memtable,
    /// On their way into the index.
    pub saving: Memtable,
    pub checkpoint: Arc<dyn Checkpoint>,
    pub mark: Mark,
    pub derived: Option<Arc<dyn Derived>>,
    /// What it would take to replay `recent`, in bytes of log or their worth in rows.
    pub replay_cost: u64,
    pub pin: Arc<Pin>,
    /// Whether some row may refer to a value that is not here.
    pub lacks_values: bool,
    /// Every entry from this slot on has come with all its values. An earlier state may have lacked
    /// some, even if this one does not.
    pub complete_from: Slot,
}

/// What a state needs of the disk. The maintainer watches it.
#[derive(Default)]
pub(crate) struct Pin {
    /// No row of the state lies below this.
    pub trim: Slot,
    /// It may be older than the state. None until the values have been counted: any may live.
    pub live: Option<Live>,
}

impl State {
    pub fn has_all_rows(&self) -> bool {
        self.mark.totals.trim >= self.mark.chain.start()
    }

    /// Nothing can be worked out from a part of the rows.
    pub fn ready_derived(&self) -> Option<&dyn Derived> {
        self.derived.as_deref().filter(|_| self.has_all_rows())
    }

    pub fn note_lack(&mut self, slot: Slot) {
        (self.lacks_values, self.complete_from) = (true, self.complete_from.max(slot + 1));
    }
}

impl Snapshot {
    /// The first slot whose writes this snapshot does not show.
    pub fn applied(&self) -> Slot {
        self.state.mark.chain.end()
    }

    pub fn in_memory(&self) -> InMemory<'_> {
        InMemory(self)
    }

    /// The same store as it is now.
    pub fn renewed(&self) -> Self {
        Self { state: self.shared.state(), shared: self.shared.clone() }
    }

    /// For a read that must wait. Were it to keep the snapshot, no garbage would leave the disk
    /// meanwhile, and writers would have to wait at the bound.
    pub fn into_reader(self) -> Reader {
        Reader { shared: self.shared }
    }

    /// Costs no lookup.
    pub fn configuration_version(&self) -> Option<u64> {
        self.state.mark.totals.configuration_version(self.shared.options.cluster)
    }

    /// What [`Transaction::set_configuration`](crate::Transaction::set_configuration) last wrote
    /// in this cluster. The store must [have all rows](crate::Reader::has_all_rows).
    pub fn configuration(&self) -> Result<Option<Bytes>> {
        self.configuration_of(self.shared.options.cluster)
    }

    /// The same for the `cluster` that this log was salvaged from.
    pub fn configuration_of(&self, cluster: ClusterId) -> Result<Option<Bytes>> {
        let version = self.state.mark.totals.configuration_version(cluster);
        self.shared.watch(version.map(|_| crate::batch::configuration(self)).transpose())
    }

    /// The trim point when it was taken.
    pub fn trim(&self) -> Slot {
        self.state.mark.chain.start()
    }

    /// Consecutive entries of about `bytes_max` in all, and at least one if `from` was applied.
    /// They come with those of their values that are here and may still live.
    pub fn entries(&self, from: Slot, bytes_max: usize) -> Result<Vec<Entry>> {
        self.entries_in(from..Slot::LIMIT, bytes_max)
    }

    /// The same, of `slots` only.
    pub fn entries_in(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        loop {
            // Headers may be a small part of the bytes, and those that do not fit are read in vain.
            let rest = slots.start + entries.len() as u64..slots.end;
            let mut headers = self.headers_in(rest, bytes_max / 8)?;
            let mut wanted = Vec::new();
            let count = headers.len();
            for (index, entry) in headers.iter().enumerate() {
                let lacking = self.shared.watch(self.lacking(entry))?;
                bytes += weight(entry) as usize
                    + lacking.iter().map(|it| it.len as usize).sum::<usize>();
                if bytes > bytes_max && entries.len() + index > 0 {
                    headers.truncate(index);
                    break;
                }
                wanted.extend(lacking);
            }
            // Later ones may be of a dealing that lost.
            let synced = self.shared.entries.synced();
            wanted.retain(|value| value.address.slot < synced);
            self.shared.watch(self.shared.entries.values.attach(&wanted, &mut headers))?;
            let is_done = headers.is_empty() || headers.len() < count || bytes >= bytes_max;
            entries.extend(headers);
            if is_done {
                return Ok(entries);
            }
        }
    }

    /// Whether `entry` comes with every value of its own that may still live.
    pub fn has_live_values(&self, entry: &Entry) -> bool {
        self.lacking(entry).is_ok_and(|lacking| lacking.is_empty())
    }

    /// Has the others fetched, and gives the committed `entry` those that have come.
    pub fn complete(&self, entry: &mut Entry) -> Result<Wanted> {
        let wanted = self.shared.demand.want(self.lacking(entry)?);
        let fetched = Vec::from_iter(wanted.values());
        if !fetched.is_empty() {
            let values = Arc::make_mut(&mut entry.values);
            values.extend(fetched);
            values.sort_by_key(|value| value.address);
        }
        Ok(wanted)
    }

    /// The values that live in a prefix of `slots`, about `bytes_max` of them, and where that prefix
    /// ends. [`Error::Missing`] unless it is certain that these are all.
    pub fn live_values(&self, slots: Range<Slot>, bytes_max: usize) -> Result<(Vec<Value>, Slot)> {
        let live = self.live().filter(|live| live.end() >= slots.end);
        let live = live.ok_or(Error::Missing(Wanted::default()))?;
        // The list may be older than that, and must not send a new holder what a former one has.
        let first = self.state.mark.totals.dealt_from.clamp(slots.start, slots.end);
        let range = Address::all_of(first..slots.end);
        let mut ahead = live.iter_from(range.start).peekable();
        let is_live = |address| {
            while ahead.next_if(|&it| it < address).is_some() {}
            ahead.peek() == Some(&address)
        };
        let files = &self.shared.entries.values;
        let (values, end) = self.shared.watch(files.read(range.clone(), is_live, bytes_max))?;
        self.shared.watch(files.check_keys(&values, live))?;
        let (values, end) =
            self.with_demanded(&values, live, range.start..end, bytes_max).unwrap_or((values, end));
        let expected = live.iter_from(range.start).take_while(|&address| address < end);
        files.check_found(expected, &values)?;
        Ok((values, end.slot))
    }

    /// The live values of the first slots of `range`, and where those end, if the `stored` ones lack
    /// some that are in memory. It stops before a slot with one that is in neither place.
    fn with_demanded(
        &self,
        stored: &[Value],
        live: &Live,
        range: Range<Address>,
        bytes_max: usize,
    ) -> Option<(Vec<Value>, Address)> {
        let mut stored = stored.iter().peekable();
        let (mut values, mut end) = (Vec::<Value>::new(), range.end);
        let (mut bytes, mut first_demanded) = (0, None);
        for address in live.iter_from(range.start).take_while(|it| range.contains(it)) {
            let value = stored.next_if(|it| it.address == address).cloned().or_else(|| {
                self.shared
                    .demand
                    .get(address)
                    .inspect(|_| _ = first_demanded.get_or_insert(address))
            });
            let is_full = bytes >= bytes_max
                && values.last().is_some_and(|it| it.address.slot < address.slot);
            let Some(value) = value.filter(|_| !is_full) else {
                end = Address::first_of(address.slot);
                break;
            };
            bytes += value.weight();
            values.push(value);
        }
        values.retain(|it| it.address < end);
        first_demanded.is_some_and(|it| it < end).then_some((values, end))
    }

    /// The values of those of its own `rows` that have one, in the same order.
    pub fn value_refs(&self, rows: &[Row]) -> Result<Vec<ValueRef>> {
        let places = places_of(rows);
        let places = self.shared.bodies().with_keys(&places, Wait::ForDisk, false);
        Ok(self.shared.watch(places)?.iter().filter_map(Place::value_ref).collect())
    }

    /// Whether the row with this footprint has a value that is [missing](crate::Reader::missing).
    pub fn is_missing(&self, footprint: Footprint) -> bool {
        footprint.value.is_some_and(|(it, _)| self.shared.requests.lock().missing.contains(it))
    }

    /// Which values live, as far as that has been released. None until they have been counted.
    pub fn live(&self) -> Option<&Live> {
        self.state.pin.live.as_ref()
    }

    /// Every value below this slot is dead, although [`Snapshot::live`] may still list it.
    pub fn dealt_from(&self) -> Slot {
        self.state.mark.totals.dealt_from
    }

    /// Like [`Snapshot::entries`], but it reads no value.
    pub fn headers(&self, from: Slot, bytes_max: usize) -> Result<Vec<Entry>> {
        self.headers_in(from..Slot::LIMIT, bytes_max)
    }

    pub(crate) fn headers_in(&self, slots: Range<Slot>, bytes_max: usize) -> Result<Vec<Entry>> {
        if slots.start < self.trim() {
            return Err(Error::Trimmed);
        }
        let now = self.shared.state();
        let slots = slots.start..slots.end.min(now.mark.chain.end());
        let headers = self.shared.entries.headers(slots, bytes_max);
        let headers = self.shared.watch(headers)?;
        for Entry { tag, .. } in &headers {
            let state = if tag.slot < self.applied() { &self.state } else { &now };
            self.shared.watch(state.mark.check_applied(tag))?;
        }
        Ok(headers)
    }

    /// Those of the ascending `found` that it can check against their headers, or what it remembers
    /// of those. Any other has died, or waits for the census. They must be of synced slots that it shows.
    pub(crate) fn checked(&self, found: Vec<Value>) -> Result<Vec<Value>> {
        let files = &self.shared.entries.values;
        self.live().map_or(Ok(()), |live| files.check_keys(&found, live))?;
        let mut live = self.live().map(Live::fingerprints);
        let mut is_listed =
            |it: &Value| live.as_mut().is_some_and(|live| live.contains(it.address));
        let mut checked = Vec::with_capacity(found.len());
        for own in found.chunk_by(|a, b| a.address.slot == b.address.slot) {
            let slot = own[0].address.slot;
            if slot < self.trim() || own.iter().all(&mut is_listed) {
                checked.extend(own.iter().filter(|it| is_listed(it)).cloned());
            } else if let Some(entry) = self.headers(slot, 0)?.first() {
                match batch::decode(slot, entry.batch.expose())?.stranger_among(slot, own) {
                    Some(stranger) => return Err(files.disown(stranger)),
                    None => checked.extend_from_slice(own),
                }
            }
        }
        Ok(checked)
    }

    /// The values of its own that `entry` does not come with, and that may still live.
    fn lacking(&self, entry: &Entry) -> Result<Vec<ValueRef>> {
        if has_all_values(entry) {
            return Ok(Vec::new());
        }
        let (mut values, slot) = (created_values(entry)?, entry.tag.slot);
        values.retain(|value| entry.value(value.address).is_none());
        if let Some(live) = self.live().filter(|live| slot < live.end()) {
            let own = live.iter_from(Address::first_of(slot)).take_while(|it| it.slot == slot);
            let own = Vec::from_iter(own);
            values.retain(|value| own.binary_search(&value.address).is_ok());
        }
        Ok(values)
    }

    /// Like [`View::get`] for each key, and much sooner if many of them must come from the disk.
    pub(crate) fn get_all(&self, keys: &[&[u8]]) -> Result<Vec<Option<Row>>> {
        self.rows(keys, Wait::ForDisk).collect()
    }

    /// [`Self::row`] for each key.
    pub(crate) fn rows<'a>(
        &'a self,
        keys: &[&[u8]],
        wait: Wait,
    ) -> impl Iterator<Item = Result<Option<Row>>> + use<'a> {
        let mut unsaved = vec![None; keys.len()];
        self.state.recent.get_all(keys, &mut unsaved);
        self.state.saving.get_all(keys, &mut unsaved);
        let rest = keys.iter().zip(&unsaved).filter(|(_, row)| row.is_none()).map(|(key, _)| *key);
        let mut saved = self.state.checkpoint.get_all(&rest.collect::<Vec<_>>(), wait).into_iter();
        let mut next_saved = move || self.shared.watch(saved.next().expect("one for each key"));
        unsaved.into_iter().map(move |row| row.map_or_else(&mut next_saved, Ok))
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

    /// Newest first.
    pub(crate) fn layers(&self, range: KeyRange, wait: Wait) -> Vec<Layer<'_>> {
        let mut layers = vec![self.state.recent.layer(range), self.state.saving.layer(range)];
        layers.extend(self.state.checkpoint.layers(range, wait));
        layers
    }

    pub(crate) fn rows_of<'a>(&'a self, layers: Vec<Layer<'a>>) -> Scan<'a> {
        Box::new(merge_rows(layers).map(|row| self.shared.watch(row)))
    }

    pub(crate) fn row(&self, key: &[u8], wait: Wait) -> Result<Option<Row>> {
        match self.unsaved(key) {
            Some(row) => Ok(row),
            None => self.shared.watch(self.state.checkpoint.get(key, wait)),
        }
    }

    /// `places` must all be applied.
    pub(crate) fn bodies_at(&self, places: &[Place], wait: Wait) -> Result<Vec<Bytes>> {
        self.shared.watch(self.shared.bodies().read(places, wait))
    }

    fn unsaved(&self, key: &[u8]) -> Option<Option<Row>> {
        self.state.recent.get(key).or_else(|| self.state.saving.get(key))
    }
}

impl View for Snapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.row(key, Wait::ForDisk)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.rows_of(self.layers((from, to), Wait::ForDisk))
    }

    fn scan_metered<'a>(&'a self, from: &[u8], to: Option<&[u8]>, meter: &'a Meter) -> Scan<'a> {
        self.rows_of(meter.charge_layers((from, to), self.layers((from, to), Wait::ForDisk)))
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.bodies_at(&places_of(rows), Wait::ForDisk)
    }

    fn visit_payloads(&self, rows: &[Row], visit: Visit) -> Result<()> {
        self.shared.watch(self.shared.bodies().visit(&places_of(rows), Wait::ForDisk, visit))
    }

    fn derived(&self) -> Option<&dyn Derived> {
        self.state.derived.as_deref()
    }
}

impl View for InMemory<'_> {
    fn derived(&self) -> Option<&dyn Derived> {
        self.0.derived()
    }

    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        self.0.row(key, Wait::Never)
    }

    fn scan(&self, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        self.0.rows_of(self.0.layers((from, to), Wait::Never))
    }

    fn scan_metered<'a>(&'a self, from: &[u8], to: Option<&[u8]>, meter: &'a Meter) -> Scan<'a> {
        self.0.rows_of(meter.charge_layers((from, to), self.0.layers((from, to), Wait::Never)))
    }

    fn bodies(&self, rows: &[Row]) -> Result<Vec<Bytes>> {
        self.0.bodies_at(&places_of(rows), Wait::Never)
    }

    fn visit_payloads(&self, rows: &[Row], visit: Visit) -> Result<()> {
        self.0.shared.watch(self.0.shared.bodies().visit(&places_of(rows), Wait::Never, visit))
    }
}

fn places_of(rows: &[Row]) -> Vec<Place> {
    let place = |row: &Row| match row.body {
        Body::Logged(place) => place,
        _ => unreachable!("a snapshot's rows are in the log"),
    };
    rows.iter().map(place).collect()
}
