//! Each keeper tells a backup its [`Age`]. So the backup knows how long ago its last run was, though its
//! own machine has changed or been rebooted.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use store::Uptime;

/// How long a keeper's machine and its process have been running.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Age {
    pub machine: Option<Uptime>,
    /// Random for each start of the process.
    pub run: u64,
    pub process: Duration,
}

/// The start of this process.
#[derive(Clone, Copy)]
pub struct Start {
    run: u64,
    at: Instant,
}

impl Age {
    /// At least so long has passed since the same keeper had an `earlier` age.
    pub fn since(self, earlier: Self) -> Duration {
        let by_machine = self.machine.zip(earlier.machine).and_then(|(now, then)| now.since(then));
        let before = if self.run == earlier.run { earlier.process } else { Duration::ZERO };
        by_machine.unwrap_or(self.process.saturating_sub(before))
    }
}

impl Start {
    pub fn now() -> Self {
        Self { run: rand::random(), at: Instant::now() }
    }

    pub fn age(self) -> Age {
        Age { machine: Uptime::now(), run: self.run, process: self.at.elapsed() }
    }
}
