//! A [`Budget`] says how many bytes may be under way: what the best recent rate carries in twice the
//! quickest round trip, as in BBR.
//!
//! What has been sent cannot be called back, and is worked on however late it is. So a rate that is no
//! longer shown is forgotten, as in RFC 7661: the link or disk may have slowed since.

use std::time::Duration;

use config::Tuning;

/// While no rate is known. A disk of 1 MB/s takes a second over it.
const BYTES_AT_FIRST: usize = 1 << 20;
/// More than memory allows, and so soon forgotten.
const BYTES_MAX: usize = 256 << 20;

pub(super) struct Budget {
    bytes: f64,
    bytes_min: usize,
    /// It never grows past so many times what a round trip has carried.
    growth_max: f64,
    /// However short the way, it allows this long for batches to gather and for threads to be scheduled.
    pub slack: Duration,
    /// A late round trip is taken to show at least this rate.
    pub bytes_per_second_min: f64,
    request_timeout: Duration,
    /// The least round trip since the way last grew longer.
    quickest: Duration,
    on_time_at: Duration,
    faded_at: Duration,
}

/// One round trip.
pub(super) struct Sample {
    pub took: Duration,
    /// How much of that it is known to have spent in a queue.
    pub queued: Duration,
    /// All that arrived in that time.
    pub bytes: usize,
    /// Nothing was under way before it.
    pub was_alone: bool,
    /// Above 1 by as much as others that share the way got more of it.
    pub shortfall: f64,
}

impl Budget {
    pub fn new(bytes_min: usize, growth_max: f64, tuning: &Tuning) -> Self {
        Self {
            bytes: BYTES_AT_FIRST as f64,
            bytes_min,
            growth_max,
            slack: tuning.request_timeout / 100,
            bytes_per_second_min: 0.0,
            request_timeout: tuning.request_timeout,
            quickest: tuning.request_timeout / 20,
            on_time_at: Duration::ZERO,
            faded_at: Duration::ZERO,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// How long a round trip takes with the whole budget under way.
    pub fn aim(&self) -> Duration {
        let twice = (self.quickest * 2).min(self.request_timeout / 2);
        twice.max(self.quickest + self.slack)
    }

    /// The most work that a guess at the rate may put under way.
    pub fn horizon(&self) -> Duration {
        self.aim().max(self.quickest + self.request_timeout / 20)
    }

    pub fn observe(
        &mut self,
        Sample { took, queued, bytes, was_alone, shortfall }: Sample,
        now: Duration,
    ) {
        let way = took.saturating_sub(queued);
        self.quickest = self.quickest.min(way);
        // What is late with little under way has met a longer way, and not a queue. One large write
        // is as slow on a narrow link as on a long one, so it is believed only so far.
        if way > self.aim() && bytes <= 2 * self.bytes_min {
            self.quickest = way;
        } else if way > self.aim() && was_alone {
            self.quickest = self.quickest.max(way.min(self.request_timeout / 20));
        }
        let (aim, tick) = (self.aim(), Duration::from_micros(1));
        let carried_in = |time: Duration| bytes as f64 * time.div_duration_f64(took.max(tick));
        if took <= aim {
            // The less these bytes were delayed, the more the way can carry. So a burst from idle has
            // its budget after one round trip, where doubling would take four.
            let headroom = (aim - self.quickest).div_duration_f64(tick.max(took - self.quickest));
            let guess = bytes as f64 * headroom.min(self.growth_max);
            self.bytes = self.bytes.max(carried_in(self.horizon()).min(guess));
            self.on_time_at = now;
        } else if now - self.on_time_at > aim {
            let fitting = carried_in(aim).max(self.bytes_per_second_min * aim.as_secs_f64());
            self.bytes = self.bytes.min(fitting) * shortfall;
        }
        self.bytes = self.bytes.clamp(self.bytes_min as f64, BYTES_MAX as f64);
    }

    /// Starts again from the least size, as TCP does after a timeout.
    pub fn collapse(&mut self) {
        self.bytes = self.bytes_min as f64;
    }

    /// Moves towards the first size as time passes, unless it is smaller and is being used.
    pub fn fade(&mut self, bytes_under_way: usize, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        if self.bytes() > BYTES_AT_FIRST || bytes_under_way < self.bytes() / 2 {
            let kept = 1.0 / (1.0 + elapsed.div_duration_f64(self.horizon() * 2));
            self.bytes = self.bytes * kept + BYTES_AT_FIRST as f64 * (1.0 - kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Clients use the whole budget, up to 64 MB. With it go the time, and the size of their writes.
    struct Path(Budget, Duration, usize);

    impl Path {
        fn new() -> Self {
            Self(Budget::new(128 << 10, f64::INFINITY, &Tuning::default()), Duration::ZERO, 1)
        }

        /// Returns how long the last round trip took.
        fn run(&mut self, trips: usize, delay: Duration, megabytes_per_second: f64) -> Duration {
            let mut took = delay;
            for _ in 0..trips {
                let bytes = self.0.bytes().min(64_000_000).next_multiple_of(self.2);
                let busy = Duration::from_secs_f64(bytes as f64 / 1e6 / megabytes_per_second);
                took = delay.max(busy);
                self.1 += took;
                self.0.observe(
                    Sample {
                        took,
                        queued: Duration::ZERO,
                        bytes,
                        was_alone: bytes == self.2,
                        shortfall: 1.0,
                    },
                    self.1,
                );
            }
            took
        }
    }

    #[test]
    fn it_shrinks_for_a_slow_link_but_not_for_a_long_one() {
        let mut path = Path::new();
        path.run(5, 50 * MS, 5000.0);
        assert!((99..=100).contains(&path.run(20, 50 * MS, 20.0).as_millis()));
        path.run(20, 1000 * MS, 5000.0);
        assert!(path.0.bytes() > 64_000_000);
    }

    /// K185. A small write waits behind all that is under way. Alone it takes 22 ms.
    #[test]
    #[should_panic(expected = "a small write beside an import took")]
    fn an_import_delays_a_small_write_by_one_round_trip_at_most() {
        let mut path = Path::new();
        path.2 = 1 << 20;
        let took = path.run(100, 22 * MS, 400.0);
        assert!(took < 45 * MS, "a small write beside an import took {took:?}");
    }

    #[test]
    fn a_slow_disk_is_never_given_seconds_of_work() {
        for bytes_per_write in [100, 8 << 10, 60 << 10, 300 << 10, 1 << 20, 1500 << 10] {
            let mut path = Path::new();
            path.2 = bytes_per_write;
            let longest = (0..100).map(|_| path.run(1, 25 * MS, 1.0)).max().unwrap();
            assert!(longest < 1600 * MS, "writes of {bytes_per_write} bytes took {longest:?}");
        }
    }

    #[test]
    fn a_burst_from_idle_has_ten_times_the_budget_after_one_round_trip() {
        let mut path = Path::new();
        path.run(1, 25 * MS, 5000.0);
        assert!(path.0.bytes() > 10 * BYTES_AT_FIRST);
    }

    #[test]
    fn a_rate_that_is_no_longer_shown_is_forgotten() {
        let mut path = Path::new();
        path.run(5, 25 * MS, 5000.0);
        (0..200).for_each(|step| path.0.fade(0, step * 25 * MS));
        assert_eq!(path.0.bytes() >> 20, 1);

        path.run(1, 25 * MS, 0.2);
        (200..400).for_each(|step| path.0.fade(128 << 10, step * 25 * MS));
        assert_eq!(path.0.bytes(), 128 << 10);
        (400..600).for_each(|step| path.0.fade(0, step * 25 * MS));
        assert!(path.0.bytes() > 1_000_000);
    }
}
