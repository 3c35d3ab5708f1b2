//! [`Congestion`] says whether this keeper's clients' writes are meeting a queue, wherever it is.
//!
//! Like CoDel (RFC 8289), it goes by the quickest write of each period. A large write or a stray
//! delay does not raise that, and a standing queue does.

use std::collections::VecDeque;
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(100);
/// Three seconds of writes. Repairs reach their floor in one, so a delay that lasts is not theirs. It
/// may well be the absence of the very node that they would bring back.
const PERIODS_REMEMBERED: usize = 30;
/// How much longer than the quickest write of all a period's quickest may take: a quarter, and
/// the time for a batch to gather and a poll or two.
const TOLERATED_RATIO: f64 = 1.25;
const TOLERATED_DELAY: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Congestion {
    /// When the present period began, and its quickest write so far.
    period: Option<(Duration, Duration)>,
    /// The quickest write of each earlier period that had any.
    earlier: VecDeque<Duration>,
    present_until: Duration,
}

impl Congestion {
    /// Counts a write that was committed after `latency`.
    pub fn observe(&mut self, latency: Duration, now: Duration) {
        let (began, quickest) = self.period.get_or_insert((now, latency));
        *quickest = latency.min(*quickest);
        if let Some((_, quickest)) = (now - *began >= PERIOD).then(|| self.period.take()).flatten()
        {
            if self.earlier.len() == PERIODS_REMEMBERED {
                self.earlier.pop_front();
            }
            self.earlier.push_back(quickest);
            let base = self.earlier.iter().min().expect("one was just pushed");
            let is_queued = quickest > base.mul_f64(TOLERATED_RATIO) + TOLERATED_DELAY;
            self.present_until = if is_queued { now + 3 * PERIOD } else { Duration::ZERO };
        }
    }

    pub fn is_present(&self, now: Duration) -> bool {
        now < self.present_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_queue_is_congestion_and_only_until_it_is_usual() {
        let (mut congestion, mut now) = (Congestion::default(), Duration::ZERO);
        let mut is_present_after = |millis: usize, latencies: &[u64]| {
            for step in 0..millis {
                now += Duration::from_millis(1);
                if let Some(&latency) = latencies.get(step % latencies.len().max(1)) {
                    congestion.observe(Duration::from_millis(latency), now);
                }
            }
            congestion.is_present(now)
        };
        assert!(!is_present_after(1000, &[22]));
        assert!(!is_present_after(1000, &[25, 500, 500]));
        assert!(is_present_after(250, &[40]));
        assert!(!is_present_after(500, &[]), "clients that have left are not waiting");
        assert!(is_present_after(2000, &[40]));
        assert!(!is_present_after(1500, &[40]));
    }
}
