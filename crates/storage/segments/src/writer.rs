//! A [`FileWriter`] adds bytes to the end of a file, in whole blocks and through one buffer.

use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::sync::Arc;

use crate::{Disk, File, WriteBuffer};

/// Fewer are copied into the buffer, where the journal can take them from.
const GATHERED_BLOCKS_MIN: usize = 16;

pub struct FileWriter {
    file: Option<Arc<dyn File>>,
    block_bytes: usize,
    written_bytes: u32,
    /// Of a cached file with [limited](FileWriter::limit_writes) writes: the device has been given this many.
    written_back_bytes: u32,
    buffer: WriteBuffer,
    buffered_bytes: usize,
    write_bytes_max: usize,
    /// The bytes below this are durable in the file.
    synced_bytes: u32,
    /// The bytes below this are durable in the file or in the journal.
    committed_bytes: u32,
    /// The file is known to be so long, also after a crash.
    reserved_bytes: u64,
    /// Of the uncommitted bytes.
    checksum: Option<crc32fast::Hasher>,
}

impl FileWriter {
    /// Begins at the start of `file`, whatever that holds.
    pub fn new(disk: &dyn Disk, file: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self {
            file: Some(file),
            block_bytes: disk.block_bytes(),
            written_bytes: 0,
            written_back_bytes: 0,
            buffer: disk.write_buffer()?,
            buffered_bytes: 0,
            write_bytes_max: usize::MAX,
            synced_bytes: 0,
            committed_bytes: 0,
            reserved_bytes: 0,
            checksum: None,
        })
    }

    /// Makes it fit to be a [`Companion`](crate::Companion). It must have no uncommitted bytes.
    pub fn keep_checksum(&mut self) {
        self.checksum = Some(crc32fast::Hasher::new());
    }

    /// From now on the disk is given no more than `bytes` at once, which must be whole blocks.
    pub fn limit_writes(&mut self, bytes: usize) {
        self.write_bytes_max = bytes;
    }

    /// Keeps the buffer, which is slow to make, and drops what is in it.
    pub fn switch_to(&mut self, file: Arc<dyn File>) {
        (self.file, self.written_bytes, self.buffered_bytes) = (Some(file), 0, 0);
        (self.synced_bytes, self.reserved_bytes, self.written_back_bytes) = (0, 0, 0);
        self.note_committed();
    }

    /// Closes the file. It must be given another before it writes again.
    pub fn let_go(&mut self) {
        self.file = None;
    }

    pub fn file(&self) -> &Arc<dyn File> {
        self.file.as_ref().expect("it has a file")
    }

    /// Where the next byte will lie.
    pub fn offset(&self) -> u32 {
        self.written_bytes + self.buffered_bytes as u32
    }

    pub fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.iter_mut().for_each(|checksum| checksum.update(bytes));
        self.copy_in(bytes)
    }

    /// Many bytes for a [cached](File::is_cached) file go there from where they lie, all but the
    /// last part of a block. A direct write needs them in the buffer. Not for a log's tail, whose
    /// bytes must stay [held](FileWriter::held).
    pub fn put_all(&mut self, pieces: &[&[u8]]) -> io::Result<()> {
        if let Some(checksum) = &mut self.checksum {
            pieces.iter().for_each(|piece| checksum.update(piece));
        }
        let bytes: usize = pieces.iter().map(|piece| piece.len()).sum();
        if bytes < GATHERED_BLOCKS_MIN * self.block_bytes || !self.file().is_cached() {
            return pieces.iter().try_for_each(|piece| self.copy_in(piece));
        }
        let whole_bytes = (self.buffered_bytes + bytes) / self.block_bytes * self.block_bytes;
        let (mut gathered, mut rest) = (Vec::with_capacity(pieces.len() + 1), Vec::new());
        gathered.push(&self.buffer[..self.buffered_bytes]);
        let mut room = whole_bytes - self.buffered_bytes;
        for piece in pieces {
            let (now, later) = piece.split_at(room.min(piece.len()));
            room -= now.len();
            gathered.extend(Some(now).filter(|it| !it.is_empty()));
            rest.extend(Some(later).filter(|it| !it.is_empty()));
        }
        self.file().write_gathered(self.written_bytes.into(), &gathered)?;
        self.buffered_bytes = 0;
        self.note_written(whole_bytes)?;
        rest.into_iter().try_for_each(|piece| self.copy_in(piece))
    }

    /// Pads with zeros to a fresh block, so that a later torn write cannot reach what is synced.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.offset() > self.synced_bytes {
            self.write_buffer()?;
            self.file().sync()?;
            self.synced_bytes = self.offset();
            self.note_committed();
        }
        Ok(())
    }

    /// Where the bytes lie that are not durable yet.
    pub(crate) fn uncommitted(&self) -> Range<u32> {
        self.committed_bytes..self.offset()
    }

    pub(crate) fn checksum(&self) -> u32 {
        self.checksum.clone().expect("it keeps one").finalize()
    }

    /// Whether [`FileWriter::held`] would still return its bytes after so many more.
    pub(crate) fn can_hold(&self, bytes: usize) -> bool {
        self.buffered_bytes + bytes <= self.buffer.len()
            && u64::from(self.offset()) + bytes as u64 <= self.reserved_bytes
    }

    /// The uncommitted bytes, if none has left the buffer, and the file has room reserved for all.
    pub(crate) fn held(&self) -> Option<&[u8]> {
        let start = self.committed_bytes.checked_sub(self.written_bytes)? as usize;
        let is_reserved = u64::from(self.offset()) <= self.reserved_bytes;
        is_reserved.then(|| &self.buffer[start..self.buffered_bytes])
    }

    /// The journal has the uncommitted bytes. Shows them to readers, and goes on in their last block.
    pub(crate) fn write_through(&mut self) -> io::Result<()> {
        let (file, padded_bytes) = (self.file().clone(), self.pad());
        file.write_cached(self.written_bytes.into(), &self.buffer[..padded_bytes])?;
        let whole_bytes = self.buffered_bytes / self.block_bytes * self.block_bytes;
        self.buffer.copy_within(whole_bytes..self.buffered_bytes, 0);
        self.written_bytes += whole_bytes as u32;
        self.buffered_bytes -= whole_bytes;
        self.note_committed();
        Ok(())
    }

    /// Makes the file at least `bytes` long, if the disk can. A sync of new bytes must follow.
    pub(crate) fn reserve(&mut self, bytes: u64) -> io::Result<bool> {
        let block_bytes = self.block_bytes as u64;
        let (length, wanted) = (self.file().length()?, bytes.next_multiple_of(block_bytes));
        if length < wanted
            && let Err(error) = self.file().extend(length.next_multiple_of(block_bytes)..wanted)
        {
            use ErrorKind::{QuotaExceeded, StorageFull, Unsupported};
            let is_refusal = matches!(error.kind(), StorageFull | QuotaExceeded | Unsupported);
            return if is_refusal { Ok(false) } else { Err(error) };
        }
        self.reserved_bytes = wanted.max(length / block_bytes * block_bytes);
        Ok(true)
    }

    /// Drops whatever lies past the last block that it has written to.
    pub(crate) fn cut(&mut self) -> io::Result<()> {
        let end = u64::from(self.offset()).next_multiple_of(self.block_bytes as u64);
        self.reserved_bytes = self.reserved_bytes.min(end);
        if self.file().length()? > end { self.file().shorten(end) } else { Ok(()) }
    }

    fn note_committed(&mut self) {
        self.committed_bytes = self.offset();
        self.checksum.iter_mut().for_each(crc32fast::Hasher::reset);
    }

    fn padded_bytes(&self) -> usize {
        self.buffered_bytes.next_multiple_of(self.block_bytes)
    }

    /// Fills the buffer's last block with zeros, and returns where that ends.
    fn pad(&mut self) -> usize {
        let padded_bytes = self.padded_bytes();
        self.buffer[self.buffered_bytes..padded_bytes].fill(0);
        padded_bytes
    }

    fn copy_in(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        loop {
            let end = self.write_bytes_max.clamp(self.padded_bytes(), self.buffer.len());
            let mut room = &mut self.buffer[self.buffered_bytes..end];
            let count = room.write(bytes)?;
            self.buffered_bytes += count;
            bytes = &bytes[count..];
            if bytes.is_empty() {
                return Ok(());
            }
            self.write_buffer()?;
        }
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let padded_bytes = self.pad();
        for start in (0..padded_bytes).step_by(self.write_bytes_max) {
            let bytes = self.write_bytes_max.min(padded_bytes - start);
            self.file().write_at(self.written_bytes.into(), &self.buffer[start..][..bytes])?;
            self.note_written(bytes)?;
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// If writes are limited, the cache passes them on in pieces of that size, and not all at the next sync.
    fn note_written(&mut self, bytes: usize) -> io::Result<()> {
        self.written_bytes += bytes as u32;
        while (self.written_bytes - self.written_back_bytes) as usize >= self.write_bytes_max
            && self.file().is_cached()
        {
            let start = self.written_back_bytes;
            self.written_back_bytes += self.write_bytes_max as u32;
            self.file().write_back(start.into()..self.written_back_bytes.into())?;
        }
        Ok(())
    }
}
