//! An [`UntrustedDisk`] is a folder that a provider may have prepared to hang its reader, or to
//! exhaust its memory. Reading it costs at most a fixed multiple of the bytes that it really holds.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use segments::{Disk, File, RealDisk, Unreadable};

/// No file that an acceptor writes is larger.
pub const FILE_BYTES_MAX: u64 = 2 << 30;
/// Each entry came in one message of at most 128 MiB, and no table or run of entries is longer.
pub const READ_BYTES_MAX: usize = 160 << 20;
/// An honest folder's holes are the unwritten ends of a few segments.
const HOLE_BYTES_MAX: u64 = 4 << 30;
/// A file system that compresses also saves the zeros that pad each sync to a block. Of the 4 KiB,
/// a frame with its share is over 64 bytes that do not compress.
const COMPRESSION_MAX: u64 = 64;
/// One pass over an honest log opens a file once or twice. Overlapping segments with large tables
/// could make it load them again for every slot.
const OPENINGS_MAX: u32 = 16;

/// Good for one pass over the log.
pub struct UntrustedDisk {
    disk: RealDisk,
    openings: Mutex<HashMap<String, u32>>,
    failed_reads: FailedReads,
}

/// Keeps the error of the first read of a folder that has failed. What such a folder seems to lack may be there.
#[derive(Clone, Default)]
pub struct FailedReads(Arc<OnceLock<String>>);

struct WatchedFile {
    file: Arc<dyn File>,
    failed_reads: FailedReads,
}

impl FailedReads {
    pub fn first(&self) -> Option<&String> {
        self.0.get()
    }

    pub fn note<T, E: ToString>(&self, read: Result<T, E>) -> Result<T, E> {
        read.inspect_err(|error| _ = self.0.set(error.to_string()))
    }

    /// What is not there is known to be missing.
    pub fn note_opening<T>(&self, opened: io::Result<T>) -> io::Result<T> {
        match opened {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(error),
            opened => self.note(opened),
        }
    }
}

impl UntrustedDisk {
    pub fn open(path: &Path, failed_reads: &FailedReads) -> Result<Self> {
        let (mut length_bytes, mut stored_bytes) = (0, 0);
        for entry in failed_reads.note_opening(path.read_dir())? {
            let entry = failed_reads.note(entry)?;
            let (name, metadata) =
                (entry.file_name(), failed_reads.note_opening(entry.path().metadata())?);
            // Opening a named pipe would block for ever.
            ensure!(metadata.is_file() || metadata.is_dir(), "{name:?} is not a plain file");
            ensure!(metadata.len() <= FILE_BYTES_MAX, "{name:?} is too large");
            length_bytes += metadata.len();
            stored_bytes += metadata.len().min(metadata.blocks() * 512);
        }
        ensure!(
            length_bytes <= HOLE_BYTES_MAX + stored_bytes * COMPRESSION_MAX,
            "its files are mostly holes"
        );
        let disk = failed_reads.note_opening(RealDisk::open_read_only(path))?;
        Ok(Self { disk, openings: Mutex::default(), failed_reads: failed_reads.clone() })
    }
}

impl Disk for UntrustedDisk {
    fn block_bytes(&self) -> usize {
        self.disk.block_bytes()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn cached_files_max(&self) -> usize {
        self.disk.cached_files_max()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.failed_reads.note(self.disk.list())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut openings = self.openings.lock();
        let count = openings.entry(name.to_owned()).or_default();
        *count += 1;
        if *count > OPENINGS_MAX {
            return Err(io::Error::other("its segments overlap as no acceptor's do"));
        }
        let file = self.failed_reads.note_opening(self.disk.open(name))?;
        Ok(Arc::new(WatchedFile { file, failed_reads: self.failed_reads.clone() }))
    }

    fn open_to_write(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_names(&self) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}

impl File for WatchedFile {
    fn length(&self) -> io::Result<u64> {
        self.failed_reads.note(self.file.length())
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        // What a forged length claims beyond that counts as damage, as if the file ended there.
        self.failed_reads.note(self.file.read_at(offset, length.min(READ_BYTES_MAX)))
    }

    fn read_into(&self, offset: u64, to: &mut [u8]) -> Result<usize, Unreadable> {
        self.failed_reads.note(self.file.read_into(offset, to))
    }

    fn announce(&self, offset: u64, length: usize) {
        self.file.announce(offset, length);
    }

    fn uncache(&self, offset: u64, length: usize) {
        self.file.uncache(offset, length);
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn shorten(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::Rng;

    use super::*;

    /// K148
    #[test]
    fn no_length_that_a_folder_claims_is_held_in_memory() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::File::create(folder.path().join("a")).unwrap().set_len(FILE_BYTES_MAX).unwrap();
        let disk = UntrustedDisk::open(folder.path(), &FailedReads::default()).unwrap();
        let read = |length| disk.open("a").unwrap().read_at(0, length).unwrap().len();
        assert_eq!([read(1 << 20), read(1 << 30)], [1 << 20, READ_BYTES_MAX]);
    }

    /// To its reader, a compressed file is one that takes fewer blocks than its length.
    #[test]
    fn a_folder_may_be_compressed_but_not_hollow() {
        let is_taken = |stored_bytes: usize| {
            let (folder, mut noise) = (tempfile::tempdir().unwrap(), vec![0; stored_bytes]);
            rand::rng().fill_bytes(&mut noise);
            for name in ["a", "b", "c"] {
                let mut file = std::fs::File::create(folder.path().join(name)).unwrap();
                file.write_all(&noise).unwrap();
                file.set_len(3 << 29).unwrap();
                file.sync_all().unwrap();
            }
            UntrustedDisk::open(folder.path(), &FailedReads::default()).is_ok()
        };
        assert!(is_taken(4 << 20));
        assert!(!is_taken(1 << 20));
    }
}
