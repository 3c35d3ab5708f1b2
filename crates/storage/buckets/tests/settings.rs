//! A folder of values follows its setting, with real folders for buckets and a clock that jumps.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use buckets::{ColdStorage, Orders, Owner, Status};
use config::Place;
use paxos::{Address, ClusterId, ShardId, Slot};
use segments::{Disk, MemoryDisk};
use tempfile::TempDir;
use values::{Options, Values};

const SLOTS: u64 = 40;

struct Rig {
    root: TempDir,
    disk: Arc<MemoryDisk>,
    values: Values,
    storage: ColdStorage,
    now: Instant,
    room_bytes: u64,
}

fn open(disk: &Arc<MemoryDisk>) -> (Values, ColdStorage) {
    let values = Values::open(disk.clone(), Options { file_bytes: 4000, owner: 7 }).unwrap();
    let owner = Owner { cluster: ClusterId(5), node: "acceptor-1".into(), shard: ShardId(0) };
    (values.clone(), ColdStorage::new(values, disk.clone(), owner).unwrap())
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let paths = folders::entries(folder).unwrap().into_iter().map(|it| it.path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

impl Rig {
    /// With its values in the place "a".
    fn new() -> Self {
        let disk = Arc::new(MemoryDisk::new());
        let (values, storage) = open(&disk);
        let mut appender = values.appender();
        for slot in 0..SLOTS {
            appender.append(Address::first_of(Slot(slot)), &[&[slot as u8; 1000]]).unwrap();
        }
        appender.close().unwrap();
        let (root, now) = (TempDir::new().unwrap(), Instant::now());
        let mut rig = Self { root, disk, values, storage, now, room_bytes: u64::MAX };
        assert!(rig.settle(None).is_none());
        assert!(rig.settle(Some("a")).unwrap().cold_bytes > SLOTS * 1000);
        rig
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn restart(&mut self) {
        (self.values, self.storage) = open(&self.disk);
    }

    fn settle(&mut self, place: Option<&str>) -> Option<Status> {
        let orders = Orders {
            place: place.map(|name| Place::Folder(self.path(name))),
            hot_bytes: 0,
            committed: Slot(SLOTS),
            room_bytes: self.room_bytes,
            generation: 0,
            is_whole: true,
        };
        for _ in 0..40 {
            self.now += Duration::from_secs(30);
            self.storage
                .step(&orders, self.now, |_| panic!("an object is taken for lost"))
                .unwrap();
        }
        self.storage.status()
    }

    fn assert_whole(&self) {
        for slot in 0..SLOTS {
            let found = self.values.get(Address::first_of(Slot(slot))).unwrap();
            assert_eq!(found.unwrap(), [slot as u8; 1000][..]);
        }
    }
}

#[test]
fn a_new_place_is_used_only_once_the_old_one_is_empty_also_across_a_restart() {
    let mut rig = Rig::new();
    rig.restart();
    rig.room_bytes = 0;
    assert!(rig.settle(Some("b")).unwrap().is_leaving && !rig.path("b").exists());
    rig.assert_whole();
    rig.room_bytes = u64::MAX;
    assert!(rig.settle(Some("b")).unwrap().cold_bytes > SLOTS * 1000);
    assert_eq!(files_below(&rig.path("a")), [""; 0].map(PathBuf::from));
    rig.restart();
    assert!(rig.settle(None).is_none());
    assert_eq!(files_below(rig.root.path()), [""; 0].map(PathBuf::from));
    rig.restart();
    rig.assert_whole();
}

#[test]
fn a_folder_that_is_not_mounted_is_neither_made_again_nor_given_up() {
    let mut rig = Rig::new();
    fs::rename(rig.path("a"), rig.path("away")).unwrap();
    for place in [Some("a"), Some("b"), None] {
        let status = rig.settle(place).unwrap();
        assert!(status.is_away && status.fault.unwrap().contains("is not a folder"));
        rig.restart();
    }
    fs::rename(rig.path("away"), rig.path("a")).unwrap();
    assert_eq!(rig.settle(Some("a")).unwrap().fault, None);
    rig.assert_whole();
}

#[test]
fn a_place_that_never_worked_can_be_corrected() {
    let mut rig = Rig::new();
    fs::write(rig.path("file"), "").unwrap();
    assert!(rig.settle(Some("file/b")).unwrap().fault.is_some());
    rig.assert_whole();
    assert!(rig.settle(Some("b")).unwrap().cold_bytes > SLOTS * 1000);
}

#[test]
fn a_damaged_binding_is_mended_from_the_setting() {
    let mut rig = Rig::new();
    let mut names = rig.disk.list().unwrap().into_iter().map(|(name, _)| name);
    rig.disk.edit(&names.find(|it| it.ends_with(".bucket")).unwrap(), |bytes| bytes[9] ^= 1);
    rig.restart();
    assert!(rig.settle(None).unwrap().fault.unwrap().contains("set `cold_storage`"));
    assert_eq!(rig.settle(Some("a")).unwrap().fault, None);
    rig.restart();
    assert!(rig.settle(None).is_none());
    rig.assert_whole();
}

#[test]
fn what_a_crash_left_half_written_is_deleted() {
    let mut rig = Rig::new();
    let half = files_below(&rig.path("a"))[0].with_file_name("0.1.cold#1");
    fs::write(&half, "x").unwrap();
    rig.restart();
    rig.settle(Some("a"));
    assert!(!half.exists());
}
