//! A file of another history, restored by mistake, has sound frames at live addresses. Only their keys
//! show that they are not the values that the headers name.

use std::sync::Arc;
use std::time::Duration;

use ::values::Values;
use dealing::{Value, ValueKey};
use paxos::{Address, Slot};
use store::{Error, Folder, Result, Store};

use crate::rig::{Rig, in_memory};
use crate::values::{follow, loaded, mend, overwrite, scaled};

/// The leader's first value outlives its header, and its last has its header still.
fn leader() -> (Rig, [Address; 2]) {
    let (mut leader, _) = loaded(16);
    let first = leader.log.iter().find_map(|it| it.values.first()).unwrap().address;
    while leader.reader.chain().start() <= first.slot {
        overwrite(&mut leader, 100..108);
    }
    let last = leader.log.iter().rev().find_map(|it| it.values.last()).unwrap().address;
    assert!((first.slot + 1..=last.slot).contains(&leader.reader.chain().start()));
    (leader, [first, last])
}

fn false_value(address: Address) -> Value {
    let key = ValueKey::from_bytes(&[7; ValueKey::BYTES]);
    Value { address, body: scaled().sealer.seal(&key, b"of another history") }
}

/// A standby that has just been opened, and has not yet counted its values.
fn standby_with_a_false_value(leader: &Rig, address: Address) -> (Folder, Store) {
    let (folder, disk, _) = in_memory(&scaled());
    let mut standby = folder.open().unwrap();
    standby.applier.apply(leader.log.clone()).unwrap();
    for _ in 0..3 {
        standby.maintainer.tick(Duration::from_secs(1));
        standby.settle().unwrap();
    }
    let mut appender = Values::open(disk, scaled().value_files()).unwrap().appender();
    appender.append(address, &[false_value(address).body.as_bytes()]).unwrap();
    appender.close().unwrap();
    let standby = folder.open().unwrap();
    (folder, standby)
}

/// `look` must find the false value, and starting over must then bring the true one back.
fn assert_found_out<T>(look: impl Fn(&mut Store, Address) -> Result<T>) {
    let (leader, addresses) = leader();
    for address in addresses {
        let (folder, mut standby) = standby_with_a_false_value(&leader, address);
        standby.settle().unwrap();
        assert!(matches!(look(&mut standby, address), Err(Error::Damaged(_))));
        assert!(standby.reader.fault().is_some());
        let mut standby = folder.start_over(leader.reader.chain().start()).unwrap();
        follow(&mut standby, &leader);
        mend(&mut standby, &leader);
    }
}

#[test]
fn a_false_value_is_not_sent_to_keepers() {
    assert_found_out(|standby, address| standby.reader.values(&[address], usize::MAX));
}

#[test]
fn a_false_value_is_not_sent_to_acceptors() {
    assert_found_out(|standby, _| {
        standby.reader.snapshot().live_values(Slot(0)..standby.reader.applied(), usize::MAX)
    });
}

#[test]
fn the_scrub_finds_a_false_value_that_nobody_reads() {
    assert_found_out(|standby, _| {
        (0..20).try_for_each(|_| {
            standby.maintainer.tick(Duration::from_secs(1));
            standby.settle()
        })
    });
}

#[test]
fn before_the_census_a_value_is_checked_against_its_header_or_withheld() {
    let (leader, [trimmed, recent]) = leader();
    let (_, standby) = standby_with_a_false_value(&leader, trimmed);
    let (sent, _) = standby.reader.values(&[trimmed, recent], usize::MAX).unwrap();
    assert_eq!(Vec::from_iter(sent.iter().map(|it| it.address)), [recent]);

    let (_, standby) = standby_with_a_false_value(&leader, recent);
    assert!(matches!(standby.reader.values(&[recent], usize::MAX), Err(Error::Damaged(_))));
}

#[test]
fn a_false_value_is_not_taken_for_a_missing_one() {
    let (leader, [trimmed, _]) = leader();
    let mut standby = in_memory(&scaled()).0.start_over(leader.reader.chain().start()).unwrap();
    follow(&mut standby, &leader);
    standby.reader.supply(vec![false_value(trimmed)]);
    standby.settle().unwrap();
    assert_eq!(standby.reader.missing(trimmed, 1), [trimmed]);
    mend(&mut standby, &leader);
}

#[test]
fn an_entry_with_a_false_value_is_not_applied() {
    let mut log = loaded(8).0.log;
    let entry = log.iter_mut().find(|it| !it.values.is_empty()).unwrap();
    let value = &mut Arc::make_mut(&mut entry.values)[3];
    *value = false_value(value.address);
    let mut standby = in_memory(&scaled()).0.open().unwrap();
    assert!(matches!(standby.applier.apply(log), Err(Error::Damaged(_))));
}
