//! The two steps that finish a file: it gets its table, and a name that says where it ends.

use std::io::{self, ErrorKind};

use crate::catalog::Segment;
use crate::frame::Blocks;
use crate::name::Name;
use crate::table::Table;
use crate::{Disk, Error, File, Result};

/// A recycled file that is too long by no more than this part is padded with zeros instead of cut:
/// freeing even a few blocks can hold up the whole device.
const PADDING_MAX_DIVISOR: u64 = 32;

/// Ends a segment's file with its table, if there is room for one. Returns the file's length.
pub fn add_table(disk: &dyn Disk, file: &dyn File, table: &Table) -> Result<u64> {
    let mut blocks = Blocks::new(disk.block_bytes());
    table.encode(&mut blocks, disk.block_bytes());
    let offset = u64::from(table.end_offset()).next_multiple_of(disk.block_bytes() as u64);
    // The table must end the file. Beyond it lies only a torn write, or a recycled file's past.
    let end = offset + blocks.len() as u64;
    let excess = file.length()?.saturating_sub(end);
    if excess > end / PADDING_MAX_DIVISOR {
        file.shorten(end)?;
    } else if excess > 0 {
        blocks.clear();
        blocks.resize(excess.next_multiple_of(disk.block_bytes() as u64) as usize, 0);
        table.encode(&mut blocks, disk.block_bytes());
    }
    match file.write_at(offset, &blocks).map_err(Error::from) {
        Ok(()) => file.sync()?,
        Err(Error::Full) => {}
        Err(error) => return Err(error),
    }
    Ok(file.length()?)
}

/// Makes a segment's name say where it ends, or deletes it if that leaves it no entry.
pub fn settle(disk: &dyn Disk, segment: Segment) -> Result<Option<Segment>> {
    let old = segment.name.to_string();
    if segment.end <= segment.name.first {
        unless_missing(disk.remove(&old))?;
        return Ok(None);
    }
    let name = Name { end: Some(segment.end), ..segment.name };
    unless_missing(disk.rename(&old, &name.to_string()))?;
    Ok(Some(Segment { name, ..segment }))
}

/// A file that someone else deleted is damage for readers to find, not a reason to stop.
pub fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
