//! Overwrites records by Zipf's law, and prints the time that one node's files take for each write.
//!
//! ```text
//! cargo run --release -p values --example overwrites -- FOLDER VALUE_BYTES
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use paxos::{Address, Slot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use segments::{Log, RealDisk};
use values::{Options, Result, Values};

const RECORDS: usize = 100_000;
/// As at 40,000 writes a second.
const VALUES_PER_SLOT: usize = 120;
const SLOT_INTERVAL: Duration = Duration::from_millis(3);
const SLOTS: usize = 10 * RECORDS / VALUES_PER_SLOT;
const SLOTS_PER_RELEASE: usize = RECORDS / 16 / VALUES_PER_SLOT;
/// Values come from all over this, since a node's were last touched by another thread.
const SOURCE_BYTES: usize = 64 << 20;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, value_bytes] = &arguments[..] else { panic!("give a folder and a value's size") };
    let value_bytes: usize = value_bytes.parse().expect("a number");
    let folder = tempfile::tempdir_in(folder)?;
    let (disk, file_bytes) = (Arc::new(RealDisk::open(&folder)?), 8192 * value_bytes as u64);
    let mut log = Log::open(disk.clone(), segments::Options { segment_bytes: file_bytes / 8 })?;
    let values = Values::open(disk, Options { file_bytes, owner: 0 })?;
    let (mut appender, mut compactor) = (values.appender(), values.compactor());
    compactor.allow_garbage((RECORDS * value_bytes / 2) as u64);

    let (source, rng) = (vec![7; SOURCE_BYTES], &mut SmallRng::seed_from_u64(0));
    let mut payloads = source.chunks_exact(value_bytes).cycle();
    let (mut homes, mut live, mut times) = (Vec::new(), BTreeSet::new(), [Duration::ZERO; 3]);
    for number in 0..SLOTS {
        let slot = Slot(number as u64);
        let new = (0..VALUES_PER_SLOT as u32).map(|index| Address { slot, index });
        for address in new.clone() {
            live.insert(address);
            if homes.len() < RECORDS {
                homes.push(address);
            } else {
                let patient = (RECORDS as f64 / 10.0).powf(rng.random()) as usize * 7919;
                let record = (patient * 10 + rng.random_range(0..10)) % RECORDS;
                live.remove(&std::mem::replace(&mut homes[record], address));
            }
        }
        let listed = (number % SLOTS_PER_RELEASE == 0).then(|| Vec::from_iter(live.clone()));

        let began = Instant::now();
        appender.append_all(new.zip(&mut payloads))?;
        appender.commit(&mut log, &[[&source[..VALUES_PER_SLOT * value_bytes / 64]]])?;
        let written = Instant::now();
        if let Some(live) = listed {
            compactor.release(Address::all_of(Slot(0)..slot), &live)?;
        }
        let released = Instant::now();
        compactor.tick(SLOT_INTERVAL);
        while compactor.has_work() {
            compactor.step()?;
        }
        // The first part only fills the folder.
        if number >= SLOTS * 3 / 10 {
            let spent = [written - began, released - written, released.elapsed()];
            times.iter_mut().zip(spent).for_each(|(sum, it)| *sum += it);
        }
    }
    let [write, release, copy] = times.map(|it| it.as_secs_f64() * 1e6 / (7 * RECORDS) as f64);
    println!("µs a write: {write:.2} writing, {release:.2} releasing, {copy:.2} compacting");
    Ok(())
}
