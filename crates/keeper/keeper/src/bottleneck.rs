//! [`Bottleneck`] times entries on their way to a commit, and names what is slow.

use std::time::Duration;

use paxos::Slot;

use crate::log::Log;
use crate::ranking::{Limits, Probe};
use crate::status::Trouble;

#[derive(Default)]
pub(crate) struct Bottleneck {
    synced: Wait,
    overtaken: Wait,
    held: Wait,
    committed: Wait,
    found: Option<Trouble>,
}

/// Times one entry after another on its way past some point.
#[derive(Default)]
struct Wait {
    end: Slot,
    since: Duration,
    last: Duration,
}

impl Bottleneck {
    pub fn found(&self) -> Option<Trouble> {
        self.found
    }

    /// `held` is how far a standby has the log, if this keeper replicates it. Returns how long
    /// entries that have committed without this keeper's disk still wait for it.
    pub fn sample(
        &mut self,
        log: &Log,
        held: Option<Slot>,
        probe: &Probe,
        limits: &Limits,
    ) -> Duration {
        let (end, now) = (log.end(), probe.clock());
        let disk = self.synced.time(log.synced(), end, now).max(probe.disk_time());
        let link = self.held.time(held.unwrap_or(end), end, now).max(probe.link_time());
        let commit = self.committed.time(held.map_or(end, |_| log.committed().end()), end, now);
        let troubles = [
            (disk > limits.slow_disk, Trouble::SlowDisk),
            (link > limits.slow_link * 2, Trouble::SlowLink),
            (commit > limits.silence, Trouble::SlowAcceptors),
        ];
        self.found = troubles.into_iter().find_map(|(is_so, it)| is_so.then_some(it));
        self.overtaken.time(log.synced(), log.committed().end(), now)
    }
}

impl Wait {
    fn time(&mut self, through: Slot, end: Slot, now: Duration) -> Duration {
        if through >= self.end.min(end) {
            *self = Self { end, since: now, last: now - self.since };
        }
        self.last.max(now - self.since)
    }
}
