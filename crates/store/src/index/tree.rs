//! One log-structured merge tree, in a numbered folder of its own.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Leveled, Verdict};
use lsm_tree::config::{HashRatioPolicy, PinningPolicy, RestartIntervalPolicy};
use lsm_tree::{AbstractTree, AnyTree, Config, SeqNo, SequenceNumberCounter, Table, TableId};
use parking_lot::Mutex;

use super::Memtable;
use super::table::TableReader;
use super::tables::{CANARY_KEY, DELETED, LABEL_KEY, Label, Run, encode_key, find};
use crate::{Cache, Error, Result, Wait};

/// Each table holds its file open twice: 500 million rows of 50 bytes make about 200.
const TABLE_BYTES: u64 = 128 << 20;

/// Readers keep hold of whole tables, so a merge may drop every version of a key but the last.
const KEEP_NO_VERSIONS: SeqNo = SeqNo::MAX;

#[derive(Clone)]
pub struct Tree {
    pub number: u64,
    tree: AnyTree,
    forgetter: Forgetter,
    cache: Cache,
    readers: Arc<Mutex<HashMap<TableId, Arc<TableReader>>>>,
}

/// Once switched on, turns the marks of deleted rows into tombstones, for a merge to drop.
#[derive(Clone, Default)]
struct Forgetter(Arc<AtomicBool>);

impl Tree {
    /// Creates the tree if it is not there.
    pub fn open(parent: &Path, number: u64, cache: Cache) -> Result<Self> {
        let path = path(parent, number);
        check_manifest(&path)?;
        let seqno = SequenceNumberCounter::default();
        let forgetter = Forgetter::default();
        let tree = Config::new(path, seqno.clone(), SequenceNumberCounter::default())
            .with_compaction_filter_factory(Some(Arc::new(forgetter.clone())))
            // With its file kept open, a table outlives the removal of its tree.
            .use_descriptor_table(None)
            // A `TableReader` does the reading. It holds filters and block indexes, each in one piece.
            .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(0)))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(false))
            // Nearly all reads are of one key. These spare them a search through each block.
            .data_block_hash_ratio_policy(HashRatioPolicy::all(1.33))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(8))
            .open()?;
        seqno.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { number, tree, forgetter, cache, readers: Arc::default() })
    }

    /// Newest first.
    pub fn runs(&self) -> Result<Vec<Run>> {
        let mut readers = self.readers.lock();
        let (version, mut before) = (self.tree.current_version(), std::mem::take(&mut *readers));
        let mut reader = |table: &Table| {
            let open = || TableReader::open(table.clone(), &self.cache).map(Arc::new);
            let reader = before.remove(&table.id()).map_or_else(open, Ok)?;
            readers.insert(table.id(), reader.clone());
            Ok(reader)
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        runs.map(|run| run.iter().map(&mut reader).collect()).collect()
    }

    pub fn unmerged_runs(&self) -> usize {
        self.tree.l0_run_count()
    }

    /// Adds one run, durably, and all or nothing. `beneath` is the old tree, if any.
    pub fn add(&self, memtable: &Memtable, label: &Label, beneath: &[Run]) -> Result<()> {
        let mut run = self.tree.ingestion()?;
        for (key, row) in memtable.packed() {
            let key = encode_key(key);
            if row == DELETED && find(beneath, &key, Wait::ForDisk)?.is_none() {
                run.write_tombstone(key)?;
            } else {
                run.write(key, row)?;
            }
        }
        run.write(LABEL_KEY, postcard::to_stdvec(label).expect("a Vec has room"))?;
        run.write(CANARY_KEY, DELETED)?;
        Ok(run.finish()?)
    }

    /// Does one merge, if any is due, and says whether it did.
    pub fn merge_some(&self) -> Result<bool> {
        let before = self.tree.current_version().id();
        let strategy = Leveled::default().with_table_target_size(TABLE_BYTES / 2);
        self.tree.compact(Arc::new(strategy), KEEP_NO_VERSIONS)?;
        Ok(self.tree.current_version().id() != before)
    }

    /// Leaves one run, without a trace of the rows that were deleted. No tree may lie beneath.
    pub fn merge_all(&self) -> Result<()> {
        if find(&self.runs()?, CANARY_KEY, Wait::ForDisk)?.is_some() {
            self.forgetter.0.store(true, Ordering::Relaxed);
            self.tree.major_compact(TABLE_BYTES, KEEP_NO_VERSIONS)?;
        }
        Ok(())
    }
}

impl Factory for Forgetter {
    fn name(&self) -> &str {
        "forgetter"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Forgetter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let forget = self.0.load(Ordering::Relaxed) && item.value()? == DELETED;
        Ok(if forget { Verdict::Remove } else { Verdict::Keep })
    }
}

pub fn path(parent: &Path, number: u64) -> PathBuf {
    parent.join(number.to_string())
}

/// The library writes a checksum of its list of tables, but never checks it, and a flipped bit
/// there can hide a table or reorder two. `current` holds the list's number, then the checksum.
fn check_manifest(path: &Path) -> Result<()> {
    let read = |name: &str| fs::read(path.join(name)).map_err(lsm_tree::Error::Io);
    if !path.join("current").try_exists()? {
        return Ok(());
    }
    let current = read("current")?;
    if let Some((number, rest)) = current.split_first_chunk()
        && let Some(checksum) = rest.first_chunk()
        && let manifest = read(&format!("v{}", u64::from_le_bytes(*number)))?
        && xxhash_rust::xxh3::xxh3_128(&manifest) == u128::from_le_bytes(*checksum)
    {
        return Ok(());
    }
    Err(Error::damaged("the index's list of tables fails its checksum"))
}
