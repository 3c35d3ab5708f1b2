//! The [`Pacer`] decides how much of the oldest entries is to be rewritten, and when.
//!
//! ```text
//! |------------ live ------------|------------- room -------------|- slack -|
//!                                        |               | margin |         |
//!                                      start            aim     limit     bound
//! ```
//!
//! The longer a row is left, the likelier that it dies and costs nothing, so the log should be
//! nearly full. And clients feel every burst, so the pace should be even. From a quarter of the
//! room on, it is the least steady pace that keeps the log under the aim, going by the
//! [`Forecast`]. If that was wrong, the pace climbs through the margin, and at the limit clients wait.

use std::time::{Duration, SystemTime};

use paxos::Slot;

use super::budget::Budget;
use super::forecast::Forecast;
use super::job::Chunk;
use crate::Options;
use crate::totals::Totals;

/// Bytes cleaned per client byte, at most. Even past the limit clients keep a share, which lets
/// the log overshoot by 1/32 of the live bytes at worst.
const PACE_MAX: f64 = 32.0;

/// The least paces. The first holds a log level at twice its live bytes, and the second brings
/// one back under its limit in about a pass.
const PACE_OVER_AIM: f64 = 2.0;
const PACE_OVER_LIMIT: f64 = 4.0;

/// The margin is this part of the room. The climb through it can cross 32/3 margins of rows that
/// were expected to be dead and are not, which is about all the live ones.
const MARGIN_DIVISOR: u64 = 8;

/// Cleaning that is owed piles up to this many jobs, so that a burst after a lull is short.
const OWED_JOBS_MAX: u64 = 16;

/// The ceiling comes down by a byte for so many that are cleaned.
const CLEANED_PER_LOWERING: u64 = 8;

/// A pass that was asked for trims about this often, at least. One segment of headers may stand for
/// 500 MB of values, and the operator would see no progress for all of those.
const PASS_STEPS: u64 = 20;

/// Garbage is much beyond this part of the live bytes. A pass then rewrites at most four bytes for one.
const MUCH_GARBAGE_DIVISOR: u64 = 4;

/// A log counts as at least this large when a pass for space is weighed.
const SMALL_LOG_BYTES: u64 = 1 << 20;

pub(crate) struct Pacer {
    options: Options,
    forecast: Forecast,
    /// Every row of the slots below this has died or been rewritten.
    cursor: Slot,
    /// The size of the entries between the trim point and the cursor.
    cleaned_bytes: u64,
    /// How much should be cleaned to keep pace. Inserts, or a large entry, can overdraw it.
    owed_bytes: i64,
    /// That is owed only on the slots below this.
    wanted_below: Slot,
    /// The limit that clients are held to. Deletes can drop the true one far below the log's size,
    /// and stopping clients would win no space back, so this follows as cleaning goes on.
    ceiling: u64,
    /// The part of the live bytes that earns the log no room.
    history_bytes: u64,
    last_run: Option<SystemTime>,
    /// While space is low: the slot at which the present pass over the log ends.
    squeeze_to: Slot,
    /// The log's size when that pass began, and how much has been cleaned since.
    squeeze_bytes: u64,
    squeezed_bytes: u64,
    /// That pass rests while no disk is low. Were it to end, it would not begin again for the
    /// garbage that it had yet to reach.
    is_tight: bool,
    /// The same for a pass that was asked for.
    pass_to: Slot,
    /// Where that pass next moves the trim point, by which its progress is told.
    pass_step_to: Slot,
    /// Garbage that clients made since that pass began. Rewriting leaves a little of its own,
    /// and must not chase it round the log for ever.
    fresh_garbage_bytes: u64,
}

/// One run of clients' commands.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub now: SystemTime,
    pub commands: usize,
    pub before: Totals,
    pub after: Totals,
    /// How many of the live bytes are history.
    pub history_bytes: u64,
    /// Whether any node is low on space.
    pub is_tight: bool,
    /// Whether that rests on more than the word of acceptors that may lie.
    pub pauses_redeal: bool,
    /// See [`Reader::lacks_room_for_values`](crate::Reader::lacks_room_for_values).
    pub lacks_room_for_values: bool,
    /// Whether puts were refused, and no client would have to wait for a pass.
    pub is_room_wanted: bool,
}

impl Pacer {
    pub fn new(options: Options, totals: Totals) -> Self {
        let garbage_bytes = totals.log_bytes.saturating_sub(totals.live_bytes);
        Self {
            options,
            forecast: Forecast::new(totals.log_bytes, garbage_bytes),
            cursor: totals.trim,
            cleaned_bytes: 0,
            owed_bytes: 0,
            wanted_below: Slot::LIMIT,
            ceiling: 0,
            history_bytes: 0,
            last_run: None,
            squeeze_to: Slot(0),
            squeeze_bytes: 0,
            squeezed_bytes: 0,
            is_tight: false,
            pass_to: Slot(0),
            pass_step_to: Slot(0),
            fresh_garbage_bytes: garbage_bytes,
        }
    }

    /// Counts the time that has passed, and what clients did to the totals in it.
    pub fn count(&mut self, Run { now, before, after, history_bytes, .. }: Run) {
        self.pass_to = after.pass().map_or(Slot(0), |_| after.lap.end);
        let step = after.pass().map_or(0, |pass| pass.slots_total / PASS_STEPS);
        self.pass_step_to = self.pass_to.min(after.trim + step);
        // A longer history is kept for its own sake, and deserves room like any record.
        self.history_bytes = history_bytes.min(self.options.log_bytes_floor / 14);
        let written = after.log_bytes - before.log_bytes;
        let garbage = (written + before.live_bytes).saturating_sub(after.live_bytes);
        self.fresh_garbage_bytes += garbage;
        let elapsed = self.last_run.replace(now).and_then(|last| now.duration_since(last).ok());

        let (log_bytes, limit) = (self.log_bytes(after), self.limit(after));
        let room = limit - after.live_bytes;
        let is_over_aim = log_bytes + room / MARGIN_DIVISOR > limit;
        self.ceiling = if is_over_aim { self.ceiling.max(limit) } else { limit };
        self.forecast.append(written, garbage, limit);

        let elapsed = elapsed.unwrap_or_default();
        // Beyond its end, a pass for space would only find what it wrote itself.
        let is_for_space = self.is_squeezing() && !is_over_aim;
        self.wanted_below =
            if is_for_space { self.squeeze_to.max(self.pass_to) } else { Slot::LIMIT };
        self.owed_bytes = if is_over_aim || self.is_squeezing() {
            let rate = self.options.idle_cleaning_bytes_per_second;
            let least = if log_bytes > limit { PACE_OVER_LIMIT } else { PACE_OVER_AIM };
            self.owed_in_haste(after, rate, elapsed, self.pace(after).max(least) * written as f64)
        } else if self.cursor < self.pass_to {
            let rate =
                self.options.redeal_pace.bytes_per_second(after.value_bytes + after.log_bytes);
            self.owed_in_haste(after, rate, elapsed, self.pace(after) * written as f64)
        } else if self.garbage_bytes(after) > room / 4 {
            // An insert moves the aim away by about as much as an overwrite nears it.
            let inserted = after.value_bytes as f64 - before.value_bytes as f64;
            let neared =
                2.0 * garbage as f64 - written as f64 - inserted * self.budget(after).header_part;
            let owed = self.owed_bytes.saturating_add((self.pace(after) * neared) as i64);
            owed.clamp(-self.owed_max(), self.owed_max())
        } else {
            0
        };
    }

    /// Begins, goes on with or ends a pass that ignores the aim. `end` is the log's end.
    pub fn squeeze(&mut self, run: Run, totals: Totals, end: Slot) {
        // Less than this would not free a file, or else a good part of a log that is smaller than one.
        let worthwhile =
            self.options.segment_bytes.min(self.log_bytes(totals).max(SMALL_LOG_BYTES) / 2);
        let fresh_bytes_min = if run.is_room_wanted { worthwhile / 4 } else { worthwhile };
        self.is_tight = run.is_tight;
        if self.garbage_bytes(totals) < worthwhile / 4 {
            self.squeeze_to = Slot(0);
        } else if run.is_tight
            && !self.is_squeezing()
            && self.fresh_garbage_bytes >= fresh_bytes_min
        {
            (self.squeeze_to, self.fresh_garbage_bytes) = (end, 0);
            (self.squeeze_bytes, self.squeezed_bytes) = (self.log_bytes(totals), 0);
        }
    }

    pub fn cursor(&self) -> Slot {
        self.cursor
    }

    pub fn wanted_below(&self) -> Slot {
        self.wanted_below
    }

    pub fn owed_bytes(&self) -> u64 {
        self.owed_bytes.max(0) as u64
    }

    pub fn clients_must_wait(&self, totals: Totals) -> bool {
        self.log_bytes(totals) >= self.ceiling && self.owed_bytes > self.owed_max()
    }

    /// Whether clients would soon have to wait, unless the pass speeds up.
    pub fn is_near_limit(&self, totals: Totals) -> bool {
        self.log_bytes(totals) + self.margin(totals) / 2 > self.ceiling
    }

    pub fn has_much_garbage(&self, totals: Totals) -> bool {
        self.garbage_bytes(totals) > totals.live_bytes / MUCH_GARBAGE_DIVISOR
    }

    pub fn budget(&self, totals: Totals) -> Budget {
        Budget::new(&self.options, totals, self.history_bytes)
    }

    /// Moves past a chunk. Returns a new trim point, and the bytes that it drops, about once per
    /// segment: each costs every acceptor a write to its hard state.
    pub fn advance(&mut self, chunk: &Chunk) -> Option<(Slot, u64)> {
        assert_eq!(chunk.slots.start, self.cursor, "a chunk was skipped");
        self.cursor = chunk.slots.end;
        self.cleaned_bytes += chunk.bytes;
        self.squeezed_bytes += chunk.bytes;
        self.owed_bytes -= chunk.bytes as i64;
        self.ceiling = self.ceiling.saturating_sub(chunk.bytes / CLEANED_PER_LOWERING);
        self.forecast.drop_oldest(chunk.bytes);
        let ends_step = chunk.slots.start < self.pass_to && self.pass_step_to <= self.cursor;
        // What is cleaned and not trimmed, the next leader would take for garbage and go over again.
        let ends_squeeze = chunk.slots.start < self.squeeze_to && self.squeeze_to <= self.cursor;
        (self.cleaned_bytes >= self.options.segment_bytes || ends_step || ends_squeeze)
            .then(|| (self.cursor, std::mem::take(&mut self.cleaned_bytes)))
    }

    /// Counts what the survivors of a chunk added to the log.
    pub fn count_rewritten(&mut self, bytes: u64, totals: Totals) {
        let limit = self.limit(totals);
        self.ceiling = self.ceiling.max(limit);
        self.forecast.append(bytes, 0, limit);
    }

    /// For a pass that goes on without clients too, at `rate` bytes a second on top of their pace.
    fn owed_in_haste(&self, totals: Totals, rate: u64, elapsed: Duration, for_clients: f64) -> i64 {
        let (most, log_bytes) = (self.owed_max(), self.log_bytes(totals));
        let for_time = rate as f64 * elapsed.as_secs_f64();
        let topped_up = self.owed_bytes.saturating_add(for_time as i64).min(most);
        if log_bytes < self.ceiling {
            return (topped_up + for_clients as i64).min(most);
        }
        // A second pass would find no more garbage, and clients would wait for it in vain.
        let one_pass = (log_bytes as i64).max(most);
        (self.owed_bytes.max(topped_up) + for_clients as i64).min(one_pass)
    }

    /// In bytes cleaned per client byte.
    fn pace(&self, totals: Totals) -> f64 {
        let margin = self.margin(totals).max(1);
        let (log_bytes, aim) = (self.log_bytes(totals), self.ceiling.saturating_sub(margin));
        let steady = self.forecast.pace(aim.saturating_sub(log_bytes), self.garbage_bytes(totals));
        let margin_used = log_bytes.saturating_sub(aim) as f64 / margin as f64;
        (steady + PACE_MAX * margin_used.powi(2)).min(PACE_MAX)
    }

    fn margin(&self, totals: Totals) -> u64 {
        self.ceiling.saturating_sub(totals.live_bytes) / MARGIN_DIVISOR
    }

    /// Where the pass that low space began is to end, and the part that is done, if one is under way.
    pub fn squeeze_progress(&self) -> Option<(Slot, f64)> {
        let done = self.squeezed_bytes as f64 / self.squeeze_bytes.max(1) as f64;
        self.is_squeezing().then_some((self.squeeze_to, done.min(1.0)))
    }

    fn is_squeezing(&self) -> bool {
        self.is_tight && self.cursor < self.squeeze_to
    }

    fn owed_max(&self) -> i64 {
        (OWED_JOBS_MAX * self.options.gc_job_bytes as u64) as i64
    }

    fn log_bytes(&self, totals: Totals) -> u64 {
        totals.log_bytes.saturating_sub(self.cleaned_bytes)
    }

    fn garbage_bytes(&self, totals: Totals) -> u64 {
        self.log_bytes(totals).saturating_sub(totals.live_bytes)
    }

    fn limit(&self, totals: Totals) -> u64 {
        self.budget(totals).log_bytes_max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(before: Totals, after: Totals) -> Run {
        let now = SystemTime::UNIX_EPOCH;
        Run {
            now,
            commands: 0,
            before,
            after,
            history_bytes: 0,
            is_tight: false,
            pauses_redeal: false,
            lacks_room_for_values: false,
            is_room_wanted: false,
        }
    }

    /// DK2.
    #[test]
    fn a_low_disk_has_a_log_cleaned_that_is_smaller_than_a_segment() {
        let totals = Totals { log_bytes: 1 << 20, ..Totals::default() };
        let options = Options::new(Default::default(), Default::default(), &Default::default());
        let mut pacer = Pacer::new(options, totals);
        pacer.squeeze(Run { is_tight: true, ..run(totals, totals) }, totals, Slot(100));
        assert!(pacer.is_squeezing());
    }

    #[test]
    fn clients_never_wait_for_more_than_one_pass_over_the_log() {
        let tuning =
            config::Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Default::default() };
        let before = Totals { log_bytes: 2_000, live_bytes: 1_000, ..Totals::default() };
        let after = Totals { log_bytes: 100_000, ..before };
        let options = Options::new(Default::default(), Default::default(), &tuning);
        let mut gc_pacer = Pacer::new(options, before);
        gc_pacer.count(run(before, after));
        assert!(gc_pacer.clients_must_wait(after));
        assert!(gc_pacer.owed_bytes() <= after.log_bytes);
    }
}
