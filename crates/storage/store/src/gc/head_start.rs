//! The [`HeadStart`] is how far below the ceiling compaction begins, so that it has freed its first
//! files by the time that writers get there. See `journal/a-head-start-for-cleaning.md`.

use std::time::Duration;

/// From a value's death to the end of the compaction that frees it, with room for a slow one.
const SPAN: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct HeadStart {
    dead_value_bytes: Option<u64>,
    /// About what has died in the last [`SPAN`].
    bytes: f64,
}

impl HeadStart {
    /// `dead_value_bytes` is the log's running total.
    pub fn tick(&mut self, elapsed: Duration, dead_value_bytes: u64) {
        let before = self.dead_value_bytes.replace(dead_value_bytes).unwrap_or(dead_value_bytes);
        let died = dead_value_bytes.saturating_sub(before) as f64;
        self.bytes = (self.bytes + died) / (1.0 + elapsed.div_duration_f64(SPAN));
    }

    /// By how much `room_bytes` fall short of it. Garbage always keeps half of what it is allowed:
    /// the less there is, the more must be copied to free it.
    pub fn shortfall_bytes(&self, room_bytes: u64, garbage_bytes_max: u64) -> u64 {
        (self.bytes as u64).min(garbage_bytes_max / 2).saturating_sub(room_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_rate_of_deaths_however_often_it_is_told() {
        for tick_ms in [10, 100, 2000] {
            let (mut head_start, tick) = (HeadStart::default(), Duration::from_millis(tick_ms));
            let totals = (0..=20_000).step_by(tick_ms as usize).map(|ms| (1 << 40) + ms * 1000);
            totals.for_each(|total| head_start.tick(tick, total));
            assert!(head_start.shortfall_bytes(250_000, u64::MAX).abs_diff(500_000) < 100);
            assert_eq!(head_start.shortfall_bytes(0, 1000), 500);
            (0..20_000 / tick_ms).for_each(|_| head_start.tick(tick, (1 << 40) + 20_000_000));
            assert_eq!(head_start.shortfall_bytes(100, u64::MAX), 0);
        }
    }
}
