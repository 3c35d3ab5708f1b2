//! [`Health`] records how long work waits for each keeper's thread, and compares the keepers.
//!
//! A keeper sets itself deadlines at even steps, and notes how late it gets to each. A deadline is met
//! like any request that arrives then, so the mean is the delay that its stalls add to real work. A stall
//! counts for as long as it lasts: a keeper that stands still for 30 ms in every 40 adds 10 ms.
//! Keepers tell each other their [`Delay`], and judge only by comparison. So when all are slow, none is.
//! See `journal/health-of-keepers.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use paxos::KeeperId;

use super::limits::Limits;
use super::order::SLOWER_RATIO;
use crate::messages::Delay;

/// Between two deadlines, in ticks. The golden ratio falls in step with no period of stalls for long.
const STEP_TICKS: f64 = 0.618;
/// A keeper is not slow for its worst few stalls.
const STALLS_FORGIVEN: usize = 2;

pub(crate) struct Health {
    limits: Limits,
    deadline: Duration,
    /// When each recent stall ended, and how late it made its deadlines in all.
    stalls: VecDeque<(Duration, Duration)>,
    /// What each other keeper last told, and when.
    peers: BTreeMap<KeeperId, (Delay, Duration)>,
    /// The last other keeper that was slow while it led, and when. The load may have been the cause.
    slow_leader: Option<(KeeperId, Duration)>,
}

impl Health {
    pub fn new(limits: Limits, now: Duration) -> Self {
        let (stalls, peers) = Default::default();
        Self { limits, deadline: now, stalls, peers, slow_leader: None }
    }

    /// Call whenever the thread runs. Returns when it must run again.
    pub fn run(&mut self, now: Duration) -> Duration {
        if let Some(late) = now.checked_sub(self.deadline) {
            let (step, window) = (self.step(), self.limits.memory);
            let passed = late.div_duration_f64(step).floor() + 1.0;
            self.deadline += step.mul_f64(passed);
            while self.stalls.pop_front_if(|(end, _)| now - *end > window).is_some() {}
            // Any scheduler makes a thread wait for a few milliseconds.
            if late >= self.limits.tick / 5 {
                let mean = late.saturating_sub(step.mul_f64((passed - 1.0) / 2.0));
                self.stalls.push_back((now, mean.mul_f64(passed)));
            }
        }
        self.deadline
    }

    pub fn own(&self) -> Delay {
        let mut stalls = Vec::from_iter(self.stalls.iter().map(|&(_, lateness)| lateness));
        stalls.sort_unstable();
        let deadlines = self.limits.memory.div_duration_f64(self.step());
        let mean = |stalls: &[Duration]| stalls.iter().sum::<Duration>().div_f64(deadlines);
        let usual = stalls.len().saturating_sub(STALLS_FORGIVEN);
        Delay { mean: mean(&stalls), recurring: mean(&stalls[..usual]) }
    }

    /// A keeper that adds no delay tells none.
    pub fn hear(&mut self, from: KeeperId, delay: Delay, leads: bool, now: Duration) {
        self.peers.insert(from, (delay, now));
        if self.is_slow(delay) {
            // It has stalled again since it last led, so the fault was its machine's.
            self.slow_leader.take_if(|(id, at)| *id == from && now - *at > self.limits.memory * 2);
            self.slow_leader = leads.then_some((from, now)).or(self.slow_leader);
        }
    }

    /// Whether this keeper is slow, and `rival`, which the caller has lately heard, is far quicker.
    pub fn is_outdone_by(&self, rival: KeeperId, now: Duration) -> bool {
        let told = self.peers.get(&rival).filter(|(_, at)| now - *at <= self.limits.grace);
        let (own, its) = (self.own(), told.map(|it| it.0).unwrap_or_default());
        self.is_slow(own) && its.mean < own.recurring / SLOWER_RATIO
    }

    /// Whether leading may be what makes a keeper slow. It would then do the same to the next.
    pub fn may_blame_the_lead(&self, now: Duration) -> bool {
        self.slow_leader.is_some_and(|(_, at)| now - at <= self.limits.long * 3 / 2)
    }

    /// 4 ms by default, which is a fifth of a write across Larkspur's links.
    fn is_slow(&self, delay: Delay) -> bool {
        delay.recurring >= self.limits.tick / 12
    }

    fn step(&self) -> Duration {
        self.limits.tick.mul_f64(STEP_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use paxos::Quorums;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const RIVAL: KeeperId = KeeperId(1);

    /// After so many `periods`, each of which begins with a stall. It runs only when it has asked to.
    fn stalled(stall_ms: u32, period_ms: u32, periods: u32) -> (Health, Duration) {
        let limits = Limits::of(Quorums::new(7, 3, 5, 5).unwrap(), 700 * MS);
        let (mut health, mut wake_at) = (Health::new(limits, Duration::ZERO), Duration::ZERO);
        for ms in (0..period_ms * periods).filter(|ms| ms % period_ms >= stall_ms) {
            if ms * MS >= wake_at {
                wake_at = health.run(ms * MS);
            }
        }
        (health, period_ms * periods * MS)
    }

    #[test]
    fn the_mean_is_what_a_request_at_a_random_time_waits() {
        for (stall, period) in [(30, 40), (30, 60), (45, 50), (50, 100), (120, 140), (600, 1000)] {
            let expected = stall * stall * MS / (2 * period);
            let mean = stalled(stall, period, 20_000 / period).0.own().mean;
            assert!(mean.abs_diff(expected) < expected / 5, "{stall} in {period}: {mean:?}");
        }
    }

    #[test]
    fn neither_two_stalls_nor_any_number_of_brief_ones_make_a_keeper_slow() {
        let is_outdone = |(health, now): (Health, _)| health.is_outdone_by(RIVAL, now);
        let shapes = [stalled(600, 700, 2), stalled(8, 10, 1000), stalled(600, 700, 3)];
        assert_eq!(shapes.map(is_outdone), [false, false, true]);
    }

    #[test]
    fn the_lead_is_blamed_for_a_minute_unless_the_slow_leader_stays_slow_without_it() {
        let delay = stalled(30, 40, 200).0.own();
        let is_blamed = |slow_standby_seconds: u32, seconds: u32| {
            let mut health = stalled(0, 1, 1).0;
            for second in 0..=slow_standby_seconds {
                health.hear(RIVAL, delay, second == 0, second * 1000 * MS);
            }
            health.may_blame_the_lead(seconds * 1000 * MS)
        };
        assert_eq!([is_blamed(5, 60), is_blamed(5, 70), is_blamed(11, 11)], [true, false, false]);
    }
}
