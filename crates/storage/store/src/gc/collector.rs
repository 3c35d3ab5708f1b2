//! The [`Collector`] keeps a keeper's value files in line with its map: it drops the values that
//! have died, and finds those that are missing.
//!
//! After each opening a [`Recount`] finds out which values live, beside all other work. From there on,
//! the [`Inventory`] follows the headers. In a large store it is saved now and then.

use std::sync::Arc;
use std::time::Duration;

use paxos::{Address, Addresses, Slot};

use super::inventory::Inventory;
use super::live::{Live, Releaser};
use super::live_file::{self, Saver};
use super::purge::Purge;
use super::recount::Recount;
use super::refill_writer::RefillWriter;
use crate::reader::Shared;
use crate::{Result, v8};

pub(crate) struct Collector {
    shared: Arc<Shared>,
    /// Until the store has all rows: the values below this slot are from before it started over.
    /// None once they are dropped.
    kept_below: Option<Slot>,
    /// None until the store has all rows.
    recount: Option<Recount>,
    inventory: Option<Box<Inventory>>,
    saver: Option<Saver>,
    /// The inventory's end and `followed_bytes` when it was last saved.
    saved: Option<(Slot, u64)>,
    may_have_file: bool,
    refill_writer: RefillWriter,
    pub compactor: values::Compactor,
    releaser: Releaser,
    /// The files have been told of deaths below this.
    released_to: Slot,
    /// None if a dead value is unreadable once its key has left the log and the index.
    purge: Option<Purge>,
}

impl Collector {
    pub fn new(shared: Arc<Shared>) -> Result<Self> {
        let files = &shared.entries.values.files;
        let (state, held_bytes) = (shared.state(), files.bytes_on_disk());
        let has_kept = files.last_start_below(state.mark.chain.start()).is_some();
        shared.ceiling.lock().kept_bytes =
            (has_kept && !state.has_all_rows()).then_some(held_bytes);
        Ok(Self {
            kept_below: Some(state.mark.chain.start()),
            recount: None,
            inventory: None,
            saver: None,
            saved: None,
            may_have_file: true,
            refill_writer: RefillWriter::new(files),
            compactor: shared.entries.values.compactor(),
            releaser: Releaser::default(),
            released_to: Slot(0),
            purge: Purge::is_needed(&shared).then(|| Purge::open(&shared)).transpose()?,
            shared,
        })
    }

    /// No file of values can by itself yield one that died below this slot.
    pub fn purged_below(&self) -> Slot {
        self.purge.as_ref().map_or(Slot::LIMIT, |it| it.done_below)
    }

    /// Takes a step toward that. Returns whether the caller must now close the flusher's file.
    pub fn purge(&mut self, end: Slot) -> Result<bool> {
        if let Some((live, purge)) = self.purgeable(end).zip(self.purge.as_mut()) {
            self.released_to = self.released_to.max(live.as_of);
            purge.step(&live, &mut self.compactor, &self.shared)?;
        }
        let must_close = self.purge.as_mut().is_some_and(|it| it.prepare(&self.shared));
        if must_close {
            self.refill_writer.close()?;
        }
        Ok(must_close)
    }

    fn purgeable(&self, end: Slot) -> Option<Live> {
        let (purge, pin) = (self.purge.as_ref()?, self.shared.oldest_pin());
        pin.live.as_ref().filter(|it| it.end <= end && purge.has_work(it, &self.compactor)).cloned()
    }

    /// The headers from here on must not be trimmed.
    pub fn needs_log_from(&self) -> Slot {
        let recount = self.recount.as_ref().map_or(Slot::LIMIT, Recount::needs_log_from);
        self.inventory.as_ref().map_or(recount, |it| recount.min(it.live.end))
    }

    /// Whether it has work that should not wait for the next tick. `end` is the log's durable end.
    pub fn has_work(&self, end: Slot) -> bool {
        let Some(recount) = &self.recount else {
            return self.shared.state().has_all_rows() || self.compactor.has_work();
        };
        if recount.has_work(end) || self.saver.is_some() {
            return true;
        }
        let Some(inventory) = &self.inventory else { return false };
        let requests = self.shared.requests.lock();
        inventory.live.end < end && inventory.is_awaited(&self.shared, requests.release_to)
            || inventory.live.end <= end
                && (inventory.unchecked.is_some() || requests.supplied_bytes > 0)
            || inventory.has_passed(requests.release_to)
            || self.compactor.has_work()
            || self.releasable(end).is_some()
            || self.purgeable(end).is_some()
    }

    /// Whether the next step may delete values whose deaths the files' mark does not cover.
    pub fn awaits_mark(&self) -> bool {
        self.compactor.is_about_to_begin()
            && self.shared.entries.values.mark().end < self.released_to
    }

    /// Takes a step toward knowing the values of the log below `end`, which is applied and synced.
    pub fn learn(&mut self, end: Slot, has_ticked: bool) -> Result<()> {
        self.count(end)?;
        self.save()?;
        self.make_room()?;
        let coming_bytes = std::mem::take(&mut self.shared.ceiling.lock().coming_bytes);
        self.compactor.note_room(self.shared.bytes_to_bound().saturating_sub(coming_bytes));
        let mut absent = self.release(end)?;
        let (shared, Some(inventory)) = (&*self.shared, &mut self.inventory) else {
            return Ok(());
        };
        if inventory.live.end > end {
            return Ok(());
        }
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
        inventory.take_supplied(shared, &mut self.refill_writer)?;
        shared.requests.lock().is_counted = inventory.is_complete(&shared.state());
        inventory.publish(shared, unfollowed)
    }

    pub fn compact(&mut self) -> Result<()> {
        if self.awaits_mark() {
            return Ok(());
        }
        self.compactor.step()?;
        let shared = &*self.shared;
        let (pin, is_low) = (shared.oldest_pin(), shared.is_low_on_space());
        let is_done =
            |live: &&Live| self.compactor.is_done() && !self.releaser.is_due(live, is_low);
        if let Some(live) = pin.live.as_ref().filter(is_done) {
            shared.ceiling.lock().collected_bytes = Some(live.dead_value_bytes);
        }
        if self.compactor.allows_garbage() || self.kept_below.is_some() {
            shared.ceiling.lock().may_keep_garbage = true;
        } else if self.compactor.is_done() {
            shared.ceiling.lock().may_keep_garbage = false;
        }
        Ok(())
    }

    /// Old files are rewritten only once the values have been counted. Sealing lengthens them, so it
    /// stops well before the store would be low on space.
    pub fn tick(&mut self, elapsed: Duration) {
        self.compactor.tick(elapsed);
        if self
            .purge
            .take_if(|_| self.compactor.can_purge() && !Purge::is_needed(&self.shared))
            .is_some()
        {
            self.shared.entries.values.files.allow_recycling(true);
        }
        let has_room = self.shared.space.lock().ample_bytes > 0;
        self.compactor.allow_lengthening(has_room);
        if self.inventory.is_some() {
            self.compactor
                .allow_conversion((v8::CONVERSION_BYTES_PER_SECOND * elapsed.as_secs_f64()) as u64);
        }
    }

    /// The scrub cannot see a file that has gone altogether. A release does.
    pub fn look_for_lost_files(&mut self) {
        self.releaser.repeat();
    }

    fn count(&mut self, end: Slot) -> Result<()> {
        if self.recount.is_none() && self.shared.state().has_all_rows() {
            let mut ceiling = self.shared.ceiling.lock();
            (ceiling.collected_bytes, ceiling.kept_bytes) = (Some(0), None);
            drop(ceiling);
            (self.recount, self.kept_below) = (Some(Recount::new(self.shared.clone())), None);
        }
        let Some(recount) = &mut self.recount else { return Ok(()) };
        let known_end = self.inventory.as_ref().map_or(Slot(0), |it| it.live.end);
        if let Some(inventory) = recount.step(known_end, end)? {
            (self.inventory, self.saved) = (Some(inventory), None);
        }
        Ok(())
    }

    /// Takes a step in saving the inventory. It is saved anew once the headers since the last time
    /// are twice its size, or have begun to be trimmed.
    fn save(&mut self) -> Result<()> {
        let (shared, Some(inventory)) = (&*self.shared, &mut self.inventory) else { return Ok(()) };
        let (state, disk) = (shared.state(), &*shared.disk);
        let least_bytes = shared.options.unsaved_header_bytes;
        let file_bytes = inventory.live.count() as u64 * live_file::VALUE_BYTES;
        if state.mark.totals.live_bytes < least_bytes || shared.is_low_on_space() {
            if std::mem::take(&mut self.may_have_file) {
                (self.saver, self.saved) = (None, None);
                live_file::remove(disk);
            }
            return Ok(());
        }
        let is_due = self.saved.is_none_or(|(end, followed_bytes)| {
            end <= state.mark.chain.start()
                || inventory.followed_bytes - followed_bytes >= least_bytes.max(2 * file_bytes)
        });
        if is_due && self.saver.is_none() && shared.space.lock().ample_bytes > 2 * file_bytes {
            self.saved = Some((inventory.live.end, inventory.followed_bytes));
            self.may_have_file = true;
            self.saver =
                Saver::begin(disk, &state.mark, inventory.exact_set(), inventory.live.end)?;
        }
        if let Some(saver) = &mut self.saver
            && saver.step(disk)?
        {
            self.saver = None;
        }
        Ok(())
    }

    /// A store that has started over cannot tell which of the values that it kept are dead, until it
    /// has all rows. If the log on the way there does not fit beside them, they go, and those that
    /// live are fetched again. For its bound they go a file at a time, and the newest first, since
    /// those are the likeliest to have died.
    fn make_room(&mut self) -> Result<()> {
        let Self { shared, kept_below, compactor, .. } = self;
        if shared.is_low_on_space()
            && let Some(end) = kept_below.take()
        {
            tracing::warn!("low on space: dropping the values from before the store started over");
            compactor.allow_garbage(0);
            compactor.release(Address::all_of(Slot(0)..end), &[])?;
        }
        if shared.ceiling.lock().kept_bytes.is_none() || compactor.has_work() {
            return Ok(());
        }
        let files = &shared.entries.values.files;
        let Some(slots) = kept_below.and_then(|end| Some(files.last_start_below(end)?..end)) else {
            shared.ceiling.lock().kept_bytes = None;
            return Ok(());
        };
        let coming_bytes = shared.ceiling.lock().coming_bytes;
        if shared.state().mark.totals.live_bytes > 0
            && shared.bytes_to_bound() <= coming_bytes + shared.options.value_file_bytes
        {
            *kept_below = Some(slots.start);
            compactor.release(Address::all_of(slots), &[])?;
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
        let live = Addresses::within(&lists, &range);
        Ok(self.compactor.release(range, &live)?)
    }
}
