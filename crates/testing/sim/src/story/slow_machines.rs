//! Machines that are slow and not dead. See `docs/leadership.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Lane, State, Status, Trouble};
use liar::{Lie, Loot, Plot};
use paxos::{AcceptorId, KeeperId};

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;
use crate::hosts::SlowDisk;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;
use crate::world::World;
use crate::{Detail, Seating, recorder};

const SECOND: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_hours(1);
const REPLACEMENT_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Sync(Duration),
    /// To about two fifths of the load.
    CappedDisk,
    Jobs(Lane, Duration),
    /// Just under the reserve, or just over it.
    Free {
        mib: u64,
    },
    /// To about a third of what a leader sends.
    CappedLink,
    Delay(Duration),
    Loss,
    Cured,
}

use Fault::*;

#[test]
fn a_leader_whose_disk_hangs_is_replaced() {
    [Sync(NEVER), Jobs(Lane::Maintainer, NEVER), Jobs(Lane::Applier, NEVER)]
        .into_iter()
        .for_each(is_replaced);
}

#[test]
fn a_leader_whose_clock_jumps_while_it_applies_does_not_take_its_disk_for_hung() {
    let mut story = busy();
    let ([leader, ..], ballot) = (story.keepers(), story.highest_ballot());
    story.afflict(story.keepers().map(Node::Keeper), Jobs(Lane::Applier, 100 * MS));
    for _ in 0..5 {
        story.wait(SECOND + 30 * MS);
        story.world.keepers[usize::from(leader.0)].machine.clock.jump(60 * SECOND);
    }
    story.wait(2 * SECOND);
    assert_eq!(story.highest_ballot(), ballot);
}

#[test]
fn a_leader_whose_reads_hang_is_replaced() {
    // Only a leader has such jobs, so nothing shows that a standby has the same fault.
    for lane in [Lane::Executor, Lane::Any] {
        let mut story = busy();
        let [leader, standbys @ ..] = story.keepers();
        story.afflict([Node::Keeper(leader)], Jobs(lane, NEVER));
        story.require_heir(&standbys, Jobs(lane, NEVER));
    }
}

#[test]
fn a_leader_that_cannot_finish_its_writes_hands_over_before_it_is_deposed() {
    let ((), coverage) = recorder::record(0, Seating::Fixed.into(), Detail::Silent, || {
        let (mut story, fault) = (busy(), Jobs(Lane::Executor, NEVER));
        let [leader, standbys @ ..] = story.keepers();
        story.afflict([Node::Keeper(leader)], fault);
        story.require_heir(&standbys, fault);
    });
    assert!(coverage.has_reached("keeper: giving way to a keeper that will do better"));
    assert!(!coverage.has_reached("keeper: taking over from a leader that does worse"));
}

#[test]
fn one_quick_disk_among_the_keepers_is_enough_for_a_write() {
    for quick in [1, 2] {
        let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
        story.require_service("the first start");
        story.wait(2 * SECOND);
        let (keepers, called_at) = (story.keepers(), story.world.cx.now);
        story.afflict([keepers[0], keepers[3 - quick]].map(Node::Keeper), Sync(3 * SECOND));
        let leader = usize::from(keepers[0].0);
        story.world.call(leader, true);
        story.require_no_election(300 * MS, Sync(3 * SECOND));
        assert!(story.world.keepers[leader].served[0] >= called_at, "with standby {quick}");
    }
}

#[test]
fn a_leader_whose_disk_crawls_is_replaced() {
    [CappedDisk, Sync(600 * MS)].into_iter().for_each(is_replaced);
}

#[test]
fn a_leader_that_is_low_on_space_is_replaced() {
    is_replaced(Free { mib: 1000 });
}

#[test]
fn a_leader_whose_link_is_much_worse_is_replaced() {
    [CappedLink, Delay(120 * MS), Delay(400 * MS), Loss].into_iter().for_each(is_replaced);
}

/// The heir's disk has one slow sync, as any disk has at times, and is remembered for it.
#[test]
fn one_slow_sync_at_the_heir_does_not_start_the_wait_again() {
    for after in (200..=1000).step_by(200) {
        let mut story = busy();
        let ([leader, slow, healthy], began) = (story.keepers(), story.world.cx.now);
        story.afflict([leader, slow].map(Node::Keeper), Sync(600 * MS));
        story.wait(after * MS);
        story.afflict([Node::Keeper(healthy)], Sync(100 * MS));
        story.wait(100 * MS);
        story.afflict([Node::Keeper(healthy)], Cured);
        story.require_heir(&[healthy], Sync(600 * MS));
        let took = story.world.cx.now - began;
        assert!(took < 2 * SECOND, "{took:?} with a slow sync after {after} ms");
    }
}

#[test]
fn a_leader_does_not_wait_for_standbys_on_slow_links() {
    for fault in [Delay(200 * MS), Delay(300 * MS)] {
        let mut story = busy();
        let [leader, standbys @ ..] = story.keepers();
        story.afflict(standbys.map(Node::Keeper), fault);
        story.wait(SECOND);
        for _ in 0..10 {
            let (index, began) = (usize::from(leader.0), story.world.cx.now);
            story.world.call(index, true);
            story.wait(150 * MS);
            assert!(story.world.keepers[index].served[0] >= began, "slow with {fault:?}");
        }
    }
}

/// See `no_opening_leaves_before_a_keeper_has_synced_what_it_lists` for why.
#[test]
fn an_opening_waits_for_a_standby_on_a_slow_link() {
    let mut story = busy();
    let [leader, standbys @ ..] = story.keepers().map(Node::Keeper);
    story.afflict(standbys, Delay(300 * MS));
    story.wait(3 * SECOND);
    // The acceptors get a slot that no keeper knows to be committed. Recovery would drop it unless
    // they also have the word that it is secured.
    while !story.world.cx.oracle.votes.has_secured_an_uncommitted_slot() {
        story.world.step();
    }
    let cut = Cut { until: story.world.cx.now + 100 * MS, holds: false };
    acceptors(1..=7).for_each(|from| story.world.cx.cut(from, leader, cut));
    let (index, ballot) = (usize::from(story.leader().0), story.highest_ballot());
    story.world.call(index, true);
    story.wait(100 * MS);
    story.world.kill(leader);
    story.world.start(leader);
    while story.world.keepers[index].ballot().is_none_or(|it| it.number <= ballot) {
        assert!(story.world.cx.now < cut.until + 5 * SECOND, "it does not campaign");
        story.wait(MS);
    }
    story.wait(300 * MS);
    assert!(story.statuses().all(|it| it.state != State::Leader));
    story.require_service("a restart");
}

/// A link that is capped both ways loses the standbys' heartbeats too, and with them their results.
#[test]
fn a_gap_in_the_standbys_heartbeats_does_not_end_their_test() {
    let mut story = busy();
    let ([leader, standbys @ ..], ballot) = (story.keepers(), story.highest_ballot());
    story.afflict([Node::Keeper(leader)], Delay(120 * MS));
    story.wait(600 * MS);
    let cut = Cut { until: story.world.cx.now + 1100 * MS, holds: true };
    for standby in standbys {
        story.world.cx.cut(Node::Keeper(standby), Node::Keeper(leader), cut);
    }
    story.wait(REPLACEMENT_MAX - 600 * MS);
    assert!(story.highest_ballot() > ballot);
}

/// An overloaded link can lose a connection's packets for seconds, in either direction.
#[test]
fn a_standby_that_passed_its_test_need_not_be_told_to_take_over() {
    let mut story = busy();
    let [leader, standbys @ ..] = story.keepers();
    story.afflict([Node::Keeper(leader)], Delay(250 * MS));
    let cut = Cut { until: story.world.cx.now + 4 * SECOND, holds: true };
    for standby in standbys {
        story.world.cx.cut(Node::Keeper(standby), Node::Keeper(leader), cut);
    }
    story.require_heir(&standbys, Delay(250 * MS));
    story.require_no_election(10 * SECOND, Delay(250 * MS));
}

/// The leader waits for its backup, calls for a test, and then falls silent for one standby alone.
#[test]
fn a_standby_that_stops_hearing_the_leader_in_a_test_does_not_take_over() {
    for after in (0..=1000).step_by(100) {
        let mut story = busy();
        let ([leader, standbys @ ..], ballot) = (story.keepers(), story.highest_ballot());
        let (leader, now) = (Node::Keeper(leader), story.world.cx.now);
        let unanswered = Cut { until: now + 3 * SECOND, holds: true };
        standbys.iter().for_each(|&id| story.world.cx.cut(Node::Keeper(id), leader, unanswered));
        story.wait(after * MS);
        story.world.cx.cut(leader, Node::Keeper(standbys[0]), unanswered);
        story.wait(2 * SECOND);
        assert_eq!(story.highest_ballot(), ballot, "silent after {after} ms");
    }
}

/// One lost packet after another holds up the heartbeats from the first instant.
#[test]
fn a_leader_whose_call_for_a_test_never_arrives_is_replaced() {
    let mut story = busy();
    let leader = story.leader();
    story.stall_heartbeats(REPLACEMENT_MAX - 500 * MS);
    assert!(story.world.leader().is_some_and(|id| id != leader));
}

/// K150. The heir is sent no old value, so it stays short of a few.
#[test]
fn the_lead_does_not_go_back_to_a_capped_keeper_for_its_values() {
    let mut story = busy();
    let [leader, heir, third] = story.keepers();
    story.crash_for_good(&[Node::Keeper(third)]);
    story.world.cx.scenario.workload.read_share = 0.0;
    for key in 100..140 {
        let put = Operation::Put { key, bytes: 8000 };
        story.world.keepers[usize::from(leader.0)].call(Some(put), &mut story.world.cx);
    }
    story.wait(SECOND);
    story.trim();
    story.refill_for_ever(heir);
    story.wait(5 * SECOND);
    story.afflict([Node::Keeper(leader)], CappedLink);
    story.require("an heir", |world| world.leader().is_some_and(|id| id != leader));
    story.require_no_election(10 * SECOND, CappedLink);
}

#[test]
fn stalled_heartbeats_on_equally_capped_links_unseat_nobody() {
    let mut story = busy();
    let ballot = story.highest_ballot();
    story.afflict(story.keepers().map(Node::Keeper), CappedLink);
    story.stall_heartbeats(REPLACEMENT_MAX);
    assert_eq!(story.highest_ballot(), ballot);
}

/// The first standby in line loses as many.
#[test]
fn a_leader_that_loses_packets_is_replaced_and_impaired() {
    let mut story = busy();
    let ([leader, _, healthy], ballot) = (story.keepers(), story.highest_ballot());
    let loses = |keeper, _| keeper != healthy;
    story.lose_a_tenth(REPLACEMENT_MAX - 500 * MS, loses);
    assert_eq!(story.world.leader(), Some(healthy));
    story.lose_a_tenth(15 * SECOND, loses);
    assert_eq!(story.highest_ballot(), ballot + 1);
    let status = story.world.keepers[usize::from(leader.0)].status(&story.world.cx);
    assert_eq!(status.unwrap().impairment, Some(Trouble::SlowLink));
}

#[test]
fn loss_that_is_not_the_leaders_own_unseats_nobody() {
    let mut story = busy();
    let (leader, ballot) = (story.leader(), story.highest_ballot());
    story.lose_a_tenth(10 * SECOND, |_, _| true);
    assert_eq!(story.highest_ballot(), ballot, "all lose as many");
    story.wait(10 * SECOND);
    story.lose_a_tenth(10 * SECOND, |keeper, to| to.0 == 7 || keeper == leader && to.0 >= 5);
    assert_eq!(story.highest_ballot(), ballot, "two liars drop them, beside one bad route");
    story.wait(10 * SECOND);
    story.lose_a_tenth(500 * MS, |keeper, _| keeper == leader);
    story.lose_a_tenth(5 * SECOND, |_, _| false);
    assert_eq!(story.highest_ballot(), ballot, "one burst");
    // Only the leader's is overloaded, and so only it loses any.
    story.afflict(story.keepers().map(Node::Keeper), CappedLink);
    story.lose_a_tenth(10 * SECOND, |keeper, _| keeper == leader);
    assert_eq!(story.highest_ballot(), ballot, "equal links");
}

/// Only the leader overloads its link, and loss leaves it an eighth of what that could carry.
#[test]
fn a_rate_that_loss_has_lowered_makes_no_equal_link_look_better() {
    let mut story = busy();
    let ([leader, standbys @ ..], ballot) = (story.keepers(), story.highest_ballot());
    story.afflict([Node::Keeper(leader)], CappedLink);
    let uplink = Uplink { per_byte: Duration::from_micros(2), ..Uplink::default() };
    story.world.cx.network.uplinks.extend(standbys.map(|id| (Node::Keeper(id), uplink)));
    story.lose_a_tenth(10 * SECOND, |keeper, _| keeper == leader);
    assert_eq!(story.highest_ballot(), ballot);
}

/// Until they are answered, they hold places that later writes need.
#[test]
fn writes_whose_outcomes_were_lost_with_a_link_are_soon_given_up() {
    let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    story.wait(2 * SECOND);
    let [leader, _, standby] = story.keepers();
    let cut = Cut { until: story.world.cx.now + SECOND, holds: false };
    story.world.cx.cut(Node::Keeper(leader), Node::Keeper(standby), cut);
    // Or else the log would answer it.
    story.world.cx.cut(Node::Keeper(standby), Node::Keeper(leader), cut);
    story.world.call(usize::from(standby.0), true);
    story.wait(SECOND);
    let waiting = |story: &Story| story.world.keepers[usize::from(standby.0)].clients_waiting();
    assert_eq!(waiting(&story), 1);
    let news = Input::KeeperReconnected(standby);
    story.world.keepers[usize::from(leader.0)].deliver(news, &mut story.world.cx);
    story.wait(story.true_time(standby, SECOND));
    assert_eq!(waiting(&story), 0);
}

/// The write arrives, and is applied. The log answers it unless its reply is too long for a receipt.
#[test]
fn writes_that_were_applied_while_their_outcomes_were_lost_do_not_wait_long() {
    for (bytes, waiting_for_the_leader) in [(1, 0), (100, 1)] {
        let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
        story.require_service("the first start");
        let [leader, _, standby] = story.keepers();
        let index = usize::from(standby.0);
        story.world.keepers[index]
            .call(Some(Operation::Put { key: 0, bytes }), &mut story.world.cx);
        story.wait(2 * SECOND);
        let cut = Cut { until: story.world.cx.now + SECOND, holds: false };
        story.world.cx.cut(Node::Keeper(leader), Node::Keeper(standby), cut);
        story.world.keepers[index]
            .call(Some(Operation::Delete { keys: 0..1 }), &mut story.world.cx);
        story.wait(SECOND);
        assert_eq!(story.world.keepers[index].clients_waiting(), waiting_for_the_leader);
        let news = Input::KeeperReconnected(standby);
        story.world.keepers[usize::from(leader.0)].deliver(news, &mut story.world.cx);
        story.wait(story.true_time(standby, SECOND));
        assert_eq!(story.world.keepers[index].clients_waiting(), 0);
    }
}

#[test]
fn a_link_is_congested_only_while_it_is_slower_than_it_has_been() {
    let mut story = busy();
    let [_, standby, _] = story.keepers();
    for (fault, expected) in [(Cured, 0), (Delay(200 * MS), 1), (Cured, 0)] {
        story.afflict([Node::Keeper(standby)], fault);
        story.wait(SECOND);
        assert_eq!(story.statuses().filter(|it| it.link_is_congested).count(), expected);
    }
}

#[test]
fn a_leader_that_is_cut_off_from_the_acceptors_alone_is_replaced() {
    let mut story = busy();
    let [leader, standbys @ ..] = story.keepers();
    let cut = Cut { until: NEVER, holds: true };
    acceptors(1..=7).for_each(|node| story.world.cx.cut(node, Node::Keeper(leader), cut));
    story.require_heir(&standbys, Cured);
}

#[test]
fn each_leader_in_turn_is_replaced_and_fit_again_once_cured() {
    for fault in [CappedLink, CappedDisk, Free { mib: 1000 }] {
        let mut story = busy();
        for _ in 0..4 {
            let [leader, standbys @ ..] = story.keepers();
            story.afflict([Node::Keeper(leader)], fault);
            story.require_heir(&standbys, fault);
            story.afflict([Node::Keeper(leader)], Cured);
            story.wait(6 * SECOND);
        }
    }
}

#[test]
fn a_keeper_that_gave_way_is_impaired_until_it_is_cured() {
    for (fault, trouble) in [(CappedLink, Trouble::SlowLink), (CappedDisk, Trouble::SlowDisk)] {
        let mut story = busy();
        let [leader, standbys @ ..] = story.keepers();
        let impairment = |world: &World| {
            world.keepers[usize::from(leader.0)].status(&world.cx).unwrap().impairment
        };
        story.afflict([Node::Keeper(leader)], fault);
        story.require_heir(&standbys, fault);
        for _ in 0..100 {
            story.wait(200 * MS);
            assert_eq!(impairment(&story.world), Some(trouble));
        }
        story.afflict([Node::Keeper(leader)], Cured);
        story.require("it to be sound", |world| impairment(world).is_none());
    }
}

#[test]
fn a_slow_keeper_is_the_last_to_be_elected_or_chosen() {
    for (fault, is_crash) in [Sync(300 * MS), Delay(150 * MS), Free { mib: 1000 }]
        .into_iter()
        .flat_map(|fault| [(fault, true), (fault, false)])
    {
        let mut story = busy();
        let [leader, slow, healthy] = story.keepers();
        story.afflict([Node::Keeper(slow)], fault);
        story.wait(3 * SECOND);
        let ballot = story.highest_ballot();
        if is_crash {
            story.world.kill(Node::Keeper(leader));
        } else {
            story.world.keepers[usize::from(leader.0)].deliver(Input::Retire, &mut story.world.cx);
        }
        story.require_heir(&[healthy], fault);
        assert_eq!(story.highest_ballot(), ballot + 1, "{fault:?}");
    }
}

#[test]
fn equal_keepers_keep_their_leader() {
    let faults = [Sync(NEVER), Sync(600 * MS), CappedDisk, Free { mib: 1000 }, CappedLink];
    for fault in faults.into_iter().chain([Delay(120 * MS), Loss, Jobs(Lane::Executor, SECOND)]) {
        let mut story = busy();
        story.afflict(story.keepers().map(Node::Keeper), fault);
        story.require_no_election(20 * SECOND, fault);
    }
}

/// One standby is normally sent only what has committed, so its disk would seem idle, and well.
/// Whether that shows depends on where the write falls between two heartbeats.
#[test]
fn a_first_write_to_equally_slow_disks_unseats_nobody() {
    for phase in (0..50).step_by(10) {
        let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
        story.require_service("the first start");
        story.wait(2 * SECOND + phase * MS);
        story.afflict(story.keepers().map(Node::Keeper), Sync(3 * SECOND));
        story.world.call(0, true);
        story.require_no_election(10 * SECOND, Sync(3 * SECOND));
    }
}

/// Behind a deep queue, one lost packet silences a connection for longer than an election timeout.
#[test]
fn gaps_in_equally_congested_links_unseat_nobody() {
    let mut story = busy();
    let (leader, ballot) = (Node::Keeper(story.leader()), story.highest_ballot());
    for step in 1..=10 {
        story.afflict(story.keepers().map(Node::Keeper), Delay(step * 100 * MS));
        story.wait(200 * MS);
    }
    for _ in 0..3 {
        story.wait(3 * SECOND);
        let cut = Cut { until: story.world.cx.now + 2 * SECOND, holds: true };
        story.world.nodes().into_iter().for_each(|to| story.world.cx.cut(leader, to, cut));
        story.wait(2 * SECOND);
    }
    assert_eq!(story.highest_ballot(), ballot);
}

/// Nothing reaches the acceptors while its shares are on their way, for about ten seconds.
#[test]
fn one_large_write_over_equal_slow_links_unseats_nobody() {
    let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    let ballot = story.highest_ballot();
    let uplink = Uplink { per_byte: Duration::from_nanos(100), ..Uplink::default() };
    story.world.cx.network.uplinks.extend(story.keepers().map(|id| (Node::Keeper(id), uplink)));
    let large = Operation::Put { key: 0, bytes: 24 << 20 };
    let leader = usize::from(story.leader().0);
    story.world.keepers[leader].call(Some(large), &mut story.world.cx);
    story.require_service("a large write");
    assert_eq!(story.highest_ballot(), ballot);
}

#[test]
fn a_standby_that_is_nearly_as_full_does_not_take_over() {
    let mut story = busy();
    let [leader, standbys @ ..] = story.keepers().map(Node::Keeper);
    story.afflict([leader], Free { mib: 1000 });
    story.afflict(standbys, Free { mib: 1050 });
    story.require_no_election(5 * SECOND, Cured);
}

#[test]
fn a_fault_that_follows_the_lead_moves_it_only_once() {
    for fault in [Sync(600 * MS), Delay(150 * MS)] {
        let mut story = busy();
        let ballot = story.highest_ballot();
        for _ in 0..300 {
            let Some(leader) = story.world.leader() else {
                story.wait(50 * MS);
                continue;
            };
            story.afflict((0..3).map(|id| Node::Keeper(KeeperId(id))), Cured);
            story.afflict([Node::Keeper(leader)], fault);
            story.wait(100 * MS);
        }
        assert_eq!(story.highest_ballot(), ballot + 1, "{fault:?}");
    }
}

#[test]
fn slow_acceptors_unseat_nobody() {
    for fault in [Sync(400 * MS), Sync(10 * SECOND), Delay(300 * MS), Loss] {
        let mut story = busy();
        story.afflict(acceptors(1..=7), fault);
        story.require_no_election(20 * SECOND, fault);
    }
}

/// Two acceptors answer the leader late and the standbys at once, as liars may. A third is far from
/// everyone, so the leader really is slower than a standby would seem to be.
#[test]
fn two_acceptors_that_favour_the_standbys_unseat_nobody() {
    let mut story = busy();
    let (leader, ballot) = (Node::Keeper(story.leader()), story.highest_ballot());
    story.afflict(acceptors(7..=7), Delay(300 * MS));
    for _ in 0..10 {
        let cut = Cut { until: story.world.cx.now + 900 * MS, holds: true };
        acceptors(3..=4).for_each(|liar| story.world.cx.cut(liar, leader, cut));
        story.wait(901 * MS);
    }
    assert_eq!(story.highest_ballot(), ballot);
}

/// One hides from the leader, and one votes while it claims to be full. So the farthest honest acceptor
/// is always behind the commit point, and only four seem to take writes.
#[test]
fn two_liars_do_not_make_a_leader_that_commits_seem_short_of_votes() {
    let mut story = busy();
    let leader = Node::Keeper(story.leader());
    story.afflict(acceptors(7..=7), Delay(80 * MS));
    story.part_until(leader, &Vec::from_iter(acceptors(3..=3)), NEVER);
    let host = &mut story.world.acceptors[3];
    host.corrupt(&Loot::default(), &mut story.world.cx);
    host.follow(Plot::always(&[Lie::LowOnSpace]));
    story.require_no_election(10 * SECOND, Cured);
}

#[test]
fn two_liars_neither_unseat_a_healthy_leader_nor_keep_a_slow_or_dead_one() {
    use Lie::{Delay, LowOnSpace, Occupied, Overclaim, Silence, Vacant};
    for lies in [&[Vacant, LowOnSpace, Delay][..], &[Occupied, Overclaim], &[Silence]] {
        let mut story = busy();
        for host in &mut story.world.acceptors[2..4] {
            host.corrupt(&Loot::default(), &mut story.world.cx);
            host.follow(Plot::always(lies));
        }
        story.require_no_election(5 * SECOND, Cured);
        assert!(story.statuses().all(|it| it.refusing.or(it.impairment).is_none()), "{lies:?}");
        let [leader, standbys @ ..] = story.keepers();
        story.afflict([Node::Keeper(leader)], CappedLink);
        story.require_heir(&standbys, CappedLink);
        let [leader, standbys @ ..] = story.keepers();
        story.world.kill(Node::Keeper(leader));
        story.require_heir(&standbys, Cured);
    }
}

#[test]
fn two_liars_do_not_stop_an_election_that_needs_a_slow_acceptor() {
    let mut story = busy();
    for host in &mut story.world.acceptors[2..4] {
        host.corrupt(&Loot::default(), &mut story.world.cx);
        host.follow(Plot::always(&[Lie::Occupied, Lie::Lost]));
    }
    story.afflict(acceptors(5..=5), Sync(5 * SECOND));
    story.elect_without([], 60 * SECOND, Sync(5 * SECOND));
}

#[test]
fn an_election_finishes_however_slow_a_needed_acceptor_is() {
    for time in [400 * MS, 2 * SECOND, 10 * SECOND] {
        for (fault, slow) in [(Sync(time), 3..=3), (Sync(time), 3..=7), (Delay(time), 3..=3)] {
            let mut story = busy();
            story.afflict(acceptors(slow), fault);
            story.wait(SECOND);
            let campaigns = story.elect_without(acceptors(1..=2), 4 * SECOND + 12 * time, fault);
            assert!(campaigns <= 2, "{campaigns} campaigns with {fault:?}");
        }
    }
}

#[test]
fn keepers_that_cannot_hear_each_other_back_off_for_as_long_as_it_takes() {
    for sync in [1, 3, 5, 8].map(|it| it * SECOND) {
        let mut story = busy();
        story.afflict(acceptors(3..=7), Sync(sync));
        let (keepers, cut) = (story.keepers(), Cut { until: NEVER, holds: false });
        for (from, to) in keepers.into_iter().flat_map(|from| keepers.map(|to| (from, to))) {
            story.world.cx.cut(Node::Keeper(from), Node::Keeper(to), cut);
        }
        story.elect_without(acceptors(1..=2), sync * 30, Sync(sync));
    }
}

#[test]
fn keepers_that_cannot_hear_each_other_back_off_until_an_election_fits() {
    let mut story = busy();
    story.afflict(acceptors(3..=7), Sync(2 * SECOND));
    let (keepers, cut) = (story.keepers(), Cut { until: NEVER, holds: false });
    for (from, to) in keepers.into_iter().flat_map(|from| keepers.map(|to| (from, to))) {
        story.world.cx.cut(Node::Keeper(from), Node::Keeper(to), cut);
    }
    story.elect_without(acceptors(1..=2), 60 * SECOND, Sync(2 * SECOND));
}

#[test]
fn status_names_the_cause_for_as_long_as_writes_are_refused() {
    let keepers = || Vec::from_iter((0..3).map(|id| Node::Keeper(KeeperId(id))));
    for (nodes, fault, cause) in [
        (keepers(), Sync(20 * SECOND), Trouble::SlowDisk),
        (keepers(), Free { mib: 1000 }, Trouble::LowOnSpace),
        (keepers(), CappedLink, Trouble::SlowLink),
        (acceptors(1..=7).collect(), Sync(4 * SECOND), Trouble::SlowAcceptors),
    ] {
        let mut story = busy();
        story.afflict(nodes.clone(), fault);
        story.wait(10 * SECOND);
        for _ in 0..20 {
            story.wait(100 * MS);
            let causes = Vec::from_iter(story.statuses().map(|it| it.refusing));
            assert_eq!(causes, [Some(cause); 3], "{fault:?}");
        }
        story.afflict(nodes, Cured);
        story.require("all to be well", |world| {
            world.keepers.iter().all(|host| host.status(&world.cx).unwrap().refusing.is_none())
        });
    }
}

#[test]
fn status_tells_of_a_burst_that_was_refused() {
    let mut story =
        calm(Tuning { queue_bytes: 2000, window_bytes: 2000, ..Tuning::default() }, |_| {});
    story.require_service("the first start");
    story.wait(5 * SECOND);
    // The keeper has memory for 30.
    (0..50).for_each(|_| story.world.call(0, true));
    story.wait(story.true_time(KeeperId(0), SECOND));
    assert_eq!(story.statuses().next().unwrap().refusing, Some(Trouble::Overload));
    story.wait(story.true_time(KeeperId(0), 3 * SECOND));
    assert!(story.statuses().all(|it| it.refusing.is_none()));
}

/// The first standby in line has the same fault, so only one keeper will do.
fn is_replaced(fault: Fault) {
    let mut story = busy();
    let [leader, slow, healthy] = story.keepers();
    story.afflict([leader, slow].map(Node::Keeper), fault);
    story.require_heir(&[healthy], fault);
    story.require_no_election(10 * SECOND, fault);
}

/// A cluster that has settled down, and is written about 50 KB a second.
pub(super) fn busy() -> Story {
    busy_with(|_| {})
}

pub(super) fn busy_with(adjust: impl FnOnce(&mut crate::scenario::Scenario)) -> Story {
    let mut story = calm(Tuning::default(), |scenario| {
        scenario.is_only_shard = true;
        scenario.latency = 10 * MS;
        scenario.workload.pause_max = 40 * MS;
        scenario.workload.value_bytes_max = 3000;
        adjust(scenario);
    });
    story.set_clocks_true();
    story.require_service("the first start");
    story.wait(2 * SECOND);
    story
}

pub(super) fn acceptors(numbers: std::ops::RangeInclusive<u8>) -> impl Iterator<Item = Node> {
    numbers.map(|number| Node::Acceptor(AcceptorId(number)))
}

impl Story {
    /// For scripts that judge times. Otherwise a clock may run at 0.7 or 1.4 times the true rate.
    pub(super) fn set_clocks_true(&mut self) {
        for node in self.world.nodes() {
            self.world.machine(node).0.clock.rate = 1000;
        }
    }

    /// How long it takes until `time` has passed by that keeper's clock.
    pub(super) fn true_time(&self, keeper: KeeperId, time: Duration) -> Duration {
        time * 1000 / self.world.keepers[usize::from(keeper.0)].machine.clock.rate
    }

    /// The leader, and then the standbys in their order.
    pub(super) fn keepers(&self) -> [KeeperId; 3] {
        let mut keepers = [0, 1, 2].map(KeeperId);
        keepers.sort_by_key(|&id| id != self.leader());
        keepers
    }

    pub(super) fn afflict(&mut self, nodes: impl IntoIterator<Item = Node>, fault: Fault) {
        let (mut disk, mut uplink, mut capacity) =
            (SlowDisk::default(), Uplink::default(), 1 << 40);
        match fault {
            Sync(time) => disk.per_sync = time,
            CappedDisk => disk.per_byte = Duration::from_micros(50),
            Jobs(lane, time) => disk.lane = Some((lane, time)),
            Free { mib } => capacity = mib << 20,
            CappedLink => uplink.per_byte = Duration::from_micros(16),
            Delay(time) => uplink.delay = time,
            Loss => uplink.loss = 0.3,
            Cured => {}
        }
        self.world.cx.oracle.history.may_lack_space |= matches!(fault, Free { .. });
        for node in nodes {
            let (machine, cx) = self.world.machine(node);
            machine.slow_disk = disk;
            machine.disk.set_capacity(capacity);
            cx.network.uplinks.insert(node, uplink);
        }
    }

    /// No standby hears the leader for `time`, and acceptors hear it only every 450 ms.
    fn stall_heartbeats(&mut self, time: Duration) {
        let ([leader, standbys @ ..], until) =
            (self.keepers().map(Node::Keeper), self.world.cx.now + time);
        standbys
            .into_iter()
            .for_each(|to| self.world.cx.cut(leader, to, Cut { until, holds: true }));
        while self.world.cx.now < until {
            let cut = Cut { until: self.world.cx.now + 450 * MS, holds: true };
            acceptors(1..=7).for_each(|to| self.world.cx.cut(leader, to, cut));
            self.wait((451 * MS).min(until - self.world.cx.now));
        }
    }

    /// TCP repairs each loss too soon for a ping to show it, so only its counts tell.
    fn lose_a_tenth(&mut self, time: Duration, loses: impl Fn(KeeperId, AcceptorId) -> bool) {
        let membership = self.statuses().next().unwrap().membership;
        for _ in 0..time.as_millis() / 250 {
            self.wait(250 * MS);
            for (keeper, host) in (0..).map(KeeperId).zip(&mut self.world.keepers) {
                for (position, member) in membership.positions() {
                    let resent = if loses(keeper, position) { 10 } else { 0 };
                    let segments = Input::Segments { to: member.id, sent: 100, resent };
                    host.deliver(segments, &mut self.world.cx);
                }
            }
        }
    }

    fn statuses(&self) -> impl Iterator<Item = Status> {
        self.world.keepers.iter().filter_map(|host| host.status(&self.world.cx))
    }

    pub(super) fn highest_ballot(&self) -> u64 {
        let ballots = self.world.keepers.iter().filter_map(|host| host.ballot());
        ballots.map(|it| it.number).chain(self.statuses().map(|it| it.ballot)).max().unwrap_or(0)
    }

    /// One of `heirs` must lead, and have saved a write that was sent to it after that.
    pub(super) fn require_heir(&mut self, heirs: &[KeeperId], fault: Fault) {
        let (began, mut led_at) = (self.world.cx.now, None);
        loop {
            assert!(self.world.cx.now - began < REPLACEMENT_MAX, "no heir in time with {fault:?}");
            self.wait(10 * MS);
            let Some(heir) = self.world.leader().filter(|id| heirs.contains(id)) else { continue };
            let index = usize::from(heir.0);
            if self.world.keepers[index].served[0] >= *led_at.get_or_insert(self.world.cx.now) {
                return println!("{fault:?}: replaced after {:?}", self.world.cx.now - began);
            }
            self.world.call(index, true);
        }
    }

    pub(super) fn require_no_election(&mut self, time: Duration, fault: Fault) {
        let ballot = self.highest_ballot();
        self.wait(time);
        assert_eq!(self.highest_ballot(), ballot, "an election with {fault:?}");
    }

    /// Restarts the leader. Returns how many campaigns it took until a write committed.
    fn elect_without(
        &mut self,
        dead: impl IntoIterator<Item = Node>,
        patience: Duration,
        fault: Fault,
    ) -> u64 {
        let (leader, ballot) = (Node::Keeper(self.leader()), self.highest_ballot());
        dead.into_iter().chain([leader]).for_each(|node| self.world.kill(node));
        self.world.start(leader);
        let (began, mut led_to) = (self.world.cx.now, None);
        loop {
            let campaigns = self.highest_ballot().saturating_sub(ballot);
            let committed =
                self.statuses().find(|it| it.state == State::Leader).map(|it| it.committed);
            if committed.is_some_and(|slot| slot > *led_to.get_or_insert(slot)) {
                println!("{fault:?}: {campaigns} campaigns in {:?}", self.world.cx.now - began);
                return campaigns;
            }
            let is_late = self.world.cx.now - began > patience;
            assert!(!is_late, "no leader after {campaigns} campaigns with {fault:?}");
            self.wait(50 * MS);
        }
    }
}
