//! The writes by which a keeper times its disk.

use std::sync::Arc;

use segments::RealDisk;
use store::index::MemoryIndex;
use store::{Folder, Options};

use crate::rig::{Rig, options};
use crate::script::put;

const PADDING_BYTES: usize = 4 << 20;

fn bytes_written_by_this_thread() -> usize {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

/// K154. A standby that wrote less than it was asked to would pass any trial.
#[test]
fn a_store_that_is_near_its_quota_writes_all_of_a_probe() {
    let options = Options { quota_bytes: Some(1 << 20), ..options(64 << 10, 8) };
    let path = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(path.path()).unwrap());
    let folder = Folder::new(disk, Arc::new(MemoryIndex::new()), options.clone());
    let mut rig = Rig::new(folder, options);
    rig.write(vec![put("key", 10)]);
    let before = bytes_written_by_this_thread();
    rig.reader.probe(PADDING_BYTES).unwrap();
    assert!(bytes_written_by_this_thread() - before >= PADDING_BYTES);
}
