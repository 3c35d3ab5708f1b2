//! [`Traffic`] sums up a keeper's metrics for the status page.

use std::collections::BTreeMap;

use prometheus::core::Collector;
use prometheus::proto::Metric;
use serde::{Deserialize, Serialize};

use crate::slot_times::STAGE_SECONDS;
use crate::stages::WAIT_SECONDS;
use crate::{ClientTotals, Kind, LATENCY_BOUNDS, Outcome, REQUEST_SECONDS, REQUESTS};

/// A keeper's requests since it started, over all shards: what the status page draws.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// How many took no longer than each of [`LATENCY_BOUNDS`], and then how many there were.
    pub writes: Vec<u64>,
    pub reads: Vec<u64>,
    /// Through no fault of their own.
    pub failed: u64,
    /// As leader, by stage: how many slots have reached it, and the sum of their times.
    pub stage_slots: BTreeMap<String, f64>,
    pub stage_seconds: BTreeMap<String, f64>,
    /// Its time as leader, by what it waited for.
    pub wait_seconds: BTreeMap<String, f64>,
    /// The release before does not say.
    #[serde(default)]
    pub clients: BTreeMap<String, ClientTotals>,
}

impl Traffic {
    pub fn so_far() -> Self {
        let latencies = |kind: Kind| {
            let mut totals = vec![0; LATENCY_BOUNDS.len() + 1];
            for series in labelled(&*REQUEST_SECONDS, &[kind.label()]) {
                let histogram = series.get_histogram();
                let counts = histogram.get_bucket().iter().map(|bucket| bucket.cumulative_count());
                let counts = counts.chain([histogram.get_sample_count()]);
                totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
            }
            totals
        };
        let failures =
            [Outcome::Busy, Outcome::Unavailable, Outcome::Abandoned].map(Outcome::label);
        let failed = labelled(&*REQUESTS, &failures).map(|it| it.get_counter().get_value() as u64);
        Self {
            writes: latencies(Kind::Write),
            reads: latencies(Kind::Read),
            failed: failed.sum(),
            stage_slots: by_label(&*STAGE_SECONDS, |it| {
                it.get_histogram().get_sample_count() as f64
            }),
            stage_seconds: by_label(&*STAGE_SECONDS, |it| it.get_histogram().get_sample_sum()),
            clients: ClientTotals::of_all(),
            wait_seconds: by_label(&*WAIT_SECONDS, |it| it.get_counter().get_value()),
        }
    }
}

/// The series that have a label with one of these values.
fn labelled(family: &impl Collector, values: &[&str]) -> impl Iterator<Item = Metric> {
    let series = family.collect().into_iter().flat_map(|mut family| family.take_metric());
    series.filter(|it| it.get_label().iter().any(|label| values.contains(&label.value())))
}

/// Adds up the series of all shards, by their other label.
fn by_label(family: &impl Collector, read: impl Fn(&Metric) -> f64) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for series in family.collect().into_iter().flat_map(|mut family| family.take_metric()) {
        for label in series.get_label().iter().filter(|it| it.name() != "shard") {
            *sums.entry(label.value().to_owned()).or_default() += read(&series);
        }
    }
    sums
}
