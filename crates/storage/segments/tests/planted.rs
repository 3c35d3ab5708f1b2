//! A payload's author never gets it taken for an entry or a table. The forger here runs the same code
//! on a disk of its own, so it has every number, offset and serial number right, and lacks only the
//! victim's random numbers. Each test first lends it those too, to show that its aim is true.

use std::sync::Arc;

use bytes::Bytes;
use segments::{Disk, Found, Log, MemoryDisk, Options, RealDisk, check_name};

const OPTIONS: Options = Options { segment_bytes: 1024 };
const HEADER_BYTES: usize = 32;
const VICTIM: u64 = 1;
const STRANGER: u64 = 2;

fn new_log(seed: u64) -> (Arc<MemoryDisk>, Log) {
    let disk = Arc::new(MemoryDisk::with_seed(seed));
    (disk.clone(), Log::open(disk, OPTIONS).unwrap())
}

fn write(log: &mut Log, payload: &[u8]) {
    log.append(&[payload]).unwrap();
    log.sync().unwrap();
}

/// The name and the bytes of the file with the highest serial number but `newer`.
fn file(disk: &MemoryDisk, newer: usize) -> (String, Vec<u8>) {
    let (name, _) = disk.list().unwrap().into_iter().nth_back(newer).unwrap();
    let bytes = disk.open(&name).unwrap().read_at(0, usize::MAX).unwrap();
    (name, bytes)
}

fn entries_after_a_restart(disk: Arc<MemoryDisk>) -> Vec<Bytes> {
    let reader = Log::open(disk, OPTIONS).unwrap().reader();
    let found = reader.salvage(reader.span(), usize::MAX).unwrap().into_iter();
    found.filter_map(|it| if let Found::Intact(_, it) = it { Some(it) } else { None }).collect()
}

#[test]
fn a_payload_in_a_recycled_file_is_no_entry() {
    // The first segment comes back as the third.
    let history = |seed, payload: &[u8]| {
        let (disk, mut log) = new_log(seed);
        write(&mut log, payload);
        write(&mut log, &[0; 1024]);
        log.trim(1).unwrap();
        write(&mut log, b"true");
        (disk, log)
    };
    let is_believed = |forger| {
        let (disk, mut log) = history(forger, &[0; 1024]);
        write(&mut log, b"forged");
        let (disk, _) = history(VICTIM, &file(&disk, 0).1[HEADER_BYTES..][..1024]);
        assert!(file(&disk, 0).1.windows(6).any(|it| it == b"forged"));
        let entries = entries_after_a_restart(disk);
        assert_eq!(entries[1], "true");
        entries.len() > 2
    };
    assert!(is_believed(VICTIM));
    assert!(!is_believed(STRANGER));
}

#[test]
fn a_payload_whose_header_was_torn_is_no_entry() {
    let is_believed = |forger| {
        let (disk, mut log) = new_log(forger);
        [&b"lost"[..], b"forged", b"forged too"].iter().for_each(|it| write(&mut log, it));
        let payload = file(&disk, 0).1.split_off(HEADER_BYTES);
        let (disk, mut log) = new_log(VICTIM);
        write(&mut log, &payload);
        disk.edit(&file(&disk, 0).0, |bytes| bytes[..HEADER_BYTES].fill(0));
        !entries_after_a_restart(disk).is_empty()
    };
    assert!(is_believed(VICTIM));
    assert!(!is_believed(STRANGER));
}

/// A full disk can leave a sealed segment without a table, so that a payload ends its file.
#[test]
fn a_payload_that_ends_a_file_is_no_table() {
    let is_believed = |forger| {
        let (disk, mut log) = new_log(forger);
        write(&mut log, b"short");
        Log::open(disk.clone(), OPTIONS).unwrap();
        let mut payload = file(&disk, 1).1;
        payload.splice(..0, [0; 64]);
        let (disk, mut log) = new_log(VICTIM);
        write(&mut log, &payload);
        disk.set_capacity(0);
        entries_after_a_restart(disk) != [payload]
    };
    assert!(is_believed(VICTIM));
    assert!(!is_believed(STRANGER));
}

/// A keeper tells its clients why it cannot read its store.
#[test]
fn no_error_shows_a_salt() {
    let (disk, _log) = new_log(VICTIM);
    let (name, _) = file(&disk, 0);
    disk.open_to_write(&name.replace("open", "0000000000000001")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    for error in [
        Log::open(disk, OPTIONS).err().unwrap().to_string(),
        check_name(&name.replace("v2", "v9")).unwrap_err().to_string(),
        RealDisk::open(folder.path()).unwrap().open(&name).err().unwrap().to_string(),
    ] {
        assert!(error.contains("-open.0.*.v") && !error.contains(name.split('.').nth(2).unwrap()));
    }
}
