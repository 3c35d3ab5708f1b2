//! One [`Sentry`] watches the keeper's link and clock for all its connections, so that a quiet
//! connection need not wake to look for itself.

use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use keeper_server::Host;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::keepalive::{INTERVAL, Keepalive};

/// The wall clock has been set if it is this far ahead of where the steady one would have it.
const CLOCK_STEP_MIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Sentry {
    congested: Notify,
    clock_was_set: Notify,
}

impl Sentry {
    pub async fn run(&self, host: &Host) {
        let mut base = (Instant::now(), SystemTime::now());
        loop {
            sleep(INTERVAL / 2).await;
            if host.link_is_congested() {
                self.congested.notify_waiters();
            }
            self.check_clock(&mut base, SystemTime::now());
        }
    }

    pub async fn rouse_while_congested(&self, keepalive: &Keepalive) -> Infallible {
        loop {
            self.congested.notified().await;
            keepalive.rouse();
        }
    }

    /// Returns once there is no `time_left` by the wall clock, even if that is set meanwhile.
    pub async fn until_no(&self, time_left: impl Fn() -> Option<Duration>) {
        loop {
            let was_set = self.clock_was_set.notified();
            let Some(left) = time_left() else { return };
            _ = tokio::time::timeout(left, was_set).await;
        }
    }

    /// `base` is a reading of both clocks. A sleeper that the wall clock has fallen behind only
    /// wakes early, and need not be told.
    fn check_clock(&self, base: &mut (Instant, SystemTime), wall: SystemTime) {
        let now = Instant::now();
        match wall.duration_since(base.1 + (now - base.0)) {
            Ok(ahead) if ahead < CLOCK_STEP_MIN => return,
            Ok(_) => self.clock_was_set.notify_waiters(),
            Err(_) => {}
        }
        *base = (now, wall);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_by_the_wall_clock_ends_when_that_is_set_past_its_end() {
        let (sentry, start, day) = (Sentry::default(), SystemTime::now(), Duration::from_hours(24));
        let (mut base, wall) = ((Instant::now(), start), Cell::new(start));
        let mut wait = pin!(sentry.until_no(|| (start + day).duration_since(wall.get()).ok()));
        for (time, has_ended) in [(start, false), (start - day, false), (start + 2 * day, true)] {
            wall.set(time);
            sentry.check_clock(&mut base, time);
            assert_eq!(wait.as_mut().now_or_never().is_some(), has_ended);
        }
    }
}
