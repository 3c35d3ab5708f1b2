//! Scripts about who leads when a keeper cannot commit. See `docs/leadership.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Lane};
use paxos::{KeeperId, Slot};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use super::slow_machines::Fault;
use super::value_scripts::value_files;
use crate::context::Node;
use crate::network::Cut;
use crate::oracle::Operation;

const SECOND: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_hours(1);
const CENSUS_STEP: Duration = Duration::from_millis(40);

#[test]
fn a_keeper_in_mid_refill_does_not_keep_the_lead() {
    for is_apart in [false, true] {
        let (mut story, [leader, refilled, other]) = with_an_archive();
        story.elect_in_mid_refill(refilled, is_apart);
        // It serves meanwhile, so a saved write does not show that the lead has moved.
        story.require_heir(&[leader, other], Fault::Cured);
    }
}

/// The whole keepers are low on space, so the one that is refilled alone is not impaired.
#[test]
fn a_keeper_in_mid_refill_is_no_heir_and_does_not_campaign() {
    let (mut story, [leader, refilled, whole]) = with_an_archive();
    story.refill_for_ever(refilled);
    story.wait(3 * SECOND);
    let ballot = story.last_ballot();
    [leader, whole].into_iter().for_each(|id| story.leave_little_room(Node::Keeper(id)));
    story.wait(10 * SECOND);
    assert_eq!(story.last_ballot(), ballot);
    story.world.kill(Node::Keeper(leader));
    story.wait(10 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (whole, ballot + 1));
}

/// It has not been fit since its start, and has left no gap for another keeper either.
#[test]
fn a_keeper_in_mid_refill_campaigns_at_once_when_the_others_die() {
    let (mut story, [leader, refilled, other]) = with_an_archive();
    story.refill_for_ever(refilled);
    story.wait(3 * SECOND);
    let ballot = story.last_ballot();
    story.crash_for_good(&[leader, other].map(Node::Keeper));
    story.wait(2 * SECOND);
    assert_eq!((story.world.leader(), story.last_ballot()), (Some(refilled), ballot + 1));
    story.world.cx.network.starved.clear();
    story.require_service("the other keepers died");
}

#[test]
fn a_keeper_that_lacks_a_few_values_goes_before_one_that_lacks_most() {
    let (mut story, [leader, refilled, damaged]) = with_an_archive();
    story.refill_for_ever(refilled);
    story.wait(3 * SECOND);
    story.crash_for_good(&[leader, damaged].map(Node::Keeper));
    let host = &mut story.world.keepers[usize::from(damaged.0)];
    host.lose_value_file(&value_files(&*host.machine.disk)[0]);
    story.wait(10 * SECOND);
    story.world.condemned.pop();
    story.world.start(Node::Keeper(damaged));
    story.require_service_beside(refilled, &[]);
}

/// Each job passes for a hung disk, and the keepers may not hear each other.
#[test]
fn if_no_keeper_is_whole_one_leads_until_it_has_finished() {
    for is_apart in [false, true] {
        let (mut story, keepers) = with_an_archive();
        for id in keepers {
            story.refill_for_ever(id);
            story.world.machine(Node::Keeper(id)).0.slow_disk.lane = Some((Lane::Any, 2 * SECOND));
            let others = if is_apart { story.keepers_but(id) } else { Vec::new() };
            story.part_until(Node::Keeper(id), &others, NEVER);
        }
        story.wait(40 * SECOND);
        let ballot = story.last_ballot();
        story.wait(30 * SECOND);
        assert_eq!(story.last_ballot(), ballot, "{is_apart}");
    }
}

#[test]
fn a_hung_leader_gives_way_even_to_a_keeper_in_mid_refill() {
    let (mut story, [leader, refilled, other]) = with_an_archive();
    story.refill_for_ever(refilled);
    story.crash_for_good(&[Node::Keeper(other)]);
    story.wait(3 * SECOND);
    let ballot = story.last_ballot();
    story.hang(leader);
    story.wait(20 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (refilled, ballot + 1));
}

#[test]
fn a_slow_leader_gives_way_to_a_keeper_that_lacks_a_few_values() {
    let (mut story, [leader, damaged, other]) = with_an_archive();
    story.world.kill(Node::Keeper(damaged));
    let host = &mut story.world.keepers[usize::from(damaged.0)];
    host.lose_value_file(&value_files(&*host.machine.disk)[0]);
    story.world.cx.network.starved.push(damaged);
    story.world.start(Node::Keeper(damaged));
    story.wait(3 * SECOND);
    assert!(story.world.keepers[usize::from(damaged.0)].status(&story.world.cx).unwrap().unfit);
    story.afflict([leader, other].map(Node::Keeper), Fault::Sync(600 * MS));
    story.world.call(usize::from(leader.0), true);
    story.require_heir(&[damaged], Fault::Sync(600 * MS));
    story.require_no_election(10 * SECOND, Fault::Sync(600 * MS));
}

/// They cannot catch up, since it is the leader that would have to read the log for them.
#[test]
fn a_hung_leader_gives_way_to_a_keeper_that_is_far_behind() {
    let tuning = Tuning { window_slots: 16, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    let leader = story.leader();
    let (node, standbys) = (Node::Keeper(leader), story.keepers_but(leader));
    story.crash_for_good(&standbys);
    (2..60).for_each(|key| story.put(key));
    // Now it has none of them in memory.
    story.world.kill(node);
    story.world.start(node);
    story.require_service("a restart");
    story.world.machine(node).0.slow_disk.lane = Some((Lane::Any, NEVER));
    story.world.condemned.clear();
    standbys.into_iter().for_each(|node| story.world.start(node));
    story.wait(10 * SECOND);
    story.require_service_beside(leader, &[]);
    let ballot = story.last_ballot();
    story.wait(20 * SECOND);
    assert_eq!(story.last_ballot(), ballot);
}

#[test]
fn a_hung_leader_that_hears_no_keeper_is_replaced() {
    let (mut story, [leader, ..]) = with_an_archive();
    story.hang(leader);
    story.require_service_beside(leader, &story.keepers_but(leader));
}

/// They still hear it, and so take no gap.
#[test]
fn a_hung_leader_that_is_heard_but_hears_no_keeper_is_replaced() {
    let (mut story, [leader, ..]) = with_an_archive();
    for node in story.keepers_but(leader) {
        story.world.cx.cut(node, Node::Keeper(leader), Cut { until: NEVER, holds: false });
    }
    story.hang(leader);
    story.require_service_beside(leader, &[]);
}

#[test]
fn a_hung_leader_that_hears_only_a_hung_standby_is_replaced() {
    let (mut story, [leader, hung, sound]) = with_an_archive();
    let ballot = story.last_ballot();
    story.cut_off(sound);
    story.hang_syncs(&[leader, hung]);
    story.wait(10 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (sound, ballot + 1));
    story.require_service_beside(leader, &[]);
}

/// K135. Every keeper still reaches every acceptor.
#[test]
fn a_leader_that_is_cut_off_from_both_standbys_is_replaced_once() {
    let (mut story, [leader, ..]) = with_an_archive();
    let ballot = story.last_ballot();
    story.cut_off(leader);
    story.wait(8 * SECOND);
    assert_ne!(story.leader(), leader, "the standbys have no leader");
    story.world.condemned.push(Node::Keeper(leader));
    story.require_service("cutting off the leader");
    story.wait(60 * SECOND);
    assert_eq!(story.last_ballot(), ballot + 1);
}

/// K135. The old leader stays whole, and the new one gets no value from anyone.
#[test]
fn the_lead_stays_with_most_keepers_though_they_lack_values() {
    let (mut story, [leader, standbys @ ..]) = with_an_archive();
    story.cut_off(leader);
    standbys.into_iter().for_each(|id| story.refill_for_ever(id));
    story.wait(10 * SECOND);
    assert_ne!(story.leader(), leader, "the standbys have no leader");
    let ballot = story.last_ballot();
    story.wait(60 * SECOND);
    assert_eq!(story.last_ballot(), ballot);
}

/// K135. The cut comes before the standbys have started over, or just after.
#[test]
fn most_keepers_get_the_lead_from_one_without_clients_though_they_must_replay_the_log() {
    for has_started_over in [false, true] {
        let (mut story, cut_off) = with_a_long_replay_across_a_cut(has_started_over);
        story.wait(40 * SECOND);
        assert_ne!(story.leader(), cut_off, "the standbys have no leader");
        story.world.condemned.push(Node::Keeper(cut_off));
        story.world.acceptors.iter_mut().for_each(|it| it.machine.slow_disk = Default::default());
        story.require_service("a long replay");
    }
}

#[test]
fn a_keeper_with_clients_keeps_the_lead_from_most_keepers_that_must_replay_the_log() {
    for has_started_over in [false, true] {
        let (mut story, cut_off) = with_a_long_replay_across_a_cut(has_started_over);
        let mut ballots = Vec::new();
        for _ in 0..60 {
            story.world.call(usize::from(cut_off.0), false);
            story.wait(SECOND);
            ballots.push(story.last_ballot());
        }
        assert_eq!((story.leader(), ballots[30]), (cut_off, ballots[59]));
    }
}

/// Also returns the leader, which is cut off from both standbys. Those have lost their disks.
fn with_a_long_replay_across_a_cut(has_started_over: bool) -> (Story, KeeperId) {
    let (mut story, [leader, standbys @ ..]) = with_an_archive();
    story.world.acceptors.iter_mut().for_each(|it| it.machine.slow_disk.per_fetch = 3 * SECOND);
    standbys.into_iter().for_each(|id| story.refill_for_ever(id));
    story.world.cx.network.starved.clear();
    for id in standbys {
        let (host, node) = (usize::from(id.0), Node::Keeper(id));
        while has_started_over
            && story.world.keepers[host].status(&story.world.cx).is_none_or(|it| it.trim == Slot(0))
        {
            story.world.step();
        }
        story.part_until(Node::Keeper(leader), &[node], NEVER);
    }
    (story, leader)
}

/// Each would otherwise campaign, start over, and leave the lead vacant for another timeout.
#[test]
fn a_campaign_goes_on_after_starting_over_if_no_keeper_has_more() {
    let (mut story, keepers) = with_an_archive();
    let since = story.world.cx.now;
    keepers.into_iter().for_each(|id| story.refill_for_ever(id));
    story.world.cx.network.starved.clear();
    story.require_service("losing every keeper's disk");
    let waited = story.world.cx.now - since;
    assert!(waited < 2 * SECOND, "clients waited {waited:?}");
}

#[test]
fn a_leader_that_half_the_keepers_hear_keeps_the_lead() {
    for is_dead in [false, true] {
        let (mut story, [leader, unserved, other]) = with_an_archive();
        let ballot = story.last_ballot();
        story.part_until(Node::Keeper(leader), &[Node::Keeper(unserved)], NEVER);
        if is_dead {
            story.crash_for_good(&[Node::Keeper(other)]);
        }
        story.wait(30 * SECOND);
        assert_eq!(story.last_ballot(), ballot, "{is_dead}");
    }
}

#[test]
fn the_lead_does_not_go_round_when_every_disk_hangs() {
    for (is_dead, elections_max) in [(true, 0), (false, 3)] {
        let (mut story, keepers) = with_an_archive();
        let first = story.last_ballot();
        story.hang_syncs(&keepers);
        story.kill_or_cut_off(keepers[2], is_dead);
        story.wait(30 * SECOND);
        let ballot = story.last_ballot();
        assert!(ballot <= first + elections_max, "{is_dead}");
        story.wait(60 * SECOND);
        assert_eq!(story.last_ballot(), ballot, "{is_dead}");
    }
}

#[test]
fn a_leader_that_is_low_on_space_is_replaced_by_a_keeper_that_it_cannot_hear() {
    let (mut story, [leader, low, roomy]) = with_an_archive();
    let ballot = story.last_ballot();
    story.cut_off(roomy);
    [leader, low].into_iter().for_each(|id| story.leave_little_room(Node::Keeper(id)));
    story.wait(7 * SECOND);
    assert_eq!(story.leader(), roomy);
    story.wait(30 * SECOND);
    assert_eq!(story.last_ballot(), ballot + 1);
    story.require_service_beside(leader, &[]);
}

/// It reaches four acceptors that work, and one that hangs. A try would stop reads for a moment.
#[test]
fn a_keeper_that_cannot_serve_does_not_unseat_a_leader_that_is_low_on_space() {
    let (mut story, [leader, other, roomy]) = with_an_archive();
    let ballot = story.last_ballot();
    story.crash_for_good(&[Node::Keeper(other)]);
    let host = &mut story.world.acceptors[4];
    host.machine.disk_stalled_until = NEVER;
    story.world.cx.oracle.accusations.hangs(host.id);
    story.cut_off(roomy);
    story.part_until(Node::Keeper(roomy), &[acceptor(6), acceptor(7)], NEVER);
    story.leave_little_room(Node::Keeper(leader));
    story.wait(120 * SECOND);
    assert_eq!(story.leader(), leader);
    assert_eq!(story.last_ballot(), ballot);
}

#[test]
fn a_keeper_that_lacked_votes_takes_over_soon_after_it_has_them() {
    let (mut story, [leader, other, roomy]) = with_an_archive();
    let ballot = story.last_ballot();
    story.crash_for_good(&[Node::Keeper(other)]);
    let host = &mut story.world.acceptors[4];
    host.machine.disk_stalled_until = NEVER;
    story.world.cx.oracle.accusations.hangs(host.id);
    story.cut_off(roomy);
    let healed_at = story.world.cx.now + 20 * SECOND;
    story.part_until(Node::Keeper(roomy), &[acceptor(6), acceptor(7)], healed_at);
    story.leave_little_room(Node::Keeper(leader));
    story.wait(20 * SECOND);
    assert_eq!((story.leader(), story.last_ballot()), (leader, ballot));
    story.wait(3 * SECOND);
    assert_eq!(story.leader(), roomy);
}

#[test]
fn the_lead_stays_and_serves_when_every_keeper_is_low_on_space() {
    for is_dead in [true, false] {
        let (mut story, keepers @ [leader, _, lost]) = with_an_archive();
        let ballot = story.last_ballot();
        keepers.into_iter().for_each(|id| story.leave_little_room(Node::Keeper(id)));
        story.wait(10 * SECOND);
        story.kill_or_cut_off(lost, is_dead);
        for _ in 0..100 {
            let since = story.world.cx.now;
            story.world.call(usize::from(leader.0), false);
            story.wait(300 * MS);
            assert!(story.world.keepers[usize::from(leader.0)].served[1] >= since, "{is_dead}");
        }
        assert_eq!(story.last_ballot(), ballot, "{is_dead}");
    }
}

#[test]
fn keepers_that_are_low_on_space_replace_a_dead_leader_at_once() {
    let (mut story, keepers @ [leader, ..]) = with_an_archive();
    keepers.into_iter().for_each(|id| story.leave_little_room(Node::Keeper(id)));
    story.wait(10 * SECOND);
    story.crash_for_good(&[Node::Keeper(leader)]);
    story.wait(1200 * MS);
    assert_ne!(story.leader(), leader);
}

/// The leader serves reads, and the other would not until it is refilled.
#[test]
fn an_unheard_keeper_in_mid_refill_does_not_unseat_a_leader_that_is_low_on_space() {
    let (mut story, [leader, refilled, other]) = with_an_archive();
    let ballot = story.last_ballot();
    story.crash_for_good(&[Node::Keeper(other)]);
    story.refill_for_ever(refilled);
    story.wait(3 * SECOND);
    story.cut_off(refilled);
    story.leave_little_room(Node::Keeper(leader));
    story.wait(30 * SECOND);
    assert_eq!(story.last_ballot(), ballot);
}

/// One that has room for the values that it lacks takes puts, which the others would refuse.
#[test]
fn an_unheard_keeper_that_is_low_on_space_replaces_only_a_leader_that_cannot_serve() {
    for has_room in [false, true] {
        let (mut story, [leader, refilled, other]) = with_an_archive();
        [leader, other].into_iter().for_each(|id| story.leave_little_room(Node::Keeper(id)));
        story.refill_for_ever(refilled);
        story.wait(3 * SECOND);
        let whole = story.keepers_but(refilled);
        story.crash_for_good(&whole);
        story.wait(10 * SECOND);
        assert_eq!(story.leader(), refilled);
        if !has_room {
            story.world.machine(Node::Keeper(refilled)).0.disk.set_capacity(32 << 20);
        }
        story.cut_off(refilled);
        story.world.condemned.clear();
        whole.into_iter().for_each(|node| story.world.start(node));
        story.wait(10 * SECOND);
        assert_eq!(story.leader() == refilled, has_room);
        if has_room {
            story.require_service_beside(refilled, &[]);
        }
    }
}

#[test]
fn a_leader_that_is_short_of_votes_is_replaced() {
    for is_apart in [false, true] {
        let (mut story, [leader, ..]) = with_an_archive();
        story.leave_short_of_votes(leader, is_apart);
    }
}

#[test]
fn a_leader_whose_fifth_acceptor_is_full_is_replaced() {
    // Up to half of its reserve of 8,000 counts as free while it copies a file.
    require_a_new_leader_beside_a_fifth_acceptor_with(3900, with_an_archive().0);
}

/// It has no values, so no file is copied, and most of its reserve is left.
#[test]
fn a_leader_whose_fifth_acceptor_is_merely_low_is_replaced() {
    let tuning = Tuning { segment_bytes: 2000, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    story.wait(3 * SECOND);
    require_a_new_leader_beside_a_fifth_acceptor_with(7000, story);
}

fn require_a_new_leader_beside_a_fifth_acceptor_with(free_bytes: u64, mut story: Story) {
    let (leader, lost) = (story.leader(), [acceptor(6), acceptor(7)]);
    story.world.cx.oracle.history.may_lack_space = true;
    story.world.machine(acceptor(5)).0.fill_disk(7000);
    story.put(0);
    story.part_until(Node::Keeper(leader), &lost, NEVER);
    // What it frees is taken too.
    for _ in 0..40 {
        story.wait(SECOND / 10);
        story.world.machine(acceptor(5)).0.fill_disk(free_bytes);
    }
    assert_ne!(story.leader(), leader);
    story.require_service_beside(leader, &lost);
}

#[test]
fn a_candidate_whose_fifth_promise_hangs_is_replaced() {
    let (mut story, [leader, first, _]) = with_an_archive();
    story.world.machine(acceptor(5)).0.disk_stalled_until = NEVER;
    story.crash_for_good(&[Node::Keeper(leader)]);
    story.require_service_beside(first, &[acceptor(6), acceptor(7)]);
}

/// Each keeper reaches four acceptors that work, and one that hangs.
#[test]
fn the_lead_does_not_go_round_when_no_keeper_has_the_votes() {
    for (reached, elections) in [([5, 5, 5], 0), ([5, 6, 6], 1)] {
        let (mut story, keepers) = with_an_archive();
        let ballot = story.last_ballot();
        for host in &mut story.world.acceptors[4..6] {
            host.machine.disk_stalled_until = NEVER;
            story.world.cx.oracle.accusations.hangs(host.id);
        }
        for (id, reached) in keepers.into_iter().zip(reached) {
            let lost = Vec::from_iter((5..=7).filter(|&it| it != reached).map(acceptor));
            story.part_until(Node::Keeper(id), &lost, NEVER);
        }
        story.put(0);
        story.wait(20 * SECOND);
        assert_eq!(story.last_ballot(), ballot + elections, "{reached:?}");
    }
}

/// It is the first in turn, and stops as soon as the acceptors have its ballot.
#[test]
fn a_keeper_that_keeps_restarting_does_not_keep_the_others_from_campaigning() {
    let (mut story, [former, ..]) = with_an_archive();
    // It is first in turn among equals.
    let leader = KeeperId(0);
    let transfer = Input::TransferLeadership(Some(leader));
    story.world.keepers[usize::from(former.0)].deliver(transfer, &mut story.world.cx);
    story.wait(3 * SECOND);
    assert_eq!(story.leader(), leader);
    let (first, since) = (Node::Keeper(leader), story.world.cx.now);
    while story.world.leader().is_none_or(|id| id == leader) {
        assert!(story.world.cx.now < since + 5 * SECOND, "no other keeper has campaigned");
        if story.world.leader().is_some() {
            story.wait(2 * MS);
            story.world.kill(first);
            story.world.start(first);
        }
        story.wait(MS / 10);
    }
    story.require_service("a keeper kept restarting");
}

/// Until it has finished, it can fill no acceptor's gap.
#[test]
fn a_keeper_that_is_still_counting_its_values_campaigns_last() {
    let (mut story, [leader, counting, other]) = with_an_archive();
    story.restart_with_a_long_census(counting);
    story.wait(2500 * MS);
    story.crash_for_good(&[Node::Keeper(leader)]);
    story.wait(2 * SECOND);
    assert!(story.is_counting(counting));
    assert_eq!(story.leader(), other);
}

/// The acceptor reports damage in a trimmed slot, which the leader cannot repair yet.
#[test]
fn a_repair_that_waits_for_the_census_keeps_no_acceptor_from_catching_up() {
    let (mut story, [leader, ..]) = with_an_archive();
    story.crash_for_good(&story.keepers_but(leader));
    story.world.kill(acceptor(3));
    // More than one job can deal again.
    for _ in 0..60 {
        let put = Operation::Put { key: 0, bytes: 500_000 };
        story.world.keepers[usize::from(leader.0)].call(Some(put), &mut story.world.cx);
        story.wait(100 * MS);
    }
    story.wait(SECOND);
    story.restart_with_a_long_census(leader);
    story.world.acceptors[2].feigned_damage = Some(Slot(5)..Slot(6));
    story.world.start(acceptor(3));
    story.crash_for_good(&[acceptor(6), acceptor(7)]);
    story.require_service("two crashes during a census");
    assert!(story.is_counting(leader), "writes waited for the census");
}

/// Every keeper has just restarted. Writes go on meanwhile, if they can do without that acceptor.
#[test]
fn a_gap_is_filled_once_the_census_is_over() {
    let (mut story, keepers) = with_an_archive();
    story.world.kill(acceptor(3));
    story.world.acceptors[2].wipe();
    keepers.into_iter().for_each(|id| story.restart_with_a_long_census(id));
    story.world.start(acceptor(3));
    story.crash_for_good(&[acceptor(7)]);
    story.require_service("a restart of all keepers");
    assert!(story.is_counting(story.leader()));
    while story.is_counting(story.leader()) {
        assert_eq!(story.world.acceptors[2].votes_to(), None);
        story.wait(10 * MS);
    }
    story.wait(SECOND);
    assert!(story.world.acceptors[2].votes_to().is_some());
}

/// K15. The keepers have no saved list of live values.
#[test]
#[should_panic(expected = "clients waited for the census")]
fn the_gap_of_an_acceptor_that_clients_need_is_filled_during_the_census() {
    assert!(is_served_during_the_census(&[7], false), "the census is short");
    assert!(is_served_during_the_census(&[6, 7], false), "clients waited for the census");
}

#[test]
fn a_saved_list_fills_the_gap_of_an_acceptor_that_clients_need_during_the_census() {
    assert!(is_served_during_the_census(&[6, 7], true));
}

/// All keepers restart beside `dead` acceptors, and one that has missed a value behind the trim point.
fn is_served_during_the_census(dead: &[u8], has_saved_list: bool) -> bool {
    let (mut story, keepers) = with_an_archive();
    story.world.kill(acceptor(3));
    story.put(122);
    story.trim();
    story.wait(3 * SECOND);
    story.crash_for_good(&Vec::from_iter(dead.iter().copied().map(acceptor)));
    if !has_saved_list {
        story.world.cx.scenario.store.unsaved_header_bytes = u64::MAX;
    }
    let since = story.world.cx.now;
    keepers.into_iter().for_each(|id| story.restart_with_slow_steps(id));
    story.world.start(acceptor(3));
    story.require_service("a restart of all keepers");
    // The census takes at least one step for each of the 120 values.
    story.world.cx.now - since < 120 * CENSUS_STEP
}

/// 120 values whose slots have been trimmed. Returns the leader, and then the standbys in their order.
pub(super) fn with_an_archive() -> (Story, [KeeperId; 3]) {
    let tuning = Tuning { separate_value_bytes: 1, segment_bytes: 2000, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    for node in story.world.nodes() {
        story.world.machine(node).0.clock.rate = 1000;
    }
    story.require_service("the first start");
    (2..122).for_each(|key| story.put(key));
    story.trim();
    story.wait(3 * SECOND);
    let mut keepers = [0, 1, 2].map(KeeperId);
    keepers.sort_by_key(|&id| id != story.leader());
    (story, keepers)
}

impl Story {
    pub(super) fn last_ballot(&self) -> u64 {
        let statuses = self.world.keepers.iter().filter_map(|host| host.status(&self.world.cx));
        statuses.map(|it| it.ballot).max().unwrap_or(0)
    }

    pub(super) fn leave_little_room(&mut self, node: Node) {
        self.world.cx.oracle.history.may_lack_space = true;
        self.world.machine(node).0.disk.set_capacity(1000 << 20);
    }

    fn restart_with_a_long_census(&mut self, keeper: KeeperId) {
        self.world.cx.scenario.store.unsaved_header_bytes = u64::MAX;
        self.restart_with_slow_steps(keeper);
    }

    /// Its census takes about ten seconds, in steps that do not pass for a slow disk.
    fn restart_with_slow_steps(&mut self, keeper: KeeperId) {
        let node = Node::Keeper(keeper);
        self.world.kill(node);
        self.world.cx.scenario.store.census_step_rows = 1;
        self.world.machine(node).0.slow_disk.lane = Some((Lane::Maintainer, CENSUS_STEP));
        self.world.start(node);
    }

    fn is_counting(&self, keeper: KeeperId) -> bool {
        self.world.keepers[usize::from(keeper.0)].snapshot().unwrap().live().is_none()
    }

    /// From the other keepers only.
    pub(super) fn cut_off(&mut self, keeper: KeeperId) {
        self.part_until(Node::Keeper(keeper), &self.keepers_but(keeper), NEVER);
    }

    fn kill_or_cut_off(&mut self, keeper: KeeperId, is_dead: bool) {
        if is_dead {
            self.crash_for_good(&[Node::Keeper(keeper)]);
        } else {
            self.cut_off(keeper);
        }
    }

    /// The put gives each of them something to sync.
    fn hang_syncs(&mut self, keepers: &[KeeperId]) {
        for &id in keepers {
            self.world.machine(Node::Keeper(id)).0.slow_disk.lane = Some((Lane::Flusher, NEVER));
        }
        self.put(0);
        self.wait(100 * MS);
    }

    fn hang(&mut self, keeper: KeeperId) {
        self.world.machine(Node::Keeper(keeper)).0.slow_disk.lane = Some((Lane::Executor, NEVER));
        self.world.call(usize::from(keeper.0), true);
        self.wait(10 * MS);
    }
}
