//! While the keeper is busy, a thread that serves clients reads its sockets in turns, and lets calls
//! gather between them. Waking it, the keeper's thread and the leader for each would cost more than
//! the call does. Answers come in batches as it is, and end the pause.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Turns are this part of a call's usual time apart, so that waiting for one costs it 6% at most.
/// That is 0.5 ms for reads that take 4. See `journal/clients-turns.md`.
const INTERVAL_DIVISOR: u32 = 8;
const INTERVAL_MAX: Duration = Duration::from_millis(1);
/// While there is a [`Transfer`].
const SHORT_INTERVAL: Duration = Duration::from_micros(250);
/// A pause that gathers fewer calls saves no wake.
const GATHERED_CALLS_MIN: u32 = 2;
/// The interval follows the calls that ended in this much time.
const SAMPLE_TIME: Duration = Duration::from_millis(20);

/// Shared by all threads, since some may serve only watches.
static PACE: Mutex<Pace> = Mutex::new(Pace::new());
static TRANSFERS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    static ENDED_IN_TURN: Cell<Ended> = const { Cell::new(Ended::NONE) };
}

/// A message on its way in that needs a turn for each window of it.
pub struct Transfer(());

struct Pace {
    interval: Duration,
    sampled_at: Option<Instant>,
    ended: Ended,
}

/// Some calls, and the time that they took together.
#[derive(Clone, Copy)]
struct Ended(u32, Duration);

impl Transfer {
    pub fn begin() -> Self {
        TRANSFERS.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        TRANSFERS.fetch_sub(1, Relaxed);
    }
}

pub fn note_call(took: Duration) {
    note_calls(1, took);
}

pub fn note_calls(count: u32, each_took: Duration) {
    ENDED_IN_TURN.set(ENDED_IN_TURN.get().and(Ended(count, each_took * count)));
}

pub fn wait_for_next() {
    let now = Instant::now();
    let longest = if TRANSFERS.load(Relaxed) > 0 { SHORT_INTERVAL } else { INTERVAL_MAX };
    let interval = PACE.lock().interval(ENDED_IN_TURN.replace(Ended::NONE), now);
    if let Some(pause) = interval.min(longest).checked_sub(now - TURN_BEGAN.get()) {
        std::thread::park_timeout(pause);
    }
    TURN_BEGAN.set(Instant::now());
}

impl Pace {
    const fn new() -> Self {
        Self { interval: Duration::ZERO, sampled_at: None, ended: Ended::NONE }
    }

    fn interval(&mut self, ended: Ended, now: Instant) -> Duration {
        self.ended = self.ended.and(ended);
        let elapsed = now - *self.sampled_at.get_or_insert(now);
        if elapsed >= SAMPLE_TIME {
            let Ended(calls, took) = std::mem::replace(&mut self.ended, Ended::NONE);
            let wanted = INTERVAL_MAX.min(took / calls.max(1) / INTERVAL_DIVISOR);
            let is_worth_it = wanted * calls >= elapsed * GATHERED_CALLS_MIN;
            self.interval = if is_worth_it { wanted } else { Duration::ZERO };
            self.sampled_at = Some(now);
        }
        self.interval
    }
}

impl Ended {
    const NONE: Self = Self(0, Duration::ZERO);

    fn and(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0), self.1 + other.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_that_are_many_and_long_wait_for_a_turn() {
        let (mut pace, mut now) = (Pace::new(), Instant::now());
        pace.interval(Ended::NONE, now);
        let mut micros_at = |per_second: u32, micros_each| {
            now += Duration::from_secs(1);
            let ended = Ended(per_second, Duration::from_micros(micros_each) * per_second);
            pace.interval(ended, now).as_micros()
        };
        assert_eq!(micros_at(13_000, 4_000), 500);
        assert_eq!(micros_at(13_000, 900_000), 1000);
        assert_eq!(micros_at(1_000, 32_000), 0, "a light load");
        assert_eq!(micros_at(10_000, 100), 0, "one call after another");
        assert_eq!(micros_at(0, 0), 0);
    }
}
