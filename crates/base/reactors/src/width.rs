//! The [`Width`] is how many threads are in use. It rises at once and falls slowly.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Work comes in bursts, a batch apart. This spans a few of them.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(8);

/// A thread is busy if it runs for this part of two samples in a row. One may be a single long call.
const BUSY_LOAD: f64 = 0.8;
/// A thread is given up after this long without a busy one, if the rest would then be under this load.
const CALM_TIME: Duration = Duration::from_millis(500);
const CALM_LOAD: f64 = 0.65;

pub struct Width {
    width: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    /// By thread, whether its last sample was high.
    was_high: Vec<bool>,
    calm_since: Instant,
    /// How long all threads have worked since then.
    used: Duration,
}

impl Width {
    pub fn new(threads: usize, now: Instant) -> Self {
        let state = State { was_high: vec![false; threads], calm_since: now, used: Duration::ZERO };
        Self { width: AtomicUsize::new(1), state: Mutex::new(state) }
    }

    pub fn get(&self) -> usize {
        self.width.load(Relaxed)
    }

    pub fn set(&self, width: usize) {
        self.width.store(width, Relaxed);
    }

    /// `thread` has run for `used` of the last `elapsed`.
    pub fn observe(&self, thread: usize, used: Duration, elapsed: Duration, now: Instant) {
        let (mut state, width) = (self.state.lock(), self.get());
        let is_high = used > elapsed.mul_f64(BUSY_LOAD);
        let calm_for = now.saturating_duration_since(state.calm_since);
        state.used += used;
        if std::mem::replace(&mut state.was_high[thread], is_high) && is_high {
            self.set(state.was_high.len().min(2 * width));
            state.was_high.fill(false);
        } else if calm_for < CALM_TIME {
            return;
        } else if state.used < calm_for.mul_f64(CALM_LOAD * (width - 1) as f64) {
            self.set(width - 1);
        }
        (state.calm_since, state.used) = (now, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_load_up_at_once_and_down_by_steps() {
        let mut now = Instant::now();
        let width = Width::new(4, now);
        // `cores` of work, spread evenly over the threads in use.
        let mut width_after = |millis: u32, cores: f64| {
            for _ in 0..millis / SAMPLE_INTERVAL.as_millis() as u32 {
                now += SAMPLE_INTERVAL;
                let used = SAMPLE_INTERVAL.mul_f64((cores / width.get() as f64).min(1.0));
                (0..width.get()).for_each(|it| width.observe(it, used, SAMPLE_INTERVAL, now));
            }
            width.get()
        };
        assert_eq!(width_after(1000, 0.7), 1);
        assert_eq!([width_after(8, 1.0), width_after(8, 0.1)], [1, 1], "one long call");
        assert_eq!(width_after(32, 3.0), 4);
        assert_eq!(width_after(5000, 9.0), 4);
        assert_eq!(width_after(5000, 1.1), 2);
        assert_eq!(width_after(1100, 0.1), 1);
    }
}
