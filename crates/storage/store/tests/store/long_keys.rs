//! Keys of which the index keeps only the start in memory.

use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use store::{Folder, Options, View};

use crate::index::{eager, save};
use crate::rig::Rig;
use crate::script::Step;

/// A run of one letter that ends near the length that is kept, or far beyond it, and then a few
/// letters more. So many keys are the start of others.
fn key(rng: &mut StdRng) -> Vec<u8> {
    let stem = [0, 124, 126, 127, 128, 1000, 5000, 32_760][rng.random_range(0..8)];
    let tail = (0..rng.random_range(0..7)).map(|_| [0, b'k', 255][rng.random_range(0..3)]);
    std::iter::repeat_n(b'k', stem).chain(tail).collect()
}

fn filled(path: &Path, rng: &mut StdRng, options: Options) -> Rig {
    let mut rig = Rig::new(Folder::lock(path, options.clone()).unwrap(), options);
    for round in 0..10 {
        let steps = (0..150).map(|_| match (key(rng), rng.random_bool(0.8)) {
            (key, true) => Step::Put { key, head: vec![round], body_len: 0 },
            (key, false) => Step::Delete(key),
        });
        save(&mut rig, steps.collect()).unwrap();
    }
    rig.resume(rig.folder.open().unwrap());
    rig.check();
    rig
}

/// Its parts end at the starts of keys, of which many are equal.
#[test]
fn a_pass_in_parts_meets_every_row_once() {
    for census_step_rows in [1, 700, 5000, 20_000] {
        let (path, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let rig = filled(path.path(), rng, Options { census_step_rows, ..eager() });
        rig.reader.snapshot().check_totals().unwrap();
    }
}

#[test]
fn keys_that_differ_only_far_in_are_found() {
    let (path, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let rig = filled(path.path(), rng, eager());
    let snapshot = rig.reader.snapshot();
    for _ in 0..2000 {
        let mut ends = [key(rng), key(rng)];
        ends.sort();
        let [from, to] = ends;
        let head = snapshot.get(&from).unwrap().map(|row| row.head().to_vec());
        assert!(head.as_ref() == rig.committed.get(&from).map(|(head, _)| head));
        let found = snapshot.scan(&from, Some(&to)).take(20).map(|row| row.unwrap().0.to_vec());
        assert!(found.eq(rig.committed.range(from..to).take(20).map(|(key, _)| key.clone())));
    }
}
