//! The [`Cleaner`] decides when the oldest entries are rewritten, and how fast.
//!
//! ```text
//! |------------ live ------------|------- 3/4 of the room -------|--------|- slack -|
//!                                                            threshold  limit    bound
//! ```
//!
//! The log is let grow to the threshold: the longer a row is left, the likelier that it dies and
//! costs nothing. Above it, the pace assumes the worst, a hot few over a cold many, where all live
//! bytes must be rewritten before any garbage is reached, and before the limit is.
//!
//! That worst case follows every bulk load, and meeting it at the threshold would swamp clients.
//! So cleaning begins at a quarter of the room, at a pace just too slow to stop the log growing.
//! That costs nothing in the long run, and spreads the cold rows out among the garbage to come.

use std::sync::Arc;
use std::time::SystemTime;

use paxos::Slot;

use crate::batch::Totals;
use crate::{Chore, Options, Reader, Slice};

/// Bytes cleaned per client byte, at most. Even far past the limit, as after deleting most rows,
/// clients keep a share; it lets the log overshoot by 1/16 of the live bytes at worst.
const PACE_MAX: f64 = 16.0;

/// Cleaning that is owed piles up to this many chores, so that a burst after a lull is short.
const OWED_CHORES_MAX: u64 = 16;

/// How many times its usual size a chore has at the limit.
const CHORE_GROWTH: f64 = 4.0;

/// The pace below the threshold, over the share of a log at the threshold that is alive. Uniform
/// overwrites are the easiest load, and holding their log level takes 2.47 or more.
const EARLY_PACE_PER_DENSITY: f64 = 2.4;

pub(crate) struct Cleaner {
    options: Options,
    /// Every row of the slots below this has died or been rewritten.
    cursor: Slot,
    /// The size of the entries between the trim point and the cursor.
    cleaned_bytes: u64,
    /// How much the chores should read to keep pace.
    owed_bytes: u64,
    /// How much they may read below the threshold. A large entry can overdraw it.
    early_bytes: i64,
    /// The part of the live bytes that earns the log no room.
    history_bytes: u64,
    last_run: Option<SystemTime>,
    /// While space is low: the slot at which the present pass over the log ends.
    squeeze_to: Slot,
    /// Garbage that clients made since that pass began. Rewriting leaves a little of its own,
    /// and must not chase it round the log for ever.
    fresh_garbage_bytes: u64,
    ticket: Arc<()>,
}

impl Cleaner {
    pub fn new(options: Options, totals: Totals) -> Self {
        Self {
            options,
            cursor: totals.trim,
            cleaned_bytes: 0,
            owed_bytes: 0,
            early_bytes: 0,
            history_bytes: 0,
            last_run: None,
            squeeze_to: Slot(0),
            fresh_garbage_bytes: totals.log_bytes.saturating_sub(totals.live_bytes),
            ticket: Arc::new(()),
        }
    }

    /// Counts the time that has passed, and what clients did to the totals in it.
    pub fn count(&mut self, now: SystemTime, before: Totals, after: Totals, history_bytes: u64) {
        // A longer history is kept for its own sake, and deserves room like any record.
        self.history_bytes = history_bytes.min(self.options.log_bytes_floor / 14);
        let written = after.log_bytes - before.log_bytes;
        let garbage = (written + before.live_bytes).saturating_sub(after.live_bytes);
        self.fresh_garbage_bytes += garbage;

        let density =
            after.live_bytes as f64 / (after.live_bytes + self.room(after) / 4 * 3) as f64;
        // A load that is mostly inserts moves the threshold away faster than it nears it.
        let earned = EARLY_PACE_PER_DENSITY * density * (2.0 * garbage as f64 - written as f64);
        self.earn_early(earned as i64);

        let elapsed = self.last_run.replace(now).and_then(|last| now.duration_since(last).ok());
        let for_time = self.options.idle_cleaning_bytes_per_second as f64
            * elapsed.unwrap_or_default().as_secs_f64();
        let room_left = self.limit(after).saturating_sub(self.log_bytes(after));
        let pace = (after.live_bytes as f64 / room_left.max(1) as f64).clamp(2.0, PACE_MAX);
        let for_clients = (pace * written as f64) as u64;

        let topped_up = self.owed_bytes.saturating_add(for_time as u64).min(self.owed_max());
        self.owed_bytes = if room_left == 0 {
            // A second pass would find no more garbage, and clients would wait for it in vain.
            let one_pass = self.log_bytes(after).max(self.owed_max());
            (self.owed_bytes.max(topped_up) + for_clients).min(one_pass)
        } else {
            (topped_up + for_clients).min(self.owed_max())
        };
    }

    /// Begins, goes on with or ends a pass that ignores the threshold. `end` is the log's end.
    pub fn squeeze(&mut self, low_on_space: bool, totals: Totals, end: Slot) {
        // Less than this would not free a file.
        let worthwhile = self.options.segment_bytes;
        if !low_on_space || self.garbage_bytes(totals) < worthwhile / 4 {
            self.squeeze_to = Slot(0);
        } else if !self.is_squeezing() && self.fresh_garbage_bytes >= worthwhile {
            (self.squeeze_to, self.fresh_garbage_bytes) = (end, 0);
        }
    }

    pub fn next_chore(&self, reader: &Reader, totals: Totals) -> Option<Chore> {
        let busy = Arc::strong_count(&self.ticket) > 1;
        self.chore(self.cursor, 0, reader, totals).filter(|_| !busy)
    }

    pub fn chore_after(&self, slice: &Slice, reader: &Reader, totals: Totals) -> Option<Chore> {
        self.chore(slice.slots.end, slice.bytes, reader, totals)
    }

    pub fn clients_must_wait(&self, totals: Totals) -> bool {
        self.log_bytes(totals) >= self.limit(totals) && self.owed_bytes > self.owed_max()
    }

    pub fn expects(&self, slice: &Slice) -> bool {
        slice.slots.start == self.cursor
    }

    /// Moves past a slice whose rows were rewritten. Returns a new trim point, and the bytes
    /// that it drops, about once per segment: each costs every acceptor a write to its ledger.
    pub fn advance(&mut self, slice: &Slice) -> Option<(Slot, u64)> {
        self.cursor = slice.slots.end;
        self.cleaned_bytes += slice.bytes;
        self.owed_bytes = self.owed_bytes.saturating_sub(slice.bytes);
        self.earn_early(-(slice.bytes as i64));
        (self.cleaned_bytes >= self.options.segment_bytes)
            .then(|| (self.cursor, std::mem::take(&mut self.cleaned_bytes)))
    }

    /// `underway_bytes` have been read, but not yet taken off what is owed.
    fn chore(
        &self,
        from: Slot,
        underway_bytes: u64,
        reader: &Reader,
        totals: Totals,
    ) -> Option<Chore> {
        let (garbage, room) = (self.garbage_bytes(totals), self.room(totals));
        let allowed_bytes = if from < self.squeeze_to || garbage > room / 4 * 3 {
            self.owed_bytes
        } else if garbage > room / 4 {
            self.early_bytes.max(0) as u64
        } else {
            0
        };
        // Small chores keep clients' latency down, but each takes a turn of the executor. If they
        // cannot keep up and the log nears its limit, they grow.
        let pressure = (garbage as f64 / room.max(1) as f64 - 0.75).clamp(0.0, 0.25) * 4.0;
        let bytes_max = self.options.chore_bytes as f64 * (1.0 + pressure * (CHORE_GROWTH - 1.0));
        let is_due = allowed_bytes >= underway_bytes + self.options.chore_bytes as u64;
        (is_due && from < reader.applied()).then(|| Chore {
            reader: reader.clone(),
            pin: reader.snapshot(),
            from,
            bytes_max: bytes_max as usize,
            ticket: self.ticket.clone(),
        })
    }

    fn earn_early(&mut self, bytes: i64) {
        let most = self.owed_max() as i64 / 4;
        self.early_bytes = (self.early_bytes + bytes).clamp(-most, most);
    }

    fn is_squeezing(&self) -> bool {
        self.cursor < self.squeeze_to
    }

    fn owed_max(&self) -> u64 {
        OWED_CHORES_MAX * self.options.chore_bytes as u64
    }

    fn log_bytes(&self, totals: Totals) -> u64 {
        totals.log_bytes.saturating_sub(self.cleaned_bytes)
    }

    fn garbage_bytes(&self, totals: Totals) -> u64 {
        self.log_bytes(totals).saturating_sub(totals.live_bytes)
    }

    fn room(&self, totals: Totals) -> u64 {
        self.limit(totals) - totals.live_bytes
    }

    /// The slack under the bound is a twentieth, for the index and for overshoot, and three
    /// segments: one cleaned but not trimmed, one trimmed in part, and one for disks that lag.
    fn limit(&self, totals: Totals) -> u64 {
        let Options { log_bytes_floor, log_to_live_ratio, segment_bytes, .. } = self.options;
        let live = totals.live_bytes;
        let records = live.saturating_sub(self.history_bytes);
        let bound = log_bytes_floor.max((records as f64 * log_to_live_ratio) as u64);
        // Whatever the options say, leave room enough for cleaning to come to an end.
        let least = live + live / 4 + segment_bytes;
        (bound - bound / 20).saturating_sub(3 * segment_bytes).max(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_never_wait_for_more_than_one_pass_over_the_log() {
        let tuning =
            config::Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Default::default() };
        let before = Totals { trim: Slot(0), log_bytes: 2_000, live_bytes: 1_000 };
        let after = Totals { log_bytes: 100_000, ..before };
        let options = Options::new(Default::default(), Default::default(), &tuning);
        let mut cleaner = Cleaner::new(options, before);
        cleaner.count(SystemTime::UNIX_EPOCH, before, after, 0);
        assert!(cleaner.clients_must_wait(after));
        assert!(cleaner.owed_bytes <= after.log_bytes);
    }
}
