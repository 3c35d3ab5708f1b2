//! A compaction that fills its file from the next neighbour.

use std::io;
use std::sync::{Arc, Mutex};

use paxos::{Address, Slot};
use segments::{Disk, File, MemoryDisk};
use values::{Compactor, Options, Values};

/// A file then holds a hundred values, each in its own slot.
const OPTIONS: Options = Options { file_bytes: 100 * 1024, owner: 7 };
const VALUE: [u8; 992] = [1; 992];

/// It acts when a reader has chosen its files, and is about to open the first.
#[derive(Default)]
struct Ambush {
    disk: MemoryDisk,
    before_open: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

/// Two fifths of the first three files, and all of the fourth.
fn live_in(slots: std::ops::Range<u64>) -> Vec<Address> {
    slots.filter(|slot| slot % 5 < 2 || *slot >= 300).map(Slot).map(Address::first_of).collect()
}

/// The first two files are being compacted, and the third is their donor.
fn begun() -> (Arc<Ambush>, Values, Compactor) {
    let disk = Arc::new(Ambush::default());
    let values = Values::open(disk.clone(), OPTIONS).unwrap();
    let (mut appender, mut compactor) = (values.appender(), values.compactor());
    (0..400).for_each(|slot| appender.append(Address::first_of(Slot(slot)), &[&VALUE]).unwrap());
    appender.close().unwrap();
    compactor.release(Address::all_of(Slot(0)..Slot(400)), &live_in(0..400)).unwrap();
    compactor.allow_garbage(OPTIONS.file_bytes);
    compactor.step().unwrap();
    (disk, values, compactor)
}

fn finish(mut compactor: Compactor) {
    while compactor.is_running() {
        compactor.step().unwrap();
    }
}

fn found_from(slot: u64, values: &Values) -> Vec<Address> {
    let page = values.read(Address::first_of(Slot(slot))..Address::END, |_| true, usize::MAX);
    page.unwrap().values.into_iter().map(|(address, _)| address).collect()
}

#[test]
fn the_new_file_is_full() {
    let (disk, values, compactor) = begun();
    finish(compactor);
    let sizes = Vec::from_iter(disk.list().unwrap().into_iter().map(|(_, bytes)| bytes));
    assert!(sizes.len() == 3 && sizes.iter().all(|&it| it > OPTIONS.file_bytes * 98 / 100));
    assert_eq!(found_from(0, &values), live_in(0..400));
}

#[test]
fn a_reader_finds_the_values_that_leave_the_donor_under_it() {
    let (disk, values, compactor) = begun();
    // The reader opens the newest file first, which is a repair's, around the value that it wants.
    let (mut appender, given) = (values.appender(), live_in(200..206));
    [given[0], given[2]].into_iter().for_each(|it| appender.append(it, &[&VALUE]).unwrap());
    appender.close().unwrap();
    *disk.before_open.lock().unwrap() = Some(Box::new(|| finish(compactor)));
    assert!(values.get(given[1]).unwrap().is_some());
}

#[test]
fn what_is_truncated_from_the_donor_does_not_return() {
    let (_, values, compactor) = begun();
    values.truncate(Slot(210)).unwrap();
    finish(compactor);
    assert_eq!(found_from(0, &values), live_in(0..210));
}

impl Disk for Ambush {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let ambush = self.before_open.lock().unwrap().take();
        ambush.into_iter().for_each(|ambush| ambush());
        self.disk.open(name)
    }

    fn cached_files_max(&self) -> usize {
        0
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
