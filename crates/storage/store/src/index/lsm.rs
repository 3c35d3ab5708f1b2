//! The real index: two merge trees, a young one on top of an old one.
//!
//! Checkpoints go into the young tree. Cleaning rewrites every live row, so once the trim point
//! passes the slot where the young tree began, the old one holds nothing of use. It is deleted
//! whole, the young one grows old, and a new one begins. With nothing beneath it and nobody
//! adding to it, the old tree can be merged into one run at leisure. That is how a deleted key
//! leaves the index within one pass, and no checkpoint ever waits for so long a merge.

use std::fs::{self, File};
use std::mem;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use super::headroom::Headroom;
use super::tables::{Label, Run, Tables, read_label};
use super::tree::{self, Tree};
use super::{Checkpoint, Index, Mark, Memtable};
use crate::{Cache, Error, Keyring, Options, Result};

/// Every lookup visits every run, so past this backlog, checkpoints wait for merges.
const BACKLOG_MAX: usize = 24;

/// While merges have no room they wait only past this many runs, since it takes checkpoints to finish
/// the pass that frees the old tree.
const UNMERGED_RUNS_LIMIT: usize = 240;

/// Room for a checkpoint without rows, and for a new tree.
const TABLE_BYTES_MIN: u64 = 64 << 10;

pub struct LsmIndex {
    saver: Mutex<Option<Worker<(Memtable, Mark, Bytes)>>>,
    common: Arc<Common>,
}

/// What the index's threads share.
struct Common {
    path: PathBuf,
    keyring: Keyring,
    cache: Cache,
    headroom: Headroom,
    next_number: AtomicU64,
    purged_below: AtomicU64,
    /// Young first.
    trees: Mutex<Vec<Tree>>,
    /// An error stays until the index is loaded or created again.
    latest: Mutex<Result<Arc<Tables>>>,
    /// Whoever lets go of a merged table last pays for freeing its file, and that would often be
    /// the executor or the applier.
    freer: Mutex<Option<Worker<Vec<Run>>>>,
}

/// The state of the thread that saves checkpoints.
struct Saver {
    common: Arc<Common>,
    label: Label,
    /// Kept until the next save, so that it is this thread that spends time freeing them.
    last_memtable: Memtable,
    young: Tended,
    old: Option<Tended>,
}

/// A tree, and the thread that merges it.
struct Tended {
    tree: Tree,
    merger: Worker<Merge>,
}

enum Merge {
    WhatIsDue,
    All,
}

/// A thread that takes jobs in order. Dropping it waits for the present job only.
struct Worker<J> {
    running: Option<(Sender<J>, JoinHandle<()>)>,
    stop: Arc<AtomicBool>,
}

impl LsmIndex {
    pub fn new(path: PathBuf, options: &Options) -> Result<Self> {
        folders::create(&path, folders::PRIVATE)?;
        let common = Common {
            headroom: Headroom::new(&path, options),
            path,
            keyring: options.keyring.clone(),
            cache: options.cache.clone(),
            next_number: AtomicU64::new(0),
            purged_below: AtomicU64::new(0),
            trees: Mutex::default(),
            latest: Mutex::new(Err(Error::Replaced)),
            freer: Mutex::default(),
        };
        let next_number = common.numbers()?.last().map_or(0, |last| last + 1);
        common.next_number.store(next_number, Ordering::Relaxed);
        Ok(Self { saver: Mutex::default(), common: Arc::new(common) })
    }

    fn start(&self, young: Tree, old: Option<Tree>) -> Result<Arc<dyn Checkpoint>> {
        let common = self.common.clone();
        let trees: Vec<Tree> = [young.clone()].into_iter().chain(old.clone()).collect();
        let tables = common.tables(&trees)?;
        common.remove_all_but(&trees)?;
        let purged_below = if old.is_none() { tables.label.young_since.0 } else { 0 };
        common.purged_below.store(purged_below, Ordering::Relaxed);
        *common.trees.lock() = trees;
        *common.latest.lock() = Ok(tables.clone());

        let mut saver = Saver {
            label: tables.label.clone(),
            last_memtable: Memtable::default(),
            young: Tended::new(&common, young, Merge::WhatIsDue)?,
            old: old.map(|old| Tended::new(&common, old, Merge::All)).transpose()?,
            common: common.clone(),
        };
        *common.freer.lock() = Some(Worker::spawn("index-free", common.clone(), |_, _| Ok(()))?);
        let worker = Worker::spawn("index-save", common, move |job, stop| {
            let (memtable, mark, derived): (_, _, Bytes) = job;
            saver.save(memtable, mark, &derived, stop)
        })?;
        *self.saver.lock() = Some(worker);
        Ok(tables)
    }

    fn stop(&self) {
        self.saver.lock().take();
        self.common.freer.lock().take();
        self.common.trees.lock().clear();
        *self.common.latest.lock() = Err(Error::Replaced);
    }
}

impl Drop for LsmIndex {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Index for LsmIndex {
    fn load(&self) -> Result<Option<Arc<dyn Checkpoint>>> {
        self.stop();
        let numbers = self.common.numbers()?;
        // A tree without a label is one whose birth a crash cut short.
        for &number in numbers.iter().rev() {
            let young = self.common.open(number)?;
            let Some(label) = read_label(&young.runs())? else { continue };
            // A tree forgets its deletes only under a younger one. What lay beneath it would show.
            if !young.remembers_deletes()? {
                return Err(Error::damaged("the younger half of the index is missing"));
            }
            let old = label.old_tree.map(|(old, _)| self.common.open(old)).transpose()?;
            if let Some((old, (_, id))) = old.as_ref().zip(label.old_tree)
                && read_label(&old.runs())?.map(|old| (old.id, old.mark.chain.end()))
                    != Some((id, label.young_since))
            {
                return Err(Error::damaged("the older half of the index is missing"));
            }
            return self.start(young, old).map(Some);
        }
        Ok(None)
    }

    fn erase(&self) -> Result<()> {
        self.stop();
        self.common.remove_all_but(&[])
    }

    fn create(&self, mark: Mark) -> Result<Arc<dyn Checkpoint>> {
        let label =
            Label { young_since: mark.chain.end(), id: rand::random(), old_tree: None, mark };
        self.start(self.common.plant(&label, &[])?, None)
    }

    fn save(&self, memtable: Memtable, mark: Mark, derived: Bytes) {
        self.saver.lock().as_ref().expect("the index is open").send((memtable, mark, derived));
    }

    fn latest(&self) -> Result<Arc<dyn Checkpoint>> {
        self.common.latest.lock().clone().map(|tables| tables as _)
    }

    fn purged_below(&self) -> paxos::Slot {
        paxos::Slot(self.common.purged_below.load(Ordering::Relaxed))
    }
}

impl Saver {
    fn save(
        &mut self,
        memtable: Memtable,
        mark: Mark,
        derived: &[u8],
        stop: &AtomicBool,
    ) -> Result<()> {
        while self.must_wait_for_merges() && !stop.load(Ordering::Relaxed) {
            self.common.latest.lock().clone()?;
            thread::sleep(Duration::from_millis(10));
        }
        // A table lists its blocks by their keys, so it holds a long key twice.
        let bytes = 2 * (memtable.bytes() + derived.len() as u64) + TABLE_BYTES_MIN;
        if !self.common.headroom.wait_for(|| bytes, stop) {
            return Ok(());
        }
        self.label.mark = mark;
        let beneath = self.old.as_ref().map(|old| old.tree.runs());
        self.young.tree.add(&memtable, &self.label, derived, &beneath.unwrap_or_default())?;
        self.last_memtable = memtable;
        if self.label.mark.chain.start() > self.label.young_since {
            return self.grow_old(derived);
        }
        self.young.merger.send(Merge::WhatIsDue);
        self.common.publish()
    }

    fn must_wait_for_merges(&self) -> bool {
        let (tree, headroom) = (&self.young.tree, &self.common.headroom);
        let can_merge = || headroom.free_bytes() >= headroom.to_merge_some(tree.bytes_on_disk());
        tree.unmerged_runs() >= UNMERGED_RUNS_LIMIT || tree.backlog() >= BACKLOG_MAX && can_merge()
    }

    fn grow_old(&mut self, derived: &[u8]) -> Result<()> {
        self.label.young_since = self.label.mark.chain.end();
        self.label.old_tree = Some((self.young.tree.number, self.label.id));
        self.label.id = rand::random();
        let tree = self.common.plant(&self.label, derived)?;
        let trees = vec![tree.clone(), self.young.tree.clone()];
        *self.common.trees.lock() = trees.clone();
        self.common.publish()?;

        let young = Tended::new(&self.common, tree, Merge::WhatIsDue)?;
        let old = self.old.insert(mem::replace(&mut self.young, young));
        // Only with nothing beneath it may a tree forget its deletes.
        self.common.remove_all_but(&trees)?;
        old.merger.send(Merge::All);
        Ok(())
    }
}

impl Tended {
    fn new(common: &Arc<Common>, tree: Tree, first: Merge) -> Result<Self> {
        let (publisher, merged) = (common.clone(), tree.clone());
        let headroom = common.headroom.clone();
        let merger = Worker::spawn("index-merge", common.clone(), move |merge, stop| {
            // In turns, so that neither waits for the other to end.
            let is_young = matches!(merge, Merge::WhatIsDue);
            let step = || Ok(merged.convert_some()? | (is_young && merged.merge_some()?));
            let needed_bytes = || headroom.to_merge_some(merged.bytes_on_disk());
            while headroom.merge(needed_bytes, stop, step)? == Some(true) {
                publisher.publish()?;
            }
            if is_young {
                return Ok(());
            }
            let needed_bytes = || headroom.to_merge_all(merged.bytes_on_disk());
            let done = headroom.merge(needed_bytes, stop, || merged.merge_all())?;
            done.map_or(Ok(()), |()| {
                let end = read_label(&merged.runs())?.map_or(0, |it| it.mark.chain.end().0);
                publisher.purged_below.fetch_max(end, Ordering::Relaxed);
                publisher.publish()
            })
        })?;
        merger.send(first);
        Ok(Self { tree, merger })
    }
}

impl Common {
    /// The trees that have a folder, oldest first.
    fn numbers(&self) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn open(&self, number: u64) -> Result<Tree> {
        Tree::open(
            &self.path,
            number,
            self.keyring.clone(),
            self.cache.clone(),
            self.headroom.clone(),
        )
    }

    /// Makes a tree without rows.
    fn plant(&self, label: &Label, derived: &[u8]) -> Result<Tree> {
        let tree = self.open(self.next_number.fetch_add(1, Ordering::Relaxed))?;
        if !tree.runs().is_empty() {
            return Err(Error::damaged("a tree has been copied into the index"));
        }
        tree.add(&Memtable::default(), label, derived, &[])?;
        File::open(&self.path)?.sync_all()?;
        Ok(tree)
    }

    fn remove_all_but(&self, trees: &[Tree]) -> Result<()> {
        for number in self.numbers()? {
            if trees.iter().all(|tree| tree.number != number) {
                fs::remove_dir_all(tree::path(&self.path, number))?;
            }
        }
        Ok(File::open(&self.path)?.sync_all()?)
    }

    fn tables(self: &Arc<Self>, trees: &[Tree]) -> Result<Arc<Tables>> {
        let common = Arc::downgrade(self);
        let free = move |runs| {
            if let Some(common) = common.upgrade()
                && let Some(freer) = &*common.freer.lock()
            {
                freer.send(runs);
            }
        };
        Tables::new(&Vec::from_iter(trees.iter().map(Tree::runs)), free).map(Arc::new)
    }

    fn publish(self: &Arc<Self>) -> Result<()> {
        // Held throughout, so that an older view cannot overtake a newer one.
        let trees = self.trees.lock();
        let tables = self.tables(&trees)?;
        let _replaced = self.latest.lock().as_mut().map(|latest| mem::replace(latest, tables)).ok();
        Ok(())
    }
}

impl<J: Send + 'static> Worker<J> {
    fn spawn(
        name: &str,
        common: Arc<Common>,
        mut run: impl FnMut(J, &AtomicBool) -> Result<()> + Send + 'static,
    ) -> Result<Self> {
        let (sender, jobs) = mpsc::channel();
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = resources::threads::spawn(name, move || {
            let mut jobs = jobs.iter().take_while(|_| !stopped.load(Ordering::Relaxed));
            if let Err(error) = jobs.try_for_each(|job| run(job, &stopped)) {
                *common.latest.lock() = Err(error);
            }
        })?;
        Ok(Self { running: Some((sender, thread)), stop })
    }

    fn send(&self, job: J) {
        // A thread that has ended has left its error in `latest`.
        let _ = self.running.as_ref().map(|(sender, _)| sender.send(job));
    }
}

impl<J> Drop for Worker<J> {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        if let Some((sender, thread)) = self.running.take() {
            drop(sender);
            thread.join().expect("the index's threads do not panic");
        }
    }
}
