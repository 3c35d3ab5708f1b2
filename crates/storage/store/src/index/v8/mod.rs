//! Format v8 left a tree to the `lsm-tree` library, whose tables are in the clear. They are read
//! where they lie, until the tree has rewritten each.

pub mod block_list;
mod digests;

use std::fs;
use std::path::Path;

use lsm_tree::config::PinningPolicy;
use lsm_tree::table::BlockHandle;
use lsm_tree::{AbstractTree, Config, SequenceNumberCounter, Table};
use serde::{Deserialize, Serialize};

pub use self::digests::Digests;
use super::levels::Levels;
use super::table::{Form, Listing};
use super::tables::read_error;
use crate::{Error, Result};

/// The library's `current` holds the number of its list of tables, that list's checksum, and the
/// checksum's kind. No encrypted file is as short.
const CURRENT_BYTES: usize = 8 + 16 + 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClearTable {
    /// Of the whole file.
    checksum: u128,
    metadata_offset: u64,
}

/// The tables of the tree at `path`. None unless `current` is the library's.
pub fn list(path: &Path, current: &[u8]) -> Result<Option<Levels<Listing>>> {
    let Ok(current) = current.try_into() else { return Ok(None) };
    check_manifest(path, current)?;
    let tree = config(path).open().map_err(read_error)?;
    let version = tree.current_version();
    let mut levels = version.iter_levels().map(|level| {
        Vec::from_iter(level.iter().map(|run| Vec::from_iter(run.iter().map(listing))))
    });
    Ok(Some(Levels {
        added: levels.next().unwrap_or_default(),
        merged: levels.flatten().collect(),
    }))
}

pub fn config(path: &Path) -> Config {
    Config::new(path, SequenceNumberCounter::default(), SequenceNumberCounter::default())
        .filter_block_pinning_policy(PinningPolicy::all(false))
        .index_block_pinning_policy(PinningPolicy::all(false))
        .filter_block_partitioning_policy(PinningPolicy::all(false))
        .index_block_partitioning_policy(PinningPolicy::all(false))
}

fn listing(table: &Table) -> Listing {
    let span = |handle: BlockHandle| (*handle.offset(), handle.size());
    Listing {
        id: table.id(),
        first_key: table.metadata.key_range.min().to_vec(),
        last_key: table.metadata.key_range.max().to_vec(),
        bytes: table.metadata.file_size,
        filter: table.regions.filter.map(span),
        fences: span(table.regions.tli),
        form: Form::Clear(ClearTable {
            checksum: table.checksum().into_u128(),
            metadata_offset: *table.regions.metadata.offset(),
        }),
    }
}

/// The library never checks the checksum of its list, and a flipped bit there can hide a table or
/// reorder two. And it panics at a folder among its tables, such as a careless copy leaves.
fn check_manifest(path: &Path, current: &[u8; CURRENT_BYTES]) -> Result<()> {
    let (number, rest) = current.split_first_chunk().expect("it is longer");
    let list = fs::read(path.join(format!("v{}", u64::from_le_bytes(*number))));
    if !rest.starts_with(&xxhash_rust::xxh3::xxh3_128(&list.map_err(read_error)?).to_le_bytes()) {
        return Err(Error::damaged("the index's list of tables fails its checksum"));
    }
    let mut tables = fs::read_dir(path.join("tables")).into_iter().flatten().map_while(Result::ok);
    if tables.any(|table| table.path().is_dir()) {
        return Err(Error::damaged("the index has a folder among its tables"));
    }
    Ok(())
}
