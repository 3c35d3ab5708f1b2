//! Entries that reach the disk before they are committed.

use std::sync::Arc;
use std::time::Duration;

use paxos::Slot;
use rand::SeedableRng;
use rand::rngs::StdRng;
use segments::{Disk, MemoryDisk, PieceKind, carve};
use store::index::MemoryIndex;
use store::{Folder, Options, Store};

use crate::rig::{Rig, in_memory, options};
use crate::script::{contents, put};

fn small() -> Options {
    Options { recent_bytes: 0, checkpoint_bytes: 64 << 10, ..options(32 << 10, 12) }
}

fn open(disk: MemoryDisk, index: &MemoryIndex) -> Store {
    Folder::new(Arc::new(disk), Arc::new(index.fork()), small()).open().unwrap()
}

/// Each of `count` entries gets a sync of its own, and none is committed.
fn sync_uncommitted(rig: &mut Rig, count: usize) {
    for row in 0..count {
        rig.execute(vec![vec![put(format!("uncommitted {row}"), 3000)]], None);
        rig.settle();
    }
}

#[test]
fn uncommitted_entries_come_back_unapplied() {
    let (folder, disk, index) = in_memory(&small());
    let mut rig = Rig::new(folder, small());
    rig.write(vec![put("committed", 10)]);
    sync_uncommitted(&mut rig, 30);
    rig.idle();
    assert_eq!(rig.store.appender.synced(), Slot(31));

    let mut store = open(disk.fork(), &index);
    assert!(contents(&store.reader.snapshot()).unwrap() == rig.committed);
    assert_eq!(store.reader.entries(Slot(0), usize::MAX).unwrap().len(), 1);
    let suffix = store.appender.uncommitted();
    assert!(suffix.iter().map(|it| it.tag).eq(rig.entries().skip(1).map(|it| it.tag)));

    store.applier.apply(suffix).unwrap();
    assert!(!store.flusher.has_work(), "every byte is written once");
    rig.commit(usize::MAX);
    assert!(contents(&store.reader.snapshot()).unwrap() == rig.committed);
}

#[test]
fn a_commit_is_recorded_by_the_next_entry_or_when_the_log_rests() {
    let (folder, disk, index) = in_memory(&small());
    let mut rig = Rig::new(folder, small());
    sync_uncommitted(&mut rig, 2);
    rig.commit(1);
    assert_eq!(open(disk.fork(), &index).reader.applied(), Slot(0));
    sync_uncommitted(&mut rig, 1);
    assert_eq!(open(disk.fork(), &index).reader.applied(), Slot(1));

    rig.commit(2);
    for _ in 0..2 {
        rig.pass(Duration::from_millis(100));
        rig.settle();
    }
    assert_eq!(open(disk.fork(), &index).reader.applied(), Slot(3));
}

#[test]
fn a_commit_file_vouches_for_no_other_dealing() {
    let (folder, disk, index) = in_memory(&small());
    let mut rig = Rig::new(folder, small());
    sync_uncommitted(&mut rig, 2);
    let old = disk.fork();
    rig.change_leader();
    for _ in 0..3 {
        rig.idle();
    }
    let files = disk.list().unwrap();
    let (name, _) = files.iter().find(|(name, _)| name.ends_with(".committed")).unwrap();
    old.open_to_write(name).unwrap();
    assert_eq!(open(old, &index).reader.applied(), Slot(0));
}

/// The suffix spans several segments, and the new entries are of the same size as the old.
#[test]
fn a_truncation_and_the_appends_after_it_may_be_cut_short_anywhere() {
    let mut rng = StdRng::seed_from_u64(1);
    for changes in 0.. {
        let (folder, disk, _) = in_memory(&small());
        let mut rig = Rig::new(folder, small());
        sync_uncommitted(&mut rig, 30);
        rig.commit(3);
        rig.change_leader();
        (0..15).for_each(|row| rig.execute(vec![vec![put(row, 3000)]], None));
        disk.cut_power_after(changes);
        let finished = rig.store.settle().is_ok();
        disk.crash(&mut rng);

        let store = rig.folder.open().unwrap();
        let mut chain = store.reader.chain();
        store.appender.uncommitted().iter().for_each(|entry| chain.push(&entry.tag));
        assert!(store.reader.applied() <= Slot(4) && chain.end() >= Slot(3));
        assert!(!finished || chain.end() == Slot(19));
        rig.resume(store);
        rig.check();
        if finished {
            return assert!(changes > 10);
        }
    }
}

/// The trim must not rest on a commit point that only the suffix records.
#[test]
fn damage_in_the_suffix_only_shortens_it_even_just_after_a_trim() {
    let options = Options { checkpoint_bytes: 2000, ..small() };
    let (folder, disk, index) = in_memory(&options);
    let mut rig = Rig::new(folder, options);
    let mut trims = 0;
    while trims < 10 {
        let trim = rig.reader.chain().start();
        rig.write(vec![put(rig.log.len() % 20, 8000)]);
        trims += usize::from(rig.reader.chain().start() > trim);
    }
    sync_uncommitted(&mut rig, 15);

    let (committed, mut harmed) = (rig.log.len() as u64, 0);
    for (name, bytes) in disk.list().unwrap() {
        let file = disk.open(&name).unwrap().read_at(0, bytes as usize).unwrap();
        for piece in carve(&file) {
            let PieceKind::Entry { number, .. } = piece.kind else { continue };
            if number < committed {
                continue;
            }
            let disk = disk.fork();
            disk.edit(&name, |bytes| bytes[piece.place.start] ^= 1);
            let mut store = open(disk, &index);
            assert_eq!(store.appender.synced(), Slot(number));
            store.applier.apply(rig.log[store.reader.applied().0 as usize..].to_vec()).unwrap();
            store.maintainer.tick(Duration::from_secs(60));
            store.settle().unwrap();
            assert!(contents(&store.reader.snapshot()).unwrap() == rig.committed);
            harmed += 1;
        }
    }
    assert_eq!(harmed, 15);
}
