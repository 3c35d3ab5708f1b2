//! [`Spares`] are trimmed files, kept for a moment to be written over as new ones.
//!
//! Freeing a file's blocks can cost the device as much as writing them did, and stalls every
//! write queued behind it (see `journal/recycling-segments.md`). A log that trims as fast as it
//! grows need free none.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const EXTENSION: &str = "spare";

/// Longer than the pauses between a busy log's trims. A log that shrinks or rests gives its space
/// back, and the deleted records in it.
const SHARE_READER_LIFE: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// A busy log's size swings by about so many files. With fewer, it frees one at each low and makes
/// a new one at each high.
const IN_CIRCULATION: usize = 3;

/// Spares are freed at once unless the disk has room for this many more like them.
const ROOM_FACTOR: u64 = 32;

/// Otherwise they are freed in steps that hold the device for about a millisecond.
const FREE_STEP_BYTES: u64 = 4 << 20;
const FREE_PAUSE: Duration = Duration::from_millis(4);

/// Oldest first, each with the time at which it will be freed.
type ShareReader = Mutex<VecDeque<(PathBuf, Instant)>>;

pub struct Spares(Arc<ShareReader>);

impl Spares {
    /// Those that an earlier run left in `folder` are only freed.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let share_reader = Arc::new(ShareReader::default());
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            share_reader.lock().extend(is_spare(&path).then(|| (path, Instant::now())));
        }
        let swept = Arc::downgrade(&share_reader);
        std::thread::Builder::new().name("spares".into()).spawn(move || sweep(&swept))?;
        Ok(Self(share_reader))
    }

    pub fn give(&self, path: &Path) -> io::Result<()> {
        let file = File::open(path)?;
        if !has_room(&file)? {
            return fs::remove_file(path);
        }
        // Dropping a segment's cached pages takes 20 ms, which its next writer would else wait for.
        _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        let spare = path.with_file_name(format!("{}.{EXTENSION}", file.metadata()?.ino()));
        fs::rename(path, &spare)?;
        self.0.lock().push_back((spare, Instant::now() + SHARE_READER_LIFE));
        Ok(())
    }

    /// The present ones will only be freed.
    pub fn expire(&self) {
        self.0.lock().iter_mut().for_each(|(_, until)| *until = Instant::now());
    }

    /// Moves a spare to `path`, if there is one. Only the newest few are taken, so that a surplus
    /// grows old and is freed. Taken in turn, all would go round for as long as the log is busy.
    pub fn take(&self, path: &Path) -> io::Result<()> {
        let mut share_reader = self.0.lock();
        let usable = |&index: &usize| {
            let (spare, until) = &share_reader[index];
            *until > Instant::now() && open_alone(spare).is_some()
        };
        let chosen = (0..share_reader.len()).rev().filter(usable).take(IN_CIRCULATION).last();
        match chosen.and_then(|index| share_reader.remove(index)) {
            Some((spare, _)) => fs::rename(spare, path),
            None => Ok(()),
        }
    }
}

pub fn is_spare(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

fn sweep(share_reader: &Weak<ShareReader>) {
    while let Some(share_reader) = share_reader.upgrade() {
        let stale = share_reader.lock().pop_front_if(|(_, until)| *until <= Instant::now());
        match stale {
            // One that cannot be freed now is tried again after the next start.
            Some((spare, _)) => _ = free(&spare),
            None => std::thread::sleep(SWEEP_INTERVAL),
        }
    }
}

fn free(spare: &Path) -> io::Result<()> {
    let alone = open_alone(spare);
    fs::remove_file(spare)?;
    let Some(file) = alone else { return Ok(()) };
    while let Some(length) = file.metadata()?.len().checked_sub(FREE_STEP_BYTES)
        && has_room(&file)?
    {
        file.set_len(length)?;
        std::thread::sleep(FREE_PAUSE);
    }
    Ok(())
}

/// None if anyone else could see the file change: a reader, who holds a shared lock, or a backup
/// that links to it.
fn open_alone(spare: &Path) -> Option<File> {
    let file = File::options().write(true).open(spare).ok()?;
    (file.try_lock().is_ok() && file.metadata().ok()?.nlink() == 1).then_some(file)
}

fn has_room(file: &File) -> io::Result<bool> {
    let space = rustix::fs::fstatvfs(file)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize) / ROOM_FACTOR > file.metadata()?.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_surplus_is_left_to_expire() {
        let folder = tempfile::tempdir().unwrap();
        let (spares, path) = (Spares::new(folder.path()).unwrap(), folder.path().join("file"));
        for content in ["surplus", "next", "later", "last"] {
            fs::write(&path, content).unwrap();
            spares.give(&path).unwrap();
        }
        spares.take(&path).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"next");
    }
}
