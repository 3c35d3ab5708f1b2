//! Cold storage, with a bucket that is cut off at any request, loses objects or returns wrong ones,
//! and a disk whose power is cut at any change.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use paxos::{Address, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, Error, MemoryDisk};
use values::cold::{self, Bucket, Fault, FaultyBucket, FolderId, Mover};
use values::{Appender, Compactor, Options, Values};

const OPTIONS: Options = Options { file_bytes: 4000, owner: 7 };
const EVERYTHING: Range<Address> = Address::first_of(Slot(0))..Address::END;
const FOLDER: FolderId = FolderId { generation: 1, random: 9 };

struct Rig {
    disk: Arc<MemoryDisk>,
    bucket: Arc<FaultyBucket>,
    values: Values,
    appender: Appender,
    compactor: Compactor,
    mover: Mover,
    /// All that is synced and not released.
    live: BTreeMap<Address, Vec<u8>>,
    end: Slot,
    rng: StdRng,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let (disk, bucket) = (Arc::new(MemoryDisk::new()), Arc::<FaultyBucket>::default());
        let values = Values::open(disk.clone(), OPTIONS).unwrap();
        let (appender, compactor) = (values.appender(), values.compactor());
        let mover = values.mover(bucket.clone(), FOLDER);
        let (live, end, rng) = (BTreeMap::new(), Slot(0), StdRng::seed_from_u64(seed));
        let mut rig = Self { disk, bucket, values, appender, compactor, mover, live, end, rng };
        assert_eq!(rig.check(), []);
        rig
    }

    /// With all its closed files in the bucket.
    fn cold(seed: u64) -> Self {
        let mut rig = Self::new(seed);
        rig.append(100).unwrap();
        rig.appender.close().unwrap();
        rig.offload(0).unwrap();
        assert!(rig.bucket.keys().len() > 5);
        rig
    }

    fn reopen(&mut self) {
        self.disk.crash(&mut self.rng);
        self.values = Values::open(self.disk.clone(), OPTIONS).unwrap();
        (self.appender, self.compactor) = (self.values.appender(), self.values.compactor());
        self.values.truncate(self.end).unwrap();
        self.mover = self.values.mover(self.bucket.clone(), FOLDER);
    }

    fn append(&mut self, slots: u32) -> values::Result<()> {
        for _ in 0..slots {
            let mut new = BTreeMap::new();
            for index in 0..self.rng.random_range(0..6) {
                let length = self.rng.random_range(100..400);
                let body = Vec::from_iter((0..length).map(|_| self.rng.random()));
                self.appender.append(Address { slot: self.end, index }, &[&body])?;
                new.insert(Address { slot: self.end, index }, body);
            }
            self.appender.sync()?;
            self.live.extend(new);
            self.end = self.end + 1;
        }
        Ok(())
    }

    fn offload(&mut self, hot_bytes: u64) -> Result<(), Fault> {
        while self.mover.offload(self.end, hot_bytes)? {}
        Ok(())
    }

    fn recall(&mut self) -> Result<(), Fault> {
        while self.mover.recall(u64::MAX)? {}
        Ok(())
    }

    /// Returns the slots that were found to be lost.
    fn check(&mut self) -> Vec<Range<Slot>> {
        let mut lost = Vec::new();
        self.mover.check(Some(FOLDER.generation), |slots| lost.push(slots)).unwrap();
        lost
    }

    fn let_die(&mut self, odds: u32) {
        self.live.retain(|_, _| !self.rng.random_ratio(1, odds));
    }

    /// Returns the live values that are absent.
    fn release(&mut self) -> values::Result<Vec<Address>> {
        self.compactor.release(EVERYTHING, &Vec::from_iter(self.live.keys().copied()))
    }

    fn compact(&mut self) -> values::Result<()> {
        self.compactor.allow_garbage(0);
        for _ in 0..10_000 {
            if !self.compactor.has_work() {
                return Ok(());
            }
            self.compactor.step()?;
        }
        panic!("the compactor never rests");
    }

    fn repair(&mut self) -> usize {
        let (absent, mut appender) = (self.release().unwrap(), self.values.appender());
        absent.iter().for_each(|it| appender.append(*it, &[&self.live[it]]).unwrap());
        appender.close().unwrap();
        absent.len()
    }

    fn stubs(&self) -> Vec<String> {
        let names = self.disk.list().unwrap().into_iter().map(|(name, _)| name);
        names.filter(|name| cold::is_stub(name)).collect()
    }

    fn assert_whole(&mut self) {
        let page = self.values.read(EVERYTHING, |it| self.live.contains_key(&it), usize::MAX);
        let found = page.unwrap().values.into_iter().map(|(at, body)| (at, body.to_vec()));
        assert!(BTreeMap::from_iter(found) == self.live);
        assert!(self.values.end() <= self.end);
        assert_eq!(self.release().unwrap(), []);
    }

    fn assert_no_object_is_left_behind(&mut self) {
        self.mover.sweep().unwrap();
        assert_eq!(self.check(), []);
        assert_eq!(self.bucket.keys().len(), self.stubs().len());
    }

    fn act(&mut self) -> Result<(), Fault> {
        match self.rng.random_range(0..10) {
            0..3 => self.append(12)?,
            3..6 => {
                let hot_bytes = self.rng.random_range(0..12_000);
                self.offload(hot_bytes)?;
            }
            6 | 7 => {
                self.let_die(3);
                assert_eq!(self.release()?, []);
                self.compact()?;
            }
            8 => _ = self.mover.recall(u64::MAX)?,
            _ => {
                self.end = Slot(self.end.0.saturating_sub(self.rng.random_range(0..20)));
                self.live.retain(|address, _| address.slot < self.end);
                self.appender.close()?;
                self.values.truncate(self.end)?;
            }
        }
        self.mover.sweep()
    }
}

#[test]
fn nothing_is_lost_or_left_behind_wherever_the_power_or_the_bucket_is_cut() {
    let (mut crashes, mut outages) = (0, 0);
    for seed in 0..60 {
        let mut rig = Rig::new(seed);
        for _ in 0..12 {
            if rig.rng.random_bool(0.5) {
                rig.disk.cut_power_after(rig.rng.random_range(0..120));
            }
            let kinds = [ErrorKind::TimedOut, ErrorKind::NotFound, ErrorKind::PermissionDenied];
            let kind = kinds[rig.rng.random_range(0..3)];
            rig.bucket.cut_off_after(rig.rng.random_range(0..25), kind);
            let fault = std::iter::repeat_with(|| rig.act()).find_map(Result::err).unwrap();
            match fault {
                Fault::Bucket(_) => outages += 1,
                Fault::Disk(_) => crashes += 1,
            }
            assert_eq!(rig.values.take_damaged(), [], "seed {seed}");
            rig.reopen();
            rig.bucket.come_back();
            if rig.rng.random() {
                assert_eq!(rig.check(), [], "seed {seed}");
                rig.offload(0).unwrap();
            }
            rig.bucket.deliver_late_requests();
            rig.assert_no_object_is_left_behind();
            rig.assert_whole();
        }
    }
    assert!(crashes > 100 && outages > 100, "{crashes} crashes, {outages} outages");
}

#[test]
fn a_move_either_way_survives_a_cut_at_each_step() {
    for (step, seed) in (0..30).flat_map(|step| (0..3).map(move |seed| (step, seed))) {
        for (cuts_power, is_recall) in [(true, true), (true, false), (false, true), (false, false)]
        {
            let mut rig = Rig::cold(seed);
            rig.append(60).unwrap();
            match cuts_power {
                true => rig.disk.cut_power_after(step),
                false => rig.bucket.cut_off_after(step, ErrorKind::TimedOut),
            }
            let moved = if is_recall { rig.recall() } else { rig.offload(0) };
            _ = moved.and_then(|()| rig.mover.sweep());
            if cuts_power {
                rig.reopen();
            }
            rig.bucket.come_back();
            rig.bucket.deliver_late_requests();
            rig.assert_no_object_is_left_behind();
            rig.assert_whole();
        }
    }
}

/// A crash may keep a later change of names, and undo an earlier one.
#[test]
fn one_small_move_survives_every_way_in_which_names_can_be_lost() {
    for (step, seed) in (0..10).flat_map(|step| (0..50).map(move |seed| (step, seed))) {
        let mut rig = Rig::new(seed);
        rig.append(4).unwrap();
        rig.appender.close().unwrap();
        rig.disk.cut_power_after(step);
        _ = rig.offload(0).and_then(|()| rig.mover.sweep());
        rig.reopen();
        rig.assert_no_object_is_left_behind();
        rig.assert_whole();
    }
}

#[test]
fn the_disk_keeps_within_its_bound_and_the_bucket_levels_off() {
    let mut rig = Rig::new(1);
    for _ in 0..60 {
        rig.append(20).unwrap();
        rig.let_die(8);
        rig.release().unwrap();
        rig.compact().unwrap();
        rig.offload(40_000).unwrap();
        rig.mover.sweep().unwrap();
        let on_disk: u64 = rig.disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
        assert!(rig.values.local_bytes() <= 36_000 && on_disk <= 40_000, "{on_disk}");
    }
    let live_bytes: u64 = rig.live.values().map(|body| body.len() as u64 + 52).sum();
    assert!((live_bytes / 2..live_bytes * 5 / 4).contains(&rig.mover.stored_bytes()));
    rig.assert_whole();
}

#[test]
fn only_files_below_the_given_slot_move() {
    let mut rig = Rig::new(1);
    rig.append(100).unwrap();
    while rig.mover.offload(Slot(50), 0).unwrap() {}
    rig.bucket.cut_off_after(0, ErrorKind::TimedOut);
    assert!(rig.values.read(Address::all_of(Slot(50)..rig.end), |_| true, usize::MAX).is_ok());
    assert!(rig.values.read(EVERYTHING, |_| true, usize::MAX).is_err());
}

#[test]
fn a_cold_read_is_one_request_and_a_release_is_none() {
    let mut rig = Rig::new(2);
    rig.append(100).unwrap();
    // That leaves a file without a table.
    rig.reopen();
    rig.check();
    rig.offload(0).unwrap();
    rig.reopen();
    rig.check();
    rig.bucket.contents().gets = 0;
    assert_eq!(rig.release().unwrap(), []);
    assert_eq!(rig.bucket.contents().gets, 0);
    for (address, body) in &rig.live {
        assert_eq!(rig.values.get(*address).unwrap().unwrap(), body);
    }
    assert_eq!(rig.bucket.contents().gets as usize, rig.live.len());
}

#[test]
fn while_the_bucket_is_away_nothing_is_taken_for_lost() {
    for (kind, restarts) in
        [(ErrorKind::TimedOut, false), (ErrorKind::NotFound, false), (ErrorKind::Other, true)]
    {
        let mut rig = Rig::cold(3);
        rig.bucket.cut_off_after(0, kind);
        if restarts {
            rig.reopen();
            assert!(rig.mover.check(Some(1), |_| panic!("lost")).is_err());
        }
        rig.let_die(2);
        let addresses = Vec::from_iter(rig.live.keys().copied());
        assert_eq!(rig.release().unwrap(), []);
        rig.compact().unwrap();
        assert!(cold::is_away(&rig.values.get(addresses[0]).unwrap_err()));
        let gets = rig.bucket.contents().gets;
        rig.values.scrub(Address::default(), usize::MAX).unwrap();
        assert_eq!(rig.bucket.contents().gets, gets, "only the first read waits");
        assert_eq!(rig.values.absent(&addresses).unwrap(), []);
        assert_eq!(rig.values.take_damaged(), []);
        rig.append(50).unwrap();

        rig.bucket.come_back();
        assert!(!rig.mover.probe().unwrap());
        assert_eq!(rig.check(), []);
        let before = rig.mover.stored_bytes();
        rig.assert_whole();
        rig.compact().unwrap();
        rig.mover.sweep().unwrap();
        assert!(rig.mover.stored_bytes() < before / 2);
        rig.assert_whole();
    }
}

#[test]
fn a_lost_short_or_wrong_object_is_found_and_repaired() {
    for (harm, is_listed) in (0..3).flat_map(|harm| [(harm, false), (harm, true)]) {
        let mut rig = Rig::cold(4);
        let keys = rig.bucket.keys();
        {
            let objects = &mut rig.bucket.contents().objects;
            let (own, other) = (objects[&keys[2]].clone(), objects[&keys[3]].clone());
            let foreign = other.iter().cycle().take(own.len()).copied().collect();
            match harm {
                0 => objects.remove(&keys[2]),
                1 => objects.insert(keys[2].clone(), own.slice(..100)),
                _ => objects.insert(keys[2].clone(), foreign),
            };
        }
        if is_listed && harm < 2 {
            rig.reopen();
            assert_eq!([rig.check().len(), rig.check().len()], [1, 0]);
        } else {
            let found = rig.values.scrub(Address::default(), usize::MAX).unwrap().values;
            assert!(found.iter().all(|(address, body)| rig.live[address] == *body));
            assert_eq!(rig.values.take_damaged().len(), rig.live.len() - found.len());
        }
        assert!((1..30).contains(&rig.repair()));
        rig.assert_whole();
        rig.compact().unwrap();
        rig.assert_no_object_is_left_behind();
        assert!(!rig.bucket.keys().contains(&keys[2]));
    }
}

#[test]
fn objects_that_come_back_count_again() {
    let mut rig = Rig::cold(5);
    let objects = std::mem::take(&mut rig.bucket.contents().objects);
    assert!(!rig.mover.probe().unwrap());
    assert_eq!(rig.check().len(), rig.stubs().len());
    assert_eq!(rig.release().unwrap().len(), rig.live.len());
    rig.compact().unwrap();
    rig.mover.sweep().unwrap();
    rig.bucket.contents().objects = objects;
    rig.assert_whole();
}

#[test]
fn no_copy_goes_on_the_word_of_one_that_reads_back_wrong() {
    let mut rig = Rig::new(6);
    rig.append(100).unwrap();
    rig.bucket.contents().wrong_puts = 1;
    assert!(matches!(rig.offload(0), Err(Fault::Bucket(_))));
    assert_eq!(rig.stubs(), [""; 0]);
    rig.offload(0).unwrap();
    rig.bucket.contents().wrong_gets = 1;
    assert!(matches!(rig.recall(), Err(Fault::Bucket(_))));
    rig.recall().unwrap();
    rig.mover.sweep().unwrap();
    rig.mover.leave().unwrap();
    assert!(rig.bucket.contents().objects.is_empty());
    rig.reopen();
    rig.assert_whole();
}

#[test]
fn a_damaged_stub_costs_no_value() {
    let mut rig = Rig::cold(7);
    let stubs = rig.stubs();
    rig.disk.edit(&stubs[0], |bytes| bytes[20] ^= 1);
    rig.disk.edit(&stubs[1], |bytes| bytes.truncate(48));
    rig.disk.break_sector(&stubs[2], 20);
    rig.reopen();
    rig.check();
    rig.assert_whole();
}

#[test]
fn a_full_disk_only_puts_a_move_off() {
    let mut rig = Rig::cold(8);
    rig.append(50).unwrap();
    rig.disk.set_capacity(rig.disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum());
    assert!(matches!(rig.offload(0), Err(Fault::Disk(Error::Full))));
    assert!(matches!(rig.recall(), Err(Fault::Disk(Error::Full))));
    rig.assert_no_object_is_left_behind();
    rig.disk.set_capacity(1 << 30);
    rig.offload(0).unwrap();
    rig.reopen();
    rig.assert_no_object_is_left_behind();
    rig.assert_whole();
}

#[test]
fn other_folders_objects_go_only_when_told_and_never_a_later_generations() {
    let mut rig = Rig::cold(9);
    let key = |generation| format!("{}/0.1.cold", FolderId { generation, random: 5 });
    let others = [key(0), key(1), key(2), "notes/a.cold".into()];
    others.iter().for_each(|key| rig.bucket.put(key, "x".into()).unwrap());
    let left = |rig: &Rig| others.clone().map(|key| rig.bucket.keys().contains(&key));
    rig.mover.check(None, drop).unwrap();
    assert_eq!(left(&rig), [true; 4]);
    rig.check();
    assert_eq!(left(&rig), [false, false, true, true]);
    rig.assert_whole();
}
