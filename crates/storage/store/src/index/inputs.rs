//! [`Inputs`] keeps a merge from passing off the rows of a wrong file as the tree's own.
//!
//! The library opens a merge's tables by name and believes them, and what it writes gets a good
//! checksum. It tells a filter when it has read them all, before its manifest changes. If a table
//! proves wrong then, the tree is marked on the disk, so that a crash cannot hide it either.
//!
//! A table that is right by then may have been wrong while it was read. So if any has been touched,
//! what the merge wrote is also compared with the files that were verified, which are still open.
//! A crash or a stop closes them, so the tree is marked until the comparison has passed. That costs
//! a refill, so tables that were touched earlier are verified before the merge, and raise no doubt.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use lsm_tree::{InternalValue, TableId};
use parking_lot::Mutex;

use super::table::TableReader;
use super::tables::{DELETED, Run, all_items, read_error};
use crate::{Error, Result};

/// Empty files in the tree's folder.
const DAMAGED: &str = "damaged";
const DOUBTED: &str = "doubted";

pub type Readers = HashMap<TableId, Arc<TableReader>>;

/// The tables of one tree that have been verified.
pub struct Inputs {
    tree: PathBuf,
    /// Held from adding a table until it is verified, so that no merge ends in between.
    pub readers: Mutex<Readers>,
    /// Of a merge that has yet to be compared with its inputs.
    doubted: Mutex<Option<Omissions>>,
    fault: OnceLock<Error>,
}

/// What a merge may leave out, besides the older versions of a key.
#[derive(Clone, Copy)]
pub struct Omissions {
    pub tombstones: bool,
    pub deleted_rows: bool,
}

impl Inputs {
    /// Fails if the tree in this folder has been marked.
    pub fn new(tree: &Path) -> Result<Self> {
        if tree.join(DAMAGED).try_exists().map_err(read_error)? {
            return Err(wrong_table());
        }
        if tree.join(DOUBTED).try_exists().map_err(read_error)? {
            return Err(Error::damaged("a merge of the index may have read a wrong table"));
        }
        let (readers, doubted, fault) = Default::default();
        Ok(Self { tree: tree.into(), readers, doubted, fault })
    }

    /// For a merge that has yet to begin.
    pub fn verify_before_merge(&self) -> Result<()> {
        let readers = Vec::from_iter(self.readers.lock().values().cloned());
        let mut touched = readers.iter().filter(|it| !it.is_file_untouched());
        touched.try_for_each(|reader| reader.verify_file()).inspect_err(|error| self.mark(error))
    }

    /// For a merge that has read its tables, and cannot be stopped any more.
    pub fn verify_touched(&self, omissions: Omissions) {
        let readers = self.readers.lock();
        // The merge before may have been given up.
        self.end_doubt();
        let touched = Vec::from_iter(readers.values().filter(|it| !it.is_file_untouched()));
        if let Err(error) = touched.iter().try_for_each(|reader| reader.verify_file()) {
            self.mark(&error);
        } else if !touched.is_empty() {
            *self.doubted.lock() = Some(omissions);
            // A disk that cannot take an empty file cannot take the merge's manifest either.
            _ = self.create(DOUBTED);
        }
    }

    /// For a merge that has passed its comparison, or has changed nothing.
    pub fn end_doubt(&self) {
        if self.doubted.lock().take().is_some() {
            _ = fs::remove_file(self.tree.join(DOUBTED)).and_then(|()| self.sync_folder());
        }
    }

    /// Fails if the merge that has replaced `inputs` with `output` is in doubt, and they differ.
    pub fn verify_output(&self, inputs: &[Run], output: &[Run]) -> Result<()> {
        let Some(omissions) = self.doubted.lock().filter(|_| !inputs.is_empty()) else {
            return Ok(());
        };
        let kept = |runs| all_items(runs).filter_ok(move |item| !omissions.allow(item));
        let compared = kept(inputs).zip_longest(kept(output)).try_for_each(|pair| {
            let (read, written) = pair.left_and_right();
            let (read, written) = (read.transpose()?, written.transpose()?);
            let content = |it: InternalValue| (it.key.value_type, it.key.user_key, it.value);
            if read.map(content) == written.map(content) { Ok(()) } else { Err(wrong_table()) }
        });
        compared.inspect_err(|error| self.mark(error)).map(|()| self.end_doubt())
    }

    /// For a merge that the disk has failed. The library does not say whether that was a read,
    /// which a refill repairs, or a write, which it does not.
    pub fn verify_all(&self) -> Result<()> {
        let readers = Vec::from_iter(self.readers.lock().values().cloned());
        readers.iter().try_for_each(|reader| reader.verify_file())
    }

    /// Fails once a merge has read a wrong table.
    pub fn check(&self) -> Result<()> {
        self.fault.get().cloned().map_or(Ok(()), Err)
    }

    fn mark(&self, error: &Error) {
        self.fault.get_or_init(|| error.clone());
        _ = self.create(DAMAGED);
    }

    fn create(&self, name: &str) -> io::Result<()> {
        File::create(self.tree.join(name)).and_then(|_| self.sync_folder())
    }

    fn sync_folder(&self) -> io::Result<()> {
        File::open(&self.tree)?.sync_all()
    }
}

impl Omissions {
    fn allow(self, item: &InternalValue) -> bool {
        if item.is_tombstone() {
            self.tombstones
        } else {
            self.deleted_rows && item.value == DELETED
        }
    }
}

fn wrong_table() -> Error {
    Error::damaged("a merge of the index has read a wrong table")
}
