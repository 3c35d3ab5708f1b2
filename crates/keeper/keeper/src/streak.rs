//! A [`Streak`] measures how long something has been seen to hold without a break.

use std::time::Duration;

#[derive(Default)]
pub(crate) struct Streak {
    length: Duration,
    observed_at: Duration,
}

impl Streak {
    /// Returns its length. A gap of more than `gap_max` between two calls is a break too.
    pub fn observe(&mut self, holds: bool, gap_max: Duration, now: Duration) -> Duration {
        let gap = now - std::mem::replace(&mut self.observed_at, now);
        self.length = if holds && gap <= gap_max { self.length + gap } else { Duration::ZERO };
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_ends_a_streak() {
        let mut streak = Streak::default();
        let calls = [(true, 1), (true, 2), (true, 9), (true, 10), (false, 11), (true, 12)];
        let lengths = calls.map(|(holds, at)| {
            streak.observe(holds, Duration::from_secs(2), Duration::from_secs(at)).as_secs()
        });
        assert_eq!(lengths, [1, 2, 0, 1, 0, 1]);
    }
}
