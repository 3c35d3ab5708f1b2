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
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::Thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const EXTENSION: &str = "spare";

/// Longer than the pauses between a busy log's trims. A log that shrinks or rests gives its space
/// back, and the deleted records in it.
const LIFE: Duration = Duration::from_secs(5);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// A busy folder's size swings by a few files of each size. With fewer spares, it frees one at each
/// low and makes a new one at each high. More would count against the folder's bound.
const IN_CIRCULATION: usize = 6;

/// Spares are freed at once unless the disk has room for this many more like them.
const ROOM_FACTOR: u64 = 32;

/// Otherwise they are freed in steps that hold the device for about a millisecond.
const FREE_STEP_BYTES: u64 = 4 << 20;
const FREE_PAUSE: Duration = Duration::from_millis(4);

/// Oldest first.
type Queue = Mutex<VecDeque<Spare>>;

struct Spare {
    path: PathBuf,
    former_name: Arc<str>,
    bytes: u64,
    /// When it will be freed.
    until: Instant,
    /// Counts `bytes` for as long as this lives.
    total_bytes: Arc<AtomicU64>,
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

pub struct Spares {
    queue: Arc<Queue>,
    total_bytes: Arc<AtomicU64>,
    sweeper: Thread,
    /// Also of one that has left the queue, and is being freed.
    former_names: Mutex<Vec<Weak<str>>>,
}

impl Spares {
    /// Those that an earlier run left in `folder` are only freed.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let queue = Arc::new(Queue::default());
        let unknown = Arc::<str>::from("");
        for entry in descriptors::wait_for(|| fs::read_dir(folder))? {
            let path = entry?.path();
            queue.lock().extend(is_spare(&path).then(|| Spare {
                path,
                former_name: unknown.clone(),
                bytes: 0,
                until: Instant::now(),
                total_bytes: Arc::default(),
            }));
        }
        let swept = Arc::downgrade(&queue);
        let sweeper = resources::threads::spawn("spares", move || sweep(&swept))?;
        let former_names = Mutex::new(vec![Arc::downgrade(&unknown)]);
        Ok(Self {
            queue,
            total_bytes: Arc::default(),
            sweeper: sweeper.thread().clone(),
            former_names,
        })
    }

    pub fn former_names(&self) -> Vec<Arc<str>> {
        self.former_names.lock().iter().filter_map(Weak::upgrade).collect()
    }

    fn remember(&self, path: &Path) -> Arc<str> {
        let name = Arc::from(path.file_name().unwrap_or_default().to_string_lossy());
        let mut names = self.former_names.lock();
        names.retain(|it| it.strong_count() > 0);
        names.push(Arc::downgrade(&name));
        name
    }

    pub fn give(&self, path: &Path, stays_cached: bool) -> io::Result<()> {
        let file = descriptors::wait_for(|| File::open(path))?;
        if !has_room(&file)? {
            return fs::remove_file(path);
        }
        // Dropping a segment's cached pages takes 20 ms, which its next writer would else wait for.
        if !stays_cached {
            _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        }
        let spare = path.with_file_name(format!("{}.{EXTENSION}", file.metadata()?.ino()));
        fs::rename(path, &spare)?;
        let (bytes, total_bytes) = (file.metadata()?.len(), self.total_bytes.clone());
        total_bytes.fetch_add(bytes, Relaxed);
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        let former_name = self.remember(path);
        queue.push_back(Spare { path: spare, former_name, bytes, until: now + LIFE, total_bytes });
        queue.iter_mut().rev().skip(IN_CIRCULATION).for_each(|surplus| surplus.until = now);
        Ok(())
    }

    /// Has the oldest freed, until the rest take at most `bytes_max`. It does nothing while another
    /// thread is at the spares, since that one may be waiting for the disk. Returns what
    /// they take until then.
    pub fn limit(&self, bytes_max: u64) -> u64 {
        let (mut queue, mut bytes) = (self.queue.try_lock(), 0);
        for spare in queue.iter_mut().flat_map(|queue| queue.iter_mut().rev()) {
            bytes += spare.bytes;
            if bytes > bytes_max {
                spare.until = spare.until.min(Instant::now());
                self.sweeper.unpark();
            }
        }
        self.total_bytes.load(Relaxed)
    }

    /// Moves a spare to `path`, if there is one of between half and twice `bytes`.
    pub fn take(&self, path: &Path, bytes: u64) -> io::Result<()> {
        let mut queue = self.queue.lock();
        let is_usable = |spare: &Spare| {
            spare.until > Instant::now()
                // Only the log knows to cut old entries off the end of a file that is left open.
                && Path::new(&*spare.former_name).extension() == path.extension()
                && (bytes / 2..=2 * bytes).contains(&spare.bytes)
                && open_alone(&spare.path).is_some()
        };
        // Of those that fit about equally well, the oldest.
        let misfit = |&index: &usize| queue[index].bytes.abs_diff(bytes) / (bytes / 16).max(1);
        let best = (0..queue.len()).filter(|&index| is_usable(&queue[index])).min_by_key(misfit);
        match best.and_then(|index| queue.remove(index)) {
            Some(spare) => fs::rename(&spare.path, path),
            None => Ok(()),
        }
    }
}

pub fn is_spare(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

/// Deletes a file as far as its name and bytes go, and returns the empty spare that is left.
/// There is none if anyone else could see it change, or if the disk is too full to rename it.
pub fn empty(path: &Path, sync_names: impl Fn() -> io::Result<()>) -> io::Result<Option<PathBuf>> {
    let spare = path.with_added_extension(EXTENSION);
    let Some(file) = open_alone(path).filter(|_| fs::rename(path, &spare).is_ok()) else {
        return fs::remove_file(path).map(|()| None);
    };
    // No crash may bring it back empty under its former name.
    sync_names()?;
    if file.set_len(0).is_err() {
        return fs::remove_file(spare).map(|()| None);
    }
    file.sync_all().map(|()| Some(spare))
}

fn sweep(queue: &Weak<Queue>) {
    while let Some(queue) = queue.upgrade() {
        let stale = queue.lock().pop_front_if(|spare| spare.until <= Instant::now());
        match stale {
            // One that cannot be freed now is tried again after the next start.
            Some(spare) => _ = free(&spare.path),
            None => std::thread::park_timeout(SWEEP_INTERVAL),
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
    fn neither_a_surplus_nor_one_of_another_size_is_taken() {
        let folder = tempfile::tempdir().unwrap();
        let (spares, path) = (Spares::new(folder.path()).unwrap(), folder.path().join("file"));
        for content in ["over", "far too long", "next", "then", "then", "then", "last"] {
            fs::write(&path, content).unwrap();
            spares.give(&path, false).unwrap();
        }
        spares.take(&path, 4).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"next");
    }

    #[test]
    fn the_oldest_go_when_there_is_no_room_for_them() {
        let folder = tempfile::tempdir().unwrap();
        let (spares, path) = (Spares::new(folder.path()).unwrap(), folder.path().join("file"));
        for content in ["over", "next", "last"] {
            fs::write(&path, content).unwrap();
            spares.give(&path, false).unwrap();
        }
        while spares.limit(11) > 11 {}
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
        spares.take(&path, 4).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"next");
    }
}
