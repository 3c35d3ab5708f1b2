//! [`Progress`] watches a node chase the commit point, and guesses when it will arrive.

use std::time::Duration;

use paxos::Slot;

use crate::status::Lag;

/// A node is keeping up if it has what was committed this long ago.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Progress {
    sample: Option<Sample>,
    keeping_up: bool,
    slots_behind: u64,
    /// How fast the gap shrinks, smoothed over a few periods.
    slots_gained_per_second: f64,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    committed: Slot,
    slots_behind: u64,
}

impl Progress {
    pub fn observe(&mut self, position: Slot, committed: Slot, now: Duration) {
        self.slots_behind = committed - position;
        let latest = Sample { at: now, committed, slots_behind: self.slots_behind };
        let sample = *self.sample.get_or_insert(latest);
        self.keeping_up |= position >= sample.committed;
        if now - sample.at >= PERIOD {
            self.keeping_up = position >= sample.committed;
            let gained = sample.slots_behind as f64 - self.slots_behind as f64;
            let rate = gained / (now - sample.at).as_secs_f64();
            self.slots_gained_per_second += (rate - self.slots_gained_per_second) / 3.0;
            self.sample = Some(latest);
        }
    }

    pub fn is_keeping_up(&self) -> bool {
        self.keeping_up
    }

    pub fn lag(&self) -> Lag {
        let gaining = !self.keeping_up && self.slots_gained_per_second > 0.0;
        let seconds = self.slots_behind as f64 / self.slots_gained_per_second;
        Lag { slots: self.slots_behind, seconds_left: gaining.then(|| seconds.ceil() as u64) }
    }
}
