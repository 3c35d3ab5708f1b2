//! Indexes whose blocks all pass their checksums, and that still do not match their logs.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use paxos::{ShardId, Slot};
use segments::MemoryDisk;
use store::index::{Checkpoint, Index, Mark, MemoryIndex, Memtable};
use store::{Error, Folder, Options, Pass, Result, View};
use tempfile::TempDir;

use crate::damage::{copy, read_back};
use crate::rig::{Rig, files, options};
use crate::script::{Step, delete, put};

/// Saves a checkpoint for each write, and cleans only when asked to.
pub fn eager() -> Options {
    Options { recent_bytes: 0, checkpoint_bytes: 1, ..options(32 << 10, 1000) }
}

/// Also waits for the checkpoint, so that the files are the same from run to run.
pub fn save(rig: &mut Rig, steps: Vec<Step>) -> Result<()> {
    rig.execute(vec![steps], None);
    rig.commit(usize::MAX);
    let (deadline, reader) = (Instant::now() + Duration::from_secs(60), rig.reader.clone());
    while reader.checkpointed() < reader.applied() {
        assert!(Instant::now() < deadline, "no checkpoint");
        rig.store.settle()?;
        std::thread::yield_now();
    }
    Ok(())
}

/// Each round writes a table of several blocks. Two stores whose keys begin with different letters
/// get tables of the same layout.
fn filled(letter: char, rounds: usize) -> (TempDir, Rig) {
    let path = tempfile::tempdir().unwrap();
    let mut rig = Rig::new(Folder::lock(path.path(), eager()).unwrap(), eager());
    for round in 0..rounds {
        let rows = (0..500).map(|row| put(format!("{letter}{row:03}/{round}"), 0));
        save(&mut rig, rows.collect()).unwrap();
    }
    (path, rig)
}

fn index_files(folder: &Path) -> Vec<PathBuf> {
    let files = files(&folder.join("index")).into_iter();
    files.map(|file| file.strip_prefix(folder).unwrap().into()).collect()
}

/// The table that the first round wrote.
const TABLE: &str = "index/0/tables/1";

/// A merge reads the file that was opened at first, whatever has its name by then.
fn merge_away(own: &TempDir, rig: &mut Rig) {
    (0..100).try_for_each(|_| save(rig, vec![put("a250", 1)])).unwrap();
    rig.resume(rig.folder.open().unwrap());
    assert!(!own.path().join(TABLE).exists());
    rig.settle();
    rig.check();
}

fn is_damage<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Damaged(_)))
}

#[test]
fn no_file_of_another_index_gives_a_wrong_answer() {
    let [(own, rig), (other, other_rig)] = ['a', 'b'].map(|letter| filled(letter, 2));
    let (log, committed) = (rig.log.clone(), rig.committed.clone());
    drop((rig, other_rig));
    for from in index_files(other.path()) {
        for to in index_files(own.path()) {
            let path = copy(own.path());
            fs::copy(other.path().join(&from), path.path().join(&to)).unwrap();
            match read_back(&Folder::lock(path.path(), eager()).unwrap(), &log) {
                Ok(map) => assert!(map == committed, "wrong with {from:?} as {to:?}"),
                Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
            }
        }
    }
}

#[test]
fn a_block_of_another_table_is_damage() {
    let [(own, rig), (other, other_rig)] = ['a', 'b'].map(|letter| filled(letter, 1));
    drop((rig, other_rig));
    // Only data blocks, which opening the table does not read.
    let (mut bytes, others) =
        (fs::read(own.path().join(TABLE)).unwrap(), fs::read(other.path().join(TABLE)).unwrap());
    let second_block = bytes.windows(4).skip(1).position(|it| *it == bytes[..4]).unwrap() + 1;
    bytes[..second_block].copy_from_slice(&others[..second_block]);
    fs::write(own.path().join(TABLE), bytes).unwrap();
    let store = Folder::lock(own.path(), eager()).unwrap().open();
    assert!(is_damage(store.and_then(|it| it.reader.snapshot().get(b"a000/0"))));
}

/// TG3. The last bytes are the filter's and the fences', which no lookup reads again.
#[test]
fn the_scrub_finds_rot_anywhere_in_a_table() {
    for hundredths in [0, 50, 95, 100] {
        let (own, mut rig) = filled('a', 1);
        rig.pass(Duration::from_secs(1));
        rig.settle();
        let mut bytes = fs::read(own.path().join(TABLE)).unwrap();
        let at = (bytes.len() - 1) * hundredths / 100;
        bytes[at] ^= 1;
        fs::write(own.path().join(TABLE), bytes).unwrap();
        let is_found = (0..100).any(|_| {
            rig.pass(Duration::from_secs(1));
            is_damage(rig.store.settle())
        });
        assert!(is_found, "rot at {at}");
    }
}

#[test]
fn a_block_from_elsewhere_in_its_table_is_damage() {
    let (own, rig) = filled('a', 1);
    let mut bytes = fs::read(own.path().join(TABLE)).unwrap();
    let starts =
        Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(&bytes[..20])));
    // The last block of rows is the shortest, and comes before the filter and the fences.
    let [.., last, end, _] = starts[..] else { panic!("too few blocks") };
    assert!(last > 0 && end - last <= starts[1]);
    bytes.copy_within(last..end, 0);
    fs::write(own.path().join(TABLE), bytes).unwrap();
    assert!(is_damage(rig.reader.snapshot().get(b"a000/0")));
}

#[test]
fn a_table_that_is_overwritten_while_it_is_open_is_not_read() {
    let [(own, rig), (other, _other_rig)] = ['a', 'b'].map(|letter| filled(letter, 1));
    fs::copy(other.path().join(TABLE), own.path().join(TABLE)).unwrap();
    assert!(is_damage(rig.reader.snapshot().get(b"a000/0")));
}

#[test]
fn a_merge_does_not_adopt_a_table_that_was_replaced() {
    let [(own, mut rig), (other, _other_rig)] = ['a', 'b'].map(|letter| filled(letter, 1));
    fs::rename(other.path().join(TABLE), own.path().join(TABLE)).unwrap();
    merge_away(&own, &mut rig);
}

#[test]
fn a_table_that_was_replaced_by_its_own_copy_raises_no_alarm() {
    let (own, mut rig) = filled('a', 1);
    fs::rename(copy(own.path()).path().join(TABLE), own.path().join(TABLE)).unwrap();
    (0..30).try_for_each(|_| save(&mut rig, vec![put("a250", 1)])).unwrap();
    rig.resume(rig.folder.open().unwrap());
    rig.settle();
    rig.check();
}

/// A pipe has the table's name until anyone opens it, and brings the other table.
#[test]
fn a_merge_does_not_adopt_a_table_that_is_put_right_before_it_ends() {
    let [(own, mut rig), (other, _other_rig)] = ['a', 'b'].map(|letter| filled(letter, 1));
    let (table, aside) = (own.path().join(TABLE), own.path().join("aside"));
    let wrong = fs::read(other.path().join(TABLE)).unwrap();
    fs::rename(&table, &aside).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &table, rustix::fs::Mode::RWXU).unwrap();
    std::thread::spawn(move || {
        let mut pipe = fs::File::options().write(true).open(&table).unwrap();
        fs::rename(aside, table).unwrap();
        _ = pipe.write_all(&wrong);
    });
    merge_away(&own, &mut rig);
}

/// As by `chmod -R`, through merges of both trees that meet deleted rows.
#[test]
fn tables_that_are_touched_all_the_time_raise_no_alarm() {
    let (own, mut rig) = filled('a', 1);
    for round in 0..120 {
        for tree in fs::read_dir(own.path().join("index")).unwrap() {
            let tables = fs::read_dir(tree.unwrap().path().join("tables")).into_iter().flatten();
            for path in tables.flatten().map(|table| table.path()) {
                _ = fs::metadata(&path).and_then(|it| fs::set_permissions(path, it.permissions()));
            }
        }
        let steps = [format!("a{round:03}/0"), format!("new{}", round % 7)].map(delete);
        let steps = steps.into_iter().chain([put(format!("new{}", (round + 3) % 7), 1)]);
        save(&mut rig, steps.collect()).unwrap();
        if round % 30 == 15 {
            rig.write(vec![Step::BeginPass(Pass::Headers)]);
            rig.idle();
        }
    }
    rig.resume(rig.folder.open().unwrap());
    rig.check();
}

/// In about half of the pairs the two halves end at the same slot, and only their ids differ.
#[test]
fn an_older_half_from_another_index_is_damage() {
    (0..12).for_each(|_| swap_older_halves());
}

fn swap_older_halves() {
    let [own, other] = ['a', 'b'].map(|letter| {
        let (path, mut rig) = filled(letter, 1);
        rig.write(vec![Step::BeginPass(Pass::Headers)]);
        rig.idle();
        while !path.path().join("index/1").exists() {
            save(&mut rig, vec![put("filler", 1)]).unwrap();
        }
        path
    });
    fs::remove_dir_all(own.path().join("index/0")).unwrap();
    fs::rename(other.path().join("index/0"), own.path().join("index/0")).unwrap();
    assert!(is_damage(Folder::lock(own.path(), eager()).unwrap().open()));
}

#[test]
fn a_tree_that_is_copied_in_beside_the_open_ones_is_not_adopted() {
    let [(own, mut rig), (other, other_rig)] = ['a', 'b'].map(|letter| filled(letter, 1));
    drop(other_rig);
    fs::rename(other.path().join("index/0"), own.path().join("index/1")).unwrap();
    ask_for_a_pass(&mut rig);
    while rig.reader.chain().start() == Slot(0) {
        rig.pass(Duration::from_secs(1));
        rig.execute(Vec::new(), None);
        rig.collect_garbage();
    }
    assert!(is_damage((0..3).try_for_each(|_| save(&mut rig, vec![put("more", 1)]))));
}

#[test]
fn the_index_of_another_shard_is_damage() {
    let ((own, _), other) = (filled('a', 1), tempfile::tempdir().unwrap());
    Folder::lock(other.path(), Options { shard: ShardId(1), ..eager() }).unwrap().open().unwrap();
    fs::remove_dir_all(own.path().join("index")).unwrap();
    fs::rename(other.path().join("index"), own.path().join("index")).unwrap();
    assert!(is_damage(Folder::lock(own.path(), eager()).unwrap().open()));
}

#[test]
fn a_folder_among_the_tables_is_damage() {
    let (own, _) = filled('a', 1);
    fs::create_dir(own.path().join("index/0/tables/tables")).unwrap();
    assert!(is_damage(Folder::lock(own.path(), eager()).unwrap().open()));
}

/// Reading a process's memory at address 0 fails as a bad sector does.
#[test]
fn an_unreadable_file_of_the_index_is_damage() {
    for name in ["index/0/current", TABLE] {
        let (own, _) = filled('a', 1);
        fs::remove_file(own.path().join(name)).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", own.path().join(name)).unwrap();
        let folder = Folder::lock(own.path(), eager()).unwrap();
        assert!(is_damage(folder.open()), "{name}");
        folder.start_over(Slot(0)).unwrap();
    }
}

/// Can be told to take the mark of the next checkpoint, and lose its rows.
#[derive(Default)]
struct Forgetful {
    index: MemoryIndex,
    forgets: AtomicBool,
}

impl Index for Forgetful {
    fn load(&self) -> Result<Option<Arc<dyn Checkpoint>>> {
        self.index.load()
    }

    fn erase(&self) -> Result<()> {
        self.index.erase()
    }

    fn create(&self, mark: Mark) -> Result<Arc<dyn Checkpoint>> {
        self.index.create(mark)
    }

    fn save(&self, memtable: Memtable, mark: Mark, derived: bytes::Bytes) {
        let forgets = self.forgets.swap(false, Ordering::Relaxed);
        self.index.save(if forgets { Memtable::default() } else { memtable }, mark, derived);
    }

    fn latest(&self) -> Result<Arc<dyn Checkpoint>> {
        self.index.latest()
    }
}

/// A store that has just been opened, and whose index has missed `step`.
fn having_missed(step: Step) -> Rig {
    let (options, index) =
        (Options { separate_value_bytes: 100, ..eager() }, Arc::new(Forgetful::default()));
    let folder = Folder::new(Arc::new(MemoryDisk::new()), index.clone(), options.clone());
    let mut rig = Rig::new(folder, options);
    rig.write(vec![put("small", 10), put("large", 1000)]);
    index.forgets.store(true, Ordering::Relaxed);
    rig.write(vec![step]);
    rig.resume(rig.folder.open().unwrap());
    rig
}

fn ask_for_a_pass(rig: &mut Rig) {
    rig.execute(vec![vec![Step::BeginPass(Pass::Headers)]], None);
    rig.commit(1);
    rig.pass(Duration::from_secs(1));
    rig.execute(Vec::new(), None);
}

#[test]
fn nothing_is_cleaned_or_released_on_the_word_of_an_index_that_differs_from_the_totals() {
    for step in [put("new", 10), put("new", 1000), put("large", 1001), delete("small")] {
        let mut rig = having_missed(step);
        ask_for_a_pass(&mut rig);
        assert_eq!(rig.collect_garbage(), 0);
        assert!(is_damage(rig.store.settle()) && rig.reader.snapshot().live().is_none());

        rig.resume(rig.folder.start_over(Slot(0)).unwrap());
        rig.supply_missing();
        rig.check();
    }
}

#[test]
fn cleaning_does_not_take_a_stale_row_for_a_newer_one() {
    let mut rig = having_missed(put("small", 10));
    rig.settle();
    ask_for_a_pass(&mut rig);
    assert!(is_damage(rig.gc_scanner.scan(&rig.executor)) && rig.reader.fault().is_some());
}

/// The leader is wrong here, and no number of refills would help.
#[test]
fn wrong_totals_do_not_make_a_store_start_over_for_ever() {
    let mut rig = having_missed(put("twice", 10));
    rig.execute(vec![vec![put("twice", 10)]], None);
    rig.commit(1);
    let mut store = rig.folder.start_over(Slot(0)).unwrap();
    store.applier.apply(rig.log.clone()).unwrap();
    store.settle().unwrap();
    assert!(store.reader.snapshot().live().is_some());
}

/// The census has passed by then. The stale row has a mark, and the one that replaced it has none.
#[test]
fn a_scan_that_differs_from_the_totals_drops_no_row() {
    let index = Arc::new(Forgetful::default());
    let options = Options { unsaved_header_bytes: 0, ..eager() };
    let folder = Folder::new(Arc::new(MemoryDisk::new()), index.clone(), options.clone());
    let mut rig = Rig::new(folder, options);
    rig.write(vec![put("key", 10)]);
    index.forgets.store(true, Ordering::Relaxed);
    rig.write(vec![put("key", 11)]);
    ask_for_a_pass(&mut rig);
    assert!(is_damage(rig.gc_scanner.scan(&rig.executor)));
}
