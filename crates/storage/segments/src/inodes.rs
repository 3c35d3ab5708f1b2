//! [`Inodes`] are the other thing that a disk runs out of: with none free, it takes no new file.
//!
//! They are counted as bytes, so a disk that lacks them is low, and then full, by the same rules.
//! A full disk must still take the few writes that reads wait for, and those may need new files.
//! So a node keeps some empty ones. It renames one into place, which gives nobody else a chance
//! at its inode. A file that it deletes meanwhile is emptied and kept in the same way.
//! A failure here leaves the node as it would be without them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::fs::{CWD, RenameFlags, StatVfs, renameat_with};

const FOLDER: &str = "inodes";

/// A restart takes about two for each shard.
const HELD_FILES: u32 = 64;

/// With no more than these the disk is full. An index makes its own files, about ten for a
/// checkpoint, and one that has begun must be able to end.
const FREE_MIN: u64 = 128;

/// So many more are worth the reserve. By default that is 4 MiB each, as on the sparsest ext4.
const FREE_PER_RESERVE: u64 = 256;

/// With fewer free a node saves inodes, well before puts would be refused.
const FREE_WHEN_SHORT: u64 = 1024;

/// What a file system that reports no size, such as ramfs, is taken to have free.
const UNSIZED_BYTES: u64 = 1 << 50;

/// The default counts none, and holds none.
#[derive(Debug, Default)]
pub(crate) struct Inodes {
    folder: Option<PathBuf>,
    pub reserve_bytes: AtomicU64,
    may_lack_files: AtomicBool,
    were_low: AtomicBool,
}

impl Inodes {
    /// For the node whose folder this is. It changes nothing.
    pub fn new(folder: &Path, reserve_bytes: u64) -> Self {
        let folder = Some(folder.join(FOLDER));
        Self {
            folder,
            reserve_bytes: reserve_bytes.into(),
            may_lack_files: true.into(),
            were_low: false.into(),
        }
    }

    /// The free bytes of a file system, or what its free inodes are worth if that is less.
    pub fn free_bytes(&self, space: &StatVfs) -> u64 {
        let free_bytes = match space.f_blocks {
            0 => UNSIZED_BYTES,
            _ => space.f_bavail.saturating_mul(space.f_frsize),
        };
        // One that makes inodes as it needs them, such as btrfs, reports none at all.
        if self.folder.is_none() || space.f_files == 0 {
            return free_bytes;
        }
        let spare = space.f_favail.saturating_sub(FREE_MIN);
        let worth_bytes = spare.saturating_mul(self.reserve_bytes.load(Relaxed) / FREE_PER_RESERVE);
        let are_low = spare < FREE_PER_RESERVE && worth_bytes < free_bytes;
        if !self.were_low.swap(are_low, Relaxed) && are_low {
            tracing::warn!("low on space for files: {} inodes are free", space.f_favail);
        }
        free_bytes.min(worth_bytes)
    }

    /// Saving inodes takes blocks, so it must be they that run out first. A full XFS reports few
    /// inodes only because it has few blocks to make them of.
    pub fn are_short(&self, space: &StatVfs) -> bool {
        let are_few = space.f_favail < FREE_WHEN_SHORT && space.f_favail <= space.f_bavail;
        self.folder.is_some() && space.f_files > 0 && are_few
    }

    /// Keeps the empty file at `path`, if it lacks one. Returns whether it did.
    pub fn take_back(&self, path: &Path) -> bool {
        self.paths().any(|held| renameat_with(CWD, path, CWD, held, RenameFlags::NOREPLACE).is_ok())
    }

    /// Moves an empty file to `path`, unless something is there. Returns whether it could.
    pub fn give(&self, path: &Path) -> bool {
        if !path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return false;
        }
        // A backup that links to one must not see it change.
        let is_blank = |it: fs::Metadata| it.is_file() && it.len() == 0 && it.nlink() == 1;
        let mut blank = self.paths().filter(|held| held.symlink_metadata().is_ok_and(is_blank));
        let is_given = blank.any(|held| fs::rename(held, path).is_ok());
        self.may_lack_files.fetch_or(is_given, Relaxed);
        is_given
    }

    /// Makes the files that it lacks.
    pub fn refill(&self) {
        let Some(folder) = &self.folder else { return };
        if self.may_lack_files.swap(false, Relaxed) {
            let made = unless_there(fs::create_dir(folder))
                .and_then(|()| self.paths().try_for_each(|path| unless_there(create(&path))));
            let is_full = made.is_err_and(|error| error.kind() == ErrorKind::StorageFull);
            self.may_lack_files.fetch_or(is_full, Relaxed);
        }
    }

    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.folder.iter().flat_map(|it| (0..HELD_FILES).map(|number| it.join(number.to_string())))
    }
}

fn create(path: &Path) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create_new(true).mode(0o600);
    descriptors::wait_for(|| options.open(path)).map(drop)
}

fn unless_there(made: io::Result<()>) -> io::Result<()> {
    made.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// DF4.
    #[test]
    fn a_file_system_without_a_size_is_not_full() {
        let free_bytes = |f_blocks| {
            let real = rustix::fs::statvfs(".").unwrap();
            Inodes::default().free_bytes(&StatVfs { f_blocks, f_bavail: 0, ..real })
        };
        assert_eq!([0, 1].map(free_bytes), [UNSIZED_BYTES, 0]);
    }

    #[test]
    fn few_inodes_count_as_few_bytes_where_there_is_a_limit_on_them() {
        let free_bytes = |inodes: &Inodes, f_files, f_favail| {
            let real = rustix::fs::statvfs(".").unwrap();
            inodes.free_bytes(&StatVfs { f_files, f_favail, f_bavail: 9, f_frsize: GIB, ..real })
        };
        let inodes = Inodes::new(Path::new("unused"), GIB);
        assert_eq!([0, 128, 384].map(|free| free_bytes(&inodes, 9999, free)), [0, 0, GIB]);
        assert_eq!(free_bytes(&inodes, u64::MAX, u64::MAX), 9 * GIB);
        assert_eq!(free_bytes(&inodes, 0, 0), 9 * GIB);
        assert_eq!(free_bytes(&Inodes::default(), 9999, 0), 9 * GIB);
    }

    #[test]
    fn a_disk_that_lacks_blocks_first_spends_none_on_saving_inodes() {
        let are_short = |(f_favail, f_bavail)| {
            let real = rustix::fs::statvfs(".").unwrap();
            let space = StatVfs { f_files: 9999, f_favail, f_bavail, ..real };
            Inodes::new(Path::new("unused"), GIB).are_short(&space)
        };
        assert_eq!([(670, 58), (670, 9999), (0, 0)].map(are_short), [false, true, true]);
    }

    #[test]
    fn only_blank_files_are_given_and_they_are_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let (inodes, path) = (Inodes::new(folder.path(), GIB), |name| folder.path().join(name));
        inodes.refill();
        fs::write(path("inodes/0"), "stray").unwrap();
        fs::hard_link(path("inodes/1"), path("backup")).unwrap();
        assert!(!inodes.give(&path("backup")));
        for _ in 0..2 {
            let give = || inodes.give(&path("new")) && fs::remove_file(path("new")).is_ok();
            let given = (0..).take_while(|_| give()).count();
            assert_eq!(given, HELD_FILES as usize - 2);
            inodes.refill();
        }
    }
}
