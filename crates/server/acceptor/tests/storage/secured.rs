//! The word that a slot is secured is part of its vote, and must last as long as its share.

use std::sync::Arc;

use acceptor::{Contents, Options};
use paxos::messages::Confirm;
use paxos::{Ballot, Reply, Request, Round, Slot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use segments::{Disk, MemoryDisk};

use crate::crashes::restart;
use crate::node::{Leader, Node, OPTIONS, SEAT};

/// A disk with ten shares. Each came with the word that the slot before it is secured.
fn filled() -> (Arc<MemoryDisk>, Node, Leader) {
    let (disk, mut leader) = (Arc::new(MemoryDisk::new()), Leader::default());
    leader.succeed(0);
    leader.deal(10);
    let mut node = Node::start(&disk);
    for slot in 0..10 {
        leader.secured = Slot(slot as u64);
        node.handle([leader.prepare(), leader.accept(slot..slot + 1)]).unwrap();
    }
    (disk, node, leader)
}

fn secured_after_restart(disk: &Arc<MemoryDisk>) -> Slot {
    drop(Node::start(disk));
    Contents::read(disk.clone()).unwrap().watermarks.unverified().secured.firm_end
}

fn rot_the_last_share(disk: &MemoryDisk, leader: &Leader) {
    let body = &leader.shares.last().unwrap().body;
    for (name, _) in disk.list().unwrap() {
        disk.edit(&name, |bytes| {
            if let Some(at) = bytes.windows(body.len()).position(|it| it == body) {
                bytes[at] ^= 1;
            }
        });
    }
}

pub fn heartbeat(leader: &Leader) -> Request {
    let (round, watermarks) = (Round::default(), leader.watermarks());
    Request::Confirm(leader.session(), Confirm { round, watermarks, admitted: true, healthy: true })
}

#[test]
fn it_outlives_a_power_cut_while_the_share_beside_it_is_dropped() {
    for seed in 0..200 {
        let (disk, mut node, mut leader) = filled();
        leader.succeed(9);
        node.handle([leader.prepare()]).unwrap();
        leader.deal(1);
        disk.cut_power_after(seed as u32 / 5);
        drop(node.handle([leader.accept(9..10)]));
        drop(node);
        disk.crash(&mut SmallRng::seed_from_u64(seed));
        assert_eq!(secured_after_restart(&disk), Slot(9), "seed {seed}");
    }
}

/// Otherwise a later leader could find the slot secured, and too few shares of it. The power may also
/// fail in a start that follows a mere kill, and has read what was never synced.
#[test]
fn no_crash_drops_a_share_without_the_opening_that_dropped_it() {
    for seed in 0..2000 {
        let (disk, mut node, mut leader) = filled();
        let dropped = leader.shares[9].clone();
        leader.succeed(9);
        node.handle([leader.prepare()]).unwrap();
        leader.deal(1);
        disk.cut_power_after(seed as u32 % 10);
        drop(node.handle([leader.accept(9..10)]));
        drop(node);
        let node = restart(&disk, &mut SmallRng::seed_from_u64(seed));
        let has_opening = node.rules.hard_state().opening.unverified().ballot == leader.ballot;
        assert_eq!(node.shares()[..9], leader.shares[..9], "seed {seed}");
        assert_eq!(node.shares().contains(&dropped), !has_opening, "seed {seed}");
    }
}

/// Terms that are never established drop and recover the same slots in turn, while the power fails.
#[test]
fn displaced_shares_outlive_power_cuts_and_become_votes_again() {
    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut node, mut leader) = filled();
        let dealt = leader.shares.clone();
        for _ in 0..6 {
            let kept = rng.random_range(5..=10);
            leader.shares = dealt.clone();
            leader.succeed(kept);
            leader.secured = Slot(kept as u64);
            disk.cut_power_after(rng.random_range(0..30));
            let replies = node.handle([leader.prepare(), leader.accept(5..5)]);
            if let Ok([_, Reply::Accepted { matched, .. }]) = replies.as_deref() {
                assert_eq!(*matched, leader.secured, "seed {seed}");
            }
            if replies.is_err() || rng.random() {
                node = restart(&disk, rng);
            }
            let hard_state = node.rules.hard_state();
            let listed = hard_state.opening.unverified().recovered.end();
            assert!(hard_state.end == listed || listed == Slot(0), "seed {seed}");
            assert_eq!(node.shares(), dealt, "seed {seed}");
        }
    }
}

/// Only the term's first share frees their room, so it must not be turned away for want of that room.
#[test]
fn a_disk_that_displaced_shares_keep_full_takes_the_share_that_drops_them() {
    let (disk, mut node, mut leader) = filled();
    leader.deal(100);
    node.handle([leader.accept(10..110)]).unwrap();
    drop(node);
    let used_bytes: u64 = disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
    disk.set_capacity(used_bytes + 4000);
    let options = Options { reserve_bytes: 40_000, ..OPTIONS };
    let mut node = Node::start_with(&disk, SEAT, options).unwrap();
    leader.succeed(10);
    node.handle([leader.prepare(), leader.accept(10..10)]).unwrap();
    assert_eq!(node.shares().len(), 110);
    leader.deal(2);
    for slot in 10..12 {
        node.handle([leader.accept(slot..slot + 1)]).unwrap();
    }
    assert_eq!((node.rules.hard_state().displaced, node.shares()), (None, leader.shares));
}

/// The hard state can name only one dealing for them.
#[test]
fn shares_of_two_dealings_are_dropped_at_once() {
    let (_, mut node, mut leader) = filled();
    leader.succeed(10);
    leader.deal(2);
    node.handle([leader.prepare(), leader.accept(10..12)]).unwrap();
    leader.succeed(9);
    node.handle([leader.prepare(), leader.accept(9..9)]).unwrap();
    assert_eq!((node.shares(), node.damaged()), (leader.shares, vec![]));
}

#[test]
fn a_displaced_share_that_rots_is_reported_and_is_no_bar_to_the_next_term() {
    let (disk, mut node, mut leader) = filled();
    let old = leader.clone();
    leader.succeed(8);
    node.handle([leader.prepare(), leader.accept(8..8)]).unwrap();
    drop((node, Node::start(&disk)));
    rot_the_last_share(&disk, &old);
    let mut node = Node::start(&disk);
    assert_eq!((node.shares(), node.damaged()), (old.shares[..9].to_vec(), vec![9]));
    leader.deal(3);
    node.handle([leader.prepare(), leader.accept(8..11)]).unwrap();
    assert_eq!((node.shares(), node.damaged()), (leader.shares, vec![]));
}

#[test]
fn it_outlives_a_repair_of_the_share_beside_it() {
    let (disk, mut node, leader) = filled();
    rot_the_last_share(&disk, &leader);
    node.storage.share_reader().scrub(Slot(9)..Slot(10), 200).unwrap();
    assert_eq!(node.damaged(), [9]);
    node.handle([Request::Repair(leader.session(), leader.shares[9..].to_vec())]).unwrap();
    drop(node);
    assert_eq!(secured_after_restart(&disk), Slot(9));
}

#[test]
fn it_outlives_rot_in_a_share_that_the_hard_state_vouches_for() {
    let (disk, node, leader) = filled();
    drop((node, Node::start(&disk)));
    rot_the_last_share(&disk, &leader);
    assert_eq!(Node::start(&disk).rules.hard_state().end, Slot(10));
    assert_eq!(secured_after_restart(&disk), Slot(9));
}

/// The Accept with the trim point is lost, and only a heartbeat brings it.
#[test]
fn it_outlives_rot_in_a_share_that_was_repaired_just_after_a_trim() {
    let (disk, mut node, mut leader) = filled();
    (leader.committed, leader.trim) = (Slot(9), Slot(5));
    rot_the_last_share(&disk, &leader);
    node.storage.share_reader().scrub(Slot(9)..Slot(10), 200).unwrap();
    let repair = Request::Repair(leader.session(), leader.shares[9..].to_vec());
    node.handle([heartbeat(&leader), repair]).unwrap();
    drop(node);
    drop(Node::start(&disk));
    rot_the_last_share(&disk, &leader);
    assert_eq!(Node::start(&disk).rules.hard_state().end, Slot(10));
    assert_eq!(secured_after_restart(&disk), Slot(9));
}

#[test]
fn it_outlives_power_cuts_among_new_terms_trims_and_a_disk_that_fills() {
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (disk, mut node, mut leader) = filled();
        let mut acknowledged = (Ballot::default(), paxos::Secured::default());
        for _ in 0..30 {
            let mut requests = vec![leader.prepare()];
            requests.extend(next_requests(&mut leader, &node, rng));
            disk.set_capacity(if rng.random_ratio(1, 4) { 0 } else { 1 << 20 });
            disk.cut_power_after(rng.random_range(0..60));
            let replies = node.handle(requests);
            for reply in replies.iter().flatten() {
                if let &Reply::Accepted { session, secured, .. } = reply {
                    assert_eq!(secured, leader.watermarks().unverified().secured, "seed {seed}");
                    acknowledged = (session.ballot, secured);
                }
            }
            if replies.is_err() || rng.random() {
                disk.set_capacity(1 << 20);
                node = restart(&disk, rng);
                let found = Contents::read(disk.clone()).unwrap();
                let shown = found.watermarks.unverified();
                let opening = found.hard_state.opening.unverified();
                let stands = shown.ballot == opening.ballot && shown.secured >= acknowledged.1;
                assert!(stands || opening.ballot > acknowledged.0, "seed {seed}");
            }
        }
    }
}

/// Moves the leader on at random. Its word comes with shares or without, perhaps after a heartbeat.
fn next_requests(leader: &mut Leader, node: &Node, rng: &mut SmallRng) -> Vec<Request> {
    let mut requests = Vec::new();
    let mut first = node.rules.hard_state().end.0 as usize;
    if rng.random_ratio(1, 4) {
        leader.succeed(rng.random_range(leader.secured.0 as usize..=leader.shares.len()));
        leader.secured = Slot(leader.shares.len() as u64);
        requests.push(leader.prepare());
    }
    if node.rules.hard_state().opening.unverified().ballot != leader.ballot {
        first = 0;
    }
    leader.deal(rng.random_range(0..4));
    let end = leader.shares.len();
    leader.secured = Slot(rng.random_range(leader.secured.0..=end as u64));
    leader.locally_secured = Slot(rng.random_range(leader.locally_secured.0..=end as u64));
    leader.committed = Slot(rng.random_range(leader.committed.0..=leader.secured.0));
    if rng.random_ratio(1, 4) {
        leader.trim = Slot(rng.random_range(leader.trim.0..=leader.committed.0));
    }
    if rng.random() {
        requests.push(heartbeat(leader));
    }
    let first = first.max(leader.trim.0 as usize);
    requests.push(leader.accept(first..rng.random_range(first..=end)));
    requests
}
