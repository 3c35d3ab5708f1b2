//! A keeper's store with cold storage: each thing that it does, beside a bucket that fails.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use dealing::Sealer;
use paxos::{Address, Quorums, Sharing, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, MemoryDisk};
use store::{Error, Options, Pass, Store, View, Wanted};
use values::cold::{BINDING_EXTENSION, FaultyBucket, FolderId, Mover, Status};

use crate::rig::{Rig, in_memory};
use crate::script::{Step, contents, delete, encode, put};
use crate::values::{overwrite, scaled};

const FOLDER: FolderId = FolderId { generation: 1, random: 9 };
const ROWS: usize = 200;

struct Keeper {
    rig: Rig,
    disk: Arc<MemoryDisk>,
    bucket: Arc<FaultyBucket>,
    mover: Mover,
}

fn uncached() -> Options {
    Options { cache: store::Cache::new(0), ..scaled() }
}

fn with_shamir() -> Options {
    let sealer = Sealer::new(Sharing::Shamir, Quorums::new(7, 3, 5, 5).unwrap());
    Options { sealer, ..uncached() }
}

impl Keeper {
    /// All its closed files lie in the bucket.
    fn new(options: Options) -> Self {
        let ((folder, disk, _), bucket) = (in_memory(&options), Arc::<FaultyBucket>::default());
        let rig = Rig::new(folder, options);
        disk.open_to_write(&format!("{FOLDER}{BINDING_EXTENSION}")).unwrap().sync().unwrap();
        let mover = rig.reader.cold_files().values().mover(bucket.clone(), FOLDER);
        let mut keeper = Self { rig, disk, bucket, mover };
        keeper.write(0..ROWS);
        assert!(keeper.cold_bytes() > ROWS as u64 * 6000);
        keeper
    }

    fn cold_bytes(&self) -> u64 {
        self.rig.reader.cold_files().values().cold_bytes()
    }

    fn write(&mut self, rows: impl IntoIterator<Item = usize>) {
        for rows in Vec::from_iter(rows).chunks(40) {
            overwrite(&mut self.rig, rows.iter().copied());
            self.rig.pass(Duration::from_secs(1));
            self.rig.settle();
            self.move_files();
        }
    }

    /// Returns whether the bucket worked.
    fn move_files(&mut self) -> bool {
        let (files, is_whole) = (self.rig.reader.cold_files(), self.rig.reader.is_whole());
        let mut moved = self.mover.check(is_whole.then_some(1), |_| files.note_lost_objects());
        while moved.is_ok() {
            match self.mover.sweep().and_then(|()| self.mover.offload(files.committed(), 0)) {
                Ok(false) => break,
                step => moved = step.map(drop),
            }
        }
        let fault = moved.as_ref().err().map(|it| it.to_string());
        files.values().set_cold_status(Some(Status { fault, ..Status::default() }));
        moved.is_ok()
    }

    /// Serves the demand from the bucket, and then as another keeper would. Returns how many values
    /// that one has given.
    fn fetch(&self) -> usize {
        let (reader, mut cursor) = (&self.rig.reader, (0, 0));
        reader.cold_files().fetch(&reader.demand().take_cold(usize::MAX, u64::MAX));
        let asked = std::iter::from_fn(|| reader.demand().take_turn(&mut cursor, u64::MAX));
        let value = |it: Address| self.rig.log[it.slot.0 as usize].value(it).unwrap().clone();
        let values = Vec::from_iter(asked.map(|it| value(it.address)));
        reader.demand().deliver(&values);
        values.len()
    }

    /// Reads all records as a client would. Returns how many values other keepers had to give.
    fn read_all(&self) -> usize {
        let (snapshot, gets) = (self.rig.reader.snapshot(), self.bucket.contents().gets);
        let rows = Vec::from_iter(snapshot.scan(b"", None).map(|it| it.unwrap().1));
        let _held = match snapshot.bodies(&rows) {
            Err(Error::Missing(wanted)) => wanted,
            read => read.map(|_| Wanted::default()).unwrap(),
        };
        assert_eq!(self.bucket.contents().gets, gets, "a request has waited for the bucket");
        let given = self.fetch();
        assert!(contents(&snapshot).unwrap() == self.rig.committed, "the map is wrong");
        given
    }

    fn resume(&mut self, store: Store) {
        self.rig.resume(store);
        self.mover = self.rig.reader.cold_files().values().mover(self.bucket.clone(), FOLDER);
    }

    fn rest(&mut self) {
        self.rig.idle();
        self.rig.pass(Duration::from_secs(10));
        self.rig.settle();
        self.move_files();
        self.fetch();
    }

    fn rest_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..500 {
            if is_done(self) {
                return;
            }
            self.rest();
        }
        panic!("it never gets there");
    }

    fn assert_one_object_for_each_stub(&self) {
        let names = self.disk.list().unwrap();
        let stubs = names.iter().filter(|(name, _)| values::cold::is_stub(name));
        assert_eq!(self.bucket.keys().len(), stubs.count());
    }

    /// How many of `pieces` are in some object, encrypted or not.
    fn count_in_bucket(&self, pieces: &HashSet<[u8; 32]>, is_decrypted: bool) -> usize {
        let objects = Vec::from_iter(self.bucket.contents().objects.values().map(|it| {
            if is_decrypted { self.rig.options.keyring.reveal(it) } else { it.to_vec() }
        }));
        let windows = objects.iter().flat_map(|bytes| bytes.windows(32));
        HashSet::<&[u8; 32]>::from_iter(windows.filter_map(|it| pieces.get(it))).len()
    }
}

#[test]
fn a_cold_read_is_one_request_for_which_neither_a_reader_nor_the_executor_waits() {
    let mut keeper = Keeper::new(uncached());
    let (snapshot, gets) = (keeper.rig.reader.snapshot(), keeper.bucket.contents().gets);
    let row = snapshot.get(b"7").unwrap().unwrap();
    let Err(Error::Missing(wanted)) = snapshot.body(&row) else { panic!("it is not cold") };
    let work = keeper.rig.work(vec![encode(&vec![Step::Get(b"7".to_vec())])]);
    let executed = keeper.rig.executor.run(work).unwrap();
    assert!(executed.iter().all(|it| it.replies.is_empty()));
    assert_eq!(keeper.bucket.contents().gets, gets);
    assert!(keeper.rig.reader.demand().is_met(), "another keeper is asked at once");

    assert_eq!(keeper.fetch(), 0);
    assert!(wanted.is_here());
    assert_eq!(snapshot.body(&row).unwrap(), keeper.rig.committed[&b"7"[..]].1);
    keeper.rig.write(vec![Step::Get(b"7".to_vec())]);
    assert_eq!(keeper.bucket.contents().gets, gets + 1);
}

#[test]
fn while_the_bucket_is_away_others_are_asked_and_nothing_is_taken_for_lost() {
    for kind in [ErrorKind::TimedOut, ErrorKind::NotFound, ErrorKind::PermissionDenied] {
        let mut keeper = Keeper::new(uncached());
        keeper.bucket.cut_off_after(0, kind);
        assert!(keeper.read_all() > ROWS / 2);
        // Several times what would be cleaned, and a few rounds of the scrub.
        for _ in 0..8 {
            keeper.write((0..ROWS).filter(|it| it % 4 != 0));
            assert!(!keeper.rig.reader.must_wait_for_compaction(0));
            keeper.rig.pass(Duration::from_hours(24));
        }
        let reader = keeper.rig.reader.clone();
        reader.entries(reader.chain().start(), usize::MAX).unwrap();
        keeper.resume(keeper.rig.folder.open().unwrap());
        keeper.rest();
        assert!(keeper.rig.reader.is_whole() && keeper.read_all() > 0);

        keeper.bucket.come_back();
        keeper.bucket.deliver_late_requests();
        keeper.rest();
        assert_eq!(keeper.read_all(), 0);
        keeper.assert_one_object_for_each_stub();
    }
}

#[test]
fn a_lost_object_is_found_by_a_listing_and_a_forged_one_by_the_scrub() {
    for is_forged in [false, true] {
        let mut keeper = Keeper::new(uncached());
        let key = keeper.bucket.keys().remove(1);
        let object = keeper.bucket.contents().objects.remove(&key).unwrap();
        if is_forged {
            keeper.bucket.contents().objects.insert(key.clone(), vec![7; object.len()].into());
            keeper.rig.pass(Duration::from_hours(24));
        }
        keeper.move_files();
        keeper.rig.pass(Duration::from_millis(1));
        keeper.rig.settle();
        keeper.rig.pass(Duration::from_millis(1));
        keeper.rig.settle();
        assert!((20..40).contains(&keeper.rig.reader.missing_count()));
        assert!(keeper.read_all() > 0);
        keeper.rig.supply_missing();
        keeper.rest_until(|it| it.read_all() == 0 && !it.bucket.keys().contains(&key));
    }
}

#[test]
fn starting_over_keeps_the_objects_and_stops_the_former_mover() {
    for options in [uncached(), with_shamir()] {
        let mut keeper = Keeper::new(options);
        overwrite(&mut keeper.rig, ROWS..2 * ROWS);
        keeper.rest_until(|it| it.rig.reader.cold_files().committed() == it.rig.reader.applied());
        overwrite(&mut keeper.rig, 2 * ROWS..3 * ROWS);
        keeper.rig.pass(Duration::from_secs(1));
        keeper.rig.settle();
        let cold_bytes = keeper.cold_bytes();
        let store = keeper.rig.folder.start_over(keeper.rig.reader.chain().start()).unwrap();
        let names = keeper.disk.list().unwrap();
        keeper.mover.offload(Slot::LIMIT, 0).unwrap();
        assert_eq!(keeper.disk.list().unwrap(), names);
        assert!(names.iter().any(|(name, _)| name.ends_with(BINDING_EXTENSION)));
        keeper.resume(store);
        assert_eq!(keeper.cold_bytes(), cold_bytes);
        keeper.rest_until(|it| it.rig.reader.is_whole());
        keeper.rest();
        assert_eq!(keeper.read_all(), 0);
        keeper.assert_one_object_for_each_stub();
    }
}

#[test]
fn a_redeal_fetches_cold_values_in_one_lap_also_while_the_bucket_is_away() {
    for is_away in [false, true] {
        let mut keeper = Keeper::new(uncached());
        let (former, end) = (keeper.bucket.keys(), keeper.rig.reader.applied());
        if is_away {
            keeper.bucket.cut_off_after(0, ErrorKind::TimedOut);
        }
        keeper.rig.write(vec![Step::BeginPass(Pass::Values)]);
        // These die while they are awaited.
        keeper.rig.idle();
        keeper.rig.write((0..40).map(delete).collect());
        keeper.rest_until(|it| it.rig.reader.usage().dealt_from >= end);
        let rewritten = keeper.rig.log[end.0 as usize..].iter();
        let rows: usize = rewritten.map(|it| store::references(it).unwrap().count()).sum();
        assert!(rows <= 2 * ROWS, "{rows} rows were written");
        keeper.bucket.come_back();
        keeper.rest_until(|it| !it.bucket.keys().iter().any(|key| former.contains(key)));
        assert_eq!(keeper.read_all(), 0);
    }
}

#[test]
fn with_shamir_the_bucket_shows_no_key_and_a_purge_ends_only_once_it_has_reached_it() {
    // The request of the purge at which the bucket goes away. The store is then opened again.
    for requests in [0, 1, 2, 3, 4, 6, 1000] {
        let mut keeper = Keeper::new(with_shamir());
        let created = keeper.rig.log.iter().flat_map(|it| store::created_values(it).unwrap());
        let keys = Vec::from_iter(created.map(|it| *it.key.expose()));
        assert_eq!(keeper.count_in_bucket(&keys.iter().copied().collect(), false), 0);
        let erased = HashSet::from([keys[7], keys[63]]);
        assert_eq!(keeper.count_in_bucket(&erased, true), 2);

        keeper.rig.write(vec![delete(7), delete(63)]);
        keeper.rig.write(vec![Step::BeginPass(Pass::Headers)]);
        let end = keeper.rig.reader.applied();
        let is_purged = |it: &Keeper| {
            let is_purged = it.rig.reader.purged_below() >= end;
            assert!(!is_purged || it.count_in_bucket(&erased, true) == 0, "after {requests}");
            is_purged
        };
        let work_without_mover = |it: &mut Keeper| {
            for _ in 0..20 {
                it.rig.idle();
                it.rig.pass(Duration::from_secs(10));
                is_purged(it);
            }
        };
        keeper.bucket.cut_off_after(requests, ErrorKind::TimedOut);
        work_without_mover(&mut keeper);
        keeper.rest();
        keeper.rig.resume(keeper.rig.folder.open().unwrap());
        work_without_mover(&mut keeper);
        keeper.resume(keeper.rig.folder.open().unwrap());
        keeper.bucket.come_back();
        keeper.rest_until(is_purged);
        assert_eq!(keeper.read_all(), 0);
    }
}

#[test]
fn only_the_disk_counts_toward_the_quota() {
    let mut keeper = Keeper::new(Options { quota_bytes: Some(2 << 20), ..uncached() });
    keeper.write(ROWS..6 * ROWS);
    let reader = keeper.rig.reader.clone();
    assert!(keeper.cold_bytes() > 8 << 20 && reader.bytes_on_disk() < 1 << 20);
    assert!(!reader.usage().low_on_space && reader.bytes_to_bound() > 0);

    // A refill is let in as files leave.
    keeper.bucket.contents().objects.clear();
    keeper.rest_until(|it| it.rig.reader.missing_count() > 5 * ROWS);
    keeper.resume(keeper.rig.folder.open().unwrap());
    keeper.rest();
    let reader = keeper.rig.reader.clone();
    assert!(!reader.lacks_room_for_values() && reader.refill_bytes_max() < 2 << 20);
}

#[test]
fn the_bucket_levels_off_through_outages_and_power_cuts() {
    for seed in 0..6 {
        let options = if seed % 2 == 0 { uncached() } else { with_shamir() };
        let mut keeper = Keeper::new(Options { log_bytes_floor: 1 << 20, ..options });
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..30 {
            keeper.bucket.cut_off_after(rng.random_range(0..40), ErrorKind::TimedOut);
            let rows = Vec::from_iter((0..40).map(|_| rng.random_range(0..ROWS)));
            overwrite(&mut keeper.rig, rows);
            keeper.rig.pass(Duration::from_secs(1));
            keeper.rig.write(vec![put("small", 10)]);
            if rng.random_bool(0.5) {
                keeper.disk.cut_power_after(rng.random_range(0..12));
                keeper.move_files();
                _ = keeper.rig.store.maintainer.work();
                keeper.disk.crash(rng);
                keeper.resume(keeper.rig.folder.open().unwrap());
            }
            keeper.bucket.come_back();
            assert!(keeper.move_files());
            keeper.bucket.deliver_late_requests();
            keeper.rig.settle();
            assert_eq!(keeper.read_all(), 0, "seed {seed}");
        }
        keeper.rest();
        keeper.rest();
        keeper.assert_one_object_for_each_stub();
        assert!(keeper.cold_bytes() < 3 * ROWS as u64 * 8000, "seed {seed}");
    }
}
