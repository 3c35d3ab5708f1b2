//! An [`Uptime`] is a moment by a clock that nobody sets, and that goes on between a program's runs.

use std::fs;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: u128,
    pub since_boot: Duration,
}

impl Uptime {
    pub fn now() -> Option<Self> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        // A time namespace has an uptime of its own, under the same boot id.
        let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
        Some(Self {
            boot: xxh3_128(&[boot, offsets].concat()),
            since_boot: clock_gettime(ClockId::Boottime).try_into().ok()?,
        })
    }

    /// `None` on another machine, or after a reboot.
    pub fn elapsed(self) -> Option<Duration> {
        Self::now()?.since(self)
    }

    pub fn since(self, earlier: Self) -> Option<Duration> {
        self.since_boot.checked_sub(earlier.since_boot).filter(|_| self.boot == earlier.boot)
    }
}
