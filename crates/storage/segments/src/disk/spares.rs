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

/// A busy folder's size swings by a few files of each size, so this many spares are taken in turn.
/// More would count against the folder's bound for good. Those are taken last, and may expire.
const IN_CIRCULATION: usize = 6;

/// Spares are freed at once unless the disk has room for this many more like them.
const ROOM_FACTOR: u64 = 32;

/// Otherwise each step frees this part of all that is due. A mebibyte can hold the device for a
/// millisecond, and all nodes trim at the same moment, so steps are small unless there is a backlog.
const FREE_STEP_DIVISOR: u64 = 128;
const FREE_STEP_BYTES_MIN: u64 = 128 << 10;
const FREE_STEP_BYTES_MAX: u64 = 4 << 20;
const FREE_PAUSE: Duration = Duration::from_millis(4);

/// What the sweeper's thread shares.
struct Stock {
    /// Oldest first.
    queue: Mutex<VecDeque<Spare>>,
    /// Writers may wait while the spares take more.
    bytes_max: AtomicU64,
}

struct Spare {
    path: PathBuf,
    former_name: Arc<str>,
    bytes: u64,
    /// When it will be freed.
    until: Instant,
    /// Counts `bytes` for as long as this lives.
    total_bytes: Arc<AtomicU64>,
}

impl Spare {
    fn is_due(&self) -> bool {
        self.until <= Instant::now()
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

pub struct Spares {
    stock: Arc<Stock>,
    total_bytes: Arc<AtomicU64>,
    sweeper: Thread,
    /// Also of one that has left the queue, and is being freed.
    former_names: Mutex<Vec<Weak<str>>>,
}

impl Spares {
    /// Those that an earlier run left in `folder` are only freed.
    pub fn new(folder: &Path) -> io::Result<Self> {
        let stock = Arc::new(Stock { queue: Mutex::default(), bytes_max: u64::MAX.into() });
        let unknown = Arc::<str>::from("");
        for entry in descriptors::wait_for(|| fs::read_dir(folder))? {
            let path = entry?.path();
            stock.queue.lock().extend(is_spare(&path).then(|| Spare {
                path,
                former_name: unknown.clone(),
                bytes: 0,
                until: Instant::now(),
                total_bytes: Arc::default(),
            }));
        }
        let swept = Arc::downgrade(&stock);
        let sweeper =
            std::thread::Builder::new().name("spares".into()).spawn(move || sweep(&swept))?;
        let former_names = Mutex::new(vec![Arc::downgrade(&unknown)]);
        Ok(Self {
            stock,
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
        let (mut queue, until) = (self.stock.queue.lock(), Instant::now() + LIFE);
        let former_name = self.remember(path);
        queue.push_back(Spare { path: spare, former_name, bytes, until, total_bytes });
        Ok(())
    }

    /// Has the oldest freed, until the rest take at most `bytes_max`. It does nothing while another
    /// thread is at the spares, since that one may be waiting for the disk. Returns what
    /// they take until then.
    pub fn limit(&self, bytes_max: u64) -> u64 {
        self.stock.bytes_max.store(bytes_max, Relaxed);
        let (mut queue, mut bytes) = (self.stock.queue.try_lock(), 0);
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
        let mut queue = self.stock.queue.lock();
        let is_usable = |spare: &Spare| {
            // Only the log knows to cut old entries off the end of a file that is left open.
            Path::new(&*spare.former_name).extension() == path.extension()
                && (bytes / 2..=2 * bytes).contains(&spare.bytes)
                && open_alone(&spare.path).is_some()
        };
        // Of those that fit about equally well, the oldest.
        let misfit = |index: usize| queue[index].bytes.abs_diff(bytes) / (bytes / 16).max(1);
        let usable = (0..queue.len()).rev().filter(|&index| is_usable(&queue[index]));
        let best = usable.take(IN_CIRCULATION).min_by_key(|&index| (misfit(index), index));
        match best.and_then(|index| queue.remove(index)) {
            Some(spare) => fs::rename(&spare.path, path),
            None => Ok(()),
        }
    }
}

pub fn is_spare(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

fn sweep(stock: &Weak<Stock>) {
    while let Some(stock) = stock.upgrade() {
        let stale = stock.queue.lock().pop_front_if(|spare| spare.is_due());
        match stale {
            // One that cannot be freed now is tried again after the next start.
            Some(spare) => _ = stock.free(&spare),
            None => std::thread::park_timeout(SWEEP_INTERVAL),
        }
    }
}

impl Stock {
    fn free(&self, spare: &Spare) -> io::Result<()> {
        let alone = open_alone(&spare.path);
        fs::remove_file(&spare.path)?;
        let Some(file) = alone else { return Ok(()) };
        let mut length = file.metadata()?.len();
        while let Some(rest) = length.checked_sub(self.step_bytes(spare, length))
            && has_room(&file)?
        {
            length = rest / FREE_STEP_BYTES_MIN * FREE_STEP_BYTES_MIN;
            file.set_len(length)?;
            std::thread::sleep(FREE_PAUSE);
        }
        Ok(())
    }

    fn step_bytes(&self, spare: &Spare, length: u64) -> u64 {
        if spare.total_bytes.load(Relaxed) > self.bytes_max.load(Relaxed) {
            return FREE_STEP_BYTES_MAX;
        }
        let waiting: u64 =
            self.queue.lock().iter().filter(|it| it.is_due()).map(|it| it.bytes).sum();
        ((length + waiting) / FREE_STEP_DIVISOR).clamp(FREE_STEP_BYTES_MIN, FREE_STEP_BYTES_MAX)
    }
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
    fn a_surplus_is_taken_only_when_few_are_left_and_one_of_another_size_never() {
        let folder = tempfile::tempdir().unwrap();
        let (spares, path) = (Spares::new(folder.path()).unwrap(), folder.path().join("file"));
        for content in ["over", "far too long", "next", "then", "then", "then", "then", "last"] {
            fs::write(&path, content).unwrap();
            spares.give(&path, false).unwrap();
        }
        for content in [b"next", b"over", b"then"] {
            spares.take(&path, 4).unwrap();
            assert_eq!(fs::read(&path).unwrap(), content);
        }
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
