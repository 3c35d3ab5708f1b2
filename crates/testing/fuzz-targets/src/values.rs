//! A folder of values, and lists of their addresses.

use std::sync::Arc;

use paxos::{Address, Addresses, Slot};
use segments::{Disk, MAC_BYTES, MemoryDisk, Salt};
use values::{Options, Values};

use crate::fixture::{contents, disk_with};
use crate::{Target, join, split};

const OPTIONS: Options = Options { file_bytes: 128, owner: 7 };

const MAGIC: [u8; 4] = [0xb1, 0x1d, 0x7a, 0x1e];
const HEADER_BYTES: usize = 32;
const CELL_BYTES: usize = 20;
const TRAILER_BYTES: usize = 16;

/// The input is a name, its file's content, another name, and so on. Whatever can be read at
/// first must outlast a compaction and a restart.
pub const VALUE_FILES: Target = Target {
    name: "value-files",
    seeds: || {
        let disk = Arc::new(MemoryDisk::new());
        let mut appender = Values::open(disk.clone(), OPTIONS).unwrap().appender();
        // The last begins a file that overlaps the others, and is left open.
        for address in addresses().chain(addresses().skip(3).take(1)) {
            appender.append(address, &[b"a value"]).unwrap();
        }
        appender.sync().unwrap();
        let files = disk.list().unwrap().into_iter();
        vec![join(files.flat_map(|(name, _)| [name.clone().into(), contents(&*disk, &name)]))]
    },
    feed: |input| {
        let (pieces, mut serials) = (split(input), Vec::new());
        let files = Vec::from_iter(pieces.as_chunks().0.iter().filter_map(|[name, content]| {
            let name = str::from_utf8(name).ok().filter(|it| values::check_name(it).is_ok())?;
            let serial = name.split('.').nth(1)?.parse().ok().filter(|it| !serials.contains(it))?;
            let salt = Salt::from_hex(name.split('.').nth(2)?)?;
            serials.push(serial);
            Some((name, with_right_checksums(serial, salt, content.to_vec())))
        }));
        for (_, content) in &files {
            let Ok(exhibits) = acceptor::exhibits(content.clone().into()) else { continue };
            assert_eq!(exhibits.iter().map(|(length, _)| length).sum::<usize>(), content.len());
        }
        use_values(disk_with(files)).unwrap() == addresses().count()
    },
};

/// The input is the bytes of a list.
pub const ADDRESSES: Target = Target {
    name: "addresses",
    seeds: || {
        let far = [Address { slot: Slot(1 << 40), index: u32::MAX }];
        let list = postcard::to_stdvec(&Addresses::from_iter(addresses().chain(far))).unwrap();
        vec![postcard::from_bytes(&list).unwrap()]
    },
    feed: |input| {
        let list: Addresses = postcard::from_bytes(&postcard::to_stdvec(input).unwrap()).unwrap();
        assert!(list.iter().is_sorted_by(|a, b| a < b) && list.iter().all(|it| it < Address::END));
        let again = Addresses::from_iter(list.iter());
        assert!(again.iter().eq(list.iter()) && again.encoded_bytes() <= input.len());
        again == list
    },
};

fn addresses() -> impl Iterator<Item = Address> {
    (0..10).map(|it| Address { slot: Slot(it / 2), index: it as u32 % 2 })
}

/// Returns how many values it found.
fn use_values(disk: Arc<dyn Disk>) -> values::Result<usize> {
    let read = |values: &Values| {
        let page = values.read(Address::default()..Address::END, |_| true, usize::MAX)?;
        Ok::<_, values::Error>(Vec::from_iter(page.values.into_iter().map(|(address, _)| address)))
    };
    let found = read(&Values::open_read_only(disk.clone(), OPTIONS)?)?;
    assert!(found.is_sorted_by(|a, b| a < b));
    let values = Values::open(disk.clone(), OPTIONS)?;
    let mut from = Address::default();
    while from < Address::END {
        from = values.scrub(from, 64)?.end;
    }
    assert_eq!(values.read_listed(&found, usize::MAX)?.values.len(), found.len());

    let (mut kept, mut compactor) =
        (Vec::from_iter(found.iter().copied().step_by(3)), values.compactor());
    assert_eq!(compactor.release(Address::default()..Address::END, &kept)?, []);
    compactor.allow_garbage(0);
    while compactor.has_work() {
        compactor.step()?;
    }
    values.truncate(Slot(4))?;
    let (mut appender, new) = (values.appender(), Address::first_of(Slot(4)));
    appender.append(new, &[b"more"])?;
    appender.sync()?;
    kept.retain(|&address| address < new);
    kept.push(new);
    let mut again = read(&Values::open(disk, OPTIONS)?)?;
    assert_eq!(again.last(), Some(&new));
    again.retain(|address| kept.contains(address));
    assert_eq!(again, kept);
    Ok(found.len())
}

/// Those of each header, of the trailer and of a table of one block. A payload's is left to be
/// right or wrong.
fn with_right_checksums(serial: u64, salt: Salt, mut file: Vec<u8>) -> Vec<u8> {
    let seal = |file: &mut [u8], at: usize, length: usize| {
        let Some((covered, mac)) =
            file.get_mut(at..at + length).and_then(|it| it.split_last_chunk_mut())
        else {
            return;
        };
        *mac = salt.mac(&[OPTIONS.owner, serial, at as u64], covered);
    };
    for at in 0..file.len() {
        if file[at..].starts_with(&MAGIC) {
            seal(&mut file, at, HEADER_BYTES);
        }
    }
    if let Some(at) = file.len().checked_sub(TRAILER_BYTES) {
        let field = |at: usize| u32::from_le_bytes(file[at..at + 4].try_into().unwrap()) as usize;
        let (table, cells) = (field(at), field(at + 4));
        // An open file has no trailer, and ends with zeros or a value.
        if (1..=128).contains(&cells) {
            seal(&mut file, table, cells * CELL_BYTES + MAC_BYTES);
            seal(&mut file, at, TRAILER_BYTES);
        }
    }
    file
}
