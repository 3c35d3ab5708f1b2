//! A [`ScrubPace`] keeps a scrub from starving writes on a disk that is slow.
//!
//! The configured rate may be more than such a disk reads at all. So each step is timed. Slow steps
//! are made smaller, since writes wait behind them, and while the log grows each is followed by a rest.

use std::time::Duration;

const STEP_BYTES_MAX: usize = 1 << 20;
const STEP_BYTES_MIN: usize = 128 << 10;
/// What the smallest step takes at 1 MB/s.
const STEP_TIME: Duration = Duration::from_millis(125);
/// So much of a step is never held against it. A disk of 100 MB/s needs no more.
const FREE_TIME: Duration = Duration::from_millis(10);
/// Beyond that, the scrub gets a tenth of the time.
const TIME_DIVISOR: u32 = 10;
/// A disk that hung for a while must not go unscrubbed for ten times as long.
const INTERVAL_MAX: Duration = Duration::from_secs(20);

pub struct ScrubPace {
    step_bytes: usize,
    log_end: u64,
}

impl Default for ScrubPace {
    fn default() -> Self {
        Self { step_bytes: STEP_BYTES_MAX, log_end: 0 }
    }
}

impl ScrubPace {
    pub fn step_bytes(&self) -> usize {
        self.step_bytes
    }

    /// Returns the least time from the beginning of this step to that of the next.
    pub fn count_step(&mut self, took: Duration, log_end: u64) -> Duration {
        // One that had little to read says nothing of the disk, so steps grow slowly.
        let factor = STEP_TIME.div_duration_f64(took).min(1.25);
        let bytes = (self.step_bytes as f64 * factor) as usize;
        self.step_bytes = bytes.clamp(STEP_BYTES_MIN, STEP_BYTES_MAX);
        if std::mem::replace(&mut self.log_end, log_end) == log_end {
            return Duration::ZERO;
        }
        (took.saturating_sub(FREE_TIME) * TIME_DIVISOR).min(INTERVAL_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of the disk's time that the scrub may take, and the milliseconds of a step.
    fn settled(bytes_per_second: f64, is_written: bool) -> (u32, u128) {
        let (mut pace, mut last) = (ScrubPace::default(), (0, 0));
        for step in 0..20 {
            let took = Duration::from_secs_f64(pace.step_bytes() as f64 / bytes_per_second);
            let interval = pace.count_step(took, step * u64::from(is_written)).max(took);
            last = ((100.0 * took.div_duration_f64(interval)) as u32, took.as_millis());
        }
        last
    }

    #[test]
    fn it_yields_only_to_writes_and_only_on_a_slow_disk() {
        assert_eq!(settled(1e6, true), (10, 131));
        assert_eq!(settled(1e6, false), (100, 131));
        assert_eq!(settled(10e6, true), (11, 104));
        assert_eq!(settled(200e6, true), (100, 5));
    }
}
