//! Scripts about values. See `journal/simulating-values.md` for the bugs among them.

use std::time::Duration;

use config::Tuning;
use dealing::Entry;
use keeper::Lane;
use keeper::messages::{Append, Message, Position};
use liar::{Lie, Loot, Plot};
use paxos::{AcceptorId, Slot};
use segments::Disk;
use store::Pass;

use super::scripts::{MS, acceptor, calm};
use super::{EVENTS_MAX, Story};
use crate::context::Node;
use crate::hosts::Machine;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;
use crate::scenario::{Scenario, Seating};

#[test]
fn rot_in_a_slot_that_loses_does_not_keep_a_store_from_being_whole() {
    let mut story = with_values(|_| {});
    story.put(0);
    let leader = story.leader();
    let (index, until) = (usize::from(leader.0), story.world.cx.now + 4000 * MS);
    story.isolate(Node::Keeper(leader), until);
    for key in 0..5 {
        story.world.keepers[index]
            .call(Some(Operation::Put { key, bytes: 300 }), &mut story.world.cx);
        story.wait(20 * MS);
    }
    story.wait(100 * MS);
    rot_the_last_frame(&story.world.keepers[index].machine);

    story.wait(6000 * MS);
    let since = story.world.cx.now;
    story.world.call(index, false);
    story.wait(1000 * MS);
    assert!(story.world.keepers[index].served[1] >= since);
}

/// A keeper keeps such an entry, and its value, until another commits in that slot.
#[test]
fn an_entry_that_lost_is_displaced_although_no_client_writes() {
    let mut story = with_values(|_| {});
    story.wait(1000 * MS);
    let (leader, slot) = (story.leader(), story.world.cx.oracle.votes.end());
    story.isolate(Node::Keeper(leader), story.world.cx.now + 4000 * MS);
    story.put(0);
    story.wait(6000 * MS);
    assert_ne!(story.leader(), leader);
    assert!(story.world.keepers[usize::from(leader.0)].snapshot().unwrap().applied() > slot);
}

#[test]
fn an_acceptor_that_discards_or_forges_fragments_is_named() {
    use Lie::*;
    for lie in [WithholdFragments, DiscardFragments, ForgedFragments, IgnoreFragmentFetches] {
        let mut story = with_values(|scenario| scenario.workload.pause_max = 200 * MS);
        story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
        story.world.acceptors[2].follow(Plot::always(&[lie]));
        story.require_liars_named();
    }
}

/// It has every share and every recent fragment, and admits no loss.
#[test]
fn an_acceptor_that_discards_only_old_fragments_is_named() {
    let mut story = with_values(|_| {});
    story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
    story.world.acceptors[2].follow(Plot::always(&[Lie::DiscardFragments]));
    (0..8).for_each(|key| story.put(key));
    story.world.acceptors[2].follow(Plot::always(&[Lie::HideDamage]));
    (8..16).for_each(|key| story.put(key));
    story.trim();
    story.require_liars_named();
}

/// Seed 54547 with liars. Nobody is challenged for values in its gap.
#[test]
fn a_gap_that_was_once_claimed_to_be_endless_does_not_excuse_an_acceptor() {
    let mut story = with_values(|scenario| scenario.tuning.history_bytes = Some(0));
    story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
    story.world.acceptors[2].follow(Plot::always(&[Lie::FalseGap]));
    (0..20).for_each(|_| story.put(0));
    story.world.acceptors[2].follow(Plot::always(&[Lie::WithholdFragments]));
    (0..2).for_each(|key| story.put(key));
    story.trim();
    story.require_liars_named();
}

/// Seed 62560 with liars. Few challenges for a random value would meet one that it lacks.
#[test]
fn an_acceptor_that_discards_only_new_fragments_is_named_beside_an_archive() {
    let mut story = with_values(|scenario| scenario.tuning.history_bytes = Some(0));
    (2..120).for_each(|key| story.put(key));
    story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
    story.world.acceptors[2].follow(Plot::always(&[Lie::DiscardFragments]));
    for _ in 0..30 {
        story.put(0);
        story.wait(500 * MS);
    }
    let leader = &story.world.keepers[usize::from(story.leader().0)];
    assert_eq!(leader.status(&story.world.cx).unwrap().liars.len(), 1);
}

/// Each value is released before the acceptor's disk gets round to reading it.
#[test]
fn values_that_die_during_a_challenge_are_not_held_against_anyone() {
    let mut story = with_values(|scenario| {
        scenario.workload.pause_max = 10 * MS;
        scenario.tuning.history_bytes = Some(0);
    });
    story.world.acceptors[2].machine.slow_disk.per_fetch = 600 * MS;
    story.wait(20_000 * MS);
}

#[test]
fn a_lost_file_is_replaced_although_a_release_was_lost_and_nothing_dies() {
    let mut story = with_values(|_| {});
    (0..30).for_each(|key| story.put(key));
    story.trim();
    story.world.kill(acceptor(3));
    let disk = story.world.acceptors[2].machine.disk.clone();
    story.world.acceptors[2].lose(&value_files(&*disk)[0]);
    story.world.cx.oracle.accusations.has_damage(AcceptorId(3));
    story.world.cx.network.drops_releases = true;
    story.world.start(acceptor(3));
    story.wait(2000 * MS);
    assert!(!story.world.acceptors[2].is_whole(&story.world.cx));
    story.world.cx.network.drops_releases = false;
    story.converge();
}

#[test]
fn files_in_which_one_value_lives_on_are_compacted() {
    let mut story = with_values(|scenario| {
        (scenario.store.log_bytes_floor, scenario.tuning.history_bytes) = (0, Some(0));
    });
    for cold in 1..40 {
        story.put(cold);
        (0..12).for_each(|_| story.put(0));
    }
    story.require_compaction();
}

#[test]
fn a_release_that_waits_while_an_acceptor_retires_finds_no_damage() {
    let mut story = with_values(|scenario| {
        (scenario.seating, scenario.tuning.history_bytes) = (Seating::Moving, Some(0));
    });
    (0..4).for_each(|key| story.put(key));
    story.world.acceptors[2].machine.disk_stalled_until = story.world.cx.now + 3000 * MS;
    (0..12).for_each(|_| story.put(0));
    story.trim();
    story.world.replace(acceptor(3), acceptor(10));
    story.settle();
    story.wait(4000 * MS);
    assert!(story.world.acceptors[2].is_whole(&story.world.cx));
}

#[test]
fn a_rotten_fragment_is_repaired_without_waiting_for_a_release() {
    let mut story = with_values(|_| {});
    story.put(0);
    story.world.cx.network.drops_releases = true;
    story.world.acceptors[2].note_rotten_frame();
    rot_the_last_frame(&story.world.acceptors[2].machine);
    assert!(!story.world.acceptors[2].is_whole(&story.world.cx));
    story.converge();
}

/// No acceptor has heard that the batch which set the leader's trim point is committed.
#[test]
fn a_leader_that_needs_the_votes_of_acceptors_with_gaps_can_fill_them() {
    let mut story = with_values(|_| {});
    let (leader, [standby, other]) = (Node::Keeper(story.leader()), story.standbys());
    let end = story.world.cx.oracle.votes.end();
    story.crash_for_good(&[standby, other, acceptor(6), acceptor(7)]);
    story.wait(2000 * MS);
    (0..8).for_each(|key| story.put(key));
    story.world.ask_for_a_pass(Pass::Headers);
    while story.world.cx.oracle.trim() <= end + 2 {
        story.wait(Duration::from_nanos(1));
    }
    story.isolate(leader, Duration::MAX);

    let Node::Keeper(id) = standby else { unreachable!() };
    story.world.keepers[usize::from(id.0)].empty_at(story.world.cx.oracle.trim(), &story.world.cx);
    story.world.condemned.clear();
    story.crash_for_good(&[leader, other, acceptor(1), acceptor(2)]);
    [standby, acceptor(6), acceptor(7)].into_iter().for_each(|node| story.world.start(node));
    story.require_service("starting over at a trim point that no acceptor knows");
}

/// It has the log up to the trim point, and has yet to apply the pass that dealt the values afresh.
#[test]
fn a_leader_whose_store_is_behind_sends_a_newcomer_no_old_value() {
    let mut story = with_values(|scenario| {
        (scenario.seating, scenario.store.redeal_pace) =
            (Seating::Moving, config::Pace::fixed(5000));
        scenario.store.gc_job_bytes = 200;
    });
    (0..16).for_each(|key| story.put(key));
    story.world.replace(acceptor(3), acceptor(10));
    story.settle();
    let (leader, [standby, other]) = (Node::Keeper(story.leader()), story.standbys());
    story.world.ask_for_a_pass(Pass::Values);
    story.wait(550 * MS);
    story.crash_for_good(&[standby, other, acceptor(11)]);
    story.require("the former holder to count no more", |world| {
        world.cx.oracle.memberships.latest().clean_since > 0
    });
    story.world.replace(acceptor(4), acceptor(11));
    story.require("a learner", |world| {
        world.repeat_the_proposal();
        world.cx.oracle.memberships.latest().incoming.is_some()
    });

    story.world.condemned.clear();
    story.crash_for_good(&[leader, other]);
    story.world.machine(standby).0.slow_disk.lane = Some((Lane::Applier, 1000 * MS));
    [standby, acceptor(11)].into_iter().for_each(|node| story.world.start(node));
    story.require("the newcomer to catch up", |world| world.acceptors[10].votes_to().is_some());
}

#[test]
fn clients_that_call_during_a_slow_pass_are_not_taken_for_spinning() {
    wait_for_a_slow_pass_with_few_events_left(60_000 * MS);
}

#[test]
#[should_panic = "the cluster is spinning"]
fn the_same_events_count_in_a_wait_that_is_not_paced() {
    wait_for_a_slow_pass_with_few_events_left(Duration::ZERO);
}

#[test]
#[should_panic = "the cluster is spinning"]
fn a_paced_wait_excuses_no_event_while_no_client_calls() {
    let mut story = with_values(|_| {});
    story.events = EVENTS_MAX - 10_000;
    story.require_paced("nothing", 600_000 * MS, |_| false);
}

fn wait_for_a_slow_pass_with_few_events_left(pacing: Duration) {
    let mut story = with_values(|scenario| {
        (scenario.store.redeal_pace, scenario.store.gc_job_bytes) =
            (config::Pace::fixed(5000), 200);
        (scenario.store.log_bytes_floor, scenario.workload.pause_max) = (1 << 30, 14 * MS);
    });
    story.wait(500 * MS);
    let end = story.world.cx.oracle.votes.end();
    story.world.ask_for_a_pass(Pass::Values);
    story.events = EVENTS_MAX - 40_000;
    story.require_paced("the pass", pacing, |world| {
        world.keepers.iter().filter_map(|host| host.usage()).any(|it| it.dealt_from >= end)
    });
}

/// The oracle looks for every value of a store that opens as whole.
#[test]
fn a_keeper_that_has_just_dropped_values_still_knows_that_they_died() {
    let mut story = with_values(|scenario| scenario.tuning.history_bytes = Some(0));
    (0..8).for_each(|key| story.put(key));
    story.wait(2000 * MS);
    // The mark moves now, and is not due again for a while.
    story.put(8);
    let ([backup, _], leader) = (story.standbys(), usize::from(story.leader().0));
    let disk = story.world.machine(backup).0.disk.clone();
    let oldest = value_files(&*disk).remove(0);
    // So the backup writes each entry before it commits, and its log does not say that it did.
    story.world.acceptors.iter_mut().for_each(|it| it.machine.slow_disk.per_sync = 60 * MS);
    story.world.keepers[leader].call(Some(Operation::Delete { keys: 0..8 }), &mut story.world.cx);
    while disk.open(&oldest).is_ok() {
        story.wait(Duration::from_nanos(1));
    }
    story.world.cut_power(backup, story.world.cx.now);
    story.require_service("a crash just after a compaction");
}

/// The acceptors are slow, and have not heard that the slot is committed.
#[test]
fn a_copy_that_lacks_a_value_is_not_proposed_again() {
    let mut story = with_values(|_| {});
    let (old, [heir, other]) = (story.leader(), story.standbys());
    story.crash_for_good(&[heir, other, acceptor(6), acceptor(7)]);
    story.wait(2000 * MS);
    let (index, end) = (usize::from(old.0), story.world.cx.oracle.votes.end());
    story.world.keepers[index]
        .call(Some(Operation::Put { key: 0, bytes: 300 }), &mut story.world.cx);
    while story.world.cx.oracle.votes.end() == end {
        story.wait(Duration::from_nanos(1));
    }
    let for_good = Cut { until: Duration::MAX, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(Node::Keeper(old), acceptor(id), for_good));
    story.wait(1000 * MS);
    story.world.kill(Node::Keeper(old));
    let newest = value_files(&*story.world.keepers[index].machine.disk).pop().unwrap();
    story.world.keepers[index].lose_value_file(&newest);
    story.wait(500 * MS);

    story.world.condemned.clear();
    story.crash_for_good(&[other, acceptor(1), acceptor(2)]);
    story.world.acceptors.iter_mut().for_each(|it| it.machine.slow_disk.per_fetch = 600 * MS);
    [Node::Keeper(old), heir, acceptor(6), acceptor(7)]
        .into_iter()
        .for_each(|it| story.world.start(it));
    story.require_service("being sent a copy without its value");
}

/// A candidate may be sent such a copy, of a slot that its sender knows to be committed. If it lay
/// in the log, it would be kept in place of the whole entry that a later recovery rebuilds.
#[test]
fn a_copy_that_lacks_a_value_does_not_join_the_log_uncommitted() {
    let mut story = with_values(|_| {});
    story.wait(1000 * MS);
    let (leader, [node @ Node::Keeper(standby), _]) = (story.leader(), story.standbys()) else {
        unreachable!()
    };
    story.isolate(node, Duration::MAX);
    let slot = story.world.cx.oracle.votes.end();
    story.put(0);
    story.wait(1000 * MS);
    let source = &story.world.keepers[usize::from(leader.0)];
    let ballot = source.ballot().unwrap();
    let header = source.snapshot().unwrap().headers(slot, 0).unwrap().remove(0);
    let header = Entry { values: Default::default(), ..header };
    assert!(!store::has_all_values(&header));
    let committed = Position { end: slot, last: Some(header.tag.previous) };
    let append = Append {
        ballot,
        sent_at: None,
        committed,
        first: slot,
        entries: vec![header],
        handles: Vec::new(),
    };
    story.world.keepers[usize::from(standby.0)].hear(
        leader,
        Message::Append(append),
        &mut story.world.cx,
    );
    story.wait(100 * MS);
    let status = story.world.keepers[usize::from(standby.0)].status(&story.world.cx).unwrap();
    assert_eq!((status.committed, status.in_flight), (slot, 0));
}

/// An opening lists every term that has a slot in the log, and must fit in a promise.
#[test]
fn a_log_of_too_many_terms_is_trimmed_however_short_it_is() {
    let mut story = with_values(|scenario| scenario.store.terms_max = 8);
    story.put(0);
    for _ in 0..20 {
        let leader = Node::Keeper(story.leader());
        story.world.kill(leader);
        story.world.start(leader);
        story.require_service("losing the leader");
        story.wait(500 * MS);
        let recovered = &story.world.acceptors[0].opening().unwrap().unverified().recovered;
        assert!(recovered.terms_from(Slot(0)) <= 10, "{recovered:?}");
    }
}

/// With more than one answer's worth of fragments on each acceptor.
#[test]
fn the_oracle_reads_every_fragment_of_a_large_store() {
    let mut story = with_values(|scenario| scenario.sharing = paxos::Sharing::Shamir);
    for key in 0..10 {
        let put = Operation::Put { key, bytes: 500_000 };
        let index = usize::from(story.leader().0);
        story.world.keepers[index].call(Some(put), &mut story.world.cx);
        story.wait(200 * MS);
    }
    story.converge();
}

/// Its link carries 1 MB/s or a quarter of that. At the second, it falls a feed's whole window behind.
#[test]
fn a_standby_on_a_link_far_slower_than_the_load_does_not_start_over() {
    [1, 4].map(Duration::from_micros).into_iter().for_each(outrun_a_standbys_link);
}

fn outrun_a_standbys_link(per_byte: Duration) {
    let mut story = with_values(|scenario| {
        (scenario.store.log_bytes_floor, scenario.tuning.history_bytes) = (2_000_000, Some(0));
        scenario.workload.pause_max = 10 * MS;
        // With more jitter, one short feed would overtake another, as on no real connection.
        scenario.latency = Duration::from_micros(1);
    });
    story.wait(2000 * MS);
    story.world.cx.scenario.workload.value_bytes_max = 140_000;
    story.require("a trim", |world| world.cx.oracle.trim() > Slot(0));

    let [_, standby] = story.standbys();
    let life = story.world.machine(standby).0.life;
    let link = Uplink { per_byte, ..Uplink::default() };
    story.world.cx.network.downlinks.insert(standby, link);
    story.wait(5000 * MS);
    let halfway = story.world.cx.oracle.votes.end();
    story.wait(5000 * MS);
    assert!(story.world.cx.oracle.trim() > halfway, "the whole log should have turned over");
    assert_eq!(story.world.machine(standby).0.life, life, "it started over");

    story.world.cx.scenario.workload.value_bytes_max = 500;
    story.converge();
}

#[test]
fn a_standby_that_is_away_for_a_moment_does_not_start_over_for_a_pass() {
    let mut story = with_values(|_| {});
    story.wait(3000 * MS);
    let [_, standby] = story.standbys();
    let life = story.world.machine(standby).0.life;
    story.isolate(standby, story.world.cx.now + 600 * MS);
    story.put(0);
    story.trim();
    story.wait(3000 * MS);
    assert_eq!(story.world.machine(standby).0.life, life, "it started over");
}

/// K184. It stays with its relay, and so learns of the loss only a second after the last feed.
#[test]
fn a_pass_waits_until_a_standby_has_found_out_that_its_feed_was_lost() {
    // How long the pass waits depends on when the leader last noted its commit point.
    for phase in (0..2100).step_by(300) {
        let mut story = with_values(|_| {});
        story.set_clocks_true();
        story.wait((3000 + phase) * MS);
        let (leader, [_, standby]) = (Node::Keeper(story.leader()), story.standbys());
        let (life, now) = (story.world.machine(standby).0.life, story.world.cx.now);
        story.isolate(standby, now + 600 * MS);
        story.part_until(standby, &[leader], now + 700 * MS);
        (0..9).for_each(|key| story.put(key));
        story.trim();
        story.wait(3000 * MS);
        assert_eq!(story.world.machine(standby).0.life, life, "it started over, at {phase}");
    }
}

/// Every record is a value, files are small, and nothing is trimmed unless the script says so.
pub(super) fn with_values(adjust: impl FnOnce(&mut Scenario)) -> Story {
    let tuning = Tuning { separate_value_bytes: 1, segment_bytes: 2000, ..Tuning::default() };
    let mut story = calm(tuning, adjust);
    story.require_service("the first start");
    story
}

pub(super) fn value_files(disk: &dyn Disk) -> Vec<String> {
    let names = disk.list().unwrap().into_iter().map(|(name, _)| name);
    names.filter(|name| values::is_value_file(name)).collect()
}

fn rot_the_last_frame(machine: &Machine) {
    let name = value_files(&*machine.disk).pop().unwrap();
    machine.disk.edit(&name, |bytes| {
        // The file may end in room that is reserved for later frames.
        let at = bytes.iter().rposition(|&byte| byte != 0).unwrap() - 90;
        bytes[at] ^= 1;
    });
}

impl Story {
    pub(super) fn put(&mut self, key: u8) {
        let index = usize::from(self.leader().0);
        self.world.keepers[index]
            .call(Some(Operation::Put { key, bytes: 300 }), &mut self.world.cx);
        self.wait(50 * MS);
    }

    /// Has the trim point pass all that is committed.
    pub(super) fn trim(&mut self) {
        let (end, index) = (self.world.cx.oracle.votes.end(), usize::from(self.leader().0));
        self.world.ask_for_a_pass(Pass::Headers);
        self.require("a trim", |world| world.keepers[index].status(&world.cx).unwrap().trim >= end);
    }

    pub(super) fn isolate(&mut self, node: Node, until: Duration) {
        for other in self.world.nodes() {
            self.world.cx.cut(node, other, Cut { until, holds: false });
            self.world.cx.cut(other, node, Cut { until, holds: false });
        }
    }
}
