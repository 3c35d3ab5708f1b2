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
/// Keepers date changes by the second, and right clocks differ a little.
pub const DATE_ERROR_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Clock {
    /// The last of each keeper.
    readings: Mutex<HashMap<String, Reading>>,
    last: Mutex<Time>,
    lead: Mutex<Duration>,
    misdated: Mutex<Option<(Time, Time)>>,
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
        // No tick is ever taken back, so one keeper alone cannot put the time forward.
        let later = ahead.iter().min().filter(|_| ahead.len() >= majority.max(2));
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

    /// The last tick, if the clocks have been set back from it. One clock alone does not show that.
    pub fn set_back_from(&self) -> Option<Time> {
        let last = *self.last.lock();
        let is_behind = |date: Time| date + SETBACK_MIN < last;
        let clocks = self.keepers_times().into_iter().chain([Time::now()]);
        let witnesses = clocks.filter(|&it| is_behind(self.date_of(it))).count();
        (witnesses >= 2 && is_behind(self.now())).then_some(last)
    }

    /// For a change that a keeper says was `written` before that date, but that cannot be dated
    /// before `floor`. An earlier run's clock was ahead then, unless that keeper's is behind.
    pub fn note_if_misdated(&self, written: Time, floor: Time) {
        if written + DATE_ERROR_MAX >= floor {
            return;
        }
        let slowest = self.keepers_times().into_iter().min();
        let lag = slowest.map_or(Duration::ZERO, |it| self.now().since(self.date_of(it)));
        if written + lag + DATE_ERROR_MAX < floor {
            let (mut misdated, from) = (self.misdated.lock(), written - DATE_ERROR_MAX);
            let (earliest, latest) = misdated.get_or_insert((from, floor));
            (*earliest, *latest) = (from.min(*earliest), floor.max(*latest));
        }
    }

    /// The dates at which a restore would lack some of the changes that were noted since the last call.
    pub fn take_misdated(&self) -> Option<(Time, Time)> {
        self.misdated.lock().take()
    }

    fn keepers_times(&self) -> Vec<Time> {
        self.readings.lock().values().map(|it| it.time + it.answered.elapsed()).collect()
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

    /// TL1, TL2.
    #[test]
    fn a_lone_keeper_holds_the_time_back_and_no_lone_clock_shows_a_setback() {
        let (clock, own) = (Clock::default(), Time::now());
        clock.note("a", own - 2 * DAY, Instant::now());
        clock.stay_after(own);
        assert!(clock.now() < own - DAY && clock.set_back_from().is_none());
        clock.note("a", own + DAY, Instant::now());
        clock.stay_after(own + DAY);
        assert!(clock.set_back_from().is_none());
        clock.note("a", own, Instant::now());
        assert!(clock.set_back_from().is_some());
    }

    /// TL4.
    #[test]
    fn an_early_change_counts_as_misdated_unless_a_keepers_clock_explains_it() {
        let (clock, own) = (Clock::default(), Time::now());
        for (lag, is_misdated) in [(Duration::ZERO, true), (DAY, false)] {
            for (keeper, time) in [("a", own - lag), ("b", own), ("c", own)] {
                clock.note(keeper, time, Instant::now());
            }
            clock.note_if_misdated(own - DAY / 2, own);
            assert_eq!(clock.take_misdated().is_some(), is_misdated);
        }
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
