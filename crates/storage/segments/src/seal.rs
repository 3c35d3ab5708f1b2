//! The two steps that finish a file: it gets its table, and a name that says where it ends.

use std::io::{self, ErrorKind};

use bytes::Bytes;

use crate::catalog::Segment;
use crate::frame::{self, Blocks};
use crate::name::Name;
use crate::table::Table;
use crate::{Disk, Error, File, Reader, Result, Salt};

/// A recycled file that is too long by no more than this part is padded with zeros instead of cut:
/// freeing even a few blocks can hold up the whole device.
const PADDING_MAX_DIVISOR: u64 = 32;

/// Ends a segment's file with its table, if there is room for one. Returns the file's length.
pub fn add_table(disk: &dyn Disk, file: &dyn File, name: Name, table: &Table) -> Result<u64> {
    let mut blocks = Blocks::new(disk.block_bytes());
    table.encode(name, &mut blocks, disk.block_bytes());
    let offset = u64::from(table.end_offset()).next_multiple_of(disk.block_bytes() as u64);
    // The table must end the file. Beyond it lies only a torn write, or a recycled file's past.
    let end = offset + blocks.len() as u64;
    let excess = file.length()?.saturating_sub(end);
    if excess > end / PADDING_MAX_DIVISOR {
        file.shorten(end)?;
    } else if excess > 0 {
        blocks.clear();
        blocks.resize(excess.next_multiple_of(disk.block_bytes() as u64) as usize, 0);
        table.encode(name, &mut blocks, disk.block_bytes());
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

/// Writes a sealed segment. Until it is whole, its name claims no entries.
pub fn write_copy(log: &Reader, first: u64, entries: &[Vec<Bytes>]) -> Result<()> {
    if entries.is_empty() {
        return Ok(());
    }
    let disk = log.disk.clone();
    let (mut blocks, mut table) = (Blocks::new(disk.block_bytes()), Table::empty_at(first));
    let (salt, serial) = (Salt::draw(&*disk)?, log.catalog.lock().take_serial());
    let name = Name { first, end: Some(first), serial, salt, is_encrypted: log.keyring.is_some() };
    let length = |blocks: &Blocks| u32::try_from(blocks.len()).expect("a copy is a few MB");
    for (number, pieces) in (first..).zip(entries) {
        let (offset, encrypted) = (length(&blocks), log.encrypt(number, pieces)?);
        let pieces = encrypted.as_ref().map_or(&pieces[..], std::slice::from_ref);
        blocks.extend_from_slice(&frame::header(name.spot(offset), number, first, pieces));
        pieces.iter().for_each(|piece| blocks.extend_from_slice(piece));
        table.push(offset..length(&blocks));
    }
    table.encode(name, &mut blocks, disk.block_bytes());
    let file = disk.open_to_write(&name.to_string())?;
    if let Err(error) = file.write_at(0, &blocks) {
        // On a full disk its part would hold room until the next start.
        drop(file);
        _ = disk.remove(&name.to_string());
        return Err(error.into());
    }
    file.sync()?;
    let segment = Segment { name, end: table.end(), bytes: blocks.len() as u64 };
    let segment = settle(&*disk, segment)?.expect("the copy has entries");
    disk.sync_names()?;
    log.catalog.lock().insert(segment);
    Ok(())
}

/// A file that someone else deleted is damage for readers to find, not a reason to stop.
pub fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
