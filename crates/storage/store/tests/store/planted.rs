//! A client chooses the bytes of its values, and they lie in a keeper's files in the clear. When such a
//! file is recycled, none of them may pass for another record's value.

use std::time::Duration;

use bytes::BufMut;
use paxos::{Address, Slot};
use segments::Salt;
use store::Options;

use crate::rig::{Rig, in_memory, options};
use crate::script::{Step, delete, put};

/// A frame's header and a value's key come before the first body of a file.
const BODY_OFFSET: usize = 32 + 32;

/// Frames for the first value of each of `slots`, and for each of the first few serial numbers. The
/// owner is the `cluster_id` of any response, and the salt is a guess.
fn look_alikes(owner: u64, slots: std::ops::Range<u64>) -> Vec<u8> {
    let payload = [&[0; 32][..], b"the client's own bytes"].concat();
    // These are written over.
    let mut body = vec![0; 16 << 10];
    for (slot, serial) in slots.flat_map(|slot| (0..8).map(move |serial| (slot, serial))) {
        let mut header = vec![0xb1, 0x1d, 0x7a, 0x1e];
        header.put_u64_le(slot);
        header.put_u32_le(0);
        header.put_u32_le(payload.len() as u32);
        header.put_u32_le(crc32fast::hash(&payload));
        let place = [owner, serial, (BODY_OFFSET + body.len()) as u64];
        header.extend(Salt::from_hex("0").unwrap().mac(&place, &header));
        body.extend([header, payload.clone()].concat());
    }
    body
}

#[test]
fn a_clients_bytes_never_pass_for_another_value() {
    let options = Options {
        separate_value_bytes: 1024,
        value_file_bytes: 16 << 10,
        recent_bytes: 0,
        ..options(4 << 20, 30)
    };
    let mut leader = Rig::new(in_memory(&options).0, options.clone());
    let folder = in_memory(&options).0;
    let mut standby = folder.open().unwrap();

    // The client saves a record and deletes it, so its file is retired.
    let head = look_alikes(options.value_files().owner, 0..20);
    leader.write(vec![Step::Put { key: b"mine".to_vec(), body_len: head.len(), head }]);
    leader.write(vec![put("first", 8000)]);
    leader.write(vec![delete("mine")]);
    standby.applier.apply(leader.log.clone()).unwrap();
    standby.reader.release_soon(leader.reader.applied());
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();

    // The standby is fed headers alone, fetches the first of their values, and is restarted.
    let first = leader.log.len();
    (0..5).for_each(|row| _ = leader.write(vec![put(row, 8000)]));
    let mut headers = leader.log[first..].to_vec();
    headers.iter_mut().for_each(|entry| entry.values = Default::default());
    standby.applier.apply(headers).unwrap();
    standby.maintainer.tick(Duration::from_secs(1));
    standby.settle().unwrap();
    let missing = standby.reader.missing(Address::default(), usize::MAX);
    assert_eq!(missing.len(), 5);
    standby.reader.supply(leader.reader.values(&missing[..1], usize::MAX).unwrap().0);
    standby.settle().unwrap();
    let mut standby = folder.open().unwrap();
    standby.settle().unwrap();

    let is_true = |value: &&dealing::Value| {
        let written = leader.log[value.address.slot.0 as usize].value(value.address);
        written.is_some_and(|it| it.body == value.body)
    };
    let count_false = |values: Vec<_>| values.len() - values.iter().filter(is_true).count();
    let for_keepers = standby.reader.values(&missing, usize::MAX);
    let slots = Slot(0)..standby.reader.applied();
    let for_acceptors = standby.reader.snapshot().live_values(slots, usize::MAX);
    assert_eq!(
        (
            standby.reader.is_whole(),
            for_keepers.map_or(0, |it| count_false(it.0)),
            for_acceptors.map_or(0, |it| count_false(it.0)),
        ),
        (false, 0, 0),
        "whether it is whole, and how many false values it sends to keepers, and to acceptors"
    );
}
