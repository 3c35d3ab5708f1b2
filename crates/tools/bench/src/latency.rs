//! Percentiles in which a request that got no answer counts as infinitely slow.

use std::time::Duration;

use hdrhistogram::Histogram;

use crate::report::Percentiles;

pub struct Latencies {
    answered_micros: Histogram<u64>,
    failed_micros: Histogram<u64>,
}

impl Latencies {
    pub fn with_significant_digits(digits: u8) -> Self {
        let empty = || Histogram::new(digits).expect("at most five digits");
        Self { answered_micros: empty(), failed_micros: empty() }
    }

    /// How long a request took to be answered, or else to fail.
    pub fn add(&mut self, latency: Result<Duration, Duration>) {
        match latency {
            Ok(latency) => self.answered_micros += latency.as_micros() as u64,
            Err(latency) => self.failed_micros += latency.as_micros() as u64,
        }
    }

    pub fn percentiles(&self) -> Percentiles {
        Percentiles {
            requests: self.answered_micros.len() + self.failed_micros.len(),
            failed: self.failed_micros.len(),
            p50_ms: self.millis_at(500),
            p90_ms: self.millis_at(900),
            p99_ms: self.millis_at(990),
            p99_9_ms: self.millis_at(999),
            max_ms: self.millis_at(1000),
            answered_p99_ms: self.answered_micros.value_at_quantile(0.99) as f64 / 1000.0,
            failed_p99_ms: self.failed_micros.value_at_quantile(0.99) as f64 / 1000.0,
        }
    }

    fn millis_at(&self, per_mille: u64) -> f64 {
        let answered = self.answered_micros.len();
        let rank = ((answered + self.failed_micros.len()) * per_mille).div_ceil(1000);
        if rank > answered {
            return f64::INFINITY;
        }
        // Half a rank lower, so that rounding cannot carry the quantile into the next rank.
        let quantile = (rank as f64 - 0.5).max(0.0) / answered.max(1) as f64;
        self.answered_micros.value_at_quantile(quantile) as f64 / 1000.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_the_slowest_requests() {
        let mut latencies = Latencies::with_significant_digits(3);
        (1..=990).for_each(|micros| latencies.add(Ok(Duration::from_micros(micros))));
        (0..10).for_each(|_| latencies.add(Err(Duration::ZERO)));
        let Percentiles { p50_ms, p99_ms, p99_9_ms, max_ms, .. } = latencies.percentiles();
        assert_eq!([p50_ms, p99_ms, p99_9_ms, max_ms], [0.5, 0.99, f64::INFINITY, f64::INFINITY]);
    }
}
