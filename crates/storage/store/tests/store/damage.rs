//! Disks that misbehave, and folders that are not what they should be.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dealing::Plaintext;
use paxos::{ClusterId, ShardId, Slot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, MemoryDisk};
use store::index::MemoryIndex;
use store::{Error, Folder, Options, Pass, Result, Store};
use tempfile::TempDir;

use crate::rig::{Rig, files, in_memory, options};
use crate::script::{Map, Step, contents, delete, put};

fn small() -> Options {
    Options { recent_bytes: 0, checkpoint_bytes: 64 << 10, ..options(32 << 10, 12) }
}

/// Leaves overwritten rows, deleted ones, and a trim point that has moved.
fn used(folder: Folder) -> Rig {
    let mut rig = Rig::new(folder, small());
    for round in 0..60 {
        let rows = (0..8).map(|row| put((round * 8 + row) % 70, 1000 + round));
        rig.write(rows.chain([delete(round)]).collect());
    }
    assert!(rig.reader.chain().start() > Slot(0));
    rig
}

/// The entries that the folder lacks may come from other keepers; the rest must be right.
pub fn read_back(folder: &Folder, log: &[dealing::Entry]) -> Result<Map> {
    let Store { mut applier, reader, .. } = folder.open()?;
    applier.apply(log[reader.applied().0 as usize..].to_vec())?;
    contents(&reader.snapshot()).inspect_err(|_| assert!(reader.fault().is_some()))
}

pub fn copy(from: &Path) -> TempDir {
    let to = tempfile::tempdir().unwrap();
    for file in files(from) {
        let copy = to.path().join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    to
}

#[test]
fn a_flipped_bit_or_a_lost_file_never_gives_a_wrong_answer() {
    let original = tempfile::tempdir().unwrap();
    let (log, committed) = {
        let rig = used(Folder::lock(original.path(), small()).unwrap());
        (rig.log.clone(), rig.committed.clone())
    };
    let (mut rng, mut noticed) = (StdRng::seed_from_u64(1), 0);
    for file in files(original.path()) {
        let name = file.strip_prefix(original.path()).unwrap();
        for round in 0..if name.starts_with("index") { 12 } else { 2 } {
            let path = copy(original.path());
            let mut bytes = fs::read(&file).unwrap();
            fs::remove_file(path.path().join(name)).unwrap();
            if round > 0 && !bytes.is_empty() {
                let at = rng.random_range(0..bytes.len());
                bytes[at] ^= 1 << rng.random_range(0..8);
                fs::write(path.path().join(name), bytes).unwrap();
            }
            match read_back(&Folder::lock(path.path(), small()).unwrap(), &log) {
                Ok(map) => assert!(map == committed, "wrong after harming {name:?}"),
                Err(Error::Damaged(_)) => noticed += 1,
                Err(other) => panic!("harming {name:?} gave: {other}"),
            }
        }
    }
    assert!(noticed > 10);
}

#[test]
fn the_scrub_finds_rot_that_no_client_has_read() {
    let (folder, disk, _) = in_memory(&small());
    let mut rig = used(folder);
    rig.pass(Duration::from_secs(1));
    rig.settle();

    let mut names = disk.list().unwrap();
    names.sort();
    disk.edit(&names[names.len() / 2].0, |bytes| bytes[5000] ^= 1);
    assert!(!rig.store.maintainer.has_work(), "the scrub is paced");
    rig.pass(Duration::from_secs(1));
    assert!(matches!(rig.store.maintainer.work(), Err(Error::Damaged(_))));
    assert!(rig.reader.fault().is_some() && rig.store.applier.apply(Vec::new()).is_err());

    rig.resume(rig.folder.start_over(rig.reader.chain().start()).unwrap());
    rig.check();
}

/// Each second brings 2 MB of headers or of values, and the scrub reads 1 MiB.
#[test]
fn the_scrub_comes_round_however_fast_the_log_grows() {
    for (extension, separate_value_bytes) in [(".values", 1000), (".segment", usize::MAX)] {
        let options = Options {
            separate_value_bytes,
            scrub_pace: config::Pace::fixed(1 << 20),
            ..options(256 << 10, 100_000)
        };
        let (folder, disk, _) = in_memory(&options);
        let mut rig = Rig::new(folder, options);
        let is_noticed = (0..20).any(|second| {
            if second == 4 {
                let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
                let oldest = names.filter(|name| name.ends_with(extension)).min().unwrap();
                disk.edit(&oldest, |bytes| bytes[20_000] ^= 1);
            }
            (0..10).for_each(|row| _ = rig.write(vec![put(second * 10 + row, 200_000)]));
            rig.pass(Duration::from_secs(1));
            rig.store.settle().is_err() || rig.reader.missing_count() > 0
        });
        assert!(is_noticed, "{extension}");
    }
}

#[test]
fn the_scrub_keeps_its_pace_over_small_files() {
    let options = Options { separate_value_bytes: 1000, ..options(32 << 10, 100_000) };
    let (folder, disk, _) = in_memory(&options);
    let mut rig = Rig::new(folder, options);
    (0..100).for_each(|row| _ = rig.write(vec![put(row, 40_000)]));
    let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
    let newest = names.filter(|name| name.ends_with(".values")).max().unwrap();
    disk.edit(&newest, |bytes| bytes[20_000] ^= 1);
    rig.pass(Duration::from_secs(1));
    rig.settle();
    rig.pass(Duration::ZERO);
    rig.settle();
    assert_eq!(rig.reader.missing_count(), 1, "4 MB take under a second");
}

#[test]
fn an_index_that_does_not_fit_its_log_is_damage() {
    let (folder, disk, index) = in_memory(&small());
    let mut rig = used(folder);
    let (old_disk, old_index) = (disk.fork(), index.fork());
    for _ in 0..200 {
        rig.write(vec![put("more", 8000)]);
    }

    let (other, other_disk, _) = in_memory(&small());
    let mut other = Rig::new(other, small());
    (0..rig.log.len()).for_each(|_| other.change_leader());
    other.settle();

    for (disk, index) in [
        (old_disk, index.fork()),
        (disk.fork(), old_index),
        (disk.fork(), MemoryIndex::new()),
        (MemoryDisk::new(), index.fork()),
        (other_disk.fork(), index.fork()),
    ] {
        let folder = Folder::new(Arc::new(disk), Arc::new(index), small());
        assert!(matches!(folder.open(), Err(Error::Damaged(_))));
    }
}

#[test]
fn starting_over_may_be_cut_short_anywhere() {
    let (folder, disk, index) = in_memory(&small());
    let rig = used(folder);
    let mut rng = StdRng::seed_from_u64(1);
    for changes in 0..40 {
        let disk = Arc::new(disk.fork());
        let folder = Folder::new(disk.clone(), Arc::new(index.fork()), small());
        disk.cut_power_after(changes);
        let finished = folder.start_over(rig.reader.chain().start()).is_ok();
        disk.crash(&mut rng);
        match read_back(&folder, &rig.log) {
            Ok(map) => assert!(map == rig.committed),
            Err(error) => assert!(!finished && matches!(error, Error::Damaged(_))),
        }
    }
}

#[test]
fn a_folder_that_is_in_use_or_another_clusters_is_left_alone() {
    let path = tempfile::tempdir().unwrap();
    let mut rig = Rig::new(Folder::lock(path.path(), small()).unwrap(), small());
    rig.write(vec![put("kept", 10)]);
    assert!(matches!(Folder::lock(path.path(), small()), Err(Error::Locked)));
    drop(rig);

    let stranger = Options { cluster: ClusterId(8), ..small() };
    let opened = Folder::lock(path.path(), stranger).unwrap().open();
    assert!(matches!(opened, Err(Error::Foreign { cluster: ClusterId(7), .. })));
    let reader = Folder::lock(path.path(), small()).unwrap().open().unwrap().reader;
    assert_eq!(contents(&reader.snapshot()).unwrap().len(), 1);
}

#[test]
fn a_failed_sync_stops_the_store() {
    let (folder, disk, _) = in_memory(&small());
    let mut rig = used(folder);
    rig.execute(vec![vec![put("unlucky", 10)]], None);
    rig.commit(1);
    disk.fail_next_sync();
    assert!(matches!(rig.store.flusher.work(), Err(Error::Io(_))));
    assert!(matches!(rig.store.flusher.work(), Err(Error::Io(_))), "a retry proves nothing");
    assert!(matches!(rig.reader.fault(), Some(Error::Io(_))));
}

#[test]
fn a_batch_of_an_unknown_format_changes_nothing() {
    let mut rig = used(in_memory(&small()).0);
    let mut entry = rig.log.last().unwrap().clone();
    (entry.tag.slot, entry.tag.previous) = (entry.tag.slot + 1, entry.tag.dealing);
    entry.batch = Plaintext::new(vec![99, 0, 0, 0, 0]);
    assert!(matches!(rig.store.applier.apply(vec![entry]), Err(Error::UnknownFormat(_))));
    assert_eq!(rig.reader.applied(), Slot(rig.log.len() as u64));
}

#[test]
fn files_of_an_earlier_format_are_neither_taken_for_damage_nor_erased() {
    for name in ["0000000000000000-open.0.v1.segment", "0000000000000000-open.0.values"] {
        let (folder, disk, _) = in_memory(&small());
        disk.open_to_write(name).unwrap();
        for opened in [folder.open(), folder.start_over(Slot(7))] {
            assert!(matches!(opened, Err(Error::Io(it)) if it.to_string().contains("format")));
        }
        assert_eq!(disk.list().unwrap(), [(name.into(), 0)]);
    }
}

/// A store whose second segment has been replaced, name and all, by that of a log with other keys.
fn with_a_segment_of(other: Options, other_changes_leader_first: bool) -> Rig {
    let [(mut rig, disk), (_, others)] =
        [('a', small(), false), ('b', other, other_changes_leader_first)].map(|it| {
            let (letter, options, changes_leader) = it;
            // With a saved list, the opening itself would read these headers.
            let options = Options { unsaved_header_bytes: u64::MAX, ..options };
            let (folder, disk, _) = in_memory(&options);
            let mut rig = Rig::new(folder, options);
            if changes_leader {
                rig.change_leader()
            } else {
                _ = rig.write(vec![delete(0)])
            }
            (0..20).for_each(|row| _ = rig.write(vec![put(format!("{letter}{row:02}"), 10_000)]));
            (rig, disk)
        });
    let [own, other] = [&disk, &others].map(|disk| {
        let mut names = disk.list().unwrap().into_iter().map(|(name, _)| name);
        names.find(|name| name.ends_with(".segment") && name.contains(".1.")).unwrap()
    });
    let content = others.open(&other).unwrap().read_at(0, usize::MAX).unwrap();
    disk.rename(&own, &other).unwrap();
    disk.edit(&other, |bytes| *bytes = content);
    rig.resume(rig.folder.open().unwrap());
    rig
}

fn with_foreign_segments() -> [Rig; 3] {
    [
        with_a_segment_of(Options { shard: ShardId(1), ..small() }, false),
        with_a_segment_of(Options { cluster: ClusterId(8), ..small() }, false),
        with_a_segment_of(small(), true),
    ]
}

#[test]
fn cleaning_does_not_trim_on_the_word_of_another_logs_segment() {
    for mut rig in with_foreign_segments() {
        rig.write(vec![Step::BeginPass(Pass::Headers)]);
        rig.pass(Duration::from_secs(1));
        rig.execute(Vec::new(), None);
        while let Ok(Some(chunk)) = rig.gc_scanner.scan(&rig.executor) {
            rig.execute(Vec::new(), Some(chunk));
            rig.commit(usize::MAX);
        }
        let fault = rig.reader.fault();

        // This is what every other keeper is left with.
        rig.resume(rig.folder.start_over(rig.reader.chain().start()).unwrap());
        assert_eq!(contents(&rig.reader.snapshot()).unwrap().len(), rig.committed.len());
        assert!(matches!(fault, Some(Error::Damaged(_))));
    }
}

#[test]
fn the_scrub_finds_another_logs_segment() {
    for mut rig in with_foreign_segments() {
        rig.pass(Duration::from_secs(1));
        assert!(matches!(rig.store.settle(), Err(Error::Damaged(_))));
    }
}

/// Each run lasts for less than half a pass.
#[test]
fn the_scrub_comes_round_however_often_the_store_is_opened() {
    for (extension, separate_value_bytes) in [(".values", 1000), (".segment", usize::MAX)] {
        let options = Options {
            separate_value_bytes,
            checkpoint_bytes: 1,
            // So that only the scrub reads old headers.
            unsaved_header_bytes: u64::MAX,
            scrub_pace: config::Pace::fixed((1 << 20) / 60 + 1),
            ..options(1 << 20, 100_000)
        };
        let (folder, disk, _) = in_memory(&options);
        let mut rig = Rig::new(folder, options);
        (0..100).for_each(|row| _ = rig.write(vec![put(row, 200_000)]));
        rig.pass(Duration::from_secs(1));
        rig.settle();
        let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
        let closed = names.filter(|name| name.ends_with(extension) && !name.contains("open"));
        let mut closed = Vec::from_iter(closed);
        closed.sort();
        disk.edit(&closed[closed.len() - 2], |bytes| bytes[20_000] ^= 1);
        let noticed_in = (0..5).position(|_| {
            rig.resume(rig.folder.open().unwrap());
            let is_damaged = (0..8).any(|_| {
                rig.pass(Duration::from_secs(60));
                rig.store.settle().is_err()
            });
            rig.pass(Duration::ZERO);
            is_damaged || rig.store.settle().is_err() || rig.reader.missing_count() > 0
        });
        assert!(matches!(noticed_in, Some(1..)), "{extension}: {noticed_in:?}");
    }
}
