//! What a process counts as it happens, in Prometheus's default registry. How things stand is not
//! kept here, but read from the node's status at each scrape.
//!
//! Labels are shard numbers, clients' names and words from the source code, so nothing of a record can get in.

mod clients;
mod disk_calls;
mod slot_times;
mod slow;
mod stages;
mod traffic;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use prometheus::{Histogram, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec};
use prometheus::{register_histogram_vec, register_int_counter};
use prometheus::{register_int_counter_vec, register_int_gauge, register_int_gauge_vec};

pub use clients::{Client, ClientTotals};
pub use disk_calls::{DiskSeconds, longest_disk_call};
pub use slot_times::{Frontiers, SlotTimes};
pub use slow::SlowRequest;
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

pub static STALE_READS: LazyLock<IntCounter> = LazyLock::new(|| {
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
    client: &'static Client,
    /// When its message had arrived, it was routed, and it had its answer. Zero until then.
    marks_micros: [u32; 3],
    request_bytes: u32,
    response_bytes: u32,
    stale_seconds: u32,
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
    pub fn begin(method: &'static str, client: &'static Client) -> Self {
        Self {
            began: Instant::now(),
            method,
            route: None,
            outcome: Outcome::Abandoned,
            is_taken: false,
            client,
            marks_micros: [0; 3],
            request_bytes: 0,
            response_bytes: 0,
            stale_seconds: 0,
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

    pub fn note_message(&mut self, bytes: usize) {
        self.request_bytes = bytes as u32;
        self.mark_once(0);
    }

    /// It has been checked, and goes to its shard.
    pub fn note_dispatch(&mut self) {
        self.mark_once(1);
    }

    /// A get that leaves its turn passes the first stages again.
    fn mark_once(&mut self, stage: usize) {
        if self.marks_micros[stage] == 0 {
            self.marks_micros[stage] = micros(self.elapsed());
        }
    }

    /// It had its answer after `took`.
    pub fn note_answer(&mut self, bytes: usize, took: Duration) {
        (self.response_bytes, self.marks_micros[2]) = (bytes as u32, micros(took));
    }

    /// A stage that was not reached gets no time, and one that did not end gets the rest.
    fn stages(&self, took: Duration) -> [Duration; 4] {
        let (mut ends, mut end) = ([took; 4], took);
        for (at, &mark) in self.marks_micros.iter().enumerate().rev() {
            end = if mark > 0 { end.min(Duration::from_micros(mark.into())) } else { end };
            ends[at] = end;
        }
        std::array::from_fn(|at| ends[at] - at.checked_sub(1).map_or(Duration::ZERO, |it| ends[it]))
    }

    /// Says that its answer may be out of date by so much.
    pub fn note_stale(&mut self, age: Duration) {
        STALE_READS.inc();
        self.stale_seconds = u32::try_from(age.as_secs() + 1).unwrap_or(u32::MAX);
    }

    /// Rounded up.
    pub fn stale_seconds(&self) -> Option<u32> {
        Some(self.stale_seconds).filter(|&it| it > 0)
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
        let took = self.began.elapsed();
        self.client.count(ClientTotals {
            requests: 1,
            failed: (outcome != Outcome::Ok).into(),
            micros: took.as_micros() as u64,
            received_bytes: self.request_bytes.into(),
            sent_bytes: self.response_bytes.into(),
        });
        // Locks and streams are meant to last.
        if SlowRequest::is_slow(took.as_micros() as u64)
            && !["other", "range_stream"].contains(&method)
        {
            SlowRequest {
                client: &self.client.name,
                method,
                shard: route.map(|it| it.0),
                outcome: outcome.label(),
                request_bytes: self.request_bytes,
                response_bytes: self.response_bytes,
                stages: self.stages(took),
                omitted: 0,
            }
            .report();
        }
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
            seconds.iter().for_each(|it| it.observe(took.as_secs_f64()));
        });
    }
}

/// Never zero.
fn micros(time: Duration) -> u32 {
    time.as_micros().clamp(1, u32::MAX.into()) as u32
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
