use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use config::Tuning;
use itertools::Itertools;
use lsm_tree::AbstractTree;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::Header;
use paxos::{ClusterId, ShardId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Options;

/// None for a delete.
type Rows = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

fn open(folder: &Path) -> Result<Tree> {
    let tuning = Tuning { reserve_bytes: 0, ..Tuning::default() };
    let options = Options::new(ClusterId::default(), ShardId(0), &tuning);
    let headroom = Headroom::new(folder, &options);
    Tree::open(folder, 0, options.keyring, options.cache, headroom)
}

fn random_rows(rng: &mut StdRng) -> Rows {
    let (first, width) = (rng.random_range(0..5000), rng.random_range(1..5000));
    let row = |_| {
        let key = format!("patient/{:05}", first + rng.random_range(0..width));
        (encode_key(key.as_bytes()), rng.random_bool(0.8).then(|| vec![rng.random(); 100]))
    };
    (0..400).map(row).collect()
}

fn add(tree: &Tree, rows: &Rows) {
    let mut run = tree.run_writer(TABLE_BYTES);
    rows.iter().for_each(|(key, row)| run.push(key, row.as_deref()).unwrap());
    tree.add_run(run).unwrap();
}

fn check(tree: &Tree, model: &Rows) {
    let runs = tree.runs();
    let found = items(&runs, (&[], None)).map(Result::unwrap).filter(|it| it.value().is_some());
    let found = found.map(|it| (it.key().to_vec(), it.value().map(Vec::from)));
    assert!(found.eq(model.clone().into_iter().filter(|(_, row)| row.is_some())));
    for (key, row) in model {
        let found = find(&runs, key, Wait::ForDisk).unwrap().filter(|it| !it.is_tombstone());
        assert!(found.map(|it| it.value.to_vec()) == *row);
    }
}

fn write_as_v8(folder: &Path, seed: u64) -> Rows {
    let (rng, mut model) = (&mut StdRng::seed_from_u64(seed), Rows::new());
    let tree = v8::config(&path(folder, 0)).open().unwrap();
    for round in 0..6 {
        let mut run = tree.ingestion().unwrap();
        for (key, row) in random_rows(rng) {
            match &row {
                Some(row) => run.write(key.clone(), row.clone()).unwrap(),
                None => run.write_tombstone(key.clone()).unwrap(),
            }
            model.insert(key, row);
        }
        run.finish().unwrap();
        if round == 3 {
            tree.major_compact(TABLE_BYTES, lsm_tree::SeqNo::MAX).unwrap();
        }
    }
    model
}

#[test]
fn merges_through_several_levels_keep_the_newest_of_each_row() {
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    let (mut tree, mut model) = (open(folder.path()).unwrap(), Rows::new());
    for _ in 0..40 {
        let rows = random_rows(rng);
        add(&tree, &rows);
        model.extend(rows);
        while rng.random_bool(0.9) && tree.merge_some().unwrap() {}
        if rng.random_bool(0.2) {
            tree = open(folder.path()).unwrap();
        }
        check(&tree, &model);
    }
    assert!(tree.levels.lock().merged.len() >= 3);
    let files = fs::read_dir(folder.path().join("0/tables")).unwrap().count();
    assert_eq!(files, tree.runs().concat().len());
}

/// Fences keep only the start of a key, so these leave few places to divide a merge at.
#[test]
fn a_merge_in_parts_keeps_keys_that_begin_alike() {
    let (folder, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(2));
    let (tree, mut model) = (open(folder.path()).unwrap(), Rows::new());
    for _ in 0..12 {
        let lengthen = |(key, row): (Vec<u8>, _)| ([&[key[13] % 3; 200][..], &key].concat(), row);
        let rows = Rows::from_iter(random_rows(rng).into_iter().map(lengthen));
        add(&tree, &rows);
        model.extend(rows);
    }
    while tree.merge_some().unwrap() {}
    assert_eq!(tree.backlog(), 0);
    check(&tree, &model);
}

#[test]
fn a_tree_of_format_v8_is_right_at_each_step_of_its_conversion() {
    let folder = tempfile::tempdir().unwrap();
    let model = write_as_v8(folder.path(), 1);
    let clear_tables = || {
        let tables = fs::read_dir(folder.path().join("0/tables")).unwrap();
        let tables = tables.map(|it| fs::read(it.unwrap().path()).unwrap());
        tables.filter(|bytes| bytes.windows(8).any(|it| it == b"patient/")).count()
    };
    check(&open(folder.path()).unwrap(), &model);
    assert!(clear_tables() > 3);
    for left in (0..clear_tables()).rev() {
        // As a crash in the middle of a step leaves it.
        fs::write(table::path(&path(folder.path(), 0), 900), "half a table").unwrap();
        let tree = open(folder.path()).unwrap();
        assert!(tree.convert_some().unwrap() && clear_tables() == left);
        check(&tree, &model);
    }
    assert!(!open(folder.path()).unwrap().convert_some().unwrap());
    assert_eq!(fs::read_dir(folder.path().join("0")).unwrap().count(), 2);
}

#[test]
fn a_block_of_another_v8_table_is_damage() {
    let [own, other] = ["row", "bad"].map(|row| {
        let folder = tempfile::tempdir().unwrap();
        let tree = v8::config(&path(folder.path(), 0)).open().unwrap();
        let mut run = tree.ingestion().unwrap();
        run.write(encode_key(b"key"), row).and_then(|()| run.finish()).unwrap();
        folder
    });
    let (tree, table) = (open(own.path()).unwrap(), own.path().join("0/tables/0"));
    let (mut bytes, others) =
        (fs::read(&table).unwrap(), fs::read(other.path().join("0/tables/0")).unwrap());
    let second_block = bytes.windows(4).skip(1).position(|it| *it == bytes[..4]).unwrap() + 1;
    bytes[..second_block].copy_from_slice(&others[..second_block]);
    fs::write(table, bytes).unwrap();
    assert!(matches!(tree.convert_some(), Err(Error::Damaged(_))));
    assert!(matches!(open(own.path()), Err(Error::Damaged(_))));
}

/// The digests that v8 saved vouch for a file that has only rotted, and not for one that was replaced.
#[test]
fn a_v8_table_that_has_changed_since_its_digests_were_saved_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    let (tree, file) = (path(folder.path(), 0), folder.path().join("0/tables/0"));
    let library = v8::config(&tree).open().unwrap();
    let mut run = library.ingestion().unwrap();
    run.write(encode_key(b"key"), "row").and_then(|()| run.finish()).unwrap();
    let table = library.current_version().iter_tables().next().unwrap().clone();
    let (right, list) = (fs::read(&file).unwrap(), table.regions.tli);
    let blocks = [0, *list.offset(), *table.regions.filter.unwrap().offset()].into_iter().sorted();
    let digest = |at: u64| Header::decode_from(&mut &right[at as usize..]).unwrap().checksum;
    let blocks = Vec::from_iter(blocks.map(|at| (at as u32, digest(at).into_u128() as u32)));
    fs::create_dir(tree.join("digests")).unwrap();
    let opens = |wrong_at: usize, inode_shift: u64| {
        let mut wrong = right.clone();
        wrong[wrong_at] ^= 0x81;
        let it = fs::write(&file, wrong).and_then(|()| file.metadata()).unwrap();
        let stat = (it.ino() + inode_shift, it.len(), (it.ctime(), it.ctime_nsec()));
        let mut saved =
            postcard::to_stdvec(&(table.checksum().into_u128(), stat, &blocks)).unwrap();
        saved.extend(xxhash_rust::xxh3::xxh3_64(&saved).to_le_bytes());
        fs::write(tree.join("digests/0"), saved).unwrap();
        !matches!(open(folder.path()), Err(Error::Damaged(_)))
    };
    let in_rows = Header::serialized_len();
    assert!(opens(in_rows, 0) && !opens(in_rows, 1));
    let start = *list.offset() as usize;
    assert!((start..start + list.size() as usize).all(|at| !opens(at, 0)));
}

/// Reading a process's memory at address 0 fails as a device does.
#[test]
fn failed_reads_are_damage_only_while_the_rest_of_the_tree_reads() {
    let folder = tempfile::tempdir().unwrap();
    write_as_v8(folder.path(), 0);
    let tree = open(folder.path()).unwrap();
    while tree.convert_some().unwrap() {}
    let spoil = |file: &Path| {
        fs::remove_file(file).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    };
    spoil(&tree.path.join(MANIFEST));
    assert!(matches!(open(folder.path()), Err(Error::Damaged(_))));
    let tables = Vec::from_iter(fs::read_dir(tree.path.join(table::FOLDER)).unwrap());
    tables.into_iter().for_each(|it| spoil(&it.unwrap().path()));
    assert!(matches!(open(folder.path()), Err(Error::Io(_))));
}
