//! Random appends, truncations, releases and compactions, with the power cut anywhere, checked
//! against a plain map; and what rot, lost files and a full disk do.

use std::collections::BTreeMap;
use std::sync::Arc;

use paxos::{Address, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, MemoryDisk};
use values::{Appender, Compactor, Options, Result, Values};

const OPTIONS: Options = Options { file_bytes: 4000, owner: 7 };
const EVERYTHING: std::ops::Range<Address> = Address::first_of(Slot(0))..Address::END;

struct Rig {
    disk: Arc<MemoryDisk>,
    values: Values,
    appender: Appender,
    compactor: Compactor,
    /// All that is synced and not released.
    live: BTreeMap<Address, Vec<u8>>,
    end: Slot,
    rng: StdRng,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let values = Values::open(disk.clone(), OPTIONS).unwrap();
        let (appender, compactor) = (values.appender(), values.compactor());
        let (live, end, rng) = (BTreeMap::new(), Slot(0), StdRng::seed_from_u64(seed));
        Self { disk, values, appender, compactor, live, end, rng }
    }

    fn reopen(&mut self) {
        self.disk.crash(&mut self.rng);
        self.values = Values::open(self.disk.clone(), OPTIONS).unwrap();
        (self.appender, self.compactor) = (self.values.appender(), self.values.compactor());
        self.values.truncate(self.end).unwrap();
    }

    fn append_slot(&mut self) -> Result<()> {
        let mut new = BTreeMap::new();
        for index in 0..self.rng.random_range(0..6) {
            let body =
                Vec::from_iter((0..self.rng.random_range(0..300)).map(|_| self.rng.random()));
            self.appender.append(Address { slot: self.end, index }, &[&body])?;
            new.insert(Address { slot: self.end, index }, body);
        }
        self.appender.sync()?;
        self.live.extend(new);
        self.end = self.end + 1;
        Ok(())
    }

    fn truncate(&mut self, from: Slot) -> Result<()> {
        self.live.retain(|address, _| address.slot < from);
        self.end = from;
        self.appender.close()?;
        self.values.truncate(from)
    }

    /// Lets about one in `odds` die, and returns the live ones that are absent.
    fn release(&mut self, odds: u32) -> Result<Vec<Address>> {
        self.live.retain(|_, _| !self.rng.random_ratio(1, odds));
        self.compactor.release(EVERYTHING, &Vec::from_iter(self.live.keys().copied()))
    }

    fn compact(&mut self, garbage_bytes_max: u64) {
        self.compactor.allow_garbage(garbage_bytes_max);
        for _ in 0..100_000 {
            self.compactor.step().unwrap();
            if !self.compactor.has_work() {
                return;
            }
        }
        panic!("compaction never ends");
    }

    fn live_bytes(&self) -> u64 {
        self.live.values().map(|body| body.len() as u64 + 52).sum()
    }

    fn check(&self) {
        let addresses = Vec::from_iter(self.live.keys().copied());
        let listed = self.values.read_listed(&addresses, usize::MAX).unwrap().values;
        assert!(
            listed
                .iter()
                .map(|(at, body)| (at, &body[..]))
                .eq(self.live.iter().map(|(at, body)| (at, &body[..])))
        );
        let (mut paged, mut from) = (Vec::new(), EVERYTHING.start);
        while from < Address::END {
            let page = self
                .values
                .read(from..Address::END, |it| self.live.contains_key(&it), 500)
                .unwrap();
            assert!(page.end > from && page.end.index == 0);
            from = page.end;
            paged.extend(page.values);
        }
        assert!(paged == listed && self.values.end() <= self.end);
        assert!(self.values.take_damaged().is_empty());
    }
}

#[test]
fn no_live_value_is_lost_and_no_truncated_one_returns_wherever_the_power_is_cut() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed);
        rig.disk.set_cached(seed >= 150);
        for _ in 0..400 {
            if rig.rng.random_ratio(1, 25) {
                rig.disk.cut_power_after(rig.rng.random_range(0..10));
            }
            let result = match rig.rng.random_range(0..100) {
                0..50 => rig.append_slot(),
                50..53 => {
                    let from = Slot(rig.end.0.saturating_sub(rig.rng.random_range(0..30)));
                    rig.truncate(from)
                }
                53..60 => rig.release(4).map(|absent| assert_eq!(absent, [], "seed {seed}")),
                60..95 => {
                    rig.compactor.allow_garbage(0);
                    rig.compactor.step()
                }
                _ => {
                    rig.check();
                    Ok(())
                }
            };
            if result.is_err() {
                rig.reopen();
                rig.check();
            }
        }
        rig.reopen();
        rig.appender.close().unwrap();
        assert_eq!(rig.release(u32::MAX).unwrap(), []);
        rig.compact(0);
        rig.check();
        let stored: u64 = rig.disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
        assert_eq!(stored, rig.values.bytes_on_disk());
        assert!(stored <= rig.live_bytes() * 3 / 2 + 500, "seed {seed}: {stored} bytes are left");
    }
}

#[test]
fn rot_and_lost_files_are_found_and_mended() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed);
        (0..60).for_each(|_| rig.append_slot().unwrap());
        rig.appender.close().unwrap();
        let files = rig.disk.list().unwrap();
        rig.disk.remove(&files[rig.rng.random_range(0..files.len())].0).unwrap();
        rig.disk.sync_names().unwrap();
        (0..5).for_each(|_| rig.disk.rot(&mut rig.rng));
        rig.reopen();

        let mut from = EVERYTHING.start;
        while from < Address::END {
            from = rig.values.scrub(from, 700).unwrap().end;
        }
        let (damaged, absent) = (rig.values.take_damaged(), rig.release(u32::MAX).unwrap());
        assert!(!absent.is_empty() && damaged.iter().all(|it| absent.contains(it)));
        for address in absent {
            assert_eq!(rig.values.get(address).unwrap(), None);
            rig.appender.append(address, &[&rig.live[&address]]).unwrap();
        }
        rig.appender.close().unwrap();
        rig.check();
        assert_eq!(rig.release(2).unwrap(), []);
        rig.compact(0);
        rig.check();
    }
}

#[test]
fn cold_files_are_left_alone_and_garbage_is_allowed_up_to_the_limit() {
    let mut rig = Rig::new(0);
    (0..200).for_each(|_| rig.append_slot().unwrap());
    rig.appender.close().unwrap();
    let (archive, cold) = (rig.disk.list().unwrap(), rig.end);
    (0..200).for_each(|_| rig.append_slot().unwrap());
    rig.live.retain(|address, _| address.slot < cold || address.index == 0);
    rig.release(u32::MAX).unwrap();

    let full = rig.values.bytes_on_disk();
    rig.compact(full);
    assert_eq!(rig.values.bytes_on_disk(), full);
    rig.compact(full / 8);
    assert!(
        (rig.live_bytes() + full / 16..rig.live_bytes() + full / 6)
            .contains(&rig.values.bytes_on_disk())
    );
    assert!(archive.iter().all(|file| rig.disk.list().unwrap().contains(file)));
    rig.check();
}

#[test]
fn a_file_that_was_truncated_goes_once_the_rest_of_it_is_dead() {
    let mut rig = Rig::new(0);
    for slot in 0..3 {
        rig.appender.append(Address::first_of(Slot(slot)), &[&[7; 500]]).unwrap();
    }
    rig.truncate(Slot(1)).unwrap();
    rig.release(1).unwrap();
    rig.compact(u64::MAX);
    assert_eq!(rig.values.bytes_on_disk(), 0);
}

#[test]
fn a_truncation_outlives_a_power_cut_right_after_it() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        (0..30).for_each(|_| rig.append_slot().unwrap());
        rig.truncate(Slot(5)).unwrap();
        rig.disk.crash(&mut rig.rng);
        assert!(Values::open(rig.disk, OPTIONS).unwrap().end() <= Slot(5), "seed {seed}");
    }
}

#[test]
fn of_two_copies_a_release_keeps_the_newer_only_if_it_is_sound() {
    for is_sound in [false, true] {
        let (mut rig, address) = (Rig::new(0), Address::first_of(Slot(0)));
        (rig.live, rig.end) = ([(address, vec![7; 1000])].into(), Slot(1));
        let mut older = Vec::new();
        for _ in 0..2 {
            older = rig.disk.list().unwrap();
            rig.appender.append(address, &[&[7; 1000]]).unwrap();
            rig.appender.close().unwrap();
        }
        let newer = rig.disk.list().unwrap().into_iter().find(|it| !older.contains(it)).unwrap();
        rig.disk.sync_names().unwrap();
        rig.disk.edit(&newer.0, |bytes| bytes[500] ^= u8::from(!is_sound));
        rig.values = Values::open(rig.disk.clone(), OPTIONS).unwrap();
        rig.compactor = rig.values.compactor();
        rig.compactor.release(EVERYTHING, &[address]).unwrap();
        rig.compact(0);
        assert_eq!(rig.values.get(address).unwrap().as_deref(), Some(&[7; 1000][..]));
        assert!(rig.values.bytes_on_disk() < 2 * newer.1, "both are kept");
    }
}

#[test]
fn a_full_disk_is_freed_by_a_release() {
    let mut rig = Rig::new(0);
    rig.disk.set_capacity(50_000);
    while rig.append_slot().is_ok() {}
    rig.reopen();
    rig.live.retain(|address, _| address.slot > Slot(20) && address.index == 0);
    rig.release(u32::MAX).unwrap();
    rig.compact(0);
    rig.check();
    assert!(rig.disk.free_bytes().unwrap() > 25_000);
}

#[test]
fn writers_wait_for_a_compactor_that_is_far_behind_but_not_for_all_its_work() {
    let mut rig = Rig::new(0);
    (0..500).for_each(|_| rig.append_slot().unwrap());
    rig.release(2).unwrap();
    rig.compactor.allow_garbage(0);
    rig.compactor.step().unwrap();
    while !rig.values.must_wait_for_compaction() {
        rig.append_slot().unwrap();
    }
    while rig.values.must_wait_for_compaction() {
        rig.compactor.step().unwrap();
    }
    assert!(rig.values.bytes_on_disk() > rig.live_bytes() * 3 / 2);
}

#[test]
fn another_owners_files_hold_nothing() {
    let mut rig = Rig::new(0);
    (0..50).for_each(|_| rig.append_slot().unwrap());
    let other = Values::open_read_only(rig.disk.clone(), Options { owner: 8, ..OPTIONS }).unwrap();
    assert!(other.read(EVERYTHING, |_| true, usize::MAX).unwrap().values.is_empty());
}
