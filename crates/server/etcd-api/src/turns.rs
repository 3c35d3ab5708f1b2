//! While the keeper is busy, a thread that serves clients works in turns, and lets calls gather
//! between them. Waking for each would cost more than the call does.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Turns are this part of a call's usual time apart, so that waiting for one on the way in and on
/// the way out costs it 5%. That is 1.4 ms across Larkspur's WAN.
const INTERVAL_DIVISOR: u32 = 20;
const INTERVAL_MAX: Duration = Duration::from_millis(2);
/// While there is a [`Transfer`].
const SHORT_INTERVAL: Duration = Duration::from_micros(250);
/// The usual time is an average over about this many calls.
const CALLS_AVERAGED: u32 = 64;

/// Shared by all threads, since some may serve only watches.
static INTERVAL_NANOS: AtomicU64 = AtomicU64::new(0);
static TRANSFERS: AtomicUsize = AtomicUsize::new(0);

thread_local!(static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now()));

/// A message on its way in that needs a turn for each window of it.
pub struct Transfer(());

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

/// An update that another thread overwrites is no loss.
pub fn note_call(took: Duration) {
    let wanted = INTERVAL_MAX.min(took / INTERVAL_DIVISOR);
    let average = (interval() * (CALLS_AVERAGED - 1) + wanted) / CALLS_AVERAGED;
    INTERVAL_NANOS.store(average.as_nanos() as u64, Relaxed);
}

pub fn wait_for_next() {
    let longest = if TRANSFERS.load(Relaxed) > 0 { SHORT_INTERVAL } else { INTERVAL_MAX };
    std::thread::sleep(interval().min(longest).saturating_sub(TURN_BEGAN.get().elapsed()));
    TURN_BEGAN.set(Instant::now());
}

fn interval() -> Duration {
    Duration::from_nanos(INTERVAL_NANOS.load(Relaxed))
}
