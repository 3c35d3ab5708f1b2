//! Attacks by acceptors that lie, with no other fault unless the story names one. Each of them
//! once worked: see `journal/lying-acceptors.md`.

use std::time::Duration;

use config::Tuning;
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;

#[test]
fn a_false_trim_point_empties_no_store() {
    let mut story = busy(Tuning::default());
    story.corrupt(3, "empty-a-store");
    story.wait(10_000 * MS);
    story.replace_leaders(3);
}

#[test]
fn a_trim_point_that_is_still_in_flight_is_not_passed_on() {
    let tuning = Tuning {
        segment_bytes: 2000,
        log_bytes_floor: 40_000,
        history_bytes: 0,
        ..Tuning::default()
    };
    let mut story = busy(tuning);
    story.corrupt(3, "claim-a-high-trim");
    story.wait(2000 * MS);
    let trim = story.world.cx.oracle.latest_trim_proposed();
    while story.world.cx.oracle.latest_trim_proposed() <= trim {
        story.wait(Duration::from_nanos(1));
    }
    story.replace_the_leader();
}

#[test]
fn a_false_predecessor_at_the_top_ballot_drops_no_write() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    story.corrupt(3, "drop-a-write");
    let leader = story.leader();
    let standbys = (0..3).map(KeeperId).filter(|&id| id != leader).map(Node::Keeper);
    standbys.clone().for_each(|node| story.world.kill(node));
    story.wait(2000 * MS);

    // The leader dies as it acknowledges, so no acceptor hears of the commit.
    let (index, called_at) = (usize::from(leader.0), story.world.cx.now);
    story.world.call(index, true);
    while story.world.keepers[index].served[0] < called_at {
        story.wait(Duration::from_nanos(1));
    }
    story.world.kill(Node::Keeper(leader));
    story.world.condemned = vec![Node::Keeper(leader)];
    standbys.for_each(|node| story.world.start(node));
    story.require_service("losing the only keeper that had the write");
}

/// No keeper in reach has a copy, and the operator stays away.
#[test]
fn an_acceptor_that_forges_its_promise_is_not_waited_for() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    story.corrupt(3, "drop-a-write");
    let leader = story.leader();
    let standbys = (0..3).map(KeeperId).filter(|&id| id != leader).map(Node::Keeper);
    standbys.clone().for_each(|node| story.world.kill(node));
    story.wait(2000 * MS);
    story.leave_a_slot_on_two_acceptors();
    story.world.kill(Node::Keeper(leader));
    standbys.for_each(|node| story.world.start(node));
    story.wait(3000 * MS);
    let status = story.world.keepers[usize::from(story.leader().0)].status(&story.world.cx);
    assert_eq!(status.unwrap().state, keeper::State::Leader);
}

#[test]
fn empty_shares_do_not_fill_a_keepers_memory() {
    let mut story = busy(Tuning::default());
    story.corrupt(3, "flood");
    story.corrupt(4, "hold-up-recovery");
    let leader = Node::Keeper(story.leader());
    story.world.kill(leader);
    let peak_bytes = allocation_counter::measure(|| story.wait(1500 * MS)).bytes_max;
    assert!(peak_bytes < 64 << 20, "bounds: recovery took {peak_bytes} bytes");
    story.world.condemned = vec![leader];
    story.require_service("a flood of empty shares");
}

#[test]
fn outbidding_every_leader_does_not_stop_the_log() {
    let mut story = busy(Tuning::default());
    story.corrupt(3, "outbid");
    story.wait(1000 * MS);
    story.replace_leaders(2);
}

#[test]
fn false_news_of_campaigns_does_not_put_off_an_election() {
    let mut story = busy(Tuning::default());
    story.world.cx.scenario.latency = 20 * MS;
    story.corrupt(3, "occupy");
    story.replace_leaders(2);
}

fn busy(tuning: Tuning) -> Story {
    let mut story = calm(tuning, |scenario| {
        scenario.workload.keys = 16;
        scenario.workload.pause_max = 10 * MS;
        scenario.workload.read_share = 0.3;
    });
    story.require_service("the first start");
    story.wait(500 * MS);
    story
}

impl Story {
    fn corrupt(&mut self, number: usize, plot: &str) {
        let plot = liar::Plot::named(plot).expect("there is such a plot");
        let host = &mut self.world.acceptors[number - 1];
        host.corrupt(&liar::Loot::default(), &mut self.world.cx);
        host.follow(plot);
    }

    /// Gives the liars the elections that they can no longer bring about themselves.
    fn replace_leaders(&mut self, times: usize) {
        for _ in 0..times {
            self.require_service("an acceptor began to lie");
            self.require("a leader", |world| world.leader().is_some());
            self.replace_the_leader();
        }
    }

    fn replace_the_leader(&mut self) {
        let leader = Node::Keeper(self.leader());
        self.world.kill(leader);
        self.world.condemned = vec![leader];
        self.require_service("losing the leader");
        self.world.condemned.clear();
        self.world.start(leader);
    }
}
