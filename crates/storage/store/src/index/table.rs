//! A [`TableReader`] finds keys in one of the library's tables, through the keeper's cache.
//!
//! The library's own reader cannot be told not to wait for the disk, keeps the blocks of deleted
//! tables, and caches all that a scan passes over.

use std::fs::File;
use std::io::IoSliceMut;
use std::num::NonZeroU64;

use itertools::Itertools;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::block::FilterBlock;
use lsm_tree::table::{Block, BlockHandle, DataBlock};
use lsm_tree::{CompressionType, InternalValue, SeqNo, Slice, Table, TableId};
use rustix::fs::Advice;
use rustix::io::ReadWriteFlags;

use super::digests::Digests;
use super::fences::Fences;
use super::tables::read_error;
use crate::cache::{BlockCache, Cache};
use crate::{Error, Result, Wait};

/// A range that goes on past this many blocks, some 500 rows, is a scan, and caches no more.
const SHORT_RANGE_BLOCKS: usize = 8;

/// A scan asks for twice this many blocks ahead, each time that it has read as many.
const READ_AHEAD_BLOCKS: usize = 64;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub struct TableReader {
    /// Keeps a merge from deleting the file.
    table: Table,
    file: File,
    /// For `file`, and for the library's own.
    _descriptors: descriptors::Held,
    digests: Digests,
    /// Whether the file system has no disk to wait for.
    is_in_memory: bool,
    /// Every lookup needs these two. They take about two bytes a row, if keys are short.
    filter: Option<FilterBlock>,
    fences: Fences,
    cache: BlockCache,
}

impl TableReader {
    /// Fails unless the file is the one that the tree's manifest lists.
    pub fn open(table: Table, cache: &Cache) -> Result<Self> {
        let file = descriptors::wait_for(|| File::open(&*table.path)).map_err(read_error)?;
        let digests = Digests::of(&table, &file)?;
        // The kernel takes two neighbouring blocks for the start of a scan, and reads megabytes.
        _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        let read = |handle| digests.check(handle, read_block(&file, handle)?);
        Ok(Self {
            filter: table.regions.filter.map(read).transpose()?.map(FilterBlock::new),
            fences: digests.parse_checked(&file, table.regions.tli, Fences::read)?,
            is_in_memory: rustix::fs::fstatfs(&file).is_ok_and(|it| it.f_type == TMPFS_MAGIC),
            cache: cache.for_blocks(),
            table,
            file,
            _descriptors: descriptors::Held::new(2),
            digests,
        })
    }

    /// Whether the table's name still stands for the file that was verified, unchanged.
    pub fn is_file_untouched(&self) -> bool {
        self.digests.is_file_untouched(&self.table)
    }

    /// Fails unless the file that has the table's name now is right from end to end.
    pub fn verify_file(&self) -> Result<()> {
        self.digests.verify_file(&self.table)
    }

    pub fn id(&self) -> TableId {
        self.table.id()
    }

    pub fn first_key(&self) -> &[u8] {
        self.table.metadata.key_range.min()
    }

    pub fn last_key(&self) -> &[u8] {
        self.table.metadata.key_range.max()
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.table.metadata.file_size
    }

    /// `hash` is the filter's hash of `key`. A table has at most one version of a key.
    pub fn get(&self, key: &[u8], hash: u64, wait: Wait) -> Result<Option<InternalValue>> {
        if let Some(filter) = &self.filter
            && !filter.maybe_contains_hash(hash)?
        {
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
            read_block(&self.file, handle)?
        } else if let Some(block) = self.block_from_page_cache(handle) {
            block
        } else {
            if wait == Wait::Later {
                let bytes = NonZeroU64::new(handle.size().into());
                _ = rustix::fs::fadvise(&self.file, *handle.offset(), bytes, Advice::WillNeed);
            }
            return Err(Error::WouldBlock);
        };
        let block = DataBlock::new(self.digests.check(handle, block)?);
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
        Block::from_reader(&mut &bytes[..length], CompressionType::None).ok()
    }
}

impl Drop for TableReader {
    fn drop(&mut self) {
        self.fences.blocks_from(0).for_each(|block| self.cache.remove(*block.offset()));
    }
}

fn read_block(file: &File, handle: BlockHandle) -> Result<Block> {
    Block::from_file(file, handle, CompressionType::None).map_err(read_error)
}
