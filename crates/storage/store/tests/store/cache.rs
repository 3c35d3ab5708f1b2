//! What is read from memory, and what must go to the disk.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use segments::{Disk, MemoryDisk};
use store::{Cache, EXPIRY_INTERVAL, Error, Folder, Options, Progress, Row, View, Warmer, Work};

use crate::rig::{Rig, files, in_memory, options};
use crate::script::{Step, contents, encode, follow, put};

const BODY: usize = 8000;
const SMALL_BODY: usize = 100;

fn without_tail() -> Options {
    Options { separate_value_bytes: 1024, recent_bytes: 0, ..options(256 << 10, 100) }
}

fn loaded(options: Options, rows: usize, body_len: usize) -> (Rig, Arc<MemoryDisk>) {
    let (folder, disk, _) = in_memory(&options);
    let mut rig = Rig::new(folder, options);
    rig.write((0..rows).map(|row| put(row, body_len)).collect());
    (rig, disk)
}

fn is_in_memory(rig: &Rig) -> bool {
    match contents(&rig.reader.snapshot().in_memory()) {
        Ok(map) => assert!(map == rig.committed),
        Err(Error::WouldBlock) => return false,
        Err(error) => panic!("{error}"),
    }
    true
}

#[test]
fn a_body_needs_the_disk_only_the_first_time() {
    for body_len in [SMALL_BODY, BODY] {
        let (rig, _) = loaded(without_tail(), 10, body_len);
        assert!(!is_in_memory(&rig) && rig.reader.fault().is_none());
        rig.check();
        assert!(is_in_memory(&rig));
    }
}

#[test]
fn what_was_just_saved_is_in_memory_until_it_expires() {
    let (mut rig, _) = loaded(Options { recent_bytes: 1 << 20, ..without_tail() }, 10, BODY);
    for _ in 0..2 {
        assert!(is_in_memory(&rig));
        rig.pass(EXPIRY_INTERVAL);
        rig.settle();
    }
    assert!(!is_in_memory(&rig));
}

#[test]
fn a_scan_gets_each_body_in_its_place_and_caches_none() {
    let (mut rig, _) = loaded(without_tail(), 300, BODY);
    for first in 0..5 {
        rig.write((first..300).step_by(7).map(|row| put(row, SMALL_BODY + row)).collect());
        rig.write((first..300).step_by(11).map(|row| put(row, 8 * BODY + row)).collect());
    }
    let snapshot = rig.reader.snapshot();
    let rows: Vec<Row> = snapshot.scan(b"", None).map(|it| it.unwrap().1).collect();
    let bodies = snapshot.bodies(&rows).unwrap();
    assert!(bodies.iter().eq(rig.committed.values().map(|(_, body)| body)));
    assert!(rows.iter().all(|row| snapshot.in_memory().body(row).is_err()));
}

#[test]
fn stores_that_share_a_cache_keep_their_own_bodies() {
    let shared = Options { cache: Cache::new(1 << 20), ..without_tail() };
    for body_len in [BODY, BODY + 1, SMALL_BODY, SMALL_BODY + 1] {
        loaded(shared.clone(), 1, body_len).0.check();
    }
}

#[test]
fn the_scrub_finds_rot_under_a_cached_value() {
    let (mut rig, disk) = loaded(without_tail(), 10, BODY);
    rig.check();
    for (name, _) in disk.list().unwrap().iter().filter(|(name, _)| name.ends_with(".values")) {
        disk.edit(name, |bytes| bytes[1000] ^= 1);
    }
    rig.check();
    for _ in 0..3 {
        rig.pass(Duration::from_secs(1));
        rig.settle();
    }
    assert_eq!(rig.reader.missing_count(), 1);
}

#[test]
fn the_real_index_gives_the_same_rows_with_any_cache_and_without_waiting() {
    for cache_bytes in [0, 64 << 20] {
        let (path, cache) = (tempfile::tempdir().unwrap(), Cache::new(cache_bytes));
        let options = Options { cache, checkpoint_bytes: 1, ..without_tail() };
        let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options);
        rig.write((0..5000).map(|row| put(2 * row, 0)).collect());
        // Another thread saves the checkpoint. Once it has begun, opening waits for it.
        while files(&path.path().join("index")).iter().all(|file| is_small(file)) {
            rig.settle();
        }
        rig.resume(rig.folder.open().unwrap());
        let snapshot = rig.reader.snapshot();
        for from in (0..10_000).step_by(37).map(|row| row.to_string().into_bytes()) {
            let to = rig.committed.range(from.clone()..).nth(70).map(|(key, _)| &key[..]);
            let expected = rig.committed.range(from.clone()..).take(70).map(|(key, _)| key.clone());
            let expected = Vec::from_iter(expected);
            let keys = |scan: store::Scan| -> store::Result<Vec<_>> {
                scan.map(|found| Ok(found?.0.to_vec())).collect()
            };
            assert!(keys(snapshot.scan(&from, to)).unwrap() == expected);
            match keys(snapshot.in_memory().scan(&from, to)) {
                Ok(found) => assert!(found == expected),
                Err(error) => assert!(matches!(error, Error::WouldBlock) && cache_bytes == 0),
            }
        }
    }
}

fn is_small(file: &Path) -> bool {
    file.metadata().is_ok_and(|it| it.len() < 20_000)
}

#[test]
fn a_command_that_needs_the_disk_is_undone_and_overtaken_until_it_has_been_warmed() {
    let (mut rig, _) = loaded(without_tail(), 10, BODY);
    let cold = vec![put("half done", 1), Step::Scan(b"0".into(), Some(b"5".into()))];
    let after = vec![Step::Get(b"half done".into())];
    let run = |rig: &mut Rig, commands: &[&Vec<Step>]| {
        let must_not_wait = vec![true; commands.len()];
        let work = Work { must_not_wait, ..rig.work(commands.iter().map(encode).collect()) };
        let replies = rig.executor.run(work).unwrap().into_iter().flat_map(|it| it.replies);
        (Vec::from_iter(replies.flatten()), rig.executor.passed_over().to_vec())
    };
    let mut model = rig.committed.clone();
    assert!(run(&mut rig, &[&cold, &after]) == (vec![follow(&mut model, &after)], vec![0]));

    assert!(Warmer::new(&rig.executor).warm(&encode(&cold), &Progress::in_steps_of(1)));
    let replies = vec![follow(&mut model, &cold), follow(&mut model, &after)];
    assert!(run(&mut rig, &[&cold, &after]) == (replies, vec![]));
}
