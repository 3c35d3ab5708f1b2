//! A value's author never gets it taken for a frame or a table. The forger here runs the same code on
//! a disk of its own, so it has the owner and every address, offset and serial number right, and
//! lacks only the victim's random numbers. Each test first lends it those too, to show that its aim is true.

use std::sync::Arc;

use paxos::{Address, Slot};
use segments::{Disk, MemoryDisk};
use values::{Appender, Options, Values};

const OPTIONS: Options = Options { file_bytes: 1024, owner: 7 };
const HEADER_BYTES: usize = 32;
const VICTIM: u64 = 1;
const STRANGER: u64 = 2;

fn at(slot: u64) -> Address {
    Address::first_of(Slot(slot))
}

fn open(disk: &Arc<MemoryDisk>) -> Values {
    Values::open(disk.clone(), OPTIONS).unwrap()
}

fn write(appender: &mut Appender, slot: u64, value: &[u8]) {
    appender.append(at(slot), &[value]).unwrap();
    appender.sync().unwrap();
}

fn only_file(disk: &MemoryDisk) -> (String, Vec<u8>) {
    let [(name, _)] = &disk.list().unwrap()[..] else { panic!("there is not exactly one file") };
    (name.clone(), disk.open(name).unwrap().read_at(0, usize::MAX).unwrap())
}

/// The file that held `former` is recycled, and gets a short value in slot 1.
fn recycled(seed: u64, former: &[u8]) -> (Arc<MemoryDisk>, Appender) {
    let disk = Arc::new(MemoryDisk::with_seed(seed));
    let values = open(&disk);
    let mut appender = values.appender();
    write(&mut appender, 0, former);
    appender.close().unwrap();
    values.truncate(Slot(0)).unwrap();
    write(&mut appender, 1, b"true");
    (disk, appender)
}

#[test]
fn a_value_in_a_recycled_file_is_no_frame() {
    let is_believed = |forger| {
        let (disk, mut appender) = recycled(forger, &[0; 512]);
        write(&mut appender, 2, b"forged");
        let (disk, _) = recycled(VICTIM, &only_file(&disk).1[HEADER_BYTES..][..512]);
        assert!(only_file(&disk).1.windows(6).any(|it| it == b"forged"));
        open(&disk).get(at(2)).unwrap().is_some()
    };
    assert!(is_believed(VICTIM));
    assert!(!is_believed(STRANGER));
}

#[test]
fn a_value_is_no_table_and_once_its_header_is_torn_no_frame() {
    let is_believed = |forger, is_torn: bool| {
        let disk = Arc::new(MemoryDisk::with_seed(forger));
        let mut appender = open(&disk).appender();
        write(&mut appender, 0, b"lost");
        write(&mut appender, 1, b"forged");
        if !is_torn {
            appender.close().unwrap();
        }
        let value = only_file(&disk).1.split_off(HEADER_BYTES);
        let disk = Arc::new(MemoryDisk::with_seed(VICTIM));
        write(&mut open(&disk).appender(), 0, &value);
        if is_torn {
            disk.edit(&only_file(&disk).0, |bytes| bytes[..HEADER_BYTES].fill(0));
        }
        open(&disk).get(at(1)).unwrap().is_some()
    };
    for is_torn in [false, true] {
        assert!(is_believed(VICTIM, is_torn));
        assert!(!is_believed(STRANGER, is_torn));
    }
}

#[test]
fn a_file_that_a_crash_left_open_keeps_nothing_of_its_former_life() {
    let (disk, _) = recycled(VICTIM, &[b'D'; 512]);
    let values = open(&disk);
    assert_eq!(values.get(at(1)).unwrap().unwrap(), "true");
    let (_, bytes) = only_file(&disk.fork_synced());
    assert_eq!((bytes.len(), values.bytes_on_disk()), (48, 48));
    assert!(bytes.ends_with(b"true\0\0\0\0\0\0\0\0\0\0\0\0"));
}
