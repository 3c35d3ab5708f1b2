//! What a process counts as it happens, in Prometheus's default registry. How things stand is not
//! kept here, but read from the node's status at each scrape.
//!
//! Labels are shard numbers and words from the source code, so nothing of a record can get in.

mod disk_calls;
mod slot_times;
mod stages;
mod traffic;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{Histogram, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec};
use prometheus::{register_histogram_vec, register_int_counter};
use prometheus::{register_int_counter_vec, register_int_gauge, register_int_gauge_vec};

pub use disk_calls::{DiskSeconds, longest_disk_call};
pub use slot_times::{Frontiers, SlotTimes};
pub use stages::{Awaited, Busy, LeaderWaits};
pub use traffic::Traffic;

/// In seconds, and finest where a write across a WAN is expected to fall.
pub const LATENCY_BOUNDS: [f64; 20] = [
    0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.025, 0.03, 0.035, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15,
    0.25, 0.5, 1.0, 2.5, 5.0,
];

const UNIQUE: &str = "each name is registered once";

/// Of every log on the node's disk.
pub static SYNC_SECONDS: LazyLock<DiskSeconds> = LazyLock::new(|| {
    DiskSeconds::register("blindlog_fsync_seconds", "How long a sync of a file takes.")
});

/// Writes bypass the cache, so a slow disk often shows here and not in the sync that follows.
pub static WRITE_SECONDS: LazyLock<DiskSeconds> = LazyLock::new(|| {
    DiskSeconds::register("blindlog_disk_write_seconds", "How long a write to a file takes.")
});

pub static DROPPED_LOG_LINES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Lines of the log that were dropped, because nothing read the node's stderr.";
    register_int_counter!("blindlog_dropped_log_lines_total", help).expect(UNIQUE)
});

pub static UNRECORDED_CALLS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help =
        "Calls that the audit trail only counts, because the log took none of it for too long.";
    register_int_counter!("blindlog_unrecorded_calls_total", help).expect(UNIQUE)
});

static STALE_READS: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Reads that this keeper has answered though no leader could confirm them.";
    register_int_counter!("blindlog_stale_reads_total", help).expect(UNIQUE)
});

pub static AUDIT_UNBROKEN_SINCE: LazyLock<IntGauge> = LazyLock::new(|| {
    let help =
        "Since when no crash or lost disk of this keeper can have cost the audit trail a call.";
    register_int_gauge!("blindlog_audit_unbroken_since_seconds", help).expect(UNIQUE)
});

pub static COMPACTED_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Live values or fragments that this node has copied in order to free their files.";
    register_int_counter!("blindlog_compacted_bytes_total", help).expect(UNIQUE)
});

pub static COLD_WRITES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Writes that this keeper, as leader, has put off until their reads were in memory.";
    register_int_counter!("blindlog_cold_writes_total", help).expect(UNIQUE)
});

pub static SPREAD_PIECES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Values and fragments that this keeper has sent ahead of their slots.";
    register_int_counter!("blindlog_spread_pieces_total", help).expect(UNIQUE)
});

pub static SUPPLIED_PIECES: LazyLock<IntCounter> = LazyLock::new(|| {
    let help = "Values and fragments that this keeper has sent because those sent ahead were late.";
    register_int_counter!("blindlog_supplied_pieces_total", help).expect(UNIQUE)
});

pub static BODY_READS: LazyLock<BodyReads> = LazyLock::new(|| {
    let help = "Values that this keeper has read, by where it found them.";
    let all = register_int_counter_vec!("blindlog_value_reads_total", help, &["source"]);
    let all = all.expect(UNIQUE);
    let [recent, cache, file] = ["recent", "cache", "file"].map(|it| all.with_label_values(&[it]));
    BodyReads { recent, cache, file }
});

pub static INDEX_READS: LazyLock<IndexReads> = LazyLock::new(|| {
    let help = "Blocks of its index that this keeper has read, by where it found them.";
    let all = register_int_counter_vec!("blindlog_index_reads_total", help, &["source"]);
    let all = all.expect(UNIQUE);
    let [cache, file] = ["cache", "file"].map(|it| all.with_label_values(&[it]));
    IndexReads { cache, file }
});

static REQUESTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Requests from this keeper's clients.";
    register_int_counter_vec!("blindlog_requests_total", help, &["shard", "method", "outcome"])
        .expect(UNIQUE)
});

static REQUEST_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    let help = "How long this keeper takes over a read or a write that succeeds.";
    let bounds = LATENCY_BOUNDS.to_vec();
    register_histogram_vec!("blindlog_request_seconds", help, &["shard", "kind"], bounds)
        .expect(UNIQUE)
});

type RequestLabels = (Option<(u16, Kind)>, Outcome, &'static str);

thread_local! {
    /// Finding a meter by its labels takes longer than counting does, and a lock that threads share.
    static REQUEST_METERS: RefCell<BTreeMap<RequestLabels, (IntCounter, Option<Histogram>)>> =
        const { RefCell::new(BTreeMap::new()) };
}

static ELECTIONS_WON: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Times that this keeper has begun to lead.";
    register_int_counter_vec!("blindlog_elections_won_total", help, &["shard"]).expect(UNIQUE)
});

static CLEANED_BYTES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "What this keeper, as leader, has written to the log again in order to trim it.";
    register_int_counter_vec!("blindlog_cleaned_bytes_total", help, &["shard"]).expect(UNIQUE)
});

static WATCHES: LazyLock<IntGaugeVec> = LazyLock::new(|| {
    let help = "Watches that this keeper's clients have open.";
    register_int_gauge_vec!("blindlog_watches", help, &["shard"]).expect(UNIQUE)
});

static WATCH_EVENTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "Events that this keeper has sent to its clients' watches.";
    register_int_counter_vec!("blindlog_watch_events_total", help, &["shard"]).expect(UNIQUE)
});

pub fn cleaned_bytes(shard: u16) -> IntCounter {
    CLEANED_BYTES.with_label_values(&[shard.to_string()])
}

pub fn elections_won(shard: u16) -> IntCounter {
    ELECTIONS_WON.with_label_values(&[shard.to_string()])
}

pub struct BodyReads {
    recent: IntCounter,
    cache: IntCounter,
    file: IntCounter,
}

pub struct IndexReads {
    pub cache: IntCounter,
    pub file: IntCounter,
}

impl BodyReads {
    pub fn count(&self, recent: usize, cache: usize, file: usize) {
        for (counter, count) in [(&self.recent, recent), (&self.cache, cache), (&self.file, file)] {
            if count > 0 {
                counter.inc_by(count as u64);
            }
        }
    }
}

/// One client's watch. It counts as open until it is dropped.
pub struct Watch {
    open: IntGauge,
    events: IntCounter,
}

impl Watch {
    pub fn begin(shard: u16) -> Self {
        let labels = [shard.to_string()];
        let open = WATCHES.with_label_values(&labels);
        open.inc();
        Self { open, events: WATCH_EVENTS.with_label_values(&labels) }
    }

    pub fn sent(&self, events: usize) {
        self.events.inc_by(events as u64);
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.open.dec();
    }
}

/// One client's request. It is counted when dropped, so that none is missed.
pub struct Request {
    began: Instant,
    method: &'static str,
    route: Option<(u16, Kind)>,
    outcome: Outcome,
    is_taken: bool,
    staleness: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Read,
    Write,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Ok,
    /// The request was at fault.
    Invalid,
    Denied,
    /// There was no room for it.
    Busy,
    /// There was no leader, or no answer in time.
    Unavailable,
    /// The client gave up first.
    Abandoned,
}

impl Request {
    pub fn begin(method: &'static str) -> Self {
        Self {
            began: Instant::now(),
            method,
            route: None,
            outcome: Outcome::Abandoned,
            is_taken: false,
            staleness: None,
        }
    }

    /// For another task. What is left behind counts nothing.
    pub fn take(&mut self) -> Self {
        Self { is_taken: std::mem::replace(&mut self.is_taken, true), ..*self }
    }

    /// A request that ends before this, or is not for one shard, has an empty `shard` label.
    pub fn route(&mut self, shard: u16, kind: Kind) {
        self.route = Some((shard, kind));
    }

    /// Says that its answer may be out of date by so much.
    pub fn note_stale(&mut self, age: Duration) {
        STALE_READS.inc();
        self.staleness = Some(age);
    }

    pub fn staleness(&self) -> Option<Duration> {
        self.staleness
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn end(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        if self.is_taken {
            return;
        }
        let (route, method, outcome) = (self.route, self.method, self.outcome);
        let look_up = || {
            let shard = route.map(|(shard, _)| shard.to_string()).unwrap_or_default();
            let timed = route.filter(|_| outcome == Outcome::Ok);
            (
                REQUESTS.with_label_values(&[&shard, method, outcome.label()]),
                timed.map(|(_, kind)| REQUEST_SECONDS.with_label_values(&[&shard, kind.label()])),
            )
        };
        REQUEST_METERS.with_borrow_mut(|known| {
            let (count, seconds) = known.entry((route, outcome, method)).or_insert_with(look_up);
            count.inc();
            seconds.iter().for_each(|it| it.observe(self.began.elapsed().as_secs_f64()));
        });
    }
}

impl Kind {
    fn label(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
        }
    }
}

impl Outcome {
    fn label(self) -> &'static str {
        match self {
            Self::Ok => "ok",
            Self::Invalid => "invalid",
            Self::Denied => "denied",
            Self::Busy => "busy",
            Self::Unavailable => "unavailable",
            Self::Abandoned => "abandoned",
        }
    }
}
