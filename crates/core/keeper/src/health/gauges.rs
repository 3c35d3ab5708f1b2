//! Small measures over time, sampled once a heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::Slot;

/// A delay, averaged over about the last four samples.
#[derive(Clone, Copy, Default)]
pub(super) struct Smoothed(pub Duration);

/// A delay, averaged over a window of time.
#[derive(Default)]
pub(super) struct Mean {
    samples: VecDeque<(Duration, Duration)>,
}

/// A leaky bucket: it fills while a condition holds, and drains as fast while it does not.
#[derive(Default)]
pub(super) struct Persistence {
    level: Duration,
    is_full: bool,
}

/// How fast a count of bytes has risen lately.
#[derive(Default)]
pub(super) struct Rate {
    samples: VecDeque<(Duration, u64)>,
}

impl Smoothed {
    pub fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 3 + sample) / 4;
    }
}

impl Mean {
    pub fn add(&mut self, sample: Duration, window: Duration, now: Duration) -> Duration {
        while self.samples.pop_front_if(|(at, _)| now - *at > window).is_some() {}
        self.samples.push_back((now, sample));
        self.samples.iter().map(|it| it.1).sum::<Duration>() / self.samples.len() as u32
    }
}

impl Persistence {
    /// True from when the bucket is full until it is half empty.
    pub fn add(&mut self, holds: bool, elapsed: Duration, size: Duration) -> bool {
        self.level = if holds {
            (self.level + elapsed).min(size)
        } else {
            self.level.saturating_sub(elapsed)
        };
        self.is_full = self.level == size || self.is_full && self.level > size / 2;
        self.is_full
    }

    pub fn is_empty(&self) -> bool {
        self.level.is_zero()
    }
}

impl Rate {
    pub fn add(&mut self, bytes: u64, window: Duration, now: Duration) {
        while self.samples.pop_front_if(|(at, _)| now - *at > window).is_some() {}
        self.samples.push_back((now, bytes));
    }

    /// Counts at least `bytes_min` for the window: work that is under way shows only when it ends.
    pub fn bytes_per_second(&self, bytes_min: u64) -> u64 {
        let ends = self.samples.front().zip(self.samples.back());
        let Some((first, last)) = ends.filter(|(first, last)| last.0 > first.0) else { return 0 };
        let bytes = last.1.saturating_sub(first.1).max(bytes_min);
        (bytes as f64 / (last.0 - first.0).as_secs_f64()) as u64
    }
}

/// How long the oldest of what was appended has waited to pass some point, such as a sync.
#[derive(Default)]
pub(super) struct Backlog {
    /// The end of the log at each sample that is not through yet.
    ends: VecDeque<(Duration, Slot)>,
}

impl Backlog {
    /// Older samples are not kept apart, since no rule tells one long wait from a longer.
    const SAMPLES_MAX: usize = 1024;

    pub fn age(&mut self, through: Slot, end: Slot, now: Duration) -> Duration {
        if self.ends.len() < Self::SAMPLES_MAX {
            self.ends.push_back((now, end));
        }
        while self.ends.pop_front_if(|(_, then)| (*then).min(end) <= through).is_some() {}
        self.ends.front().map_or(Duration::ZERO, |(at, _)| now - *at)
    }
}
