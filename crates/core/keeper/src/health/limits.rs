//! The times by which keepers judge each other. All are parts of the election timeout, and are
//! given here for its default of 700 ms.

use std::time::Duration;

use crate::settings::Settings;

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// 50 ms, between two samples.
    pub tick: Duration,
    /// 100 ms, for a commit or a round trip: three times Larkspur's longest.
    pub slow_network: Duration,
    /// 200 ms without a heartbeat: the least that TCP waits before it sends a lost packet again.
    pub gap: Duration,
    /// 250 ms, for a job or a sync.
    pub slow_disk: Duration,
    /// 350 ms. A standby whose disk takes longer than this is no improvement on any other.
    pub tolerable_disk: Duration,
    /// 1.05 s: how long a disk must be slow, or the space on it worse than another's.
    pub lasting: Duration,
    /// 1.4 s. With a transfer and an election, that leaves a second of the three promised.
    pub hung: Duration,
    /// 600 ms: how long a link is tested.
    pub test: Duration,
    /// 400 ms: how long a standby that has passed a test waits to be told to take over.
    pub transfer: Duration,
    /// 250 ms. An overloaded link has quiet moments, while every sender backs off.
    pub lull: Duration,
    /// 500 ms: how long a lost packet, or a gap that an acceptor has told of, counts.
    pub recent: Duration,
    /// 4.9 s: how long a keeper stays impaired after the last sign of it.
    pub probation: Duration,
    /// 42 s, for the longest pause between tests, and the longest that a verdict is distrusted.
    pub long: Duration,
}

impl Limits {
    pub fn new(settings: &Settings) -> Self {
        Self::of(settings.tuning.election_timeout, settings.timing().heartbeat)
    }

    pub fn of(timeout: Duration, tick: Duration) -> Self {
        Self {
            tick,
            slow_network: tick * 2,
            gap: tick * 4,
            slow_disk: tick * 5,
            tolerable_disk: timeout / 2,
            lasting: timeout * 3 / 2,
            hung: timeout * 2,
            test: tick * 12,
            transfer: tick * 8,
            lull: tick * 5,
            recent: tick * 10,
            probation: timeout * 7,
            long: timeout * 60,
        }
    }
}
