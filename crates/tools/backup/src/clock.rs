//! The [`Clock`] by which a writer dates what it stores. It is this machine's, unless most keepers
//! contradict that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use etcd_proto::ErasuresResponse;
use parking_lot::Mutex;
use transfer::Source;

use crate::Time;

/// Calls go to the keepers in turn, so this is three from each.
pub const READINGS: usize = 9;
const SKEW_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Clock {
    readings: Mutex<VecDeque<Reading>>,
    last: Mutex<Time>,
}

/// A keeper's clock showed `time` between the two instants.
struct Reading {
    time: Time,
    asked: Instant,
    answered: Instant,
}

impl Clock {
    /// The answer also has the keeper's time, unless that is of release 0.2.0.
    pub async fn list_erasures(&self, source: &Source, from: u64) -> Result<ErasuresResponse> {
        let asked = Instant::now();
        let listed = source.list_erasures(from).await?;
        if listed.now_ms != 0 {
            self.note(Time(listed.now_ms), asked);
        }
        Ok(listed)
    }

    pub fn now(&self) -> Time {
        let readings = self.readings.lock();
        let median = |since: fn(&Reading) -> Instant| {
            let mut times = Vec::from_iter(readings.iter().map(|it| it.time + since(it).elapsed()));
            times.sort_unstable();
            times.get(times.len() / 2).copied()
        };
        match (median(|it| it.answered), Time::now(), median(|it| it.asked)) {
            (Some(least), own, Some(most)) if own < least - SKEW_MAX || own > most + SKEW_MAX => {
                least
            }
            (_, own, _) => own,
        }
    }

    /// Like [`now`](Self::now), but later than every earlier tick. So ticks give the order of
    /// events whatever the clocks do.
    pub fn tick(&self) -> Time {
        let mut last = self.last.lock();
        *last = self.now().max(last.next());
        *last
    }

    pub fn stay_after(&self, time: Time) {
        let mut last = self.last.lock();
        *last = time.max(*last);
    }

    fn note(&self, time: Time, asked: Instant) {
        let mut readings = self.readings.lock();
        readings.push_front(Reading { time, asked, answered: Instant::now() });
        readings.truncate(READINGS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    #[test]
    fn most_keepers_overrule_this_machine_and_ticks_never_go_back() {
        let (clock, own) = (Clock::default(), Time::now());
        let days = |time: Time| (time.0 - own.0) / DAY.as_millis() as u64;
        let read = |ahead: [u32; 3]| {
            ahead.repeat(3).into_iter().for_each(|it| clock.note(own + DAY * it, Instant::now()));
            (days(clock.now()), clock.tick())
        };
        assert_eq!(read([0, 5, 0]).0, 0);
        let (ahead, early) = read([2, 2, 0]);
        let (right, late) = read([0, 0, 0]);
        assert!((ahead, right) == (2, 0) && early < late);
    }
}
