//! An [`Inventory`] knows which values live and which of those the files lack. It follows the headers,
//! each of which says what it changes, and writes the values that others supply.

use std::sync::Arc;

use dealing::Value;
use paxos::{Address, Slot};

use super::address_set::AddressSet;
use super::live::{Live, release_batch_bytes};
use super::refill_writer::RefillWriter;
use crate::reader::Shared;
use crate::snapshot::{Pin, State};
use crate::totals::Totals;
use crate::{Result, batch};

/// Some tens of milliseconds.
const FOLLOW_STEP_BYTES: usize = 16 << 20;
const CHECK_STEP_ABSENT: usize = 1 << 19;

/// What others ask of the collector, and what it asks of them.
#[derive(Default)]
pub(crate) struct Requests {
    pub missing: AddressSet,
    /// Whether all the files had been looked through for those.
    pub is_counted: bool,
    supplied: Vec<Value>,
    pub supplied_bytes: usize,
    /// So many of them are no backlog.
    pub welcome_bytes: usize,
    pub release_to: Slot,
}

/// The values as of the end of `live`.
pub(super) struct Inventory {
    pub live: Live,
    /// Those that have died since the last batch was released.
    pub died: Vec<Address>,
    pub totals: Totals,
    /// Those that live and are not in the files.
    missing: AddressSet,
    /// Until the files have been compared with the census: where to go on from.
    pub unchecked: Option<Address>,
    /// The headers that it has read.
    pub followed_bytes: u64,
    /// The `end` and `as_of` that readers were last given.
    published: Option<(Slot, Slot)>,
}

impl Requests {
    pub fn supply(&mut self, values: Vec<Value>) {
        self.supplied_bytes += values.iter().map(Value::weight).sum::<usize>();
        self.supplied.extend(values);
    }
}

impl Inventory {
    /// `set` is what lived at `end`. `totals` must be right by the time it is published.
    pub fn new(set: AddressSet<u32>, end: Slot, totals: Totals) -> Self {
        let (live, (died, missing)) = (Live { set, end, ..Live::default() }, Default::default());
        let unchecked = Some(Address::default());
        Self { live, died, totals, missing, unchecked, followed_bytes: 0, published: None }
    }

    /// Without the values whose deaths have not been released yet.
    pub fn exact_set(&mut self) -> AddressSet<u32> {
        let mut set = self.live.set.clone();
        self.died.sort_unstable();
        set.remove(&self.died);
        set
    }

    /// Whether anything waits for it to follow the log.
    pub fn is_awaited(&self, shared: &Shared, release_to: Slot) -> bool {
        let state = shared.state();
        state.lacks_values
            || release_to > self.live.as_of
            || state.mark.chain.start() > self.live.end
            || self.has_full_batch(&state.mark.totals, shared)
    }

    /// Whether no value is missing but those that it lists.
    pub fn is_complete(&self, state: &State) -> bool {
        self.unchecked.is_none() && state.complete_from <= self.live.end
    }

    pub fn has_full_batch(&self, totals: &Totals, shared: &Shared) -> bool {
        let died_bytes = totals.dead_value_bytes.saturating_sub(self.live.dead_value_bytes);
        died_bytes >= release_batch_bytes(&shared.options).max(1)
    }

    /// Whether it has followed the log up to `slot`, and not yet released that far.
    pub fn has_passed(&self, slot: Slot) -> bool {
        self.live.as_of < slot && slot <= self.live.end
    }

    /// Reads on in the headers. Returns whether a missing value has died: the store may then be whole,
    /// and must no longer say that this value lives.
    pub fn follow(&mut self, shared: &Shared, end: Slot) -> Result<bool> {
        let (complete_from, mut bytes) = (shared.state().complete_from, 0);
        let (mut created, mut doubtful, mut died) = (Vec::new(), Vec::new(), Vec::new());
        while self.live.end < end && bytes < FOLLOW_STEP_BYTES {
            for entry in shared.entries.headers(self.live.end..end, FOLLOW_STEP_BYTES / 4)? {
                shared.state().mark.check_applied(&entry.tag)?;
                let slot = entry.tag.slot;
                let batch = batch::decode_for_values(slot, entry.batch.expose())?;
                let own = batch.created(slot);
                doubtful.extend(own.iter().filter(|_| slot < complete_from).map(|it| it.0));
                created.extend(own);
                died.extend(batch.died.iter());
                self.totals = batch.totals.unwrap_or(self.totals);
                (self.live.end, bytes) = (slot + 1, bytes + entry.batch.len());
            }
        }
        self.followed_bytes += bytes as u64;
        self.live.set.insert_noted(&created);
        self.missing.insert(&shared.entries.values.files.absent(&doubtful)?);
        died.sort_unstable();
        self.died.extend(&died);
        Ok(!self.missing.is_empty() && self.missing.remove(&died))
    }

    /// Compares a part of the census with the files. Where values are absent that reads little, and it
    /// goes further, so that their number is soon known.
    pub fn check(&mut self, shared: &Shared) -> Result<Vec<Address>> {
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

    pub fn release(&mut self) {
        self.died.sort_unstable();
        self.live.set.remove(&std::mem::take(&mut self.died));
        self.live.as_of = self.live.end;
        self.live.value_bytes = self.totals.value_bytes;
        self.live.dead_value_bytes = self.totals.dead_value_bytes;
        self.live.garbage_bytes_max = self.totals.garbage_bytes_max;
    }

    /// `addresses` may be dead, or back by now. Returns the last slot among those that it has not
    /// come to yet.
    pub fn note_absent(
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

    pub fn take_supplied(&mut self, shared: &Shared, writer: &mut RefillWriter) -> Result<()> {
        let mut values = writer.take_step(&mut shared.requests.lock().supplied);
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
        writer.write(shared, &values)?;
        self.missing.remove(&Vec::from_iter(values.iter().map(|value| value.address)));
        if self.missing.is_empty() {
            writer.close()?;
        }
        // Before they cease to count as waiting, or their room would be given out again.
        if bytes > 0 {
            shared.note_free_space()?;
        }
        let mut requests = shared.requests.lock();
        requests.supplied_bytes -= bytes;
        // One step is written while the next gathers.
        requests.welcome_bytes = 2 * writer.quick_bytes;
        requests.missing = self.missing.clone();
        Ok(())
    }

    pub fn publish(&mut self, shared: &Shared, unfollowed: Option<Slot>) -> Result<()> {
        let state = shared.state();
        let version = (self.live.end, self.live.as_of);
        let is_news = self.published.replace(version) != Some(version);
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
