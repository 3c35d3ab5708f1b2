//! Leaders come and go while the power fails at random: every reply must still hold afterwards.

use std::sync::Arc;

use acceptor::Contents;
use paxos::{HardState, Reply, Slot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use segments::MemoryDisk;

use crate::node::{Leader, Node, OPTIONS, SEAT};

#[test]
fn no_crash_takes_back_a_promise_or_a_vote_or_invents_one() {
    (0..3000).for_each(run);
}

/// Both are in one group commit, and the power fails at each of its steps in turn.
#[test]
fn a_promise_reaches_the_disk_only_after_the_votes_before_it() {
    let mut promises_found = 0;
    for (steps, seed) in (0..40).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let disk = Arc::new(MemoryDisk::new());
        let (mut node, mut leader) = (Node::start(&disk), Leader::default());
        leader.succeed(0);
        leader.deal(4);
        node.handle([leader.prepare(), leader.accept(0..1)]).unwrap();
        let votes = leader.accept(1..4);
        leader.succeed(4);
        disk.cut_power_after(steps);
        _ = node.handle([votes, leader.prepare()]);
        disk.crash(&mut SmallRng::seed_from_u64(seed));

        let node = Node::start(&disk);
        if node.rules.hard_state().promised() == leader.ballot {
            assert_eq!(node.shares(), leader.shares, "{steps} steps, seed {seed}");
            promises_found += 1;
        }
    }
    assert!(promises_found > 0);
}

fn run(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let disk = Arc::new(MemoryDisk::new());
    let (mut node, mut leader) = (Node::start(&disk), Leader::default());
    leader.succeed(0);
    for _ in 0..30 {
        if rng.random_ratio(1, 3) {
            leader.succeed(rng.random_range(leader.committed.0 as usize..=leader.shares.len()));
        }
        leader.deal(rng.random_range(0..8));
        leader.committed = Slot(rng.random_range(leader.committed.0..=leader.shares.len() as u64));
        if rng.random_ratio(1, 4) {
            leader.trim = Slot(rng.random_range(leader.trim.0..=leader.committed.0));
        }
        let (first, end) = (leader.trim.0 as usize, leader.shares.len());
        let middle = rng.random_range(first..=end);
        let requests = [leader.prepare(), leader.accept(first..middle), leader.accept(middle..end)];

        let before = node.rules.hard_state().clone();
        disk.cut_power_after(rng.random_range(0..40));
        let replies = node.handle(requests);
        let after = node.rules.hard_state().clone();
        if let Ok(replies) = &replies {
            let accepted = Reply::Accepted {
                gap: after.gap.clone(),
                session: leader.session(),
                version: 0,
                matched: Slot(end as u64),
                secured: Default::default(),
                veterans: Default::default(),
            };
            assert_eq!(replies[1..], [accepted], "seed {seed}");
            if rng.random() {
                continue;
            }
        }
        node = restart(&disk, rng);
        let found = node.rules.hard_state();
        let floor = if replies.is_ok() { &after } else { &before };
        assert!(found.promised() >= floor.promised(), "seed {seed}");
        for slot in
            (found.chain().start().0..after.chain().end().0.max(found.chain().end().0)).map(Slot)
        {
            let vote = |hard_state: &HardState| {
                Some((hard_state.chain().dealing(slot)?, hard_state.opening.unverified().ballot))
            };
            let was_displaced = before.chain().dealing(slot) != after.chain().dealing(slot)
                && found.opening == after.opening;
            let allowed = [vote(floor), vote(&after)].contains(&vote(found))
                || replies.is_err() && was_displaced && vote(found).is_none();
            assert!(allowed, "seed {seed}, slot {slot}");
        }
        let chain = found.stored_chain();
        assert_eq!(node.shares().len() as u64, chain.end() - chain.start(), "seed {seed}");
    }
}

/// Starts the node again, perhaps losing power during that, until it is up.
pub fn restart(disk: &Arc<MemoryDisk>, rng: &mut SmallRng) -> Node {
    loop {
        if rng.random() {
            disk.crash(rng);
        }
        let read_only = Contents::read(disk.clone()).unwrap();
        disk.cut_power_after(rng.random_range(0..50));
        if let Ok(node) = Node::start_with(disk, SEAT, OPTIONS) {
            assert_eq!(node.rules.hard_state(), &read_only.hard_state);
            return node;
        }
    }
}
