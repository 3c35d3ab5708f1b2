//! When the log is cleaned, how far, and at what cost.

use std::sync::Arc;
use std::time::Duration;

use paxos::Slot;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, RealDisk};
use store::index::MemoryIndex;
use store::{Folder, Options, Store, View};

use crate::rig::{Rig, files, in_memory, options};
use crate::script::{delete, put};

const SEGMENT: u64 = 64 << 10;

/// The same proportion as the defaults: 2 GB in segments of 64 MiB.
fn scaled() -> Options {
    options(SEGMENT, 30)
}

fn rig() -> Rig {
    Rig::new(in_memory(&scaled()).0, scaled())
}

fn bytes_on(disk: &dyn Disk) -> u64 {
    disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum()
}

fn fill(rig: &mut Rig, rows: usize) {
    for row in 0..rows {
        assert_eq!(rig.write(vec![put(row, 8000)]), 0, "inserts leave nothing to clean");
    }
}

#[test]
fn inserts_and_idleness_cause_no_cleaning() {
    let mut rig = rig();
    fill(&mut rig, 1000);
    rig.idle();
    assert_eq!((rig.log.len(), rig.reader.chain().start()), (1000, Slot(0)));
}

/// Each takes three blocks for two blocks' worth of value, which is the most that 8 KB can waste.
#[test]
fn inserts_that_arrive_one_at_a_time_cause_no_cleaning() {
    let options = Options { block_bytes: 4096, ..scaled() };
    let mut rig = Rig::new(in_memory(&options).0, options);
    (0..400).for_each(|row| assert_eq!(rig.write(vec![put(row, 8192)]), 0));
}

/// The floor and twice the live bytes meet at 120 rows, which is where the bound is tightest.
#[test]
fn the_disk_levels_off_within_the_bound_and_clients_never_wait() {
    for (rows, hot) in [(20, 20), (120, 120), (120, 2), (500, 500), (500, 2)] {
        let (folder, disk, _) = in_memory(&scaled());
        let (mut rig, mut rng) = (Rig::new(folder, scaled()), StdRng::seed_from_u64(1));
        fill(&mut rig, rows);
        let bound = scaled().log_bytes_floor.max(2 * 8000 * rows as u64);
        let (mut peak, mut most_jobs) = (0, 0);
        for _ in 0..4000 {
            most_jobs = most_jobs.max(rig.write(vec![put(rng.random_range(0..hot), 8000)]));
            assert!(!rig.executor.clients_must_wait(0));
            peak = peak.max(bytes_on(&*disk));
        }
        let logged: usize = rig.log[rows..].iter().map(|entry| entry.batch.len()).sum();
        let cost = logged as f64 / (4000.0 * 8000.0);
        println!("{hot} hot of {rows}: peak {peak} of {bound}, {cost:.2} bytes logged per byte");
        assert!(peak <= bound && most_jobs <= 16 && cost < 4.0);
        rig.check();
    }
}

/// The most that 50 writes in a row logged, for each of their own bytes, and the peak on disk.
fn worst_of_hot_writes(rig: &mut Rig, disk: &dyn Disk) -> (f64, u64) {
    let (mut burst, mut peak) = (0, 0);
    for _ in 0..40 {
        let first = rig.log.len();
        for _ in 0..50 {
            rig.write(vec![put(0, 8000)]);
            peak = peak.max(bytes_on(disk));
        }
        burst = rig.log[first..].iter().map(|entry| entry.batch.len()).sum::<usize>().max(burst);
    }
    (burst as f64 / (50.0 * 8000.0), peak)
}

#[test]
fn the_cold_rows_of_a_bulk_load_are_rewritten_at_an_even_pace() {
    let (folder, disk, _) = in_memory(&scaled());
    let mut rig = Rig::new(folder, scaled());
    fill(&mut rig, 500);
    let (burst, _) = worst_of_hot_writes(&mut rig, &*disk);
    assert!(burst < 3.5, "{burst:.1} bytes logged per byte");
}

/// Rows that were overwritten once and then left alone are expected to die, and do not.
#[test]
fn the_bound_has_slack_even_when_the_forecast_is_wrong() {
    for (rows, new_leader) in [(120, false), (120, true), (500, false), (500, true)] {
        let (folder, disk, _) = in_memory(&scaled());
        let mut rig = Rig::new(folder, scaled());
        (0..3 * rows).for_each(|write| _ = rig.write(vec![put(write % rows, 8000)]));
        if new_leader {
            rig.change_leader();
        }
        let bound = scaled().log_bytes_floor.max(2 * 8000 * rows as u64);
        let (_, peak) = worst_of_hot_writes(&mut rig, &*disk);
        println!("{rows} rows: peak {peak} of {bound}");
        assert!(peak < bound - bound / 25);
    }
}

#[test]
fn a_flusher_that_was_held_up_trims_as_it_catches_up() {
    let options = Options { checkpoint_bytes: 2 * SEGMENT, ..scaled() };
    let (folder, disk, _) = in_memory(&options);
    let mut rig = Rig::new(folder, options);
    (0..1000).for_each(|write| _ = rig.write(vec![put(write % 50, 8000)]));
    disk.set_capacity(scaled().log_bytes_floor);
    for write in 0..100 {
        rig.collect_garbage();
        rig.execute(vec![vec![put(write % 50, 8000)]], None);
        rig.commit(usize::MAX);
    }
    assert!(bytes_on(&*disk) + rig.reader.usage().unwritten_bytes > scaled().log_bytes_floor);
    rig.settle();
    rig.check();
}

#[test]
fn deleting_much_of_a_full_log_holds_no_client_up() {
    let mut rig = rig();
    fill(&mut rig, 1000);
    (0..2000).for_each(|write| _ = rig.write(vec![put(write % 10, 8000)]));
    rig.write((500..1000).map(delete).collect());
    for _ in 0..1000 {
        let first = rig.log.len();
        rig.execute((0..8).map(|row| vec![put(row, 1000)]).collect(), None);
        assert!(!rig.executor.clients_must_wait(0));
        rig.write(Vec::new());
        assert!(rig.log.len() - first < 12, "cleaning crowds clients out");
    }
    assert!(rig.reader.usage().log_bytes < 2 * rig.reader.usage().live_bytes);
}

#[test]
fn tiny_writes_synced_one_by_one_stay_within_the_bound() {
    let options = Options { block_bytes: 4096, gc_job_bytes: 64 << 10, ..options(2 * SEGMENT, 8) };
    let path = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(path.path()).unwrap());
    let folder = Folder::new(disk.clone(), Arc::new(MemoryIndex::new()), options.clone());
    let mut rig = Rig::new(folder, options.clone());
    for write in 0..400 {
        rig.write(vec![put(write % 50, 10)]);
        assert!(bytes_on(&*disk) <= options.log_bytes_floor);
    }
}

#[test]
fn clients_wait_at_the_limit_until_cleaning_catches_up() {
    let mut rig = rig();
    while !rig.executor.clients_must_wait(0) {
        rig.execute(vec![vec![put("hot", 8000)]], None);
        rig.commit(1);
        assert!(rig.reader.usage().log_bytes < scaled().log_bytes_floor);
    }
    rig.write(Vec::new());
    assert!(!rig.executor.clients_must_wait(0));
}

#[test]
fn an_idle_store_cleans_up_after_deletes_and_then_rests() {
    let mut rig = rig();
    fill(&mut rig, 1000);
    rig.write((50..1000).map(delete).collect());
    rig.idle();
    assert!(rig.reader.usage().log_bytes < scaled().log_bytes_floor);
    rig.check();
}

#[test]
fn a_delete_in_flight_is_not_undone_by_a_slice() {
    let mut rig = rig();
    rig.write(vec![put("doomed", 100)]);
    let chunk = loop {
        rig.execute(vec![vec![put("hot", 8000)]], None);
        rig.commit(1);
        if let Some(chunk) = rig.gc_scanner.scan(&rig.executor).unwrap() {
            break chunk;
        }
    };
    rig.execute(vec![vec![delete("doomed")]], None);
    rig.execute(Vec::new(), Some(chunk));
    rig.commit(usize::MAX);
    assert!(rig.reader.snapshot().get(b"doomed").unwrap().is_none());
}

#[test]
fn a_gc_job_may_run_after_the_next_leader_has_trimmed_its_entries() {
    let mut rig = rig();
    let job = loop {
        rig.execute(vec![vec![put("hot", 8000)]], None);
        rig.commit(1);
        if let Some(job) = rig.gc_scanner.next_job() {
            break job;
        }
    };
    rig.change_leader();
    while rig.reader.chain().start().0 == 0 {
        rig.write(vec![put("hot", 8000)]);
    }
    assert!(job.run().is_ok());
}

#[test]
fn low_space_is_won_back_by_deletes_and_nothing_spins() {
    let options = Options { quota_bytes: Some(20 * SEGMENT), ..scaled() };
    let mut rig = Rig::new(in_memory(&options).0, options);
    fill(&mut rig, 180);
    assert!(rig.reader.usage().low_on_space);
    rig.low_on_space = true;
    rig.idle();
    assert_eq!(rig.log.len(), 180, "with no garbage there is nothing to gain");

    rig.write((120..180).map(delete).collect());
    rig.idle();
    assert!(!rig.reader.usage().low_on_space);
    rig.check();
}

#[test]
fn a_store_that_has_just_started_over_shows_only_what_is_on_its_own_disk() {
    let mut rig = Rig::new(in_memory(&scaled()).0, scaled());
    while rig.reader.chain().start() == Slot(0) {
        rig.write(vec![put("hot", 8000)]);
    }
    let trim = rig.reader.chain().start();
    let Store { mut applier, mut flusher, reader, .. } = rig.folder.start_over(trim).unwrap();
    applier.apply(vec![rig.log[trim.0 as usize].clone()]).unwrap();
    flusher.work().unwrap();
    assert!((8000..20_000).contains(&reader.bytes_on_disk()));
}

#[test]
fn a_snapshot_keeps_its_segments_until_it_is_dropped() {
    let (folder, disk, _) = in_memory(&scaled());
    let mut rig = Rig::new(folder, scaled());
    rig.write(vec![put("old", 8000)]);
    let snapshot = rig.reader.snapshot();
    for _ in 0..1000 {
        rig.write(vec![put("old", 7000)]);
    }
    let row = snapshot.get(b"old").unwrap().unwrap();
    assert_eq!(snapshot.body(&row).unwrap().len(), 8000);

    drop(snapshot);
    rig.settle();
    assert!(disk.list().unwrap().len() <= 30);
}

#[test]
fn one_pass_erases_a_deleted_row_from_every_file() {
    const SECRET: &str = "zq-patient-jane-roe";
    let path = tempfile::tempdir().unwrap();
    let holders = |part: &str| {
        let holds = |file: &std::path::Path| {
            let bytes = crate::rig::read_decrypted(file);
            bytes.windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
        };
        files(&path.path().join(part)).iter().filter(|file| holds(file)).count()
    };
    let mut rig = Rig::new(Folder::lock(path.path(), scaled()).unwrap(), scaled());
    let churn = |rig: &mut Rig| rig.write((0..4).map(|row| put(row, 8000)).collect());
    rig.write(vec![put(SECRET, 8000)]);
    while rig.reader.chain().start() == Slot(0) || rig.reader.checkpointed() == Slot(0) {
        churn(&mut rig);
    }
    // Opening again waits for the index's threads to put down their files.
    rig.resume(rig.folder.open().unwrap());
    assert!(holders("log") > 0 && holders("index") > 0);

    rig.write(vec![delete(SECRET)]);
    let deleted = rig.reader.applied();
    while rig.reader.chain().start() < deleted {
        churn(&mut rig);
    }
    // What is left to do happens in the background.
    for _ in 0..600 {
        rig.pass(Duration::from_secs(1));
        rig.idle();
        if holders("") == 0 {
            return rig.check();
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    panic!("{} segments and {} index files hold the row", holders("log"), holders("index"));
}

#[test]
fn a_purge_that_lacked_room_is_done_once_there_is_some() {
    let (folder, disk, _) = in_memory(&scaled());
    let mut rig = Rig::new(folder, scaled());
    let oldest_on_disk = || segments::Reader::open(disk.clone()).unwrap().span().start;
    let mut rng = StdRng::seed_from_u64(0);
    while oldest_on_disk() == rig.reader.chain().start().0 {
        rig.write(vec![put("hot", rng.random_range(0..8000))]);
        rig.idle();
    }
    let bytes = || disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum::<u64>();
    let mut bytes_after_a_rest = |capacity_bytes| {
        disk.set_capacity(capacity_bytes);
        for _ in 0..60 {
            rig.pass(Duration::from_secs(1));
            rig.settle();
        }
        bytes()
    };
    let cramped = bytes_after_a_rest(bytes() + scaled().segment_bytes);
    assert!(bytes_after_a_rest(1 << 40) < cramped);
}

/// A merge tree drops deletes that reach its bottom, which is wrong while another lies beneath.
#[test]
fn a_delete_outlasts_the_merges_of_the_index() {
    let options = Options { checkpoint_bytes: 1, ..scaled() };
    let path = tempfile::tempdir().unwrap();
    let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options);
    // Gives the index's threads a turn.
    let write_slowly = |rig: &mut Rig, step| {
        rig.write(vec![step]);
        std::thread::sleep(Duration::from_millis(10));
    };
    rig.write(vec![put("doomed", 100)]);
    while rig.reader.chain().start() == Slot(0) {
        rig.write(vec![put("hot", 8000)]);
    }
    (0..30).for_each(|_| write_slowly(&mut rig, put("hot", 0)));
    rig.write(vec![delete("doomed")]);
    for _ in 0..100 {
        write_slowly(&mut rig, put("hot", 0));
        rig.check();
    }
}
