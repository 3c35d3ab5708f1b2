//! Serial numbers come round again after a restart, and old bytes can outlast that in a segment of the log.

use std::sync::Arc;

use paxos::{Address, Slot};
use segments::{Disk, MemoryDisk};
use values::{Options, Values};

#[test]
fn the_table_of_a_former_file_with_the_same_serial_number_hides_no_value() {
    let disk = Arc::new(MemoryDisk::new());
    let open = || Values::open(disk.clone(), Options { file_bytes: 1 << 20, owner: 7 }).unwrap();
    let at = |slot| Address::first_of(Slot(slot));
    let mut appender = open().appender();
    (14..19).for_each(|slot| appender.append(at(slot), &[&[1; 100]]).unwrap());
    appender.close().unwrap();
    disk.rename(&disk.list().unwrap()[0].0, "segment").unwrap();

    let mut appender = open().appender();
    disk.retire("segment").unwrap();
    appender.append(at(55), &[&[2; 100]]).unwrap();
    appender.sync().unwrap();
    // The first opening closes the file, and the second finds it closed.
    for _ in 0..2 {
        assert_eq!(open().absent(&[at(55)]).unwrap(), []);
    }
}
