//! The result, as a table and as JSON. Scripts depend on the names of these fields.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// A generator that starts 1% of its requests later than this is blurring what it measures.
const LATENESS_P99_MS_MAX: f64 = 2.0;

#[derive(Serialize)]
pub struct Report {
    /// The timed run, unless its duration was zero.
    #[serde(flatten)]
    pub run: Option<Run>,
    pub sweeps: Vec<Sweep>,
    pub value_bytes_mean: usize,
    pub wrong_answers: u64,
    pub first_wrong_answers: Vec<String>,
}

#[derive(Serialize)]
pub struct Run {
    /// When the warm-up ended, to line the timeline up with faults.
    pub started_unix_seconds: f64,
    pub seconds: f64,
    pub offered_per_second: f64,
    /// Only acknowledged writes that changed the store. A transaction counts once.
    pub writes_per_second: f64,
    pub reads_per_second: f64,
    /// Of the values in acknowledged writes.
    pub saved_bytes: u64,
    pub warm_up_saved_bytes: u64,
    /// Compares that failed, and deletes of nothing. They do count in the writes' latency.
    pub writes_without_effect: u64,
    pub longest_write_gap_ms: f64,
    pub writes: Percentiles,
    pub reads: Percentiles,
    /// Those among them that moved at most 128 KiB of values. A failed scan is not among them.
    pub small_writes: Percentiles,
    pub small_reads: Percentiles,
    pub large_writes: Percentiles,
    pub large_reads: Percentiles,
    pub watches: Watches,
    /// How long after their due time requests were started. The latencies include it.
    pub generator_lateness: Percentiles,
    pub failures: BTreeMap<String, u64>,
    pub timeline: Vec<Second>,
}

/// The answers that came during one second, and the latencies of the requests due in it.
#[derive(Serialize)]
pub struct Second {
    pub second: usize,
    pub writes_acknowledged: u64,
    pub reads_answered: u64,
    pub writes: Percentiles,
    pub reads: Percentiles,
}

/// A percentile that falls on a failed request is infinite, which JSON shows as `null`.
#[derive(Serialize)]
pub struct Percentiles {
    pub requests: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p99_9_ms: f64,
    pub max_ms: f64,
    /// Under overload: how long those that got an answer waited, and how long the others did.
    pub answered_p99_ms: f64,
    pub failed_p99_ms: f64,
}

#[derive(Default, Serialize)]
pub struct Watches {
    pub events: u64,
    /// Watches that the store ended or cancelled, or that fell silent with their endpoint. They are not resumed.
    pub broken: u64,
}

/// A load, a verification or a read-back.
#[derive(Serialize)]
pub struct Sweep {
    pub name: &'static str,
    /// Records written, or found and checked.
    pub records: u64,
    /// Those that were found as the timed run had written them.
    pub records_from_run: u64,
    pub seconds: f64,
    /// Requests that were left when the store stopped answering.
    pub unanswered: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(run) = &self.run {
            write!(f, "{run}")?;
        }
        for Sweep { name, records, seconds, .. } in &self.sweeps {
            let rate = *records as f64 / seconds;
            writeln!(f, "{name}: {records} records in {seconds:.1} s, {rate:.0} a second")?;
        }
        writeln!(f, "wrong answers: {}", self.wrong_answers)?;
        self.first_wrong_answers.iter().try_for_each(|wrong| writeln!(f, "  {wrong}"))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "offered {:.0} requests/s for {} s\n", self.offered_per_second, self.seconds)?;
        write!(f, "{:6}", "")?;
        for title in ["done/s", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "max ms", "failed"] {
            write!(f, "{title:>10}")?;
        }
        writeln!(f, "\nwrites{:10.0}{}", self.writes_per_second, self.writes)?;
        writeln!(f, "reads {:10.0}{}", self.reads_per_second, self.reads)?;
        for (name, small, large) in [
            ("writes", &self.small_writes, &self.large_writes),
            ("reads", &self.small_reads, &self.large_reads),
        ] {
            if large.requests > 0 {
                writeln!(f, "{:16}{small}", format!("small {name}"))?;
                writeln!(f, "{:16}{large}", format!("large {name}"))?;
            }
        }
        writeln!(f)?;
        let Watches { events, broken } = self.watches;
        if events + broken > 0 {
            writeln!(f, "watchers got {events} events, and {broken} watches broke")?;
        }

        for (reason, count) in &self.failures {
            writeln!(f, "failed: {count} x {reason}")?;
        }
        if self.writes.requests > 0 {
            let gap = self.longest_write_gap_ms;
            writeln!(f, "longest gap without an acknowledged write: {gap:.1} ms")?;
            let idle = self.writes_without_effect;
            writeln!(f, "failed compares and deletes of nothing, not counted as done: {idle}")?;
        }
        let Percentiles { p99_ms, max_ms, .. } = self.generator_lateness;
        writeln!(f, "requests started late by: p99 {p99_ms:.2} ms, max {max_ms:.2} ms")?;
        if p99_ms > LATENESS_P99_MS_MAX {
            writeln!(
                f,
                "WARNING: the generator fell behind; it needs more --threads or more cores"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for millis in [self.p50_ms, self.p90_ms, self.p99_ms, self.p99_9_ms, self.max_ms] {
            write!(f, "{millis:10.2}")?;
        }
        write!(f, "{:10}", self.failed)
    }
}
