//! What each client has asked of this keeper, by its name in `cluster.toml`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use prometheus::proto::MetricFamily;
use prometheus::{CounterVec, Opts, Registry};
use serde::{Deserialize, Serialize};

/// Threads count apart, so that they share no cache line.
const STRIPES: usize = 16;

/// Each follows `blindlog_client_`, and is in the order of [`ClientTotals::values`].
const COUNTERS: [(&str, &str); 5] = [
    ("requests_total", "Requests from this client."),
    ("failed_requests_total", "Those that were refused, timed out or were given up."),
    ("request_seconds_total", "The time that all its requests took."),
    ("received_bytes_total", "The size of its requests."),
    ("sent_bytes_total", "The size of the answers to them."),
];

static CLIENTS: Mutex<BTreeMap<String, &'static Client>> = Mutex::new(BTreeMap::new());
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static STRIPE: usize = THREADS.fetch_add(1, Relaxed) % STRIPES;
}

pub struct Client {
    pub name: String,
    stripes: [Stripe; STRIPES],
}

#[derive(Default)]
#[repr(align(64))]
struct Stripe([AtomicU64; COUNTERS.len()]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClientTotals {
    pub requests: u64,
    pub failed: u64,
    pub micros: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

impl Client {
    /// It is never freed, so `name` must be one that an administrator has admitted.
    pub fn named(name: &str) -> &'static Self {
        let new = |name: &String| -> &Self {
            Box::leak(Box::new(Self { name: name.clone(), stripes: Default::default() }))
        };
        CLIENTS.lock().entry(name.to_owned()).or_insert_with_key(new)
    }

    pub(crate) fn count(&self, request: ClientTotals) {
        let Stripe(counters) = &self.stripes[STRIPE.with(|it| *it)];
        for (counter, value) in counters.iter().zip(request.values()).filter(|it| it.1 > 0) {
            counter.fetch_add(value, Relaxed);
        }
    }

    fn totals(&self) -> ClientTotals {
        let sum = |at: usize| self.stripes.iter().map(|it| it.0[at].load(Relaxed)).sum();
        let [requests, failed, micros, received_bytes, sent_bytes] = std::array::from_fn(sum);
        ClientTotals { requests, failed, micros, received_bytes, sent_bytes }
    }
}

impl ClientTotals {
    /// Since the process started.
    pub fn of_all() -> BTreeMap<String, Self> {
        CLIENTS.lock().iter().map(|(name, it)| (name.clone(), it.totals())).collect()
    }

    /// For a scrape.
    pub fn gather() -> Vec<MetricFamily> {
        let (registry, all) = (Registry::new(), Self::of_all());
        for (at, (name, help)) in COUNTERS.into_iter().enumerate() {
            let options = Opts::new(name, help).namespace("blindlog_client");
            let counter = CounterVec::new(options, &["client"]).expect("the names are valid");
            let unit = if name.contains("seconds") { 1e-6 } else { 1.0 };
            for (client, totals) in &all {
                counter.with_label_values(&[client]).inc_by(totals.values()[at] as f64 * unit);
            }
            registry.register(Box::new(counter)).expect("the names differ");
        }
        registry.gather()
    }

    fn values(self) -> [u64; COUNTERS.len()] {
        [self.requests, self.failed, self.micros, self.received_bytes, self.sent_bytes]
    }
}
