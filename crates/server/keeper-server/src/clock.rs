//! A keeper's [`Clock`] goes on while the machine is suspended, which an `Instant` does not. So no
//! lease outlasts a suspension.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub struct Clock {
    started: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: since_boot() }
    }

    pub fn elapsed(&self) -> Duration {
        since_boot() - self.started
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
