//! When the compactor works, and how much: uniform overwrites by a clock that the test moves.

use std::sync::Arc;
use std::time::Duration;

use paxos::{Address, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, Log, MemoryDisk, RealDisk};
use values::{Appender, Compactor, Options, Values};

const FILE_BYTES: u64 = 128 << 10;
const VALUE_BYTES: u64 = 2000;
const RECORDS: u64 = 2000;
const LIVE_BYTES: u64 = RECORDS * (VALUE_BYTES + 52);
const ALLOWED_BYTES: u64 = LIVE_BYTES * 7 / 10;
/// Writes in each tick of 10 ms.
const PEAK: u64 = 16;

struct Rig {
    disk: Arc<dyn Disk>,
    values: Values,
    log: Log,
    appender: Appender,
    compactor: Compactor,
    records: Vec<Address>,
    end: Slot,
    rng: StdRng,
    copied_bytes: u64,
}

impl Rig {
    /// Loaded, and then overwritten at the peak until the room is used up.
    fn full(disk: Arc<dyn Disk>) -> Self {
        let log = Log::open(disk.clone(), segments::Options { segment_bytes: FILE_BYTES }).unwrap();
        let values =
            Values::open(disk.clone(), Options { file_bytes: FILE_BYTES, owner: 7 }).unwrap();
        let (appender, mut compactor) = (values.appender(), values.compactor());
        compactor.allow_garbage(ALLOWED_BYTES);
        let (records, end, rng) = (Vec::new(), Slot(0), StdRng::seed_from_u64(0));
        let mut rig =
            Self { disk, values, log, appender, compactor, records, end, rng, copied_bytes: 0 };
        rig.run(PEAK, 4 * RECORDS / PEAK);
        rig
    }

    fn write(&mut self, count: u64) {
        for index in 0..count as u32 {
            let address = Address { slot: self.end, index };
            self.appender.append(address, &[&body(address)]).unwrap();
            if self.records.len() < RECORDS as usize {
                self.records.push(address);
            } else {
                self.records[self.rng.random_range(..RECORDS as usize)] = address;
            }
        }
        self.appender.commit::<&[u8]>(&mut self.log, &[[]; 0]).unwrap();
        self.end = self.end + 1;
    }

    fn release(&mut self) {
        let mut live = self.records.clone();
        live.sort();
        assert_eq!(self.compactor.release(Address::all_of(Slot(0)..self.end), &live).unwrap(), []);
    }

    /// Returns what was copied meanwhile, and in how many of the ticks there was work.
    fn run(&mut self, writes: u64, ticks: u64) -> (u64, u64) {
        let (before, mut busy_ticks) = (self.copied_bytes, 0);
        for _ in 0..ticks {
            if writes > 0 {
                self.write(writes);
                self.release();
            }
            self.compactor.tick(Duration::from_millis(10));
            busy_ticks += u64::from(self.compactor.is_running() && self.compactor.has_work());
            while self.compactor.has_work() {
                self.step();
            }
            assert!(!self.values.must_wait_for_compaction());
        }
        (self.copied_bytes - before, busy_ticks)
    }

    fn step(&mut self) {
        let before = self.disk.list().unwrap();
        self.compactor.step().unwrap();
        let is_new = |(name, _): &(String, u64)| {
            !name.contains("partial") && before.iter().all(|(old, _)| old != name)
        };
        self.copied_bytes +=
            self.disk.list().unwrap().into_iter().filter(is_new).map(|it| it.1).sum::<u64>();
    }

    fn garbage_bytes(&self) -> u64 {
        self.values.bytes_on_disk() - LIVE_BYTES
    }

    fn check(&self, values: &Values) {
        for &address in &self.records {
            assert!(values.get(address).unwrap().is_some_and(|it| it == body(address)));
        }
    }
}

fn body(address: Address) -> Vec<u8> {
    (address.slot.0 << 32 | u64::from(address.index)).to_le_bytes().repeat(VALUE_BYTES as usize / 8)
}

#[test]
fn after_a_trough_a_burst_that_fits_the_room_costs_no_copying() {
    let mut rig = Rig::full(Arc::new(MemoryDisk::new()));
    let full_bytes = rig.garbage_bytes();
    let (copied_bytes, _) = rig.run(0, 1000);
    let won_bytes = full_bytes - rig.garbage_bytes();
    assert!(
        won_bytes > ALLOWED_BYTES * 2 / 3 && copied_bytes < 2 * won_bytes,
        "{won_bytes} for {copied_bytes}"
    );
    assert_eq!(rig.run(0, 1000), (0, 0), "it comes to rest");
    // Its first ticks still count as the trough.
    assert!(rig.run(PEAK, ALLOWED_BYTES * 6 / 10 / VALUE_BYTES / PEAK).0 < FILE_BYTES / 4);
    rig.check(&rig.values);
}

#[test]
fn a_lasting_load_uses_all_the_room_and_is_cleaned_in_step() {
    let mut rig = Rig::full(Arc::new(MemoryDisk::new()));
    for writes in [PEAK, PEAK / 4] {
        let ticks = RECORDS / writes;
        let (copied_bytes, busy_ticks) = rig.run(writes, ticks);
        assert!(copied_bytes < LIVE_BYTES * 55 / 100, "{copied_bytes}");
        assert!(rig.garbage_bytes().abs_diff(ALLOWED_BYTES) < 3 * FILE_BYTES);
        assert!(busy_ticks > ticks / 3, "it copies in bursts: in {busy_ticks} ticks of {ticks}");
    }
}

#[test]
fn a_trough_that_lasts_copies_at_most_four_bytes_for_each_written() {
    let mut rig = Rig::full(Arc::new(MemoryDisk::new()));
    rig.run(0, 1000);
    let turn = (0..RECORDS / PEAK).map(|_| rig.run(PEAK, 1).0 + rig.run(0, 100).0);
    let copied_bytes: u64 = turn.sum();
    assert!((LIVE_BYTES..4 * LIVE_BYTES).contains(&copied_bytes), "{copied_bytes}");
    assert!(rig.garbage_bytes() < ALLOWED_BYTES / 3);
}

#[test]
fn a_shallow_trough_that_lasts_copies_at_most_a_byte_for_each_written() {
    let mut rig = Rig::full(Arc::new(MemoryDisk::new()));
    rig.run(1, RECORDS);
    let (copied_bytes, _) = rig.run(1, 2 * RECORDS);
    assert!(copied_bytes < 2 * LIVE_BYTES, "{copied_bytes}");
    assert!(rig.garbage_bytes() < ALLOWED_BYTES * 3 / 4, "{}", rig.garbage_bytes());
}

#[test]
fn writers_that_outrun_the_compactor_are_slowed_and_not_stopped() {
    let mut rig = Rig::full(Arc::new(MemoryDisk::new()));
    rig.run(0, 1000);
    (0..200).for_each(|_| rig.write(PEAK));
    rig.release();
    rig.compactor.allow_garbage(1);
    let mut batches = Vec::new();
    for _ in 0..200 {
        rig.step();
        let before = rig.end;
        while !rig.values.must_wait_for_compaction() {
            assert!(rig.end < before + RECORDS, "writers never wait");
            rig.write(1);
        }
        batches.push(rig.end - before);
    }
    assert!(batches.iter().filter(|&&writes| writes > 0).count() > 100, "{batches:?}");
}

#[test]
fn values_that_were_written_through_the_cache_read_back_from_the_device() {
    let folder = tempfile::tempdir().unwrap();
    let mut rig = Rig::full(Arc::new(RealDisk::open(folder.path()).unwrap()));
    rig.appender.close().unwrap();
    for (name, bytes) in rig.disk.list().unwrap() {
        rig.disk.open(&name).unwrap().uncache(0, bytes as usize);
    }
    let options = Options { file_bytes: FILE_BYTES, owner: 7 };
    rig.check(&Values::open_read_only(rig.disk.clone(), options).unwrap());
}
