//! A [`Disk`] is one folder of files: all that storage code knows of the outside world.

mod huge_page;
#[cfg(feature = "sim")]
mod memory;
mod page_cache;
mod real;
mod side_thread;
mod spares;

use std::io;
use std::ops::{DerefMut, Range};
use std::sync::Arc;
use std::time::Instant;

#[cfg(feature = "sim")]
pub use memory::MemoryDisk;
pub use real::{RealDisk, as_file};

use crate::Unreadable;

pub type WriteBuffer = Box<dyn DerefMut<Target = [u8]> + Send>;
pub type Job = Box<dyn FnOnce() + Send>;

/// A crash may undo any creation, renaming or removal since the last [`Disk::sync_names`].
pub trait Disk: Send + Sync {
    /// The unit of writing, a power of two. A torn write may garble any block that it touches.
    fn block_bytes(&self) -> usize;

    /// Some whole blocks of the memory that this disk writes from fastest.
    fn write_buffer(&self) -> io::Result<WriteBuffer> {
        Ok(Box::new(vec![0; 64 * self.block_bytes()]))
    }

    fn free_bytes(&self) -> io::Result<u64>;

    fn is_short_of_inodes(&self) -> bool {
        false
    }

    /// How many files its reader may keep open for later.
    fn cached_files_max(&self) -> usize {
        descriptors::CACHED_FILES_MAX
    }

    /// Each file's name and length.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Opens a file for reading.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file for reading and writing, and creates it if need be. What it already holds is
    /// durable on return, even if a killed process had left it unsynced.
    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Makes a new file that will grow to about `_bytes`. It may come with a retired file's bytes in it.
    fn create(&self, name: &str, _bytes: u64) -> io::Result<Arc<dyn File>> {
        self.open_to_write(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Whoever has the file open can go on reading it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Like [`Disk::remove`], but the bytes may linger for seconds, or pass to a new file with the
    /// same extension.
    fn retire(&self, name: &str) -> io::Result<()> {
        self.remove(name)
    }

    /// The former names of the retired files that linger. One that an earlier run left has an empty one.
    fn lingering(&self) -> Vec<Arc<str>> {
        Vec::new()
    }

    /// Has the bytes that linger freed at once, if they are more than `bytes_max`. It never waits,
    /// and returns how many are still on the disk.
    fn limit_retired(&self, _bytes_max: u64) -> u64 {
        0
    }

    /// Says whether new files will be read once more before they go, and then how large the folder
    /// is. If it fits in memory, they are [cached](File::is_cached).
    fn expect_to_reread(&self, _folder_bytes: Option<u64>) {}

    fn sync_names(&self) -> io::Result<()>;

    /// Writes about so many bytes, but at least a block, to a file that has no name, and syncs them.
    /// A simulated disk leaves that to the simulator.
    fn probe(&self, _bytes: usize) -> io::Result<()> {
        Ok(())
    }

    /// Runs `job` side by side with the caller. A simulated disk runs it first.
    fn start(&self, job: Job) {
        job();
    }

    /// The time, for one who measures this disk. A simulated disk has none.
    fn now(&self) -> Option<Instant> {
        None
    }

    /// Bits that nobody can foresee, for a [`Salt`](crate::Salt).
    fn random(&self) -> io::Result<u64> {
        Ok(getrandom::u64()?)
    }
}

pub trait File: Send + Sync {
    fn length(&self) -> io::Result<u64>;

    /// Returns fewer than `length` bytes only if the file ends first.
    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable>;

    /// Like [`File::read_at`], into the caller's memory. Returns how many bytes were read.
    fn read_into(&self, offset: u64, to: &mut [u8]) -> Result<usize, Unreadable> {
        let bytes = self.read_at(offset, to.len())?;
        to[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }

    /// Like [`File::read_into`], for bytes that are needed only once: they pass through no cache.
    /// `blocks` are whole, and part of a [`Disk::write_buffer`]. Returns how many bytes were read.
    fn read_once(&self, offset: u64, blocks: &mut [u8]) -> Result<usize, Unreadable> {
        read_and_uncache(self, offset, blocks)
    }

    /// Like [`File::read_at`], but it sees what the device holds, and adds nothing to any cache.
    fn read_from_device(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        read_uncached(self, offset, length)
    }

    /// Begins to fetch these bytes, without waiting for them. Nothing else is read ahead.
    fn announce(&self, _offset: u64, _length: usize) {}

    /// False for one that lies elsewhere, of which a failed read says nothing about any part.
    fn has_sectors(&self) -> bool {
        true
    }

    /// Drops these bytes from any cache, so that the next read sees what the device holds.
    fn uncache(&self, offset: u64, length: usize);

    /// Writes whole blocks, fastest from memory that is aligned like them.
    fn write_at(&self, offset: u64, blocks: &[u8]) -> io::Result<()>;

    /// Like [`File::write_cached`], for the concatenation of `pieces`, which may lie anywhere.
    fn write_gathered(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        self.write_cached(offset, &pieces.concat())
    }

    /// Like [`File::write_at`], but it need not wait for the device.
    fn write_cached(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.write_at(offset, blocks)
    }

    /// Whether all that is written through this handle stays in the cache, and reaches the device
    /// only with a sync or a [`File::write_back`].
    fn is_cached(&self) -> bool {
        false
    }

    /// Waits until the device has been given these bytes. They are not durable yet.
    fn write_back(&self, _place: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// Adds whole blocks of zeros, and takes their space from the disk. `place` begins at its end.
    fn extend(&self, place: Range<u64>) -> io::Result<()> {
        self.write_at(place.start, &vec![0; (place.end - place.start) as usize])
    }

    fn shorten(&self, length: u64) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;
}

fn read_uncached(
    file: &(impl File + ?Sized),
    at: u64,
    length: usize,
) -> Result<Vec<u8>, Unreadable> {
    file.uncache(at, length);
    let bytes = file.read_at(at, length);
    file.uncache(at, length);
    bytes
}

fn read_and_uncache(
    file: &(impl File + ?Sized),
    at: u64,
    to: &mut [u8],
) -> Result<usize, Unreadable> {
    let length = file.read_into(at, to)?;
    file.uncache(at, to.len());
    Ok(length)
}
