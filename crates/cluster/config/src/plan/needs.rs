//! What one shard needs for a [`Load`]. The constants are measured: see `journal/plan.md`.

use paxos::Sharing;

use crate::memory::KEEPER_BASE_BYTES;
use crate::{Cluster, HISTORY_BYTES_MIN, Tuning};

/// A record's two rows in the log, and in the index, with a key of about 30 bytes.
const HEADER_BYTES: f64 = 125.0;
const INDEX_BYTES: f64 = 130.0;
/// What the rows of a separate value take besides, in each of the two: its key and its address.
const VALUE_REFERENCE_BYTES: f64 = 40.0;
/// Its seals, framing and padding.
const VALUE_OVERHEAD_BYTES: f64 = 135.0;

/// For each record: filters and fences in two trees, and the list of live values.
const KEEPER_BYTES_PER_RECORD: f64 = 12.0;

/// In the audit trail, for a busy client whose keys hold a UUID.
pub const CALL_BYTES: f64 = 36.0;

/// CPU seconds for a write of 8 KiB: at each keeper, more at the leader, and at each acceptor.
const KEEPER_WRITE_SECONDS: f64 = 80e-6;
const LEADER_WRITE_SECONDS: f64 = 30e-6;
const ACCEPTOR_WRITE_SECONDS: f64 = 8e-6;
/// For a read, at the keeper that takes it.
const READ_SECONDS: f64 = 170e-6;
/// The part of those that goes with a record's size. Records of 836 bytes take three fifths as much.
const PART_BY_SIZE: f64 = 0.45;
/// The slowest requests suffer once cores are busier than this.
const CORE_USE_MAX: f64 = 0.6;

/// Probes and heartbeats, in bytes a second to each acceptor.
const IDLE_RATE: f64 = 20e3;
/// Under any load it is sent this much more for slots, and answers with as much.
const SLOTS_RATE: f64 = 40e3;

/// Bytes of records a second, when no link is in the way.
const KEEPER_REFILL_RATE: f64 = 1.0e9;
const ACCEPTOR_REFILL_RATE: f64 = 2.9e9;
const REBUILD_RATE: f64 = 0.8e9;
/// Records a second, into a large index.
const INDEXING_RATE: f64 = 600e3;
/// How much of a link's speed a repair gets.
const LINK_EFFICIENCY: f64 = 0.9;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// At the peak.
    pub writes_per_second: u64,
    /// Over a month. Unless given, a tenth of the peak.
    pub mean_writes_per_second: Option<u64>,
    pub reads_per_write: f64,
    pub record_bytes: u64,
    /// The size of all current records together.
    pub live_bytes: u64,
    /// The speed of each machine's link, and of its disk.
    pub link_megabits: u64,
}

/// Larkspur's.
impl Default for Load {
    fn default() -> Self {
        Self {
            writes_per_second: 40_000,
            mean_writes_per_second: None,
            reads_per_write: 0.0,
            record_bytes: 8192,
            live_bytes: 2_000_000_000_000,
            link_megabits: 10_000,
        }
    }
}

impl Load {
    pub(super) fn mean(&self) -> u64 {
        self.mean_writes_per_second.unwrap_or(self.writes_per_second.div_ceil(10))
    }
}

/// Sizes are in bytes, rates in bytes a second, and times in seconds.
pub struct Needs<'a> {
    tuning: &'a Tuning,
    load: Load,
    shards: f64,
    /// An acceptor's part of each byte.
    pub share: f64,
    pub has_values: bool,
}

impl<'a> Needs<'a> {
    pub fn new(cluster: &'a Cluster, load: Load) -> Self {
        let share = match cluster.sharing {
            Sharing::Shamir => 1.0,
            Sharing::Ssms => 1.0 / cluster.quorums().threshold() as f64,
        };
        let (tuning, shards) = (&cluster.tuning, cluster.shards().len() as f64);
        let has_values = load.record_bytes >= tuning.separate_value_bytes as u64;
        Self { tuning, load, shards, share, has_values }
    }

    /// How fast the log grows at the peak.
    pub fn peak_rate(&self) -> f64 {
        self.load.writes_per_second as f64 * self.write_bytes() / self.shards
    }

    /// What an acceptor receives and sends, on average.
    pub fn acceptor_traffic(&self) -> (f64, f64) {
        // From about 300 writes a second on, there is a slot every `batch_interval`.
        let overhead = IDLE_RATE + SLOTS_RATE * (self.mean_writes() / 300.0).min(1.0);
        (self.share * self.mean_writes() * self.write_bytes() + overhead, overhead)
    }

    /// If every write replaces a record.
    pub fn history_bytes(&self) -> f64 {
        // A quarter of the live bytes, which include it.
        let unless_given = (self.stored_bytes() / 3.0).max(HISTORY_BYTES_MIN as f64);
        let by_age =
            self.mean_writes() * self.write_bytes() * self.tuning.history_age.as_secs_f64();
        self.tuning.history_bytes.map_or(unless_given, |it| it as f64).min(by_age)
    }

    /// How far that reaches back at the mean rate.
    pub fn history_time(&self) -> f64 {
        self.history_bytes() / (self.mean_writes() * self.write_bytes()).max(1.0)
    }

    /// What the audit trail may take. `floor` is the least by default.
    pub fn trail_room(&self, floor: u64) -> f64 {
        let unless_given = ((self.stored_bytes() + self.history_bytes()) / 4.0).max(floor as f64);
        self.tuning.audit_bytes.map_or(unless_given, |it| it as f64)
    }

    /// How fast it grows at the mean rate.
    pub fn trail_rate(&self) -> f64 {
        self.mean_writes() * (1.0 + self.load.reads_per_write) * CALL_BYTES
    }

    /// The bound of a keeper's log.
    pub fn log_bytes(&self) -> f64 {
        let live = self.stored_bytes() + self.history_bytes();
        (self.tuning.log_to_live_ratio * live).max(self.tuning.log_bytes_floor as f64)
    }

    /// A pass builds a second index before it drops the first.
    pub fn index_bytes(&self) -> f64 {
        2.0 * self.versions() * (INDEX_BYTES + self.if_values(VALUE_REFERENCE_BYTES))
    }

    pub fn keeper_memory(&self, shards_held: f64) -> f64 {
        let for_records = shards_held * self.versions() * KEEPER_BYTES_PER_RECORD;
        (self.tuning.cache_bytes + KEEPER_BASE_BYTES) as f64 + for_records
    }

    /// At the peak, for a keeper that holds and leads so many shards, and takes this part of all calls.
    pub fn keeper_cores(&self, held: f64, led: f64, calls: f64) -> f64 {
        let reads = calls * self.shards * self.load.reads_per_write;
        self.cores(held * KEEPER_WRITE_SECONDS + led * LEADER_WRITE_SECONDS + reads * READ_SECONDS)
    }

    pub fn acceptor_cores(&self, held: f64) -> f64 {
        self.cores(held * 3.0 * self.share * ACCEPTOR_WRITE_SECONDS)
    }

    /// For `seconds` of CPU with each write to one shard. One more is for what a node does unasked.
    fn cores(&self, seconds: f64) -> f64 {
        let by_size = 1.0 + PART_BY_SIZE * (self.load.record_bytes as f64 / 8192.0 - 1.0);
        let busy = self.load.writes_per_second as f64 / self.shards * seconds * by_size;
        (busy / CORE_USE_MAX).ceil() + 1.0
    }

    /// These four are for an idle cluster. A machine's shards take turns on its link.
    pub fn keeper_refill_time(&self) -> f64 {
        self.copying_time(1.0, KEEPER_REFILL_RATE).max(self.indexing_time())
    }

    pub fn acceptor_refill_time(&self) -> f64 {
        self.copying_time(self.share, ACCEPTOR_REFILL_RATE)
    }

    /// Until an empty keeper serves, from the acceptors alone.
    pub fn indexing_time(&self) -> f64 {
        let in_headers = self.write_bytes()
            - self.if_values(self.load.record_bytes as f64 + VALUE_OVERHEAD_BYTES);
        self.versions() * (in_headers / self.link_rate()).max(1.0 / INDEXING_RATE)
    }

    /// Until all keepers have every value. The first reads a `threshold` of shares of each, and
    /// meanwhile sends it to the `others`.
    pub fn rebuild_time(&self, threshold: usize, others: usize) -> f64 {
        let on_link = (self.share * threshold as f64).max(others as f64);
        let values = self.copying_time(on_link, REBUILD_RATE);
        self.indexing_time() + self.if_values(values)
    }

    pub fn redeal_time(&self) -> f64 {
        let bytes = self.versions() * self.write_bytes();
        bytes / self.tuning.redeal_pace().bytes_per_second(bytes as u64) as f64
    }

    fn copying_time(&self, link_bytes_per_byte: f64, rate_max: f64) -> f64 {
        let rate_max = rate_max.min(self.tuning.catch_up_bytes_per_second as f64);
        self.versions() * self.write_bytes() / rate_max.min(self.link_rate() / link_bytes_per_byte)
    }

    pub fn link_rate(&self) -> f64 {
        LINK_EFFICIENCY * self.load.link_megabits as f64 * 1e6 / 8.0
    }

    fn mean_writes(&self) -> f64 {
        self.load.mean() as f64 / self.shards
    }

    fn write_bytes(&self) -> f64 {
        let for_value = self.if_values(VALUE_REFERENCE_BYTES + VALUE_OVERHEAD_BYTES);
        self.load.record_bytes as f64 + HEADER_BYTES + for_value
    }

    /// Of the current records.
    fn stored_bytes(&self) -> f64 {
        let records = self.load.live_bytes as f64 / self.load.record_bytes.max(1) as f64;
        records / self.shards * self.write_bytes()
    }

    /// Current and past.
    fn versions(&self) -> f64 {
        (self.stored_bytes() + self.history_bytes()) / self.write_bytes()
    }

    fn if_values(&self, amount: f64) -> f64 {
        if self.has_values { amount } else { 0.0 }
    }
}
