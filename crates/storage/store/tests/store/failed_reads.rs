//! Reads that fail for a while, on a disk that has no damage.

use store::Error;

use crate::rig::Rig;
use crate::script::contents;
use crate::values::loaded;

fn assert_opens_whole(rig: &Rig, case: &str) {
    let store = rig.folder.open().expect(case);
    assert!(contents(&store.reader.snapshot()).expect(case) == rig.committed, "{case}");
}

fn at_rest() -> (Rig, std::sync::Arc<segments::MemoryDisk>) {
    let (mut rig, disk) = loaded(16);
    for _ in 0..2 {
        rig.pass(std::time::Duration::from_millis(10));
        rig.settle();
    }
    (rig, disk)
}

#[test]
fn a_start_loses_nothing_whichever_of_its_reads_fail() {
    let (rig, disk) = at_rest();
    let reads_before = disk.reads();
    rig.folder.open().unwrap();
    for first in 0..disk.reads() - reads_before {
        for burst in [1, 4, 9, u32::MAX.into()] {
            let ((rig, disk), case) = (at_rest(), format!("{burst} reads from {first}"));
            disk.fail_reads(first..first + burst);
            assert!(!matches!(rig.folder.open(), Err(Error::Damaged(_))), "{case}");
            disk.fail_reads(0..0);
            assert_opens_whole(&rig, &case);
        }
    }
}

#[test]
fn a_store_does_not_start_over_while_nothing_reads() {
    let (rig, disk) = at_rest();
    disk.fail_reads(0..u64::MAX);
    assert!(matches!(rig.folder.start_over(Default::default()), Err(Error::Io(_))));
    disk.fail_reads(0..0);
    assert_opens_whole(&rig, "after the fault");
}
