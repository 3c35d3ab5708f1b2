//! A [`Table`] says where each entry of one segment starts. It ends a sealed segment's file:
//!
//! ```text
//! padding | offset 4 | offset 4 | ... | end of the last entry 4 | entries 4 | checksum 4 | MAC 8
//! ```
//!
//! It is only a shortcut: [`Scan`] works it out again from the entries' headers. The checksum is
//! for [`carve`](crate::carve), which knows no salt.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::frame::{Blocks, HEADER_BYTES, Header};
use crate::name::Name;
use crate::{Disk, File, MAC_BYTES, Search, Unreadable};

const FOOTER_BYTES: u64 = 8 + MAC_BYTES as u64;

#[derive(Clone)]
pub struct Table {
    first: u64,
    /// Entry `first + i` starts at `bounds[i]`, and ends by `bounds[i + 1]`.
    bounds: Vec<u32>,
}

/// What reading a whole segment found.
pub struct Scan {
    pub table: Table,
    /// Ascending.
    pub damaged: Vec<u64>,
    /// The entries below this are known to have been synced.
    pub synced: u64,
}

impl Table {
    pub fn empty_at(first: u64) -> Self {
        Self { first, bounds: vec![0] }
    }

    /// Loads the table of a sealed segment.
    pub fn load(disk: &dyn Disk, file: &dyn File, name: Name) -> Result<Self, Unreadable> {
        match Self::read_stored(file, name) {
            Ok(Some(table)) => Ok(table),
            Ok(None) | Err(_) => Ok(Scan::of(disk, file, name)?.table),
        }
    }

    pub fn end(&self) -> u64 {
        self.first + self.bounds.len() as u64 - 1
    }

    /// Where in the file its last entry ends.
    pub fn end_offset(&self) -> u32 {
        self.bounds[self.bounds.len() - 1]
    }

    pub fn memory_bytes(&self) -> usize {
        self.bounds.capacity() * size_of::<u32>()
    }

    /// Adds the next entry.
    pub fn push(&mut self, place: Range<u32>) {
        self.bounds.pop();
        self.bounds.extend([place.start, place.end]);
    }

    /// The bounds of as many of `entries` as fit in `bytes_max`, but of at least one. `None` if
    /// the table ends before the first of them.
    pub fn bounds(&self, entries: Range<u64>, bytes_max: usize) -> Option<&[u32]> {
        let end = entries.end.min(self.end());
        let index = |number| (number - self.first) as usize;
        let bounds = self.bounds.get(index(entries.start)..=index(end)).filter(|b| b.len() > 1)?;
        let fitting = bounds.partition_point(|&bound| (bound - bounds[0]) as usize <= bytes_max);
        Some(&bounds[..fitting.max(2)])
    }

    /// Adds the table to `blocks`, so that it ends where a block ends.
    pub fn encode(&self, name: Name, blocks: &mut Blocks, block_bytes: usize) {
        let mut bytes = Vec::with_capacity(self.memory_bytes() + FOOTER_BYTES as usize);
        self.bounds.iter().for_each(|&bound| bytes.put_u32_le(bound));
        bytes.put_u32_le(self.bounds.len() as u32 - 1);
        bytes.put_u32_le(checksum(self.first, &bytes));
        bytes.extend(name.salt.mac(&context(name), &bytes));
        blocks.resize((blocks.len() + bytes.len()).next_multiple_of(block_bytes) - bytes.len(), 0);
        blocks.extend_from_slice(&bytes);
    }

    /// The length of the table that ends `bytes`, if there is one for the entries below `end`.
    pub fn bytes_ending(bytes: &[u8], end: u64) -> Option<usize> {
        let (covered, stored) = bytes.split_last_chunk::<MAC_BYTES>()?.0.split_last_chunk()?;
        let entries = u32::from_le_bytes(*covered.last_chunk()?);
        let table = &covered[covered.len().checked_sub((entries as usize + 2) * 4)?..];
        let is_intact =
            checksum(end.checked_sub(entries.into())?, table) == u32::from_le_bytes(*stored);
        is_intact.then_some(table.len() + stored.len() + MAC_BYTES)
    }

    fn read_stored(file: &dyn File, name: Name) -> Result<Option<Self>, Unreadable> {
        let length = file.length()?;
        let Some(footer_at) = length.checked_sub(FOOTER_BYTES) else { return Ok(None) };
        let footer = file.read_at(footer_at, FOOTER_BYTES as usize)?;
        let Ok(entries) = footer.as_slice().try_get_u32_le() else { return Ok(None) };
        let bounds_bytes = (u64::from(entries) + 1) * 4;
        let Some(table_at) = footer_at.checked_sub(bounds_bytes) else { return Ok(None) };

        let bytes = file.read_at(table_at, (length - table_at) as usize)?;
        let Some(covered) = name.salt.verify(&context(name), &bytes) else { return Ok(None) };
        let words = covered.as_chunks().0.iter().take(entries as usize + 1);
        let bounds: Vec<u32> = words.copied().map(u32::from_le_bytes).collect();
        let sane = bounds.is_sorted() && bounds.last().is_some_and(|&end| table_at >= end.into());
        Ok(sane.then_some(Self { first: name.first, bounds }))
    }
}

impl Scan {
    pub fn of(disk: &dyn Disk, file: &dyn File, name: Name) -> Result<Self, Unreadable> {
        let (first, block_bytes) = (name.first, disk.block_bytes());
        let mut file = Search::of(disk, file)?;
        let mut scan = Self { table: Table::empty_at(first), damaged: Vec::new(), synced: first };
        let mut at = 0;
        loop {
            let expected = scan.table.end();
            // Only padding may come before the next entry, and each one lost took up some room.
            let plausible = |(found_at, header): &(usize, Header)| {
                let skipped = found_at - at;
                match header.number.checked_sub(expected) {
                    Some(0) => skipped < block_bytes,
                    Some(lost) => lost <= (skipped / HEADER_BYTES) as u64,
                    None => false,
                }
            };
            let Some((start, header)) = Header::search(&mut file, name, at, plausible)? else {
                return Ok(scan);
            };
            for lost in expected..header.number {
                scan.table.push(start as u32..start as u32);
                scan.damaged.push(lost);
            }
            if !header.is_intact(&mut file, start)? {
                scan.damaged.push(header.number);
            }
            at = file.length().min(start + header.frame_bytes());
            scan.table.push(start as u32..at as u32);
            scan.synced = scan.synced.max(header.synced);
        }
    }
}

/// The word in the middle is no offset, so a header's MAC cannot serve for a table.
fn context(name: Name) -> [u64; 3] {
    [name.serial, u64::MAX, name.first]
}

fn checksum(first: u64, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&first.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize()
}
