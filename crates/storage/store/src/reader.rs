//! The [`Reader`] is everyone's way to the committed log and map.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use dealing::{Entry, Value, ValueRef};
use parking_lot::{Mutex, RwLock};
use paxos::{Address, Chain, Room, Slot};
use segments::{Claim, Disk};

use crate::bodies::Bodies;
use crate::cache::BodyCache;
use crate::entries::Entries;
use crate::gc::{Ceiling, Requests};
use crate::snapshot::{Pin, State};
use crate::space::Space;
use crate::{Demand, Error, Options, PassProgress, Result, Snapshot};

#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The entries from the trim point on, and the value files.
    pub log_bytes: u64,
    /// The part of the log that holds the map's present rows.
    pub live_bytes: u64,
    /// How far the disk is behind. It is all in memory, so apply no more while it is large.
    pub unwritten_bytes: u64,
    /// Of the files from before the upgrade that are not encrypted yet.
    pub clear_bytes: u64,
    pub low_on_space: bool,
    /// By how much the disk is low.
    pub short_bytes: u64,
    /// It would take a good deal more to be low on space.
    pub has_room: bool,
    pub room: Room,
    /// Nothing that lives was dealt before this slot.
    pub dealt_from: Slot,
    /// The pass that was [asked for](crate::Transaction::begin_pass), until it is done.
    pub pass: Option<PassProgress>,
    /// Whether any shard on this disk has such a pass.
    pub is_any_passing: bool,
    /// What the other shards on this disk take.
    pub neighbours_bytes: u64,
}

/// What the parts of one store have in common.
pub(crate) struct Shared {
    pub options: Options,
    pub disk: Arc<dyn Disk>,
    pub entries: Entries,
    /// Whether the index was empty at this opening, and so owes nothing to what the disk held.
    pub is_index_new: bool,
    pub has_passed_census: AtomicBool,
    pub parts_per_check: std::sync::atomic::AtomicUsize,
    pub old_rows: crate::v8::OldRows,
    pub clear_bytes: AtomicU64,
    pub purged_below: AtomicU64,
    cache: BodyCache,
    pub demand: Demand,
    pub space: Mutex<Space>,
    /// What the machine's account has for this store. None once it has been closed.
    pub claim: Mutex<Option<Claim>>,
    pub ceiling: Mutex<Ceiling>,
    /// The flusher has found that its next step does not fit. It looks again after each tick.
    pub awaits_space: AtomicBool,
    pub requests: Mutex<Requests>,
    /// Held while the maintainer works, so that closing the store can wait for it.
    pub maintenance: RwLock<()>,
    state: Mutex<Arc<State>>,
    /// Held from reading a state to publishing its successor.
    pub turn: Mutex<()>,
    /// Those of the states that may still be in use, oldest first.
    pins: Mutex<VecDeque<Weak<Pin>>>,
    fault: OnceLock<Error>,
}

impl Reader {
    /// Starts at the committed trim point, and ends at the first slot not yet applied.
    pub fn chain(&self) -> Chain {
        self.shared.state().mark.chain.clone()
    }

    /// False from starting over at a trim point until the batch that set it has been applied:
    /// rows written before that point are missing until their rewriting has been replayed.
    pub fn has_all_rows(&self) -> bool {
        self.shared.state().has_all_rows()
    }

    /// Whether it has all rows, and is known to have the value of each.
    pub fn is_whole(&self) -> bool {
        let state = self.shared.state();
        state.has_all_rows() && !state.lacks_values
    }

    /// Whether it has all rows, and no room for all the values that it and the disk's other shards lack.
    pub fn lacks_room_for_values(&self) -> bool {
        let others_bytes = self.shared.space.lock().neighbours_lack_bytes;
        let lacking_bytes = self.shared.lacking_bytes() + others_bytes;
        self.has_all_rows() && !self.is_whole() && !self.can_take_values(lacking_bytes)
    }

    /// A refill that cannot end stops well above the reserve, since a shortage would cost the history.
    /// So does one that is faster than cold storage.
    pub fn refill_bytes_max(&self) -> u64 {
        // All shards see the same room, and ask for their pages at once.
        let shards = self.shared.options.shards;
        let is_tight =
            self.lacks_room_for_values() || self.shared.entries.values.files.is_offloading();
        if is_tight { self.ample_bytes() / shards } else { u64::MAX }
    }

    /// Whether the index was made from the log since the opening, or has passed the census.
    pub fn is_index_checked(&self) -> bool {
        self.shared.is_index_new || self.shared.has_passed_census.load(Ordering::Relaxed)
    }

    /// The first `count` live values from `from` on that the store lacks. See [`Reader::supply`].
    pub fn missing(&self, from: Address, count: usize) -> Vec<Address> {
        let missing = self.shared.requests.lock().missing.clone();
        missing.iter_from(from).take(count).collect()
    }

    /// Tells whether a value is missing now, and soonest for addresses that ascend.
    pub fn missing_filter(&self) -> impl FnMut(Address) -> bool + use<> {
        let mut missing = self.shared.requests.lock().missing.lookup();
        move |address| missing.contains(address)
    }

    pub fn missing_count(&self) -> usize {
        self.shared.requests.lock().missing.len()
    }

    /// The same, but None while it is still finding out.
    pub fn known_missing_count(&self) -> Option<u64> {
        let requests = self.shared.requests.lock();
        requests.is_counted.then(|| requests.missing.len() as u64)
    }

    /// Gives the maintainer values that were missing. It drops any whose key is not its header's.
    pub fn supply(&self, values: Vec<Value>) {
        self.shared.requests.lock().supply(values);
    }

    /// How much of that it has yet to write.
    pub fn supplied_bytes(&self) -> usize {
        self.shared.requests.lock().supplied_bytes
    }

    /// The same, less what it has shown that it writes within a moment.
    pub fn supply_backlog_bytes(&self) -> usize {
        let requests = self.shared.requests.lock();
        requests.supplied_bytes.saturating_sub(requests.welcome_bytes)
    }

    /// Those of the ascending `addresses` that are on the disk and known to match their headers, up to
    /// about `bytes_max`, and where it stopped looking.
    pub fn values(&self, addresses: &[Address], bytes_max: usize) -> Result<(Vec<Value>, Address)> {
        let snapshot = self.snapshot();
        // Later ones may be of a dealing that lost.
        let end = snapshot.applied().min(self.shared.entries.synced());
        let (mut values, next) =
            self.shared.watch(self.shared.entries.values.read_listed(addresses, bytes_max))?;
        values.retain(|value| value.address.slot < end);
        Ok((self.shared.watch(snapshot.checked(values))?, next))
    }

    /// Those of `wanted` that are on the disk, and the others. Their keys vouch for them, so this
    /// waits for no census.
    pub fn find_values(&self, mut wanted: Vec<ValueRef>) -> Result<(Vec<Value>, Vec<ValueRef>)> {
        wanted.sort_by_key(|it| it.address);
        wanted.dedup_by_key(|it| it.address);
        let found = self.shared.watch(self.shared.entries.values.find(&wanted))?;
        wanted.retain(|it| found.binary_search_by_key(&it.address, |it| it.address).is_err());
        Ok((found, wanted))
    }

    pub fn demand(&self) -> &Demand {
        &self.shared.demand
    }

    /// Has the values that died below `slot` released soon, without waiting for more to die.
    pub fn release_soon(&self, slot: Slot) {
        let mut requests = self.shared.requests.lock();
        requests.release_to = requests.release_to.max(slot);
    }

    pub fn applied(&self) -> Slot {
        self.shared.state().mark.chain.end()
    }

    /// The first slot that a restart would replay.
    pub fn checkpointed(&self) -> Slot {
        self.shared.state().checkpoint.mark().chain.end()
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { state: self.shared.state(), shared: self.shared.clone() }
    }

    /// See [`Snapshot::entries`].
    pub fn entries(&self, from: Slot, bytes_max: usize) -> Result<Vec<Entry>> {
        self.snapshot().entries(from, bytes_max)
    }

    pub fn usage(&self) -> Usage {
        let state = self.shared.state();
        // One checkpoint may be gathering while another is saved. More means the index lags.
        let overdue = state.replay_cost.saturating_sub(2 * self.shared.options.checkpoint_bytes);
        let (totals, value_bytes) =
            (&state.mark.totals, self.shared.entries.values.files.bytes_on_disk());
        let (space, unflushed) = (*self.shared.space.lock(), self.shared.entries.unwritten_bytes());
        Usage {
            log_bytes: totals.log_bytes + totals.value_bytes.max(value_bytes),
            live_bytes: totals.live_bytes + totals.value_bytes,
            dealt_from: totals.dealt_from,
            pass: totals.pass(),
            is_any_passing: totals.pass().is_some() || space.is_any_passing,
            neighbours_bytes: space.neighbours_bytes,
            unwritten_bytes: unflushed + overdue,
            clear_bytes: self.shared.clear_bytes.load(Ordering::Relaxed),
            low_on_space: space.is_low,
            short_bytes: space.short_bytes,
            has_room: space.ample_bytes > 0,
            room: Room { bytes: space.room.bytes.saturating_sub(unflushed), ..space.room },
        }
    }

    /// Whether the folder would outgrow its bound if more were written, after so many bytes of
    /// entries that are yet to be applied.
    pub fn must_wait_for_compaction(&self, coming_bytes: usize) -> bool {
        self.shared.must_wait_for_compaction(coming_bytes as u64)
    }

    /// How much more the folder can take before writers may have to wait. While cleaning is not
    /// behind, that is at least two files.
    pub fn bytes_to_bound(&self) -> u64 {
        self.shared.bytes_to_bound()
    }

    /// How much more it can be given, and still [have room](Usage::has_room).
    pub fn ample_bytes(&self) -> u64 {
        let waiting = self.shared.entries.unwritten_bytes() + self.supplied_bytes() as u64;
        self.shared.space.lock().ample_bytes.saturating_sub(waiting)
    }

    /// Whether so many more bytes of values can be [supplied](Self::supply), as a last resort.
    pub fn can_take_values(&self, bytes: u64) -> bool {
        let waiting = self.shared.entries.unwritten_bytes() + self.supplied_bytes() as u64;
        self.shared.space.lock().last_bytes >= waiting + bytes + bytes / 4
    }

    /// Whether the disk's logs would take more than the quota and the reserve together, after so
    /// many bytes of entries that are yet to be applied.
    pub fn is_beyond_quota(&self, coming_bytes: usize) -> bool {
        let waiting = self.shared.entries.unwritten_bytes() + coming_bytes as u64;
        self.shared.space.lock().quota_left_bytes.is_none_or(|left| left < waiting)
    }

    /// By how much it is low, if at all. A quota that is too small even without so many bytes of
    /// history does not count.
    pub fn curable_short_bytes(&self, history_bytes: u64) -> Option<u64> {
        let cold_bytes = self.shared.entries.values.files.cold_bytes();
        let present_bytes = self.usage().live_bytes.saturating_sub(history_bytes + cold_bytes);
        let space = *self.shared.space.lock();
        if present_bytes > space.quota_bytes {
            return space.disk_short_bytes;
        }
        space.is_low.then_some(space.short_bytes)
    }

    /// Whether it should be given no more entries or values, for lack of space. What it has been
    /// given counts: until that is written, no checkpoint covers it, and no trim gets past it.
    pub fn is_full(&self) -> bool {
        let waiting = self.shared.entries.unwritten_bytes() + self.supplied_bytes() as u64;
        self.shared.space.lock().room.bytes <= waiting
            || self.shared.awaits_space.load(Ordering::Relaxed)
    }

    /// Writes and syncs about so many bytes beside the log, for the caller to time. A disk that is
    /// down to its reserve is given one block, or nothing.
    pub fn probe(&self, bytes: usize) -> Result<()> {
        if self.is_full() {
            return Ok(());
        }
        let bytes = if self.shared.space.lock().unreserved_bytes > 1 << 20 { bytes } else { 0 };
        match self.shared.disk.probe(bytes).map_err(Error::from) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    /// The log's files. [`Usage::log_bytes`] is what they would hold if the store were whole.
    pub fn bytes_on_disk(&self) -> u64 {
        self.shared.entries.bytes_on_disk()
    }

    /// No file has a row that was deleted below this slot, or the key of its value.
    pub fn purged_below(&self) -> Slot {
        Slot(self.shared.purged_below.load(Ordering::Relaxed))
    }

    /// The first failure that anyone met. After one, the store takes no more entries.
    pub fn fault(&self) -> Option<Error> {
        self.shared.check().err()
    }
}

impl Shared {
    pub fn new(
        options: Options,
        disk: Arc<dyn Disk>,
        entries: Entries,
        state: State,
        is_index_new: bool,
    ) -> Self {
        Self {
            cache: options.cache.for_bodies(),
            clear_bytes: crate::v8::clear_bytes(&entries, &state).into(),
            options,
            disk,
            entries,
            is_index_new,
            has_passed_census: AtomicBool::new(false),
            parts_per_check: crate::PARTS_PER_STEP.into(),
            purged_below: AtomicU64::new(0),
            old_rows: Default::default(),
            demand: Demand::default(),
            space: Mutex::default(),
            claim: Mutex::new(Some(Claim::default())),
            ceiling: Mutex::new(Ceiling::new()),
            awaits_space: AtomicBool::new(false),
            pins: Mutex::new([Arc::downgrade(&state.pin)].into()),
            state: Mutex::new(Arc::new(state)),
            requests: Mutex::default(),
            maintenance: RwLock::new(()),
            turn: Mutex::new(()),
            fault: OnceLock::new(),
        }
    }

    pub fn bodies(&self) -> Bodies<'_> {
        Bodies { entries: &self.entries, cache: &self.cache, demand: &self.demand }
    }

    pub fn state(&self) -> Arc<State> {
        self.state.lock().clone()
    }

    /// Publishes a changed copy of the state, unless `change` fails.
    pub fn update(&self, change: impl FnOnce(&mut State) -> Result<()>) -> Result<Arc<State>> {
        // Declared first so that it is freed last, when no lock is held.
        let before;
        let _turn = self.turn.lock();
        before = self.state();
        let mut state = State::clone(&before);
        change(&mut state)?;
        if state.mark.chain.start() > state.pin.trim {
            state.pin =
                Arc::new(Pin { trim: state.mark.chain.start(), live: state.pin.live.clone() });
        }
        if !Arc::ptr_eq(&state.pin, &before.pin) {
            self.pins.lock().push_back(Arc::downgrade(&state.pin));
        }
        let state = Arc::new(state);
        *self.state.lock() = state.clone();
        Ok(state)
    }

    /// It covers all that any snapshot may still read.
    pub fn oldest_pin(&self) -> Arc<Pin> {
        let mut pins = self.pins.lock();
        loop {
            match pins.front().expect("the present state holds a pin").upgrade() {
                Some(pin) => return pin,
                None => pins.pop_front(),
            };
        }
    }

    /// The entries and values that are stored, or on their way to the disk.
    fn held_bytes(&self) -> u64 {
        let supplied_bytes = self.requests.lock().supplied_bytes as u64;
        self.entries.stored_bytes() + self.entries.unwritten_bytes() + supplied_bytes
    }

    pub fn bytes_to_bound(&self) -> u64 {
        // This also brings the ceiling up to date.
        self.must_wait_for_compaction(0);
        let held_bytes = self.held_bytes();
        self.ceiling.lock().bytes.saturating_sub(held_bytes)
    }

    pub fn must_wait_for_compaction(&self, coming_bytes: u64) -> bool {
        let held_bytes = self.held_bytes();
        let (totals, files) = (self.state().mark.totals, &self.entries.values.files);
        let taken_bytes = held_bytes + coming_bytes + files.unfinished_bytes();
        let mut ceiling = self.ceiling.lock();
        // Files that wait to be recycled are in the folder too, and are freed if they are in the way.
        let spare_bytes_max = ceiling.with_unfinished(&self.options).saturating_sub(taken_bytes);
        let retired_bytes = self.disk.limit_retired(spare_bytes_max);
        let retired_bytes = if retired_bytes > spare_bytes_max { retired_bytes } else { 0 };
        ceiling.coming_bytes = ceiling.coming_bytes.max(coming_bytes);
        ceiling.cold_bytes = files.cold_bytes();
        let coming_bytes = coming_bytes + files.withheld_bytes();
        ceiling.is_passed(held_bytes, retired_bytes, coming_bytes, totals, &self.options)
            || files.must_wait_for_compaction()
    }

    /// Follows each write of entries or values. The maintainer's own look comes too seldom to steer by.
    pub fn note_free_space(&self) -> Result<()> {
        self.post_claim(self.disk.free_bytes()?);
        Ok(())
    }

    /// Tells the machine's other shards what this one takes, and works out what is left to it.
    pub fn post_claim(&self, free_bytes: u64) {
        let is_passing = self.state().mark.totals.pass().is_some();
        let lacking_bytes = self.lacking_bytes();
        let Some(claim) = &mut *self.claim.lock() else { return };
        (claim.is_passing, claim.lacking_bytes) = (is_passing, lacking_bytes);
        (claim.used_bytes, claim.doubled_bytes) =
            (self.entries.bytes_on_disk(), self.entries.log.doubled_bytes());
        let total = self.options.account.post(self.options.shard.0, *claim);
        let neighbours_bytes = total.used_bytes.saturating_sub(claim.used_bytes);
        let neighbours_lack_bytes = total.lacking_bytes.saturating_sub(lacking_bytes);
        let space = Space::new(&self.options, free_bytes, total);
        *self.space.lock() = Space { neighbours_bytes, neighbours_lack_bytes, ..space };
        self.ceiling.lock().neighbours_bytes = neighbours_bytes;
    }

    /// About how much room the values need that it has yet to fetch.
    fn lacking_bytes(&self) -> u64 {
        let state = self.state();
        if state.has_all_rows() && !state.lacks_values || self.entries.values.files.is_offloading()
        {
            return 0;
        }
        state.mark.totals.value_bytes.saturating_sub(self.entries.values.files.bytes_on_disk())
    }

    pub fn is_low_on_space(&self) -> bool {
        self.space.lock().is_low
    }

    pub fn check(&self) -> Result<()> {
        self.fault.get().cloned().map_or(Ok(()), Err)
    }

    /// Passes `result` on, and remembers it if it is the first fault.
    pub fn watch<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.fail(error))
    }

    pub fn fail(&self, error: &Error) {
        if error.is_fault() {
            self.fault.get_or_init(|| error.clone());
        }
    }
}
