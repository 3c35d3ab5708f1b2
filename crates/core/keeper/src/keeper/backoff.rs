//! A [`Backoff`] is extra time for a step of an election that was last given too little.

use std::time::Duration;

/// A minute and a half, by default.
const TIMEOUTS_MAX: u32 = 128;

#[derive(Default)]
pub(super) struct Backoff {
    time: Duration,
    /// A keeper that cannot hear the others never learns that an election has succeeded.
    until: Duration,
}

impl Backoff {
    /// A term has failed after `lasted`. The next gets about twice as long.
    pub fn raise(&mut self, lasted: Duration, election_timeout: Duration, now: Duration) {
        let most = ((self.time(now) + election_timeout) * 4).min(election_timeout * TIMEOUTS_MAX);
        self.time = (lasted * 2).min(most);
        self.until = now + (self.time + election_timeout) * 8;
    }

    pub fn time(&self, now: Duration) -> Duration {
        if now < self.until { self.time } else { Duration::ZERO }
    }
}
