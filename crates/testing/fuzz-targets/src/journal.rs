//! A journal, beside the files that a power cut has left without its bytes.

use std::sync::Arc;

use paxos::{Address, Slot};
use segments::{Disk, Log, MAC_BYTES, MemoryDisk, Reader, Salt, is_journal};
use values::Values;

use crate::Target;
use crate::fixture::contents;

const LOG: segments::Options = segments::Options { segment_bytes: 4096 };
const VALUES: values::Options = values::Options { file_bytes: 4096, owner: 7 };
const MAGIC: [u8; 4] = [0xb1, 0x1d, 0x10, 0x4a];
const COVERED_BYTES: usize = 56;

/// The first is synced in place. Then come values that are copied, none, and too many to copy.
const VALUE_BYTES: [usize; 5] = [10, 10, 10, 0, 300];

/// The input is the journal's content. A reader must find the log that a start does.
pub const JOURNAL: Target = Target {
    name: "journal",
    seeds: || {
        let (disk, name) = after_a_power_cut();
        vec![contents(&*disk, &name)]
    },
    feed: |input| {
        let (disk, name) = after_a_power_cut();
        disk.edit(&name, |bytes| *bytes = with_right_macs(&name, input.to_vec()));
        let read = |log: Reader| log.salvage(log.span(), usize::MAX).unwrap();
        let shown = read(Reader::open(disk.clone()).unwrap());
        Values::open_read_only(disk.clone(), VALUES).unwrap();
        assert!(shown == read(Log::open(disk, LOG).unwrap().reader()));
        shown.len() == VALUE_BYTES.len()
    },
};

/// With the journal's name.
fn after_a_power_cut() -> (Arc<MemoryDisk>, String) {
    let disk = Arc::new(MemoryDisk::new());
    let mut log = Log::open(disk.clone(), LOG).unwrap();
    let mut appender = Values::open(disk.clone(), VALUES).unwrap().appender();
    for (slot, bytes) in (0..).map(Slot).zip(VALUE_BYTES) {
        if bytes > 0 {
            appender.append(Address::first_of(slot), &[&vec![1; bytes]]).unwrap();
        }
        appender.commit(&mut log, &[[b"an entry"]]).unwrap();
    }
    let (name, _) = disk.list().unwrap().into_iter().find(|(name, _)| is_journal(name)).unwrap();
    (disk.fork_synced().into(), name)
}

/// The checksums of the parts are left to be right or wrong.
fn with_right_macs(name: &str, mut file: Vec<u8>) -> Vec<u8> {
    let salt = name.split('.').next().and_then(Salt::from_hex).unwrap();
    for at in 0..file.len().saturating_sub(COVERED_BYTES + MAC_BYTES - 1) {
        if file[at..].starts_with(&MAGIC) {
            let mac = salt.mac(&[at as u64], &file[at..at + COVERED_BYTES]);
            file[at + COVERED_BYTES..][..MAC_BYTES].copy_from_slice(&mac);
        }
    }
    file
}
