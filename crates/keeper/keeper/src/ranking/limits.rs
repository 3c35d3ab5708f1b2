//! The times by which keepers judge each other. All are parts of the election timeout, and are
//! given here for its default of 700 ms.

use std::time::Duration;

use paxos::Quorums;
use paxos::leader::Timing;

use crate::settings::Settings;

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub quorums: Quorums,
    /// 50 ms, between two probes of the acceptors.
    pub tick: Duration,
    /// 100 ms for a round trip: three times Larkspur's longest.
    pub slow_link: Duration,
    /// 250 ms for a sync.
    pub slow_disk: Duration,
    /// 400 ms: how long a leader must be slower than a rival.
    pub wait: Duration,
    /// 600 ms. A job that has not moved then counts as a slow sync. With a trial's 400 ms and the
    /// `wait`, it costs the lead after about the `grace`.
    pub stalled_job: Duration,
    /// 1.05 s. An acceptor that has not answered has then stalled.
    pub silence: Duration,
    /// 1.4 s: how long a leader must be less able than a rival. What is cured sooner is not worth an
    /// election.
    pub grace: Duration,
    /// 3.5 s. A disk has then hung.
    pub hung: Duration,
    /// 4.9 s: how long a trouble counts after the last sign of it.
    pub memory: Duration,
    /// 42 s: the longest pause between trials.
    pub long: Duration,
}

impl Limits {
    pub fn new(settings: &Settings) -> Self {
        Self::of(settings.quorums, settings.tuning.election_timeout)
    }

    pub(super) fn of(quorums: Quorums, timeout: Duration) -> Self {
        let timing = Timing::for_election_timeout(timeout);
        Self {
            quorums,
            tick: timing.heartbeat,
            slow_link: timing.heartbeat * 2,
            slow_disk: timing.heartbeat * 5,
            wait: timing.heartbeat * 8,
            stalled_job: timing.heartbeat * 12,
            silence: timing.silence,
            grace: timeout * 2,
            hung: timing.stall,
            memory: timeout * 7,
            long: timeout * 60,
        }
    }

    /// Whether no quorum can do without so many acceptors. Liars alone are too few.
    pub fn spoil_quorum(&self, acceptors: usize) -> bool {
        acceptors > self.quorums.acceptors() - self.quorums.accept()
    }
}
