//! A [`TableReader`] finds keys in one [table](super::writer), through the keeper's cache.

use std::fs::File;
use std::io::IoSliceMut;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::filter::block::FilterBlock;
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock};
use lsm_tree::{Checksum, CompressionType, InternalValue, SeqNo, Slice};
use rustix::fs::Advice;
use rustix::io::ReadWriteFlags;
use segments::{Cipher, CipherId, Disk, File as _, Unreadable, read_around_bad_sectors};
use serde::{Deserialize, Serialize};

use super::block::{self, Item};
use super::failed_reads;
use super::fences::Fences;
use super::tables::read_error;
use super::v8::{self, ClearTable, Digests};
use crate::cache::{BlockCache, Cache};
use crate::{Error, Keyring, Result, Wait};

/// In a tree's folder.
pub const FOLDER: &str = "tables";

/// A range that goes on past this many blocks, some 500 rows, is a scan, and caches no more.
const SHORT_RANGE_BLOCKS: usize = 8;

/// A scan asks for twice this many blocks ahead, each time that it has read as many.
const READ_AHEAD_BLOCKS: usize = 64;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// A block's offset and size.
pub type Span = (u64, u32);

/// What a tree's manifest says of a table.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listing {
    pub id: u64,
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
    pub bytes: u64,
    pub filter: Option<Span>,
    pub fences: Span,
    pub form: Form,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Form {
    Encrypted(CipherId),
    Clear(ClearTable),
}

/// Passes no block but the one that was written at that place of this table.
enum Decoder {
    Encrypted(Cipher),
    Clear(Digests),
}

pub struct TableReader {
    pub listing: Listing,
    tree: PathBuf,
    /// It outlives its name, which a merge removes.
    file: File,
    _descriptor: descriptors::Held,
    decoder: Decoder,
    /// Whether the file system has no disk to wait for.
    is_in_memory: bool,
    /// Every lookup needs these two. They take about two bytes a row, if keys are short.
    filter: Option<FilterBlock>,
    fences: Fences,
    cache: BlockCache,
}

impl TableReader {
    /// Fails unless the file is the one that the tree's manifest lists.
    pub fn open(tree: &Path, listing: Listing, keyring: &Keyring, cache: &Cache) -> Result<Self> {
        let open = || descriptors::wait_for(|| File::open(path(tree, listing.id)));
        let file = segments::retry_read(open).map_err(read_error)?;
        let decoder = match listing.form {
            Form::Encrypted(id) => {
                Decoder::Encrypted(keyring.cipher_of(&id).ok_or_else(wrong_block)?)
            }
            Form::Clear(table) => Decoder::Clear(failed_reads::of_table(tree, &file, || {
                Digests::of(tree, listing.id, table, &file)
            })?),
        };
        // The kernel takes two neighbouring blocks for the start of a scan, and reads megabytes.
        _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        let handle = |(offset, size): Span| BlockHandle::new(BlockOffset(offset), size);
        let read = |span| decoder.decode(handle(span), &read_span(tree, &file, span)?);
        let mut fences: Fences = match &decoder {
            Decoder::Encrypted(_) => {
                postcard::from_bytes(&read(listing.fences)?.data).map_err(Error::damaged)?
            }
            Decoder::Clear(digests) => failed_reads::of_table(tree, &file, || {
                digests.parse_checked(&file, handle(listing.fences), v8::block_list::read)
            })?,
        };
        fences.shrink_to_fit();
        Ok(Self {
            filter: listing.filter.map(read).transpose()?.map(FilterBlock::new),
            fences,
            is_in_memory: rustix::fs::fstatfs(&file).is_ok_and(|it| it.f_type == TMPFS_MAGIC),
            cache: cache.for_blocks(),
            listing,
            tree: tree.into(),
            file,
            _descriptor: descriptors::Held::new(1),
            decoder,
        })
    }

    pub fn is_clear(&self) -> bool {
        matches!(self.decoder, Decoder::Clear(_))
    }

    pub fn first_key(&self) -> &[u8] {
        &self.listing.first_key
    }

    pub fn last_key(&self) -> &[u8] {
        &self.listing.last_key
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.listing.bytes
    }

    pub fn block_ends(&self, from: &[u8]) -> impl Iterator<Item = (&[u8], u64)> + use<'_> {
        self.fences.ends_from(from)
    }

    /// All from that key on, in large reads that pass the cache by. Each block is decoded only when
    /// it is asked for, so that its items are still in the processor's cache when they are used.
    pub fn items_by_block<'a>(
        &'a self,
        from: &'a [u8],
    ) -> impl Iterator<Item = Result<impl Iterator<Item = Item>>> {
        let handles = std::iter::once(self.blocks_from(from, Wait::ForDisk)).flatten_ok();
        let reads = handles.batching(|handles| {
            let some: Result<Vec<_>> = handles.take(READ_AHEAD_BLOCKS).collect();
            some.and_then(|some| self.read_blocks(some)).transpose()
        });
        reads.flatten_ok().map(move |block| Ok(block::items_from(DataBlock::new(block??), from)))
    }

    /// They are neighbours. None if there are none.
    fn read_blocks(
        &self,
        handles: Vec<BlockHandle>,
    ) -> Result<Option<impl Iterator<Item = Result<Block>>>> {
        let Some((first, last)) = handles.first().zip(handles.last()) else { return Ok(None) };
        let (start, end) = (*first.offset(), *last.offset());
        // Nothing else is read ahead.
        _ = rustix::fs::fadvise(&self.file, end, NonZeroU64::new(1 << 20), Advice::WillNeed);
        let bytes = read_span(&self.tree, &self.file, (start, (end - start) as u32 + last.size()))?;
        Ok(Some(handles.into_iter().map(move |handle| {
            let own = &bytes[(*handle.offset() - start) as usize..][..handle.size() as usize];
            self.decoder.decode(handle, own)
        })))
    }

    pub fn may_have(&self, hash: u64) -> Result<bool> {
        Ok(self.filter.as_ref().map_or(Ok(true), |filter| filter.maybe_contains_hash(hash))?)
    }

    /// `hash` is the filter's hash of `key`. A table has at most one version of a key.
    pub fn get(&self, key: &[u8], hash: u64, wait: Wait) -> Result<Option<InternalValue>> {
        if !self.may_have(hash)? {
            return Ok(None);
        }
        let Some(handle) = self.blocks_from(key, wait)?.next() else { return Ok(None) };
        Ok(self.block(handle, wait, true)?.point_read(key, SeqNo::MAX))
    }

    /// The items from `from` up to but not including `to`.
    pub fn range(
        &self,
        from: Slice,
        to: Slice,
        wait: Wait,
    ) -> impl Iterator<Item = Result<InternalValue>> {
        let handles = std::iter::once(self.blocks_from(&from, wait)).flatten_ok().enumerate();
        let read = move |position, handle: BlockHandle, has_ended: &mut bool| {
            if position % READ_AHEAD_BLOCKS == SHORT_RANGE_BLOCKS && wait == Wait::ForDisk {
                let bytes =
                    NonZeroU64::new(2 * READ_AHEAD_BLOCKS as u64 * u64::from(handle.size()));
                _ = rustix::fs::fadvise(&self.file, *handle.offset(), bytes, Advice::WillNeed);
            }
            let block = self.block(handle, wait, position < SHORT_RANGE_BLOCKS)?;
            let (mut items, bytes) = (block.iter(), block.as_slice());
            if position == 0 {
                items.seek(&from);
            }
            let items = items.take_while(|item| {
                *has_ended = item.compare_key(&to, bytes).is_ge();
                !*has_ended
            });
            Ok(Vec::from_iter(items.map(|item| item.materialize(bytes))))
        };
        let blocks = handles.scan(false, move |has_ended, (position, handle)| {
            (!*has_ended).then(|| read(position, handle?, has_ended))
        });
        blocks.flatten_ok()
    }

    /// Checks about `bytes_max` of an encrypted table's blocks on the device, and returns where it
    /// stopped. A failed read that shows no bad sector is no damage, and gives None.
    pub fn scrub(&self, disk: &dyn Disk, from: u64, bytes_max: u64) -> Result<Option<u64>> {
        let rows = self.fences.blocks_from(0).map(|it| (*it.offset(), it.size()));
        let spans = rows.chain(self.listing.filter).chain([self.listing.fences]);
        let spans = spans.skip_while(|&(offset, _)| offset < from);
        let spans = Vec::from_iter(spans.take_while(|&(offset, _)| offset < from + bytes_max));
        let Some(end) = spans.last().map(|&(offset, size)| offset + u64::from(size)) else {
            return Ok(None);
        };
        let read = || -> Result<_, Unreadable> {
            let file = segments::as_file(self.file.try_clone()?);
            (file.read_from_device(from, (end - from) as usize))
                .or_else(|_| read_around_bad_sectors(disk, &file, from..end))
        };
        let Ok(bytes) = read() else { return Ok(None) };
        for (offset, size) in spans {
            let start = (offset - from) as usize;
            let block = bytes.get(start..start + size as usize).ok_or_else(wrong_block)?;
            self.decoder.decode(BlockHandle::new(BlockOffset(offset), size), block)?;
        }
        Ok(Some(end))
    }

    /// From the block that may hold `key` to the table's last.
    fn blocks_from<'a>(
        &'a self,
        key: &[u8],
        wait: Wait,
    ) -> Result<impl Iterator<Item = BlockHandle> + use<'a>> {
        let ends_below = |handle| {
            let block = self.block(handle, wait, true)?;
            let last = block.iter().next_back().ok_or(Error::damaged("a block is empty"))?;
            Ok(last.compare_key(key, block.as_slice()).is_lt())
        };
        Ok(self.fences.blocks_from(self.fences.seek(key, ends_below)?))
    }

    fn block(&self, handle: BlockHandle, wait: Wait, should_cache: bool) -> Result<DataBlock> {
        if let Some(block) = self.cache.get(*handle.offset()) {
            meters::INDEX_READS.cache.inc();
            return Ok(block);
        }
        let block = if wait == Wait::ForDisk || self.is_in_memory {
            self.decoder.decode(
                handle,
                &read_span(&self.tree, &self.file, (*handle.offset(), handle.size()))?,
            )?
        } else if let Some(block) = self.block_from_page_cache(handle) {
            block
        } else {
            if wait == Wait::Later {
                let bytes = NonZeroU64::new(handle.size().into());
                _ = rustix::fs::fadvise(&self.file, *handle.offset(), bytes, Advice::WillNeed);
            }
            return Err(Error::WouldBlock);
        };
        let block = DataBlock::new(block);
        meters::INDEX_READS.file.inc();
        if should_cache {
            self.cache.insert(*handle.offset(), block.clone());
        }
        Ok(block)
    }

    /// A table that has just been written is all there. Any fault is left to a read that may wait.
    fn block_from_page_cache(&self, handle: BlockHandle) -> Option<Block> {
        let mut bytes = vec![0; handle.size() as usize];
        let (to, offset) = (&mut [IoSliceMut::new(&mut bytes)], *handle.offset());
        let length = rustix::io::preadv2(&self.file, to, offset, ReadWriteFlags::NOWAIT).ok()?;
        self.decoder.decode(handle, &bytes[..length]).ok()
    }
}

impl Drop for TableReader {
    fn drop(&mut self) {
        self.fences.blocks_from(0).for_each(|block| self.cache.remove(*block.offset()));
    }
}

impl Decoder {
    fn decode(&self, handle: BlockHandle, mut bytes: &[u8]) -> Result<Block> {
        match self {
            Self::Encrypted(cipher) => {
                let mut data = Vec::new();
                cipher.decrypt((*handle.offset(), 0), bytes, &mut data).ok_or_else(wrong_block)?;
                let header = Header {
                    block_type: BlockType::Data,
                    checksum: Checksum::from_raw(0),
                    data_length: data.len() as u32,
                    uncompressed_length: data.len() as u32,
                };
                Ok(Block { header, data: data.into() })
            }
            Self::Clear(digests) => {
                let block = Block::from_reader(&mut bytes, CompressionType::None);
                digests.check(handle, block.map_err(read_error)?)
            }
        }
    }
}

pub fn path(tree: &Path, id: u64) -> PathBuf {
    tree.join(FOLDER).join(id.to_string())
}

fn read_span(tree: &Path, file: &File, (offset, size): Span) -> Result<Vec<u8>> {
    failed_reads::of_table(tree, file, || {
        let mut bytes = vec![0; size as usize];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes).map_err(read_error)
    })
}

fn wrong_block() -> Error {
    Error::damaged("a block of the index does not decrypt")
}
