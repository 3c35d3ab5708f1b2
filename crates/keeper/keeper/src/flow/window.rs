//! The [`Window`] holds what the leader has proposed and not yet committed to its [`Budget`]. It is the
//! one way in which a slow disk or link holds up writes. A commit takes as long as a quorum does, so the
//! two slowest acceptors have no say.
//!
//! `window_bytes` and `window_slots` bound memory. A `window_bytes` above the default is taken as the
//! budget, as a socket's buffer is once it has been set.

use std::collections::VecDeque;
use std::time::Duration;

use config::Tuning;
use paxos::Slot;

use super::budget::{Budget, Sample};
use super::own_disk::OwnDisk;
use crate::log::Log;

/// With `shamir`, 50 Mbit/s carry this in a sixth of a second.
pub(crate) const WINDOW_BYTES_MIN: usize = 128 << 10;

/// As one run, the whole budget would be at one disk or link at a time, and leave the others idle.
const RUNS_MIN: usize = 6;

pub(crate) struct Window {
    budget: Budget,
    own_disk: OwnDisk,
    quickest_commit: Duration,
    /// Oldest first.
    runs: VecDeque<Run>,
}

struct Run {
    end: Slot,
    bytes: usize,
    proposed_at: Duration,
    was_alone: bool,
    /// Its own, and all that were uncommitted before it. Or the whole budget, if it filled our disk's part.
    bytes_ahead: usize,
    /// Its own, and all that our disk had yet to sync before it.
    bytes_unsynced: usize,
    synced_at: Option<Duration>,
}

impl Window {
    pub fn new(tuning: &Tuning) -> Self {
        let budget = Budget::new(WINDOW_BYTES_MIN, f64::INFINITY, tuning);
        let own_disk = OwnDisk::new(budget.slack, tuning);
        Self { quickest_commit: budget.horizon(), budget, own_disk, runs: VecDeque::new() }
    }

    pub fn budget_bytes(&self) -> usize {
        self.budget.bytes()
    }

    /// The least time that a run has taken to commit in this term.
    pub fn quickest_commit(&self) -> Duration {
        self.quickest_commit
    }

    /// The slots and the bytes that the next run may have, beside `reply_bytes` that wait to be sent.
    pub fn room(
        &self,
        log: &Log,
        reply_bytes: usize,
        tuning: &Tuning,
        now: Duration,
    ) -> (usize, usize) {
        let slots =
            tuning.window_slots.saturating_sub((log.end() - log.committed().end()) as usize);
        let in_memory = tuning.window_bytes.saturating_sub(log.tail_bytes() + reply_bytes);
        // If the rate has collapsed, no commit has shown that yet.
        let is_overdue = |run: &Run| now - run.proposed_at > self.budget.horizon() * 2;
        let in_time = if tuning.window_bytes > Tuning::default().window_bytes {
            usize::MAX
        } else if self.is_disk_busy(log) {
            0
        } else if self.runs.front().is_some_and(is_overdue) {
            WINDOW_BYTES_MIN.saturating_sub(log.uncommitted_bytes())
        } else {
            self.budget.bytes().saturating_sub(log.uncommitted_bytes()).min(self.run_bytes())
        };
        (slots, in_memory.min(in_time))
    }

    /// The slots up to `end` are about to be appended to `log`.
    pub fn count_run(&mut self, end: Slot, bytes: usize, log: &Log, now: Duration) {
        let (bytes_ahead, was_alone) = (log.uncommitted_bytes() + bytes, self.runs.is_empty());
        let bytes_unsynced = self.unsynced(log).1 + bytes;
        self.runs.push_back(Run {
            end,
            bytes,
            proposed_at: now,
            was_alone,
            bytes_ahead,
            bytes_unsynced,
            synced_at: None,
        });
        // Otherwise the budget could never grow on a disk whose syncs are slow at any size.
        if self.is_disk_busy(log) {
            let run = self.runs.back_mut().expect("one was just pushed");
            run.bytes_ahead = bytes_ahead.max(self.budget.bytes());
        }
    }

    pub fn observe(&mut self, committed: Slot, synced: Slot, now: Duration) {
        let newest = self.runs.iter_mut().rev().take_while(|run| run.synced_at.is_none());
        newest.filter(|run| run.end <= synced).for_each(|run| run.synced_at = Some(now));
        self.budget.fade(self.runs.back().map_or(0, |it| it.bytes_ahead), now);
        while let Some(run) = self.runs.pop_front_if(|run| run.end <= committed) {
            let (took, bytes, was_alone) = (now - run.proposed_at, run.bytes_ahead, run.was_alone);
            self.quickest_commit = self.quickest_commit.min(took);
            let on_disk = run.synced_at.unwrap_or(now) - run.proposed_at;
            self.budget.slack = self.own_disk.observe_sync(on_disk, run.bytes_unsynced);
            self.budget.bytes_per_second_min =
                self.own_disk.observe_commit(bytes as f64 / took.as_secs_f64(), now);
            self.budget.observe(
                Sample { took, queued: Duration::ZERO, bytes, was_alone, shortfall: 1.0 },
                now,
            );
        }
    }

    fn run_bytes(&self) -> usize {
        self.budget.bytes() / RUNS_MIN
    }

    /// A disk syncs all that waits for it at once. That would join the runs again, and our disk and
    /// the acceptors' would work in turns. So it gets one full run to sync, and one to follow.
    fn is_disk_busy(&self, log: &Log) -> bool {
        let (runs, bytes) = self.unsynced(log);
        runs > 1 && bytes >= self.run_bytes() * 3 / 2
    }

    /// How many runs our disk has yet to sync, and their bytes.
    fn unsynced(&self, log: &Log) -> (usize, usize) {
        let unsynced = self.runs.iter().rev().take_while(|run| run.end > log.synced());
        unsynced.fold((0, 0), |(runs, bytes), it| (runs + 1, bytes + it.bytes))
    }
}
