//! A [`PageSize`] is how much to ask of one acceptor at a time.
//!
//! The answers to heartbeats queue behind a page. One that kept the link busy for a second would
//! make its acceptor look dead, and be thrown away with the session. So pages are bounded in time.

use std::time::Duration;

use crate::leader::Timing;

const BYTES_MIN: u32 = 64 << 10;
/// Three round trips from the smallest page to the largest.
const GROWTH_MAX: f64 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PageSize {
    bytes: u32,
    /// The fastest answer so far. It stands for the distance and the disk, which block no link.
    fastest: Duration,
}

impl Default for PageSize {
    fn default() -> Self {
        Self { bytes: BYTES_MIN, fastest: Duration::MAX }
    }
}

impl PageSize {
    /// An acceptor closes a page at this much, whatever it is asked for.
    pub const BYTES_MAX: u32 = 4 << 20;

    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// A page of `bytes` came, `took` after it was asked for.
    pub fn observe(&mut self, bytes: usize, took: Duration, timing: Timing) {
        self.fastest = self.fastest.min(took);
        let allowed = self.fastest + timing.silence / 4;
        // A short page shows nothing of what more the link would carry.
        if took > allowed || bytes >= self.bytes as usize / 2 {
            let fitting = bytes as f64 * allowed.div_duration_f64(took);
            let next = fitting.min(f64::from(self.bytes) * GROWTH_MAX);
            self.bytes = (next as u32).clamp(BYTES_MIN, Self::BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size after so many pages.
    fn after(pages: usize, size: &mut PageSize, millis: u64, bytes_per_second: f64) -> u32 {
        let timing = Timing::for_election_timeout(Duration::from_millis(700));
        for _ in 0..pages {
            let crossing = Duration::from_secs_f64(f64::from(size.bytes) / bytes_per_second);
            size.observe(size.bytes as usize, Duration::from_millis(millis) + crossing, timing);
        }
        size.bytes
    }

    #[test]
    fn pages_follow_the_rate_of_the_link_and_not_its_length() {
        let mut size = PageSize::default();
        assert_eq!(after(3, &mut size, 70, 1e8), PageSize::BYTES_MAX);
        assert!((200_000..400_000).contains(&after(2, &mut size, 70, 1e6)));
        assert!(after(20, &mut PageSize::default(), 70, 2e5) < 150_000);
        assert_eq!(after(20, &mut PageSize::default(), 600, 1e8), PageSize::BYTES_MAX);
    }
}
