//! The [`Maintainer`] does the store's slow work, beside the flusher: checkpoints, merges, trimming,
//! the [`Collector`]'s and the scrub. It acts only on entries that are both applied and synced, in an order that any
//! crash may interrupt:
//!
//! 1. A checkpoint begins only once all that it covers is synced.
//! 2. A trim point counts only once the commit file covers the batch that set it.
//! 3. Only what no durable checkpoint or live snapshot needs is trimmed.
//! 4. A value leaves the disk only once the commit file and the value files' mark cover its death.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use paxos::Slot;
use segments::{Disk, Reclaimer};

use crate::commit_file::CommitFile;
use crate::flusher::{SharedWriters, Writers};
use crate::gc::Collector;
use crate::index::{Index, Mark, Memtable};
use crate::memtable::STEP_ROWS;
use crate::reader::Shared;
use crate::scrubber::Scrubber;
use crate::snapshot::State;
use crate::{
    Compaction, Derived, EXPIRY_INTERVAL, Error, Progress, Reader, Result, Snapshot, trim_point,
    value_files,
};

/// Opening the store reads again the values that were written since their mark was last moved.
const MARK_INTERVAL: Duration = Duration::from_millis(500);

/// Trimmed entries are copied out of their segment once the trim point has rested this long.
const REST_BEFORE_PURGE: Duration = Duration::from_secs(30);

pub struct Maintainer {
    shared: Arc<Shared>,
    writers: SharedWriters,
    reclaimer: Reclaimer,
    disk: Arc<dyn Disk>,
    index: Arc<dyn Index>,
    collector: Collector,
    since_mark: Duration,
    since_expiry: Duration,
    /// The end of the checkpoint that is on its way, or was saved last.
    saving_to: Slot,
    /// That checkpoint, while it waits for its entries to be synced.
    unsynced_mark: Option<(Mark, Bytes)>,
    commit_file: Option<CommitFile>,
    /// The trim point that opening the store again would find, whatever is truncated.
    recorded_trim: Slot,
    /// The durable end when it was last searched for a trim point, and at the last tick.
    searched: Slot,
    end_at_tick: Slot,
    trimmed: Slot,
    /// How long ago that was.
    rested: Duration,
    scrubber: Scrubber,
    ticked: bool,
    progress: Progress,
}

impl Maintainer {
    pub(crate) fn new(
        shared: Arc<Shared>,
        writers: SharedWriters,
        disk: Arc<dyn Disk>,
        index: Arc<dyn Index>,
        commit_file: Option<CommitFile>,
    ) -> Result<Self> {
        let saved = shared.state().checkpoint.mark().chain.clone();
        let reclaimer = writers.lock().as_ref().expect("the store is being opened").log.reclaimer();
        Ok(Self {
            collector: Collector::new(shared.clone())?,
            since_mark: Duration::ZERO,
            since_expiry: Duration::ZERO,
            saving_to: saved.end(),
            unsynced_mark: None,
            commit_file,
            recorded_trim: saved.start(),
            searched: saved.end(),
            end_at_tick: saved.end(),
            trimmed: Slot(0),
            rested: Duration::ZERO,
            scrubber: Scrubber::new(disk.clone(), shared.state().mark.chain.end()),
            ticked: true,
            progress: Progress::in_steps_of(STEP_ROWS),
            shared,
            writers,
            reclaimer,
            disk,
            index,
        })
    }

    /// Says that time has passed, which paces the scrub and the watch on free space.
    pub fn tick(&mut self, elapsed: Duration) {
        let index = self.shared.state().checkpoint.size();
        let bytes = self.shared.entries.stored_bytes() + index.young_bytes + index.old_bytes;
        self.scrubber.earn(elapsed, self.shared.options.scrub_pace.bytes_per_second(bytes));
        self.collector.tick(elapsed);
        self.rested += elapsed;
        self.since_mark += elapsed;
        self.since_expiry += elapsed;
        self.shared.entries.allow_growth(elapsed);
        self.ticked = true;
    }

    /// Work also arises without new entries, so ask several times a second.
    pub fn has_work(&self) -> bool {
        let state = self.shared.state();
        self.shared.check().is_ok()
            && (self.ticked
                || self.can_free_space()
                || self.collector.has_work(self.durable_end(&state))
                || self.checkpoint_is_due(&state)
                || state.recent.large_merge_is_due()
                || state.ready_derived().is_some_and(Derived::has_work)
                || self.scrubber.has_work())
    }

    /// Whether it has work that leads to trimming. Entries that nobody waits for should let that
    /// go first, to keep the folder within its bound.
    pub fn can_free_space(&self) -> bool {
        let state = self.shared.state();
        let end = self.durable_end(&state);
        self.trimmable(&state) > self.trimmed
            || state.mark.chain.start() > self.recorded_trim && end > self.searched
            || self.unsynced_mark.is_some() && end >= self.saving_to
            || !self.index.latest().is_ok_and(|latest| Arc::ptr_eq(&latest, &state.checkpoint))
    }

    /// It moves while [`Maintainer::work`] computes for long, so that this is not taken for a hung disk.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    pub fn work(&mut self) -> Result<()> {
        let shared = self.shared.clone();
        let _working = shared.maintenance.read();
        shared.check()?;
        shared.watch(self.try_work())
    }

    /// A compaction that it has begun. It finishes any that nobody takes.
    pub fn lend_compaction(&mut self) -> Option<Compaction> {
        let copier = self.collector.compactor.lend_copier()?;
        Some(Compaction { shared: self.shared.clone(), copier })
    }

    pub fn take_back(&mut self, compaction: Compaction) {
        self.collector.compactor.take_back(compaction.copier);
    }

    fn try_work(&mut self) -> Result<()> {
        self.adopt_checkpoint()?;
        self.save_checkpoint()?;
        self.collector.learn(self.durable_end(&self.shared.state()), self.ticked)?;
        if self.collector.purge(self.durable_end(&self.shared.state()))? {
            self.with_writers(|it| it.values.close())?;
        }
        if self.ticked && self.shared.is_low_on_space() {
            self.with_writers(|it| it.values.close_if_wasteful())?;
        }
        self.record_commit()?;
        self.collector.compact()?;
        self.trim()?;
        self.encrypt_old_files()?;
        self.merge_recent()?;
        self.expire_recent();
        self.derive()?;
        self.scrub()?;
        self.watch_space()
    }

    /// The entries below this are committed, and on the disk.
    fn durable_end(&self, state: &State) -> Slot {
        state.mark.chain.end().min(self.shared.entries.synced())
    }

    /// The flusher waits meanwhile, so `change` must be brief.
    fn with_writers<T>(
        &self,
        change: impl FnOnce(&mut Writers) -> segments::Result<T>,
    ) -> Result<T> {
        Ok(change(self.writers.lock().as_mut().ok_or(Error::Replaced)?)?)
    }

    fn adopt_checkpoint(&self) -> Result<()> {
        let latest = self.index.latest()?;
        if !Arc::ptr_eq(&latest, &self.shared.state().checkpoint) {
            self.shared.update(|state| {
                if latest.mark().chain.end() == self.saving_to {
                    state.saving = Memtable::default();
                }
                state.checkpoint = latest;
                Ok(())
            })?;
        }
        Ok(())
    }

    fn checkpoint_is_due(&self, state: &State) -> bool {
        let idle = state.checkpoint.mark().chain.end() == self.saving_to;
        let wanted = state.replay_cost >= self.shared.options.checkpoint_bytes
            || state.mark.chain.start() > state.checkpoint.forgotten_below();
        idle && wanted && state.mark.chain.end() > self.saving_to
    }

    fn save_checkpoint(&mut self) -> Result<()> {
        if self.checkpoint_is_due(&self.shared.state()) {
            let state = self.shared.update(|state| {
                state.saving = std::mem::take(&mut state.recent);
                state.replay_cost = 0;
                Ok(())
            })?;
            self.saving_to = state.mark.chain.end();
            let snapshot = Snapshot { state: state.clone(), shared: self.shared.clone() };
            let derived = state.ready_derived().map(|it| it.save(&snapshot)).transpose()?;
            self.unsynced_mark = Some((state.mark.clone(), derived.unwrap_or_default()));
        }
        let synced = self.shared.entries.synced();
        if let Some((mark, derived)) =
            self.unsynced_mark.take_if(|(mark, _)| mark.chain.end() <= synced)
        {
            self.index.save(self.shared.state().saving.clone(), mark, derived);
        }
        Ok(())
    }

    /// Moves the commit file on if that allows a trim or a compaction, if the log has come to rest,
    /// and now and then. The value files' mark follows it.
    fn record_commit(&mut self) -> Result<()> {
        let state = self.shared.state();
        let (chain, end) = (&state.mark.chain, self.durable_end(&state));
        let is_resting = self.ticked && std::mem::replace(&mut self.end_at_tick, end) == end;
        let is_unrecorded = end > state.checkpoint.mark().chain.end()
            && self.commit_file.is_none_or(|file| file.slot < Slot(end.0 - 1));
        let may_trim = chain.start() > self.recorded_trim && end > self.searched;
        let values = &self.shared.entries.values;
        // The mark speaks of the state at `end`, which may be older than this one.
        let is_complete = !state.lacks_values && end >= state.complete_from;
        let mark = value_files::Mark { end, is_complete };
        let is_mark_due = self.collector.awaits_mark()
            || self.since_mark >= MARK_INTERVAL
                && values.mark().is_behind(mark)
                && end > chain.start();
        if !(may_trim || is_resting && is_unrecorded || is_mark_due) {
            return Ok(());
        }
        self.searched = end;
        let last = self.shared.entries.headers(Slot(end.0 - 1)..end, 0)?.remove(0);
        let trim = if end == chain.end() { Some(chain.start()) } else { trim_point(&last) };
        let trim = trim.unwrap_or_default().max(self.recorded_trim);
        if is_resting || is_mark_due || trim > self.recorded_trim {
            self.commit_file = Some(CommitFile::write(&*self.disk, self.commit_file, &last.tag)?);
            values.advance_mark(mark)?;
            (self.recorded_trim, self.since_mark) = (trim, Duration::ZERO);
        }
        Ok(())
    }

    fn merge_recent(&self) -> Result<()> {
        let Some(merged) = self.shared.state().recent.merge_large(&self.progress) else {
            return Ok(());
        };
        let adopt = |state: &mut State| {
            state.recent.adopt(merged);
            Ok(())
        };
        self.shared.update(adopt).map(drop)
    }

    fn derive(&self) -> Result<()> {
        let store = Reader { shared: self.shared.clone() };
        self.shared.state().ready_derived().map_or(Ok(()), |derived| derived.work(&store))
    }

    fn expire_recent(&mut self) {
        if self.since_expiry >= EXPIRY_INTERVAL {
            self.since_expiry = Duration::ZERO;
            self.shared.entries.expire();
        }
    }

    fn trimmable(&self, state: &State) -> Slot {
        let replay_from = state.checkpoint.mark().chain.end();
        let needed_from = self.shared.oldest_pin().trim.min(self.collector.needs_log_from());
        let verify_from = self.shared.entries.values.mark().end;
        self.recorded_trim.min(replay_from).min(needed_from).min(verify_from)
    }

    fn trim(&mut self) -> Result<()> {
        let below = self.trimmable(&self.shared.state());
        if below > self.trimmed {
            self.with_writers(|it| it.begin_trim(below))?;
            self.reclaimer.finish_trim()?;
            (self.trimmed, self.rested) = (below, Duration::ZERO);
            self.shared.ceiling.lock().trimmed = below;
        } else if self.ticked
            && (self.rested >= REST_BEFORE_PURGE || self.has_pass_left_entries())
            && self.shared.entries.log.clear_bytes() == 0
        {
            // At every tick, since one that finds nothing to do may only have lacked room.
            self.with_writers(|it| it.log.purge_tail())?;
            self.reclaimer.purge(self.durable_end(&self.shared.state()).0)?;
        }
        if self.ticked {
            self.reclaimer.take_stock();
            let purged = self.shared.entries.log.purged_below().min(self.index.purged_below().0);
            let purged = purged.min(self.collector.purged_below().0);
            self.shared.purged_below.store(purged, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whoever asks for a pass wants what it trims to leave the disk.
    fn has_pass_left_entries(&self) -> bool {
        let end = self.shared.state().mark.totals.rewrite_below;
        end <= self.trimmed && self.shared.entries.log.purged_below() < end.0
    }

    /// Takes a step for the segments of format v8 at each tick, and counts all that is left of it.
    fn encrypt_old_files(&self) -> Result<()> {
        let (Shared { entries, clear_bytes, .. }, state) = (&*self.shared, self.shared.state());
        if self.ticked && clear_bytes.load(Ordering::Relaxed) > 0 {
            self.reclaimer.encrypt(self.durable_end(&state).0)?;
            clear_bytes.store(crate::v8::clear_bytes(entries, &state), Ordering::Relaxed);
        }
        Ok(())
    }

    fn scrub(&mut self) -> Result<()> {
        if self.shared.entries.values.has_lost_objects.swap(false, Ordering::Relaxed) {
            self.collector.look_for_lost_files();
        }
        while self.scrubber.has_work() {
            let end = self.durable_end(&self.shared.state());
            if self.scrubber.step(&self.shared, end)? {
                self.collector.look_for_lost_files();
            }
            // On a slow disk these steps take seconds, and writers wait for the other work.
            if self.shared.must_wait_for_compaction(0) {
                break;
            }
        }
        Ok(())
    }

    fn watch_space(&mut self) -> Result<()> {
        if std::mem::take(&mut self.ticked) {
            self.shared.awaits_space.store(false, Ordering::Relaxed);
        }
        self.measure_space()
    }

    pub(crate) fn measure_space(&self) -> Result<()> {
        let (shared, state) = (&*self.shared, self.shared.state());
        let unsaved_bytes = state.recent.bytes() + state.saving.bytes();
        let owed_bytes =
            state.checkpoint.size().owed_bytes(state.mark.totals.live_bytes, unsaved_bytes);
        shared.claim.lock().iter_mut().for_each(|it| it.owed_bytes = owed_bytes);
        let free_bytes = self.disk.free_bytes()?;
        shared.options.account.ballast().refill(free_bytes);
        shared.post_claim(free_bytes);
        Ok(())
    }
}
