//! What one failing machine adds to the latency of writes.

use std::time::Duration;

use config::Tuning;
use paxos::KeeperId;

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::Uplink;

const REMOTE: KeeperId = KeeperId(2);
const ROUND_TRIPS_MS: [u32; 7] = [0, 2, 10, 10, 20, 20, 35];
/// One round to the fifth acceptor, and the longest that a batch gathers, with 5 ms for all work.
const ONE_ROUND: Duration = Duration::from_millis(28);
/// The same with a second round that ends 10 ms later, and 7 more until the next slot carries its word.
const TWO_ROUNDS: Duration = Duration::from_millis(45);
/// What a write loses that finds the backup lagging, before the other standby is sent its entry.
const HEDGING: Duration = Duration::from_millis(10);

type Fault = fn(&mut Story, Node);

const DIE: Fault = |story, node| story.crash_for_good(&[node]);
const FREEZE: Fault = |story, node| story.world.machine(node).0.paused_until = Duration::MAX;
const SLOW_DISK: Fault = |story, node| story.world.machine(node).0.slow_disk.per_sync = 30 * MS;
/// It runs for a moment in every 40 ms, and so never counts as late.
const STARVE: Fault = |story, node| {
    let (machine, cx) = story.world.machine(node);
    if machine.paused_until + 2 * MS < cx.now {
        machine.paused_until = cx.now + 35 * MS;
    }
};

#[test]
fn whatever_befalls_the_other_sites_standby_a_write_takes_two_rounds() {
    for (number, fault) in [DIE, FREEZE, SLOW_DISK, STARVE].into_iter().enumerate() {
        let mut story = larkspur();
        let mut longest = |writes| story.longest_write(writes, fault, Node::Keeper(REMOTE));
        let (at_first, later) = (longest(20), longest(600));
        assert!(at_first < TWO_ROUNDS + HEDGING, "fault {number}: {at_first:?} at first");
        assert!(later < TWO_ROUNDS + HEDGING, "fault {number}: {later:?} later");
    }
}

#[test]
fn with_that_standby_dead_no_write_waits_for_it() {
    let mut story = larkspur();
    story.longest_write(20, DIE, Node::Keeper(REMOTE));
    let longest = story.longest_write(200, DIE, Node::Keeper(REMOTE));
    assert!(longest < TWO_ROUNDS, "{longest:?}");
}

#[test]
fn with_two_standbys_in_other_zones_neither_costs_a_second_round() {
    let faults = [DIE, FREEZE, SLOW_DISK, STARVE].into_iter().enumerate();
    for ((number, fault), victim) in faults.flat_map(|it| [(it, KeeperId(1)), (it, REMOTE)]) {
        let mut story = larkspur_with(&[Node::Keeper(KeeperId(0)), acceptor(1)]);
        let mut longest = |writes| story.longest_write(writes, fault, Node::Keeper(victim));
        let (at_first, later) = (longest(20), longest(100));
        println!("fault {number} at {victim:?}: {at_first:?} at first, {later:?} later");
        assert!(at_first < ONE_ROUND + HEDGING && later < ONE_ROUND);
    }
}

#[test]
fn whichever_acceptor_is_frozen_a_write_takes_one_round() {
    for number in [1, 3, 5] {
        let longest = larkspur().longest_write(200, FREEZE, acceptor(number));
        assert!(longest < ONE_ROUND, "acceptor {number}: {longest:?}");
    }
}

/// The leader has a neighbour, and the other standby is 2 ms away.
fn larkspur() -> Story {
    larkspur_with(&[Node::Keeper(KeeperId(0)), Node::Keeper(KeeperId(1)), acceptor(1)])
}

fn larkspur_with(site: &[Node]) -> Story {
    let mut story = calm(Tuning::default(), |scenario| {
        (scenario.site, scenario.latency, scenario.job_time) = (site.into(), MS / 10, MS / 10);
    });
    story.world.keepers.iter_mut().for_each(|host| host.machine.clock.rate = 1000);
    let network = &mut story.world.cx.network;
    network.distant_keeper = Some((REMOTE, 2 * MS));
    for (number, ms) in (1..).zip(ROUND_TRIPS_MS) {
        network.downlinks.insert(acceptor(number), Uplink { delay: ms * MS, ..Uplink::default() });
    }
    story.world.condemned = vec![Node::Keeper(REMOTE)];
    story.require_service("the first start");
    story.converge();
    story.wait(5000 * MS);
    story
}

impl Story {
    /// Of so many at the leader, 7 ms apart. `victim` suffers `fault` before each.
    fn longest_write(&mut self, writes: usize, fault: Fault, victim: Node) -> Duration {
        let leader = usize::from(self.leader().0);
        self.world.keepers[leader].longest_wait = Duration::ZERO;
        for _ in 0..writes {
            fault(self, victim);
            self.world.call(leader, true);
            self.wait(7 * MS);
        }
        self.wait(TWO_ROUNDS + HEDGING);
        assert_eq!(self.world.keepers[leader].clients_waiting(), 0);
        self.world.keepers[leader].longest_wait
    }
}
