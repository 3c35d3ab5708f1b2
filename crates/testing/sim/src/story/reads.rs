//! Reads that keepers confirm: how soon they end, what they add to a failover, and that none is stale.

use std::time::Duration;

use config::{ConfirmReads, Tuning};
use keeper::Input;
use keeper::messages::Message;
use paxos::KeeperId;
use paxos::witness::{FENCE_WAIT, LEASE};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::{Cut, Uplink};
use crate::scenario::Seating;

const TO_ACCEPTORS: Duration = Duration::from_millis(20);
/// Two messages between keepers, and three polls.
const AMONG_KEEPERS: Duration = Duration::from_millis(6);
/// A spare machine.
const TWIN: KeeperId = KeeperId(5);

#[test]
fn a_read_at_any_keeper_waits_for_no_acceptor() {
    let mut story = settled(None);
    for keeper in story.roles() {
        let longest = story.longest_read(keeper);
        assert!(longest < AMONG_KEEPERS, "{longest:?} at {keeper:?}");
    }
}

#[test]
fn standbys_hear_of_each_commit_at_once_only_while_one_is_watched() {
    let mut story = settled(None);
    let [leader, standbys @ ..] = story.roles().map(|it| usize::from(it.0));
    let mut longest_lag = |watched: Option<usize>| {
        let applied =
            |story: &Story, it: usize| story.world.keepers[it].snapshot().unwrap().applied();
        let lags = (0..10).map(|_| {
            if let Some(it) = watched {
                story.world.keepers[it].deliver(Input::Watched, &mut story.world.cx);
            }
            let before = applied(&story, leader);
            story.world.call(leader, true);
            while applied(&story, leader) == before {
                story.wait(MS);
            }
            let (end, since) = (applied(&story, leader), story.world.cx.now);
            while standbys.iter().any(|&it| applied(&story, it) < end) {
                story.wait(MS);
            }
            let lag = story.world.cx.now - since;
            story.wait(437 * MS);
            lag
        });
        // What was asked before has run out by the eighth.
        lags.collect::<Vec<_>>()
            .into_iter()
            .skip(if watched.is_some() { 0 } else { 7 })
            .max()
            .unwrap()
    };
    let lags = [Some(standbys[0]), Some(standbys[1]), None].map(&mut longest_lag);
    // So long may a commit otherwise wait for the next batch.
    let held_back = 10 * MS;
    assert!(lags[0].max(lags[1]) < held_back && lags[2] > held_back, "{lags:?}");
}

#[test]
fn acceptors_confirm_reads_if_that_is_set_or_a_keeper_is_away() {
    let (mut set, mut short) = (settled(Some(ConfirmReads::Acceptors)), settled(None));
    let away = short.roles()[2];
    short.crash_for_good(&[Node::Keeper(away)]);
    for story in [&mut set, &mut short] {
        let longest = story.longest_read(story.leader());
        assert!((TO_ACCEPTORS..TO_ACCEPTORS * 3 / 2).contains(&longest), "{longest:?}");
    }
}

#[test]
fn a_failover_waits_for_leases_only_if_two_keepers_are_gone() {
    let failover = |confirm_reads, before: fn(&mut Story, Node)| {
        let mut story = settled(confirm_reads);
        let [leader, heir, other] = story.roles();
        before(&mut story, Node::Keeper(other));
        let began = story.world.cx.now;
        story.order_a_takeover(heir);
        story.crash_for_good(&[Node::Keeper(leader)]);
        story.write_and_read_until_written(heir, &[]);
        story.world.cx.now - began
    };
    let restart = |story: &mut Story, node| {
        story.world.kill(node);
        story.world.start(node);
        story.wait(500 * MS);
    };
    let usual = failover(Some(ConfirmReads::Acceptors), |_, _| {}) + TO_ACCEPTORS / 2;
    for time in [failover(None, |_, _| {}), failover(None, restart)] {
        assert!(time < usual, "{time:?}, and not {usual:?}");
    }
    let alone = failover(None, |story, node| story.crash_for_good(&[node]));
    assert!((FENCE_WAIT..usual + FENCE_WAIT + 100 * MS).contains(&alone), "{alone:?}");
}

#[test]
fn a_leader_that_never_hears_of_its_successor_confirms_no_stale_read_though_its_clock_stops() {
    let mut story = settled(None);
    let [leader, heir, other] = story.roles();
    story.cut_from_acceptors(&[leader]);
    story.world.cx.network.deaf_to_heartbeats = Some(leader);
    story.set_clocks(&[leader, heir, other], 10);
    let cut_at = story.world.cx.now;
    story.order_a_takeover(heir);
    story.write_and_read_until_written(heir, &[leader]);
    assert!(story.has_served_a_read(leader, cut_at));
}

#[test]
fn a_twin_waits_until_the_witnesses_that_it_cannot_reach_have_stopped_vouching() {
    depose_by_a_twin(0);
}

#[test]
fn one_witness_with_a_right_clock_is_enough_against_a_twin() {
    depose_by_a_twin(2);
}

/// The exception that the threat model states.
#[test]
#[should_panic(expected = "P2: a read misses")]
fn a_twin_a_partition_and_three_slow_clocks_give_a_stale_read() {
    depose_by_a_twin(3);
}

#[test]
fn a_lease_that_arrives_late_has_run_out() {
    let mut story = settled(None);
    let keepers = story.roles();
    // The acceptors' last answers take longer than the twin does.
    let cut = Cut { until: story.world.cx.now + FENCE_WAIT + LEASE, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(acceptor(id), Node::Keeper(keepers[0]), cut));
    story.wait(75 * MS);
    story.cut_from_acceptors(&keepers[1..]);
    let for_good = Cut { until: Duration::MAX, holds: false };
    (1..=7).for_each(|id| story.world.cx.cut(Node::Keeper(keepers[0]), acceptor(id), for_good));
    story.start_a_twin(keepers);
    story.write_and_read_until_written(TWIN, &keepers);
}

#[test]
fn a_twin_that_has_long_campaigned_in_vain_still_waits() {
    let mut story = settled(None);
    let keepers = story.roles();
    let late = Cut { until: story.world.cx.now + FENCE_WAIT + LEASE, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(Node::Keeper(TWIN), acceptor(id), late));
    story.start_a_twin(keepers);
    story.wait(FENCE_WAIT + LEASE);
    story.cut_from_acceptors(&keepers);
    story.write_and_read_until_written(TWIN, &keepers);
}

/// So many of the witnesses' clocks all but stop, the leader's first.
fn depose_by_a_twin(slow_clocks: usize) {
    let mut story = settled(None);
    let keepers = story.roles();
    story.cut_from_acceptors(&keepers);
    story.set_clocks(&keepers[..slow_clocks], 10);
    let cut_at = story.world.cx.now;
    story.start_a_twin(keepers);
    story.write_and_read_until_written(TWIN, &keepers);
    assert!(story.has_served_a_read(keepers[0], cut_at));
}

/// All acceptors are 20 ms away. Nobody moves, but there are spare machines.
fn settled(confirm_reads: Option<ConfirmReads>) -> Story {
    let tuning = Tuning { confirm_reads, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.seating = Seating::Moving);
    story.world.keepers.iter_mut().for_each(|host| host.machine.clock.rate = 1000);
    for number in 1..=7 {
        let uplink = Uplink { delay: TO_ACCEPTORS, ..Uplink::default() };
        story.world.cx.network.downlinks.insert(acceptor(number), uplink);
    }
    story.require_service("the first start");
    story.converge();
    story.wait(3000 * MS);
    story
}

impl Story {
    /// The leader first.
    fn roles(&self) -> [KeeperId; 3] {
        [0, 1, 2].map(|it| KeeperId((self.leader().0 + it) % 3))
    }

    /// They are far enough apart that only the renewals keep the leases up.
    fn longest_read(&mut self, keeper: KeeperId) -> Duration {
        let index = usize::from(keeper.0);
        self.world.keepers[index].longest_wait = Duration::ZERO;
        for _ in 0..10 {
            self.world.call(index, false);
            self.wait(LEASE + 37 * MS);
        }
        assert_eq!(self.world.keepers[index].clients_waiting(), 0);
        self.world.keepers[index].longest_wait
    }

    fn has_served_a_read(&self, keeper: KeeperId, since: Duration) -> bool {
        self.world.keepers[usize::from(keeper.0)].served[1] > since
    }

    fn cut_from_acceptors(&mut self, keepers: &[KeeperId]) {
        let cut = Cut { until: Duration::MAX, holds: false };
        for (&keeper, id) in keepers.iter().flat_map(|it| (1..=7).map(move |id| (it, id))) {
            self.world.cx.cut(Node::Keeper(keeper), acceptor(id), cut);
            self.world.cx.cut(acceptor(id), Node::Keeper(keeper), cut);
        }
    }

    fn set_clocks(&mut self, keepers: &[KeeperId], rate: u32) {
        for keeper in keepers {
            self.world.keepers[usize::from(keeper.0)]
                .machine
                .clock
                .set_rate(rate, self.world.cx.now);
        }
    }

    fn order_a_takeover(&mut self, heir: KeeperId) {
        let leader = self.leader();
        let ballot = self.world.keepers[usize::from(leader.0)].ballot().expect("it leads");
        let order = Input::FromKeeper(leader, Message::TakeOver(ballot));
        self.world.keepers[usize::from(heir.0)].deliver(order, &mut self.world.cx);
    }

    /// It has the last standby's name, and reaches only the acceptors, which are close to it. It campaigns at once.
    fn start_a_twin(&mut self, keepers: [KeeperId; 3]) {
        let twin = Node::Keeper(TWIN);
        self.world.kill(twin);
        let cut = Cut { until: Duration::MAX, holds: false };
        keepers.iter().for_each(|&it| self.world.cx.cut(twin, Node::Keeper(it), cut));
        self.world.cx.network.uplinks.insert(twin, Uplink::default());
        *self.world.cx.pool.directory(twin) =
            self.world.cx.pool.directory(Node::Keeper(keepers[0])).clone();
        self.world.keepers[usize::from(TWIN.0)].name = keepers[2];
        self.world.start(twin);
        self.order_a_takeover(TWIN);
    }

    /// If there are `readers`, they go on for a lease's time. The oracle judges each read.
    fn write_and_read_until_written(&mut self, writer: KeeperId, readers: &[KeeperId]) {
        let (since, writer) = (self.world.cx.now, usize::from(writer.0));
        let read = |story: &mut Self| {
            readers.iter().for_each(|it| story.world.call(usize::from(it.0), false));
            story.wait(2 * MS);
        };
        self.wait(MS);
        self.world.call(writer, true);
        while self.world.keepers[writer].served[0] <= since {
            assert!(self.world.cx.now < since + 1500 * MS, "the write is not acknowledged");
            read(self);
        }
        let until = self.world.cx.now + LEASE * u32::from(!readers.is_empty());
        while self.world.cx.now < until {
            read(self);
        }
    }
}
