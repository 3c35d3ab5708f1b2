//! [`Overload`] tells a queue that stands from one that drains.
//!
//! A burst, a stall or an election is waited out. Only once a write has waited in vain, or the queue
//! has grown for as long, is more known to come than leaves. A long queue would then only make every answer late.

use std::time::Duration;

use config::Tuning;

/// The queue must grow in so many periods in a row, which together take a quarter of `request_timeout`.
/// That of clients who wait for their answers does not.
const GROWING_PERIODS: u32 = 8;

#[derive(Default)]
pub(crate) struct Overload {
    /// It ends once credit has been to spare for this much longer than it has been short.
    lasts_for: Duration,
    refused_at: Duration,
    observed_at: Duration,
    /// When the present period began, and what was queued then.
    period: (Duration, usize),
    growing_periods: u32,
}

impl Overload {
    pub fn is_present(&self) -> bool {
        !self.lasts_for.is_zero()
    }

    /// The refusals that it causes do not prolong it, or bursts could keep it up for ever.
    pub fn note_refusal(&mut self, tuning: &Tuning, now: Duration) {
        if !self.is_present() {
            tracing::info!("more writes come than can be saved, so the excess is refused");
            self.lasts_for = tuning.request_timeout / 4;
        }
        self.refused_at = now;
    }

    pub fn keeps_growing(&mut self, queued_bytes: usize, tuning: &Tuning, now: Duration) -> bool {
        if now - self.period.0 >= tuning.request_timeout / 4 / GROWING_PERIODS {
            let (_, before) = std::mem::replace(&mut self.period, (now, queued_bytes));
            self.growing_periods = (self.growing_periods + 1) * u32::from(queued_bytes > before);
        }
        self.growing_periods >= GROWING_PERIODS
    }

    pub fn observe(&mut self, is_short_of_credit: bool, tuning: &Tuning, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.lasts_for = if now - self.refused_at > tuning.request_timeout / 2 {
            Duration::ZERO
        } else if is_short_of_credit && self.is_present() {
            (self.lasts_for + elapsed).min(tuning.request_timeout / 4)
        } else {
            self.lasts_for.saturating_sub(elapsed)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_burst_of_a_second_nor_a_queue_that_stands_keeps_growing() {
        let grows = |queued_at: fn(u64) -> u64| {
            let (mut overload, tuning) = (Overload::default(), Tuning::default());
            (0..2000).any(|millis| {
                overload.keeps_growing(
                    queued_at(millis) as usize,
                    &tuning,
                    Duration::from_millis(millis),
                )
            })
        };
        assert!(grows(|millis| millis));
        assert!(!grows(|millis| millis.min(2000 - millis)));
        assert!(!grows(|millis| 1000 + millis % 7));
    }

    #[test]
    fn it_lasts_only_while_credit_is_mostly_short_and_writes_are_refused() {
        let lasts = |tenths_short: u64, refuses: bool| {
            let (mut overload, tuning) = (Overload::default(), Tuning::default());
            overload.note_refusal(&tuning, Duration::ZERO);
            for step in 0..100 {
                let now = Duration::from_millis(100 * step);
                overload.observe(step % 10 < tenths_short, &tuning, now);
                if refuses && overload.is_present() {
                    overload.note_refusal(&tuning, now);
                }
            }
            overload.is_present()
        };
        assert_eq!([lasts(7, true), lasts(3, true), lasts(10, false)], [true, false, false]);
    }
}
