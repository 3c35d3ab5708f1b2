//! Scripts about a takeover across a cut, by a keeper that finds itself behind the trim point (K197).

use std::time::Duration;

use paxos::KeeperId;

use super::Story;
use super::fitness_scripts::with_an_archive;
use crate::context::Node;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_takeover_goes_on_though_the_leader_came_back_while_the_store_was_emptied() {
    let (mut story, [_, roomy]) = with_a_full_leader_across_a_cut();
    story.empty_slowly(roomy);
    story.wait(3 * SECOND);
    assert_eq!(story.leader(), roomy);
    let ballot = story.last_ballot();
    story.require_service_beside(roomy, &[]);
    story.wait(30 * SECOND);
    assert_eq!(story.last_ballot(), ballot);
}

#[test]
fn a_takeover_goes_on_though_the_trim_point_has_moved_again() {
    let (mut story, [_, roomy]) = with_a_full_leader_across_a_cut();
    story.outrun(roomy);
    story.empty_slowly(roomy);
    story.wait(3 * SECOND);
    assert_eq!(story.leader(), roomy);
}

#[test]
fn a_keeper_that_the_trim_point_always_outruns_leaves_the_leader_alone() {
    let (mut story, [leader, roomy]) = with_a_full_leader_across_a_cut();
    (0..4).for_each(|_| story.outrun(roomy));
    let ballot = story.last_ballot();
    story.wait(30 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (leader, ballot));
}

/// The leader then feeds it, and serves meanwhile.
#[test]
fn an_empty_keeper_does_not_take_over_once_the_cut_has_healed() {
    let (mut story, [leader, roomy]) = with_a_full_leader_across_a_cut();
    story.empty_slowly(roomy);
    story.world.cx.network.starved.push(roomy);
    let now = story.world.cx.now;
    story.part_until(Node::Keeper(roomy), &[Node::Keeper(leader)], now);
    story.wait(SECOND);
    let ballot = story.last_ballot();
    story.wait(10 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (leader, ballot));
}

/// K198. It forgets its takeover, and nobody feeds it across the cut.
#[test]
#[should_panic(expected = "the full leader keeps the lead")]
fn a_keeper_that_restarts_after_starting_over_still_replaces_a_full_leader() {
    let (mut story, [_, roomy]) = with_a_full_leader_across_a_cut();
    story.empty_slowly(roomy);
    story.world.kill(Node::Keeper(roomy));
    story.world.start(Node::Keeper(roomy));
    story.wait(30 * SECOND);
    assert_eq!(story.leader(), roomy, "the full leader keeps the lead");
}

/// Also returns the leader, and the keeper that has room. The third is dead.
fn with_a_full_leader_across_a_cut() -> (Story, [KeeperId; 2]) {
    let (mut story, [leader, roomy, other]) = with_an_archive();
    story.crash_for_good(&[Node::Keeper(other)]);
    story.cut_off(roomy);
    story.put(0);
    story.trim();
    story.wait(3 * SECOND);
    story.leave_little_room(Node::Keeper(leader));
    (story, [leader, roomy])
}

impl Story {
    /// Runs until `keeper` starts over. That then takes it four seconds.
    fn empty_slowly(&mut self, keeper: KeeperId) {
        let node = Node::Keeper(keeper);
        let (life, since) = (self.world.machine(node).0.life, self.world.cx.now);
        while self.world.machine(node).0.life == life {
            assert!(self.world.cx.now - since < 10 * SECOND, "it does not try to take over");
            self.world.step();
        }
        self.world.machine(node).0.paused_until = self.world.cx.now + 4 * SECOND;
        self.wait(2 * SECOND);
    }

    /// The same, and the leader trims the log meanwhile.
    fn outrun(&mut self, keeper: KeeperId) {
        self.empty_slowly(keeper);
        self.trim();
    }
}
