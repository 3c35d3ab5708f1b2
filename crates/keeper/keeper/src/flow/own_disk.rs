//! What the window allows for the leader's [`OwnDisk`], if that is slow.
//!
//! Each sync rewrites a few pages, and leaves the disk idle until a thread has woken. Only large runs
//! make up for that, and a budget that followed the quickest commit alone could stay small for good:
//! small runs commit quickly.

use std::collections::VecDeque;
use std::time::Duration;

use config::Tuning;

/// The budget has room for this much beyond the quickest commit: 50 to 833 ms of work by default.
const QUEUED_BYTES: f64 = (1 << 20) as f64;
/// A small sync says little of the disk's rate, so its time counts no more often than this.
const SYNCS_MAX: f64 = 4.0;

pub(super) struct OwnDisk {
    /// Smoothed over about eight runs.
    slack: Duration,
    slack_min: Duration,
    slack_max: Duration,
    /// When recent runs committed, and the bytes a second that each showed.
    rates: VecDeque<(Duration, f64)>,
}

impl OwnDisk {
    pub fn new(slack_min: Duration, tuning: &Tuning) -> Self {
        let slack_max = tuning.request_timeout / 6;
        Self { slack: slack_min, slack_min, slack_max, rates: VecDeque::new() }
    }

    /// The disk `took` this long over so many `bytes`. Returns the budget's slack.
    pub fn observe_sync(&mut self, took: Duration, bytes: usize) -> Duration {
        let wanted = took.mul_f64((QUEUED_BYTES / bytes as f64).min(SYNCS_MAX));
        self.slack = (self.slack * 7 + wanted.clamp(self.slack_min, self.slack_max)) / 8;
        self.slack
    }

    /// Returns the best recent rate, since a run that just misses a long sync shows half the true one.
    /// On a fast disk only the latest counts.
    pub fn observe_commit(&mut self, bytes_per_second: f64, now: Duration) -> f64 {
        let memory = self.slack - self.slack_min;
        while self.rates.pop_front_if(|it| now - it.0 >= memory).is_some() {}
        self.rates.push_back((now, bytes_per_second));
        self.rates.iter().map(|it| it.1).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn after_syncs(count: usize, millis: u32, kibibytes: usize) -> OwnDisk {
        let mut disk = OwnDisk::new(50 * MS, &Tuning::default());
        (0..count).for_each(|_| _ = disk.observe_sync(millis * MS, kibibytes << 10));
        disk
    }

    #[test]
    fn only_a_disk_that_stays_slow_gets_a_long_queue() {
        let slack = |(count, millis, size)| after_syncs(count, millis, size).slack.as_millis();
        let syncs = [(99, 5, 8), (99, 100, 4096), (1, 3000, 8), (99, 250, 250)];
        assert_eq!(syncs.map(slack), [50, 50, 147, 833]);
    }

    #[test]
    fn only_on_a_slow_disk_is_a_better_rate_remembered_and_not_for_long() {
        let best = |mut disk: OwnDisk| {
            [(8.0, 0), (4.0, 1), (3.0, 1000)].map(|(rate, at)| disk.observe_commit(rate, at * MS))
        };
        assert_eq!(best(after_syncs(99, 5, 8)), [8.0, 4.0, 3.0]);
        assert_eq!(best(after_syncs(99, 250, 250)), [8.0, 8.0, 3.0]);
    }
}
