//! [`Pace`] lets a node catch up at the live load plus a rate of its own, so that it always gains.
//!
//! That rate takes what clients leave, as LEDBAT (RFC 6817) does: it rises while it holds a repair
//! back, until some keeper's writes meet a queue, and then falls. It never falls below what copies
//! all records within `repair_time`. A peer that keeps asking, as a liar may, soon gets only the
//! resting rate or that floor. See `journal/after-a-partition.md`.

use std::cell::Cell;
use std::time::Duration;

use config::Tuning;

/// How much may be sent at once after a quiet spell.
const BURST_BYTES: u64 = 32 << 20;
/// What a few jobs read that were all permitted before the first had ended.
const DEBT_BYTES_MAX: u64 = 16 << 20;

/// Each period, the rate grows or shrinks by one of these. Beside writes it doubles in 0.7 s, which is
/// slow enough that a queue is noticed while it is still short. It halves in under two periods.
const PERIOD: Duration = Duration::from_millis(100);
const GROWTH: f64 = 1.1;
const GROWTH_WHEN_IDLE: f64 = 4.0;
const SHRINKAGE: f64 = 0.7;

/// A rate that is not used proves nothing, so it returns to this.
const RESTING_BYTES_PER_SECOND: f64 = (200 << 20) as f64;
/// However clients fare, the rate is at least this part of that.
const PART_OF_RESTING: f64 = 1.0 / 8.0;
/// And this part of the live load, so that catching up takes at most twice as long as the absence.
/// It is also above the third at which the catch-up throttle would take the node for stuck.
const PART_OF_LOAD: f64 = 0.5;

/// How long after a queue it still counts as yielding to clients.
const YIELDING_PERIODS: u32 = 30;

/// So many copies of all records may go to one peer at the full rate, before it is held to a steady one.
const QUICK_COPIES: u64 = 4;
const QUICK_BYTES_MIN: u64 = 4 * BURST_BYTES;

#[derive(Default)]
pub(crate) struct Pace {
    spent: u64,
    /// The same, against the steady rate.
    spent_steadily: u64,
}

/// How much faster than the log grows a node may be sent it.
pub(crate) struct CatchUpRate {
    maximum: f64,
    repair_time: Duration,
    bytes_per_second: f64,
    extra_bytes: f64,
    /// What the steady rate has allowed, and how far a peer may be ahead of that.
    steady_bytes: u64,
    quick_bytes: u64,
    committed_bytes: u64,
    observed_at: Duration,
    /// When the rate last changed, and the bytes committed by then.
    period: (Duration, u64),
    /// Whether it has held a repair back in this period.
    is_binding: Cell<bool>,
    yielding_periods: u32,
}

impl CatchUpRate {
    pub fn new(tuning: &Tuning, now: Duration) -> Self {
        let maximum = tuning.catch_up_bytes_per_second as f64;
        Self {
            maximum,
            repair_time: tuning.repair_time,
            bytes_per_second: maximum.min(RESTING_BYTES_PER_SECOND),
            extra_bytes: 0.0,
            steady_bytes: 0,
            quick_bytes: QUICK_BYTES_MIN,
            committed_bytes: 0,
            observed_at: now,
            period: (now, 0),
            is_binding: Cell::new(false),
            yielding_periods: 0,
        }
    }

    /// `live_bytes` gives the size of all records.
    pub fn observe(
        &mut self,
        committed_bytes: u64,
        live_bytes: impl FnOnce() -> u64,
        is_congested: bool,
        now: Duration,
    ) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.extra_bytes += elapsed.as_secs_f64() * self.bytes_per_second;
        self.committed_bytes = committed_bytes;
        let (began, bytes_before) = self.period;
        if now - began < PERIOD {
            return;
        }
        self.period = (now, committed_bytes);
        let load = (committed_bytes - bytes_before) as f64 / (now - began).as_secs_f64();
        let (rate, resting) = (self.bytes_per_second, self.maximum.min(RESTING_BYTES_PER_SECOND));
        let next = match (is_congested, self.is_binding.take()) {
            (true, _) => rate * SHRINKAGE,
            (false, true) if load == 0.0 && !self.is_yielding() => rate * GROWTH_WHEN_IDLE,
            (false, true) => rate * GROWTH,
            (false, false) => resting.clamp(rate / GROWTH, rate * GROWTH),
        };
        let live_bytes = live_bytes();
        let in_time = live_bytes as f64 / self.repair_time.as_secs_f64();
        let minimum = (resting * PART_OF_RESTING).max(load * PART_OF_LOAD).max(in_time);
        self.bytes_per_second = next.max(minimum).min(self.maximum);
        self.steady_bytes += ((load + resting.max(minimum)) * (now - began).as_secs_f64()) as u64;
        self.quick_bytes = (live_bytes * QUICK_COPIES).max(QUICK_BYTES_MIN);
        self.yielding_periods =
            if is_congested { YIELDING_PERIODS } else { self.yielding_periods.saturating_sub(1) };
    }

    /// Whether clients' writes have lately met a queue.
    pub fn is_yielding(&self) -> bool {
        self.yielding_periods > 0
    }

    /// The bytes that one peer could have been sent since this keeper started.
    fn allowance(&self) -> u64 {
        self.committed_bytes.saturating_add(self.extra_bytes as u64).saturating_add(BURST_BYTES)
    }
}

impl Pace {
    /// One that has saved up nothing.
    pub fn starting_now(rate: &CatchUpRate) -> Self {
        Self { spent: rate.allowance(), spent_steadily: 0 }
    }

    /// Ask only if there is something to send, since a refusal makes the rate grow.
    pub fn permits(&self, rate: &CatchUpRate) -> bool {
        if self.spent_steadily >= rate.steady_bytes + rate.quick_bytes {
            return false;
        }
        let permits = self.spent < rate.allowance();
        rate.is_binding.set(rate.is_binding.get() || !permits);
        permits
    }

    /// What was sent in an emergency, without permission, is not held against the peer for long.
    pub fn spend(&mut self, bytes: usize, rate: &CatchUpRate) {
        let allowance = rate.allowance();
        let debt_max = DEBT_BYTES_MAX.min(rate.bytes_per_second as u64);
        let spent = self.spent.clamp(allowance - BURST_BYTES, allowance.saturating_add(debt_max));
        self.spent = spent.saturating_add(bytes as u64);
        let (least, most) = (rate.steady_bytes, rate.steady_bytes + rate.quick_bytes + debt_max);
        self.spent_steadily = self.spent_steadily.clamp(least, most) + bytes as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn catching_up_takes_what_clients_leave_and_always_ends_in_time() {
        let tuning = Tuning { catch_up_bytes_per_second: 2000 * MIB, ..Tuning::default() };
        let (mut rate, mut now, mut committed) =
            (CatchUpRate::new(&tuning, Duration::ZERO), Duration::ZERO, 0);
        // The mebibytes that a node may gain in the last of six seconds.
        let mut gain = |load: u64, live_bytes: u64, is_congested, is_used| {
            let leads = Vec::from_iter((0..60).map(|_| {
                (now, committed) = (now + PERIOD, committed + load / 10);
                rate.is_binding.set(is_used);
                rate.observe(committed, || live_bytes, is_congested, now);
                rate.allowance() - committed
            }));
            (leads[59] - leads[49] + MIB / 2) / MIB
        };
        assert_eq!(gain(10 * MIB, 0, false, true), 2000);
        assert_eq!(gain(10 * MIB, 0, false, false), 200);
        assert_eq!(gain(10 * MIB, 0, true, true), 25);
        assert_eq!(gain(100 * MIB, 0, true, true), 50);
        assert_eq!(gain(10 * MIB, 300 * MIB * tuning.repair_time.as_secs(), true, true), 300);
        assert_eq!(gain(10_000 * MIB, 0, true, true), 2000);
    }

    #[test]
    fn a_peer_that_keeps_asking_gets_a_few_copies_quickly_and_then_the_resting_rate() {
        let (mut rate, mut pace) =
            (CatchUpRate::new(&Tuning::default(), Duration::ZERO), Pace::default());
        let mut mebibytes = [0; 30];
        for millis in (0..30_000).step_by(5) {
            rate.observe(0, || 4000 * MIB, false, Duration::from_millis(millis));
            while pace.permits(&rate) {
                pace.spend(MIB as usize, &rate);
                mebibytes[millis as usize / 1000] += 1;
            }
        }
        assert_eq!((mebibytes[2], mebibytes[29]), (4096, 200));
    }
}
