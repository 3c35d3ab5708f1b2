//! A backup's dates never go back, but clocks do. After each [`Setback`] the dates run ahead of the
//! clocks by as much more. This file turns one into the other, and does no I/O.
//!
//! The clocks show some times twice then, and nothing tells which showing was right. So those times
//! cannot be restored, unless the first showing ends in the future, and so was wrong.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Spans, Time};

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setbacks(Vec<Setback>);

/// All three are as the clocks showed them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Setback {
    /// The last end of the backup that lay before `to`. The clocks may have jumped from there.
    sure: Time,
    from: Time,
    to: Time,
}

impl Setbacks {
    /// Takes dates. `latest` becomes the date of `present`.
    pub fn add(&mut self, sure: Time, latest: Time, present: Time) {
        let [sure, from, to] = [sure, latest, present].map(|it| self.shown(it));
        self.0.push(Setback { sure, from, to });
    }

    /// How far the newest dates are ahead of the clocks.
    pub fn lead(&self) -> Duration {
        lead(&self.0)
    }

    /// For a date since the last setback.
    pub fn shown(&self, date: Time) -> Time {
        date - self.lead()
    }

    /// The date at which the clocks began the second of a `date` since the last setback.
    pub fn whole_second(&self, date: Time) -> Time {
        date - self.shown(date).past_whole_second()
    }

    /// For a time that cannot be restored, the earlier of its two dates.
    pub fn date_of(&self, time: Time, now: Time) -> Time {
        let last = (0..=self.0.len()).rfind(|&count| self.first_time_after(count, now) <= time);
        time + lead(&self.0[..last.unwrap_or(0)])
    }

    /// The times that can be restored.
    pub fn times_of(&self, dates: &Spans, now: Time) -> Spans {
        let parts = (0..=self.0.len()).flat_map(|count| {
            let (earlier, later) = self.0.split_at(count);
            let (first, lead) = (self.first_time_after(count, now), lead(earlier));
            let last = later.iter().map(|it| it.sure).min().unwrap_or(Time(u64::MAX));
            dates.iter().map(move |(from, to)| (first.max(from - lead), last.min(to - lead)))
        });
        parts.filter(|(from, to)| from <= to).collect()
    }

    /// The first that surely came after the first `count` setbacks.
    fn first_time_after(&self, count: usize, now: Time) -> Time {
        let setbacks = &self.0[..count];
        let shown_twice = setbacks.iter().map(|it| it.from.next()).filter(|&it| it <= now);
        shown_twice.chain(setbacks.last().map(|it| it.to)).max().unwrap_or_default()
    }
}

fn lead(setbacks: &[Setback]) -> Duration {
    setbacks.iter().map(|it| it.from.since(it.to)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_was_shown_twice_is_restored_only_while_the_first_showing_is_plainly_wrong() {
        // The backup had reached 100. Its next run saw 1000, and the one after that 200.
        let mut setbacks = Setbacks::default();
        setbacks.add(Time(100), Time(1000), Time(200));
        let dates = Spans::from_iter([(Time(10), Time(2000))]);
        let seen_at = |now| {
            let times = setbacks.times_of(&dates, Time(now));
            Vec::from_iter(times.iter().map(|(from, to)| (from.0, to.0)))
        };
        assert_eq!(seen_at(500), [(10, 100), (200, 1200)]);
        assert_eq!(seen_at(1300), [(10, 100), (1001, 1200)]);
        let date = |time, now| setbacks.date_of(Time(time), Time(now)).0;
        assert_eq!([date(50, 500), date(300, 500), date(1100, 1300)], [50, 1100, 1900]);
        // `--keep` goes by this one, so clocks that were behind prune nothing early.
        assert_eq!(date(300, 1300), 300);
    }

    #[test]
    fn clocks_may_be_put_right_in_steps() {
        let mut setbacks = Setbacks::default();
        setbacks.add(Time(100), Time(1000), Time(600));
        setbacks.add(Time(100), Time(1010), Time(600));
        assert_eq!(setbacks.shown(Time(1020)), Time(210));
        assert_eq!(setbacks.date_of(Time(210), Time(220)), Time(1020));
    }
}
