//! [`Pace`] lets a node catch up at the live load plus a rate of its own, so that it always gains.
//!
//! That rate takes what clients leave, as LEDBAT (RFC 6817) does: it rises until some keeper's
//! writes meet a queue, and then falls. See `journal/after-a-partition.md`.

use std::time::Duration;

/// How much may be sent at once after a quiet spell.
const BURST_BYTES: u64 = 32 << 20;

/// Each period, the rate grows or shrinks by one of these. It doubles in 1.4 s, which is slow
/// enough that a queue is noticed while it is still short, and halves in under two periods.
const PERIOD: Duration = Duration::from_millis(100);
const GROWTH: f64 = 1.05;
const SHRINKAGE: f64 = 0.6;

/// However clients fare, the rate is at least this part of `catch_up_bytes_per_second`.
const PART_OF_MAXIMUM: f64 = 1.0 / 8.0;
/// And this part of the live load, so that catching up takes at most twice as long as the absence.
/// It is also above the third at which the catch-up throttle would take the node for stuck.
const PART_OF_LOAD: f64 = 0.5;

#[derive(Default)]
pub(crate) struct Pace {
    spent: u64,
}

/// The bytes that one peer could have been sent since this keeper started.
#[derive(Clone, Copy)]
pub(crate) struct Allowance(u64);

/// How much faster than the log grows a node may be sent it.
pub(crate) struct CatchUpRate {
    maximum: f64,
    bytes_per_second: f64,
    extra_bytes: f64,
    committed_bytes: u64,
    observed_at: Duration,
    /// When the rate last changed, and the bytes committed by then.
    period: (Duration, u64),
}

impl CatchUpRate {
    pub fn new(bytes_per_second_max: u64, now: Duration) -> Self {
        let maximum = bytes_per_second_max as f64;
        Self {
            maximum,
            bytes_per_second: maximum,
            extra_bytes: 0.0,
            committed_bytes: 0,
            observed_at: now,
            period: (now, 0),
        }
    }

    pub fn observe(&mut self, committed_bytes: u64, is_congested: bool, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.extra_bytes += elapsed.as_secs_f64() * self.bytes_per_second;
        self.committed_bytes = committed_bytes;
        let (began, bytes_before) = self.period;
        if now - began >= PERIOD {
            self.period = (now, committed_bytes);
            let load = (committed_bytes - bytes_before) as f64 / (now - began).as_secs_f64();
            let minimum = (load * PART_OF_LOAD).clamp(self.maximum * PART_OF_MAXIMUM, self.maximum);
            let factor = if is_congested { SHRINKAGE } else { GROWTH };
            self.bytes_per_second = (self.bytes_per_second * factor).clamp(minimum, self.maximum);
        }
    }

    pub fn allowance(&self) -> Allowance {
        let bytes = self.committed_bytes.saturating_add(self.extra_bytes as u64);
        Allowance(bytes.saturating_add(BURST_BYTES))
    }
}

impl Pace {
    pub fn permits(&self, allowance: Allowance) -> bool {
        self.spent < allowance.0
    }

    /// What was sent in an emergency, without permission, is not held against the peer for long.
    pub fn spend(&mut self, bytes: usize, allowance: Allowance) {
        self.spent = self.spent.clamp(allowance.0 - BURST_BYTES, allowance.0) + bytes as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn catching_up_yields_to_clients_but_always_gains() {
        let (mut rate, mut now, mut committed) =
            (CatchUpRate::new(200 * MB, Duration::ZERO), Duration::ZERO, 0);
        // The megabytes that a node may gain in the last of five seconds.
        let mut gain = |load: u64, is_congested| {
            let leads = Vec::from_iter((0..50).map(|_| {
                (now, committed) = (now + PERIOD, committed + load / 10);
                rate.observe(committed, is_congested, now);
                rate.allowance().0 - committed
            }));
            (leads[49] - leads[39] + MB / 2) / MB
        };
        assert_eq!(gain(10 * MB, false), 200);
        assert_eq!(gain(10 * MB, true), 25);
        assert_eq!(gain(100 * MB, true), 50);
        assert_eq!(gain(1000 * MB, true), 200);
        assert_eq!(gain(100 * MB, true), 50);
        assert_eq!(gain(100 * MB, false), 200);
    }
}
