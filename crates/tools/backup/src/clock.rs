//! The [`Clock`] by which a writer dates what it stores. It is this machine's, unless most keepers
//! contradict that, plus the lead that [setbacks](crate::setbacks) have given the dates.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use etcd_proto::ErasuresResponse;
use parking_lot::Mutex;
use transfer::Source;

use crate::Time;

/// Calls go to the keepers in turn, so this is three from each.
pub const READINGS: usize = 9;
const SKEW_MAX: Duration = Duration::from_millis(500);
/// After a smaller step back, ticks just wait for the clocks.
const SETBACK_MIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Clock {
    /// The last of each keeper.
    readings: Mutex<HashMap<String, Reading>>,
    last: Mutex<Time>,
    lead: Mutex<Duration>,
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
            self.note(&listed.keeper, Time(listed.now_ms), asked);
        }
        Ok(listed)
    }

    pub fn now(&self) -> Time {
        let readings = self.readings.lock();
        let (own, majority) = (Time::now(), readings.len() / 2 + 1);
        let spans = || {
            readings
                .values()
                .map(|it| (it.time + it.answered.elapsed(), it.time + it.asked.elapsed()))
        };
        let ahead = Vec::from_iter(spans().filter(|it| own < it.0 - SKEW_MAX).map(|it| it.0));
        let behind = Vec::from_iter(spans().filter(|it| own > it.1 + SKEW_MAX).map(|it| it.0));
        // A step back costs times that could be restored, so one keeper alone moves nothing.
        let majority = majority.max(2);
        let later = ahead.iter().min().filter(|_| ahead.len() >= majority);
        let earlier = behind.iter().max().filter(|_| behind.len() >= majority);
        self.date_of(*later.or(earlier).unwrap_or(&own))
    }

    /// For a time that a clock shows now.
    pub fn date_of(&self, time: Time) -> Time {
        time + *self.lead.lock()
    }

    pub fn set_lead(&self, lead: Duration) {
        *self.lead.lock() = lead;
    }

    /// The last tick, if the clocks have been set back from it.
    pub fn set_back_from(&self) -> Option<Time> {
        let last = *self.last.lock();
        (self.now() + SETBACK_MIN < last).then_some(last)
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

    fn note(&self, keeper: &str, time: Time, asked: Instant) {
        self.readings
            .lock()
            .insert(keeper.into(), Reading { time, asked, answered: Instant::now() });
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
            for (keeper, days) in ["a", "b", "c"].into_iter().zip(ahead) {
                clock.note(keeper, own + DAY * days, Instant::now());
            }
            (days(clock.now()), clock.tick())
        };
        assert_eq!(read([0, 5, 0]).0, 0);
        let (ahead, early) = read([2, 2, 0]);
        let (right, late) = read([0, 0, 0]);
        assert!((ahead, right) == (2, 0) && early < late);
    }

    #[test]
    fn one_keeper_does_not_put_the_time_forward_however_often_it_answers() {
        let (clock, own) = (Clock::default(), Time::now());
        for other in ["b", "c", "c"] {
            (0..READINGS).for_each(|_| clock.note("a", own + 2 * DAY, Instant::now()));
            assert!(clock.tick() < own + DAY);
            clock.note(other, Time::now(), Instant::now());
        }
    }
}
