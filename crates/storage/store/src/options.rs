//! The store's knobs. None bears on what it answers, and keepers need not agree on them.

use config::{Pace, Tuning};
use dealing::Sealer;
use paxos::{ClusterId, ShardId};

use crate::{Account, Cache, Derive, Keyring, Uptime};

const MIB: u64 = 1 << 20;

/// Files this small are for trying things out, and then the disk should get its share of the reads.
const SMALL_SEGMENT_BYTES_MAX: u64 = 8 * MIB;

/// The fields without a comment are explained in [`Tuning`].
#[derive(Clone, Debug)]
pub struct Options {
    /// A folder of another cluster or shard is refused.
    pub cluster: ClusterId,
    pub shard: ShardId,
    /// It must be that of the cluster's dealers.
    pub sealer: Sealer,
    /// Encrypts the folder. The default is good only while this process lives.
    pub keyring: Keyring,
    pub batch_bytes_max: usize,
    pub batch_commands_max: usize,
    pub separate_value_bytes: usize,
    /// Of the files of headers.
    pub segment_bytes: u64,
    pub value_file_bytes: u64,
    /// Each sync starts on a fresh block, and under a light load each entry has a sync of its
    /// own. So entries count in whole blocks, or small ones would outgrow the bound unseen.
    pub block_bytes: u32,
    pub log_bytes_floor: u64,
    pub log_to_live_ratio: f64,
    /// With slots of more terms than this, the log is cleaned however short it is. An opening takes
    /// 18 bytes for each term, and a promise has 2 MiB for it.
    pub terms_max: usize,
    /// Some tens of milliseconds' worth.
    pub census_step_rows: usize,
    /// So many bytes of rows are counted within a second, and so many of headers are followed as soon.
    /// The list of live values is not saved for fewer.
    pub unsaved_header_bytes: u64,
    pub derive: Option<Derive>,
    /// See [`Transaction::uptime`](crate::Transaction::uptime). The default has none.
    pub uptime: fn() -> Option<Uptime>,
    /// A count of a range visits up to this many rows at either end of it.
    pub counted_rows_max: usize,
    /// How much of the log one job of garbage collection reads, at least.
    pub gc_job_bytes: usize,
    /// How fast cleaning goes on top of the pace that clients set.
    pub idle_cleaning_bytes_per_second: u64,
    pub redeal_pace: Pace,
    /// How much log gathers before the index saves it. A restart replays up to three times this.
    pub checkpoint_bytes: u64,
    /// How much of the log's end stays in memory, for standbys and for reads of what was just saved.
    pub recent_bytes: u64,
    pub cache: Cache,
    pub scrub_pace: Pace,
    /// As it started. See [`Self::reserve_bytes()`].
    pub reserve_bytes: u64,
    pub quota_bytes: Option<u64>,
    /// The same for all stores on one disk.
    pub account: Account,
    /// How many logs may draw on one reserve, here or on an acceptor. Their leaders know nothing
    /// of each other, so each keeps to an equal part of the last room.
    pub shards: u64,
}

impl Options {
    /// What `tuning` leaves unsaid follows from the size of a segment, so that a small one makes
    /// a small store.
    pub fn new(cluster: ClusterId, shard: ShardId, tuning: &Tuning) -> Self {
        let cache = Cache::new(tuning.cache_bytes);
        Self {
            cluster,
            shard,
            sealer: Sealer::default(),
            keyring: Keyring::default(),
            batch_bytes_max: tuning.batch_bytes_max,
            batch_commands_max: tuning.batch_commands_max,
            separate_value_bytes: tuning.separate_value_bytes.max(1),
            segment_bytes: tuning.header_segment_bytes(),
            value_file_bytes: tuning.segment_bytes,
            redeal_pace: tuning.redeal_pace(),
            block_bytes: (tuning.segment_bytes / 1024).clamp(1, 4096) as u32,
            log_bytes_floor: tuning.log_bytes_floor,
            log_to_live_ratio: tuning.log_to_live_ratio,
            terms_max: 4096,
            census_step_rows: 1 << 16,
            unsaved_header_bytes: tuning.segment_bytes,
            derive: None,
            uptime: || None,
            counted_rows_max: (tuning.segment_bytes >> 13).clamp(8, 8192) as usize,
            // Clients wait behind a chunk, in the executor and on every disk.
            gc_job_bytes: (tuning.segment_bytes / 16).clamp(4096, 3 * MIB / 4) as usize,
            idle_cleaning_bytes_per_second: 64 * MIB,
            checkpoint_bytes: (8 * tuning.segment_bytes).min(512 * MIB),
            recent_bytes: match tuning.segment_bytes {
                small @ ..=SMALL_SEGMENT_BYTES_MAX => cache.recent_bytes().min(2 * small),
                _ => cache.recent_bytes(),
            },
            cache,
            scrub_pace: tuning.scrub_pace(),
            reserve_bytes: tuning.reserve_bytes,
            quota_bytes: tuning.quota_bytes,
            account: Account::default(),
            shards: 1,
        }
    }

    /// The one in force.
    pub fn reserve_bytes(&self) -> u64 {
        self.account.settled_reserve(self.reserve_bytes)
    }

    pub fn value_files(&self) -> values::Options {
        let owner = self.cluster.0 ^ u64::from(self.shard.0);
        values::Options { file_bytes: self.value_file_bytes, owner }
    }

    /// For one of `shards` stores that share a machine's memory and disk.
    pub fn among(self, shards: usize, cache: Cache, account: Account) -> Self {
        let part = |bytes: u64| bytes.div_ceil(shards as u64);
        Self {
            checkpoint_bytes: part(self.checkpoint_bytes),
            recent_bytes: part(self.recent_bytes),
            cache,
            account,
            ..self
        }
    }
}
