//! The [`LeaseClock`] counts the milliseconds in which leaders have taken renewals. It never runs
//! faster than a monotonic clock, so a lease can end late, and never early.
//!
//! A new leader goes on from the last reading in the log. So neither an outage nor a wall clock counts,
//! and a long lease ends however often leaders change.

use std::time::Duration;

use parking_lot::Mutex;
use store::{Error, Tenure, Transaction};

use super::rows::{IN_DOUBT, Progress};

/// An idle leader runs every 200 ms. Of a longer gap only this counts, since renewals were waiting too.
const STEP_MAX: Duration = Duration::from_millis(300);
/// Added to each TTL. A renewal's reading may lack the step that was under way when it arrived.
pub const SLACK_MS: u64 = STEP_MAX.as_millis() as u64;
/// After a failover or a refusal the clock stands still, while holders find a keeper and try again.
const PAUSE: Duration = Duration::from_secs(2);
/// A reading goes into the log at least this often, while there is any lease.
pub const SAVING_MS: u64 = 1000;
/// How often the leader looks for leases that are due.
const LOOKING_MS: u64 = 50;

#[derive(Default)]
pub struct LeaseClock(Mutex<Option<Running>>);

struct Running {
    tenure: Tenure,
    reading: Duration,
    paused_for: Duration,
    looks_at_ms: u64,
}

impl LeaseClock {
    pub fn read(&self, tx: &Transaction) -> Result<u64, Error> {
        let logged = || Ok(Progress::load(tx)?.map_or(IN_DOUBT + 1, |it| it.reading_ms));
        let Some(tenure) = tx.tenure() else { return logged() };
        let mut guard = self.0.lock();
        let clock = match guard.take().filter(|it| it.tenure.number == tenure.number) {
            Some(clock) => guard.insert(clock),
            None => {
                let reading = Duration::from_millis(logged()?);
                guard.insert(Running {
                    tenure,
                    reading,
                    paused_for: PAUSE.saturating_sub(tenure.admitted),
                    looks_at_ms: 0,
                })
            }
        };
        let step = (tenure.admitted - clock.tenure.admitted).min(STEP_MAX);
        clock.reading += step.saturating_sub(clock.paused_for);
        (clock.tenure, clock.paused_for) = (tenure, clock.paused_for.saturating_sub(step));
        Ok(clock.reading.as_millis() as u64)
    }

    /// A reading, if it is time to look for leases that are due.
    pub fn read_if_due(&self, tx: &Transaction) -> Result<Option<u64>, Error> {
        let (now_ms, mut clock) = (self.read(tx)?, self.0.lock());
        let due = clock.as_mut().filter(|it| it.looks_at_ms <= now_ms);
        Ok(due.map(|it| it.looks_at_ms = now_ms + LOOKING_MS).map(|()| now_ms))
    }

    pub fn stay_due(&self) {
        self.0.lock().iter_mut().for_each(|it| it.looks_at_ms = 0);
    }

    pub fn pause(&self) {
        self.0.lock().iter_mut().for_each(|it| it.paused_for = PAUSE);
    }
}
