//! While the keeper is busy, a thread that serves clients works in turns, and lets calls gather
//! between them. Waking for each would cost more than the call does.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Twice as long saves little more.
const TURN_INTERVAL: Duration = Duration::from_micros(500);

thread_local!(static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now()));

pub fn wait_for_next() {
    std::thread::sleep(TURN_INTERVAL.saturating_sub(TURN_BEGAN.get().elapsed()));
    TURN_BEGAN.set(Instant::now());
}
