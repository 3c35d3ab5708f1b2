//! Scripts of nodes that catch up over slow links. Nothing may cross a link twice only because it
//! took long the first time, and a keeper starts over only once.

use std::time::Duration;

use config::Tuning;
use paxos::{AcceptorId, KeeperId};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use super::value_scripts::value_files;
use crate::context::Node;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;

const ARCHIVED: u8 = 60;

/// With no answer yet to go by, it cannot tell a slow link from a hung disk, and asks each keeper.
#[test]
fn a_standby_is_sent_each_value_once_by_each_keeper_at_most() {
    for keepers in [2, 3] {
        let copies = count_copies(keepers, thin(4000), |story| {
            story.trim();
            let standby = story.standby(1);
            story.world.kill(standby);
            story.wipe_keeper(standby);
            standby
        });
        assert!(copies < keepers as f64 - 0.5, "each byte crossed {copies} times");
    }
}

#[test]
fn a_standby_is_fed_a_large_entry_once() {
    require_no_copies(2, thin(10_000), |story| {
        let standby = story.standby(1);
        story.world.kill(standby);
        story.put_large();
        standby
    });
}

#[test]
fn a_leader_is_sent_each_copy_once() {
    require_no_copies(2, thin(20_000), |story| {
        let (leader, standby) = (Node::Keeper(story.leader()), story.standby(1));
        story.world.kill(standby);
        (0..2 * ARCHIVED).for_each(|key| story.put(key));
        // The keeper that is ahead cannot lead, and the acceptors' shares take long.
        let cut = Cut { until: story.world.cx.now + 60_000 * MS, holds: false };
        for id in 1..=7 {
            story.world.cx.cut(leader, acceptor(id), cut);
            story.world.acceptors[usize::from(id) - 1].machine.slow_disk.per_fetch = 60_000 * MS;
        }
        story.world.kill(leader);
        story.world.start(leader);
        standby
    });
}

/// K187. The leader has lost the acceptors, but feeds the standby until that campaigns.
#[test]
#[should_panic(expected = "the feed crossed the link in vain")]
fn a_feed_that_is_on_its_way_to_a_candidate_is_not_fetched_again() {
    let [unfed, fed] = [false, true].map(|is_fed| {
        let mut story = with_an_archive(2);
        let (leader, standby) = (story.leader(), story.standby(1));
        story.world.kill(standby);
        (0..2 * ARCHIVED).for_each(|key| story.put(key));
        let acceptors = Vec::from_iter((1..=7).map(acceptor));
        story.part_until(Node::Keeper(leader), &acceptors, Duration::from_hours(1));
        story
            .world
            .acceptors
            .iter_mut()
            .for_each(|it| it.machine.slow_disk.per_fetch = 60_000 * MS);
        if !is_fed {
            story.require("no leader", |world| world.leader().is_none());
        }
        story.world.cx.network.downlinks.insert(standby, thin(10_000));
        story.world.start(standby);
        story.require_service("catching up");
        story.world.cx.network.downlinks[&standby].carried_bytes as f64
    });
    assert!(fed < 1.5 * unfed, "the feed crossed the link in vain: {fed} bytes, not {unfed}");
}

/// It counts only until the refill is over, since challenges then fetch fragments too.
/// On so late a link an acceptor's session can end, and a fourth is then asked in its place.
#[test]
fn a_leader_is_sent_each_fragment_once() {
    let [fast, slow] = [Uplink::default(), late(1300 * MS)].map(|link| {
        let mut story = with_an_archive(1);
        story.trim();
        let keeper = Node::Keeper(story.leader());
        story.world.kill(keeper);
        story.wipe_keeper(keeper);
        story.world.cx.network.downlinks.insert(keeper, link);
        story.world.start(keeper);
        story.require("every value", |world| {
            let status = world.keepers[0].status(&world.cx);
            status.is_some_and(|it| {
                it.state == keeper::State::Leader && !it.lag.is_uncounted && it.lag.values == 0
            })
        });
        let carried_bytes = story.world.cx.network.downlinks[&keeper].carried_bytes;
        let pages = &story.world.cx.network.fragment_pages;
        assert!(pages.len() <= 4 && pages.values().all(|it| it.len() == 1), "{pages:?}");
        let spare_bytes: usize = pages.values().skip(3).flatten().sum();
        story.require_service("catching up");
        (carried_bytes - spare_bytes) as f64
    });
    assert!(slow < 1.5 * fast, "each byte crossed {} times", slow / fast);
}

/// All keepers are lost just as a write is acknowledged, so no acceptor knows it to be committed.
#[test]
fn a_new_keeper_gets_committed_values_from_three_acceptors_and_the_last_with_their_shares() {
    const VALUE_BYTES: usize = 20_000;
    let mut story = calm(Tuning { window_slots: 16, ..Tuning::default() }, |it| it.keepers = 2);
    story.require_service("the first start");
    let (leader, standby) = (story.leader(), story.standby(1));
    let index = usize::from(leader.0);
    for key in 0..ARCHIVED {
        let (since, put) = (story.world.cx.now, Operation::Put { key, bytes: VALUE_BYTES });
        story.world.keepers[index].call(Some(put), &mut story.world.cx);
        let slot = story.world.cx.oracle.votes.end();
        while story.world.keepers[index].served[0] < since {
            story.world.step();
            let voters = story.world.acceptors.iter().filter(|it| it.votes_to() > Some(slot));
            if key == ARCHIVED - 1 && voters.count() >= 5 {
                let cut = Cut { until: Duration::from_hours(1), holds: false };
                (1..=7).for_each(|id| story.world.cx.cut(Node::Keeper(leader), acceptor(id), cut));
            }
        }
    }
    let keepers = [Node::Keeper(leader), standby];
    story.crash_for_good(&keepers);
    keepers.into_iter().for_each(|node| story.wipe_keeper(node));
    story.world.condemned.pop();
    story.world.cx.network.downlinks.insert(standby, Uplink::default());
    story.world.start(standby);
    let began = story.world.cx.now;
    // A read would fetch its values a second time, beside the refill.
    story.require("a leader with every value", |world| {
        let mut statuses = world.keepers.iter().filter_map(|host| host.status(&world.cx));
        statuses.any(|it| {
            it.state == keeper::State::Leader && !it.lag.is_uncounted && it.lag.values == 0
        })
    });
    let carried_bytes = story.world.cx.network.downlinks[&standby].carried_bytes;
    story.require_service("losing every keeper");
    // A term that lacked the last slot's fragments would be stuck until it was given up.
    assert!(story.world.cx.now - began < 5000 * MS, "it took {:?}", story.world.cx.now - began);
    let copies = carried_bytes as f64 / (VALUE_BYTES * usize::from(ARCHIVED)) as f64;
    assert!((1.0..1.7).contains(&copies), "each byte crossed {copies} times");
}

/// An acceptor that late keeps its session only if the quorum needs it.
#[test]
fn an_acceptor_is_sent_each_fragment_once() {
    require_no_copies(1, late(4000 * MS), |story| {
        story.trim();
        story.crash_for_good(&[6, 7].map(acceptor));
        story.world.kill(acceptor(3));
        story.world.acceptors[2].wipe();
        acceptor(3)
    });
}

#[test]
fn an_acceptor_is_sent_each_repair_once() {
    require_no_copies(1, late(1300 * MS), |story| {
        story.trim();
        story.crash_for_good(&[6, 7].map(acceptor));
        story.world.kill(acceptor(3));
        let disk = story.world.acceptors[2].machine.disk.clone();
        value_files(&*disk).iter().for_each(|name| story.world.acceptors[2].lose(name));
        story.world.cx.oracle.accusations.has_damage(AcceptorId(3));
        story.world.acceptors[2].machine.slow_disk.per_sync = 200 * MS;
        acceptor(3)
    });
}

/// The leader has retained the log for it, and the relay has not.
#[test]
fn a_standby_that_hears_of_its_relay_late_starts_over_only_once() {
    let (mut story, standby) = outrun(3);
    let cut = Cut { until: story.world.cx.now + 300 * MS, holds: false };
    story.world.cx.cut(story.standby(2), standby, cut);
    story.world.cx.network.feed_lag = 400 * MS;
    story.require_one_start_over(standby, |story| story.wait(4000 * MS));
}

/// The first entries are lost, and it finds that out long after it was told where to start.
#[test]
fn the_log_is_retained_for_as_long_as_a_slow_standby_needs_it() {
    let (mut story, standby) = outrun(2);
    story.world.cx.network.feed_lag = 4000 * MS;
    story.require_one_start_over(standby, |story| {
        story.wait(7900 * MS);
        let cut = Cut { until: story.world.cx.now + 600 * MS, holds: false };
        story.world.cx.cut(Node::Keeper(story.leader()), standby, cut);
        story.world.cx.network.feed_lag = Duration::ZERO;
        story.wait(6000 * MS);
    });
}

#[test]
fn a_standby_that_started_over_gets_past_a_feeder_that_falls_mute() {
    let (mut story, standby) = outrun(3);
    story.world.cx.network.feed_lag = 400 * MS;
    story.world.start(standby);
    story.wait(300 * MS);
    let cut = Cut { until: Duration::from_hours(1), holds: false };
    story.world.cx.cut(standby, story.standby(2), cut);
    story.world.cx.network.feed_lag = Duration::ZERO;
    story.world.cx.scenario.workload.pause_max = 100 * MS;
    story.require_service("its feeder stopped hearing it");
}

fn thin(bytes_per_second: u32) -> Uplink {
    Uplink { per_byte: 1000 * MS / bytes_per_second, ..Uplink::default() }
}

/// As behind a long queue of other messages.
fn late(delay: Duration) -> Uplink {
    Uplink { delay, ..Uplink::default() }
}

fn require_no_copies(keepers: usize, slow: Uplink, prepare: fn(&mut Story) -> Node) {
    let copies = count_copies(keepers, slow, prepare);
    assert!(copies < 1.5, "each byte crossed {copies} times");
}

/// `prepare` returns a node that is down and lacks something. It is started on a fast link, and in
/// another run on a slow one. Returns how many times as much that carried.
fn count_copies(keepers: usize, slow: Uplink, prepare: fn(&mut Story) -> Node) -> f64 {
    let [fast, slow] = [Uplink::default(), slow].map(|link| {
        let mut story = with_an_archive(keepers);
        let node = prepare(&mut story);
        story.world.cx.network.downlinks.insert(node, link);
        story.world.start(node);
        if story.world.leader().is_some() {
            story.wait(60_000 * MS);
            story.world.cx.network.downlinks.entry(node).and_modify(|it| it.delay = Duration::ZERO);
        }
        story.require_service("catching up");
        if let Node::Acceptor(id) = node {
            story.require("every fragment", |it| it.acceptors[id.index()].is_whole(&it.cx));
        }
        story.world.cx.network.downlinks[&node].carried_bytes
    });
    slow as f64 / fast as f64
}

fn with_an_archive(keepers: usize) -> Story {
    let tuning = Tuning { separate_value_bytes: 1, segment_bytes: 2000, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.keepers = keepers);
    story.require_service("the first start");
    (0..ARCHIVED).for_each(|key| story.put(key));
    story
}

/// Also returns a standby that is down, and far behind a trim point that keeps moving.
fn outrun(keepers: usize) -> (Story, Node) {
    let small = Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Tuning::default() };
    let mut story = calm(Tuning { history_bytes: Some(0), ..small }, |scenario| {
        scenario.keepers = keepers;
        scenario.workload.pause_max = 4 * MS;
    });
    story.require_service("the first start");
    let standby = story.standby(1);
    story.world.kill(standby);
    story.wait(5000 * MS);
    (story, standby)
}

impl Story {
    fn standby(&self, step: u8) -> Node {
        Node::Keeper(KeeperId((self.leader().0 + step) % self.world.cx.scenario.keepers as u8))
    }

    fn wipe_keeper(&mut self, node: Node) {
        self.world.keepers.iter_mut().find(|it| Node::Keeper(it.id) == node).unwrap().wipe();
        self.world.cx.oracle.votes.keeper_forgot();
    }

    fn put_large(&mut self) {
        let (index, put) = (usize::from(self.leader().0), Operation::Put { key: 0, bytes: 50_000 });
        self.world.keepers[index].call(Some(put), &mut self.world.cx);
        self.wait(1000 * MS);
    }

    fn require_one_start_over(&mut self, node: Node, meanwhile: impl FnOnce(&mut Self)) {
        let life = |story: &Self| {
            story.world.keepers.iter().find(|it| Node::Keeper(it.id) == node).unwrap().machine.life
        };
        self.world.start(node);
        let booted = life(self);
        meanwhile(self);
        assert_eq!(life(self) - booted, 1);
    }
}
