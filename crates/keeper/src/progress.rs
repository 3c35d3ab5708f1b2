//! [`Progress`] watches a node chase the commit point, and guesses when it will arrive.

use std::time::Duration;

use paxos::Slot;

use crate::status::Lag;

/// A node is keeping up if it has what was committed this long ago.
const PERIOD: Duration = Duration::from_millis(500);

/// A node that takes longer than this to reach a commit point would hold up its readers.
const DELAY_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Progress {
    sample: Option<Sample>,
    keeping_up: bool,
    /// A commit point that the node has yet to reach, and when that was set.
    goal: (Slot, Duration),
    is_delayed: bool,
    slots_behind: u64,
    /// How fast the gap shrinks, smoothed over a few periods.
    slots_gained_per_second: f64,
    /// How fast the node itself moved in the last period.
    slots_per_second: Option<f64>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    position: Slot,
    committed: Slot,
    slots_behind: u64,
}

impl Progress {
    pub fn observe(&mut self, position: Slot, committed: Slot, now: Duration) {
        self.slots_behind = committed - position;
        let is_late = now - self.goal.1 > DELAY_MAX;
        self.is_delayed =
            position < committed && (is_late || self.is_delayed && position < self.goal.0);
        if position >= self.goal.0 {
            self.goal = (committed, now);
        }
        let latest = Sample { at: now, position, committed, slots_behind: self.slots_behind };
        let sample = *self.sample.get_or_insert(latest);
        self.keeping_up |= position >= sample.committed;
        if now - sample.at >= PERIOD {
            self.keeping_up = position >= sample.committed;
            let gained = sample.slots_behind as f64 - self.slots_behind as f64;
            let seconds = (now - sample.at).as_secs_f64();
            self.slots_gained_per_second += (gained / seconds - self.slots_gained_per_second) / 3.0;
            self.slots_per_second = Some((position - sample.position) as f64 / seconds);
            self.sample = Some(latest);
        }
    }

    pub fn is_keeping_up(&self) -> bool {
        self.keeping_up
    }

    /// A finer and quicker test than [`Progress::is_keeping_up`], which can be a second out of date.
    pub fn is_delayed(&self) -> bool {
        self.is_delayed
    }

    /// Whether the node is too far behind to get to the present commit point within `time`.
    pub fn needs_longer_than(&self, time: Duration) -> bool {
        let reach = self.slots_per_second.map(|speed| speed * time.as_secs_f64());
        !self.keeping_up && reach.is_some_and(|slots| slots < self.slots_behind as f64)
    }

    /// Nobody feeds it just now, so the time until the next observation says nothing about its speed.
    pub fn pause(&mut self) {
        self.sample = None;
    }

    pub fn lag(&self) -> Lag {
        let gaining = !self.keeping_up && self.slots_gained_per_second > 0.0;
        let seconds = self.slots_behind as f64 / self.slots_gained_per_second;
        Lag { slots: self.slots_behind, seconds_left: gaining.then(|| seconds.ceil() as u64) }
    }
}
