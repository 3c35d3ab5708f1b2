//! [`Progress`] watches a node chase the commit point, and guesses when it will arrive.
//! A [`Backlog`] does the same for old values, which are spread over slots too unevenly to go by those.

use std::time::Duration;

use paxos::Slot;

use crate::status::Lag;

/// A node is keeping up if it has what was committed this long ago.
const PERIOD: Duration = Duration::from_millis(500);

/// A node that takes longer than this to reach a commit point would hold up its readers.
const DELAY_MAX: Duration = Duration::from_millis(100);

/// A month. A longer guess only means that a smoothed pace has not quite fallen to nothing.
const SECONDS_LEFT_MAX: f64 = 30.0 * 86_400.0;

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
    /// The commit point when a leader was last heard.
    last_led: Slot,
    observed_at: Duration,
}

#[derive(Default)]
pub(crate) struct Backlog {
    values: u64,
    values_at_worst: u64,
    sample: Option<(Duration, u64)>,
    values_per_second: Option<f64>,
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
        self.last_led = committed;
        self.measure(position, committed, now);
    }

    /// While the log stands still nobody feeds the node, so that time says nothing about its speed.
    /// If the log has grown, there is a leader after all, which the node does not hear.
    pub fn observe_without_leader(&mut self, position: Slot, committed: Slot, now: Duration) {
        if committed > self.last_led {
            return self.measure(position, committed, now);
        }
        let unfed = now - std::mem::replace(&mut self.observed_at, now);
        self.sample.iter_mut().for_each(|sample| sample.at += unfed);
    }

    fn measure(&mut self, position: Slot, committed: Slot, now: Duration) {
        (self.slots_behind, self.observed_at) = (committed - position, now);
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

    pub fn lag(&self) -> Lag {
        let gaining = !self.keeping_up && self.slots_gained_per_second > 0.0;
        let seconds = self.slots_behind as f64 / self.slots_gained_per_second;
        let seconds_left = (gaining && seconds < SECONDS_LEFT_MAX).then(|| seconds.ceil() as u64);
        Lag { slots: self.slots_behind, seconds_left, ..Lag::default() }
    }
}

impl Backlog {
    /// `values` is how many the node lacks now.
    pub fn observe(&mut self, values: u64, now: Duration) {
        if values == 0 {
            return *self = Self::default();
        }
        (self.values, self.values_at_worst) = (values, self.values_at_worst.max(values));
        let (at, before) = *self.sample.get_or_insert((now, values));
        if now - at >= PERIOD {
            // A rise is news of more that is missing, and the first gain is a burst that was not paced.
            if let Some(gained) =
                before.checked_sub(values).filter(|_| before < self.values_at_worst)
            {
                let pace = gained as f64 / (now - at).as_secs_f64();
                let smoothed = self.values_per_second.map_or(pace, |old| old + (pace - old) / 8.0);
                self.values_per_second = Some(smoothed).filter(|&it| it > 0.0);
            }
            self.sample = Some((now, values));
        }
    }

    /// Whether another observation would change the guess.
    pub fn is_stale(&self, now: Duration) -> bool {
        self.sample.is_none_or(|(at, _)| now - at >= PERIOD)
    }

    pub fn add_to(&self, lag: Lag) -> Lag {
        let Self { values, values_at_worst, values_per_second, .. } = *self;
        if values == 0 {
            return lag;
        }
        let seconds = values_per_second.map(|pace| (values as f64 / pace).ceil());
        let seconds_left = seconds.filter(|&it| it < SECONDS_LEFT_MAX).map(|it| it as u64);
        Lag { values, values_at_worst, seconds_left, ..lag }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_hears_its_leader_only_now_and_then_knows_that_it_is_behind() {
        let is_keeping_up = |is_led: fn(u32) -> bool, committed: fn(u32) -> u64| {
            let mut progress = Progress::default();
            for step in 0..30 {
                let observe =
                    if is_led(step) { Progress::observe } else { Progress::observe_without_leader };
                observe(&mut progress, Slot(0), Slot(committed(step)), PERIOD / 5 * step);
            }
            progress.is_keeping_up()
        };
        assert!(!is_keeping_up(|step| step % 2 == 0, u64::from));
        assert!(!is_keeping_up(|step| step == 0, u64::from));
        assert!(is_keeping_up(|step| step < 2, |step| step.min(1).into()), "the leader has died");
    }

    #[test]
    fn an_election_does_not_make_a_node_seem_slow() {
        let mut progress = Progress::default();
        progress.observe(Slot(0), Slot(0), Duration::ZERO);
        progress.observe(Slot(9), Slot(10), PERIOD);
        progress.observe_without_leader(Slot(9), Slot(10), PERIOD * 3);
        progress.observe(Slot(9), Slot(11), PERIOD * 3);
        assert!(progress.is_keeping_up());
    }

    #[test]
    fn the_time_for_a_backlog_goes_by_the_steady_pace_and_not_the_first_burst() {
        let mut backlog = Backlog::default();
        for (period, values) in (0..).zip([8000, 3500, 3250, 3000]) {
            backlog.observe(values, PERIOD * period);
        }
        let Lag { values, values_at_worst, seconds_left, .. } = backlog.add_to(Lag::default());
        assert_eq!((values, values_at_worst, seconds_left), (3000, 8000, Some(6)));
    }
}
