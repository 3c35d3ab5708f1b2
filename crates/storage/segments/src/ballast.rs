//! The [`Ballast`] is a file that holds a little of a node's disk, against whoever else may fill it.
//!
//! No read is answered until a new leader has stored a slot, or a restarted acceptor has caught up.
//! On a full disk the node gives up as much of the ballast as such a write needs, just before it.
//! Some needs cannot be known beforehand: see [`Ballast::spend_on`].
//! What was in flight as the disk filled must be stored first, so it grows with the node's load.
//!
//! Its blocks lie beyond its end, so a copy of the folder does not carry them. It holds no data, and
//! a failure here leaves the node as it would be without one.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use crate::inodes::Inodes;

pub const BALLAST_FILE: &str = "ballast";

/// Twice the largest record, or the slots of a hundred leaders.
const IDLE_BYTES: u64 = 4 << 20;
/// A whole window, by default.
const BYTES_MAX: u64 = 64 << 20;
/// What a node writes in this time is taken to be the most that can be in flight. It holds twice
/// that, since an acceptor gives an Accept no more than half of what it has.
const FLIGHT_TIME: Duration = Duration::from_secs(1);
/// It is taken out of the reserve, so it must be a small part of that.
const RESERVE_DIVISOR: u64 = 16;

const FIRST_STEP_BYTES: u64 = 4096;

/// The default holds nothing, and has no file.
#[derive(Debug, Default)]
pub struct Ballast {
    /// Locked while the file changes.
    path: Mutex<PathBuf>,
    reserve_bytes: AtomicU64,
    /// Zero once the file system has failed to hold any.
    wanted_bytes: AtomicU64,
    /// By the node, since the time in `counted_from`.
    written_bytes: AtomicU64,
    counted_from: Mutex<Option<Instant>>,
    held_bytes: AtomicU64,
    is_first_refill: AtomicBool,
    pub(crate) inodes: Inodes,
}

impl Ballast {
    /// Finds what an earlier run left in `folder`, and changes nothing.
    pub fn find(folder: &Path, reserve_bytes: u64) -> Self {
        let path = folder.join(BALLAST_FILE);
        Self {
            reserve_bytes: reserve_bytes.into(),
            wanted_bytes: IDLE_BYTES.min(reserve_bytes / RESERVE_DIVISOR).into(),
            written_bytes: 0.into(),
            counted_from: None.into(),
            held_bytes: path.metadata().map_or(0, |it| it.blocks() * 512).into(),
            is_first_refill: true.into(),
            path: path.into(),
            inodes: Inodes::new(folder, reserve_bytes),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    pub(crate) fn lower_reserve(&self, reserve_bytes: u64) {
        self.reserve_bytes.fetch_min(reserve_bytes, Relaxed);
        self.inodes.reserve_bytes.fetch_min(reserve_bytes, Relaxed);
    }

    pub(crate) fn count_write(&self, bytes: usize) {
        self.written_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Gives up what a disk with `free_bytes` lacks for a write of `needed_bytes`, or all that it has.
    pub fn make_room(&self, needed_bytes: u64, free_bytes: u64) {
        if needed_bytes <= free_bytes || self.bytes() == 0 {
            return;
        }
        let path = self.path.lock();
        let kept_bytes = self.bytes().saturating_sub(needed_bytes - free_bytes);
        // Only a file that gets shorter is sure to lose blocks.
        let shorten = |file: File| file.set_len(self.bytes()).and(file.set_len(kept_bytes));
        self.held_bytes.store(open(&path).and_then(shorten).map_or(0, |()| kept_bytes), Relaxed);
    }

    /// Tries a small `change` again, with twice as much given up each time, while the disk is too full
    /// for it. On btrfs, and on XFS beside a copy that shares its blocks, even overwriting takes space.
    /// Both also refuse writes while they report some as free. See `journal/file-systems.md`.
    pub fn spend_on<T>(&self, change: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut step_bytes = FIRST_STEP_BYTES;
        loop {
            match change() {
                Err(error) if error.kind() == ErrorKind::StorageFull && self.could_help() => {
                    self.make_room(step_bytes, 0);
                    step_bytes *= 2;
                }
                result => return result,
            }
        }
    }

    /// Moves one of the node's spare empty files to `path`, if it has one and nothing is there.
    pub fn give_inode(&self, path: &Path) {
        self.inodes.give(path);
    }

    /// Holds again up to `freed_bytes` that the node has just freed, if it lacks them.
    pub fn take_back(&self, freed_bytes: u64) {
        let path = self.path.lock();
        let bytes = self.wanted_bytes.load(Relaxed).min(self.bytes() + freed_bytes);
        if bytes > self.bytes()
            && let Ok(file) = open(&path)
        {
            // It may get a part of them.
            _ = rustix::fs::fallocate(
                &file,
                FallocateFlags::KEEP_SIZE,
                self.bytes(),
                bytes - self.bytes(),
            );
            _ = file.metadata().map(|it| self.held_bytes.store(it.blocks() * 512, Relaxed));
        }
    }

    /// A disk with more free bytes than a small change could need lacks something else, such as inodes.
    fn could_help(&self) -> bool {
        self.bytes() > 0 && self.real_free_bytes().is_some_and(|it| it < IDLE_BYTES)
    }

    /// Whatever the inodes. None without its file.
    fn real_free_bytes(&self) -> Option<u64> {
        let space = rustix::fs::statvfs(&*self.path.lock()).ok()?;
        Some(space.f_bavail.saturating_mul(space.f_frsize))
    }

    /// Takes its room again, once half of the reserve is free. A disk that lacks only inodes has that
    /// room once in each run, so that restarts do not use it up.
    pub fn refill(&self, free_bytes: u64) {
        let is_ample = |bytes| bytes >= self.reserve_bytes.load(Relaxed) / 2;
        let is_first = self.is_first_refill.swap(false, Relaxed);
        if is_ample(free_bytes) {
            self.inodes.refill();
        } else if !(is_first && self.real_free_bytes().is_some_and(is_ample)) {
            return;
        }
        self.follow_load();
        let wanted_bytes = self.wanted_bytes.load(Relaxed);
        if self.bytes() >= wanted_bytes {
            return;
        }
        let Some(path) = self.path.try_lock() else { return };
        let fill = |file: File| {
            file.set_len(0)?;
            self.held_bytes.store(0, Relaxed);
            rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, wanted_bytes)?;
            // ZFS only checks that there is room just now.
            let is_held = file.metadata()?.blocks() * 512 >= wanted_bytes;
            if is_held { Ok(()) } else { Err(ErrorKind::Unsupported.into()) }
        };
        match open(&path).and_then(fill) {
            Ok(()) => self.held_bytes.store(wanted_bytes, Relaxed),
            Err(error) if error.kind() == ErrorKind::StorageFull => {}
            // Such as a file system that cannot set blocks aside.
            Err(_) => self.wanted_bytes.store(0, Relaxed),
        }
    }

    /// It only grows, and by doubling, so the file is seldom made anew.
    fn follow_load(&self) {
        let Some(mut from) = self.counted_from.try_lock() else { return };
        let needed_bytes = (2 * self.written_bytes.load(Relaxed)).next_power_of_two();
        let bytes =
            needed_bytes.min(BYTES_MAX).min(self.reserve_bytes.load(Relaxed) / RESERVE_DIVISOR);
        _ = self.wanted_bytes.try_update(Relaxed, Relaxed, |it| (it > 0).then_some(it.max(bytes)));
        if from.is_none_or(|at| at.elapsed() >= FLIGHT_TIME) {
            *from = Some(Instant::now());
            self.written_bytes.store(0, Relaxed);
        }
    }
}

fn open(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create(true).mode(0o600);
    descriptors::wait_for(|| options.open(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn it_gives_up_only_what_is_lacking_and_takes_it_back_when_there_is_room() {
        let folder = tempfile::tempdir().unwrap();
        let find = || Ballast::find(folder.path(), 64 * MIB);
        let ballast = find();
        ballast.refill(32 * MIB);
        ballast.make_room(MIB, MIB);
        assert_eq!(find().bytes() / MIB, 4);
        ballast.make_room(3 * MIB, 2 * MIB);
        ballast.refill(31 * MIB);
        assert_eq!((ballast.bytes(), find().bytes() / MIB), (3 * MIB, 3));
        ballast.refill(32 * MIB);
        assert_eq!((ballast.bytes(), find().bytes() / MIB), (4 * MIB, 4));
        ballast.make_room(3 * MIB, 0);
        for (freed, held) in [(1, 2), (9, 4)] {
            ballast.take_back(freed * MIB);
            assert_eq!((ballast.bytes() / MIB, find().bytes() / MIB), (held, held));
        }
    }

    /// A17.
    #[test]
    fn it_grows_with_the_load_up_to_its_part_of_the_reserve() {
        let folder = tempfile::tempdir().unwrap();
        let ballast = Ballast::find(folder.path(), 256 * MIB);
        for (written, held) in [(1, 4), (3, 8), (0, 8), (100, 16)] {
            ballast.count_write((written * MIB) as usize);
            ballast.refill(256 * MIB);
            assert_eq!(ballast.bytes() / MIB, held);
        }
    }
}
