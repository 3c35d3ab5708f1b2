//! A node whose shard has moved away is about to be stopped, so no file may wait to be recycled.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use acceptor::Storage;
use paxos::Slot;
use segments::{Disk, File, MemoryDisk};

use crate::history::History;
use crate::node::{OPTIONS, SEAT};

/// Counts the files that would linger.
struct Recycler {
    disk: MemoryDisk,
    spares: AtomicU64,
}

/// UJ4
#[test]
fn no_file_lingers_after_a_retirement_whatever_the_trim_point() {
    for trim in [0, 20] {
        let disk = Arc::new(Recycler { disk: MemoryDisk::new(), spares: 0.into() });
        let mut history = History::new(OPTIONS);
        history.node.storage = Storage::open(disk.clone(), SEAT, OPTIONS).unwrap().0;
        history.deal(30);
        history.send(30).unwrap();
        (history.leader.committed, history.leader.trim) = (Slot(30), Slot(trim));
        history.deal(1);
        history.send(31).unwrap();
        assert_eq!(history.held().len(), 93);
        history.retire().unwrap();
        assert_eq!((history.held().len(), disk.spares.load(Relaxed)), (0, 0), "trimmed to {trim}");
    }
}

impl Disk for Recycler {
    fn retire(&self, name: &str) -> io::Result<()> {
        self.spares.fetch_add(1, Relaxed);
        self.disk.remove(name)
    }

    fn limit_retired(&self, bytes_max: u64) -> u64 {
        self.spares.fetch_min(bytes_max, Relaxed).min(bytes_max)
    }

    fn block_bytes(&self) -> usize {
        self.disk.block_bytes()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    fn open_to_write(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open_to_write(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_names()
    }
}
