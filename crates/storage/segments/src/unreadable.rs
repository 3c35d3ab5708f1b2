//! Tells bytes that could not be read from bytes that are damaged.
//!
//! Damaged bytes may be dropped or written over. [`Unreadable`] ones may be sound, and the last
//! copy, so they stay until they are dead or replaced. A failed read counts as damage only for a
//! *bad sector*: a block that fails again and again while the device serves the rest of its file.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rustix::io::Errno;

use crate::{Disk, File};

/// Together 0.8 s, for which a block must fail to count as a bad sector.
const TRIES: usize = 8;
const PAUSE: Duration = Duration::from_millis(100);

/// The device is taken to have failed once so many of its files have.
const PROBED_FILES_MAX: usize = 4;

/// A read failed, which says nothing about the bytes.
#[derive(Debug, thiserror::Error)]
#[error("the disk failed a read: {0}")]
pub struct Unreadable(#[from] pub io::Error);

/// The last three are how the block layer and file systems report a bad medium or checksum.
pub fn is_device_fault(error: &io::Error) -> bool {
    let faults = [Errno::IO, Errno::NODATA, Errno::BADMSG, Errno::UCLEAN];
    Errno::from_io_error(error).is_some_and(|errno| faults.contains(&errno))
}

/// For a file that is on no [`Disk`]. Repeats a read for as long as a passing fault may last.
pub fn retry_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let read = || match read() {
        Err(error) if is_device_fault(&error) => Err(error),
        settled => Ok(settled),
    };
    retry(read, || std::thread::sleep(PAUSE))?
}

/// Reads `place`, with zeros for its bad sectors. It fails at once if nothing in the file reads.
pub fn read_around_bad_sectors(
    disk: &(impl Disk + ?Sized),
    file: &dyn File,
    place: Range<u64>,
) -> Result<Vec<u8>, Unreadable> {
    let read = || file.read_at(place.start, (place.end - place.start) as usize);
    if !file.has_sectors() {
        return read();
    } else if let Ok(bytes) = read().or_else(|_| read()) {
        return Ok(bytes);
    }
    probe(file)?;
    let place = place.start..file.length()?.clamp(place.start, place.end);
    let mut bytes = vec![0; (place.end - place.start) as usize];
    let (block_bytes, mut unread) = (disk.block_bytes() as u64, vec![place.clone()]);
    for _ in 0..TRIES {
        let mut parts = std::mem::take(&mut unread);
        while let Some(part) = parts.pop() {
            let read = || file.read_from_device(part.start, (part.end - part.start) as usize);
            let blocks = part.start / block_bytes..part.end.div_ceil(block_bytes);
            let middle = blocks.start.midpoint(blocks.end) * block_bytes;
            // Twice, or a device that fails every other read could fail just these.
            match read().or_else(|_| read()) {
                Ok(found) => {
                    let at = (part.start - place.start) as usize;
                    bytes[at..][..found.len()].copy_from_slice(&found);
                }
                Err(_) if middle <= part.start => unread.push(part),
                Err(_) => parts.extend([middle..part.end, part.start..middle]),
            }
        }
        if unread.is_empty() {
            break;
        }
        probe(file)?;
        pause(disk);
    }
    Ok(bytes)
}

/// Fails if the folder has bytes and the device serves none. No failed read is damage then.
pub fn check_readable(disk: &dyn Disk) -> Result<(), Unreadable> {
    let files = disk.list()?.into_iter().filter(|(_, bytes)| *bytes > 0).take(PROBED_FILES_MAX);
    files.map(|(name, _)| probe(&*disk.open(&name)?)).reduce(Result::or).unwrap_or(Ok(()))
}

pub(crate) fn retry<T, E>(
    mut read: impl FnMut() -> Result<T, E>,
    pause: impl Fn(),
) -> Result<T, E> {
    (0..TRIES).fold(read(), |result, _| {
        result.or_else(|_| {
            pause();
            read()
        })
    })
}

/// A simulated disk has no time to wait in.
pub(crate) fn pause(disk: &(impl Disk + ?Sized)) {
    if disk.now().is_some() {
        std::thread::sleep(PAUSE);
    }
}

/// Fails unless the device serves the file's start, middle or end.
pub fn probe(file: &dyn File) -> Result<(), Unreadable> {
    let (last, read) = (file.length()?.saturating_sub(1), |at| file.read_from_device(at, 1));
    read(0).or_else(|_| read(last / 2)).or_else(|_| read(last)).map(drop)
}
