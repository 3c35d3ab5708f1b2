//! What a folder may expect of the operating system's cache. See `journal/cleaning-from-the-cache.md`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

/// The rest of the memory is for the node itself, its index and its neighbours.
const MEMORY_DIVISOR: u64 = 4;

/// Whether a folder of this size is likely to stay in the cache.
pub fn can_hold(bytes: u64) -> bool {
    bytes < resources::memory::limit() / MEMORY_DIVISOR
}

/// Hands these cached bytes to the device and waits for that, as a direct write would have.
#[allow(unsafe_code)]
pub fn write_back(file: &File, place: Range<u64>) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (start, length) = (place.start as i64, (place.end - place.start) as i64);
    // SAFETY: it takes no pointer, and `file` keeps the descriptor open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start, length, flags) } == 0 {
        return Ok(());
    }
    // Any other failure must not be passed over, since the next sync would not report it again.
    let error = io::Error::last_os_error();
    let is_refused = matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM));
    if is_refused { Ok(()) } else { Err(error) }
}
