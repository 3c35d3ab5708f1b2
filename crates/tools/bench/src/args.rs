//! The command line of `blindlog bench`.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use humantime::parse_duration;

use crate::mix::{Kind, Mix};
use crate::record::patients_for;
use crate::selection::Part;
use crate::value_size::ValueSize;

const OWN_NAME: &str = "blindlog-bench";

/// Offers load to any etcd endpoint at a fixed rate, checks every answer, and reports latency.
#[derive(clap::Args)]
#[command(next_help_heading = "Where")]
pub struct Args {
    /// A blindlog cluster.toml, which names the keepers and the certificates
    #[arg(long, value_name = "FILE", conflicts_with_all = ["endpoints", "cacert", "cert", "key"])]
    pub(crate) config: Option<PathBuf>,
    /// Any etcd endpoints, separated by commas; plain HTTP unless --cacert is given
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required_unless_present = "config"
    )]
    pub(crate) endpoints: Vec<String>,
    /// The authority that signed the endpoints' certificates
    #[arg(long, value_name = "FILE")]
    pub(crate) cacert: Option<PathBuf>,
    /// The client's certificate
    #[arg(long, value_name = "FILE", requires_all = ["cacert", "key"])]
    pub(crate) cert: Option<PathBuf>,
    /// The client's private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    pub(crate) key: Option<PathBuf>,
    /// Connections, spread over the endpoints that answer
    #[arg(long, default_value = "300")]
    pub(crate) connections: NonZero<usize>,
    /// How long a request may take before it counts as timed out
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub(crate) timeout: Duration,
    /// How long an endpoint may be silent before its connections move; keep it below --timeout
    #[arg(long, default_value = "1s", value_parser = parse_duration)]
    pub(crate) keepalive: Duration,

    /// Requests a second, reads and writes together
    #[arg(long, default_value = "1000", help_heading = "When")]
    pub(crate) rate: NonZero<u32>,
    /// How long to measure; 0s leaves only --load, --verify or --count
    #[arg(long, default_value = "30s", value_parser = parse_duration, help_heading = "When")]
    pub(crate) duration: Duration,
    /// How long to run first, checked but not measured
    #[arg(long, default_value = "3s", value_parser = parse_duration, help_heading = "When")]
    pub(crate) warm_up: Duration,
    /// Requests a second during bursts
    #[arg(long, value_name = "RATE", help_heading = "When")]
    pub(crate) burst_rate: Option<NonZero<u32>>,
    /// The time from one burst's start to the next
    #[arg(long, default_value = "10s", value_parser = parse_duration, help_heading = "When")]
    pub(crate) burst_every: Duration,
    /// How long a burst lasts
    #[arg(long, default_value = "1s", value_parser = parse_duration, help_heading = "When")]
    pub(crate) burst_for: Duration,

    /// Weights of the kinds of operation. Writes: overwrite, insert, cas, txn (two puts and a read),
    /// replace (two puts and a range delete), delete. Reads: read, recent (what was just saved), cold
    /// (any record, whatever --skew), patient (all ten records of one), scan (needs a single shard)
    #[arg(long, default_value = "overwrite=56,insert=8,cas=3,read=33", help_heading = "What")]
    pub(crate) mix: Mix,
    /// One size; a range such as 16..1MiB, in which each doubling is equally likely; or fhir, which
    /// has a median of 836 bytes and a long tail
    #[arg(long, value_name = "SIZE", default_value = "8KiB", help_heading = "What")]
    pub(crate) value_size: ValueSize,
    /// Records to choose from, ten to a patient [default: as --load or --verify, else 100000]
    #[arg(long, value_name = "N", help_heading = "What")]
    records: Option<NonZero<u64>>,
    /// The Zipf exponent by which patients are chosen; 0 is uniform
    #[arg(long, default_value_t = 0.99, help_heading = "What")]
    pub(crate) skew: f64,
    /// Choose among only N records at a time, in a window that slides over the rest
    #[arg(long, value_name = "N", help_heading = "What")]
    pub(crate) hot_set: Option<NonZero<u64>>,
    /// How many requests a record gets, on average, before that window has passed it
    #[arg(long, value_name = "N", default_value = "20", help_heading = "What")]
    pub(crate) hot_requests: NonZero<u64>,
    /// Keys that compare-and-swap competes for
    #[arg(long, value_name = "N", default_value = "100", help_heading = "What")]
    pub(crate) hot_keys: NonZero<usize>,
    /// The most records that a scan returns
    #[arg(long, value_name = "N", default_value = "500", help_heading = "What")]
    pub(crate) scan_records: NonZero<u32>,
    /// Watch this many patients, spread evenly over the ranks, and check every put that they get
    #[arg(long, value_name = "N", default_value_t = 0, help_heading = "What")]
    pub(crate) watchers: u64,
    // Off because etcd's stock clients send none, and the figures are to compare with theirs. Turn it
    // on to measure what ids cost. See journal/request-ids.md.
    /// Give every write a blindlog-request-id, a UUIDv7. Each is still sent only once
    #[arg(long, help_heading = "What")]
    pub(crate) request_ids: bool,
    /// Keys are PREFIX/<patient>/<record>, and are overwritten; runs that overlap in time need a
    /// prefix each [default: blindlog-bench; where --config spreads patient/ over shards,
    /// patient/blindlog-bench-<patient>/<record>]
    #[arg(long, help_heading = "What")]
    prefix: Option<String>,
    /// Use only every Nth patient, from number I on. Runs with different parts can overlap in time
    #[arg(long, value_name = "I/N", help_heading = "What")]
    pub(crate) part: Option<Part>,
    /// Use only the patients of this shard, and only its keepers. It needs pki/shard.key
    #[arg(long, value_name = "N", requires = "config", help_heading = "What")]
    pub(crate) shard: Option<u16>,

    /// First write N records, as fast as the store takes them
    #[arg(long, value_name = "N", help_heading = "Before and after")]
    pub(crate) load: Option<NonZero<u64>>,
    /// Keep the load's progress in this file, and go on from there if the file exists
    #[arg(long, value_name = "FILE", requires = "load", help_heading = "Before and after")]
    pub(crate) resume: Option<PathBuf>,
    /// First check that the N records of a --load are all there and intact (so delete none between)
    #[arg(long, value_name = "N", help_heading = "Before and after")]
    pub(crate) verify: Option<NonZero<u64>>,
    /// Verify only about N records, chosen at random
    #[arg(long, value_name = "N", requires = "verify", help_heading = "Before and after")]
    pub(crate) sample: Option<NonZero<u64>>,
    /// First check that there are just the N records of a --load, in all parts and shards together
    #[arg(long, value_name = "N", help_heading = "Before and after")]
    pub(crate) count: Option<NonZero<u64>>,
    // Finds a lost write that no timed read happened to meet. Off because it reads every record
    // once more; that time was not measured. Turn it on for any run with faults. See
    // journal/power-loss.md.
    /// At the end, read back every record that was loaded, or that the timed run wrote
    #[arg(long, help_heading = "Before and after")]
    pub(crate) read_back: bool,

    /// Print the report as JSON, with a timeline by the second
    #[arg(long, help_heading = "The generator")]
    pub(crate) json: bool,
    /// Memory for unanswered requests; past it, new ones count as failed, or in a load wait
    #[arg(long, value_name = "SIZE", default_value = "1GiB", help_heading = "The generator")]
    pub(crate) memory: ByteSize,
    /// Threads that send requests [default: one for each 12000 a second, at least 4]
    #[arg(long, help_heading = "The generator")]
    threads: Option<NonZero<usize>>,
}

impl Args {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(self.skew >= 0.0 && self.skew.is_finite(), "--skew must be 0 or more");
        ensure!(self.burst_for < self.burst_every, "--burst-for must be less than --burst-every");
        ensure!(!self.timeout.is_zero(), "--timeout must be more than 0s");
        ensure!(!self.keepalive.is_zero(), "--keepalive must be more than 0s");
        ensure!(
            !self.duration.is_zero() || self.load.or(self.verify).or(self.count).is_some(),
            "nothing to do: --duration is 0s, and there is no --load, --verify or --count"
        );
        ensure!(self.watchers <= self.patients(), "there are more --watchers than patients");
        ensure!(
            self.part.is_none() && self.shard.is_none()
                || self.watchers == 0 && !self.mix.has(Kind::Scan),
            "--watchers and scans need all patients, so leave out --part and --shard"
        );
        Ok(())
    }

    /// What every key has in front of its patient. By default no application's key begins so.
    pub(crate) fn key_prefix(&self) -> anyhow::Result<String> {
        let cluster = self.config.as_ref().map(config::Cluster::load).transpose()?;
        let spread =
            cluster.filter(|it| it.shards().len() > 1).and_then(|it| it.partitioning.spread);
        Ok(match (&self.prefix, spread) {
            (Some(prefix), _) => format!("{prefix}/"),
            (None, Some(spread)) => format!("{}{OWN_NAME}-", spread.first()),
            (None, None) => format!("{OWN_NAME}/"),
        })
    }

    pub(crate) fn patients(&self) -> u64 {
        self.records.or(self.load).or(self.verify).map_or(10_000, patients_for)
    }

    pub(crate) fn peak_rate(&self) -> u32 {
        self.rate.max(self.burst_rate.unwrap_or(self.rate)).get()
    }

    pub(crate) fn threads(&self) -> usize {
        self.threads.map_or(self.peak_rate().div_ceil(12_000).max(4) as usize, NonZero::get)
    }
}
