//! One log-structured merge tree, in a numbered folder of its own.
//!
//! ```text
//! current     the manifest: one encrypted block that lists the tables, replaced by a rename
//! tables/7    a table. One that the manifest does not list is from a crash, and is deleted
//! ```

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::headroom::Headroom;
use super::lanes::map_in_lanes;
use super::levels::{self, Levels, Merge};
use super::table::{self, Listing, TableReader};
use super::tables::{
    CANARY_KEY, DELETED, DERIVED_FIRST_BYTES, DERIVED_KEYS, LABEL_KEY, Label, Run, encode_key,
    find, items, may_have, read_error,
};
use super::writer::TableWriter;
use super::{Memtable, failed_reads, v8};
use crate::merge::Keyed;
use crate::{Cache, Error, Keyring, Result, Wait};

pub const MANIFEST: &str = "current";
const NEXT_MANIFEST: &str = "next";

/// Each table holds its file open: 500 million rows of 50 bytes make about 400.
const TABLE_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 64 << 20 };

/// A merge doubles its threads for each so many of its backlog. At a steady load it has one.
const BACKLOG_PER_DOUBLING: usize = 6;
/// Few merges have more parts than that allows.
const DOUBLINGS_MAX: usize = 4;

/// Clones share it. One thread may add to it while another merges.
#[derive(Clone)]
pub struct Tree {
    pub number: u64,
    path: PathBuf,
    keyring: Keyring,
    cache: Cache,
    headroom: Headroom,
    next_id: Arc<AtomicU64>,
    /// Held while the manifest is replaced, so that readers of `levels` wait for no disk.
    changing: Arc<Mutex<()>>,
    levels: Arc<Mutex<Levels>>,
}

/// New tables, which are deleted unless the manifest comes to list them.
#[derive(Default)]
struct Unlisted {
    run: Run,
    paths: Vec<PathBuf>,
}

/// Writes a run, and begins a new table whenever one has `table_bytes`.
struct RunWriter<'a> {
    tree: &'a Tree,
    table_bytes: u64,
    table: Option<TableWriter>,
    new: Unlisted,
}

impl Tree {
    /// Creates the tree if it is not there.
    pub fn open(
        parent: &Path,
        number: u64,
        keyring: Keyring,
        cache: Cache,
        headroom: Headroom,
    ) -> Result<Self> {
        let path = path(parent, number);
        let listed = failed_reads::of_manifest(&path, || read_manifest(&path, &keyring))?;
        folders::create(&path.join(table::FOLDER), folders::PRIVATE)
            .map_err(lsm_tree::Error::Io)?;
        let open =
            |it: &Listing| TableReader::open(&path, it.clone(), &keyring, &cache).map(Arc::new);
        let levels = Arc::new(Mutex::new(listed.try_map(open)?));
        let ids = || listed.runs().flatten().map(|it| it.id);
        let paths = HashSet::<_>::from_iter(ids().map(|id| table::path(&path, id)));
        for entry in fs::read_dir(path.join(table::FOLDER))? {
            let unlisted = Some(entry?.path()).filter(|it| !paths.contains(it));
            unlisted.map(fs::remove_file).transpose().map_err(lsm_tree::Error::Io)?;
        }
        let next_id = Arc::new(ids().max().map_or(0, |id| id + 1).into());
        let changing = Arc::default();
        let tree = Self { number, path, keyring, cache, headroom, next_id, changing, levels };
        tree.remove_leftovers();
        Ok(tree)
    }

    /// Newest first.
    pub fn runs(&self) -> Vec<Run> {
        self.levels.lock().runs().cloned().collect()
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.levels.lock().runs().map(levels::bytes).sum()
    }

    pub fn unmerged_runs(&self) -> usize {
        self.levels.lock().added.len()
    }

    /// See [`Levels::backlog`].
    pub fn backlog(&self) -> usize {
        self.levels.lock().backlog(TABLE_BYTES)
    }

    /// Adds one run, durably, and all or nothing. `beneath` is the old tree, if any.
    pub fn add(
        &self,
        memtable: &Memtable,
        label: &Label,
        derived: &[u8],
        beneath: &[Run],
    ) -> Result<()> {
        let mut encoded = encode_key(&[]);
        let (prefix_bytes, own) = (encoded.len(), self.runs());
        let mut run = self.run_writer(TABLE_BYTES);
        for (key, row) in memtable.packed() {
            encoded.truncate(prefix_bytes);
            encoded.extend_from_slice(key);
            let is_gone = row == DELETED && find(beneath, &encoded, Wait::ForDisk)?.is_none();
            // A row that came and went between two checkpoints has nothing to hide.
            let is_needed = !is_gone || may_have(&own, &encoded)?;
            if is_needed {
                run.push(&encoded, (!is_gone).then_some(row))?;
            }
        }
        let label = postcard::to_stdvec(label).expect("a Vec has room");
        let (first, rest) = derived.split_at(derived.len().min(DERIVED_FIRST_BYTES));
        let others = [
            (LABEL_KEY, &label[..]),
            (CANARY_KEY, DELETED),
            (DERIVED_KEYS[0], first),
            (DERIVED_KEYS[1], rest),
        ];
        others.into_iter().try_for_each(|(key, value)| run.push(key, Some(value)))?;
        self.add_run(run)
    }

    /// Does one merge, if any is due, and says whether it did.
    pub fn merge_some(&self) -> Result<bool> {
        let due = self.levels.lock().clone().due(TABLE_BYTES);
        due.map_or(Ok(false), |merge| self.merge(&merge, false).map(|()| true))
    }

    /// Encrypts one table of format v8, if any is left, and says whether it did.
    pub fn convert_some(&self) -> Result<bool> {
        let conversion = self.levels.lock().conversion();
        conversion.map_or(Ok(false), |merge| self.merge(&merge, false).map(|()| true))
    }

    /// Leaves one run, without a trace of the rows that were deleted. No tree may lie beneath.
    pub fn merge_all(&self) -> Result<()> {
        let all = self.levels.lock().merge_of_all();
        if self.remembers_deletes()? { self.merge(&all, true) } else { Ok(()) }
    }

    /// False after [`Tree::merge_all`].
    pub fn remembers_deletes(&self) -> Result<bool> {
        Ok(find(&self.runs(), CANARY_KEY, Wait::ForDisk)?.is_some())
    }

    fn add_run(&self, run: RunWriter) -> Result<()> {
        self.commit(run.finish()?, |levels, run| levels.added.insert(0, run.clone()))
    }

    fn merge(&self, merge: &Merge, forgets_deletes: bool) -> Result<()> {
        let inputs = merge.inputs.concat();
        if matches!(&inputs[..], [only] if !only.is_clear()) && !forgets_deletes {
            return self.commit(Unlisted::default(), |levels, _| levels.apply(merge, &inputs));
        }
        let is_deepest = self.levels.lock().is_deepest(merge);
        let is_dropped =
            |value: Option<&[u8]>| value.map_or(is_deepest, |it| forgets_deletes && it == DELETED);
        let (failure, step_bytes) = (OnceLock::new(), self.headroom.step_bytes());
        let try_part = |range| {
            // A part is a little larger if its blocks straddle its ends.
            let (mut run, mut passed_bytes) = (self.run_writer(TABLE_BYTES * 5 / 4), 0);
            for item in items(&merge.inputs, range) {
                let item = item?;
                let (key, value) = (item.key(), item.value());
                if is_dropped(value) {
                    continue;
                }
                passed_bytes += (key.len() + value.map_or(0, <[u8]>::len)) as u64;
                if passed_bytes >= step_bytes {
                    passed_bytes = 0;
                    self.headroom.check_merge()?;
                }
                run.push(key, value)?;
            }
            run.finish()
        };
        let write_part = |range| try_part(range).map_err(|error| _ = failure.set(error)).ok();
        let lanes = 1 << DOUBLINGS_MAX.min(self.backlog() / BACKLOG_PER_DOUBLING);
        let unless_failed = |range| failure.get().map_or_else(|| write_part(range), |_| None);
        let mut new = Unlisted::default();
        for mut part in map_in_lanes(&merge.parts(TABLE_BYTES), lanes, unless_failed).flatten() {
            new.run.append(&mut part.run);
            new.paths.append(&mut part.paths);
        }
        failure.into_inner().map_or(Ok(()), Err)?;
        self.commit(new, |levels, run| levels.apply(merge, run))?;
        // One that stays is deleted at the next opening.
        inputs.iter().for_each(|it| _ = fs::remove_file(table::path(&self.path, it.listing.id)));
        if inputs.iter().any(|table| table.is_clear()) {
            self.remove_leftovers();
        }
        Ok(())
    }

    fn run_writer(&self, table_bytes: u64) -> RunWriter<'_> {
        RunWriter { tree: self, table_bytes, table: None, new: Unlisted::default() }
    }

    fn commit(&self, mut new: Unlisted, change: impl FnOnce(&mut Levels, &Run)) -> Result<()> {
        let _changing = self.changing.lock();
        let mut levels = self.levels.lock().clone();
        change(&mut levels, &new.run);
        let listed = postcard::to_stdvec(&levels.try_map(|table| Ok(table.listing.clone()))?);
        let manifest =
            self.keyring.draw_from_system()?.encrypt_whole(&listed.expect("a Vec has room"));
        let replace = || -> lsm_tree::Result<()> {
            let next = self.path.join(NEXT_MANIFEST);
            let mut file = descriptors::wait_for(|| File::create(&next))?;
            file.write_all(&manifest)?;
            file.sync_all()?;
            fs::rename(next, self.path.join(MANIFEST))?;
            new.paths.clear();
            folders::sync(&self.path)?;
            let _replaced = std::mem::replace(&mut *self.levels.lock(), levels);
            Ok(())
        };
        Ok(replace()?)
    }

    /// What format v8 kept beside its tables goes with the last of them. It may fail.
    fn remove_leftovers(&self) {
        if self.levels.lock().conversion().is_some() {
            return;
        }
        for path in fs::read_dir(&self.path).into_iter().flatten().flatten().map(|it| it.path()) {
            if ![MANIFEST, NEXT_MANIFEST, table::FOLDER].iter().any(|own| path.ends_with(own)) {
                _ = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            }
        }
    }
}

impl RunWriter<'_> {
    /// See [`TableWriter::push`].
    fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let table = match &mut self.table {
            Some(table) => table,
            none => {
                let id = self.tree.next_id.fetch_add(1, Ordering::Relaxed);
                let path = table::path(&self.tree.path, id);
                self.new.paths.push(path.clone());
                none.insert(TableWriter::create(&path, id, &self.tree.keyring)?)
            }
        };
        table.push(key, value)?;
        if table.bytes() >= self.table_bytes {
            self.end_table()?;
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Unlisted> {
        self.end_table()?;
        folders::sync(&self.tree.path.join(table::FOLDER)).map_err(lsm_tree::Error::Io)?;
        Ok(self.new)
    }

    fn end_table(&mut self) -> Result<()> {
        let Tree { path, keyring, cache, .. } = self.tree;
        if let Some(table) = self.table.take() {
            self.new.run.push(TableReader::open(path, table.finish()?, keyring, cache)?.into());
        }
        Ok(())
    }
}

impl Drop for Unlisted {
    fn drop(&mut self) {
        self.paths.iter().for_each(|path| _ = fs::remove_file(path));
    }
}

pub fn path(parent: &Path, number: u64) -> PathBuf {
    parent.join(number.to_string())
}

fn read_manifest(tree: &Path, keyring: &Keyring) -> Result<Levels<Listing>> {
    let stored = match fs::read(tree.join(MANIFEST)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Levels::new()),
        stored => stored.map_err(read_error)?,
    };
    let own = || postcard::from_bytes(&keyring.decrypt_whole(&stored)?).ok();
    let listed = v8::list(tree, &stored)?.or_else(own);
    listed.ok_or_else(|| Error::damaged("the index's list of tables does not decrypt"))
}

#[cfg(test)]
mod tests;
