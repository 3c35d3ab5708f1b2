//! Scripts of leader transfers under load. The seeds show that they are safe in any storm; these show
//! that in calm weather no client notices one.

use std::time::Duration;

use config::Tuning;
use keeper::Input;
use keeper::messages::Message;
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;
use crate::network::Cut;
use crate::world::World;

/// Well short of the election timeout, which is 700 ms.
const STALL_MAX: Duration = Duration::from_millis(250);

#[test]
fn no_client_notices_a_leader_transfer() {
    let mut story = busy();
    for step in [1, 2, 2, 1, 1, 2] {
        let (leader, successor) = (story.leader(), story.keeper_after_the_leader(step));
        // A keeper that has just seen a campaign stands back for a while, and MoveLeader waits for that.
        story.require("the successor to be fit", |world| {
            let status = world.keepers[usize::from(leader.0)].status(&world.cx);
            status.is_some_and(|it| it.successors.contains(&successor))
        });
        story.tell(leader, Input::TransferLeadership(Some(successor)));
        story.wait(500 * MS);
        assert_eq!(story.leader(), successor);
    }
    assert!(story.longest_wait() < STALL_MAX, "a client waited {:?}", story.longest_wait());
}

#[test]
fn a_write_that_is_slow_to_reach_the_old_leader_goes_to_the_new_one() {
    let mut story = busy();
    let [leader, successor, other] = [0, 1, 2].map(|step| story.keeper_after_the_leader(step));
    let cut = Cut { until: story.world.cx.now + 200 * MS, holds: true };
    story.world.cx.cut(Node::Keeper(other), Node::Keeper(leader), cut);
    story.world.call(usize::from(other.0), true);
    story.wait(20 * MS);
    story.tell(leader, Input::TransferLeadership(Some(successor)));
    story.wait(1000 * MS);
    assert_eq!(story.leader(), successor);
    assert!(story.longest_wait() < 200 * MS + STALL_MAX, "{:?}", story.longest_wait());
}

#[test]
fn no_client_notices_each_keeper_retire_in_turn() {
    let mut story = busy();
    for step in [0, 1, 0, 2, 0] {
        let id = story.keeper_after_the_leader(step);
        let (index, asked_at) = (usize::from(id.0), story.world.cx.now);
        story.tell(id, Input::Retire);
        while !story.world.keepers[index].may_leave(&story.world.cx) {
            assert!(story.world.cx.now - asked_at < 2 * STALL_MAX, "it is not let go");
            story.wait(MS);
        }
        story.world.kill(Node::Keeper(id));
        story.wait(1000 * MS);
        story.world.start(Node::Keeper(id));
        story.wait(1000 * MS);
    }
    assert!(story.longest_wait() < STALL_MAX, "a client waited {:?}", story.longest_wait());
}

/// Its own campaign reached nobody, so it knows of a higher ballot than the leader's.
#[test]
fn no_client_notices_a_transfer_to_a_keeper_that_campaigned_in_vain() {
    let mut story = busy();
    let [leader, successor] = [0, 1].map(|step| story.keeper_after_the_leader(step));
    let ballot = story.world.keepers[usize::from(leader.0)].ballot().unwrap();
    let campaigns = |world: &World| world.keepers[usize::from(successor.0)].ballot().is_some();
    story.isolate(Node::Keeper(successor), story.world.cx.now + Duration::from_hours(1));
    story.tell(successor, Input::FromKeeper(leader, Message::TakeOver(ballot)));
    story.require("a campaign", |world| campaigns(world));
    story.require("its end", |world| !campaigns(world));
    story.isolate(Node::Keeper(successor), story.world.cx.now);
    story.wait(8000 * MS);
    assert_eq!(story.world.keepers[usize::from(leader.0)].ballot(), Some(ballot));

    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    story.tell(leader, Input::TransferLeadership(Some(successor)));
    story.wait(2000 * MS);
    assert!(story.longest_wait() < STALL_MAX, "a client waited {:?}", story.longest_wait());
    assert_eq!(story.leader(), successor);
}

#[test]
fn a_keeper_that_is_down_is_not_handed_over_to() {
    let mut story = busy();
    let [leader, down, up] = [0, 1, 2].map(|step| story.keeper_after_the_leader(step));
    story.world.kill(Node::Keeper(down));
    story.wait(500 * MS);
    let status = |story: &Story| story.world.keepers[usize::from(leader.0)].status(&story.world.cx);
    let before = status(&story).unwrap();
    assert_eq!(before.successors, [up]);
    story.tell(leader, Input::TransferLeadership(Some(down)));
    story.wait(1000 * MS);
    assert_eq!(status(&story).unwrap().ballot, before.ballot);
}

#[test]
fn a_successor_that_dies_costs_time_and_no_request() {
    for delay in (0..150).step_by(10) {
        let mut story = busy();
        let successor = story.keeper_after_the_leader(1);
        story.tell(story.leader(), Input::TransferLeadership(Some(successor)));
        story.wait(delay * MS);
        let status = story.world.keepers[usize::from(successor.0)].status(&story.world.cx);
        if status.is_some_and(|status| status.state == keeper::State::Leader) {
            return assert!(delay > 20, "no leader transfer was interrupted");
        }
        story.world.condemned = vec![Node::Keeper(successor)];
        story.world.kill(Node::Keeper(successor));
        story.require_service("losing the successor");
        assert!(story.longest_wait() < Duration::MAX, "a request failed, {delay} ms in");
    }
}

#[test]
fn keepers_that_all_retire_at_once_do_not_wait_for_each_other() {
    let mut story = busy();
    (0..3).for_each(|id| story.tell(KeeperId(id), Input::Retire));
    story.wait(50 * MS);
    assert!(story.world.keepers.iter().all(|host| host.may_leave(&story.world.cx)));
}

/// A cluster that has settled down, with a request every few milliseconds.
fn busy() -> Story {
    let mut story = calm(Tuning::default(), |scenario| {
        scenario.latency = 10 * MS;
        scenario.workload.pause_max = 10 * MS;
    });
    story.require_service("the first start");
    story.wait(2000 * MS);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    story
}

impl Story {
    fn keeper_after_the_leader(&self, step: u8) -> KeeperId {
        KeeperId((self.leader().0 + step) % 3)
    }

    fn tell(&mut self, id: KeeperId, input: Input) {
        self.world.keepers[usize::from(id.0)].deliver(input, &mut self.world.cx);
    }

    fn longest_wait(&self) -> Duration {
        self.world.keepers.iter().map(|host| host.longest_wait).max().unwrap_or_default()
    }
}
