//! What only real files and real threads can show.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use segments::{Disk, Error, Log, Options, Reader, RealDisk};

fn open(path: &std::path::Path, segment_bytes: u64) -> Log {
    Log::open(Arc::new(RealDisk::open(path).unwrap()), Options { segment_bytes }).unwrap()
}

fn entry(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(1 + (number * 37 % 900) as usize)
}

#[test]
fn a_folder_has_one_writer_and_any_number_of_readers() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data/node");
    let mut log = open(&path, 1 << 20);
    let large = vec![7; 9 << 20];
    for pieces in [&[&b"small"[..]][..], &[], &[&large, b"end"], &[b"last"]] {
        log.append(pieces).unwrap();
    }
    log.sync().unwrap();
    let refusal = RealDisk::open(&path).err().unwrap().to_string();
    assert!(refusal.contains("is in use"), "{refusal}");

    let read_only = Arc::new(RealDisk::open_read_only(&path).unwrap());
    assert!(Log::open(read_only.clone(), Options { segment_bytes: 1 }).is_err());
    assert_eq!(Reader::open(read_only).unwrap().read(3).unwrap(), "last");

    drop(log);
    let reader = open(&path, 1 << 20).reader();
    assert_eq!(reader.read_run(0..2, 1 << 20).unwrap(), ["small", ""]);
    assert_eq!(reader.read_part(2, large.len() - 1, 4).unwrap(), "\x07end");
    assert!(matches!(reader.read(4), Err(Error::PastEnd)));
}

#[test]
fn a_reader_that_races_the_writer_gets_the_right_bytes_or_hears_that_they_are_gone() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path(), 40_000);
    let reader = log.reader();
    let writer = std::thread::spawn(move || {
        for _ in 0..60 {
            for number in log.span().end..log.span().end + 16 {
                log.append(&[entry(number)]).unwrap();
            }
            log.truncate(log.span().end - 2).unwrap();
            log.trim(log.span().end - 11).unwrap();
            while log.purge().unwrap() {}
        }
    });
    while !writer.is_finished() {
        for number in reader.span() {
            for read in [reader.read(number), reader.read_part(number, 0, entry(number).len())] {
                match read {
                    Ok(bytes) => assert_eq!(bytes, entry(number)),
                    Err(error) => {
                        assert!(matches!(error, Error::Trimmed | Error::PastEnd), "{error}")
                    }
                }
            }
        }
    }
    writer.join().unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn open_files_do_not_grow_with_the_log() {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path(), 1);
    (0..300).for_each(|number| log.append(&[entry(number)]).unwrap());
    log.sync().unwrap();
    assert_eq!(log.reader().read_run(0..300, usize::MAX).unwrap().len(), 300);
    let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let ours = files.filter(|fd| fs::read_link(fd.path()).is_ok_and(|to| to.starts_with(&folder)));
    assert!((100..150).contains(&ours.count()));
}

#[test]
fn a_retired_file_is_recycled_unless_someone_can_still_see_it() {
    let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = RealDisk::open(folder.path()).unwrap();
    let names = ["being read", "backed up", "unwanted"];
    for name in names {
        disk.open_to_write(name).unwrap().write_at(0, &[7; 8192]).unwrap();
    }
    let reading = disk.open("being read").unwrap();
    let backup = elsewhere.path().join("backup");
    fs::hard_link(folder.path().join("backed up"), &backup).unwrap();
    names.iter().for_each(|name| disk.retire(name).unwrap());
    assert_eq!(disk.list().unwrap(), []);

    let files = ["a", "b", "c"].map(|name| disk.create(name, 8192).unwrap());
    assert_eq!(files.each_ref().map(|file| file.length().unwrap()), [8192, 0, 0]);
    files.iter().for_each(|file| file.write_at(0, &[8; 8192]).unwrap());
    assert_eq!(reading.read_at(0, 8192).unwrap(), [7; 8192]);
    assert_eq!(fs::read(backup).unwrap(), [7; 8192]);
}

#[test]
fn a_retired_file_that_nobody_takes_leaves_the_folder_and_stays_whole_for_those_who_see_it() {
    let (folder, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let disk = RealDisk::open(folder.path()).unwrap();
    // Large enough to be freed in steps.
    let (names, bytes) = (["being read", "backed up", "unwanted"], vec![7; 5 << 20]);
    for name in names {
        disk.open_to_write(name).unwrap().write_at(0, &bytes).unwrap();
    }
    let reading = disk.open("being read").unwrap();
    let backup = elsewhere.path().join("backup");
    fs::hard_link(folder.path().join("backed up"), &backup).unwrap();
    names.iter().for_each(|name| disk.retire(name).unwrap());

    let is_empty = || {
        std::thread::sleep(Duration::from_millis(100));
        fs::read_dir(folder.path()).unwrap().next().is_none()
    };
    assert!((0..1000).any(|_| is_empty()), "deleted records linger");
    assert!(reading.read_at(0, bytes.len()).unwrap() == bytes);
    assert!(fs::read(backup).unwrap() == bytes);
}

#[test]
fn what_a_recycled_file_held_never_returns_even_under_the_same_numbers() {
    let folder = tempfile::tempdir().unwrap();
    // A spare is taken only for a file of about its size.
    let mut log = open(folder.path(), 12 * 4096);
    let append =
        |log: &mut Log, entry: &str| log.append(&[entry]).and_then(|()| log.sync()).unwrap();
    // The first file keeps entries 1 to 8 after they are truncated, each in a block of its own.
    (0..9).for_each(|_| append(&mut log, "old"));
    log.truncate(1).unwrap();
    append(&mut log, "new");
    log.trim(1).unwrap();
    // Repairing begins a new tail, in that first file. Entry 2 is then followed by an old entry 3.
    log.repair(1, &[vec!["new".into()]]).unwrap();
    append(&mut log, "new");
    let holds_old =
        |file: fs::DirEntry| fs::read(file.path()).unwrap().windows(3).any(|it| it == b"old");
    let is_tail = |file: &fs::DirEntry| file.file_name().to_string_lossy().contains("-open.");
    assert!(fs::read_dir(folder.path()).unwrap().flatten().filter(is_tail).any(holds_old));

    drop(log);
    assert_eq!(open(folder.path(), 1 << 20).span(), 1..3);
    assert!(!fs::read_dir(folder.path()).unwrap().flatten().any(holds_old));
}

#[test]
fn a_log_that_starts_over_does_not_inherit_entries_from_a_file_of_the_same_serial_number() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    let open = || Log::open(disk.clone(), Options { segment_bytes: 5 * 4096 }).unwrap();
    let append = |log: &mut Log, count| {
        (0..count).for_each(|_| log.append(&["entry"]).and_then(|()| log.sync()).unwrap());
    };
    // File 0 is recycled at once, which leaves file 1, with entries 5 to 9, as the only spare.
    let mut log = open();
    append(&mut log, 6);
    log.trim(5).unwrap();
    append(&mut log, 10);
    log.trim(10).unwrap();
    drop(log);

    disk.list().unwrap().iter().for_each(|(name, _)| disk.remove(name).unwrap());
    append(&mut open(), 6);
    assert_eq!(open().span(), 0..6);
}

#[test]
fn only_files_that_will_be_reread_and_fit_in_memory_are_written_through_the_cache() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    // A file system may have no direct writes at all.
    let lacks_direct = disk.open_to_write("other").unwrap().is_cached();
    for (fill, folder_bytes) in (1..).zip([Some(1), Some(u64::MAX), Some(1), None, Some(1)]) {
        disk.expect_to_reread(folder_bytes);
        let file = disk.create("file", 8192).unwrap();
        assert_eq!(file.is_cached(), folder_bytes == Some(1) || lacks_direct);
        file.write_at(0, &[fill; 8192]).and_then(|()| file.write_back(0..8192)).unwrap();
        assert_eq!(file.read_at(0, 8192).unwrap(), [fill; 8192]);
        for (offset, length, found) in
            [(0, 8192, 8192), (4090, 10, 10), (8000, 500, 192), (9000, 5, 0)]
        {
            assert_eq!(file.read_from_device(offset, length).unwrap(), vec![fill; found]);
        }
        drop(file);
        disk.retire("file").unwrap();
    }
}

/// One call to the kernel takes at most 1,024.
#[test]
fn any_number_of_pieces_is_written_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let file = RealDisk::open(folder.path()).unwrap().open_to_write("file").unwrap();
    let pieces = Vec::from_iter((0..4096).map(|number: usize| vec![number as u8; number % 2 * 6]));
    file.write_gathered(4096, &Vec::from_iter(pieces.iter().map(Vec::as_slice))).unwrap();
    assert!(file.read_at(4096, 1 << 20).unwrap() == pieces.concat());
}
