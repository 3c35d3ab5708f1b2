//! Large bodies: what they cost, and how a store gets back those that it lacks.

use std::sync::Arc;
use std::time::Duration;

use dealing::Entry;
use paxos::{Address, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Claim, Disk, MemoryDisk};
use store::{Error, Folder, Options, Pass, Store, ValueSearch};

use crate::rig::{Rig, in_memory, options};
use crate::script::{Step, contents, delete, put};

const BODY: usize = 8000;

/// Files of 256 KiB, and as much smaller ones for headers as by default.
pub fn scaled() -> Options {
    Options {
        separate_value_bytes: 1024,
        segment_bytes: 32 << 10,
        recent_bytes: 0,
        ..options(256 << 10, 30)
    }
}

pub fn loaded(rows: usize) -> (Rig, Arc<MemoryDisk>) {
    let (folder, disk, _) = in_memory(&scaled());
    let mut rig = Rig::new(folder, scaled());
    overwrite(&mut rig, 0..rows);
    (rig, disk)
}

pub fn overwrite(rig: &mut Rig, rows: impl IntoIterator<Item = usize>) {
    for rows in Vec::from_iter(rows).chunks(8) {
        rig.pass(Duration::from_millis(10));
        rig.write(rows.iter().map(|row| put(row, BODY)).collect());
    }
}

fn bytes_on(disk: &dyn Disk) -> u64 {
    disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum()
}

fn value_files(disk: &dyn Disk) -> Vec<String> {
    let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| name.ends_with(".values")).collect()
}

/// Applies what `leader` has beyond `store`, as a feed from its disk would bring it.
pub fn follow(store: &mut Store, leader: &Rig) {
    while store.reader.applied() < leader.reader.applied() {
        store
            .applier
            .apply(leader.reader.entries(store.reader.applied(), 1 << 20).unwrap())
            .unwrap();
    }
    store.settle().unwrap();
}

/// Gives `store` what it is missing, and returns how many values those were.
pub fn mend(store: &mut Store, leader: &Rig) -> usize {
    let missing = store.reader.missing(Address::default(), usize::MAX);
    assert_eq!(store.reader.is_whole(), missing.is_empty());
    store.reader.supply(leader.reader.values(&missing, usize::MAX).unwrap().0);
    store.settle().unwrap();
    assert!(
        store.reader.is_whole() && contents(&store.reader.snapshot()).unwrap() == leader.committed
    );
    missing.len()
}

#[test]
fn a_value_is_logged_once_and_the_disk_stays_within_its_bound() {
    for (rows, hot) in [(100, 100), (500, 500), (500, 10), (1500, 1500), (1500, 100)] {
        let ((mut rig, disk), mut rng) = (loaded(rows), StdRng::seed_from_u64(1));
        let bound = scaled().log_bytes_floor.max(2 * (rows * BODY) as u64);
        let (first, mut peak) = (rig.log.len(), 0);
        for _ in 0..1000 {
            overwrite(&mut rig, (0..8).map(|_| rng.random_range(0..hot)));
            assert!(!rig.executor.clients_must_wait(0));
            peak = peak.max(bytes_on(&*disk));
        }
        let logged: usize = rig.log[first..].iter().map(Entry::weight).sum();
        let cost = logged as f64 / (8000 * BODY) as f64;
        println!("{hot} hot of {rows}: peak {peak} of {bound}, {cost:.3} bytes logged per byte");
        assert!(peak <= bound && cost < 1.05);
        rig.check();
    }
}

/// Each header then counts for a block, which is half the size of its value.
#[test]
fn inserts_that_arrive_one_at_a_time_cause_no_cleaning() {
    let options = Options { block_bytes: 4096, ..scaled() };
    let mut rig = Rig::new(in_memory(&options).0, options);
    (0..1500).for_each(|row| assert_eq!(rig.write(vec![put(row, 8192)]), 0));
}

#[test]
fn a_store_that_starts_over_keeps_its_values_and_lacks_only_what_it_missed() {
    let ((mut leader, _), (folder, ..)) = (loaded(400), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();

    overwrite(&mut leader, 100..130);
    let missed = leader.reader.applied();
    while leader.reader.chain().start() <= missed {
        overwrite(&mut leader, 0..8);
    }
    let mut standby = folder.start_over(leader.reader.chain().start()).unwrap();
    follow(&mut standby, &leader);
    assert!(matches!(contents(&standby.reader.snapshot()), Err(Error::Missing(_))));
    // It must not forget what it lacks.
    let mut standby = folder.open().unwrap();
    assert!(!standby.reader.is_whole());
    follow(&mut standby, &leader);
    assert_eq!(mend(&mut standby, &leader), 30);
}

#[test]
fn values_that_are_supplied_in_bulk_read_back_after_an_opening() {
    let options = Options { value_file_bytes: 64 << 20, log_bytes_floor: 1 << 30, ..scaled() };
    let mut leader = Rig::new(in_memory(&options).0, options.clone());
    overwrite(&mut leader, 0..10_000);
    let (folder, disk, _) = in_memory(&options);
    let mut standby = folder.open().unwrap();
    let headers = leader.log.iter().map(|it| Entry { values: Arc::default(), ..it.clone() });
    standby.applier.apply(headers.collect()).unwrap();
    standby.settle().unwrap();
    let first = standby.reader.missing(Address::default(), 3500);
    standby.reader.supply(leader.reader.values(&first, usize::MAX).unwrap().0);
    standby.settle().unwrap();
    assert_eq!(mend(&mut standby, &leader), 6500);
    // Steps of two parts, four and one. Each goes on in the last file of the one before.
    assert_eq!(value_files(&*disk).len(), 5);

    let mut standby = folder.open().unwrap();
    standby.settle().unwrap();
    assert_eq!(mend(&mut standby, &leader), 0);
}

#[test]
fn a_search_for_values_goes_in_steps_and_outlasts_a_trim() {
    let options = Options { census_step_rows: 100, ..scaled() };
    let mut leader = Rig::new(in_memory(&options).0, options.clone());
    overwrite(&mut leader, 0..1000);
    let entries = leader.reader.entries(Slot(0), usize::MAX).unwrap();
    let created = entries.iter().flat_map(|it| store::created_values(it).unwrap());
    let created = Vec::from_iter(created.map(|it| (it.address, it.key, it.len)));
    let mut standby = in_memory(&options).0.open().unwrap();
    let headers = entries.into_iter().map(|it| Entry { values: Arc::default(), ..it });
    standby.applier.apply(headers.collect()).unwrap();
    standby.settle().unwrap();
    let mut search = ValueSearch::new(created[10].0);
    assert!(search.step(&standby.reader).unwrap().is_none());

    let end = standby.reader.applied();
    while standby.reader.chain().start() < end {
        overwrite(&mut leader, 1000..1008);
        let new = leader.log.iter().filter(|it| it.tag.slot >= standby.reader.applied());
        standby.applier.apply(new.cloned().collect()).unwrap();
        standby.settle().unwrap();
    }
    let found = search.run(&standby.reader).unwrap();
    assert_eq!((created.len(), found.end), (1000, created[999].0.next()));
    let found = Vec::from_iter(found.values.into_iter().map(|it| (it.address, it.key, it.len)));
    assert!(found == created[10..]);
}

#[test]
fn a_store_is_not_whole_between_a_released_value_and_its_death() {
    let (mut leader, _) = loaded(8);
    let (folder, ..) = in_memory(&scaled());
    let mut standby = folder.open().unwrap();
    (0..10).for_each(|_| overwrite(&mut leader, 0..8));
    let first = leader.reader.entries(Slot(0), 0).unwrap();
    assert!(first[0].values.is_empty(), "they have died, and are not sent");
    standby.applier.apply(first).unwrap();
    assert!(!standby.reader.is_whole());
    standby.settle().unwrap();
    assert!(!standby.reader.is_whole());
    follow(&mut standby, &leader);
    assert_eq!(mend(&mut standby, &leader), 0);
}

/// Seed 52662 with moves. The store is whole once it has applied the death, but its disk is not.
#[test]
fn a_store_is_not_whole_after_a_crash_between_a_released_value_and_its_death() {
    let (mut leader, _) = loaded(8);
    let (folder, ..) = in_memory(&scaled());
    let mut standby = folder.open().unwrap();
    leader.write((0..8).map(delete).collect());
    let [put, deletion] = leader.log.clone().try_into().ok().unwrap();
    standby.applier.apply(vec![Entry { values: Arc::default(), ..put }]).unwrap();
    standby.flusher.work().unwrap();
    standby.applier.apply(vec![deletion]).unwrap();
    assert!(standby.reader.is_whole());
    standby.maintainer.tick(Duration::from_secs(1));
    standby.maintainer.work().unwrap();

    let standby = folder.open().unwrap();
    assert_eq!(standby.reader.applied(), Slot(1));
    assert!(!standby.reader.is_whole());
}

/// The deletion was written before it was committed, so the log does not say that it was.
#[test]
fn values_leave_the_disk_only_once_an_opening_would_apply_their_deaths() {
    let ((mut leader, _), (folder, disk, _)) = (loaded(300), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();
    let (files, first) = (value_files(&*disk).len(), leader.log.len());

    leader.execute(vec![(0..200).map(delete).collect()], None);
    leader.commit(usize::MAX);
    leader.log[first..].iter().for_each(|entry| standby.appender.append(entry.clone()));
    standby.settle().unwrap();
    follow(&mut standby, &leader);
    assert!(value_files(&*disk).len() < files);

    let reader = folder.open().unwrap().reader;
    assert!(reader.is_whole() && contents(&reader.snapshot()).unwrap() == leader.committed);
}

/// The collector takes six steps over these headers, and a trim is ready after fewer.
#[test]
fn a_backlog_is_not_trimmed_before_the_collector_has_followed_it() {
    let options = Options { separate_value_bytes: 2 * BODY, ..scaled() };
    let mut leader = Rig::new(in_memory(&options).0, options.clone());
    let mut standby = in_memory(&options).0.open().unwrap();
    standby.settle().unwrap();
    leader.write(vec![put("value", 2 * BODY)]);
    overwrite(&mut leader, (0..12_000).map(|row| row % 8));

    standby.applier.apply(leader.log.clone()).unwrap();
    while standby.flusher.has_work() {
        standby.flusher.work().unwrap();
    }
    standby.settle().unwrap();
    assert_eq!(mend(&mut standby, &leader), 0);
}

#[test]
fn a_store_that_had_all_values_is_whole_as_soon_as_it_is_opened() {
    let (mut rig, disk) = loaded(300);
    overwrite(&mut rig, 0..300);
    disk.crash(&mut StdRng::seed_from_u64(0));
    assert!(rig.folder.open().unwrap().reader.is_whole());
}

/// The power failed when the second of two trimmed segments was gone, and the first was not.
#[test]
fn a_lost_mark_beside_a_hole_below_the_trim_point_costs_no_store() {
    let (mut rig, disk) = loaded(600);
    let names = || Vec::from_iter(disk.list().unwrap().into_iter().map(|(name, _)| name));
    let oldest_segment =
        || names().into_iter().filter(|it| it.ends_with(".segment")).min().unwrap();
    let (first, mut content) = (oldest_segment(), Vec::new());
    assert!(!first.contains("open"));
    disk.edit(&first, |bytes| content.clone_from(bytes));
    (0..30).for_each(|_| overwrite(&mut rig, 0..600));
    assert_ne!(oldest_segment(), first);
    disk.create(&first, 0).unwrap();
    disk.edit(&first, |bytes| *bytes = content);
    disk.remove(names().iter().find(|it| it.contains(".values-")).unwrap()).unwrap();
    rig.folder.open().unwrap();
}

#[test]
fn rot_and_a_lost_file_cost_only_the_values_in_them() {
    let ((leader, _), (folder, disk, _)) = (loaded(300), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    let files = value_files(&*disk);
    disk.edit(&files[0], |bytes| bytes[5000] ^= 1);
    for _ in 0..20 {
        standby.maintainer.tick(Duration::from_secs(1));
        standby.settle().unwrap();
    }
    assert_eq!(mend(&mut standby, &leader), 1);

    disk.remove(&files[3]).unwrap();
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    assert!((30..=40).contains(&mend(&mut standby, &leader)));
    assert!(standby.reader.fault().is_none());
}

#[test]
fn rot_in_a_value_that_is_not_committed_leaves_the_store_whole() {
    let ((mut leader, _), (folder, disk, _)) = (loaded(16), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    (0..100).for_each(|row| leader.execute(vec![vec![put(row, BODY)]], None));
    let uncommitted = leader.entries().skip(leader.log.len());
    uncommitted.for_each(|entry| standby.appender.append(entry.clone()));
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();
    disk.edit(&value_files(&*disk)[1], |bytes| bytes[5000] ^= 1);
    for _ in 0..20 {
        standby.maintainer.tick(Duration::from_secs(1));
        standby.settle().unwrap();
    }
    assert!(standby.reader.is_whole());
}

#[test]
fn an_uncommitted_entry_comes_back_only_with_its_values() {
    let ((mut leader, _), (folder, disk, _)) = (loaded(16), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    (0..100).for_each(|row| leader.execute(vec![vec![put(row, BODY)]], None));
    let uncommitted = leader.entries().skip(leader.log.len());
    uncommitted.for_each(|entry| standby.appender.append(entry.clone()));
    standby.settle().unwrap();
    disk.remove(&value_files(&*disk)[1]).unwrap();
    let suffix = folder.open().unwrap().appender.uncommitted();
    assert!((1..100).contains(&suffix.len()), "{} came back", suffix.len());
    assert!(suffix.iter().all(|entry| entry.values.len() == 1));
}

#[test]
fn values_of_a_dealing_that_lost_are_not_kept_by_starting_over() {
    let ((mut leader, _), (folder, ..)) = (loaded(16), in_memory(&scaled()));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    leader.execute(vec![vec![put("lost", BODY)]], None);
    leader.execute(vec![vec![put("lost too", BODY)]], None);
    leader
        .entries()
        .skip(leader.log.len())
        .for_each(|entry| standby.appender.append(entry.clone()));
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();

    leader.change_leader();
    leader.write(vec![put("won", BODY)]);
    let missed = leader.reader.applied();
    while leader.reader.chain().start() <= missed {
        overwrite(&mut leader, 0..8);
    }
    let mut standby = folder.start_over(leader.reader.chain().start()).unwrap();
    follow(&mut standby, &leader);
    assert_eq!(mend(&mut standby, &leader), 1);
}

#[test]
fn a_snapshot_keeps_its_values_until_it_is_dropped() {
    let (mut rig, disk) = loaded(200);
    let (snapshot, shown) = (rig.reader.snapshot(), rig.committed.clone());
    rig.write((0..200).map(delete).collect());
    rig.idle();
    assert!(contents(&snapshot).unwrap() == shown);
    drop(snapshot);
    rig.idle();
    assert!(value_files(&*disk).len() <= 1);
}

#[test]
fn a_pass_deals_every_value_afresh_at_its_pace_and_outlasts_a_leader() {
    let options = Options {
        redeal_pace: config::Pace::fixed(1 << 20),
        batch_bytes_max: 128 << 10,
        ..scaled()
    };
    let mut rig = Rig::new(in_memory(&options).0, options);
    overwrite(&mut rig, 0..600);
    rig.write(vec![Step::BeginPass(Pass::Values)]);
    let (begun, mut rng) = (rig.reader.applied(), StdRng::seed_from_u64(0));
    let mut steps = 0;
    while rig.reader.usage().pass.is_some() {
        assert!(rig.reader.usage().dealt_from < begun && steps < 2000);
        rig.pass(Duration::from_millis(20));
        rig.write(vec![put(rng.random_range(0..600), BODY)]);
        steps += 1;
        if steps == 50 {
            rig.change_leader();
        }
    }
    assert!(steps > 150, "4.8 MB, less what clients replaced, took {steps} steps of 20 ms");
    rig.idle();
    let snapshot = rig.reader.snapshot();
    let live = Vec::from_iter(snapshot.live().unwrap().iter_from(Address::default()));
    assert!(live[0].slot >= begun && rig.reader.usage().dealt_from >= begun);
    rig.check();
}

#[test]
fn a_pass_over_headers_sends_no_value() {
    let (mut rig, _) = loaded(100);
    rig.write(vec![Step::BeginPass(Pass::Headers)]);
    let begun = rig.reader.applied();
    rig.idle();
    assert!(rig.reader.usage().pass.is_none() && rig.reader.chain().start() >= begun);
    assert!(rig.log[begun.0 as usize..].iter().all(|entry| entry.values.is_empty()));
    assert_eq!(rig.reader.usage().dealt_from, Slot(0));
    rig.check();
}

/// Until the flusher has run, the files still hold the values of the entry that lost.
#[test]
fn a_value_that_lost_is_not_taken_for_damage() {
    let ((mut loser, _), (mut leader, _)) = (loaded(0), loaded(0));
    loser.write(vec![put(0, BODY)]);
    leader.write(vec![put(1, BODY)]);
    let [lost, won] =
        [&loser, &leader].map(|rig| rig.log.iter().find(|it| !it.values.is_empty()).unwrap());
    assert!(lost.values[0].address == won.values[0].address);

    let mut store = in_memory(&scaled()).0.open().unwrap();
    let mut lost = lost.clone();
    lost.tag.dealing.0 ^= 1;
    store.appender.append(lost);
    store.flusher.work().unwrap();
    store.applier.apply(vec![Entry { values: Arc::default(), ..won.clone() }]).unwrap();
    assert!(store.reader.entries(Slot(0), 1 << 20).unwrap()[0].values.is_empty());
    assert!(store.reader.values(&[won.values[0].address], 1 << 20).unwrap().0.is_empty());
    assert!(matches!(contents(&store.reader.snapshot()), Err(Error::Missing(_))));
    store.settle().unwrap();
    assert_eq!(mend(&mut store, &leader), 1);
}

/// Overwrites until clients must wait, and returns how many writes that took.
fn overwrite_until_held(rig: &mut Rig, disk: &dyn Disk, mut step: impl FnMut(&mut Rig)) -> usize {
    let held_after = (0..2000).position(|write| {
        rig.execute(vec![vec![put(write % 100, BODY)]], None);
        rig.commit(usize::MAX);
        step(rig);
        assert!(bytes_on(disk) <= scaled().log_bytes_floor, "past the bound after {write} writes");
        rig.executor.clients_must_wait(0)
    });
    held_after.expect("the garbage goes nowhere")
}

#[test]
fn clients_wait_at_the_bound_while_the_maintainer_is_slow() {
    let (mut rig, disk) = loaded(100);
    let writes = overwrite_until_held(&mut rig, &*disk, |rig| rig.store.flusher.work().unwrap());
    assert!(writes > 700, "clients were held after {writes} writes");
    rig.settle();
    rig.idle();
    assert!(!rig.executor.clients_must_wait(0));
}

#[test]
fn clients_wait_at_the_bound_while_an_old_snapshot_keeps_dead_values() {
    let (mut rig, disk) = loaded(100);
    let snapshot = rig.reader.snapshot();
    overwrite_until_held(&mut rig, &*disk, Rig::settle);
    drop(snapshot);
    rig.idle();
    assert!(!rig.executor.clients_must_wait(0));
}

#[test]
fn deletes_that_drop_the_bound_hold_no_client() {
    let (mut rig, _) = loaded(2000);
    let _snapshot = rig.reader.snapshot();
    assert!(!rig.executor.clients_must_wait(0));
    rig.write((0..1900).map(delete).collect());
    assert!(!rig.executor.clients_must_wait(0));
}

/// 3.2 MB live, so the usual bound lies far above this.
const QUOTA: u64 = 4 << 20;
const RESERVE: u64 = 1 << 20;

/// A leader, and a standby that has all of its log. Another shard may share the standby's quota.
fn standby_with_quota(neighbours_bytes: u64) -> (Rig, Folder, Store) {
    let quota_bytes = Some(QUOTA + neighbours_bytes);
    let options = Options { quota_bytes, reserve_bytes: RESERVE, ..scaled() };
    options.account.post(9u8, Claim { used_bytes: neighbours_bytes, ..Claim::default() });
    let ((leader, _), (folder, ..)) = (loaded(400), in_memory(&options));
    let mut standby = folder.open().unwrap();
    follow(&mut standby, &leader);
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();
    (leader, folder, standby)
}

/// Its maintainer works only while it waits for that. Returns the most that it held.
fn follow_ahead_of_cleaning(standby: &mut Store, leader: &Rig) -> u64 {
    let mut peak = 0;
    for entry in &leader.log[standby.reader.applied().0 as usize..] {
        if standby.reader.must_wait_for_compaction(0) {
            standby.maintainer.tick(Duration::from_millis(100));
            standby.settle().unwrap();
            assert!(!standby.reader.must_wait_for_compaction(0), "it would wait for ever");
        }
        standby.applier.apply(vec![entry.clone()]).unwrap();
        standby.flusher.work().unwrap();
        peak = peak.max(standby.reader.bytes_on_disk());
    }
    peak
}

#[test]
fn a_standby_waits_at_its_quota_while_the_maintainer_is_slow() {
    for neighbours_bytes in [0, 1 << 30] {
        let (mut leader, _folder, mut standby) = standby_with_quota(neighbours_bytes);
        overwrite(&mut leader, (0..1200).map(|it| it * 7 % 400));
        let peak = follow_ahead_of_cleaning(&mut standby, &leader);
        assert!((QUOTA..QUOTA + RESERVE).contains(&peak), "it held {peak} bytes");
    }
}

#[test]
fn a_standby_that_started_over_waits_at_its_quota_until_the_kept_values_are_dropped() {
    let (mut leader, folder, _) = standby_with_quota(0);
    overwrite(&mut leader, 0..8);
    // No batch has set this trim point yet, so it cannot tell which values are dead.
    let mut standby = folder.start_over(leader.reader.applied()).unwrap();
    overwrite(&mut leader, 0..400);
    let peak = follow_ahead_of_cleaning(&mut standby, &leader);
    assert!(!standby.reader.has_all_rows());
    assert!((QUOTA..QUOTA + RESERVE).contains(&peak), "it held {peak} bytes");
}

#[test]
fn a_standby_that_started_over_drops_only_as_many_kept_values_as_its_bound_needs() {
    let ((mut leader, _), (folder, ..)) = (loaded(1500), in_memory(&scaled()));
    let bound = 2 * 1500 * BODY as u64;
    let mut standby = folder.open().unwrap();
    for _ in 0..100 {
        overwrite(&mut leader, 1000..1008);
        standby.applier.apply(leader.log[standby.reader.applied().0 as usize..].to_vec()).unwrap();
        standby.maintainer.tick(Duration::from_secs(1));
        standby.settle().unwrap();
    }
    overwrite(&mut leader, 1000..1008);
    let mut standby = folder.start_over(leader.reader.applied()).unwrap();
    overwrite(&mut leader, (0..800).map(|it| 1000 + it % 500));
    let peak = follow_ahead_of_cleaning(&mut standby, &leader);
    assert!(!standby.reader.has_all_rows() && peak <= bound, "it held {peak} bytes");

    leader.write(vec![Step::BeginPass(Pass::Headers)]);
    leader.idle();
    standby.applier.apply(leader.log[standby.reader.applied().0 as usize..].to_vec()).unwrap();
    standby.settle().unwrap();
    assert!(mend(&mut standby, &leader) < 500);
}

#[test]
fn a_standby_whose_live_values_exceed_its_quota_still_gets_to_the_deletes() {
    let (mut leader, _folder, mut standby) = standby_with_quota(0);
    overwrite(&mut leader, (400..1000).chain(0..400));
    leader.write((100..1000).map(delete).collect());
    leader.idle();
    assert!(follow_ahead_of_cleaning(&mut standby, &leader) > QUOTA + RESERVE);
    standby.settle().unwrap();
    assert!(standby.reader.bytes_on_disk() < QUOTA);
}

/// TQ3. A change of the configuration is such a command, and may be large.
#[test]
fn a_command_that_heeds_no_hold_is_not_rationed_by_its_size() {
    let (mut rig, _) = loaded(8);
    let large = || vec![Step::Put { key: b"k".into(), head: vec![0; 20_000], body_len: 0 }];
    (0..8).for_each(|_| _ = rig.write(large()));
    rig.low_on_space = true;
    let room = paxos::Room { is_critical: true, ..Default::default() };
    for _ in 0..4 {
        let work = rig.work(vec![crate::script::encode(&large())]);
        rig.executor.run(store::Work { room, ..work }).unwrap();
        assert!(rig.executor.standing().is_squeezing && rig.executor.refused().is_empty());
    }
}
