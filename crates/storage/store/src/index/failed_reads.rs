//! Tells a bad sector in the index from a read that merely failed. Only the first is damage, which
//! costs the keeper its whole store. The rule is that of [`segments::Unreadable`].

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::table;
use super::tree::MANIFEST;
use crate::{Error, Result};

const SECTOR_BYTES: u64 = 4096;

/// For a `read` of the table in `file`. If that is one sector, the manifest stands in for its rest.
pub fn of_table<T>(tree: &Path, file: &File, read: impl Fn() -> Result<T>) -> Result<T> {
    let is_one_sector = || file.metadata().is_ok_and(|it| it.len() <= SECTOR_BYTES);
    judge(read, || {
        is_served(file.try_clone()) || is_one_sector() && is_served(File::open(tree.join(MANIFEST)))
    })
}

/// For a `read` of the manifest, which is often one sector. The tables stand in for its rest.
pub fn of_manifest<T>(tree: &Path, read: impl Fn() -> Result<T>) -> Result<T> {
    judge(read, || {
        let mut tables = fs::read_dir(tree.join(table::FOLDER)).into_iter().flatten();
        tables.any(|it| is_served(it.and_then(|it| File::open(it.path()))))
    })
}

/// It is damage if `read` keeps failing, also after the device has been seen to serve the rest.
fn judge<T>(read: impl Fn() -> Result<T>, serves_rest: impl Fn() -> bool) -> Result<T> {
    let attempt = || match read() {
        Err(Error::Io(error)) if segments::is_device_fault(&error) => {
            Err(io::Error::from_raw_os_error(error.raw_os_error().expect("it has a number")))
        }
        settled => Ok(settled),
    };
    match segments::retry_read(attempt) {
        Err(_) if serves_rest() => (attempt().or_else(|_| attempt()))
            .map_err(|error| Error::damaged(format!("the index is unreadable: {error}")))?,
        result => result?,
    }
}

fn is_served(file: io::Result<File>) -> bool {
    file.is_ok_and(|file| segments::probe(&segments::as_file(file)).is_ok())
}
