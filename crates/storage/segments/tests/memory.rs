//! What reading a folder costs in memory. It has a process to itself, whose peak it measures.

use std::fs;
use std::sync::Arc;

use segments::{Disk, Log, Options, Reader, RealDisk};

const FILE_BYTES: u64 = 256 << 20;

fn peak_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

/// K148. A provider can hand `recover` such a folder, with files of 2 GiB.
#[test]
fn a_long_file_without_a_table_is_not_held_whole() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    drop(Log::open(disk.clone(), Options { segment_bytes: 1 << 20 }).unwrap());
    let tail = folder.path().join(&disk.list().unwrap()[0].0);
    fs::File::options().write(true).open(tail).unwrap().set_len(FILE_BYTES).unwrap();
    assert!(Reader::open(disk).unwrap().span().is_empty());
    assert!(peak_bytes() < FILE_BYTES / 2, "the file was held in memory");
}
