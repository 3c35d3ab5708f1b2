//! Measures the timed run.
//!
//! A latency runs from when the request was due, and belongs to that second. A rate counts answers
//! in the second when they came, so a backlog that drains after the end does not flatter it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use crate::latency::Latencies;
use crate::operation::{Operation, Outcome};
use crate::report::{Run, Second, Watches};

/// Servers may put an address or an id in an error's text, making each a new reason.
const REASONS_MAX: usize = 32;
/// A whole patient of 8 KiB records is still small.
const SMALL_BYTES_MAX: usize = 128 << 10;

/// Times since the warm-up began.
#[derive(Clone, Copy)]
pub struct Timing {
    pub due: Duration,
    pub began: Duration,
    pub ended: Duration,
}

pub struct Tally {
    warm_up: Duration,
    duration: Duration,
    measured_from: SystemTime,
    whole: Period,
    small: Period,
    large: Period,
    seconds: Vec<Period>,
    /// Since progress was last shown, the warm-up included.
    recent: Period,
    lateness: Latencies,
    failures: BTreeMap<String, u64>,
    saved_bytes: u64,
    warm_up_saved_bytes: u64,
    last_write: Duration,
    longest_write_gap: Duration,
}

struct Period {
    writes_acknowledged: u64,
    writes_without_effect: u64,
    reads_answered: u64,
    writes: Latencies,
    reads: Latencies,
}

impl Tally {
    pub fn new(warm_up: Duration, duration: Duration) -> Self {
        let seconds = duration.as_secs_f64().ceil() as u64;
        Self {
            warm_up,
            duration,
            measured_from: SystemTime::now() + warm_up,
            whole: Period::with_significant_digits(3),
            small: Period::with_significant_digits(3),
            large: Period::with_significant_digits(3),
            seconds: (0..seconds).map(|_| Period::with_significant_digits(2)).collect(),
            recent: Period::with_significant_digits(2),
            lateness: Latencies::with_significant_digits(3),
            failures: BTreeMap::new(),
            saved_bytes: 0,
            warm_up_saved_bytes: 0,
            last_write: Duration::ZERO,
            longest_write_gap: Duration::ZERO,
        }
    }

    pub fn planned(&self) -> Duration {
        self.warm_up + self.duration
    }

    pub fn count(&mut self, operation: Operation, outcome: &Outcome, timing: Timing) {
        let took = timing.ended.saturating_sub(timing.due);
        let latency = if outcome.is_ok() { Ok(took) } else { Err(took) };
        self.recent.add_latency(operation, latency);
        if let Some(due) = self.measured(timing.due) {
            self.whole.add_latency(operation, latency);
            let by_size =
                if is_large(operation, outcome) { &mut self.large } else { &mut self.small };
            by_size.add_latency(operation, latency);
            self.seconds[due.as_secs() as usize].add_latency(operation, latency);
            self.lateness.add(Ok(timing.began.saturating_sub(timing.due)));
            if let Err(failure) = outcome {
                self.add_failure(failure.to_string());
            }
        }

        let Ok(answer) = outcome else { return };
        self.recent.add_answer(operation, answer.changed);
        let value_bytes = operation.value_bytes().filter(|_| answer.changed).unwrap_or(0);
        let saved_bytes = (operation.puts().count() * value_bytes) as u64;
        if timing.ended < self.warm_up {
            self.warm_up_saved_bytes += saved_bytes;
        }
        if let Some(ended) = self.measured(timing.ended) {
            self.saved_bytes += saved_bytes;
            self.whole.add_answer(operation, answer.changed);
            self.seconds[ended.as_secs() as usize].add_answer(operation, answer.changed);
            if answer.changed {
                self.close_write_gap(ended);
            }
        }
    }

    /// A line on what happened since the last call.
    pub fn take_recent(&mut self) -> String {
        let recent = std::mem::replace(&mut self.recent, Period::with_significant_digits(2));
        let (writes, reads) = (recent.writes.percentiles(), recent.reads.percentiles());
        format!(
            "{} writes (p99 {:.1} ms), {} reads (p99 {:.1} ms), {} failed",
            recent.writes_acknowledged,
            writes.p99_ms,
            recent.reads_answered,
            reads.p99_ms,
            writes.failed + reads.failed,
        )
    }

    pub fn summarize(mut self, watches: Watches) -> Run {
        self.close_write_gap(self.duration);
        let seconds = self.duration.as_secs_f64();
        let (writes, reads) = (self.whole.writes.percentiles(), self.whole.reads.percentiles());
        let since_epoch = self.measured_from.duration_since(SystemTime::UNIX_EPOCH);
        let timeline = self.seconds.iter().enumerate().map(|(second, period)| Second {
            second,
            writes_acknowledged: period.writes_acknowledged,
            reads_answered: period.reads_answered,
            writes: period.writes.percentiles(),
            reads: period.reads.percentiles(),
        });
        Run {
            started_unix_seconds: since_epoch.unwrap_or_default().as_secs_f64(),
            seconds,
            offered_per_second: (writes.requests + reads.requests) as f64 / seconds,
            writes_per_second: self.whole.writes_acknowledged as f64 / seconds,
            reads_per_second: self.whole.reads_answered as f64 / seconds,
            saved_bytes: self.saved_bytes,
            warm_up_saved_bytes: self.warm_up_saved_bytes,
            writes_without_effect: self.whole.writes_without_effect,
            longest_write_gap_ms: self.longest_write_gap.as_secs_f64() * 1000.0,
            writes,
            reads,
            small_writes: self.small.writes.percentiles(),
            small_reads: self.small.reads.percentiles(),
            large_writes: self.large.writes.percentiles(),
            large_reads: self.large.reads.percentiles(),
            watches,
            generator_lateness: self.lateness.percentiles(),
            timeline: timeline.collect(),
            failures: self.failures,
        }
    }

    /// How far into the measured time `at` lies, if it does.
    fn measured(&self, at: Duration) -> Option<Duration> {
        at.checked_sub(self.warm_up).filter(|at| *at < self.duration)
    }

    fn close_write_gap(&mut self, at: Duration) {
        self.longest_write_gap = self.longest_write_gap.max(at.saturating_sub(self.last_write));
        self.last_write = self.last_write.max(at);
    }

    fn add_failure(&mut self, reason: String) {
        let fits = self.failures.len() < REASONS_MAX || self.failures.contains_key(&reason);
        *self.failures.entry(if fits { reason } else { "other".into() }).or_default() += 1;
    }
}

fn is_large(operation: Operation, outcome: &Outcome) -> bool {
    let sent = operation.puts().count() * operation.value_bytes().unwrap_or(0);
    match outcome {
        Ok(answer) => sent + answer.seen_bytes > SMALL_BYTES_MAX,
        Err(_) => sent > SMALL_BYTES_MAX || matches!(operation, Operation::Scan { .. }),
    }
}

impl Period {
    fn with_significant_digits(digits: u8) -> Self {
        Self {
            writes_acknowledged: 0,
            writes_without_effect: 0,
            reads_answered: 0,
            writes: Latencies::with_significant_digits(digits),
            reads: Latencies::with_significant_digits(digits),
        }
    }

    fn add_latency(&mut self, operation: Operation, latency: Result<Duration, Duration>) {
        if operation.is_write() { self.writes.add(latency) } else { self.reads.add(latency) }
    }

    fn add_answer(&mut self, operation: Operation, changed: bool) {
        match (operation.is_write(), changed) {
            (true, true) => self.writes_acknowledged += 1,
            (true, false) => self.writes_without_effect += 1,
            (false, _) => self.reads_answered += 1,
        }
    }
}
