//! Attacks by acceptors that lie, with no other fault unless the story names one. Each of them
//! once worked: see `journal/lying-acceptors.md`.

use std::time::Duration;

use config::Tuning;
use liar::{Act, Audience, Cue, Lie, Loot, Plot};
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::Cut;
use crate::oracle::Operation;
use crate::world::World;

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
        history_bytes: Some(0),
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
fn shares_that_liars_claim_and_never_send_do_not_delay_a_failover() {
    let mut story = calm(Tuning::default(), |_| {});
    // They answer before any honest acceptor, so recovery is never without a share to wait for.
    for number in [3, 4] {
        story.enlist(number, Plot::always(&[Lie::Agree, Lie::EndlessLog, Lie::IgnoreFetches]));
    }
    story.require_service("the first start");
    story.wait(5000 * MS);
    // Only the backup has a copy of the slot, and it cannot lead.
    let [backup, other] = story.standbys();
    story.leave_a_slot_on_two_acceptors();
    story.crash_for_good(&[Node::Keeper(story.leader())]);
    let cut = Cut { until: Duration::MAX, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(backup, acceptor(id), cut));

    let since = story.world.cx.now;
    story.require_service("losing the leader");
    assert_eq!(Node::Keeper(story.leader()), other);
    assert!(story.world.cx.now - since < 3000 * MS);
}

/// Four shares rebuild its header, but only two fragments are sound, and no keeper has a copy.
#[test]
fn a_slot_whose_value_cannot_be_rebuilt_is_not_proposed_again() {
    let mut story = calm(Tuning { separate_value_bytes: 1, ..Tuning::default() }, |_| {});
    story.world.is_operator_away = true;
    [3, 4].into_iter().for_each(|number| story.enlist(number, Plot::always(&[])));
    story.require_service("the first start");
    story.wait(2000 * MS);
    let (leader, cut) =
        (story.leader(), Cut { until: story.world.cx.now + 100 * MS, holds: false });
    (5..=7).for_each(|id| story.world.cx.cut(Node::Keeper(leader), acceptor(id), cut));
    let put = Operation::Put { key: 0, bytes: 500 };
    story.world.keepers[usize::from(leader.0)].call(Some(put), &mut story.world.cx);
    story.wait(50 * MS);

    let plot = Plot::always(&[Lie::ForgedFragments]);
    story.world.acceptors[2..4].iter_mut().for_each(|host| host.follow(plot.clone()));
    story.lose_every_keeper();
}

/// Two honest acceptors hold a slot, two liars claim it and send nothing, and no keeper has a copy.
#[test]
fn a_stall_that_liars_cause_without_keepers_copies_ends_when_they_are_declared_lost() {
    let mut story = calm(Tuning::default(), |_| {});
    [3, 4].into_iter().for_each(|number| story.enlist(number, Plot::always(&[])));
    story.require_service("the first start");
    story.wait(5000 * MS);
    story.leave_a_slot_on_two_acceptors();
    let plot = Plot::always(&[Lie::EndlessLog, Lie::IgnoreFetches]);
    story.world.acceptors[2..4].iter_mut().for_each(|host| host.follow(plot.clone()));
    for id in 0..3 {
        story.world.kill(Node::Keeper(KeeperId(id)));
        story.world.keepers[usize::from(id)].wipe();
        story.world.cx.oracle.votes.keeper_forgot();
    }
    story.wait(100 * MS);
    (0..3).for_each(|id| story.world.start(Node::Keeper(KeeperId(id))));

    story.world.is_operator_away = true;
    let end = story.world.cx.oracle.votes.end();
    story.require("a keeper to ask for a declaration", |world| {
        let mut statuses = world.keepers.iter().filter_map(|host| host.status(&world.cx));
        statuses.any(|status| !status.declare_lost.is_empty())
    });
    story.wait(20_000 * MS);
    assert_eq!(story.world.cx.oracle.votes.end(), end, "the log went on without the operator");
    story.world.is_operator_away = false;
    story.require_service("the liars were declared lost");
}

/// The keepers cannot hear each other, so two of them never see the outage end.
#[test]
fn a_declaration_does_not_outlive_its_outage() {
    let is_served = |world: &mut World| {
        let mut statuses = world.keepers.iter().filter_map(|host| host.status(&world.cx));
        statuses.any(|status| status.state == keeper::State::Leader)
    };
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    story.leave_a_slot_on_two_acceptors();
    story.crash_for_good(&[acceptor(6), acceptor(7)]);
    let keepers = [0, 1, 2].map(|id| Node::Keeper(KeeperId(id)));
    let for_good = Cut { until: Duration::MAX, holds: false };
    for (index, node) in keepers.into_iter().enumerate() {
        story.world.kill(node);
        story.world.keepers[index].wipe();
        story.world.cx.oracle.votes.keeper_forgot();
        let others = keepers.into_iter().filter(|&other| other != node);
        others.for_each(|other| story.world.cx.cut(node, other, for_good));
        story.world.start(node);
    }
    story.require("the operator to end the stall", is_served);
    story.world.is_operator_away = true;

    // The two come back whole, which leaves the budget to two liars.
    std::mem::take(&mut story.world.condemned).into_iter().for_each(|it| story.world.start(it));
    story.wait(5000 * MS);
    [3, 4].into_iter().for_each(|number| story.corrupt(number, "serve-two-leaders"));
    story.wait(2000 * MS);
    let leader = story.leader();
    [2, 5]
        .into_iter()
        .for_each(|id| story.world.cx.cut(Node::Keeper(leader), acceptor(id), for_good));
    story.kill_the_leader_as_it_acknowledges();
    story.crash_for_good(&[acceptor(6), acceptor(7)]);
    story.wait(10_000 * MS);
    assert!(!is_served(&mut story.world), "the last write has only one honest share in reach");

    story.world.condemned.retain(|node| matches!(node, Node::Keeper(_)));
    [6, 7].into_iter().for_each(|id| story.world.start(acceptor(id)));
    story.require("a leader", is_served);
}

/// Liars could show what was signed in its first life.
#[test]
fn a_log_that_has_begun_is_not_begun_again() {
    let mut story = calm(Tuning::default(), |_| {});
    let world = &mut story.world;
    (0..3).for_each(|id| world.start(Node::Keeper(KeeperId(id))));
    world.keepers[2].deliver(keeper::Input::LogHasBegun, &mut world.cx);
    story.wait(10_000 * MS);
    let statuses = story.world.keepers.iter().filter_map(|host| host.status(&story.world.cx));
    assert_eq!(Vec::from_iter(statuses.map(|it| it.committed.0)), [0; 3]);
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

/// No lie can bring this about any more, so the story empties the store itself.
#[test]
fn a_store_that_is_not_whole_answers_nothing() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    story.wait(1000 * MS);
    let standby = KeeperId((story.leader().0 + 1) % 3);
    let (index, end) = (usize::from(standby.0), story.world.cx.oracle.votes.end());
    story.world.kill(Node::Keeper(standby));
    story.world.keepers[index].empty_at(end, &story.world.cx);
    story.world.start(Node::Keeper(standby));

    let since = story.world.cx.now;
    for _ in 0..10 {
        story.world.call(index, false);
        story.wait(200 * MS);
    }
    assert!(story.world.keepers[index].served[1] < since);
}

/// More than that the log keeps running: clients do not notice the liars at all.
#[test]
fn two_liars_cause_no_election_and_delay_no_request() {
    let mut story = busy(Tuning::default());
    story.corrupt(3, "outbid");
    story.corrupt(4, "outbid");
    story.world.cx.scenario.workload.pause_max = 80 * MS;
    story.wait(2000 * MS);
    let ballots = |story: &Story| Vec::from_iter(story.world.keepers.iter().map(|it| it.ballot()));
    let before = ballots(&story);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);

    let to_the_leader = |lie| Act { lies: vec![(lie, Audience::Latest)], until: Cue::Never };
    let single = Lie::ALL.map(|lie| [Plot::always(&[lie]), Plot::of(vec![to_the_leader(lie)])]);
    let drawn = Vec::from_iter((0..20).map(|_| Plot::draw(&mut *story.world.cx.dice)));
    for plot in single.into_iter().flatten().chain(drawn) {
        let plot = Plot { flood: 4, ..plot };
        story.world.acceptors[2..4].iter_mut().for_each(|host| host.follow(plot.clone()));
        story.wait(2500 * MS);
        assert_eq!(ballots(&story), before, "{plot:?}");
        let longest = story.world.keepers.iter().map(|host| host.longest_wait).max();
        assert!(longest < Some(50 * MS), "a client waited {longest:?} under {plot:?}");
    }
}

#[test]
fn an_acceptor_that_discards_or_forges_is_named() {
    use Lie::*;
    for lie in
        [Withhold, AgreeWithoutStoring, ForgedShares, StolenShares, IgnoreFetches, Outbid, Occupied]
    {
        let mut story = busy(Tuning::default());
        story.world.cx.scenario.workload.pause_max = 200 * MS;
        story.enlist(3, Plot::always(&[lie]));
        story.require_liars_named();
    }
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
    /// No acceptor hears of the commit.
    fn kill_the_leader_as_it_acknowledges(&mut self) {
        let (leader, called_at) = (self.leader(), self.world.cx.now);
        self.world.call(usize::from(leader.0), true);
        while self.world.keepers[usize::from(leader.0)].served[0] < called_at {
            self.wait(Duration::from_nanos(1));
        }
        self.crash_for_good(&[Node::Keeper(leader)]);
    }

    fn corrupt(&mut self, number: usize, plot: &str) {
        self.enlist(number, Plot::named(plot).expect("there is such a plot"));
    }

    pub(super) fn enlist(&mut self, number: usize, plot: Plot) {
        let host = &mut self.world.acceptors[number - 1];
        host.corrupt(&Loot::default(), &mut self.world.cx);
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
