//! A [`Tenure`] is the life of one executor, for a state machine that keeps things in memory.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// An idle leader runs several times a second. A longer gap is an outage.
const GAP_MAX: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Tenure {
    /// No other executor of this process has it. What another one wrote may never have committed.
    pub number: u64,
    /// How long it has taken writes, by the monotonic clock and without outages.
    pub served: Duration,
    /// The part of that in which commands did not wait for cleaning.
    pub admitted: Duration,
}

impl Tenure {
    pub(crate) fn begin() -> Self {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        Self {
            number: BEGUN.fetch_add(1, Relaxed),
            served: Duration::ZERO,
            admitted: Duration::ZERO,
        }
    }

    pub(crate) fn begin_run(&mut self, since_last_run: Option<Duration>, holds_clients: bool) {
        let step = since_last_run.unwrap_or_default().min(GAP_MAX);
        self.served += step;
        if !holds_clients {
            self.admitted += step;
        }
    }
}
