//! Disks that rot, lose files, fill up, or belong to someone else.

use std::sync::Arc;

use acceptor::{Contents, Error, Options};
use paxos::acceptor::Seat;
use paxos::{AcceptorId, ClusterId, HardState, Reply, Request, Slot};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use segments::{Disk, MemoryDisk};

use crate::node::{Leader, Node, OPTIONS, SEAT};

/// A disk that has taken 40 slots, one at a time, and their leader.
fn filled() -> (Arc<MemoryDisk>, Leader) {
    let (disk, mut leader) = (Arc::new(MemoryDisk::new()), Leader::default());
    leader.succeed(0);
    fill(&disk, &mut leader);
    (disk, leader)
}

fn fill(disk: &Arc<MemoryDisk>, leader: &mut Leader) {
    let mut node = Node::start(disk);
    leader.deal(40);
    for slot in 0..40 {
        leader.committed = Slot(slot as u64);
        node.handle([leader.prepare(), leader.accept(slot..slot + 1)]).unwrap();
    }
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| name.ends_with(".segment")).collect()
}

/// Sends the shares that the node reports as damaged, and checks that it then has all for good.
fn repair(disk: &Arc<MemoryDisk>, mut node: Node, leader: &Leader) {
    let shares = node.damaged().into_iter().map(|slot| leader.shares[slot as usize].clone());
    node.handle([Request::Repair(leader.session(), shares.collect())]).unwrap();
    let end = node.rules.hard_state().chain().end().0 as usize;
    for node in [node, Node::start(disk)] {
        assert_eq!(node.shares(), leader.shares[..end]);
        assert!(node.damaged().is_empty());
    }
}

#[test]
fn any_flipped_bit_is_harmless_or_found_by_the_scrub_and_repaired() {
    let (original, leader) = filled();
    let mut found = 0;
    for seed in 0..2000 {
        let disk = Arc::new(original.fork());
        disk.rot(&mut SmallRng::seed_from_u64(seed));
        let node = Node::start(&disk);
        let mut pass = node.storage.share_reader().span();
        assert!(pass.end >= Slot(39) && node.rules.hard_state().promised() == leader.ballot);
        while !pass.is_empty() {
            pass.start = node.storage.share_reader().scrub(pass.clone(), 200).unwrap();
        }
        assert!(node.damaged().len() <= 1);
        found += node.damaged().len();
        repair(&disk, node, &leader);
    }
    assert!(found > 1000);
}

#[test]
fn a_missing_segment_is_reported_at_once_and_keeps_its_votes() {
    let (original, leader) = filled();
    let names = segments(&original);
    for name in &names[..names.len() - 1] {
        let disk = Arc::new(original.fork());
        disk.remove(name).unwrap();
        let node = Node::start(&disk);
        assert_eq!(node.rules.hard_state().chain().end(), Slot(40));
        assert!(!node.damaged().is_empty());
        assert_eq!(node.damaged().len() + node.shares().len(), 40);
        repair(&disk, node, &leader);
    }
}

#[test]
fn shares_of_another_dealing_are_never_served() {
    let (disk, leader) = filled();
    let (other_disk, mut other) = (Arc::new(MemoryDisk::new()), leader.clone());
    other.succeed(0);
    fill(&other_disk, &mut other);
    let name = &segments(&disk)[1];
    disk.edit(name, |bytes| *bytes = other_disk.open(name).unwrap().read_at(0, 1 << 20).unwrap());

    let node = Node::start(&disk);
    assert!(node.shares().iter().all(|share| leader.shares.contains(share)));
    assert!(!node.damaged().is_empty());
    repair(&disk, node, &leader);
}

#[test]
fn either_copy_of_the_hard_state_is_enough_and_without_both_the_node_starts_empty() {
    let (disk, mut leader) = filled();
    let whole = Contents::read(disk.clone()).unwrap();
    assert_eq!((whole.seat, whole.watermarks.unverified().committed), (SEAT, Slot(39)));
    for name in ["ledger.a", "ledger.b", "ledger.a"] {
        disk.edit(name, |bytes| bytes[20] ^= 1);
        assert_eq!(Node::start(&disk).rules.hard_state(), &whole.hard_state);
    }

    leader.trim = Slot(30);
    Node::start(&disk).handle([leader.accept(40..40)]).unwrap();
    disk.edit("ledger.a", Vec::clear);
    disk.remove("ledger.b").unwrap();
    assert!(matches!(Contents::read(disk.clone()), Err(Error::NoHardState)));
    let node = Node::start(&disk);
    assert_eq!((node.rules.hard_state(), node.shares()), (&HardState::default(), vec![]));
    assert_eq!(node.storage.share_reader().bytes_on_disk(), 0);
}

#[test]
fn a_crash_while_restoring_one_copy_of_the_hard_state_does_not_cost_the_other() {
    let (original, leader) = filled();
    for seed in 0..400 {
        let disk = Arc::new(original.fork());
        disk.edit(["ledger.a", "ledger.b"][seed % 2], Vec::clear);
        disk.cut_power_after(seed as u32 / 20);
        drop(Node::start_with(&disk, SEAT, OPTIONS));
        disk.crash(&mut SmallRng::seed_from_u64(seed as u64));
        assert_eq!(Node::start(&disk).shares(), leader.shares);
    }
}

#[test]
fn the_scrub_restores_either_copy_of_the_hard_state_before_the_other_is_lost() {
    let harms: [fn(&MemoryDisk, &str); 2] = [
        |disk, name| disk.edit(name, |bytes| bytes[20] ^= 1),
        |disk, name| disk.remove(name).unwrap(),
    ];
    for [first, second] in [["ledger.a", "ledger.b"], ["ledger.b", "ledger.a"]] {
        for (harm, saves_again) in harms.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (disk, mut leader) = filled();
            let mut node = Node::start(&disk);
            harm(&disk, first);
            node.storage.scrub_hard_state().unwrap();
            if saves_again {
                leader.succeed(40);
                node.handle([leader.prepare()]).unwrap();
            }
            disk.crash(&mut SmallRng::seed_from_u64(0));
            harm(&disk, second);
            let node = Node::start(&disk);
            assert_eq!(node.rules.hard_state().promised(), leader.ballot);
            assert_eq!(node.shares(), leader.shares);
        }
    }
}

#[test]
fn the_folder_of_another_seat_is_refused_and_left_as_it_was() {
    let (disk, _) = filled();
    for lost in ["ledger.a", "ledger.b", &segments(&disk)[0]] {
        for seat in [Seat { number: AcceptorId(4), ..SEAT }, Seat { cluster: ClusterId(8), ..SEAT }]
        {
            let before = disk.list().unwrap();
            let refusal = Node::start_with(&disk, seat, OPTIONS).err().unwrap().to_string();
            assert!(refusal.starts_with("the folder holds share 3 of shard 0"), "{refusal}");
            assert_eq!(disk.list().unwrap(), before);
        }
        disk.remove(lost).unwrap();
    }
}

#[test]
fn an_intact_hard_state_that_does_not_decode_is_refused_and_not_taken_for_damaged() {
    let (disk, _) = filled();
    let covered = [&4_u32.to_le_bytes()[..], b"unheard of"].concat();
    let front = [crc32fast::hash(&covered), covered.len() as u32].map(u32::to_le_bytes);
    let other = [front.as_flattened(), &covered].concat();
    for name in ["ledger.a", "ledger.b"] {
        disk.edit(name, |bytes| bytes.clone_from(&other));
    }

    let before = disk.list().unwrap();
    assert!(matches!(Node::start_with(&disk, SEAT, OPTIONS), Err(Error::Encoding)));
    assert_eq!(disk.list().unwrap(), before);
}

#[test]
fn an_intact_hard_state_that_makes_no_sense_is_refused_and_not_taken_for_damaged() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Stored(paxos::ClusterId, paxos::ShardId, paxos::AcceptorId, paxos::HardState);
    impl wire::Message for Stored {}

    let (disk, _) = filled();
    // It votes for slots, and has no opening.
    let hard_state = paxos::HardState { end: Slot(3), ..Default::default() };
    let stored = wire::encode(Stored(SEAT.cluster, SEAT.shard, SEAT.number, hard_state)).concat();
    for name in ["ledger.a", "ledger.b"] {
        disk.edit(name, |bytes| {
            let covered = [&bytes[8..12], &stored].concat();
            let front = [crc32fast::hash(&covered), covered.len() as u32].map(u32::to_le_bytes);
            *bytes = [front.as_flattened(), &covered].concat();
        });
    }

    let before = disk.list().unwrap();
    assert!(matches!(Node::start_with(&disk, SEAT, OPTIONS), Err(Error::Encoding)));
    assert_eq!(disk.list().unwrap(), before);
}

#[test]
fn a_hard_state_of_a_later_format_is_refused_and_left_as_it_was() {
    // An upgrade may have been cut short between the two copies.
    for upgraded in [&["ledger.a"][..], &["ledger.b"], &["ledger.a", "ledger.b"]] {
        let (disk, _) = filled();
        let covered = [&5_u32.to_le_bytes()[..], b"unheard of"].concat();
        let front = [crc32fast::hash(&covered), covered.len() as u32].map(u32::to_le_bytes);
        let later = [front.as_flattened(), &covered].concat();
        upgraded.iter().for_each(|name| disk.edit(name, |bytes| bytes.clone_from(&later)));

        let before = disk.list().unwrap();
        assert!(matches!(Node::start_with(&disk, SEAT, OPTIONS), Err(Error::Version(5))));
        assert_eq!(disk.list().unwrap(), before);
    }
}

#[test]
fn a_full_disk_takes_no_shares_but_promises_and_the_trim_that_frees_it() {
    for quota_bytes in [None, Some(8000)] {
        let (disk, mut leader) = filled();
        let options = Options { quota_bytes, ..OPTIONS };
        if quota_bytes.is_none() {
            disk.set_capacity(12_000);
        }
        let mut node = Node::start_with(&disk, SEAT, options).unwrap();
        assert!(!node.storage.share_reader().health().low_on_space);
        leader.deal(200);
        for slot in 40..240 {
            node.handle([leader.accept(slot..slot + 1)]).unwrap();
        }
        let end = node.shares().len();
        // An eighth of the reserve stays free. The hard state and one more share account for the rest.
        assert!((10_700..=11_500).contains(&node.storage.share_reader().bytes_on_disk()));
        assert!(node.storage.share_reader().health().low_on_space);

        // Someone else takes even the last bytes.
        disk.set_capacity(0);
        let mut node = Node::start_with(&disk, SEAT, options).unwrap();
        leader.succeed(240);
        (leader.committed, leader.trim) = (Slot(end as u64), Slot(end as u64 - 1));
        let replies = node.handle([leader.prepare(), leader.accept(end..240)]).unwrap();
        assert!(matches!(replies[..], [Reply::Promise(_), Reply::Accepted { .. }]));
        assert!(node.storage.share_reader().bytes_on_disk() < 1000);

        disk.set_capacity(12_000);
        node.handle([]).unwrap();
        node.handle([leader.accept(end..end + 5)]).unwrap();
        assert_eq!(node.shares(), leader.shares[end - 1..end + 5]);
        assert!(!node.storage.share_reader().health().low_on_space);
    }
}

/// `Lost` would have the leader open a new session at once, and send it all again.
#[test]
fn a_full_disk_lets_the_leader_stall_and_takes_the_trim_from_an_accept_beyond_its_end() {
    let (disk, mut leader) = filled();
    disk.set_capacity(0);
    let mut node = Node::start(&disk);
    leader.deal(3);
    let session = leader.session();
    node.handle([leader.accept(40..41)]).unwrap();
    (leader.committed, leader.trim) = (Slot(42), Slot(39));
    let replies = node.handle([leader.accept(41..42)]).unwrap();
    assert_eq!(
        replies,
        [Reply::Accepted {
            session,
            version: 0,
            matched: Slot(40),
            gap: Default::default(),
            secured: Default::default(),
            veterans: Default::default(),
        }]
    );
    assert_eq!(node.shares(), leader.shares[39..40]);

    disk.set_capacity(12_000);
    node.handle([]).unwrap();
    assert_eq!(node.handle([leader.accept(42..43)]).unwrap(), [Reply::Lost(session)]);
}

#[test]
fn the_last_room_is_not_for_an_acceptor_that_the_log_has_left_behind() {
    for (committed, held) in [(50, 41), (200, 40)] {
        let (disk, mut leader) = filled();
        let used_bytes: u64 = disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
        disk.set_capacity(used_bytes + 4000);
        let options = Options { reserve_bytes: 40_000, ..OPTIONS };
        let mut node = Node::start_with(&disk, SEAT, options).unwrap();
        leader.deal(160);
        leader.committed = Slot(committed);
        node.handle([leader.accept(40..41)]).unwrap();
        assert_eq!(node.shares().len(), held);
    }
}

/// AD2.
#[test]
fn a_part_of_the_last_room_is_for_slots_that_the_log_waits_for() {
    let (disk, mut leader) = filled();
    let options = Options { reserve_bytes: 400_000, ..OPTIONS };
    let mut node = Node::start_with(&disk, SEAT, options).unwrap();
    node.handle([crate::secured::heartbeat(&leader)]).unwrap();
    let mut send_next = |node: &mut Node| {
        let end = leader.shares.len();
        leader.deal(1);
        leader.committed = Slot(end as u64);
        node.handle([leader.accept(end..end + 1)]).unwrap();
        node.shares().len() > end
    };
    let used_bytes: u64 = disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
    disk.set_capacity(used_bytes + 40_000);
    node.handle([]).unwrap();
    let taken = (0..100).take_while(|_| send_next(&mut node)).count();
    assert!((10..100).contains(&taken), "it took {taken} slots");
}

#[test]
fn a_failed_sync_yields_no_reply() {
    let (disk, mut leader) = filled();
    let mut node = Node::start(&disk);
    leader.deal(1);
    disk.fail_next_sync();
    assert!(node.handle([leader.accept(40..41)]).is_err());
    assert_eq!(Node::start(&disk).shares().len(), 40);
}
