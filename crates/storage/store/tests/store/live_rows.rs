//! A pass over the headers that takes a scan's word for which rows live.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use store::gc::Scanned;
use store::{Options, Pass};

use crate::rig::{Rig, in_memory, options};
use crate::script::{Step, delete, put};

const KEYS: usize = 8000;

/// Has many dead rows, and has begun a pass.
fn in_a_pass(body_len: usize) -> Rig {
    let options = Options { unsaved_header_bytes: 0, ..options(32 << 10, 300) };
    let mut rig = Rig::new(in_memory(&options).0, options);
    for first in (0..KEYS).step_by(200) {
        rig.write((first..first + 200).map(|key| put(key, body_len)).collect());
    }
    rig.write((0..KEYS).step_by(3).map(delete).collect());
    rig.write(vec![Step::BeginPass(Pass::Headers)]);
    rig
}

/// Commits `others`, runs the jobs that are due, and writes one chunk. Returns the steps of the scan.
fn step(rig: &mut Rig, others: Vec<Step>) -> usize {
    rig.pass(Duration::from_millis(1));
    rig.execute(vec![others], None);
    rig.commit(usize::MAX);
    let mut markings = 0;
    while let Some(job) = rig.gc_scanner.next_job() {
        let scanned = job.run().unwrap();
        markings += usize::from(matches!(scanned, Scanned::Marked(_)));
        rig.gc_scanner.finish(scanned);
    }
    let chunk = rig.gc_scanner.take_chunk();
    rig.execute(Vec::new(), chunk);
    rig.commit(usize::MAX);
    markings
}

#[test]
fn rows_that_die_after_the_scan_stay_dead() {
    let (mut rig, mut rng) = (in_a_pass(30), StdRng::seed_from_u64(0));
    let (end, mut markings) = (rig.reader.applied(), 0);
    while rig.reader.chain().start() < end {
        let mut change = |_| match rng.random_range(0..KEYS) {
            key if key % 2 == 0 => delete(key),
            key => put(key, 7),
        };
        markings += step(&mut rig, (0..20).map(&mut change).collect());
    }
    assert!(markings > 0);
    rig.check();
}

#[test]
fn a_short_dead_row_is_not_taken_for_its_neighbour() {
    let mut rig = in_a_pass(0);
    let (end, mut markings) = (rig.reader.applied(), 0);
    while rig.reader.chain().start() < end {
        markings += step(&mut rig, Vec::new());
    }
    assert!(markings > 0);
    rig.check();
}

#[test]
fn a_scan_that_the_pass_overtakes_does_no_harm() {
    let mut rig = in_a_pass(30);
    rig.pass(Duration::from_millis(1));
    rig.execute(Vec::new(), None);
    let (reading, marking) = (rig.gc_scanner.next_job(), rig.gc_scanner.next_job());
    rig.gc_scanner.finish(reading.unwrap().run().unwrap());
    for _pass in 0..2 {
        rig.write(vec![delete(1), Step::BeginPass(Pass::Headers)]);
        rig.idle();
    }
    let marked = marking.unwrap().run().unwrap();
    assert!(matches!(marked, Scanned::Marked(_)));
    rig.gc_scanner.finish(marked);
    rig.write(vec![delete(2), Step::BeginPass(Pass::Headers)]);
    rig.idle();
    rig.check();
}
