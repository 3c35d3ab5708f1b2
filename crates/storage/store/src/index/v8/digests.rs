//! [`Digests`] tie each block of a table to the tree's manifest.
//!
//! A block's own checksum shows only that it has not rotted: a block of any other table passes it.
//! The manifest has a checksum of each whole file. So a table is read through once and compared
//! with that, and the checksum of each block is noted. Every later read must find the same.
//!
//! Format v8 saved the notes, with the file's inode and time of change. So only the tables that
//! someone has touched since are read through.

use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use lsm_tree::coding::Decode;
use lsm_tree::table::block::Header;
use lsm_tree::table::{Block, BlockHandle};
use serde::Deserialize;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::ClearTable;
use crate::index::tables::read_error;
use crate::{Error, Result};

/// Beside the library's folder of tables, with a file of the same name for each.
const FOLDER: &str = "digests";

const READ_BYTES: usize = 1 << 20;

pub struct Digests {
    /// The offset of each block, ascending, and a part of its checksum.
    blocks: Vec<(u32, u32)>,
}

/// No write, copy or rename leaves these as they were.
#[derive(Clone, Copy, PartialEq, Deserialize)]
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
    pub fn of(tree: &Path, id: u64, table: ClearTable, file: &File) -> Result<Self> {
        let (path, stat) = (tree.join(FOLDER).join(id.to_string()), FileStat::of(file.metadata())?);
        Self::load(&path, table, stat).map_or_else(|| Self::read_through(table, file), Ok)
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

    fn read_through(table: ClearTable, file: &File) -> Result<Self> {
        let mut reader =
            Hashing(BufReader::with_capacity(READ_BYTES, At(file, 0)), Xxh3Default::new());
        // Blocks follow each other up to the format's number, a byte that precedes the metadata.
        let (mut offset, mut blocks) = (0, Vec::new());
        while offset + 1 < table.metadata_offset {
            let (header, ()) = stream_block(&mut reader, |_| Ok(()))?;
            blocks.push((u32::try_from(offset).map_err(Error::damaged)?, digest(&header)));
            offset += Header::serialized_len() as u64 + u64::from(header.data_length);
        }
        io::copy(&mut reader, &mut io::sink()).map_err(read_error)?;
        if reader.1.digest128() != table.checksum {
            return Err(Error::damaged("a table is not the one that the index lists"));
        }
        blocks.shrink_to_fit();
        Ok(Self { blocks })
    }

    /// None unless they were saved for this very file.
    fn load(path: &Path, table: ClearTable, stat: FileStat) -> Option<Self> {
        let saved = fs::read(path).ok()?;
        let (bytes, checksum) = saved.split_last_chunk()?;
        if xxh3_64(bytes) != u64::from_le_bytes(*checksum) {
            return None;
        }
        let (checksum, saved_stat, blocks) = postcard::from_bytes(bytes).ok()?;
        ((checksum, saved_stat) == (table.checksum, stat)).then_some(Self { blocks })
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
