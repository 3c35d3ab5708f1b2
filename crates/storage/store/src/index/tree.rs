//! One log-structured merge tree, in a numbered folder of its own.

use std::fs;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Leveled, Verdict};
use lsm_tree::config::{HashRatioPolicy, PinningPolicy, RestartIntervalPolicy};
use lsm_tree::{AbstractTree, AnyTree, Config, SeqNo, SequenceNumberCounter, Table, TableId};
use parking_lot::Mutex;

use super::headroom::Headroom;
use super::inputs::{Inputs, Omissions, Readers};
use super::table::TableReader;
use super::tables::{
    CANARY_KEY, DELETED, DERIVED_FIRST_BYTES, DERIVED_KEYS, LABEL_KEY, Label, Run, encode_key,
    find, is_device_fault, read_error,
};
use super::{Memtable, digests};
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
    /// Held while a run is added, whose tables are not yet listed.
    adding: Arc<Mutex<()>>,
    cache: Cache,
    inputs: Arc<Inputs>,
    /// As of the last change whose tables have been verified.
    runs: Arc<Mutex<Vec<Run>>>,
}

/// What the library calls during a merge.
struct Filter {
    forgetter: Forgetter,
    inputs: AssertUnwindSafe<Arc<Inputs>>,
    /// The filter sees every row, so it can end a merge that has run out of room.
    headroom: AssertUnwindSafe<Headroom>,
    /// Since it last looked at the disk.
    passed_bytes: u64,
    is_last_level: bool,
}

/// Once switched on, turns the marks of deleted rows into tombstones, for a merge to drop.
#[derive(Clone, Default)]
struct Forgetter(Arc<AtomicBool>);

impl Tree {
    /// Creates the tree if it is not there.
    pub fn open(parent: &Path, number: u64, cache: Cache, headroom: Headroom) -> Result<Self> {
        let path = path(parent, number);
        let is_new = !path.join("current").try_exists().map_err(read_error)?;
        if !is_new {
            check_manifest(&path)?;
        }
        check_tables_are_files(&path)?;
        let inputs = Arc::new(Inputs::new(&path)?);
        let seqno = SequenceNumberCounter::default();
        let forgetter = Forgetter::default();
        let tree = Config::new(&path, seqno.clone(), SequenceNumberCounter::default())
            .with_compaction_filter_factory(Some(Arc::new(Filter::new(
                &forgetter, &inputs, &headroom,
            ))))
            // With its file kept open, a table outlives the removal of its tree.
            .use_descriptor_table(None)
            // A `TableReader` does the reading. It holds each filter whole, and fences.
            .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(0)))
            .filter_block_pinning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_partitioning_policy(PinningPolicy::all(false))
            // Nearly all reads are of one key. These spare them a search through each block.
            .data_block_hash_ratio_policy(HashRatioPolicy::all(1.33))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(8))
            .open()
            .map_err(|error| if is_new { error.into() } else { read_error(error) })?;
        seqno.set(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        _ = fs::create_dir(path.join(digests::FOLDER));
        let (adding, runs) = Default::default();
        let tree = Self { number, tree, forgetter, adding, cache, inputs, runs };
        tree.refresh(&mut tree.inputs.readers.lock())?;
        Ok(tree)
    }

    /// Newest first.
    pub fn runs(&self) -> Vec<Run> {
        self.runs.lock().clone()
    }

    /// Verifies the tables that are new, which may take long, and then lets them be read.
    fn refresh(&self, readers: &mut Readers) -> Result<()> {
        self.inputs.check()?;
        let (version, mut present) = (self.tree.current_version(), Readers::new());
        let mut reader = |table: &Table| {
            let open = || TableReader::open(table.clone(), &self.cache).map(Arc::new);
            let reader = readers.get(&table.id()).cloned().map_or_else(open, Ok)?;
            present.insert(table.id(), reader.clone());
            Ok(reader)
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        let runs: Vec<Run> =
            runs.map(|run| run.iter().map(&mut reader).collect()).collect::<Result<_>>()?;
        // The first level takes what is added, and the others what is merged.
        let added = version.iter_levels().next().map_or(0, |level| level.iter().count());
        let (gone, merged) = (without(&self.runs(), &present), without(&runs[added..], readers));
        self.inputs.verify_output(&gone, &merged)?;
        digests::remove_all_but(&self.tree.tree_config().path, |id| present.contains_key(&id));
        *readers = present;
        let _replaced = std::mem::replace(&mut *self.runs.lock(), runs);
        Ok(())
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.tree.current_version().iter_tables().map(|table| table.metadata.file_size).sum()
    }

    pub fn unmerged_runs(&self) -> usize {
        self.tree.l0_run_count()
    }

    /// Adds one run, durably, and all or nothing. `beneath` is the old tree, if any.
    pub fn add(
        &self,
        memtable: &Memtable,
        label: &Label,
        derived: &[u8],
        beneath: &[Run],
    ) -> Result<()> {
        let _adding = self.adding.lock();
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
        let (first, rest) = derived.split_at(derived.len().min(DERIVED_FIRST_BYTES));
        run.write(DERIVED_KEYS[0], first)?;
        run.write(DERIVED_KEYS[1], rest)?;
        let mut readers = self.inputs.readers.lock();
        run.finish()?;
        self.refresh(&mut readers)
    }

    /// Does one merge, if any is due, and says whether it did.
    pub fn merge_some(&self) -> Result<bool> {
        let before = self.tree.current_version().id();
        let strategy = Leveled::default().with_table_target_size(TABLE_BYTES / 2);
        self.merge(|| self.tree.compact(Arc::new(strategy), KEEP_NO_VERSIONS))?;
        Ok(self.tree.current_version().id() != before)
    }

    /// Leaves one run, without a trace of the rows that were deleted. No tree may lie beneath.
    pub fn merge_all(&self) -> Result<()> {
        if self.remembers_deletes()? {
            self.forgetter.0.store(true, Ordering::Relaxed);
            self.merge(|| self.tree.major_compact(TABLE_BYTES, KEEP_NO_VERSIONS))?;
        }
        Ok(())
    }

    /// False after [`Tree::merge_all`].
    pub fn remembers_deletes(&self) -> Result<bool> {
        Ok(find(&self.runs(), CANARY_KEY, Wait::ForDisk)?.is_some())
    }

    fn merge(&self, merge: impl FnOnce() -> lsm_tree::Result<()>) -> Result<()> {
        self.inputs.verify_before_merge()?;
        let newest = self.tree.current_version().iter_tables().map(Table::id).max();
        let merged = merge();
        if matches!(&merged, Err(lsm_tree::Error::Io(error)) if is_device_fault(error)) {
            self.inputs.verify_all()?;
        }
        let merged = merged.map_err(Error::from);
        if merged.as_ref().is_err_and(Error::is_disk_full) {
            self.remove_unlisted_after(newest)?;
            let mut readers = self.inputs.readers.lock();
            self.refresh(&mut readers)?;
            self.inputs.end_doubt();
        }
        merged?;
        self.refresh(&mut self.inputs.readers.lock())
    }

    /// The library leaves the tables of a failed merge where they are, until it is opened again.
    fn remove_unlisted_after(&self, newest: Option<TableId>) -> Result<()> {
        let (_adding, version) = (self.adding.lock(), self.tree.current_version());
        let is_left = |id| Some(id) > newest && version.iter_tables().all(|it| it.id() != id);
        for entry in fs::read_dir(self.tree.tree_config().path.join("tables"))? {
            let entry = entry?;
            if entry.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(is_left) {
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }
}

impl Filter {
    fn new(forgetter: &Forgetter, inputs: &Arc<Inputs>, headroom: &Headroom) -> Self {
        Self {
            forgetter: forgetter.clone(),
            inputs: AssertUnwindSafe(inputs.clone()),
            headroom: AssertUnwindSafe(headroom.clone()),
            passed_bytes: 0,
            is_last_level: false,
        }
    }
}

impl Factory for Filter {
    fn name(&self) -> &str {
        "forgetter"
    }

    fn make_filter(&self, context: &Context) -> Box<dyn CompactionFilter> {
        let is_last_level = context.is_last_level;
        Box::new(Self { is_last_level, ..Self::new(&self.forgetter, &self.inputs, &self.headroom) })
    }
}

impl CompactionFilter for Filter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let value = item.value()?;
        self.passed_bytes += (item.key().len() + value.len()) as u64;
        if self.passed_bytes >= self.headroom.step_bytes() {
            self.passed_bytes = 0;
            self.headroom.check_merge()?;
        }
        let forget = self.forgetter.0.load(Ordering::Relaxed) && value == DELETED;
        Ok(if forget { Verdict::Remove } else { Verdict::Keep })
    }

    fn finish(self: Box<Self>) {
        let deleted_rows = self.forgetter.0.load(Ordering::Relaxed);
        let omissions = Omissions { tombstones: self.is_last_level, deleted_rows };
        self.inputs.verify_touched(omissions);
    }
}

pub fn path(parent: &Path, number: u64) -> PathBuf {
    parent.join(number.to_string())
}

/// It leaves no run empty.
fn without(runs: &[Run], tables: &Readers) -> Vec<Run> {
    let rest =
        |run: &Run| run.iter().filter(|it| !tables.contains_key(&it.id())).cloned().collect();
    runs.iter().map(rest).filter(|run: &Run| !run.is_empty()).collect()
}

/// The library writes a checksum of its list of tables, but never checks it, and a flipped bit
/// there can hide a table or reorder two. `current` holds the list's number, then the checksum.
fn check_manifest(path: &Path) -> Result<()> {
    let read = |name: &str| fs::read(path.join(name)).map_err(read_error);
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

/// The library panics at a folder among its tables, such as a careless copy leaves.
fn check_tables_are_files(path: &Path) -> Result<()> {
    let mut tables = fs::read_dir(path.join("tables")).into_iter().flatten().map_while(Result::ok);
    if tables.any(|table| table.path().is_dir()) {
        return Err(Error::damaged("the index has a folder among its tables"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use config::Tuning;
    use paxos::{ClusterId, ShardId};

    use super::*;
    use crate::Options;
    use crate::index::fences::Fences;

    struct Rig {
        folder: tempfile::TempDir,
        tree: Tree,
    }

    fn open(folder: &Path) -> Result<Tree> {
        let options = Options::new(ClusterId::default(), ShardId(0), &Tuning::default());
        Tree::open(folder, 0, options.cache.clone(), Headroom::new(folder, &options))
    }

    impl Rig {
        fn with_one_table(row: &str) -> Self {
            let folder = tempfile::tempdir().unwrap();
            let tree = open(folder.path()).unwrap();
            let mut run = tree.tree.ingestion().unwrap();
            run.write(encode_key(b"key"), row).and_then(|()| run.finish()).unwrap();
            tree.refresh(&mut tree.inputs.readers.lock()).unwrap();
            Self { folder, tree }
        }

        fn table(&self) -> PathBuf {
            self.folder.path().join("0/tables/0")
        }

        fn touch(&self) {
            let copy = self.folder.path().join("copy");
            fs::copy(self.table(), &copy).and_then(|_| fs::rename(copy, self.table())).unwrap();
        }

        fn compact(&self) -> lsm_tree::Result<()> {
            self.tree.tree.major_compact(TABLE_BYTES, KEEP_NO_VERSIONS)
        }

        fn reopen(self) -> Result<Tree> {
            drop(self.tree);
            open(self.folder.path())
        }
    }

    #[test]
    fn a_crash_before_a_doubted_merge_is_compared_is_damage() {
        let [crashed, compared] = ["row"; 2].map(Rig::with_one_table);
        crashed.touch();
        crashed.compact().unwrap();
        assert!(matches!(crashed.reopen(), Err(Error::Damaged(_))));

        let touch_and_compact = || {
            compared.touch();
            compared.compact()
        };
        compared.tree.merge(touch_and_compact).unwrap();
        assert!(compared.reopen().is_ok());
    }

    #[test]
    fn a_table_that_was_touched_before_a_merge_makes_no_damage_of_a_stop() {
        let rig = Rig::with_one_table("row");
        rig.touch();
        let compact_and_stop = || rig.compact().and(Err(std::io::Error::other("stopped").into()));
        assert!(rig.tree.merge(compact_and_stop).is_err());
        assert!(rig.reopen().is_ok());
    }

    /// The saved digests still vouch for the file, as they do after rot.
    #[test]
    fn a_list_of_blocks_that_has_changed_is_damage() {
        let [rig, other] = ["row", "longer row"].map(Rig::with_one_table);
        let table = rig.tree.tree.current_version().iter_tables().next().unwrap().clone();
        let (list, right) = (table.regions.tli, fs::read(rig.table()).unwrap());
        let digests = digests::Digests::of(&table, &fs::File::open(rig.table()).unwrap()).unwrap();
        let read = |bytes: &[u8]| {
            fs::write(rig.table(), bytes).unwrap();
            digests.parse_checked(&fs::File::open(rig.table()).unwrap(), list, Fences::read)
        };
        assert!(read(&right).is_ok());
        let (start, size) = (*list.offset() as usize, list.size() as usize);
        for at in start..start + size {
            let mut wrong = right.clone();
            wrong[at] ^= 0x81;
            assert!(matches!(read(&wrong), Err(Error::Damaged(_))), "byte {at}");
        }
        let others = other.tree.tree.current_version().iter_tables().next().unwrap().regions.tli;
        let others = &fs::read(other.table()).unwrap()[*others.offset() as usize..][..size];
        assert!(matches!(read(&[&right[..start], others].concat()), Err(Error::Damaged(_))));
    }

    /// A pipe has the table's name until the merge opens it, and brings it the other table.
    #[test]
    fn a_table_that_is_wrong_only_within_a_merge_is_damage() {
        let [rig, other] = ["row", "bad"].map(Rig::with_one_table);
        let (table, aside) = (rig.table(), rig.folder.path().join("aside"));
        let wrong = fs::read(other.table()).unwrap();
        let merged = rig.tree.merge(|| {
            fs::rename(&table, &aside)?;
            rustix::fs::mkfifoat(rustix::fs::CWD, &table, rustix::fs::Mode::RWXU).unwrap();
            std::thread::spawn(move || {
                let mut pipe = fs::File::options().write(true).open(&table).unwrap();
                fs::rename(aside, table).unwrap();
                _ = std::io::Write::write_all(&mut pipe, &wrong);
            });
            rig.compact()
        });
        assert!(matches!(merged, Err(Error::Damaged(_))));
        assert!(matches!(rig.reopen(), Err(Error::Damaged(_))));
    }
}
