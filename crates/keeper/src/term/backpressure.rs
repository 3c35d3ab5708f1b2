//! [`Backpressure`] compares the writes that the leader holds with how many it usually does.
//!
//! Their number rises at once when a burst arrives, and within a round trip when a disk, a link or a core
//! falls behind. Either way, cleaning should stand aside. See `journal/giving-way.md`.

use std::time::Duration;

/// How long a larger number takes to become the usual one, and a smaller. While a disk is slow for
/// a spell, the log is best left full: that is when the least is rewritten.
const RISE: Duration = Duration::from_secs(20);
const FALL: Duration = Duration::from_secs(4);

/// Batching alone makes the number swing by about a tenth.
const RATIO_NOTICED: f64 = 1.15;
const RATIO_FULL: f64 = 1.4;

pub(super) struct Backpressure {
    held: f64,
    usual: f64,
    observed_at: Duration,
}

impl Backpressure {
    pub fn new(now: Duration) -> Self {
        Self { held: 0.0, usual: 0.0, observed_at: now }
    }

    /// `held` writes have arrived, and are not yet answered.
    pub fn observe(&mut self, held: usize, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        let memory = if self.held > self.usual { RISE } else { FALL };
        self.usual += (self.held - self.usual) * elapsed.div_duration_f64(memory).min(1.0);
        self.held = held as f64;
    }

    /// From 0, as usual, to 1.
    pub fn pressure(&self) -> f64 {
        let ratio = self.held / self.usual.max(1.0);
        ((ratio - RATIO_NOTICED) / (RATIO_FULL - RATIO_NOTICED)).clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_change_is_pressure() {
        let (mut backpressure, mut now) = (Backpressure::new(Duration::ZERO), Duration::ZERO);
        let mut pressure_after = |millis, held| {
            for _ in 0..millis {
                now += Duration::from_millis(1);
                backpressure.observe(held, now);
            }
            backpressure.pressure()
        };
        assert_eq!(pressure_after(120_000, 1000), 0.0);
        assert_eq!(pressure_after(5, 1100), 0.0);
        assert_eq!(pressure_after(200, 2000), 1.0);
        assert_eq!(pressure_after(120_000, 2000), 0.0);
    }
}
