//! The cases of the crate's recovery table, one by one, and hostile bytes at random.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use segments::{Disk, Error, Found, Log, MemoryDisk, Options, Reader};

const OPTIONS: Options = Options { segment_bytes: 600 };
const ENTRIES: u64 = 38;

/// With its header and padding it takes 64 bytes, so a segment holds ten.
fn entry(number: u64) -> Bytes {
    format!("<entry {number:020}>").into()
}

/// Three sealed segments and a tail, each entry synced by itself.
fn filled() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let mut log = open(&disk);
    for number in 0..ENTRIES {
        log.append(&[entry(number)]).unwrap();
        log.sync().unwrap();
    }
    assert_eq!(names(&disk).len(), 4);
    disk
}

fn open(disk: &Arc<MemoryDisk>) -> Log {
    Log::open(disk.clone(), OPTIONS).unwrap()
}

fn names(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().map(|(name, _)| name).collect()
}

/// Checks every entry that can be read, and returns the numbers of those that cannot.
fn damaged(reader: &Reader) -> Vec<u64> {
    let mut damaged = Vec::new();
    for found in reader.scrub(reader.span(), usize::MAX).unwrap() {
        match found {
            Found::Unreadable(_) => unreachable!("no read fails"),
            Found::Intact(number, payload) => assert_eq!(payload, entry(number)),
            Found::Damaged(entries) => damaged.extend(entries),
        }
    }
    damaged
}

fn repair(log: &mut Log, entries: Range<u64>) {
    log.repair(entries.start, &entries.map(|number| vec![entry(number)]).collect::<Vec<_>>())
        .unwrap();
}

fn holds(disk: &MemoryDisk, wanted: &[u8]) -> bool {
    disk.list().unwrap().iter().any(|(name, length)| {
        let bytes = disk.open(name).unwrap().read_at(0, *length as usize).unwrap();
        bytes.windows(wanted.len()).any(|window| window == wanted)
    })
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_the_entry_it_is_in() {
    let original = filled();
    for (segment, (name, length)) in (0..).zip(original.list().unwrap()) {
        for offset in 0..length {
            let disk = Arc::new(original.fork());
            disk.edit(&name, |bytes| bytes[offset as usize] ^= 1 << (offset % 8));
            let mut log = open(&disk);
            let number = 10 * segment + offset / 64;
            if offset >= 640 || offset % 64 >= 60 {
                assert_eq!((log.span(), damaged(&log.reader())), (0..ENTRIES, vec![]));
            } else if number == ENTRIES - 1 {
                assert_eq!((log.span(), damaged(&log.reader())), (0..number, vec![]));
            } else {
                assert_eq!((log.span(), damaged(&log.reader())), (0..ENTRIES, vec![number]));
                assert_eq!(log.damage_at_open().len(), usize::from(number >= 30));
                repair(&mut log, number..number + 1);
                assert_eq!(damaged(&log.reader()), []);
                assert_eq!(damaged(&open(&disk).reader()), []);
            }
        }
    }
}

#[test]
fn entries_are_found_past_a_lost_table_and_a_lost_header() {
    let disk = filled();
    disk.edit(&names(&disk)[1], |bytes| {
        bytes.truncate(640);
        bytes[128..256].fill(0);
    });
    assert_eq!(damaged(&open(&disk).reader()), [12, 13]);
}

#[test]
fn a_missing_segment_is_damage_until_it_is_repaired_piece_by_piece() {
    for segment in 0..3 {
        let disk = filled();
        disk.remove(&names(&disk)[segment]).unwrap();
        let lost = 10 * segment as u64..10 * segment as u64 + 10;
        let mut log = open(&disk);
        log.expect_from(0);
        assert_eq!(log.damage_at_open(), std::slice::from_ref(&lost));
        for first in lost.clone().step_by(4) {
            assert_eq!(damaged(&log.reader()), Vec::from_iter(first..lost.end));
            repair(&mut log, first..lost.end.min(first + 4));
        }
        let log = open(&disk);
        assert_eq!((log.span(), damaged(&log.reader())), (0..ENTRIES, vec![]));
    }
}

#[test]
fn a_missing_tail_leaves_a_shorter_log() {
    let disk = filled();
    disk.remove(&names(&disk)[3]).unwrap();
    let log = open(&disk);
    assert_eq!((log.span(), damaged(&log.reader())), (0..30, vec![]));
}

#[test]
fn a_scrub_notices_that_an_open_segment_was_deleted() {
    let disk = filled();
    let reader = open(&disk).reader();
    assert_eq!(reader.read(15).unwrap(), entry(15));
    disk.remove(&names(&disk)[1]).unwrap();
    assert_eq!(damaged(&reader), Vec::from_iter(10..20));
}

#[test]
fn one_segment_does_not_pass_for_another() {
    let disk = filled();
    let names = names(&disk);
    let other = disk.open(&names[0]).unwrap().read_at(0, usize::MAX).unwrap();
    disk.edit(&names[1], |bytes| *bytes = other);
    assert_eq!(damaged(&open(&disk).reader()), Vec::from_iter(10..20));
}

#[test]
fn another_version_or_a_mixed_folder_is_refused_and_other_files_are_left_alone() {
    let with = |name: &str| {
        let disk = filled();
        disk.open_to_write(name).unwrap();
        let before = names(&disk);
        let opened = Log::open(disk.clone(), OPTIONS);
        assert!(if opened.is_ok() {
            names(&disk).contains(&name.into())
        } else {
            names(&disk) == before
        });
        opened.err()
    };
    let name = &names(&filled())[3];
    assert!(matches!(with(&name.replace("v2", "v1")), Some(Error::Foreign { .. })));
    assert!(matches!(with(&name.replace("30", "31")), Some(Error::Mixed { .. })));
    assert!(with("notes.txt").is_none());
}

#[test]
fn a_failed_sync_is_never_retried() {
    let disk = filled();
    let mut log = open(&disk);
    log.append(&[entry(ENTRIES)]).unwrap();
    disk.fail_next_sync();
    assert!(matches!(log.sync(), Err(Error::Io(_))));
    assert!(matches!(log.sync(), Err(Error::Stopped)));
    assert_eq!(log.reader().span(), 0..ENTRIES);
    assert_eq!(open(&disk).span(), 0..ENTRIES);
}

#[test]
fn a_full_disk_can_be_opened_read_and_trimmed() {
    let disk = filled();
    disk.set_capacity(disk.list().unwrap().iter().map(|(_, length)| length).sum());
    let mut log = open(&disk);
    log.append(&[entry(ENTRIES)]).unwrap();
    assert!(matches!(log.sync(), Err(Error::Full)));

    let mut log = open(&disk);
    assert_eq!((log.span(), damaged(&log.reader())), (0..ENTRIES, vec![]));
    log.trim(5).unwrap();
    assert!(!log.purge().unwrap());
    log.trim(10).unwrap();
    log.append(&[entry(ENTRIES)]).unwrap();
    log.sync().unwrap();
}

#[test]
fn purging_leaves_no_trimmed_byte_behind() {
    for below in [0, 3, 10, 29, 34, ENTRIES] {
        let disk = filled();
        let mut log = open(&disk);
        repair(&mut log, 28..31);
        log.trim(below).unwrap();
        while log.purge().unwrap() {}
        for number in 0..ENTRIES {
            assert_eq!(holds(&disk, &entry(number)), number >= below);
        }
        assert_eq!(damaged(&log.reader()), []);
        let on_disk: u64 = disk.list().unwrap().iter().map(|(_, length)| length).sum();
        assert_eq!(log.reader().bytes_on_disk(), on_disk);
    }
}

#[test]
fn hostile_files_yield_no_panic_and_no_wrong_entry() {
    let original = filled();
    for seed in 0..20_000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let disk = Arc::new(original.fork());
        for _ in 0..rng.random_range(1..6) {
            disk.edit(&names(&disk)[rng.random_range(0..4)], |bytes| mangle(bytes, rng));
        }
        let log = open(&disk);
        assert!(log.span().end <= ENTRIES, "seed {seed}");
        damaged(&log.reader());
        let _ =
            log.reader().read_part(rng.random_range(0..50), rng.random::<u64>() as usize, 1 << 60);
    }
}

fn mangle(bytes: &mut Vec<u8>, rng: &mut SmallRng) {
    let start = rng.random_range(0..=bytes.len());
    let part = start..bytes.len().min(start + rng.random_range(1..200));
    match rng.random_range(0..5) {
        0 => rng.fill_bytes(&mut bytes[part]),
        1 => bytes[part].fill(0xff),
        2 => bytes.truncate(start),
        3 => bytes.extend_from_within(part),
        _ => drop(bytes.drain(part)),
    }
}

/// DK5.
#[test]
fn the_scrub_finds_rot_beneath_the_cache() {
    let disk = Arc::new(MemoryDisk::new());
    let mut log = Log::open(disk.clone(), Options { segment_bytes: 1000 }).unwrap();
    log.append(&[[7; 100]]).and_then(|()| log.sync()).unwrap();
    disk.rot_beneath_cache(&disk.list().unwrap()[0].0, 80);
    assert!(log.reader().scrub(0..1, 1000).unwrap() == [Found::Damaged(0..1)]);
}
