//! The [`Clock`] by which a writer dates what it stores. It is this machine's, unless most keepers
//! contradict that, plus the lead that [setbacks](crate::setbacks) have given the dates.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use etcd_proto::ErasuresResponse;
use keeper_server::age::Age;
use parking_lot::Mutex;
use records::Uptime;
use transfer::Source;

use crate::Time;
use crate::entry::Ages;

/// Calls go to the keepers in turn, so this is three from each.
pub const READINGS: usize = 9;
const SKEW_MAX: Duration = Duration::from_millis(500);
/// After a smaller step back, ticks just wait for the clocks.
const SETBACK_MIN: Duration = Duration::from_secs(1);
/// An uptime that nothing corrects may gain this part.
const DRIFT_DIVISOR: u32 = 5000;
/// Keepers date changes by the second, and right clocks differ a little.
pub const DATE_ERROR_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Clock {
    /// The last of each keeper.
    readings: Mutex<HashMap<String, Reading>>,
    last: Mutex<Time>,
    lead: Mutex<Duration>,
    end: Mutex<Option<End>>,
}

/// The backup had reached `date` so long `ago`, when this was `noted`.
#[derive(Clone, Copy)]
struct End {
    date: Time,
    ago: Duration,
    noted: Instant,
    lacks_earlier_change: bool,
}

impl End {
    fn of(date: Time, ago: Duration) -> Self {
        Self { date, ago, noted: Instant::now(), lacks_earlier_change: false }
    }
}

/// A keeper's clock showed `time` between the two instants.
struct Reading {
    time: Time,
    age: Option<Age>,
    asked: Instant,
    answered: Instant,
}

impl Clock {
    /// The answer also has the keeper's time, unless that is of release 0.2.0.
    pub async fn list_erasures(&self, source: &Source, from: u64) -> Result<ErasuresResponse> {
        let asked = Instant::now();
        let listed = source.list_erasures(from).await?;
        if listed.now_ms != 0 {
            let (time, age) = (Time(listed.now_ms), postcard::from_bytes(&listed.age).ok());
            self.note_with_age(&listed.keeper, time, age, asked);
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

    /// The last tick, if the clocks have been set back from it.
    pub fn set_back_from(&self) -> Option<Time> {
        let last = *self.last.lock();
        self.are_behind(last - SETBACK_MIN, false).then_some(last)
    }

    /// The backup's end, and when it was reached. If this machine cannot tell how long ago that was,
    /// the keepers' `ages` of that moment do.
    pub fn note_end(&self, reached: Option<(Time, Uptime)>, ages: &Ages) {
        let ago = |at: Uptime| at.elapsed().or_else(|| self.time_since(ages));
        *self.end.lock() = reached.and_then(|(date, at)| Some(End::of(date, ago(at)?)));
    }

    pub fn keepers_ages(&self) -> Ages {
        let aged = |(keeper, it): (&String, &Reading)| {
            Some((keeper.clone(), (it.age?, it.asked.elapsed())))
        };
        self.readings.lock().iter().filter_map(aged).collect()
    }

    /// Each keeper gives a lower bound.
    fn time_since(&self, ages: &Ages) -> Option<Duration> {
        let readings = self.readings.lock();
        let bounds = ages.iter().filter_map(|(keeper, &(then, earlier_by))| {
            let it = readings.get(keeper)?;
            Some((it.age?.since(then) + it.answered.elapsed()).saturating_sub(earlier_by))
        });
        bounds.max()
    }

    /// A change that the backup lacks was `written` before this date, by a keeper's clock.
    pub fn note_change(&self, written: Time) {
        if let Some(end) = &mut *self.end.lock() {
            end.lacks_earlier_change |= written + DATE_ERROR_MAX < end.date;
        }
    }

    /// It is at least this late, unless the backup's end was dated by clocks that were ahead.
    pub fn expected(&self) -> Time {
        self.end.lock().map_or(Time::default(), |it| {
            it.date + (it.ago - it.ago / DRIFT_DIVISOR) + it.noted.elapsed()
        })
    }

    /// By how much they were, if the clocks show that now.
    pub fn lead_of_end(&self) -> Option<Duration> {
        // Keepers of release 0.2.0 tell the time only by the dates of changes.
        let has_witness = self.readings.lock().is_empty()
            && self.end.lock().is_some_and(|it| it.lacks_earlier_change);
        let expected = self.expected();
        self.are_behind(expected - DATE_ERROR_MAX, has_witness).then(|| expected.since(self.now()))
    }

    /// One clock alone does not show that.
    fn are_behind(&self, date: Time, has_witness: bool) -> bool {
        let clocks = self.keepers_times().into_iter().chain([Time::now()]);
        let witnesses = clocks.filter(|&it| self.date_of(it) < date).count();
        witnesses + usize::from(has_witness) >= 2 && self.now() < date
    }

    /// The latest that each can show now, however slow its answer was.
    fn keepers_times(&self) -> Vec<Time> {
        self.readings.lock().values().map(|it| it.time + it.asked.elapsed()).collect()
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

    fn note_with_age(&self, keeper: &str, time: Time, age: Option<Age>, asked: Instant) {
        self.readings
            .lock()
            .insert(keeper.into(), Reading { time, age, asked, answered: Instant::now() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    impl Clock {
        fn note(&self, keeper: &str, time: Time, asked: Instant) {
            self.note_with_age(keeper, time, None, asked);
        }
    }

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

    #[test]
    fn slow_answers_are_no_setback() {
        let (clock, keepers, delay) = (Clock::default(), Time::now() - DAY, 5 * SETBACK_MIN);
        clock.stay_after(keepers);
        for keeper in ["a", "b", "c"] {
            clock.note(keeper, keepers - delay, Instant::now() - delay);
        }
        assert!(clock.now() < keepers - SETBACK_MIN && clock.set_back_from().is_none());
    }

    /// TL4, TO2, TO4.
    #[test]
    fn the_end_was_ahead_only_if_two_clocks_and_the_uptime_say_so() {
        let (clock, own) = (Clock::default(), Time::now());
        let lead_with = |ago, keepers_time| {
            *clock.end.lock() = Some(End::of(own - DAY, ago));
            clock.note("a", keepers_time, Instant::now());
            clock.note_change(own - 300 * DAY);
            clock.lead_of_end().map(|it| (it + DAY / 2).as_secs() / DAY.as_secs())
        };
        assert_eq!(lead_with(DAY, own), None);
        // TR2
        assert_eq!(lead_with(DAY + Duration::from_secs(10), own), None);
        assert_eq!(lead_with(3 * DAY, own), Some(2));
        assert_eq!(lead_with(3 * DAY, own + 2 * DAY), None);
        assert!(clock.expected() > own + DAY);
    }

    /// Of a keeper whose machine and process have been running for so many days.
    fn age((boot, machine): (u128, u32), (run, process): (u64, u32)) -> Age {
        let machine = Some(Uptime { boot, since_boot: DAY * machine });
        Age { machine, run, process: DAY * process }
    }

    /// In days. The last run was ten days ago, on another machine, with clocks that were `ahead` by so
    /// many. The keeper had told it `age((1, 30), (1, 20))`, so many days `earlier`.
    fn lead_shown_by(now: Age, ahead: u32, earlier: u32) -> u64 {
        let (clock, own) = (Clock::default(), Time::now());
        clock.note_with_age("a", own, Some(now), Instant::now());
        let ages = Ages::from([("a".into(), (age((1, 30), (1, 20)), DAY * earlier))]);
        let elsewhere = Uptime { boot: 0, since_boot: Duration::ZERO };
        clock.note_end(Some((own - 10 * DAY + DAY * ahead, elsewhere)), &ages);
        clock.lead_of_end().map_or(0, |it| (it + DAY / 2).as_secs() / DAY.as_secs())
    }

    #[test]
    fn this_machines_uptime_shows_it_without_any_keepers_age() {
        let clock = Clock::default();
        clock.note("a", Time::now(), Instant::now());
        clock.note_end(Some((Time::now() + DAY, Uptime::now().unwrap())), &Ages::new());
        assert!(clock.lead_of_end().is_some());
    }

    /// TO3
    #[test]
    fn an_end_that_was_ahead_shows_after_a_reboot() {
        let [restarted, moved_alive, rebooted] =
            [age((1, 40), (2, 1)), age((2, 99), (1, 30)), age((2, 99), (2, 8))];
        assert_eq!([restarted, moved_alive, rebooted].map(|it| lead_shown_by(it, 5, 0)), [5, 5, 3]);
        // TO2, TR2
        assert_eq!([restarted, moved_alive, rebooted].map(|it| lead_shown_by(it, 0, 0)), [0; 3]);
        assert_eq!(lead_shown_by(age((2, 99), (2, 12)), 0, 3), 0);
    }

    /// Open bug TO3. The keeper's process is younger than the end.
    #[test]
    #[should_panic(expected = "the reboots hid it")]
    fn an_end_that_was_ahead_shows_after_a_reboot_of_every_machine() {
        assert_eq!(lead_shown_by(age((1, 40), (2, 1)), 5, 0), 5);
        assert_eq!(lead_shown_by(age((2, 1), (2, 1)), 5, 0), 5, "the reboots hid it");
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
