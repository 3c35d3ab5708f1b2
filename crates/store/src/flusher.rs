//! The [`Flusher`] does all of the store's writing, in an order that any crash may interrupt:
//!
//! 1. Entries are synced to the segments.
//! 2. Only then may a checkpoint that covers them begin.
//! 3. Only what no durable checkpoint, synced entry or live snapshot needs is trimmed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use paxos::Slot;
use segments::{Disk, Found, Log};

use crate::index::{Changes, Index};
use crate::reader::Shared;
use crate::snapshot::State;
use crate::{Error, Options, Result, trim_point};

/// A sync takes a block in any case.
const WRITE_STEP_BYTES_MIN: usize = 4096;

/// The scrub reads this much at a time, so that appends never wait long for it.
const SCRUB_STEP_BYTES: u64 = 1 << 20;

/// Trimmed entries are copied out of their segment once the trim point has rested this long.
const REST_BEFORE_PURGE: Duration = Duration::from_secs(30);

/// The log, until the folder is opened again and takes it away.
pub(crate) type Lease = Arc<Mutex<Option<Log>>>;

pub struct Flusher {
    shared: Arc<Shared>,
    lease: Lease,
    disk: Arc<dyn Disk>,
    index: Arc<dyn Index>,
    /// The end of the checkpoint that the index is saving, or saved last.
    saving_to: Slot,
    /// The trim point, as far as the entries that are synced tell it.
    synced_trim: Slot,
    trimmed: Slot,
    /// How long ago that was.
    rested: Duration,
    scrubbed: Slot,
    scrub_credit_bytes: u64,
    ticked: bool,
}

impl Flusher {
    pub(crate) fn new(
        shared: Arc<Shared>,
        lease: Lease,
        disk: Arc<dyn Disk>,
        index: Arc<dyn Index>,
    ) -> Self {
        let state = shared.state();
        Self {
            saving_to: state.checkpoint.mark().chain.end(),
            synced_trim: state.mark.chain.start(),
            trimmed: Slot(0),
            rested: Duration::ZERO,
            scrubbed: Slot(0),
            scrub_credit_bytes: 0,
            ticked: true,
            shared,
            lease,
            disk,
            index,
        }
    }

    /// Tells the flusher that time has passed, which paces the scrub and the watch on free space.
    pub fn tick(&mut self, elapsed: Duration) {
        let earned = self.shared.options.scrub_bytes_per_second as f64 * elapsed.as_secs_f64();
        self.scrub_credit_bytes =
            self.scrub_credit_bytes.saturating_add(earned as u64).min(8 * SCRUB_STEP_BYTES);
        self.rested += elapsed;
        self.ticked = true;
    }

    /// Work also arises without new entries, so ask several times a second.
    pub fn has_work(&self) -> bool {
        let state = self.shared.state();
        self.shared.check().is_ok()
            && (self.ticked
                || self.shared.entries.unwritten_bytes() > 0
                || !self.index.latest().is_ok_and(|latest| Arc::ptr_eq(&latest, &state.checkpoint))
                || self.checkpoint_is_due(&state)
                || self.trimmable(&state) > self.trimmed
                || self.scrub_credit_bytes >= SCRUB_STEP_BYTES)
    }

    pub fn work(&mut self) -> Result<()> {
        let lease = self.lease.clone();
        let mut log = lease.lock();
        self.shared.check()?;
        let result = log.as_mut().ok_or(Error::Replaced).and_then(|log| {
            self.adopt_checkpoint()?;
            self.write(log)?;
            self.merge_recent()?;
            self.trim(log)?;
            self.scrub(log)?;
            self.watch_space(log)
        });
        self.shared.watch(result)
    }

    fn adopt_checkpoint(&self) -> Result<()> {
        let latest = self.index.latest()?;
        if !Arc::ptr_eq(&latest, &self.shared.state().checkpoint) {
            self.shared.update(|state| {
                if latest.mark().chain.end() == self.saving_to {
                    state.saving = Changes::default();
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

    fn write(&mut self, log: &mut Log) -> Result<()> {
        let mut state = self.shared.state();
        let due = self.checkpoint_is_due(&state);
        if due {
            state = self.shared.update(|state| {
                state.saving = std::mem::take(&mut state.recent);
                state.replay_cost = 0;
                Ok(())
            })?;
        }
        let chain = &state.mark.chain;
        self.write_up_to(chain.end(), log)?;
        self.synced_trim = chain.start();
        if due {
            self.saving_to = chain.end();
            self.index.save(state.saving.clone(), state.mark.clone());
        }
        Ok(())
    }

    /// A backlog is written in steps, and trimmed after each. All at once, it would take the
    /// folder past its bound.
    fn write_up_to(&mut self, end: Slot, log: &mut Log) -> Result<()> {
        let Options { segment_bytes, recent_bytes, .. } = self.shared.options;
        let step_bytes = (segment_bytes as usize / 4).max(WRITE_STEP_BYTES_MIN);
        while let step @ [.., last] =
            &self.shared.entries.run(Slot(log.span().end)..end, step_bytes)?[..]
        {
            self.shared.entries.write_out(log, step, recent_bytes)?;
            if last.tag.slot + 1 < end {
                self.synced_trim = self.synced_trim.max(trim_point(last).unwrap_or_default());
                self.trim(log)?;
            }
        }
        Ok(())
    }

    fn merge_recent(&self) -> Result<()> {
        let Some(merged) = self.shared.state().recent.merge_large() else { return Ok(()) };
        let adopt = |state: &mut State| {
            state.recent.adopt(merged);
            Ok(())
        };
        self.shared.update(adopt).map(drop)
    }

    fn trimmable(&self, state: &State) -> Slot {
        let replay_from = state.checkpoint.mark().chain.end();
        self.synced_trim.min(replay_from).min(self.shared.lowest_pin())
    }

    fn trim(&mut self, log: &mut Log) -> Result<()> {
        let below = self.trimmable(&self.shared.state());
        if below > self.trimmed {
            log.trim(below.0)?;
            (self.trimmed, self.rested) = (below, Duration::ZERO);
        } else if self.ticked && self.rested >= REST_BEFORE_PURGE {
            // At every tick, since one that finds nothing to do may only have lacked room.
            log.purge()?;
        }
        Ok(())
    }

    /// Reads the log round and round, to find rot before a client does.
    fn scrub(&mut self, log: &Log) -> Result<()> {
        if self.scrub_credit_bytes < SCRUB_STEP_BYTES {
            return Ok(());
        }
        self.scrub_credit_bytes -= SCRUB_STEP_BYTES;
        let reader = log.reader();
        let (mut next, end) = (self.scrubbed.max(self.synced_trim).0, reader.span().end);
        for found in reader.scrub(next..end, SCRUB_STEP_BYTES as usize)? {
            match found {
                Found::Intact(number, _) => next = number + 1,
                Found::Damaged(entries) => return Err(segments::Error::Damaged { entries }.into()),
            }
        }
        self.scrubbed = Slot(if next < end { next } else { 0 });
        Ok(())
    }

    fn watch_space(&mut self, log: &Log) -> Result<()> {
        self.ticked = false;
        let options = &self.shared.options;
        // Merging the index takes room for a second copy of it.
        let reserve = options.reserve_bytes + self.shared.state().checkpoint.bytes_on_disk();
        let low = self.disk.free_bytes()? < reserve
            || options.quota_bytes.is_some_and(|quota| log.reader().bytes_on_disk() > quota);
        self.shared.low_on_space.store(low, Ordering::Relaxed);
        Ok(())
    }
}
