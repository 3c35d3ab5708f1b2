//! The [`Collector`] keeps a keeper's value files in line with its map: it drops the values that
//! have died, and finds those that are missing.
//!
//! Which values live is never stored, so it cannot go wrong for long. After each opening a
//! [`Census`] finds out, beside all other work. From there on, each header says what it changes.

use std::sync::Arc;
use std::time::Duration;

use dealing::Value;
use paxos::{Address, Addresses, Slot};

use super::address_set::AddressSet;
use super::census::Census;
use super::live::{Live, Releaser, release_batch_bytes};
use crate::reader::Shared;
use crate::snapshot::{Pin, State};
use crate::totals::Totals;
use crate::value_files::ValueFiles;
use crate::{Result, Snapshot, batch, v8};

/// Some tens of milliseconds.
const FOLLOW_STEP_BYTES: usize = 16 << 20;
const CHECK_STEP_ABSENT: usize = 1 << 19;
/// So many supplied bytes gather only if one thread does not keep up, at about 1 GB/s.
const HALVED_BYTES_MIN: usize = 24 << 20;

/// What others ask of the collector, and what it asks of them.
#[derive(Default)]
pub(crate) struct Requests {
    pub missing: AddressSet,
    /// Whether all the files had been looked through for those.
    pub is_counted: bool,
    supplied: Vec<Value>,
    pub supplied_bytes: usize,
    pub release_to: Slot,
}

pub(crate) struct Collector {
    shared: Arc<Shared>,
    stage: Stage,
    old_values: [values::Appender; 2],
    compactor: values::Compactor,
    releaser: Releaser,
    /// The files have been told of deaths below this.
    released_to: Slot,
}

enum Stage {
    /// Until the store has all rows.
    Waiting {
        /// The values below this slot are from before it started over. None once they are dropped.
        kept_below: Option<Slot>,
    },
    Counting(Box<Census>),
    Following(Box<Inventory>),
}

/// The values as of the end of `live`.
struct Inventory {
    live: Live,
    /// Those that have died since the last batch was released.
    died: Vec<Address>,
    totals: Totals,
    /// Those that live and are not in the files.
    missing: AddressSet,
    /// Until the files have been compared with the census: where to go on from.
    unchecked: Option<Address>,
}

impl Requests {
    pub fn supply(&mut self, values: Vec<Value>) {
        self.supplied_bytes += values.iter().map(Value::weight).sum::<usize>();
        self.supplied.extend(values);
    }
}

impl Collector {
    pub fn new(shared: Arc<Shared>) -> Self {
        let files = &shared.entries.values.files;
        Self {
            stage: Stage::Waiting { kept_below: Some(shared.state().mark.chain.start()) },
            old_values: [files.appender(), files.appender()],
            compactor: shared.entries.values.compactor(),
            releaser: Releaser::default(),
            released_to: Slot(0),
            shared,
        }
    }

    /// The headers from here on must not be trimmed.
    pub fn needs_log_from(&self) -> Slot {
        if let Stage::Following(inventory) = &self.stage { inventory.live.end } else { Slot::LIMIT }
    }

    /// Whether it has work that should not wait for the next tick. `end` is the log's durable end.
    pub fn has_work(&self, end: Slot) -> bool {
        let inventory = match &self.stage {
            Stage::Waiting { .. } => return self.shared.state().has_all_rows(),
            Stage::Counting(_) => return true,
            Stage::Following(inventory) => inventory,
        };
        let requests = self.shared.requests.lock();
        inventory.live.end < end && inventory.is_awaited(&self.shared, requests.release_to)
            || inventory.live.end <= end
                && (inventory.unchecked.is_some() || requests.supplied_bytes > 0)
            || inventory.has_passed(requests.release_to)
            || self.compactor.has_work()
            || self.releasable(end).is_some()
    }

    /// Whether the next step may delete values whose deaths the files' mark does not cover.
    pub fn awaits_mark(&self) -> bool {
        self.compactor.is_about_to_begin()
            && self.shared.entries.values.mark().end < self.released_to
    }

    /// Takes a step toward knowing the values of the log below `end`, which is applied and synced.
    pub fn learn(&mut self, end: Slot, has_ticked: bool) -> Result<()> {
        self.count()?;
        self.make_room()?;
        let mut absent = self.release(end)?;
        let (shared, Stage::Following(inventory)) = (&*self.shared, &mut self.stage) else {
            return Ok(());
        };
        if inventory.live.end > end {
            return Ok(());
        }
        let before = (inventory.live.end, inventory.live.as_of);
        let (release_to, dealt_from) =
            (shared.requests.lock().release_to, inventory.totals.dealt_from);
        let has_missing_died = (has_ticked || inventory.is_awaited(shared, release_to))
            && inventory.follow(shared, end)?;
        absent.extend(inventory.check(shared)?);
        absent.extend(shared.entries.values.take_not_found(end));
        if has_missing_died
            || !absent.is_empty()
            || inventory.has_full_batch(&inventory.totals, shared)
            || inventory.totals.dealt_from > dealt_from
            || inventory.has_passed(release_to)
            || shared.is_low_on_space() && !inventory.died.is_empty()
        {
            inventory.release();
        }
        let unfollowed = inventory.note_absent(absent, shared)?;
        inventory.take_supplied(shared, &mut self.old_values)?;
        shared.requests.lock().is_counted = inventory.is_complete(&shared.state());
        inventory.publish(shared, before, unfollowed)
    }

    pub fn compact(&mut self) -> Result<()> {
        if self.awaits_mark() {
            return Ok(());
        }
        self.compactor.step()?;
        let shared = &*self.shared;
        let (pin, is_low) = (shared.oldest_pin(), shared.is_low_on_space());
        let is_done =
            |live: &&Live| !self.compactor.has_work() && !self.releaser.is_due(live, is_low);
        if let Some(live) = pin.live.as_ref().filter(is_done) {
            shared.ceiling.lock().collected_bytes = Some(live.dead_value_bytes);
        }
        Ok(())
    }

    /// Old files are rewritten only once the values have been counted. Sealing lengthens them, so it
    /// stops well before the store would be low on space.
    pub fn tick(&mut self, elapsed: Duration) {
        if matches!(self.stage, Stage::Following(_)) && self.shared.space.lock().ample_bytes > 0 {
            self.compactor
                .allow_conversion((v8::CONVERSION_BYTES_PER_SECOND * elapsed.as_secs_f64()) as u64);
        }
    }

    /// The scrub cannot see a file that has gone altogether. A release does.
    pub fn look_for_lost_files(&mut self) {
        self.releaser.repeat();
    }

    fn count(&mut self) -> Result<()> {
        let state = self.shared.state();
        if matches!(self.stage, Stage::Waiting { .. }) && state.has_all_rows() {
            self.shared.ceiling.lock().collected_bytes = Some(0);
            let snapshot = Snapshot { state, shared: self.shared.clone() };
            self.stage = Stage::Counting(Box::new(Census::new(snapshot)));
        }
        let Stage::Counting(census) = &mut self.stage else { return Ok(()) };
        census.move_on()?;
        if !census.step()? {
            return Ok(());
        }
        match census.check() {
            // Starting over again would only give the same rows, on every keeper and for ever.
            Err(error) if self.shared.is_index_new => {
                tracing::error!(%error, "the log's totals are wrong: this index was just made from it");
            }
            checked => checked?,
        }
        let (set, snapshot) = (std::mem::take(&mut census.values), &census.snapshot);
        tracing::info!(values = set.len(), "counted the live values");
        let totals = snapshot.state.mark.totals;
        let live = Live { set, end: snapshot.applied(), ..Live::default() };
        let (died, missing) = Default::default();
        let mut inventory =
            Inventory { live, died, totals, missing, unchecked: Some(Address::default()) };
        inventory.release();
        self.stage = Stage::Following(Box::new(inventory));
        Ok(())
    }

    /// A store that has started over cannot tell which of the values that it kept are dead, until it
    /// has all rows. If the log on the way there does not fit beside them, they go, and those that
    /// live are fetched again.
    fn make_room(&mut self) -> Result<()> {
        if let Stage::Waiting { kept_below } = &mut self.stage
            && self.shared.is_low_on_space()
            && let Some(end) = kept_below.take()
        {
            tracing::warn!("low on space: dropping the values from before the store started over");
            self.compactor.allow_garbage(0);
            self.compactor.release(Address::all_of(Slot(0)..end), &[])?;
        }
        Ok(())
    }

    /// What every snapshot can do without, if the files are due to be told of it.
    fn releasable(&self, end: Slot) -> Option<Live> {
        let pin = self.shared.oldest_pin();
        let is_due = |live: &&Live| {
            live.end <= end && self.releaser.is_due(live, self.shared.is_low_on_space())
        };
        pin.live.as_ref().filter(is_due).cloned()
    }

    /// Returns the values that the files should have had.
    fn release(&mut self, end: Slot) -> Result<Vec<Address>> {
        let is_low = self.shared.is_low_on_space();
        let allowed = self.shared.state().mark.totals.garbage_bytes_max;
        let Some(live) = self.releasable(end) else {
            if is_low {
                self.compactor.allow_garbage(0);
            }
            return Ok(Vec::new());
        };
        let (range, lists) = self.releaser.next(&live, is_low).expect("it is due");
        self.released_to = self.released_to.max(live.as_of);
        self.compactor.allow_garbage(if is_low { 0 } else { allowed });
        let live =
            Vec::from_iter(lists.iter().flat_map(Addresses::iter).filter(|it| range.contains(it)));
        Ok(self.compactor.release(range, &live)?)
    }
}

impl Inventory {
    /// Whether anything waits for it to follow the log.
    fn is_awaited(&self, shared: &Shared, release_to: Slot) -> bool {
        let state = shared.state();
        state.lacks_values
            || release_to > self.live.as_of
            || state.mark.chain.start() > self.live.end
            || self.has_full_batch(&state.mark.totals, shared)
    }

    /// Whether no value is missing but those that it lists.
    fn is_complete(&self, state: &State) -> bool {
        self.unchecked.is_none() && state.complete_from <= self.live.end
    }

    fn has_full_batch(&self, totals: &Totals, shared: &Shared) -> bool {
        let died_bytes = totals.dead_value_bytes.saturating_sub(self.live.dead_value_bytes);
        died_bytes >= release_batch_bytes(&shared.options).max(1)
    }

    /// Whether it has followed the log up to `slot`, and not yet released that far.
    fn has_passed(&self, slot: Slot) -> bool {
        self.live.as_of < slot && slot <= self.live.end
    }

    /// Reads on in the headers. Returns whether a missing value has died: the store may then be whole,
    /// and must no longer say that this value lives.
    fn follow(&mut self, shared: &Shared, end: Slot) -> Result<bool> {
        let (complete_from, mut bytes) = (shared.state().complete_from, 0);
        let (mut created, mut doubtful, mut died) = (Vec::new(), Vec::new(), Vec::new());
        while self.live.end < end && bytes < FOLLOW_STEP_BYTES {
            for entry in shared.entries.headers(self.live.end..end, FOLLOW_STEP_BYTES / 4)? {
                shared.state().mark.check_applied(&entry.tag)?;
                let slot = entry.tag.slot;
                let batch = batch::decode(slot, entry.batch.expose())?;
                let own = batch.created(slot);
                doubtful.extend(own.iter().filter(|_| slot < complete_from).map(|it| it.0));
                created.extend(own);
                died.extend(batch.died.iter());
                self.totals = batch.totals.unwrap_or(self.totals);
                (self.live.end, bytes) = (slot + 1, bytes + entry.batch.len());
            }
        }
        self.live.set.insert_noted(&created);
        self.missing.insert(&shared.entries.values.files.absent(&doubtful)?);
        died.sort_unstable();
        self.died.extend(&died);
        Ok(!self.missing.is_empty() && self.missing.remove(&died))
    }

    /// Compares a part of the census with the files. Where values are absent that reads little, and it
    /// goes further, so that their number is soon known.
    fn check(&mut self, shared: &Shared) -> Result<Vec<Address>> {
        let mut absent = Vec::new();
        while let Some(from) = self.unchecked {
            let ((range, _), is_last) = self.live.statement(from);
            self.unchecked = (!is_last).then_some(range.end);
            let addresses = self.live.iter_from(from).take_while(|&address| address < range.end);
            let addresses = Vec::from_iter(addresses);
            let more = shared.entries.values.files.absent(&addresses)?;
            absent.extend(&more);
            if more.len() < addresses.len() / 2 || absent.len() >= CHECK_STEP_ABSENT {
                break;
            }
        }
        Ok(absent)
    }

    fn release(&mut self) {
        self.died.sort_unstable();
        self.live.set.remove(&std::mem::take(&mut self.died));
        self.live.as_of = self.live.end;
        self.live.value_bytes = self.totals.value_bytes;
        self.live.dead_value_bytes = self.totals.dead_value_bytes;
        self.live.garbage_bytes_max = self.totals.garbage_bytes_max;
    }

    /// `addresses` may be dead, or back by now. Returns the last slot among those that it has not
    /// come to yet.
    fn note_absent(
        &mut self,
        mut addresses: Vec<Address>,
        shared: &Shared,
    ) -> Result<Option<Slot>> {
        addresses.sort_unstable();
        addresses.dedup();
        let unfollowed = addresses.last().map(|it| it.slot).filter(|&slot| slot >= self.live.end);
        let mut live = self.live.fingerprints();
        addresses.retain(|&address| live.contains(address));
        self.missing.insert(&shared.entries.values.files.absent(&addresses)?);
        Ok(unfollowed)
    }

    fn take_supplied(
        &mut self,
        shared: &Shared,
        appenders: &mut [values::Appender; 2],
    ) -> Result<()> {
        let mut values = std::mem::take(&mut shared.requests.lock().supplied);
        let bytes: usize = values.iter().map(Value::weight).sum();
        let (mut missing, mut live) = (self.missing.lookup(), self.live.fingerprints());
        values.retain(|value| missing.contains(value.address));
        let count = values.len();
        values.retain(|it| live.vouches_for(it));
        if values.len() < count {
            tracing::warn!("some values that were supplied are another log's, and stay missing");
        }
        values.sort_by_key(|value| value.address);
        values.dedup_by_key(|value| value.address);
        write_in_halves(&shared.entries.values, &values, appenders)?;
        self.missing.remove(&Vec::from_iter(values.iter().map(|value| value.address)));
        if self.missing.is_empty() {
            appenders[0].close()?;
        }
        // Before they cease to count as waiting, or their room would be given out again.
        if bytes > 0 {
            shared.note_free_space()?;
        }
        let mut requests = shared.requests.lock();
        requests.supplied_bytes -= bytes;
        requests.missing = self.missing.clone();
        Ok(())
    }

    fn publish(
        &self,
        shared: &Shared,
        before: (Slot, Slot),
        unfollowed: Option<Slot>,
    ) -> Result<()> {
        let state = shared.state();
        let is_news = before != (self.live.end, self.live.as_of) || state.pin.live.is_none();
        if !is_news && unfollowed.is_none() && !state.lacks_values && self.missing.is_empty() {
            return Ok(());
        }
        let updated = shared.update(|state| {
            if is_news {
                state.pin = Arc::new(Pin { trim: state.pin.trim, live: Some(self.live.clone()) });
            }
            if !self.missing.is_empty() && !state.lacks_values {
                tracing::warn!("some values are missing or damaged, and will be fetched again");
            }
            unfollowed.into_iter().for_each(|slot| state.note_lack(slot));
            let is_known = self.is_complete(state);
            state.lacks_values = !self.missing.is_empty() || state.lacks_values && !is_known;
            Ok(())
        });
        updated.map(drop)
    }
}

/// Writes the ascending `values`, and leaves only the first appender open. If they are many, the second
/// half begins a file of its own on another thread, and the next values go on in that file.
fn write_in_halves(
    files: &ValueFiles,
    values: &[Value],
    appenders: &mut [values::Appender; 2],
) -> Result<()> {
    let [first, second] = appenders;
    if values.iter().map(Value::weight).sum::<usize>() < HALVED_BYTES_MIN {
        return files.write(values.iter(), first);
    }
    let middle = values[values.len() / 2].address.slot;
    let (early, late) = values.split_at(values.partition_point(|it| it.address.slot < middle));
    std::thread::scope(|scope| {
        let helper = scope.spawn(|| files.write(late.iter(), second));
        files.write(early.iter(), first)?;
        first.close()?;
        helper.join().expect("a panic ends the process")
    })?;
    appenders.swap(0, 1);
    Ok(())
}
