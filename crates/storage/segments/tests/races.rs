//! The writer acts at the worst moment: after a reader has chosen a file, before it opens it.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use segments::{Disk, Error, File, Log, MemoryDisk, Options, Result};

#[derive(Default)]
struct Ambush {
    disk: MemoryDisk,
    before_open: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

#[test]
fn a_file_that_moves_under_a_reader_is_not_taken_for_damage() {
    let purge = |log: &mut Log| {
        log.trim(2).unwrap();
        while log.purge().unwrap() {}
    };
    assert_eq!(read_3_during(purge).unwrap(), "3");
    assert_eq!(read_3_during(|log| log.truncate(4).unwrap()).unwrap(), "3");
    assert!(matches!(read_3_during(|log| log.truncate(3).unwrap()), Err(Error::PastEnd)));
    assert!(matches!(read_3_during(|log| log.trim(20).unwrap()), Err(Error::Trimmed)));
}

fn read_3_during(change: fn(&mut Log)) -> Result<Bytes> {
    let disk = Arc::new(Ambush::default());
    let mut log = Log::open(disk.clone(), Options { segment_bytes: 300 })?;
    (0..30).try_for_each(|number| log.append(&[number.to_string()]))?;
    let reader = log.reader();
    *disk.before_open.lock().unwrap() = Some(Box::new(move || change(&mut log)));
    reader.read(3)
}

impl Disk for Ambush {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let ambush = self.before_open.lock().unwrap().take();
        ambush.into_iter().for_each(|ambush| ambush());
        self.disk.open(name)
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
