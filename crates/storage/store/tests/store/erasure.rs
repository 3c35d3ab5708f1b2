//! A value lies sealed on the disk, so it is erased once no file has its key. With `shamir` it must go itself.

use std::collections::HashSet;
use std::path::Path;
use std::time::{Duration, Instant};

use dealing::Sealer;
use paxos::{Quorums, Sharing};
use store::{Folder, Options, Pass};

use crate::index::{eager, save};
use crate::rig::{Rig, files, read_decrypted};
use crate::script::{Step, delete, put};
use crate::values::{overwrite, scaled};

type Piece = [u8; 32];

/// Those of `pieces` that some file in `folder` holds, encrypted or not.
fn found_in(folder: &Path, pieces: &HashSet<Piece>) -> HashSet<Piece> {
    let contents = Vec::from_iter(files(folder).iter().map(|file| read_decrypted(file)));
    let windows = contents.iter().flat_map(|bytes| bytes.windows(size_of::<Piece>()));
    windows.filter_map(|it| pieces.get(it).copied()).collect()
}

#[test]
fn a_pass_over_headers_leaves_no_key_of_a_dead_value_in_any_file() {
    let (path, options) =
        (tempfile::tempdir().unwrap(), Options { separate_value_bytes: 1024, ..eager() });
    let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options);
    for first in (0..100).step_by(10) {
        save(&mut rig, (first..first + 10).map(|row| put(row, 2000)).collect()).unwrap();
    }
    let created_keys = |rig: &Rig| {
        let created = rig.log.iter().flat_map(|it| store::created_values(it).unwrap());
        HashSet::from_iter(created.map(|it| *it.key.expose()))
    };
    // A merge may move them while they are looked for.
    let (index, keys) = (path.path().join("index"), created_keys(&rig));
    assert!((0..10).any(|_| found_in(&index, &keys).len() == 100));
    // Too few die for any file of values to be compacted.
    save(&mut rig, vec![delete(7), delete(63), put(95, 2000)]).unwrap();
    let keys = created_keys(&rig);
    assert_eq!(found_in(&path.path().join("log"), &keys).len(), 101);

    let records = rig.committed.values().map(|(_, body)| *body.first_chunk().unwrap()).collect();
    assert!(found_in(path.path(), &records).is_empty(), "a record is in the clear");

    rig.write(vec![Step::BeginPass(Pass::Headers)]);
    let deadline = Instant::now() + Duration::from_secs(60);
    let end = rig.reader.applied();
    while rig.reader.purged_below() < end {
        assert!(Instant::now() < deadline, "a dead value's key may still be there");
        rig.idle();
        rig.pass(Duration::from_secs(10));
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(found_in(path.path(), &keys).len(), 98);
    rig.check();
}

#[test]
fn with_shamir_a_pass_leaves_no_dead_value_in_any_file_though_others_go_on_dying() {
    let sealer = Sealer::new(Sharing::Shamir, Quorums::new(7, 3, 5, 5).unwrap());
    let (path, options) = (tempfile::tempdir().unwrap(), Options { sealer, ..scaled() });
    let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options);
    let ends = |rig: &Rig| {
        let values = rig.log.iter().flat_map(|entry| entry.values.iter());
        HashSet::from_iter(values.map(|it| *it.body.as_bytes().last_chunk().unwrap()))
    };
    overwrite(&mut rig, 0..100);
    // The last lies in the file that is still open.
    for (round, erased) in [[7, 63, 99], [8, 40, 98]].into_iter().enumerate() {
        let written = ends(&rig);
        assert!(found_in(path.path(), &written).len() >= 100 - 3 * round);
        rig.write(erased.map(delete).into());
        rig.write(vec![Step::BeginPass(Pass::Headers)]);
        let (deadline, end) = (Instant::now() + Duration::from_secs(120), rig.reader.applied());
        if round == 1 {
            rig.resume(rig.folder.open().unwrap());
            overwrite(&mut rig, 0..4);
        }
        while rig.reader.purged_below() < end {
            assert!(Instant::now() < deadline, "a dead value may still be there");
            overwrite(&mut rig, 0..4 * round);
            rig.idle();
            rig.pass(Duration::from_secs(10));
            std::thread::sleep(Duration::from_millis(20));
        }
        assert!(found_in(path.path(), &written).len() <= 97 - 3 * round);
        rig.check();
    }
}

#[test]
fn a_pass_is_known_to_the_other_shards_on_its_disk() {
    let (path, options) = (tempfile::tempdir().unwrap(), scaled());
    let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options);
    overwrite(&mut rig, 0..100);
    let account = rig.options.account.clone();
    assert!(!account.total().is_passing);
    rig.write(vec![Step::BeginPass(Pass::Values)]);
    rig.pass(Duration::from_secs(1));
    assert!(account.total().is_passing);
    let has_ended = (0..10_000).any(|_| {
        rig.idle();
        rig.pass(Duration::from_secs(1));
        !account.total().is_passing
    });
    assert!(has_ended);
}
