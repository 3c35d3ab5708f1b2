//! A [`TimedWindow`] says how many bytes may be under way, so that they arrive within a set time.
//!
//! What has been sent cannot be called back, and is worked on however late it is. So the window
//! holds only what the rate of recent answers carries in that time, as BBR's does. A rate that is
//! no longer being shown is forgotten, as in RFC 7661: the link may have slowed since.

use std::time::Duration;

/// It never follows the rate below this. With `shamir`, 50 Mbit/s carry it in a sixth of a second.
pub(crate) const BYTES_MIN: usize = 128 << 10;
/// While no rate is known. A disk of 1 MB/s takes a second over it.
pub(crate) const BYTES_AT_FIRST: usize = 1 << 20;
/// More than any window holds, and so soon forgotten.
const BYTES_MAX: f64 = (256 << 20) as f64;

pub(crate) struct TimedWindow {
    bytes: f64,
    faded_at: Duration,
}

impl Default for TimedWindow {
    fn default() -> Self {
        Self { bytes: BYTES_AT_FIRST as f64, faded_at: Duration::ZERO }
    }
}

impl TimedWindow {
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    /// Something has arrived that `took` this long, and was the last of `bytes_ahead` when it left.
    pub fn observe(&mut self, bytes_ahead: usize, took: Duration, aim: Duration, bytes_min: usize) {
        let fitting = bytes_ahead as f64 * aim.div_duration_f64(took);
        let bytes = if took > aim { self.bytes.min(fitting) } else { self.bytes.max(fitting) };
        self.bytes = bytes.clamp(bytes_min as f64, BYTES_MAX);
    }

    /// Takes back most of a change from `before`. A fall to far below it still goes most of the way.
    pub fn damp(&mut self, before: usize) {
        let before = before as f64;
        self.bytes = self.bytes.clamp((before * 0.9).min(self.bytes * 1.5), before * 1.1);
    }

    /// Moves towards the first size as time passes, unless it is smaller and is being used.
    pub fn fade(&mut self, bytes_under_way: usize, aim: Duration, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        if self.bytes() > BYTES_AT_FIRST || bytes_under_way < self.bytes() / 2 {
            let kept = 1.0 / (1.0 + elapsed.div_duration_f64(aim * 2));
            self.bytes = self.bytes * kept + BYTES_AT_FIRST as f64 * (1.0 - kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_rate_that_is_no_longer_shown_is_forgotten() {
        let (mut window, aim) = (TimedWindow::default(), 250 * MS);
        window.observe(8 << 20, 25 * MS, aim, BYTES_MIN);
        assert_eq!(window.bytes() >> 20, 80);
        (0..200).for_each(|step| window.fade(0, aim, step * 25 * MS));
        assert_eq!(window.bytes() >> 20, 1);

        window.observe(1 << 20, 5000 * MS, aim, BYTES_MIN);
        (200..400).for_each(|step| window.fade(BYTES_MIN, aim, step * 25 * MS));
        assert_eq!(window.bytes(), BYTES_MIN);
        (400..600).for_each(|step| window.fade(0, aim, step * 25 * MS));
        assert!(window.bytes() > 1_000_000);
    }
}
