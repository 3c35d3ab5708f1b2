//! Times three ways to make a batch's header and values durable, on the disk of the folder given.
//!
//!     cargo run --release -p values --example commit -- target/commit
//!
//! `rider` puts the header among the values and writes no log, so it is a bound and no design.

use std::sync::Arc;
use std::time::{Duration, Instant};

use paxos::{Address, Slot};
use segments::{Log, RealDisk};
use values::{Result, Values};

/// As on an acceptor with the default tuning.
const LOG: segments::Options = segments::Options { segment_bytes: (8 << 20) / 3 };
const VALUES: values::Options = values::Options { file_bytes: (64 << 20) / 3, owner: 0 };
const FRAGMENT: [u8; 2747] = [1; 2747];
const BATCHES: usize = 1000;

#[derive(Clone, Copy, Debug)]
enum Way {
    InTurn,
    Journal,
    Rider,
}

fn main() -> Result<()> {
    let folder = std::env::args().nth(1).expect("name a folder that does not exist");
    for records in [1, 4, 30, 120] {
        for way in [Way::InTurn, Way::Journal, Way::Rider] {
            std::fs::create_dir(&folder)?;
            let (mut times, bytes) = run(&folder, way, records)?;
            std::fs::remove_dir_all(&folder)?;
            times.sort();
            let (median, p99) = (times[BATCHES / 2], times[BATCHES * 99 / 100]);
            let each = bytes / (BATCHES as u64 * u64::from(records));
            println!(
                "{records} {way:?}: median {median:.0?}, p99 {p99:.0?}, {each} bytes a record"
            );
        }
    }
    Ok(())
}

/// Returns the time of each batch, and what all of them take of the disk.
fn run(folder: &str, way: Way, records: u32) -> Result<(Vec<Duration>, u64)> {
    let disk = Arc::new(RealDisk::open(folder)?);
    let (mut log, values) = (Log::open(disk.clone(), LOG)?, Values::open(disk, VALUES)?);
    let (mut appender, header) = (values.appender(), vec![2; 200 + 60 * records as usize]);
    let mut commit = |slot| {
        let began = Instant::now();
        (0..records)
            .try_for_each(|index| appender.append(Address { slot, index }, &[&FRAGMENT]))?;
        match way {
            Way::InTurn => appender.sync().and(log.append(&[&header])).and(log.sync())?,
            Way::Journal => appender.commit(&mut log, &[[&header]])?,
            Way::Rider => {
                appender.append(Address { slot, index: records }, &[&header])?;
                appender.sync()?;
            }
        }
        Ok(began.elapsed())
    };
    let times = (0..BATCHES as u64).map(Slot).map(&mut commit).collect::<Result<_>>()?;
    Ok((times, log.reader().bytes_on_disk() + values.bytes_on_disk()))
}
