//! A log that has a keyring.

use std::collections::HashSet;
use std::sync::Arc;

use segments::{Keyring, Log, MemoryDisk, Options, RealDisk};

const OPTIONS: Options = Options { segment_bytes: 1 << 20 };

#[test]
fn any_part_of_an_entry_can_be_read_by_itself() {
    let mut log =
        Log::open_with(Arc::new(MemoryDisk::new()), OPTIONS, Some(Keyring::default())).unwrap();
    let bounds = [0, 1, 4043, 4044, 4095, 4096, 4097, 8191, 8192, 9000];
    let entry = Vec::from_iter((0..9000).map(|at| (at % 251) as u8));
    for length in bounds {
        log.append(&[&entry[..length / 3], &entry[length / 3..length]]).unwrap();
        log.sync().unwrap();
    }
    for (number, length) in (0..).zip(bounds) {
        assert!(log.reader().read(number).unwrap() == entry[..length]);
        for (start, end) in bounds.into_iter().flat_map(|end| bounds.map(|it| (it.min(end), end))) {
            let part = log.reader().read_part(number, start, end - start).ok();
            assert!(
                part.as_deref() == entry[..length].get(start..end),
                "{start}..{end} of {length}"
            );
        }
    }
}

/// As on a disk that was cloned or rolled back.
#[test]
fn the_same_entry_in_the_same_place_is_never_encrypted_alike() {
    let mut seen = HashSet::new();
    for _ in 0..2 {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        let mut log = Log::open_with(disk, OPTIONS, Some(Keyring::default())).unwrap();
        log.append(&[[7; 9000]]).and_then(|()| log.sync()).unwrap();
        let file = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
        let stored = std::fs::read(file).unwrap();
        assert!(stored[..9000].windows(40).all(|piece| seen.insert(piece.to_vec())));
    }
}
