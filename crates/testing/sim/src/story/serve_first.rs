//! Scripts of keepers that serve while they lack values. See `journal/serve-first.md`.

use std::time::Duration;

use config::Tuning;
use keeper::Lane;
use liar::{Lie, Plot};
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, acceptor, calm};
use super::value_scripts::value_files;
use crate::context::Node;
use crate::network::Uplink;
use crate::oracle::Operation;

const ARCHIVED: u8 = 120;
const LARGE_BYTES: usize = 200_000;
const KEEPERS: [KeeperId; 3] = [KeeperId(0), KeeperId(1), KeeperId(2)];

/// A read is of all records, so each standby needs every value that the leader must rebuild.
#[test]
fn with_both_sites_lost_every_keeper_serves_before_any_has_begun_its_refill() {
    let mut story = with_an_archive();
    story.trim();
    story.crash_for_good(&[1, 2].map(acceptor));
    story.replace_all_keepers();
    story.require_service("losing both sites");
    story.require_write(Operation::Delete { keys: 10..40 });
    assert!(KEEPERS.iter().all(|&id| story.has_not_counted(id)), "clients waited for the refill");
}

#[test]
fn a_leader_without_values_catches_up_an_acceptor_that_it_needs() {
    let tuning = Tuning { catch_up_bytes_per_second: 1000, ..tuning() };
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    // The refill takes minutes for each.
    (30..34).for_each(|key| story.require_write(Operation::Put { key, bytes: 300_000 }));
    story.world.kill(acceptor(3));
    (0..20).for_each(|key| story.put(key));
    story.wait(1000 * MS);
    story.crash_for_good(&[1, 2].map(acceptor));
    story.replace_all_keepers();
    story.world.start(acceptor(3));
    story.require_service("losing both sites beside an acceptor that lags");
    let status = story.world.keepers[usize::from(story.leader().0)].status(&story.world.cx);
    assert!(status.unwrap().lag.values >= 20, "the acceptor waited for the refill");
}

/// K15. The one value that it lacks is the last in the order of the refill.
#[test]
fn a_leader_without_values_first_fills_the_gap_of_an_acceptor_that_it_needs() {
    let mut story = with_large_values(tuning(), 60);
    story.world.kill(acceptor(3));
    story.put(ARCHIVED);
    story.trim();
    story.wait(1000 * MS);
    story.crash_for_good(&[1, 2].map(acceptor));
    story.replace_keepers_by_one_on_a_thin_link();
    story.world.start(acceptor(3));
    story.require_service_before_the_refill(60);
}

/// CO2.
#[test]
fn a_log_of_a_few_large_slots_is_served_before_its_values_are_back() {
    let mut story = with_large_values(Tuning::default(), 30);
    story.replace_keepers_by_one_on_a_thin_link();
    story.require_service_before_the_refill(30);
}

/// CO2. The shares of one large slot can fill the link for longer than a session lasts.
#[test]
fn no_committed_slot_comes_whole_to_an_empty_keeper() {
    let mut story = with_large_values(Tuning::default(), 3);
    let latest = story.world.cx.oracle.votes.latest_term();
    story.replace_keepers_by_one_on_a_thin_link();
    while story.world.cx.oracle.votes.latest_term() == latest {
        story.wait(Duration::from_nanos(1));
    }
    let carried = story.world.cx.network.downlinks[&Node::Keeper(KEEPERS[0])].carried_bytes;
    assert!(carried < LARGE_BYTES / 3, "recovery took {carried} bytes");
}

/// CO2.
#[test]
fn a_whole_keeper_that_is_far_behind_serves_before_the_values_that_it_missed_are_back() {
    let tuning = Tuning { window_bytes: 2 * LARGE_BYTES, ..Tuning::default() };
    let mut story = with_large_values(tuning, 1);
    let [absent, others @ ..] = KEEPERS.map(Node::Keeper);
    story.crash_for_good(&[absent]);
    story.require_service("losing a keeper");
    (0..60).for_each(|key| story.require_write(Operation::Put { key, bytes: LARGE_BYTES }));
    story.wait(1000 * MS);
    story.world.condemned.clear();
    story.crash_for_good(&others);
    story.start_on_a_thin_link(absent);
    story.require_service_before_the_refill(60);
}

/// By answering no later round, they make each request seem to be still on its way to them.
#[test]
fn liars_that_never_admit_to_a_request_hold_up_no_value_for_good() {
    for liars in [[1, 2], [3, 4], [6, 7]] {
        let mut story = with_an_archive();
        story.trim();
        let plot = Plot::always(&[Lie::StaleRound, Lie::IgnoreFragmentFetches]);
        liars.into_iter().for_each(|number| story.enlist(number, plot.clone()));
        story.replace_all_keepers();
        story.require_service("losing every keeper");
        story.converge();
    }
}

#[test]
fn a_value_that_does_not_come_delays_only_the_write_that_reads_it() {
    let (mut story, leader) = with_a_leader_that_is_sent_no_value();
    let (ballot, since) = (story.last_ballot(), story.world.cx.now);
    story.world.keepers[leader].call(Some(Operation::Delete { keys: 0..2 }), &mut story.world.cx);
    story.wait(500 * MS);
    assert!(story.world.keepers[leader].served[0] < since, "it has the values");
    story.put(50);
    assert!(story.world.keepers[leader].served[0] > since, "another write waited");
    story.wait(3000 * MS);
    assert_eq!((story.world.keepers[leader].clients_waiting(), story.last_ballot()), (0, ballot));
}

#[test]
fn requests_that_wait_for_values_go_on_once_those_have_died() {
    let (mut story, leader) = with_a_leader_that_is_sent_no_value();
    story.world.keepers[leader].longest_wait = Duration::ZERO;
    story.world.keepers[leader].call(Some(Operation::Delete { keys: 0..2 }), &mut story.world.cx);
    story.world.call(leader, false);
    story.wait(100 * MS);
    (0..12).for_each(|key| story.put(key));
    story.wait(3000 * MS);
    let waited = story.world.keepers[leader].longest_wait;
    assert!((100 * MS..1500 * MS).contains(&waited), "{waited:?}");
    assert_eq!(story.world.keepers[leader].clients_waiting(), 0);
}

/// No fragment gets through in time, and no refill has begun.
#[test]
fn a_leader_gets_the_value_that_a_read_needs_from_a_standby() {
    let mut story = with_an_archive();
    story.trim();
    let leader = story.leader();
    story.restart_without_first_values(leader, |story| story.slow_the_census(leader));
    story.world.acceptors.iter_mut().for_each(|it| it.machine.slow_disk.per_fetch = 60_000 * MS);
    story.world.condemned.clear();
    story.keepers_but(leader).into_iter().for_each(|node| story.world.start(node));
    story.require_service("losing a file of values");
    assert_eq!(story.leader(), leader);
    assert!(story.world.keepers[usize::from(leader.0)].snapshot().unwrap().live().is_none());
}

fn tuning() -> Tuning {
    let small = Tuning { separate_value_bytes: 1, segment_bytes: 2000, ..Tuning::default() };
    Tuning { window_slots: 16, history_bytes: Some(0), ..small }
}

fn with_an_archive() -> Story {
    let mut story = calm(tuning(), |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    (0..ARCHIVED).for_each(|key| story.put(key));
    story.wait(1000 * MS);
    story
}

fn with_large_values(tuning: Tuning, count: u8) -> Story {
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    story.require_service("the first start");
    (0..count).for_each(|key| story.require_write(Operation::Put { key, bytes: LARGE_BYTES }));
    story.wait(1000 * MS);
    story
}

/// It is the only keeper, and has lost the values of the first keys. Also returns its index.
fn with_a_leader_that_is_sent_no_value() -> (Story, usize) {
    let mut story = with_an_archive();
    story.trim();
    let leader = story.leader();
    story.restart_without_first_values(leader, |story| story.world.cx.network.starved.push(leader));
    (story, usize::from(leader.0))
}

impl Story {
    fn replace_all_keepers(&mut self) {
        KEEPERS.into_iter().for_each(|id| self.world.kill(Node::Keeper(id)));
        for id in KEEPERS {
            self.world.keepers[usize::from(id.0)].wipe();
            self.world.cx.oracle.votes.keeper_forgot();
            self.slow_the_census(id);
            self.world.start(Node::Keeper(id));
        }
    }

    fn replace_keepers_by_one_on_a_thin_link(&mut self) {
        let [fresh, lost @ ..] = KEEPERS.map(Node::Keeper);
        self.crash_for_good(&lost);
        self.world.kill(fresh);
        self.world.keepers[0].wipe();
        self.world.cx.oracle.votes.keeper_forgot();
        self.start_on_a_thin_link(fresh);
    }

    fn start_on_a_thin_link(&mut self, keeper: Node) {
        let link = Uplink { per_byte: Duration::from_nanos(300), ..Uplink::default() };
        self.world.cx.network.downlinks.insert(keeper, link);
        self.world.start(keeper);
    }

    /// That keeper must save a put before its link has carried two thirds of the `count` large values.
    fn require_service_before_the_refill(&mut self, count: usize) {
        self.require("a leader", |world| world.leader().is_some());
        self.require_write(Operation::Put { key: ARCHIVED + 1, bytes: 300 });
        let carried = self.world.cx.network.downlinks[&Node::Keeper(KEEPERS[0])].carried_bytes;
        let all = count * LARGE_BYTES;
        assert!(carried < all * 2 / 3, "clients waited for the refill: {carried} of {all} bytes");
    }

    /// The other keepers stay down, so it leads again.
    fn restart_without_first_values(&mut self, id: KeeperId, meanwhile: impl FnOnce(&mut Self)) {
        self.wait(1000 * MS);
        self.crash_for_good(&self.keepers_but(id));
        self.world.kill(Node::Keeper(id));
        let host = &mut self.world.keepers[usize::from(id.0)];
        value_files(&*host.machine.disk)[..2].iter().for_each(|it| host.lose_value_file(it));
        meanwhile(self);
        self.world.start(Node::Keeper(id));
        self.require("a leader", |world| world.leader().is_some());
        self.require_write(Operation::Put { key: ARCHIVED, bytes: 300 });
    }

    /// No refill begins before it is over, which takes about ten seconds.
    fn slow_the_census(&mut self, id: KeeperId) {
        self.world.cx.scenario.store.census_step_rows = 1;
        self.world.cx.scenario.store.unsaved_header_bytes = u64::MAX;
        self.world.machine(Node::Keeper(id)).0.slow_disk.lane = Some((Lane::Maintainer, 40 * MS));
    }

    fn has_not_counted(&self, id: KeeperId) -> bool {
        self.world.keepers[usize::from(id.0)].status(&self.world.cx).unwrap().lag.is_uncounted
    }

    fn require_write(&mut self, operation: Operation) {
        let (index, since) = (usize::from(self.leader().0), self.world.cx.now);
        self.world.keepers[index].call(Some(operation), &mut self.world.cx);
        self.require("a write", |world| world.keepers[index].served[0] >= since);
    }
}
