//! A [`Trial`] decides when the probes of one resource, the disk or the link, are padded.
//!
//! An idle machine looks fast, and a busy one slow. So a standby's time counts against the leader
//! only while the standby carries more padding than the leader has load. If the load is what slows
//! the leader, an equal machine fails.

use std::time::Duration;

use paxos::Score;

use super::limits::Limits;
use super::order::Resource;

// In ticks.
/// The padding and TCP's window take this long to grow.
const WARM_UP: u32 = 5;
/// A trial is being passed while its lag is under the first, and is given up at the second.
const PASSING_LAG: u32 = 4;
const FAILING_LAG: u32 = 6;

/// See [`slowness`].
const SLOW: u32 = 2;

#[derive(Default)]
pub(super) struct Trial {
    begun_at: Option<Duration>,
    /// Of the present trial, or else the last: its rate, the leader's load, and how slow that has been.
    bytes_per_second: u32,
    load: u32,
    slowness: u32,
    /// When the trial began, or the leader last grew slower.
    renewed_at: Duration,
    ended_at: Duration,
    pause: Duration,
    wanted_at: Duration,
    /// This keeper lost the lead for being slow, and has yet to pass a trial at this rate.
    owed_bytes_per_second: Option<u32>,
    /// This keeper took over from a slow leader: when, and when it was last as slow itself.
    inherited: Option<(Duration, Duration)>,
}

impl Trial {
    /// A standby's side. Returns the rate to pad at.
    pub fn take(
        &mut self,
        resource: Resource,
        leader: &Score,
        lag: Duration,
        limits: &Limits,
        now: Duration,
    ) -> u32 {
        let load = leader.link.trial_bytes_per_second;
        let (slowness, leader) = (slowness(resource, leader, limits), resource.of(leader));
        // Its rate as a leader may have been only one shard's part of the machine's.
        let retest = self.owed_bytes_per_second.map(|it| it.max(leader.trial_bytes_per_second / 2));
        let wanted = leader.asks_for_trial.then_some(leader.trial_bytes_per_second).max(retest);
        let has_failed = lag > limits.tick * FAILING_LAG;
        if wanted.is_some() {
            self.wanted_at = now;
            let is_news = load < self.load / 2 || slowness > self.slowness;
            let pause = if is_news { self.pause.min(limits.tick * WARM_UP) } else { self.pause };
            // One that had failed before it began would show nothing, and yet lengthen the pause.
            if self.begun_at.is_none() && now - self.ended_at >= pause && !has_failed {
                (self.begun_at, self.renewed_at, self.slowness) = (Some(now), now, 0);
            }
        } else if now - self.wanted_at > limits.memory {
            *self = Self::default();
        }
        if self.begun_at.is_none() {
            return 0;
        }
        (self.bytes_per_second, self.load) = (wanted.unwrap_or(self.bytes_per_second), load);
        if slowness > self.slowness {
            (self.renewed_at, self.slowness) = (now, slowness);
        }
        let length = if self.slowness > 0 { limits.hung } else { limits.grace };
        if !has_failed && now - self.renewed_at < length {
            // One slow sync must not bring seconds of padding, which may well cause the next.
            return self.bytes_per_second * u32::from(now - self.wanted_at <= limits.wait);
        }
        tracing::debug!(has_failed, self.bytes_per_second, ?lag, "ended a trial");
        // The debt fades, or a keeper with a smaller machine would never be done with trials.
        let owed = self.owed_bytes_per_second.filter(|_| has_failed).map(|it| it - it / 16);
        let pause_max = if owed.is_some() { limits.long / 4 } else { limits.long };
        self.pause = (self.pause * 3).clamp(limits.wait, pause_max);
        (self.begun_at, self.ended_at, self.owed_bytes_per_second) = (None, now, owed);
        0
    }

    pub fn is_running(&self) -> bool {
        self.begun_at.is_some()
    }

    pub fn is_passing(&self, lag: Duration, limits: &Limits, now: Duration) -> bool {
        self.begun_at.is_some_and(|at| now - at >= limits.tick * WARM_UP)
            && lag < limits.tick * PASSING_LAG
    }

    pub fn is_inherited(&self) -> bool {
        self.inherited.is_some()
    }

    pub fn is_owed(&self) -> bool {
        self.owed_bytes_per_second.is_some()
    }

    pub fn owe(&mut self, bytes_per_second: u32, limits: &Limits, now: Duration) {
        let owed_bytes_per_second = Some(bytes_per_second);
        *self =
            Self { owed_bytes_per_second, ended_at: now, pause: limits.grace, ..Self::default() };
    }

    pub fn begin_term(&mut self, now: Duration) {
        let inherited = (self.is_running() && self.slowness >= SLOW).then_some((now, now));
        *self = Self { inherited, ..Self::default() };
    }

    /// A leader's side. If it is as slow as the one that it replaced, the takeover did not help, and
    /// the next would not either. It then asks for no trial until the slowness has paused, or for long.
    pub fn may_ask(&mut self, is_slow: bool, limits: &Limits, now: Duration) -> bool {
        self.inherited.take_if(|(since, slow_at)| {
            *slow_at = if is_slow { now } else { *slow_at };
            now - *slow_at > limits.grace || now - *since > limits.long
        });
        self.inherited.is_none()
    }
}

/// 1 for a leader so near to slow that its own padding might show it to be, [`SLOW`] for one that is,
/// and one more each time that its time doubles.
fn slowness(resource: Resource, leader: &Score, limits: &Limits) -> u32 {
    let (time, slow) = (resource.of(leader).time, resource.slow_time(limits));
    [limits.slow_link, slow, slow * 2, slow * 4].iter().filter(|&&step| time > step).count() as u32
}

#[cfg(test)]
mod tests {
    use paxos::{Quorums, Reading};

    use super::*;

    #[test]
    fn padding_ends_soon_after_the_leader_stops_asking() {
        let limits = Limits::of(Quorums::new(7, 3, 5, 5).unwrap(), Duration::from_millis(700));
        let mut trial = Trial::default();
        let rates =
            [(true, 0), (false, 8), (false, 9), (true, 10)].map(|(asks_for_trial, ticks)| {
                let disk =
                    Reading { asks_for_trial, trial_bytes_per_second: 7, ..Reading::default() };
                let leader = Score { disk, ..Score::default() };
                trial.take(Resource::Disk, &leader, Duration::ZERO, &limits, limits.tick * ticks)
            });
        assert_eq!(rates, [7, 7, 0, 7]);
    }
}
