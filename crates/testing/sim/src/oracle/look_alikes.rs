//! Bytes that a client puts into its values, in the hope that they pass for frames and tables once a
//! keeper's file is recycled or torn. They are what the real code writes on the client's own disk.

use std::sync::{Arc, LazyLock};

use paxos::{Address, Slot};
use segments::{Disk, Log, MemoryDisk};
use values::Values;

use crate::scenario::{CLUSTER, SHARD};

/// No machine's disk has it, so the client has other salts.
const SEED: u64 = u64::MAX;
const SERIAL_NUMBERS: u64 = 32;
const FRAMES_PER_FILE: u64 = 8;

/// A frame's header and a value's key come before the first body of a file.
const BODY_OFFSET: usize = 64;

static FILES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| write_files().expect("the disk works"));

/// What to put at `offset` of a value, so that all offsets are right if it is the first of its file.
pub fn look_alike(choice: usize, offset: usize) -> &'static [u8] {
    FILES[choice % FILES.len()].get(BODY_OFFSET + offset..).unwrap_or_default()
}

fn write_files() -> segments::Result<Vec<Vec<u8>>> {
    let disk = Arc::new(MemoryDisk::with_seed(SEED));
    let options = store::Options::new(CLUSTER, SHARD, &config::Tuning::default());
    let mut appender = Values::open(disk.clone(), options.value_files())?.appender();
    for serial in 0..SERIAL_NUMBERS {
        let mut log = Log::open(disk.clone(), segments::Options { segment_bytes: 1 << 20 })?;
        for slot in (0..FRAMES_PER_FILE).map(|it| Slot(serial * FRAMES_PER_FILE + it)) {
            appender.append(Address::first_of(slot), &[&[0; 40]])?;
            log.append(&[b"an entry"])?;
        }
        appender.close()?;
        log.sync()?;
    }
    let read = |(name, _): (String, u64)| Ok(disk.open(&name)?.read_at(0, usize::MAX)?);
    disk.list()?.into_iter().map(read).collect()
}
