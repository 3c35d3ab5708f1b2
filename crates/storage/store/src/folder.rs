//! A [`Folder`] is where a store lives. It opens the store, or starts it over.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use paxos::{Chain, Slot};
use segments::{Disk, Log, RealDisk};

use crate::commit_file::CommitFile;
use crate::entries::Entries;
use crate::flusher::{SharedWriters, Writers};
use crate::index::{Checkpoint, Index, LsmIndex, Mark};
use crate::reader::Shared;
use crate::replay::{Replayed, replay, tag_at};
use crate::totals::Totals;
use crate::value_files::{self, ValueFiles};
use crate::{Appender, Applier, Error, Flusher, Maintainer, Options, Reader, Result};

/// An open store. Each part may work on a thread of its own.
pub struct Store {
    pub appender: Appender,
    pub applier: Applier,
    pub flusher: Flusher,
    pub maintainer: Maintainer,
    pub reader: Reader,
}

/// Each opening replaces the one before: its applier, flusher and maintainer fail from then on, and its
/// snapshots either answer as they did or fail.
#[derive(Clone)]
pub struct Folder {
    // Dropped before `disk`, whose lock must outlast the index's threads.
    index: Arc<dyn Index>,
    disk: Arc<dyn Disk>,
    options: Options,
    opened: Arc<Mutex<Option<Opened>>>,
}

struct Opened {
    shared: Arc<Shared>,
    writers: SharedWriters,
}

impl Folder {
    /// The subfolder with the log and the values.
    pub const LOG: &str = "log";

    /// Creates the folder if need be, and keeps other processes out of it.
    pub fn lock(path: &Path, options: Options) -> Result<Self> {
        let disk = RealDisk::open(path.join(Self::LOG)).map_err(|error| match error.kind() {
            io::ErrorKind::ResourceBusy => Error::Locked,
            _ => error.into(),
        })?;
        let disk = disk.with_account(options.account.clone());
        let index = LsmIndex::new(path.join("index"), &options)?;
        Ok(Self::new(Arc::new(disk), Arc::new(index), options))
    }

    /// Whether there is a store at `path` whose log opens only with its keyring. It changes nothing.
    pub fn is_encrypted(path: &Path) -> io::Result<bool> {
        let files = folders::entries(&path.join(Self::LOG))?;
        Ok(files.iter().any(|file| segments::is_encrypted(&file.file_name().to_string_lossy())))
    }

    pub fn new(disk: Arc<dyn Disk>, index: Arc<dyn Index>, options: Options) -> Self {
        Self { index, disk, options, opened: Arc::default() }
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// Loads the last checkpoint and replays the committed entries after it. A new store begins
    /// at slot 0. After [`Error::Damaged`], start over.
    pub fn open(&self) -> Result<Store> {
        let mut opened = self.opened.lock();
        close(&mut opened);
        self.check_format()?;
        let checkpoint = self.index.load()?;
        if let Some(&Mark { cluster, shard, .. }) = checkpoint.as_ref().map(|saved| saved.mark())
            && (cluster, shard) != (self.options.cluster, self.options.shard)
        {
            return Err(if self.is_log_own() {
                Error::damaged(format!("the index is that of shard {shard} of cluster {cluster}"))
            } else {
                Error::Foreign { cluster, shard }
            });
        }
        let (log, is_index_new) = (self.open_log()?, checkpoint.is_none());
        let (log, checkpoint) = match checkpoint {
            Some(checkpoint) => (log, checkpoint),
            None if log.span().is_empty() => {
                drop(log);
                self.create(Slot(0))?
            }
            None => return Err(Error::damaged("the index is missing")),
        };
        self.resume(log, checkpoint, is_index_new, &mut opened)
    }

    /// Erases the log and the map, and opens a store whose first entry will be `start`. That must be
    /// a committed trim point, and the map has all rows once the batch that set it has been applied.
    /// The values of committed slots are kept, so only those that it has missed must be fetched.
    pub fn start_over(&self, start: Slot) -> Result<Store> {
        let mut opened = self.opened.lock();
        close(&mut opened);
        self.check_format()?;
        // Values that are kept must be read, and a device that serves nothing may come back.
        segments::check_readable(&*self.disk).map_err(segments::Error::from)?;
        let (log, checkpoint) = self.create(start)?;
        self.resume(log, checkpoint, true, &mut opened)
    }

    /// Another release's files must not be taken for damage, which would have them erased.
    fn check_format(&self) -> Result<()> {
        for (name, _) in self.disk.list()? {
            segments::check_name(&name).and(values::check_name(&name))?;
        }
        Ok(())
    }

    /// The index goes first and comes back last: without it, nothing here passes for a store.
    fn create(&self, start: Slot) -> Result<(Log, Arc<dyn Checkpoint>)> {
        self.index.erase()?;
        ValueFiles::open(self.disk.clone(), &self.options)?.keep_only_committed(start)?;
        for (name, _) in self.disk.list()? {
            if !value_files::is_own(&name) {
                self.disk.remove(&name)?;
            }
        }
        self.disk.sync_names()?;
        let mut log = self.open_log()?;
        log.trim(start.0)?;
        log.sync()?;
        let checkpoint = self.index.create(Mark {
            cluster: self.options.cluster,
            shard: self.options.shard,
            chain: Chain::empty_at(start),
            totals: Totals::default(),
        })?;
        Ok((log, checkpoint))
    }

    /// Whether the log's last entry can be read, and is of this shard. It changes nothing.
    fn is_log_own(&self) -> bool {
        let own = (self.options.cluster, self.options.shard);
        let last =
            segments::Reader::open_with(self.disk.clone(), Some(self.options.keyring.clone()))
                .ok()
                .and_then(|log| tag_at(&log, Slot(log.span().next_back()?)).ok());
        last.is_some_and(|tag| (tag.cluster, tag.shard) == own)
    }

    fn open_log(&self) -> Result<Log> {
        let options = segments::Options { segment_bytes: self.options.segment_bytes };
        Ok(Log::open_with(self.disk.clone(), options, Some(self.options.keyring.clone()))?)
    }

    fn resume(
        &self,
        log: Log,
        checkpoint: Arc<dyn Checkpoint>,
        is_index_new: bool,
        opened: &mut Option<Opened>,
    ) -> Result<Store> {
        let commit_file = CommitFile::find(&*self.disk)?;
        let values = ValueFiles::open(self.disk.clone(), &self.options)?;
        let Replayed { state, uncommitted } =
            replay(checkpoint, &log, &values, commit_file, &self.options)?;
        let appender = values.files.appender();
        let entries = Entries::new(log.reader(), values, state.mark.chain.end(), uncommitted);
        let shared = Arc::new(Shared::new(
            self.options.clone(),
            self.disk.clone(),
            entries,
            state,
            is_index_new,
        ));
        let writers = Arc::new(Mutex::new(Some(Writers { log, values: appender })));
        *opened = Some(Opened { shared: shared.clone(), writers: writers.clone() });
        let (disk, index) = (self.disk.clone(), self.index.clone());
        let store = Store {
            appender: Appender { shared: shared.clone() },
            applier: Applier { shared: shared.clone() },
            flusher: Flusher {
                shared: shared.clone(),
                writers: writers.clone(),
                disk: disk.clone(),
            },
            maintainer: Maintainer::new(shared.clone(), writers, disk, index, commit_file)?,
            reader: Reader { shared },
        };
        store.maintainer.measure_space()?;
        Ok(store)
    }
}

/// A shard that has gone claims nothing, even if its last write is still under way.
impl Drop for Opened {
    fn drop(&mut self) {
        self.shared.claim.lock().take();
        self.shared.options.account.post(self.shared.options.shard.0, Default::default());
    }
}

impl Store {
    /// Does the flusher's and the maintainer's work on this thread, until there is none.
    pub fn settle(&mut self) -> Result<()> {
        while self.flusher.has_work() || self.maintainer.has_work() {
            if !self.maintainer.can_free_space() {
                self.flusher.work()?;
            }
            self.maintainer.work()?;
        }
        self.reader.shared.check()
    }
}

/// Waits for the flusher and the maintainer, if they are at work.
fn close(opened: &mut Option<Opened>) {
    if let Some(Opened { shared, writers }) = &opened.take() {
        shared.fail(&Error::Replaced);
        shared.demand.close();
        shared.entries.values.files.stop_moves();
        let _idle = shared.maintenance.write();
        writers.lock().take();
    }
}
