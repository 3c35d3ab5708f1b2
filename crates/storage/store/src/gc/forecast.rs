//! A [`Forecast`] says where in the log cleaning can expect to find garbage.
//!
//! Knowing would take a lookup for every row that dies. But a stretch that was written while
//! clients made much garbage holds rows that are being overwritten, and one that was written by a
//! bulk load, or by cleaning itself, holds rows that are not. So each stretch is expected to yield
//! the garbage that was made while it was written. Under a steady load that is right on average,
//! for a pass frees what was made during the pass before.

use std::collections::VecDeque;

/// About how many stretches a full log has.
const STRETCHES: u64 = 64;

/// The stretches from the pacer's cursor to the log's end.
pub(crate) struct Forecast(VecDeque<Stretch>);

#[derive(Clone, Copy, Default)]
struct Stretch {
    bytes: u64,
    garbage_bytes: u64,
}

impl Forecast {
    /// A new leader knows no better than that the garbage lies evenly.
    pub fn new(bytes: u64, garbage_bytes: u64) -> Self {
        Self([Stretch { bytes, garbage_bytes }].into())
    }

    pub fn append(&mut self, bytes: u64, garbage_bytes: u64, limit: u64) {
        if self.0.back().is_none_or(|last| last.bytes > limit / STRETCHES) {
            self.0.push_back(Stretch::default());
        }
        let last = self.0.back_mut().expect("just pushed");
        last.bytes += bytes;
        last.garbage_bytes += garbage_bytes;
    }

    pub fn drop_oldest(&mut self, mut bytes: u64) {
        while let Some(first) = self.0.pop_front_if(|first| first.bytes <= bytes) {
            bytes -= first.bytes;
        }
        if let Some(first) = self.0.front_mut() {
            let share_left = 1.0 - bytes as f64 / first.bytes as f64;
            first.bytes -= bytes;
            first.garbage_bytes = (first.garbage_bytes as f64 * share_left) as u64;
        }
    }

    /// The least steady pace, in bytes cleaned per client byte, that gets through the whole log
    /// without its ever growing by more than `headroom`. The log holds `garbage_bytes` by now.
    pub fn pace(&self, headroom: u64, garbage_bytes: u64) -> f64 {
        let expected = |stretch: &Stretch| stretch.garbage_bytes.min(stretch.bytes);
        // Deletes make more garbage than they write, and it could be anywhere.
        let unplaced = garbage_bytes.saturating_sub(self.0.iter().map(expected).sum());
        let log_bytes: u64 = self.0.iter().map(|stretch| stretch.bytes).sum();
        let unplaced_share = unplaced as f64 / log_bytes.max(1) as f64;

        let (mut cleaned, mut room, mut pace) = (0.0, headroom.max(1) as f64, 0.0_f64);
        for stretch in &self.0 {
            cleaned += stretch.bytes as f64;
            room += expected(stretch) as f64 + unplaced_share * stretch.bytes as f64;
            pace = pace.max(cleaned / room);
        }
        pace
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_is_set_by_the_worst_stretch_ahead() {
        let mut forecast = Forecast::new(1000, 1000);
        forecast.append(2000, 0, 64);
        forecast.append(1000, 1000, 64);
        assert_eq!(forecast.pace(500, 2000), 3000.0 / 1500.0);
        forecast.drop_oldest(1000);
        assert_eq!(forecast.pace(500, 1000), 2000.0 / 500.0);
        assert_eq!(forecast.pace(500, 1000 + 750), 2000.0 / 1000.0, "after deletes");
    }
}
