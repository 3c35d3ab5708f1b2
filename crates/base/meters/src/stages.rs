//! Where a log's time goes: what its leader waits for, and how busy each stage is that works in order.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{Counter, CounterVec, register_counter_vec};

use crate::UNIQUE;

pub(crate) static WAIT_SECONDS: LazyLock<CounterVec> = LazyLock::new(|| {
    let help = "This keeper's time as leader, by what kept it from executing more writes.";
    register_counter_vec!("blindlog_leader_wait_seconds_total", help, &["shard", "reason"])
        .expect(UNIQUE)
});

static BUSY_SECONDS: LazyLock<CounterVec> = LazyLock::new(|| {
    let help =
        "Time at work of a stage that does one thing at a time. At a rate of 1 it is the limit.";
    register_counter_vec!("blindlog_busy_seconds_total", help, &["shard", "stage"]).expect(UNIQUE)
});

/// What keeps a leader from executing more writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// No write is queued.
    Clients,
    /// A batch is gathering.
    Batch,
    /// Earlier writes are still being executed.
    Executor,
    /// Too much is proposed and not yet committed or applied.
    Window,
    /// The disks are nearly full, so writes are rationed.
    Space,
    /// Garbage collection is at its limit.
    Cleaning,
    /// Writes are slowed so that a node can catch up.
    Laggard,
    /// Too few acceptors vote.
    Quorum,
}

/// Adds up one leader's time by what it waits for.
pub struct LeaderWaits {
    seconds: [Counter; Awaited::ALL.len()],
    awaited: Awaited,
    since: Duration,
}

/// Adds up the time for which one stage is at work.
#[derive(Clone)]
pub struct Busy(Counter);

impl Awaited {
    pub const ALL: [Self; 8] = [
        Self::Clients,
        Self::Batch,
        Self::Executor,
        Self::Window,
        Self::Space,
        Self::Cleaning,
        Self::Laggard,
        Self::Quorum,
    ];

    pub fn label(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl LeaderWaits {
    pub fn new(shard: u16, now: Duration) -> Self {
        let series = |it: Awaited| WAIT_SECONDS.with_label_values(&[shard.to_string(), it.label()]);
        Self { seconds: Awaited::ALL.map(series), awaited: Awaited::Clients, since: now }
    }

    /// The time from `now` until the next call counts for `awaited`.
    pub fn note(&mut self, awaited: Awaited, now: Duration) {
        self.seconds[self.awaited as usize].inc_by((now - self.since).as_secs_f64());
        (self.awaited, self.since) = (awaited, now);
    }
}

impl Busy {
    pub fn new(shard: u16, stage: &str) -> Self {
        Self(BUSY_SECONDS.with_label_values(&[&shard.to_string(), stage]))
    }

    pub fn add(&self, time: Duration) {
        self.0.inc_by(time.as_secs_f64());
    }

    pub fn total(&self) -> Duration {
        Duration::from_secs_f64(self.0.get())
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        self.add(began.elapsed());
        result
    }
}
