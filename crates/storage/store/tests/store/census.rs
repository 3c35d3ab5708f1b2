//! The count after an opening, while rows change on both sides of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use paxos::Address;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use segments::MemoryDisk;
use store::{Folder, Options, Pass};

use crate::rig::{Rig, in_memory};
use crate::script::{Step, delete, put};
use crate::values::scaled;

#[test]
fn a_census_keeps_no_old_snapshot_and_counts_what_changed_behind_it() {
    // The larger load changes rows faster than a step scans them.
    for (seed, writes_per_step) in (0..8).zip([2, 28].into_iter().cycle()) {
        let (steps, moved_steps) = count_beside_writes(seed, writes_per_step);
        // Its count is of one moment, and that is near its end.
        assert!(steps > 40 && moved_steps > steps / 2, "{moved_steps} of {steps} steps");
    }
}

#[test]
fn a_census_that_writers_outrun_still_ends() {
    let (steps, _) = count_beside_writes(0, 200);
    assert!(steps < 400, "{steps} steps");
}

/// Checks the count of a standby that starts. Returns its steps, and after how many it last moved on.
fn count_beside_writes(seed: u64, writes_per_step: usize) -> (usize, usize) {
    let (options, mut rng) =
        (Options { census_step_rows: 16, ..scaled() }, StdRng::seed_from_u64(seed));
    let mut leader = Rig::new(in_memory(&options).0, options.clone());
    let (folder, _, _) = in_memory(&options);
    let mut standby = folder.open().unwrap();
    let mut write = |leader: &mut Rig, keys: &mut dyn Iterator<Item = usize>| {
        let step = |key| match rng.random_range(0..4) {
            0 => delete(key),
            1 => put(key, 10),
            _ => put(key, rng.random_range(1024..1100)),
        };
        leader.write(keys.map(step).collect());
    };
    (0..40).for_each(|it| write(&mut leader, &mut (it * 25..it * 25 + 25)));
    crate::values::follow(&mut standby, &leader);

    let (mut standby, mut steps) = (folder.open().unwrap(), 0);
    let began = standby.reader.applied();
    while standby.reader.snapshot().live().is_none() {
        write(&mut leader, &mut (0..writes_per_step).map(|it| (steps * 37 + it * 611) % 1100));
        let new = leader.log.iter().filter(|it| it.tag.slot >= standby.reader.applied());
        standby.applier.apply(new.cloned().collect()).unwrap();
        standby.flusher.work().unwrap();
        standby.maintainer.work().unwrap();
        steps += 1;
    }
    let live = standby.reader.snapshot().live().unwrap().clone();
    let mut rows = std::collections::BTreeMap::new();
    let mut expected = std::collections::BTreeSet::new();
    for entry in leader.log.iter().filter(|it| it.tag.slot < live.end()) {
        for (key, value) in store::references(entry).unwrap() {
            let new = value.map(|it| it.address);
            let old = rows.insert(key.to_vec(), new).flatten();
            old.filter(|_| entry.tag.slot < live.as_of()).map(|it| expected.remove(&it));
            expected.extend(new);
        }
    }
    assert!(live.iter_from(Address::default()).eq(expected));
    (steps, (live.as_of() - began) as usize)
}

/// A leader, and the folder of a standby that has saved its list and has applied more since.
fn with_a_saved_list(seed: u64) -> (Rig, Folder, Arc<MemoryDisk>) {
    let options = Options { census_step_rows: 16, unsaved_header_bytes: 20_000, ..scaled() };
    let (mut leader, (folder, disk, _)) =
        (Rig::new(in_memory(&options).0, options.clone()), in_memory(&options));
    let (mut standby, mut rng) = (folder.open().unwrap(), StdRng::seed_from_u64(seed));
    (0..seed).for_each(|_| leader.change_leader());
    for round in 0..70 {
        let step = |it| match rng.random_range(0..5) {
            0 => delete((round * 25 + it) % 1000),
            _ => put((round * 25 + it) % 1000, 1024),
        };
        leader.write((0..25).map(step).collect());
        crate::values::follow(&mut standby, &leader);
        standby.maintainer.tick(Duration::from_secs(1));
        standby.settle().unwrap();
    }
    (leader, folder, disk)
}

/// Checks the first list that a new opening gives, and the last. Returns the steps that the first took.
fn steps_to_a_true_list(leader: &Rig, folder: &Folder) -> usize {
    let (mut store, mut steps) = (folder.open().unwrap(), 0);
    while store.reader.snapshot().live().is_none() {
        store.maintainer.work().unwrap();
        steps += 1;
    }
    let rows = BTreeMap::from_iter(leader.log.iter().flat_map(|it| store::references(it).unwrap()));
    let expected = BTreeSet::from_iter(rows.into_values().flatten().map(|it| it.address));
    for _ in 0..2 {
        let live = store.reader.snapshot().live().unwrap().clone();
        assert!(live.iter_from(Address::default()).eq(expected.iter().copied()));
        // Only values that match the listed fingerprints are returned.
        let (values, _) =
            store.reader.values(&Vec::from_iter(expected.clone()), usize::MAX).unwrap();
        assert_eq!(values.len(), expected.len());
        store.settle().unwrap();
    }
    steps
}

#[test]
fn a_saved_list_and_the_headers_after_it_give_the_live_values_before_any_census() {
    for seed in 0..4 {
        let (leader, folder, _) = with_a_saved_list(seed);
        assert!(steps_to_a_true_list(&leader, &folder) <= 2);
    }
}

#[test]
fn with_a_saved_list_the_census_gives_way_to_writes_and_outlasts_a_trim() {
    let (mut leader, folder, _) = with_a_saved_list(0);
    let mut standby = folder.open().unwrap();
    let (began, mut steps) = (standby.reader.applied(), 0);
    while !standby.reader.is_index_checked() {
        let pass = (steps % 10 == 5).then_some(Step::BeginPass(Pass::Headers));
        leader.write([put(steps * 37 % 1000, 1024)].into_iter().chain(pass).collect());
        if steps % 10 == 5 {
            leader.idle();
        }
        let new = leader.log.iter().filter(|it| it.tag.slot >= standby.reader.applied());
        standby.applier.apply(new.cloned().collect()).unwrap();
        standby.flusher.work().unwrap();
        standby.maintainer.work().unwrap();
        assert!(steps < 2 || standby.reader.parts_per_check() == 1);
        steps += 1;
    }
    assert!(steps > 40 && standby.reader.chain().start() > began);
    standby.settle().unwrap();
    let live = standby.reader.snapshot().live().unwrap().clone();
    let rows = BTreeMap::from_iter(leader.log.iter().flat_map(|it| store::references(it).unwrap()));
    assert!(rows.into_values().flatten().all(|it| live.contains(it.address)));
    for _ in 0..3 {
        standby.maintainer.work().unwrap();
    }
    assert_eq!(standby.reader.parts_per_check(), store::PARTS_PER_STEP);
}

#[test]
fn on_a_low_disk_the_census_does_not_give_way() {
    let (mut leader, folder, disk) = with_a_saved_list(0);
    let mut standby = folder.open().unwrap();
    (0..3).for_each(|_| standby.maintainer.work().unwrap());
    disk.set_capacity(0);
    for step in 0..10 {
        leader.write(vec![put(step, 10)]);
        let new = leader.log.iter().filter(|it| it.tag.slot >= standby.reader.applied());
        standby.applier.apply(new.cloned().collect()).unwrap();
        standby.maintainer.work().unwrap();
    }
    assert!(standby.reader.snapshot().live().is_some() && !standby.reader.is_index_checked());
    assert_eq!(standby.reader.parts_per_check(), store::PARTS_PER_STEP);
}

#[test]
fn a_saved_list_that_is_damaged_or_of_another_log_is_ignored() {
    let (leader, folder, disk) = with_a_saved_list(0);
    for at in [0, 5, 12, 40, 300, 2000] {
        disk.edit("live-list", |bytes| bytes[at] ^= 2);
        assert!(steps_to_a_true_list(&leader, &folder) > 40, "byte {at}");
    }
    let mut another = Vec::new();
    with_a_saved_list(1).2.edit("live-list", |bytes| another = bytes.to_vec());
    disk.edit("live-list", |bytes| *bytes = another);
    assert!(steps_to_a_true_list(&leader, &folder) > 40);
}
