//! A purge takes every dead value off the disk, whatever its reads meet.

use std::sync::Arc;

use paxos::{Address, Slot};
use segments::{Disk, MemoryDisk};
use values::{Options, Values};

const OPTIONS: Options = Options { file_bytes: 4000, owner: 7 };
const END: Slot = Slot(30);
const ERASED: &[u8] = &[b'E'; 200];

fn is_erased(slot: u64) -> bool {
    slot % 10 == 3
}

fn live() -> impl Iterator<Item = Address> {
    (0..END.0).filter(|&it| !is_erased(it)).map(|it| Address::first_of(Slot(it)))
}

fn written() -> (Arc<MemoryDisk>, Values) {
    let disk = Arc::new(MemoryDisk::new());
    let values = Values::open(disk.clone(), OPTIONS).unwrap();
    let mut appender = values.appender();
    for slot in 0..END.0 {
        let value = if is_erased(slot) { ERASED } else { &[b'k'; 200] };
        appender.append(Address::first_of(Slot(slot)), &[value]).unwrap();
    }
    appender.close().unwrap();
    values.allow_recycling(false);
    (disk, values)
}

/// Calls `meanwhile` between the look at each range and the rewriting of its files.
fn purge(values: &Values, mut meanwhile: impl FnMut()) {
    let mut compactor = values.compactor().converting(Box::new(|it| Ok(it.into())));
    let mut next = Slot(0);
    for _ in 0..10_000 {
        if compactor.can_purge() {
            let live = live().filter(|it| it.slot >= next);
            let Some(later) = compactor.purge(next..END, live, false).unwrap() else { return };
            next = later;
            meanwhile();
        }
        // As the scrub does, this finds out when a file reads again.
        _ = values.absent(&Vec::from_iter(live()));
        live().for_each(|it| _ = values.get(it));
        compactor.allow_conversion(1 << 20);
        compactor.tick(std::time::Duration::from_secs(1));
        compactor.step().unwrap();
    }
    panic!("the purge does not end");
}

fn assert_purged(disk: &MemoryDisk, values: &Values, case: &str) {
    disk.fail_reads(0..0);
    for (name, length) in disk.list().unwrap() {
        let bytes = disk.open(&name).unwrap().read_at(0, length as usize).unwrap();
        assert!(!bytes.windows(ERASED.len()).any(|it| it == ERASED), "a value is left: {case}");
    }
    assert!(live().all(|it| values.get(it).unwrap().is_some()), "a value is lost: {case}");
}

#[test]
fn no_dead_value_is_left_whichever_reads_fail() {
    let (disk, values) = written();
    purge(&values, || {});
    for first in 0..disk.reads() {
        for burst in [1, 5, 12, 100] {
            let (disk, values) = written();
            disk.fail_reads(first..first + burst);
            purge(&values, || {});
            assert_purged(&disk, &values, &format!("{burst} reads from {first}"));
        }
    }
}

/// The table is then rebuilt from the frames, and what was known to be dead is forgotten.
#[test]
fn no_dead_value_is_left_if_a_table_rots_before_its_file_is_rewritten() {
    let (disk, values) = written();
    let mut names = disk.list().unwrap();
    names.sort();
    let mut first = Some(names.remove(0).0);
    let rot = |bytes: &mut Vec<u8>| {
        let frames_end = bytes.windows(200).rposition(|it| it == [b'k'; 200]).unwrap() + 200;
        bytes[frames_end..].fill(0);
    };
    purge(&values, || first.take().iter().for_each(|name| disk.edit(name, rot)));
    assert_purged(&disk, &values, "rot");
}
