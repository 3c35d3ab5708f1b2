//! [`Inputs`] keeps a merge from passing off the rows of a wrong file as the tree's own.
//!
//! The library opens a merge's tables by name and believes them, and what it writes gets a good
//! checksum. It tells a filter when it has read them all, before its manifest changes. If a table
//! proves wrong then, the tree is marked on the disk, so that a crash cannot hide it either.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use lsm_tree::TableId;
use parking_lot::Mutex;

use super::table::TableReader;
use super::tables::read_error;
use crate::{Error, Result};

/// An empty file in the tree's folder.
const DAMAGED: &str = "damaged";

pub type Readers = HashMap<TableId, Arc<TableReader>>;

/// The tables of one tree that have been verified.
pub struct Inputs {
    tree: PathBuf,
    /// Held from adding a table until it is verified, so that no merge ends in between.
    pub readers: Mutex<Readers>,
    fault: OnceLock<Error>,
}

impl Inputs {
    /// Fails if the tree in this folder has been marked.
    pub fn new(tree: &Path) -> Result<Self> {
        if tree.join(DAMAGED).try_exists().map_err(read_error)? {
            return Err(Error::damaged("a merge of the index has read a wrong table"));
        }
        Ok(Self { tree: tree.into(), readers: Mutex::default(), fault: OnceLock::new() })
    }

    /// For a merge that has read its tables, and cannot be stopped any more.
    pub fn verify_touched(&self) {
        let readers = self.readers.lock();
        let mut touched = readers.values().filter(|reader| !reader.is_file_untouched());
        if let Err(error) = touched.try_for_each(|reader| reader.verify_file()) {
            self.fault.get_or_init(|| error);
            _ = File::create(self.tree.join(DAMAGED))
                .and_then(|_| File::open(&self.tree)?.sync_all());
        }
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
}
