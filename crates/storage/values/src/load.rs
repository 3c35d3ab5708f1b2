//! The [`Load`] is how fast writers add values: now, and at their busiest.

use std::time::Duration;

/// A rate is an average over about this long.
const WINDOW: Duration = Duration::from_millis(500);

/// A weekend must not make a node forget its weekdays.
const PEAK_MEMORY: Duration = Duration::from_hours(7 * 24);

/// A trough is a rate below this part of the peak.
const TROUGH_DIVISOR: f64 = 8.0;

/// A trough that lasts should not cost more copying than this part of the peak.
const LASTING_COPIES_DIVISOR: f64 = 16.0;

#[derive(Default)]
pub(crate) struct Load {
    has_ticked: bool,
    appended_bytes: u64,
    pub bytes_per_second: f64,
    peak_bytes_per_second: f64,
}

impl Load {
    /// `appended_bytes` is a running total.
    pub fn tick(&mut self, elapsed: Duration, appended_bytes: u64) {
        let new_bytes =
            appended_bytes - std::mem::replace(&mut self.appended_bytes, appended_bytes);
        self.bytes_per_second = (self.bytes_per_second * WINDOW.as_secs_f64() + new_bytes as f64)
            / (WINDOW + elapsed).as_secs_f64();
        self.has_ticked = true;
        let kept = self.peak_bytes_per_second / (1.0 + elapsed.div_duration_f64(PEAK_MEMORY));
        self.peak_bytes_per_second = kept.max(self.bytes_per_second);
    }

    /// Before the first tick it is neither this nor [busy](Self::is_busy).
    pub fn is_trough(&self) -> bool {
        self.has_ticked && !self.is_busy()
    }

    pub fn is_busy(&self) -> bool {
        self.depth() == 0.0
    }

    /// How fast a trough may be used for copying. A copy is a read and a write, so half the peak
    /// is about what the disk has already carried. An idle node gets `least` in any case.
    pub fn spare_bytes_per_second(&self, least: f64) -> f64 {
        (self.peak_bytes_per_second / 2.0).max(least) * self.depth()
    }

    /// How many bytes may be copied for each that writers add, for as long as they keep this rate.
    pub fn spare_multiple(&self) -> u64 {
        let rate = LASTING_COPIES_DIVISOR * self.bytes_per_second;
        if rate < 1.0 { u64::MAX } else { (self.peak_bytes_per_second / rate) as u64 }
    }

    /// From 0 at the edge of a trough, to 1 when idle.
    fn depth(&self) -> f64 {
        let part = self.bytes_per_second / self.peak_bytes_per_second.max(1.0);
        (1.0 - TROUGH_DIVISOR * part).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trough_is_judged_by_the_peak_however_often_it_is_told() {
        for tick_ms in [10, 100, 2000] {
            let (mut load, mut total) = (Load::default(), 0);
            let mut spare_at = |bytes_per_ms: u64| {
                for _ in 0..20_000 / tick_ms {
                    total += bytes_per_ms * tick_ms;
                    load.tick(Duration::from_millis(tick_ms), total);
                }
                (load.spare_bytes_per_second(3000.0) / 1000.0).round()
            };
            assert_eq!(
                [0, 10, 160, 40, 10, 0].map(&mut spare_at),
                [3.0, 0.0, 0.0, 0.0, 40.0, 80.0]
            );
        }
    }
}
