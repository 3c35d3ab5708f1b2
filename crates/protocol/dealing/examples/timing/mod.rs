//! A stopwatch for the examples.

use std::time::{Duration, Instant};

/// Microseconds for one call of `work`: the median of five rounds of a tenth of a second.
pub fn micros(mut work: impl FnMut()) -> f64 {
    let mut rounds = [(); 5].map(|()| {
        let (start, mut calls) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_millis(100) {
            work();
            calls += 1;
        }
        start.elapsed().as_secs_f64() * 1e6 / f64::from(calls)
    });
    rounds.sort_by(f64::total_cmp);
    rounds[2]
}
