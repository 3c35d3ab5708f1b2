//! A slot that one or two acceptors hold can be neither rebuilt nor ruled out while others are
//! down. These scripts leave such a slot behind, and require a keeper's copy to settle it.

use std::time::Duration;

use config::Tuning;
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::Cut;

#[test]
fn service_resumes_after_a_power_cut_with_two_acceptors_staying_down() {
    let mut story = serving();
    story.leave_a_slot_on_two_acceptors();
    story.cut_all_power(vec![acceptor(6), acceptor(7)]);
    story.require_service("a power cut");
}

#[test]
fn no_share_leaves_before_a_keeper_has_synced_its_entry() {
    let mut story = serving();
    let until = story.world.cx.now + 100 * MS;
    story.world.keepers.iter_mut().for_each(|host| host.machine.syncs_stalled_until = until);
    story.leave_a_slot_on_two_acceptors();
    story.cut_all_power(vec![acceptor(6), acceptor(7)]);
    story.require_service("a power cut while the keepers' disks were slow");
}

#[test]
fn the_leader_and_an_acceptor_restart_while_two_acceptors_are_dead() {
    let mut story = serving();
    story.crash_for_good(&[acceptor(6), acceptor(7)]);
    story.leave_a_slot_on_two_acceptors();
    for node in [Node::Keeper(story.leader()), acceptor(5)] {
        story.world.kill(node);
        story.world.start(node);
    }
    story.require_service("the restarts");
}

#[test]
fn the_leader_and_an_acceptor_crash_while_two_acceptors_catch_up() {
    let mut story = serving();
    story.crash_the_leader_over_an_undecided_slot();
    story.require_service("the crashes");
}

#[test]
fn no_share_leaves_before_a_standby_has_its_entry() {
    let mut story = serving();
    story.cut_the_leader_from(&story.standbys(), 100 * MS);
    story.crash_the_leader_over_an_undecided_slot();
    story.require_service("the leader's last messages to the standbys were lost");
}

/// Five shares secure a slot, but do not outlast two lost disks and a crash. A copy does.
#[test]
fn no_slot_is_left_to_its_shares_while_a_copy_is_on_its_way() {
    for are_disks_slow in [false, true] {
        let mut story = serving();
        let (leader, until) = (story.leader(), story.world.cx.now + 100 * MS);
        if are_disks_slow {
            story.world.keepers.iter_mut().for_each(|it| it.machine.syncs_stalled_until = until);
        } else {
            story.cut_the_leader_from(&story.standbys(), 100 * MS);
        }
        story.cut_the_leader_from(&[6, 7].map(acceptor), 100 * MS);
        story.world.call(usize::from(leader.0), true);
        story.wait(45 * MS);
        story.cut_all_power(vec![Node::Keeper(leader), acceptor(3)]);
        story.world.acceptors[..2].iter_mut().for_each(|host| host.wipe());
        story.require_service("a power cut that took two disks");
    }
}

#[test]
fn the_keeper_that_is_elected_fetches_the_copy_from_the_one_that_has_it() {
    let mut story = serving();
    let [backup, other] = story.standbys();
    story.crash_the_leader_over_an_undecided_slot();
    // The backup cannot lead.
    let cut = Cut { until: Duration::MAX, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(backup, acceptor(id), cut));
    story.require_service("the crashes");
    assert_eq!(Node::Keeper(story.leader()), other);
}

#[test]
fn a_leader_that_is_deposed_keeps_the_only_copy() {
    let mut story = serving();
    story.leave_a_slot_on_two_acceptors();
    story.crash_for_good(&story.standbys());
    (1..=7).for_each(|id| story.world.kill(acceptor(id)));
    story.require("the leader to step down", |world| world.leader().is_none());
    (1..=5).for_each(|id| story.world.start(acceptor(id)));
    story.require_service("a cold start of five acceptors");
}

/// Five shares secure a slot. The second leader does not hear of that, and two acceptors drop it.
/// The third recovers it from the other three, and loses power. At most two machines are down at once.
#[test]
fn no_opening_leaves_before_a_keeper_has_synced_what_it_lists() {
    let (mut story, [_, second_node, third_node]) = drop_a_secured_slot();
    let (forever, standbys) = (Duration::from_hours(1), [second_node, third_node]);
    story.world.machine(third_node).0.syncs_stalled_until = forever;
    let (now, latest) = (story.world.cx.now, story.world.cx.oracle.votes.latest_term());
    story.part_until(third_node, &[1, 4, 5, 6, 7].map(acceptor), now);
    while story.world.cx.oracle.votes.latest_term() == latest {
        story.wait(Duration::from_nanos(1));
    }
    story.wait(200 * MS);
    assert!(Some(story.world.acceptors[0].rank().0) < latest, "the opening has left");
    story.world.machine(third_node).0.syncs_stalled_until = Duration::ZERO;
    story.world.cut_power(third_node, story.world.cx.now);
    story.wait(MS);

    story.crash_for_good(&[acceptor(4)]);
    let (now, all) = (story.world.cx.now, story.world.nodes());
    standbys.into_iter().for_each(|node| story.part_until(node, &all, now));
    story.require_service("the third leader lost power");
}

/// The first keeper leads again, alone, and recovers the slot without hearing of the second's term.
#[test]
fn a_slot_that_one_term_dropped_and_the_next_recovered_outlives_that_leader_and_an_acceptor() {
    let (mut story, [first, second, third]) = drop_a_secured_slot();
    let (now, latest) = (story.world.cx.now, story.world.cx.oracle.votes.latest_term());
    story.isolate(first, Duration::from_hours(1));
    story.part_until(first, &[1, 4, 5, 6, 7].map(acceptor), now);
    story.world.condemned.clear();
    story.world.start(first);
    while story.world.cx.oracle.votes.latest_term() == latest {
        story.wait(Duration::from_nanos(1));
    }
    story.part_until(first, &[6, 7].map(acceptor), Duration::from_hours(1));
    story.wait(50 * MS);

    story.crash_for_good(&[first, acceptor(4)]);
    let (now, all) = (story.world.cx.now, story.world.nodes());
    [second, third].into_iter().for_each(|node| story.part_until(node, &all, now));
    story.require_service("the first keeper was lost again");
}

/// Five shares secure a slot that no standby has, and only acceptor 1 hears so. The leader crashes.
/// The next drops the slot, and its opening reaches acceptors 2 and 3. Both standbys are left isolated.
fn drop_a_secured_slot() -> (Story, [Node; 3]) {
    let mut story = serving();
    story.world.is_operator_away = true;
    let (first, [Node::Keeper(second), Node::Keeper(third)]) = (story.leader(), story.standbys())
    else {
        unreachable!()
    };
    let [first_node, second_node, third_node] = [first, second, third].map(Node::Keeper);
    let (forever, standbys) = (Duration::from_hours(1), [second_node, third_node]);
    standbys.into_iter().for_each(|node| story.isolate(node, forever));
    story.wait(2000 * MS);
    story.part_until(first_node, &[6, 7].map(acceptor), forever);
    let end = story.world.acceptors[0].votes_to();
    story.world.call(usize::from(first.0), true);
    while story.world.acceptors[..5].iter().any(|it| it.votes_to() == end) {
        story.wait(Duration::from_nanos(1));
    }
    story.cut_the_leader_from(&[2, 3, 4, 5].map(acceptor), forever);
    story.wait(50 * MS);
    story.crash_for_good(&[first_node]);

    let (now, latest) = (story.world.cx.now, story.world.cx.oracle.votes.latest_term());
    story.part_until(second_node, &[2, 3, 4, 5, 6].map(acceptor), now);
    while story.world.cx.oracle.votes.latest_term() == latest {
        story.wait(Duration::from_nanos(1));
    }
    story.cut_the_leader_from(&[4, 5, 6].map(acceptor), forever);
    story.wait(50 * MS);
    story.isolate(second_node, forever);
    (story, [first_node, second_node, third_node])
}

#[test]
fn a_leader_keeps_the_only_copy_until_its_own_chain_is_accepted() {
    let mut story = serving();
    let (holder, [_, Node::Keeper(other)]) = (story.leader(), story.standbys()) else {
        unreachable!()
    };
    story.leave_a_slot_on_two_acceptors();
    story.crash_for_good(&story.standbys());
    [Node::Keeper(holder), acceptor(1), acceptor(2)]
        .into_iter()
        .for_each(|it| story.world.kill(it));

    // Another keeper finds the slot free, and tells one acceptor. The holder believes that one.
    story.lead_briefly(other, &[4, 5, 6, 7]);
    story.lead_briefly(holder, &[3, 4, 5, 6, 7]);

    story.crash_for_good(&[acceptor(3), acceptor(7), Node::Keeper(other)]);
    [Node::Keeper(holder), acceptor(1), acceptor(2)]
        .into_iter()
        .for_each(|it| story.world.start(it));
    story.require_service("the two holders have come back, and the slot is in doubt again");
}

#[test]
fn a_standby_that_is_catching_up_keeps_its_copy_while_it_starts_over() {
    let small = Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Tuning::default() };
    let mut story = calm(Tuning { history_bytes: Some(0), ..small }, |scenario| {
        scenario.keepers = 2;
        scenario.workload.pause_max = 4 * MS;
    });
    // Starting over would otherwise excuse a stall.
    story.world.is_operator_away = true;
    story.require_service("the first start");
    let standby = Node::Keeper(KeeperId(1 - story.leader().0));
    story.world.kill(standby);
    story.wait(1000 * MS);
    story.world.cx.scenario.workload.pause_max = Duration::from_hours(1);
    story.world.cx.network.feed_lag = Duration::from_hours(1);
    story.world.start(standby);
    story.wait(1000 * MS);
    // Its copy secures nothing, so five shares must. Two are then lost, and one is out of reach.
    story.cut_the_leader_from(&[6, 7].map(acceptor), 100 * MS);
    story.world.call(usize::from(story.leader().0), true);
    story.wait(50 * MS);
    story.crash_for_good(&[Node::Keeper(story.leader()), acceptor(3)]);
    for id in [1, 2] {
        story.world.kill(acceptor(id));
        story.world.acceptors[usize::from(id) - 1].wipe();
        story.world.start(acceptor(id));
    }
    story.require_service("the crashes");
}

#[test]
fn a_backup_that_has_restarted_is_sent_its_copies_again() {
    let mut story = serving();
    let [backup, other] = story.standbys();
    story.crash_for_good(&[other]);
    story.cut_the_leader_from(&[3, 4, 5, 6, 7].map(acceptor), 400 * MS);
    story.world.call(usize::from(story.leader().0), true);
    story.wait(10 * MS);
    story.world.cut_power(backup, story.world.cx.now + 10 * MS);
    story.wait(150 * MS);
    story.crash_the_leader_over_an_undecided_slot();
    story.require_service("the crashes");
}

/// The backup goes on answering, so the leader would wait for it until the term ended.
#[test]
fn a_backup_that_has_missed_an_entry_is_sent_it_again() {
    let mut story = serving();
    let (leader, [backup, other]) = (usize::from(story.leader().0), story.standbys());
    story.crash_for_good(&[other]);
    story.wait(1000 * MS);
    story.cut_the_leader_from(&[backup], 20 * MS);
    story.world.call(leader, true);
    story.wait(10 * MS);
    assert!(story.world.keepers[leader].clients_waiting() > 0);
    story.wait(200 * MS);
    assert_eq!(story.world.keepers[leader].clients_waiting(), 0);
}

#[test]
fn the_leaders_site_is_lost_with_its_neighbour_and_an_acceptor() {
    for are_disks_slow in [false, true] {
        let site = [0, 1].map(KeeperId);
        let mut story = serving_with_a_site_of(&site);
        story.world.cx.network.distant_keeper = Some((KeeperId(2), 20 * MS));
        story.wait(5000 * MS);
        let leader = story.leader();
        assert!(site.contains(&leader));
        if are_disks_slow {
            // The neighbour is sent the entry too, and answers first.
            let until = story.world.cx.now + 130 * MS;
            story
                .world
                .keepers
                .iter_mut()
                .for_each(|host| host.machine.syncs_stalled_until = until);
            story.world.call(usize::from(leader.0), true);
            story.wait(120 * MS);
            story.cut_the_leader_from(&[Node::Keeper(KeeperId(2))], 100 * MS);
        }
        story.cut_the_leader_from(&[1, 2, 5, 6, 7].map(acceptor), 100 * MS);
        story.world.call(usize::from(leader.0), true);
        story.wait(25 * MS);
        story.crash_for_good(&[Node::Keeper(site[0]), Node::Keeper(site[1]), acceptor(1)]);
        story.require_service("losing the leader's site");
    }
}

#[test]
fn a_leader_that_went_on_alone_crashes_with_an_acceptor() {
    let mut story = serving();
    story.cut_the_leader_from(&story.standbys(), 600 * MS);
    story.wait(450 * MS);
    story.cut_the_leader_from(&[1, 2, 5, 6, 7].map(acceptor), 100 * MS);
    story.world.call(usize::from(story.leader().0), true);
    story.wait(25 * MS);
    story.crash_for_good(&[Node::Keeper(story.leader()), acceptor(1)]);
    story.require_service("two crashes");
}

#[test]
fn the_leaders_site_is_lost_while_its_neighbour_is_the_backup() {
    let site = [0, 1].map(KeeperId);
    let mut story = serving_with_a_site_of(&site);
    assert!(site.contains(&story.leader()));
    story.cut_the_leader_from(&[Node::Keeper(KeeperId(2))], 300 * MS);
    story.wait(200 * MS);
    story.cut_the_leader_from(&[1, 2, 5, 6, 7].map(acceptor), 100 * MS);
    story.world.call(usize::from(story.leader().0), true);
    story.wait(25 * MS);
    story.crash_for_good(&[Node::Keeper(site[0]), Node::Keeper(site[1]), acceptor(1)]);
    story.require_service("losing the leader's site");
}

/// K136. Two acceptors hold a slot that only the site's keepers had, and that was never acknowledged.
#[test]
fn the_leaders_site_and_one_more_acceptor_are_lost_while_its_neighbour_is_the_backup() {
    let site = [0, 1].map(KeeperId);
    let mut story = serving_with_a_site_of(&site);
    assert!(site.contains(&story.leader()));
    story.world.is_operator_away = true;
    story.isolate(Node::Keeper(KeeperId(2)), story.world.cx.now + 300 * MS);
    story.wait(200 * MS);
    story.cut_the_leader_from(&[5, 6, 7].map(acceptor), 100 * MS);
    story.put(0);
    story.crash_for_good(&[Node::Keeper(site[0]), Node::Keeper(site[1]), acceptor(1), acceptor(2)]);
    story.require_service("losing a site and one more acceptor");
}

#[test]
fn a_site_with_two_acceptors_is_lost_while_the_leaders_neighbour_is_the_backup() {
    let [first, second, remote] = [0, 1, 2].map(|id| Node::Keeper(KeeperId(id)));
    let site = [first, second, acceptor(1), acceptor(2)];
    let mut story = calm(Tuning::default(), |scenario| scenario.site = site.into());
    story.world.condemned = vec![remote];
    story.require_service("the first start");
    story.wait(5000 * MS);
    story.cut_the_leader_from(&[1, 2, 5, 6, 7].map(acceptor), 100 * MS);
    story.world.call(usize::from(story.leader().0), true);
    story.wait(25 * MS);
    story.world.condemned.clear();
    story.crash_for_good(&site);
    story.world.start(remote);
    story.require_service("losing the leader's site");
}

/// No more than two machines are ever down at once.
#[test]
fn a_keeper_loses_an_unsynced_copy_and_then_the_other_crashes_with_an_acceptor() {
    for is_leader_first in [false, true] {
        let mut story = serving();
        let (leader, [backup, other]) = (Node::Keeper(story.leader()), story.standbys());
        // It would be sent a third copy while the backup lags.
        story.cut_the_leader_from(&[other], 100 * MS);
        let [first, second] = if is_leader_first { [leader, backup] } else { [backup, leader] };
        let until = story.world.cx.now + 100 * MS;
        story.world.machine(first).0.syncs_stalled_until = until;
        story.cut_the_leader_from(&[1, 2, 5, 6, 7].map(acceptor), 100 * MS);
        story.world.call(usize::from(story.leader().0), true);
        story.wait(25 * MS);
        story.world.cut_power(first, story.world.cx.now + 10 * MS);
        story.crash_for_good(&[second]);
        story.wait(100 * MS);
        story.crash_for_good(&[acceptor(1)]);
        story.require_service("the crashes");
    }
}

#[test]
fn each_standby_is_sent_each_entry_once() {
    let mut story = serving();
    story.require_one_copy_for_each_standby();
}

#[test]
fn a_distant_backup_is_passed_over_and_the_chain_follows() {
    let mut story = serving();
    let [Node::Keeper(backup), _] = story.standbys() else { unreachable!() };
    story.world.cx.network.distant_keeper = Some((backup, 40 * MS));
    // A keeper goes on feeding a follower that has left until it has been silent for a second.
    story.wait(2000 * MS);
    story.require_one_copy_for_each_standby();
    let longest = story.world.keepers[usize::from(story.leader().0)].longest_wait;
    assert!(longest < 30 * MS, "a write took {longest:?}");
}

#[test]
fn a_backup_that_fails_delays_writes_only_briefly() {
    type Fault = fn(&mut Story, [Node; 2]);
    let stall_disks: Fault = |story, standbys| {
        for node in standbys {
            story.world.machine(node).0.disk_stalled_until = Duration::MAX;
        }
    };
    let crash_one: Fault = |story, [backup, _]| story.crash_for_good(&[backup]);
    let crash_both: Fault = |story, standbys| story.crash_for_good(&standbys);
    for (fault, longest) in [(stall_disks, 30 * MS), (crash_one, 100 * MS), (crash_both, 450 * MS)]
    {
        let mut story = serving();
        let (leader, standbys) = (usize::from(story.leader().0), story.standbys());
        story.world.keepers[leader].longest_wait = Duration::ZERO;
        fault(&mut story, standbys);
        for _ in 0..100 {
            story.world.call(leader, true);
            story.wait(10 * MS);
        }
        story.wait(30 * MS);
        let host = &story.world.keepers[leader];
        assert!(
            host.clients_waiting() == 0 && host.longest_wait < longest,
            "{:?}",
            host.longest_wait
        );
    }
}

fn serving() -> Story {
    serving_with_a_site_of(&[])
}

fn serving_with_a_site_of(keepers: &[KeeperId]) -> Story {
    let mut story = calm(Tuning::default(), |scenario| {
        scenario.site = keepers.iter().map(|&id| Node::Keeper(id)).chain([acceptor(1)]).collect()
    });
    story.world.keepers.iter_mut().for_each(|host| host.machine.clock.rate = 1000);
    story.require_service("the first start");
    // Until no standby is avoided for having started late.
    story.wait(5000 * MS);
    story
}

impl Story {
    /// The backup first.
    pub(super) fn standbys(&self) -> [Node; 2] {
        let mut others = (0..3).map(KeeperId).filter(|&id| id != self.leader());
        [(); 2].map(|()| Node::Keeper(others.next().unwrap()))
    }

    fn require_one_copy_for_each_standby(&mut self) {
        let leader = usize::from(self.leader().0);
        let counts = |story: &Story| {
            let (cx, host) = (&story.world.cx, &story.world.keepers[leader]);
            let slots = host.status(cx).unwrap().committed.0 as usize;
            [slots, cx.network.entries_appended, cx.network.entries_fed]
        };
        let before = counts(self);
        self.world.keepers[leader].longest_wait = Duration::ZERO;
        for _ in 0..500 {
            self.world.call(leader, true);
            self.wait(10 * MS);
        }
        let after = counts(self);
        let [slots, appended, fed] = [0, 1, 2].map(|index| after[index] - before[index]);
        let is_once = appended.abs_diff(slots) < 10 && fed.abs_diff(slots) < 10;
        assert!(slots > 400 && is_once, "{appended} appended and {fed} fed for {slots} slots");
    }

    /// The keeper starts, recovers the log and crashes. Its opening never reaches `unreached`.
    fn lead_briefly(&mut self, keeper: KeeperId, unreached: &[u8]) {
        self.world.condemned.retain(|&node| node != Node::Keeper(keeper));
        self.world.start(Node::Keeper(keeper));
        let latest = self.world.cx.oracle.votes.latest_term();
        while self.world.cx.oracle.votes.latest_term() == latest {
            self.wait(Duration::from_nanos(1));
        }
        self.cut_the_leader_from(
            &Vec::from_iter(unreached.iter().copied().map(acceptor)),
            100 * MS,
        );
        self.wait(90 * MS);
        self.world.kill(Node::Keeper(keeper));
    }

    fn cut_the_leader_from(&mut self, nodes: &[Node], time: Duration) {
        let leader = Node::Keeper(self.leader());
        let cut = Cut { until: self.world.cx.now + time, holds: false };
        nodes.iter().for_each(|&node| self.world.cx.cut(leader, node, cut));
    }

    /// Two acceptors hold the slot, one is silent, and two have restarted and may have forgotten.
    fn crash_the_leader_over_an_undecided_slot(&mut self) {
        self.leave_a_slot_on_two_acceptors();
        self.crash_for_good(&[Node::Keeper(self.leader()), acceptor(5)]);
        for node in [acceptor(6), acceptor(7)] {
            self.world.kill(node);
            self.world.start(node);
        }
    }
}
