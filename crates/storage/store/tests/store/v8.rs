//! A folder of format v8 has its values in the clear, and no keys in its index.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ::values::{Values, is_value_file};
use dealing::Sealer;
use paxos::{Address, Quorums, Sharing, Slot};
use rand::SeedableRng;
use rand::rngs::StdRng;
use segments::{Disk, MemoryDisk};
use store::index::MemoryIndex;
use store::{Folder, Options, Pass, Store, View};

use crate::rig::{Rig, in_memory};
use crate::script::{Step, contents, delete};
use crate::values::{overwrite, scaled};

const ROWS: usize = 100;

/// A rig whose folder has been put back into the old form, and is not yet open again.
fn written_by_v8(
    sharing: Sharing,
    overwritten: Range<usize>,
) -> (Rig, Arc<MemoryDisk>, Arc<MemoryIndex>) {
    let sealer = Sealer::new(sharing, Quorums::new(7, 3, 5, 5).unwrap());
    let options = Options { sealer, checkpoint_bytes: 1, ..scaled() };
    let (folder, disk, index) = in_memory(&options);
    let mut rig = Rig::new(folder, options);
    overwrite(&mut rig, (0..ROWS).chain(overwritten));
    rig.idle();
    rig.store = rig.folder.open().unwrap();

    value_files(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    let mut appender = Values::open(disk.clone(), rig.options.value_files()).unwrap().appender();
    for entry in &rig.log {
        for it in store::created_values(entry).unwrap() {
            let plain = entry.value(it.address).unwrap().body.open(&it.key).unwrap();
            appender.append(it.address, &[it.key.expose(), &plain]).unwrap();
        }
    }
    appender.sync().unwrap();
    for name in value_files(&disk) {
        disk.rename(&name, &name.replace(".v3.", ".v2.")).unwrap();
    }
    disk.sync_names().unwrap();
    index.drop_keys();
    (rig, disk, index)
}

fn value_files(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().map(|it| it.0).filter(|name| is_value_file(name)).collect()
}

/// Whether any file has a piece of any record.
fn shows_a_record(disk: &MemoryDisk, rig: &Rig) -> bool {
    let pieces = Vec::from_iter(rig.log.iter().flat_map(|entry| {
        let created = store::created_values(entry).unwrap().into_iter();
        created.map(|it| entry.value(it.address).unwrap().body.open(&it.key).unwrap())
    }));
    holds_any(disk, pieces.iter().map(|it| &it[..32]).collect())
}

fn holds_any(disk: &MemoryDisk, pieces: std::collections::HashSet<&[u8]>) -> bool {
    disk.list().unwrap().iter().any(|(name, length)| {
        let bytes = disk.open(name).unwrap().read_at(0, *length as usize).unwrap();
        bytes.windows(32).any(|it| pieces.contains(it))
    })
}

fn assert_whole(store: &Store, rig: &Rig) {
    let snapshot = store.reader.snapshot();
    assert!(store.reader.is_whole() && contents(&snapshot).unwrap() == rig.committed);
    let rows = Vec::from_iter(snapshot.scan(&[], None).map(|row| row.unwrap().1));
    let mut refs = snapshot.value_refs(&rows).unwrap();
    refs.sort_by_key(|it| it.address);
    let addresses: Vec<Address> = refs.iter().map(|it| it.address).collect();
    let (sent, _) = store.reader.values(&addresses, usize::MAX).unwrap();
    assert_eq!((refs.len(), sent.len()), (ROWS, ROWS));
    for (wanted, sent) in refs.iter().zip(sent) {
        let dealt = rig.log[wanted.address.slot.0 as usize].value(wanted.address).unwrap();
        assert!(sent.body == dealt.body && sent.body.open(&wanted.key).is_some());
    }
}

fn pass_time(store: &mut Store) -> store::Result<()> {
    (0..5).try_for_each(|_| {
        store.maintainer.tick(Duration::from_secs(1));
        store.settle()
    })
}

#[test]
fn it_is_read_as_it_is_and_then_goes_away_by_itself() {
    for sharing in [Sharing::Ssms, Sharing::Shamir] {
        let (mut rig, disk, index) = written_by_v8(sharing, 20..40);
        rig.resume(rig.folder.open().unwrap());
        assert!(contents(&rig.reader.snapshot()).unwrap() == rig.committed);
        rig.settle();
        assert_whole(&rig.store, &rig);
        assert!(shows_a_record(&disk, &rig) && index.fork().drop_keys() == 0);

        for _ in 0..10 {
            rig.idle();
        }
        assert_whole(&rig.store, &rig);
        assert!(!shows_a_record(&disk, &rig) && rig.reader.chain().start() > Slot(0));
        assert!(value_files(&disk).iter().all(|name| name.contains(".v3.")));
        assert_eq!(index.fork().drop_keys(), ROWS);
    }
}

/// The first value is still in the clear, so it does not show that the keyring is another.
#[test]
fn values_whose_keys_were_lost_are_fetched_again_though_they_follow_old_ones() {
    let (mut rig, disk, index) = written_by_v8(Sharing::Shamir, 0..0);
    let used_bytes: u64 = disk.list().unwrap().iter().map(|it| it.1).sum();
    // It has no room to convert any.
    let tight = Options { quota_bytes: Some(used_bytes * 5 / 4), ..rig.options.clone() };
    rig.resume(Folder::new(disk.clone(), index.clone(), tight).open().unwrap());
    overwrite(&mut rig, 95..ROWS);
    rig.idle();
    assert!([".v2.", ".v3."].iter().all(|it| value_files(&disk).concat().contains(it)));

    let options = Options { keyring: store::Keyring::new([&[9; 32]]), ..rig.options.clone() };
    let (folder, start) = (Folder::new(disk, index, options), rig.reader.chain().start());
    let created = rig.log.iter().flat_map(|entry| store::created_values(entry).unwrap());
    let newest = created.last().unwrap().address;
    let read = || folder.start_over(start).unwrap().reader.values(&[newest], usize::MAX);
    assert!(matches!(read(), Err(store::Error::Damaged(_))), "it passes for present");
    assert!(read().is_ok_and(|(found, _)| found.is_empty()));
}

/// A store that is low on space refuses puts, and then gives up its history.
#[test]
fn the_padding_of_sealed_values_does_not_make_a_store_low_on_space() {
    let (rig, disk, index) = written_by_v8(Sharing::Ssms, 0..0);
    let open = |options| {
        Folder::new(Arc::new(disk.fork()), Arc::new(index.fork()), options).open().unwrap()
    };
    let used_bytes = open(rig.options.clone()).reader.bytes_on_disk();
    let mut store = open(Options { quota_bytes: Some(used_bytes + 100), ..rig.options.clone() });
    for _ in 0..5 {
        store.maintainer.tick(Duration::from_millis(1));
        store.settle().unwrap();
        assert!(!store.reader.usage().low_on_space);
    }
    assert_whole(&store, &rig);
}

#[test]
fn a_pass_takes_dead_values_out_of_old_files_that_have_no_room_to_be_converted() {
    for sharing in [Sharing::Ssms, Sharing::Shamir] {
        let (mut rig, disk, index) = written_by_v8(sharing, 0..0);
        let used_bytes: u64 = disk.list().unwrap().iter().map(|it| it.1).sum();
        let options = Options { quota_bytes: Some(used_bytes * 5 / 4), ..rig.options.clone() };
        rig.resume(Folder::new(disk.clone(), index, options).open().unwrap());
        rig.settle();
        let mut erased = rig.committed.clone();
        rig.write(vec![delete(7), delete(63)]);
        erased.retain(|key, _| !rig.committed.contains_key(key));
        let pieces = || erased.values().map(|(_, body)| &body[..32]).collect();
        assert!(holds_any(&disk, pieces()));

        rig.write(vec![Step::BeginPass(Pass::Headers)]);
        let end = rig.reader.applied();
        assert!((0..100).any(|_| {
            rig.idle();
            rig.pass(Duration::from_secs(10));
            rig.reader.purged_below() >= end
        }));
        assert!(!holds_any(&disk, pieces()), "{sharing:?}: a dead value is in the clear");
        assert!(value_files(&disk).iter().all(|name| name.contains(".v2.")));
        assert!(contents(&rig.reader.snapshot()).unwrap() == rig.committed);
    }
}

#[test]
fn a_power_cut_at_any_step_of_the_conversion_loses_nothing() {
    let (rig, disk, index) = written_by_v8(Sharing::Ssms, 20..40);
    let room_bytes = 3 * rig.options.value_file_bytes;
    let used_bytes: u64 = disk.list().unwrap().iter().map(|it| it.1).sum();
    for changes in 0.. {
        let disk = Arc::new(disk.fork());
        disk.set_capacity(used_bytes + room_bytes);
        let folder = Folder::new(disk.clone(), Arc::new(index.fork()), rig.options.clone());
        disk.cut_power_after(changes);
        let has_finished = folder.open().and_then(|mut store| pass_time(&mut store)).is_ok();
        disk.crash(&mut StdRng::seed_from_u64(changes.into()));

        let mut store = folder.open().unwrap();
        store.settle().unwrap();
        assert_whole(&store, &rig);
        pass_time(&mut store).unwrap();
        assert_whole(&store, &rig);
        assert!(value_files(&disk).iter().all(|name| name.contains(".v3.")));
        if has_finished {
            return assert!(changes > 20);
        }
    }
}

/// Garbage is made faster than one step of the maintainer frees it, so a compaction is always due.
#[test]
fn a_lasting_load_does_not_put_the_conversion_off() {
    let disk = Arc::new(MemoryDisk::new());
    let open =
        || Values::open(disk.clone(), ::values::Options { file_bytes: 4000, owner: 7 }).unwrap();
    let at = |slot| Address::first_of(Slot(slot));
    let write = |values: &Values, slots: Range<u64>| {
        let mut appender = values.appender();
        slots.for_each(|slot| appender.append(at(slot), &[&[1; 1000]]).unwrap());
        appender.close().unwrap();
    };
    write(&open(), 0..40);
    value_files(&disk).iter().for_each(|it| disk.rename(it, &it.replace(".v3.", ".v2.")).unwrap());
    let values = open();
    let mut compactor = values.compactor().converting(Box::new(|payload| Ok(payload.into())));
    compactor.allow_garbage(0);
    for first in (40..).step_by(4).take(100) {
        write(&values, first..first + 4);
        compactor.release(at(first)..at(first + 4), &[at(first)]).unwrap();
        compactor.allow_conversion(4000);
        compactor.step().unwrap();
    }
    assert_eq!(values.old_bytes(), 0);
}
