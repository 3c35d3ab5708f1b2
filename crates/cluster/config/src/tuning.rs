//! The optional `[tuning]` table. No value here bears on safety, but as [`ConfirmReads`] says.

use std::time::Duration;

use serde::Deserialize;

use crate::units;

const MIB: usize = 1 << 20;

/// What history may take by default, however few the records.
pub const HISTORY_BYTES_MIN: u64 = 4 << 30;

/// Four minutes of an acceptor's fragments at the peak of 100,000 writes a second.
const HOT_BYTES: u64 = 64 << 30;

/// How large a transaction may be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TxnLimits {
    /// Of its comparisons, and of each branch.
    pub operations: usize,
    pub bytes: usize,
}

impl TxnLimits {
    pub const ETCD: Self = Self { operations: 128, bytes: 1536 << 10 };
    /// What one slot has room for. `blindlog init` writes these.
    pub const MAX: Self = Self { operations: 10_000, bytes: 32 * MIB };
}

/// Who assures a read that no later leader exists.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ConfirmReads {
    /// All keepers or a quorum of acceptors, whichever answers first.
    Keepers,
    // Gains reads that rest on no clock even if a keeper runs twice. Off because each read then takes a
    // round trip to the fifth acceptor. Set it if keepers are VMs that get cloned or rolled back with
    // their memory. See journal/keepers-confirm-reads.md.
    Acceptors,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long the leader may be silent before another keeper stands for election.
    #[serde(deserialize_with = "units::duration")]
    pub election_timeout: Duration,
    /// How long a request waits before its client is told that the outcome is unknown. While
    /// answers take more than a fiftieth of this, a crowded keeper refuses requests.
    #[serde(deserialize_with = "units::duration")]
    pub request_timeout: Duration,
    /// Keepers, unless it is set.
    pub confirm_reads: Option<ConfirmReads>,
    /// The most by which a stale read may be out of date.
    #[serde(deserialize_with = "units::some_duration")]
    pub stale_reads_age: Option<Duration>,
    /// A request that takes longer gets a line in the log.
    #[serde(deserialize_with = "units::some_duration")]
    pub slow_request: Option<Duration>,
    // Higher limits let a patient's bundle be one transaction. They are etcd's unless set, so that
    // a cluster from an earlier release refuses what it always did. `init` sets the highest. See
    // journal/whole-bundles.md.
    /// As etcd's `--max-txn-ops`.
    #[serde(deserialize_with = "units::count")]
    pub txn_operations_max: usize,
    /// As etcd's `--max-request-bytes`, for transactions. One record never has over 1.5 MiB.
    #[serde(deserialize_with = "units::size")]
    pub txn_bytes_max: usize,
    /// How long the leader gathers commands for one batch.
    #[serde(deserialize_with = "units::delay")]
    pub batch_interval: Duration,
    #[serde(deserialize_with = "units::batch_size")]
    pub batch_bytes_max: usize,
    /// 1 turns batching off.
    #[serde(deserialize_with = "units::count")]
    pub batch_commands_max: usize,
    /// Slots that may be proposed and not yet committed.
    #[serde(deserialize_with = "units::count")]
    pub window_slots: usize,
    /// Bytes of batches, and of their replies, that may be proposed and not yet committed.
    #[serde(deserialize_with = "units::size")]
    pub window_bytes: usize,
    /// Bytes of commands that may wait for a slot before more are refused.
    #[serde(deserialize_with = "units::size")]
    pub queue_bytes: usize,
    /// The most that a node that fell behind may gain on the log. It takes less while that slows writes,
    #[serde(deserialize_with = "units::size")]
    pub catch_up_bytes_per_second: u64,
    /// but never less than what copies all records in this time.
    #[serde(deserialize_with = "units::duration")]
    pub repair_time: Duration,
    /// The pace at which `blindlog redeal` sends values again. It also paces any pass over headers
    /// that was asked for. Unless it is set, it is what ends a pass in `redeal_time`.
    #[serde(deserialize_with = "units::some_size")]
    pub redeal_bytes_per_second: Option<u64>,
    #[serde(deserialize_with = "units::duration")]
    pub redeal_time: Duration,
    /// A value of this size or more is dealt by itself, and sent only once. A smaller one stays in
    /// its slot's header, which hides its size, and is sent again with every pass over the headers.
    #[serde(deserialize_with = "units::size")]
    pub separate_value_bytes: usize,
    /// The size of the files that hold values, and so the step in which space is freed. At most 1 GiB.
    #[serde(deserialize_with = "units::file_size")]
    pub segment_bytes: u64,
    /// The fewest TCP connections from a keeper to each acceptor. A link adds more when it needs them.
    /// Another keeper gets as many times more as it is sent more bytes.
    #[serde(deserialize_with = "units::count")]
    pub streams_per_link: u8,
    /// A log may grow to this size however little of it is alive,
    #[serde(deserialize_with = "units::size")]
    pub log_bytes_floor: u64,
    /// or to this many times its live records. Less room means more rewriting.
    pub log_to_live_ratio: f64,
    /// How many bytes of past revisions are kept, at most. Unless given, a quarter of the live
    /// bytes, and at least [`HISTORY_BYTES_MIN`].
    #[serde(deserialize_with = "units::some_size")]
    pub history_bytes: Option<u64>,
    /// How long a revision stays readable after the next one is written, at most.
    #[serde(deserialize_with = "units::duration")]
    pub history_age: Duration,
    /// How much of the audit trail a shard keeps, at most. Unless given, a quarter of the live bytes,
    /// and at least an eighth of `log_bytes_floor` if that is under a sixteenth of the quota.
    #[serde(deserialize_with = "units::some_size")]
    pub audit_bytes: Option<u64>,
    #[serde(deserialize_with = "units::duration")]
    pub audit_age: Duration,
    /// A keeper's memory for what was saved last, for records that are read often, and for its
    /// index. All its shards share it.
    #[serde(deserialize_with = "units::size")]
    pub cache_bytes: u64,
    /// The pace at which a node reads its log over and over, to find rot. Unless it is set, it is
    /// what ends a pass in `scrub_time`.
    #[serde(deserialize_with = "units::some_size")]
    pub scrub_bytes_per_second: Option<u64>,
    #[serde(deserialize_with = "units::duration")]
    pub scrub_time: Duration,
    /// How many shards share the machine's scrub.
    #[serde(skip)]
    pub scrubbed_shards: u64,
    /// The pause between two such passes of an acceptor.
    #[serde(deserialize_with = "units::duration")]
    pub scrub_interval: Duration,
    /// With less than this free on a disk, writes are refused; deletes and cleaning go on.
    #[serde(deserialize_with = "units::size")]
    pub reserve_bytes: u64,
    // Gains a limit below the disk's size; there is nothing to measure. Off because
    // `reserve_bytes` already guards a disk that the node has to itself. Set it if the disk is
    // shared, or paid for by use. See journal/bugs/one-quota-for-a-machine.md.
    /// The same happens once a node's logs together take more than this. A `[[node]]` may set its own.
    #[serde(deserialize_with = "units::some_size")]
    pub quota_bytes: Option<u64>,
    /// The most that values take on the disk of a node with cold storage. A `[[node]]` may set its own.
    #[serde(deserialize_with = "units::some_size")]
    pub hot_bytes: Option<u64>,
}

/// How fast a pass over some data goes: so that it ends in time, and at least so many bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    least: u64,
    time: Duration,
}

impl Pace {
    pub fn fixed(bytes_per_second: u64) -> Self {
        Self { least: bytes_per_second, time: Duration::MAX }
    }

    pub fn bytes_per_second(self, total_bytes: u64) -> u64 {
        self.least.max((total_bytes as f64 / self.time.as_secs_f64()) as u64)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(700),
            request_timeout: Duration::from_secs(5),
            confirm_reads: None,
            stale_reads_age: None,
            slow_request: None,
            txn_operations_max: TxnLimits::ETCD.operations,
            txn_bytes_max: TxnLimits::ETCD.bytes,
            batch_interval: Duration::from_millis(3),
            batch_bytes_max: MIB,
            batch_commands_max: 4096,
            window_slots: 4096,
            window_bytes: 64 * MIB,
            queue_bytes: 64 * MIB,
            catch_up_bytes_per_second: 4096 * MIB as u64,
            repair_time: Duration::from_hours(2),
            redeal_bytes_per_second: None,
            redeal_time: Duration::from_hours(4),
            separate_value_bytes: 1024,
            segment_bytes: 64 * MIB as u64,
            streams_per_link: 1,
            log_bytes_floor: 2_000_000_000,
            log_to_live_ratio: 2.0,
            history_bytes: None,
            history_age: Duration::from_hours(7 * 24),
            audit_bytes: None,
            // Six years.
            audit_age: Duration::from_hours(6 * 8766),
            cache_bytes: 1024 * MIB as u64,
            scrub_bytes_per_second: None,
            scrub_time: Duration::from_hours(24),
            scrubbed_shards: 1,
            scrub_interval: Duration::from_secs(30),
            reserve_bytes: 1024 * MIB as u64,
            quota_bytes: None,
            hot_bytes: None,
        }
    }
}

impl Tuning {
    pub fn txn_limits(&self) -> TxnLimits {
        TxnLimits { operations: self.txn_operations_max, bytes: self.txn_bytes_max }
    }

    pub fn stale_reads_age(&self) -> Duration {
        self.stale_reads_age.unwrap_or(Duration::from_hours(24))
    }

    pub fn slow_request(&self) -> Duration {
        self.slow_request.unwrap_or(Duration::from_millis(250))
    }

    pub fn hot_bytes(&self) -> u64 {
        self.hot_bytes.unwrap_or(HOT_BYTES)
    }

    pub fn redeal_pace(&self) -> Pace {
        let timely = Pace { least: 64 * MIB as u64, time: self.redeal_time };
        self.redeal_bytes_per_second.map_or(timely, Pace::fixed)
    }

    /// For one shard.
    pub fn scrub_pace(&self) -> Pace {
        let timely = Pace { least: 8 * MIB as u64, time: self.scrub_time };
        let pace = self.scrub_bytes_per_second.map_or(timely, Pace::fixed);
        Pace { least: pace.least.div_ceil(self.scrubbed_shards), ..pace }
    }

    /// The size of the log's files. Headers may be a fiftieth of the data, and get as little room.
    pub fn header_segment_bytes(&self) -> u64 {
        (self.segment_bytes / 8).max(self.segment_bytes.min(MIB as u64))
    }

    /// A node keeps an eighth of its reserve for what is in flight. If one batch or one step of
    /// cleaning were larger, it could fill the disk for good. The cluster's `shards` divide that
    /// eighth, and each part must fit the delete of one record, which writes up to 32 KiB of key twice.
    pub(crate) fn reserve_bytes_min(&self, shards: usize) -> u64 {
        let step_bytes = self.header_segment_bytes().max(self.batch_bytes_max as u64);
        step_bytes.max(shards as u64 * (128 << 10)).saturating_mul(8)
    }

    /// The budgets above are a machine's. Each shard gets a fixed part, so that one that is stuck
    /// cannot fill the others' room. The quota is shared, like the disk that it stands for.
    pub(crate) fn divided_among(self, shards: usize) -> Self {
        // Less than a few batches would stall the pipeline.
        let buffer = |bytes: usize| (bytes / shards).max(bytes.min(4 * self.batch_bytes_max));
        Self {
            window_bytes: buffer(self.window_bytes),
            queue_bytes: buffer(self.queue_bytes),
            scrubbed_shards: shards as u64,
            hot_bytes: Some(self.hot_bytes() / shards as u64),
            ..self
        }
    }
}

#[cfg(test)]
mod pace_tests {
    use super::*;

    #[test]
    fn a_pass_ends_in_time_unless_its_pace_is_set() {
        let rates = |tuning: Tuning, bytes| {
            [tuning.scrub_pace(), tuning.redeal_pace()].map(|it| it.bytes_per_second(bytes) >> 20)
        };
        assert_eq!(rates(Tuning::default(), 1 << 30), [8, 64]);
        assert_eq!(rates(Tuning::default(), 4 << 40), [48, 291]);
        assert_eq!(rates(Tuning::default().divided_among(4), 1 << 30), [2, 64]);
        let set = "scrub_bytes_per_second = '2MiB'\nredeal_bytes_per_second = '3MiB'";
        assert_eq!(rates(toml::from_str(set).unwrap(), 4 << 40), [2, 3]);
    }
}
