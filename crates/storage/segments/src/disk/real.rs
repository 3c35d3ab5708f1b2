//! [`RealDisk`] is a folder of the operating system's.
//!
//! Writes bypass the page cache where the file system allows it (see `journal/direct-io.md`).
//! Reads go through it, and so do writes that will soon be read back.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use descriptors::{Use, wait_for};
use rustix::fs::{Advice, FallocateFlags, Mode, OFlags};

use super::huge_page::HugePage;
use super::side_thread::SideThread;
use super::spares::{Spares, empty, is_spare};
use super::{Disk, File, Job, WriteBuffer, page_cache};
use crate::frame::Blocks;
use crate::{Account, Unreadable, without_salt};

const BLOCK_BYTES: usize = 4096;
/// A larger probe writes the same place again, and so takes no more space.
const PROBE_FILE_BYTES_MAX: usize = 512 << 10;

/// A larger write is a compaction's, or has had room made for it.
const BALLAST_WRITE_BYTES_MAX: usize = 128 << 10;

pub struct RealDisk {
    path: PathBuf,
    /// Holds the lock.
    folder: fs::File,
    /// `None` if the disk is read-only.
    spares: Option<Spares>,
    account: Account,
    /// `None` if the disk is read-only.
    jobs: Option<SideThread>,
    probe_file: OnceLock<RealFile>,
    caches_new_files: AtomicBool,
}

struct RealFile {
    cached: fs::File,
    direct: Option<fs::File>,
    account: Account,
}

impl RealDisk {
    /// Creates the folder if need be, and locks it against other processes.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        folders::create(path, folders::PRIVATE).map_err(|error| naming(path, error))?;
        let mut disk = Self::open_read_only(path)?;
        disk.folder.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                ErrorKind::ResourceBusy,
                format!("{} is in use: is this node already running?", path.display()),
            ),
            TryLockError::Error(error) => naming(path, error),
        })?;
        disk.spares = Some(Spares::new(path)?);
        disk.jobs = Some(SideThread::spawn()?);
        Ok(disk)
    }

    /// Takes no lock, and refuses every change.
    pub fn open_read_only(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let folder = wait_for(|| fs::File::open(path)).map_err(|error| naming(path, error))?;
        Ok(Self {
            path: path.into(),
            folder,
            spares: None,
            account: Account::default(),
            jobs: None,
            probe_file: OnceLock::new(),
            caches_new_files: false.into(),
        })
    }

    /// From now on it counts free inodes as the node of `account` does, and draws on those it holds.
    pub fn with_account(self, account: Account) -> Self {
        Self { account, ..self }
    }

    fn open_file_to_write(&self, name: &str, is_cached: bool) -> io::Result<Arc<dyn File>> {
        let path = self.path_to_change(name)?;
        let mut options = fs::OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let cached = open_shared(&path, &options).or_else(|error| {
            if error.kind() != ErrorKind::StorageFull {
                return Err(error);
            }
            let (ballast, space) = (self.account.ballast(), rustix::fs::fstatvfs(&self.folder)?);
            let has_inode = ballast.inodes.give(&path) || space.f_files == 0 || space.f_favail > 0;
            if has_inode { ballast.spend_on(|| open_shared(&path, &options)) } else { Err(error) }
        })?;
        let direct = if is_cached { None } else { open_direct(&path)? };
        let file = RealFile { cached, direct, account: self.account.clone() };
        let length = file.length()?;
        if length > 0 {
            file.sync()?;
            // After a failed sync, Linux goes on serving pages that never reached the device.
            // Nothing in a recycled file counts, so there it does not matter.
            if !is_cached {
                file.uncache(0, length as usize);
            }
        }
        Ok(Arc::new(file))
    }

    fn path_to_change(&self, name: &str) -> io::Result<PathBuf> {
        self.spares()?;
        Ok(self.path.join(name))
    }

    fn spares(&self) -> io::Result<&Spares> {
        Ok(self.spares.as_ref().ok_or(ErrorKind::ReadOnlyFilesystem)?)
    }
}

impl Disk for RealDisk {
    fn now(&self) -> Option<Instant> {
        Some(Instant::now())
    }

    fn block_bytes(&self) -> usize {
        BLOCK_BYTES
    }

    fn write_buffer(&self) -> io::Result<WriteBuffer> {
        Ok(Box::new(HugePage::new()?))
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.account.ballast().inodes.free_bytes(&rustix::fs::fstatvfs(&self.folder)?))
    }

    fn is_short_of_inodes(&self) -> bool {
        let inodes = &self.account.ballast().inodes;
        rustix::fs::fstatvfs(&self.folder).is_ok_and(|space| inodes.are_short(&space))
    }

    fn cached_files_max(&self) -> usize {
        descriptors::share(Use::CachedFiles)
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in wait_for(|| fs::read_dir(&self.path))? {
            let entry = entry?;
            if is_spare(&entry.path()) {
                continue;
            }
            let metadata = entry.metadata()?;
            if let (Ok(name), false) = (entry.file_name().into_string(), metadata.is_dir()) {
                files.push((name, metadata.len()));
            }
        }
        Ok(files)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        let cached = open_shared(&path, fs::OpenOptions::new().read(true))?;
        Ok(Arc::new(RealFile { cached, direct: None, account: self.account.clone() }))
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_file_to_write(name, false)
    }

    fn create(&self, name: &str, bytes: u64) -> io::Result<Arc<dyn File>> {
        self.spares()?.take(&self.path.join(name), bytes)?;
        self.open_file_to_write(name, self.caches_new_files.load(Relaxed))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.account
            .ballast()
            .spend_on(|| fs::rename(self.path_to_change(from)?, self.path.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.path_to_change(name)?;
        if !self.is_short_of_inodes() {
            return fs::remove_file(path);
        }
        // Whatever took the other inodes would take this one too, and so with its bytes.
        let (ballast, bytes) = (self.account.ballast(), path.metadata()?.blocks() * 512);
        let emptied = empty(&path, || self.sync_names())?;
        ballast.take_back(bytes);
        emptied.filter(|it| !ballast.inodes.take_back(it)).map_or(Ok(()), fs::remove_file)
    }

    fn retire(&self, name: &str) -> io::Result<()> {
        if self.is_short_of_inodes() {
            return self.remove(name);
        }
        self.spares()?.give(&self.path.join(name), self.caches_new_files.load(Relaxed))
    }

    fn expect_to_reread(&self, folder_bytes: Option<u64>) {
        self.caches_new_files.store(folder_bytes.is_some_and(page_cache::can_hold), Relaxed);
    }

    fn lingering(&self) -> Vec<Arc<str>> {
        self.spares.as_ref().map(Spares::former_names).unwrap_or_default()
    }

    fn limit_retired(&self, bytes_max: u64) -> u64 {
        self.spares.as_ref().map_or(0, |spares| spares.limit(bytes_max))
    }

    fn sync_names(&self) -> io::Result<()> {
        let _timer = meters::SYNC_SECONDS.start_timer();
        self.folder.sync_all()
    }

    fn probe(&self, bytes: usize) -> io::Result<()> {
        let file = match self.probe_file.get() {
            Some(file) => file,
            None => {
                let cached = tempfile::tempfile_in(self.path_to_change("")?)?;
                let direct = open_direct(format!("/proc/self/fd/{}", cached.as_raw_fd()).as_ref())?;
                // Not the node's account, whose ballast is kept for real writes.
                self.probe_file.get_or_init(|| RealFile {
                    cached,
                    direct,
                    account: Account::default(),
                })
            }
        };
        let writes = bytes.div_ceil(PROBE_FILE_BYTES_MAX).max(1);
        let length = (bytes / writes).max(1).next_multiple_of(BLOCK_BYTES);
        // Not zeros, which some disks skip.
        let blocks = Blocks::from_slice(BLOCK_BYTES, &vec![0xa5; length]);
        (0..writes).try_for_each(|_| file.write_at(0, &blocks))?;
        if file.length()? > length as u64 {
            file.shorten(length as u64)?;
        }
        file.sync()
    }

    fn start(&self, job: Job) {
        self.jobs.as_ref().expect("only a writer has jobs").start(job);
    }
}

/// For reading a file that is on no [`Disk`].
pub fn as_file(cached: fs::File) -> impl File {
    RealFile { cached, direct: None, account: Account::default() }
}

impl RealFile {
    /// By its descriptor, since it may have been renamed or deleted.
    fn direct_reader(&self) -> Option<fs::File> {
        let path = format!("/proc/self/fd/{}", self.cached.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        rustix::fs::open(path, flags, Mode::empty()).ok().map(fs::File::from)
    }

    fn write(&self, bytes: usize, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.account.ballast().count_write(bytes);
        let is_small = bytes <= BALLAST_WRITE_BYTES_MAX;
        if is_small { self.account.ballast().spend_on(write) } else { write() }
    }
}

impl File for RealFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let offset = offset + bytes.len() as u64;
            let rest = rustix::buffer::spare_capacity(&mut bytes);
            match rustix::io::pread(&self.cached, rest, offset) {
                Ok(0) => break,
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(Unreadable(error.into())),
            }
        }
        bytes.truncate(length);
        Ok(bytes)
    }

    fn read_into(&self, offset: u64, to: &mut [u8]) -> Result<usize, Unreadable> {
        Ok(self.cached.read_at(to, offset)?)
    }

    fn read_once(&self, offset: u64, blocks: &mut [u8]) -> Result<usize, Unreadable> {
        match self.direct_reader() {
            Some(direct) => Ok(direct.read_at(blocks, offset)?),
            None => super::read_and_uncache(self, offset, blocks),
        }
    }

    fn read_from_device(&self, offset: u64, length: usize) -> Result<Vec<u8>, Unreadable> {
        let Some(direct) = self.direct_reader() else {
            return super::read_uncached(self, offset, length);
        };
        let skipped = offset as usize % BLOCK_BYTES;
        let whole_bytes = (skipped + length).next_multiple_of(BLOCK_BYTES);
        // Not zeros, which the allocator makes by giving the pages back and faulting them in again.
        let mut bytes = vec![0xff; whole_bytes + BLOCK_BYTES];
        let start = bytes.as_ptr().align_offset(BLOCK_BYTES);
        let found = direct.read_at(&mut bytes[start..][..whole_bytes], offset - skipped as u64)?;
        bytes.truncate(start + found.clamp(skipped, skipped + length));
        bytes.drain(..start + skipped);
        Ok(bytes)
    }

    fn announce(&self, offset: u64, length: usize) {
        // A length of zero would mean all the rest.
        if length > 0 {
            advise(&self.cached, offset, length, Advice::WillNeed);
        }
    }

    fn uncache(&self, offset: u64, length: usize) {
        advise(&self.cached, offset, length, Advice::DontNeed);
    }

    fn write_at(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let _timer = meters::WRITE_SECONDS.start_timer();
        self.write(blocks.len(), || match &self.direct {
            None => self.cached.write_all_at(blocks, offset),
            Some(direct) if blocks.as_ptr().addr().is_multiple_of(BLOCK_BYTES) => {
                direct.write_all_at(blocks, offset)
            }
            Some(direct) => direct.write_all_at(&Blocks::from_slice(BLOCK_BYTES, blocks), offset),
        })
    }

    fn write_cached(&self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        let _timer = meters::WRITE_SECONDS.start_timer();
        self.write(blocks.len(), || self.cached.write_all_at(blocks, offset))
    }

    fn write_gathered(&self, offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let _timer = meters::WRITE_SECONDS.start_timer();
        let bytes = pieces.iter().map(|it| it.len()).sum();
        self.write(bytes, || {
            let mut slices = Vec::from_iter(pieces.iter().map(|it| IoSlice::new(it)));
            let (mut rest, mut written) = (&mut slices[..], 0);
            while written < bytes {
                let write = || rustix::io::pwritev(&self.cached, rest, offset + written as u64);
                let count = rustix::io::retry_on_intr(write)?;
                IoSlice::advance_slices(&mut rest, count);
                written += count;
            }
            Ok(())
        })
    }

    fn is_cached(&self) -> bool {
        self.direct.is_none()
    }

    fn write_back(&self, place: Range<u64>) -> io::Result<()> {
        let _timer = meters::WRITE_SECONDS.start_timer();
        page_cache::write_back(&self.cached, place)
    }

    fn extend(&self, place: Range<u64>) -> io::Result<()> {
        let (_timer, length) = (meters::WRITE_SECONDS.start_timer(), place.end - place.start);
        Ok(rustix::fs::fallocate(&self.cached, FallocateFlags::empty(), place.start, length)?)
    }

    fn shorten(&self, length: u64) -> io::Result<()> {
        self.cached.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        let _timer = meters::SYNC_SECONDS.start_timer();
        self.cached.sync_data()
    }
}

/// The lock keeps the file from being recycled for as long as it is open.
fn open_shared(path: &Path, options: &fs::OpenOptions) -> io::Result<fs::File> {
    let open = || {
        let file = wait_for(|| options.open(path))?;
        file.lock_shared()?;
        // The kernel takes two neighbouring rows for the start of a scan, and reads megabytes.
        advise(&file, 0, 0, Advice::Random);
        // It may have been retired, and reused, between the opening and the lock.
        let is_same = fs::metadata(path)?.ino() == file.metadata()?.ino();
        if is_same { Ok(file) } else { Err(ErrorKind::NotFound.into()) }
    };
    open().map_err(|error| naming(path, error))
}

/// Only advice: a file system without a cache may refuse it.
fn advise(file: &fs::File, offset: u64, length: usize, advice: Advice) {
    _ = rustix::fs::fadvise(file, offset, NonZeroU64::new(length as u64), advice);
}

/// `None` where the file system has no direct I/O.
fn open_direct(path: &Path) -> io::Result<Option<fs::File>> {
    let flags = OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC;
    match wait_for(|| Ok(rustix::fs::open(path, flags, Mode::empty())?)) {
        Ok(file) => Ok(Some(file.into())),
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(None),
        Err(error) => Err(naming(path, error)),
    }
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", without_salt(&path.to_string_lossy())))
}
