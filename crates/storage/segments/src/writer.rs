//! A [`FileWriter`] adds bytes to the end of a file, in whole blocks and through one buffer.

use std::io::{self, Write};
use std::sync::Arc;

use crate::{Disk, File, WriteBuffer};

pub struct FileWriter {
    file: Option<Arc<dyn File>>,
    block_bytes: usize,
    written_bytes: u32,
    buffer: WriteBuffer,
    buffered_bytes: usize,
    write_bytes_max: usize,
}

impl FileWriter {
    /// Begins at the start of `file`, whatever that holds.
    pub fn new(disk: &dyn Disk, file: Arc<dyn File>) -> io::Result<Self> {
        let (block_bytes, buffer) = (disk.block_bytes(), disk.write_buffer()?);
        let (file, write_bytes_max) = (Some(file), usize::MAX);
        Ok(Self { file, block_bytes, written_bytes: 0, buffer, buffered_bytes: 0, write_bytes_max })
    }

    /// From now on the disk is given no more than `bytes` at once, which must be whole blocks.
    pub fn limit_writes(&mut self, bytes: usize) {
        self.write_bytes_max = bytes;
    }

    /// Keeps the buffer, which is slow to make, and drops what is in it.
    pub fn switch_to(&mut self, file: Arc<dyn File>) {
        (self.file, self.written_bytes, self.buffered_bytes) = (Some(file), 0, 0);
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

    pub fn put(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        loop {
            let mut room = &mut (*self.buffer).as_mut()[self.buffered_bytes..];
            let count = room.write(bytes)?;
            self.buffered_bytes += count;
            bytes = &bytes[count..];
            if bytes.is_empty() {
                return Ok(());
            }
            self.write_buffer()?;
        }
    }

    /// Pads with zeros to a fresh block, so that a later torn write cannot reach what is synced.
    pub fn sync(&mut self) -> io::Result<()> {
        self.write_buffer()?;
        self.file().sync()
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let padded_bytes = self.buffered_bytes.next_multiple_of(self.block_bytes);
        let file = self.file.as_ref().expect("it has a file");
        let blocks = &mut (*self.buffer).as_mut()[..padded_bytes];
        blocks[self.buffered_bytes..].fill(0);
        for piece in blocks.chunks(self.write_bytes_max) {
            file.write_at(self.written_bytes.into(), piece)?;
            self.written_bytes += piece.len() as u32;
        }
        self.buffered_bytes = 0;
        Ok(())
    }
}
