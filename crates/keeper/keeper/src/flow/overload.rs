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
    /// It rises and falls as the wait would, if nothing were refused.
    lasts_for: Duration,
    /// Lately offered, and refused.
    bytes: (f64, f64),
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

    pub fn note_offer(&mut self, bytes: usize) {
        self.bytes.0 += bytes as f64;
    }

    /// The refusals that it causes do not renew it, or bursts could keep it up for ever.
    pub fn note_refusal(&mut self, bytes: usize, tuning: &Tuning, now: Duration) {
        self.bytes.1 += bytes as f64;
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
        let (longest, (offered, refused)) = (tuning.request_timeout / 4, self.bytes);
        let kept = 1.0 / (1.0 + elapsed.div_duration_f64(longest));
        self.bytes = (offered * kept, refused * kept);
        // While credit is to spare nothing adds to it, however much was refused before.
        let spare = elapsed * u32::from(!is_short_of_credit);
        let excess = (elapsed - spare).mul_f64((refused / offered.max(1.0)).min(1.0));
        let goes_on = self.is_present() && now - self.refused_at <= longest * 2;
        self.lasts_for = (self.lasts_for + excess * 2).saturating_sub(spare * 2).min(longest)
            * u32::from(goes_on);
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
    fn it_lasts_only_while_what_is_refused_would_not_have_fitted() {
        let lasts = |tenths_short: u64, tenths_refused: usize| {
            let (mut overload, tuning) = (Overload::default(), Tuning::default());
            overload.note_refusal(0, &tuning, Duration::ZERO);
            for step in 0..100 {
                let now = Duration::from_millis(100 * step);
                overload.note_offer(10_000);
                if tenths_refused > 0 && overload.is_present() {
                    overload.note_refusal(tenths_refused * 1000, &tuning, now);
                }
                overload.observe(step % 10 < tenths_short, &tuning, now);
            }
            overload.is_present()
        };
        assert_eq!([lasts(7, 5), lasts(10, 1)], [true; 2]);
        assert_eq!([lasts(3, 5), lasts(7, 1), lasts(10, 0)], [false; 3]);
    }

    #[test]
    fn it_ends_soon_after_its_backlog_however_much_was_refused() {
        let (mut overload, tuning) = (Overload::default(), Tuning::default());
        overload.note_offer(1 << 20);
        overload.note_refusal(1 << 20, &tuning, Duration::ZERO);
        overload.observe(false, &tuning, tuning.request_timeout / 8);
        assert!(!overload.is_present());
    }
}
