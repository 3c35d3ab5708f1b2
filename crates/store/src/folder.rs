//! A [`Folder`] is where a store lives. It opens the store, or starts it over.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use paxos::{Chain, Slot};
use segments::{Disk, Log, RealDisk};

use crate::applier::apply;
use crate::batch::Totals;
use crate::entries::Entries;
use crate::flusher::Lease;
use crate::index::{Changes, Checkpoint, Index, LsmIndex, Mark};
use crate::reader::Shared;
use crate::snapshot::State;
use crate::{Applier, Error, Flusher, Options, Reader, Result};

const REPLAY_STEP_BYTES: usize = 4 << 20;

/// Each opening replaces the one before: its applier and flusher fail from then on, and its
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
    lease: Lease,
}

impl Folder {
    /// Creates the folder if need be, and keeps other processes out of it.
    pub fn lock(path: &Path, options: Options) -> Result<Self> {
        let disk = RealDisk::open(path.join("log")).map_err(|error| match error.kind() {
            io::ErrorKind::ResourceBusy => Error::Locked,
            _ => error.into(),
        })?;
        let index = LsmIndex::new(path.join("index"), options.index_cache_bytes)?;
        Ok(Self::new(Arc::new(disk), Arc::new(index), options))
    }

    pub fn new(disk: Arc<dyn Disk>, index: Arc<dyn Index>, options: Options) -> Self {
        Self { index, disk, options, opened: Arc::default() }
    }

    /// Loads the last checkpoint and replays the entries after it. A new store begins at slot 0.
    /// After [`Error::Damaged`], start over.
    pub fn open(&self) -> Result<(Applier, Flusher, Reader)> {
        let mut opened = self.opened.lock();
        close(&mut opened);
        let checkpoint = self.index.load()?;
        if let Some(&Mark { cluster, shard, .. }) = checkpoint.as_ref().map(|saved| saved.mark())
            && (cluster, shard) != (self.options.cluster, self.options.shard)
        {
            return Err(Error::Foreign { cluster, shard });
        }
        let log = self.open_log()?;
        let (log, checkpoint) = match checkpoint {
            Some(checkpoint) => (log, checkpoint),
            None if log.span().is_empty() => {
                drop(log);
                self.create(Slot(0))?
            }
            None => return Err(Error::damaged("the index is missing")),
        };
        self.resume(log, checkpoint, &mut opened)
    }

    /// Erases the store, and opens an empty one whose first entry will be `start`. That must be
    /// a committed trim point, and the map is whole once the batch that set it has been applied.
    pub fn start_over(&self, start: Slot) -> Result<(Applier, Flusher, Reader)> {
        let mut opened = self.opened.lock();
        close(&mut opened);
        let (log, checkpoint) = self.create(start)?;
        self.resume(log, checkpoint, &mut opened)
    }

    /// The index goes first and comes back last: without it, nothing here passes for a store.
    fn create(&self, start: Slot) -> Result<(Log, Arc<dyn Checkpoint>)> {
        self.index.erase()?;
        for (name, _) in self.disk.list()? {
            self.disk.remove(&name)?;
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

    fn open_log(&self) -> Result<Log> {
        let options = segments::Options { segment_bytes: self.options.segment_bytes };
        Ok(Log::open(self.disk.clone(), options)?)
    }

    fn resume(
        &self,
        log: Log,
        checkpoint: Arc<dyn Checkpoint>,
        opened: &mut Option<Opened>,
    ) -> Result<(Applier, Flusher, Reader)> {
        let entries = Entries::new(log.reader());
        let state = replay(checkpoint, &log, &entries)?;
        let shared = Arc::new(Shared::new(self.options.clone(), entries, state));
        let lease = Arc::new(Mutex::new(Some(log)));
        *opened = Some(Opened { shared: shared.clone(), lease: lease.clone() });
        let flusher = Flusher::new(shared.clone(), lease, self.disk.clone(), self.index.clone());
        Ok((Applier { shared: shared.clone() }, flusher, Reader { shared }))
    }
}

/// Waits for the flusher, if it is at work.
fn close(opened: &mut Option<Opened>) {
    if let Some(Opened { shared, lease }) = opened.take() {
        shared.fail(&Error::Replaced);
        lease.lock().take();
    }
}

fn replay(checkpoint: Arc<dyn Checkpoint>, log: &Log, entries: &Entries) -> Result<State> {
    let (start, end) = (Slot(log.span().start), Slot(log.span().end));
    let mark = checkpoint.mark().clone();
    if !mark.chain.is_well_formed() || !mark.totals.are_plausible(mark.chain.start()) {
        return Err(Error::damaged("the index's mark makes no sense"));
    }
    let saved = mark.chain.end();
    if saved < start || saved > end {
        return Err(Error::damaged(format!(
            "the index ends at slot {saved}, outside the log's {start} to {end}"
        )));
    }

    let (recent, saving) = (Changes::default(), Changes::default());
    let mut state = State { recent, saving, checkpoint, mark, replay_cost: 0, pin: Arc::default() };
    while state.mark.chain.end() < end {
        for entry in entries.run(state.mark.chain.end()..end, REPLAY_STEP_BYTES)? {
            apply(&mut state, &entry)?;
        }
    }
    let trim = state.mark.chain.start();
    if trim < start || log.damage_at_open().iter().any(|damaged| damaged.end > trim.0) {
        return Err(Error::damaged("a part of the log is missing or unreadable"));
    }
    if saved > trim {
        let last = Slot(saved.0 - 1);
        let tag = entries.run(last..saved, 0)?[0].tag;
        if tag.cluster != state.mark.cluster || Some(tag.dealing) != state.mark.chain.dealing(last)
        {
            return Err(Error::damaged("the index was made from another log"));
        }
    }
    Ok(State { pin: Arc::new(trim), ..state })
}
