//! An [`Uptime`] is a moment by a clock that nobody sets, and that goes on between a backup's runs.

use std::fs;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::selection::fingerprint;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: u128,
    pub since_boot: Duration,
}

impl Uptime {
    pub fn now() -> Option<Self> {
        let boot = first_word("/proc/sys/kernel/random/boot_id")?;
        let seconds = first_word("/proc/uptime")?.parse().ok()?;
        // A time namespace has an uptime of its own, under the same boot id.
        let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
        Some(Self {
            boot: u128::from_be_bytes(fingerprint(&[boot.as_bytes(), &offsets].concat())),
            since_boot: Duration::try_from_secs_f64(seconds).ok()?,
        })
    }

    /// `None` on another machine, or after a reboot.
    pub fn elapsed(self) -> Option<Duration> {
        Self::now().filter(|it| it.boot == self.boot)?.since_boot.checked_sub(self.since_boot)
    }
}

fn first_word(path: &str) -> Option<String> {
    fs::read_to_string(path).ok()?.split_whitespace().next().map(str::to_owned)
}
