//! [`Spares`] are removed files, blanked and kept for a moment to become new ones.
//!
//! Freeing a file's blocks can cost the device as much as writing them did, and stalls every
//! write queued behind it (see `journal/recycling-segments.md`). A log that trims as fast as it
//! grows need free none: blanking only marks the blocks as unwritten, and their bytes are gone
//! from the file all the same.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const EXTENSION: &str = "spare";

/// Longer than the pauses between a busy log's trims. A log that shrinks gives its space back.
const SHELF_LIFE: Duration = Duration::from_secs(10);

/// No spare is kept unless the disk has room for this many more like it.
const ROOM_FACTOR: u64 = 32;

/// A file that nobody wants is freed in steps that hold the device for about a millisecond.
const FREE_STEP_BYTES: u64 = 4 << 20;
const FREE_PAUSE: Duration = Duration::from_millis(4);

/// Oldest first, each with the time it was blanked.
type Shelf = Arc<Mutex<VecDeque<(PathBuf, Instant)>>>;

pub struct Spares {
    removed: mpsc::SyncSender<PathBuf>,
    shelf: Shelf,
}

impl Spares {
    pub fn new(folder: &Path) -> io::Result<Self> {
        // Nothing says whether an earlier run had blanked these.
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if is_spare(&path) {
                fs::remove_file(path)?;
            }
        }
        let (removed, to_blank) = mpsc::sync_channel(64);
        let shelf = Shelf::default();
        let (tended, folder) = (shelf.clone(), File::open(folder)?);
        std::thread::Builder::new()
            .name("recycler".into())
            .spawn(move || tend(&tended, &to_blank, &folder))?;
        Ok(Self { removed, shelf })
    }

    /// Removes the file's name at once, and leaves the slow part to another thread.
    pub fn give(&self, path: &Path) -> io::Result<()> {
        let spare = path.with_file_name(format!("{}.{EXTENSION}", fs::metadata(path)?.ino()));
        fs::rename(path, &spare)?;
        self.removed.send(spare).expect("the recycler outlives the disk");
        Ok(())
    }

    /// Puts a file of zeros at `path`, if there is one to spare.
    pub fn take(&self, path: &Path) {
        let spare = self.shelf.lock().pop_front();
        // If someone has deleted it, the caller makes a new file.
        _ = spare.map(|(spare, _)| fs::rename(spare, path));
    }
}

pub fn is_spare(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == EXTENSION)
}

/// Errors only cost a spare. One left behind is deleted on the next opening.
fn tend(shelf: &Shelf, removed: &mpsc::Receiver<PathBuf>, folder: &File) {
    loop {
        let stale = shelf.lock().pop_front_if(|(_, since)| since.elapsed() > SHELF_LIFE);
        let patience = if stale.is_some() { Duration::ZERO } else { SHELF_LIFE / 10 };
        if let Some((path, _)) = stale {
            _ = free(&path, folder);
        }
        match removed.recv_timeout(patience) {
            Ok(path) if blank(&path, folder).is_ok() => {
                shelf.lock().push_back((path, Instant::now()))
            }
            Ok(path) => _ = free(&path, folder),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn blank(path: &Path, folder: &File) -> io::Result<()> {
    let file = claim(path, folder)?;
    let length = file.metadata()?.len();
    if !has_room(&file, length)? {
        return Err(io::ErrorKind::StorageFull.into());
    }
    fallocate(&file, FallocateFlags::ZERO_RANGE, 0, length)?;
    // Old entries must not reappear under a new name after a power loss.
    file.sync_all()
}

fn free(path: &Path, folder: &File) -> io::Result<()> {
    let claimed = claim(path, folder);
    fs::remove_file(path)?;
    let file = claimed?;
    let mut length = file.metadata()?.len();
    while length > FREE_STEP_BYTES && has_room(&file, length)? {
        length -= FREE_STEP_BYTES;
        file.set_len(length)?;
        std::thread::sleep(FREE_PAUSE);
    }
    Ok(())
}

/// Opens a removed file for changing, unless anyone could still see its bytes: a reader, who holds
/// a shared lock; a backup that links to it; or its old name, if a power loss brought that back.
fn claim(path: &Path, folder: &File) -> io::Result<File> {
    let file = File::options().write(true).open(path)?;
    file.try_lock()?;
    if file.metadata()?.nlink() > 1 {
        return Err(io::ErrorKind::ResourceBusy.into());
    }
    folder.sync_all()?;
    Ok(file)
}

fn has_room(file: &File, length: u64) -> io::Result<bool> {
    let space = fstatvfs(file)?;
    Ok(space.f_bavail.saturating_mul(space.f_frsize) / ROOM_FACTOR > length)
}
