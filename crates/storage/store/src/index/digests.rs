//! [`Digests`] tie each block of a table to the tree's manifest.
//!
//! A block's own checksum shows only that it has not rotted: a block of any other table passes it.
//! The manifest has a checksum of each whole file. So a table is read through once and compared
//! with that, and the checksum of each block is noted. Every later read must find the same.
//!
//! The notes are saved, with the file's inode and time of change, so that a restart reads through
//! only the tables that someone has touched. They are a cache: without them it reads them all.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use lsm_tree::Table;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::Header;
use lsm_tree::table::{Block, BlockHandle};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::tables::read_error;
use crate::{Error, Result};

/// Beside the library's folder of tables, with a file of the same name for each.
pub const FOLDER: &str = "digests";

const READ_BYTES: usize = 1 << 20;

pub struct Digests {
    /// Of the file when it last had the checksum in the manifest.
    stat: Mutex<FileStat>,
    /// The offset of each block, ascending, and a part of its checksum.
    blocks: Vec<(u32, u32)>,
}

/// No write, copy or rename leaves these as they were.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct FileStat {
    inode: u64,
    bytes: u64,
    changed_at: (i64, i64),
}

/// Hashes all that is read through it.
struct Hashing<R>(R, Xxh3Default);

/// Reads a file from this offset on.
struct At<'a>(&'a File, u64);

impl Digests {
    /// Fails unless `file` is the one that the manifest means by `table`.
    pub fn of(table: &Table, file: &File) -> Result<Self> {
        let stat = FileStat::of(file.metadata())?;
        Self::load(table, stat).map_or_else(|| Self::read_through(table, file), Ok)
    }

    /// Fails unless `block`, which was read at `handle`, is the one that was there at first.
    pub fn check(&self, handle: BlockHandle, block: Block) -> Result<Block> {
        self.check_header(handle, &block.header).map(|()| block)
    }

    /// For a block that may be too large to hold. What `parse` made of it is returned only if it
    /// passes the same checks as any other, so `parse` must expect any bytes.
    pub fn parse_checked<T>(
        &self,
        file: &File,
        handle: BlockHandle,
        parse: impl FnOnce(&mut dyn Read) -> Result<T>,
    ) -> Result<T> {
        let mut block = At(file, *handle.offset()).take(handle.size().into());
        let (header, parsed) = stream_block(&mut block, |data| {
            parse(&mut BufReader::with_capacity(READ_BYTES.min(handle.size() as usize), data))
        })?;
        self.check_header(handle, &header).map(|()| parsed)
    }

    fn check_header(&self, handle: BlockHandle, header: &Header) -> Result<()> {
        let found = self.blocks.binary_search_by_key(&*handle.offset(), |it| it.0.into());
        if found.is_ok_and(|position| self.blocks[position].1 == digest(header)) {
            return Ok(());
        }
        Err(Error::damaged("a block of the index belongs to another table"))
    }

    pub fn is_file_untouched(&self, table: &Table) -> bool {
        FileStat::of(fs::metadata(&*table.path)).is_ok_and(|stat| stat == *self.stat.lock())
    }

    /// Reads through the file that has the table's name now.
    pub fn verify_file(&self, table: &Table) -> Result<()> {
        let file = descriptors::wait_for(|| File::open(&*table.path)).map_err(read_error)?;
        *self.stat.lock() = Self::read_through(table, &file)?.stat.into_inner();
        Ok(())
    }

    fn read_through(table: &Table, file: &File) -> Result<Self> {
        let (stat, mut blocks) = (FileStat::of(file.metadata())?, Vec::new());
        let mut reader = Hashing(BufReader::with_capacity(READ_BYTES, file), Xxh3Default::new());
        // Blocks follow each other up to the format's number, a byte that precedes the metadata.
        let mut offset = 0;
        while offset + 1 < *table.regions.metadata.offset() {
            let (header, ()) = stream_block(&mut reader, |_| Ok(()))?;
            blocks.push((u32::try_from(offset).map_err(Error::damaged)?, digest(&header)));
            offset += Header::serialized_len() as u64 + u64::from(header.data_length);
        }
        io::copy(&mut reader, &mut io::sink()).map_err(read_error)?;
        let checksum = reader.1.digest128();
        if checksum != table.checksum().into_u128() {
            let path = table.path.display();
            return Err(Error::damaged(format!("{path} is not the table that the index lists")));
        }
        blocks.shrink_to_fit();
        let digests = Self { stat: Mutex::new(stat), blocks };
        digests.save(table);
        Ok(digests)
    }

    /// None unless they were saved for this very file.
    fn load(table: &Table, stat: FileStat) -> Option<Self> {
        let saved = fs::read(path(table)).ok()?;
        let (bytes, checksum) = saved.split_last_chunk()?;
        if xxh3_64(bytes) != u64::from_le_bytes(*checksum) {
            return None;
        }
        let (checksum, saved_stat, blocks) = postcard::from_bytes(bytes).ok()?;
        ((checksum, saved_stat) == (table.checksum().into_u128(), stat))
            .then(|| Self { stat: Mutex::new(stat), blocks })
    }

    /// Needs no sync, and may fail.
    fn save(&self, table: &Table) {
        let saved = (table.checksum().into_u128(), *self.stat.lock(), &self.blocks);
        let mut bytes = postcard::to_stdvec(&saved).expect("a Vec has room");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        _ = fs::write(path(table), bytes);
    }
}

impl FileStat {
    fn of(metadata: io::Result<Metadata>) -> Result<Self> {
        let it = metadata.map_err(read_error)?;
        Ok(Self { inode: it.ino(), bytes: it.len(), changed_at: (it.ctime(), it.ctime_nsec()) })
    }
}

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        self.0.read(to).inspect(|&length| self.1.update(&to[..length]))
    }
}

impl Read for At<'_> {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(to, self.1).inspect(|&length| self.1 += length as u64)
    }
}

/// Removes the saved digests of the tables that `tree` no longer has. It may fail.
pub fn remove_all_but(tree: &Path, is_kept: impl Fn(u64) -> bool) {
    for entry in fs::read_dir(tree.join(FOLDER)).into_iter().flatten().flatten() {
        if !entry.file_name().to_str().and_then(|name| name.parse().ok()).is_some_and(&is_kept) {
            _ = fs::remove_file(entry.path());
        }
    }
}

fn path(table: &Table) -> PathBuf {
    let tables = table.path.parent().expect("a table lies in a folder");
    tables.with_file_name(FOLDER).join(table.id().to_string())
}

/// Reads the next block to its end without holding it, and fails unless it has its own checksum.
fn stream_block<T>(
    reader: &mut impl Read,
    parse: impl FnOnce(&mut dyn Read) -> Result<T>,
) -> Result<(Header, T)> {
    let header = Header::decode_from(reader).map_err(read_error)?;
    let mut data = Hashing(reader.take(header.data_length.into()), Xxh3Default::new());
    let parsed = parse(&mut data)?;
    io::copy(&mut data, &mut io::sink()).map_err(read_error)?;
    if data.1.digest128() != header.checksum.into_u128() {
        return Err(Error::damaged("a block of the index fails its checksum"));
    }
    Ok((header, parsed))
}

fn digest(header: &Header) -> u32 {
    header.checksum.into_u128() as u32
}
