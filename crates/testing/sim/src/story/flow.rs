//! Bursts, uneven disks and overloads. See `docs/flow-control.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Refusal};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use super::slow_machines::Fault::*;
use crate::context::{Dice, Node};
use crate::hosts::SlowDisk;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;

/// The disks and links could take any number of bytes, so a smaller budget would make no commit quicker.
#[test]
fn commits_that_are_quick_and_slow_by_turns_get_no_burst_refused() {
    let longest_waits = [2, 3].map(|seed| {
        let (mut story, mut dice) = (idle(), Dice::new(seed));
        let standby = usize::from(story.keepers()[2].0);
        for tenth in 0..100 {
            let sync = dice.pick(&[1, 30, 100, 200, 300]) * MS;
            story.afflict(
                story.world.nodes(),
                if seed % 2 == 0 { Sync(sync) } else { Delay(sync / 2) },
            );
            story.offer(standby, if tenth % 10 == 0 { 200 } else { 0 });
            story.wait(100 * MS);
        }
        story.wait(3000 * MS);
        story.world.keepers[standby].longest_wait
    });
    assert!(longest_waits.iter().all(|&it| it < Duration::MAX), "{longest_waits:?}");
}

/// Its link carries seven writes a second, and it is offered a hundred.
#[test]
fn a_keeper_behind_a_very_slow_link_answers_in_time_and_slows_no_other() {
    for slow in [1, 2] {
        let mut story = idle();
        let keepers = story.keepers();
        story.afflict([Node::Keeper(keepers[slow])], CappedLink);
        let [leader, slow, other] = [0, slow, 3 - slow].map(|it| usize::from(keepers[it].0));
        for _ in 0..40 {
            [(leader, 1), (other, 1), (slow, 10)]
                .into_iter()
                .for_each(|(at, count)| story.offer(at, count));
            story.wait(100 * MS);
        }
        story.wait(Tuning::default().request_timeout);
        assert_eq!(story.world.keepers[slow].clients_waiting(), 0);
        let waits = [leader, other].map(|it| story.world.keepers[it].longest_wait);
        assert!(waits.iter().all(|&it| it < 50 * MS), "{waits:?}");
    }
}

/// K158. Its link carries seven writes a second, and it is offered three or fourteen times that.
#[test]
fn a_keeper_behind_a_very_slow_link_saves_most_of_what_that_carries() {
    for count in [2, 10] {
        let mut story = idle();
        let slow = story.keepers()[2];
        story.afflict([Node::Keeper(slow)], CappedLink);
        let slow = usize::from(slow.0);
        story.saved_of([slow], count, 100 * MS, 250);
        for _ in 0..5 {
            let saved = story.saved_of([slow], count, 100 * MS, 20);
            let waited = story.world.cx.now - story.world.keepers[slow].served[0];
            assert!(saved > 10 && waited < 3000 * MS, "{saved} in 2 s, the last after {waited:?}");
        }
    }
}

/// It is offered 200 writes a second. Its link carries 120, or 60 if each is also fed to the other.
#[test]
fn a_standby_whose_link_is_full_of_its_own_writes_does_not_feed_the_other() {
    for slow in [1, 2] {
        let mut story = idle();
        let slow = story.keepers()[slow];
        let uplink = Uplink { per_byte: Duration::from_micros(1), ..Uplink::default() };
        story.world.cx.network.uplinks.insert(Node::Keeper(slow), uplink);
        let mut saved_in = |steps| story.saved_of([slow.0.into()], 20, 100 * MS, steps);
        let (_, saved) = (saved_in(100), saved_in(100));
        assert!(saved > 1170, "{saved} in ten seconds");
    }
}

/// K174. Each keeper is offered far more in large writes than the disks take, as an heir is at first.
#[test]
fn a_small_write_passes_the_large_ones_of_its_client_all_the_way() {
    let mut story = idle();
    let disk =
        SlowDisk { per_sync: 30 * MS, per_byte: Duration::from_nanos(100), ..SlowDisk::default() };
    for node in story.world.nodes() {
        story.world.machine(node).0.slow_disk = disk;
    }
    let put = |story: &mut Story, keeper: usize, key, bytes| {
        story.world.keepers[keeper].call(Some(Operation::Put { key, bytes }), &mut story.world.cx);
    };
    (0..90).for_each(|it| put(&mut story, it % 3, 0, 120_000));
    story.wait(50 * MS);
    let began = story.world.cx.now;
    (0..3).for_each(|keeper| put(&mut story, keeper, 1, 10));
    story.require("the small writes", |world| world.keepers.iter().all(|it| it.served[0] >= began));
    let took = story.world.cx.now - began;
    assert!(took < 300 * MS, "the small writes took {took:?}");
}

/// Three acceptors are sent all that they would be, but late, as behind a full link.
#[test]
fn a_leader_without_sessions_is_only_busy_while_its_connections_stand() {
    let refusals = [false, true].map(|connections_break| {
        let mut story = idle();
        let (leader, late) = (usize::from(story.leader().0), [1, 2, 3].map(acceptor));
        let cut = Cut { until: story.world.cx.now + 3000 * MS, holds: true };
        for keeper in story.keepers() {
            late.into_iter().for_each(|to| story.world.cx.cut(Node::Keeper(keeper), to, cut));
        }
        story.wait(1400 * MS);
        for id in late.iter().filter(|_| connections_break).map(|it| it.id()) {
            story.world.keepers[leader]
                .deliver(Input::AcceptorReconnected(id), &mut story.world.cx);
        }
        story.offer(leader, 1);
        story.wait(1400 * MS);
        story.world.keepers[leader].last_refusal
    });
    assert_eq!(refusals, [Some(Refusal::Busy), Some(Refusal::NoLeader)]);
}

/// On a crowded machine its links take seconds to open. Other shards share that keeper.
#[test]
fn a_keeper_that_has_just_started_does_not_take_slow_links_for_an_outage() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    let standby = usize::from(story.leader().0 + 1) % 3;
    let node = Node::Keeper(story.world.keepers[standby].id);
    story.world.kill(node);
    story.isolate(node, story.world.cx.now + 3000 * MS);
    story.world.start(node);
    story.wait(500 * MS);
    let since = story.world.cx.now;
    story.world.keepers[standby].last_refusal = None;
    [true, false].into_iter().for_each(|is_write| story.world.call(standby, is_write));
    story.wait(4500 * MS);
    let host = &story.world.keepers[standby];
    assert_eq!((host.last_refusal, host.served.map(|at| at >= since)), (None, [true; 2]));

    // Once it has been served, a cut is an outage as soon as for any other.
    story.isolate(node, story.world.cx.now + 60_000 * MS);
    story.wait(story.true_time(story.world.keepers[standby].id, 2600 * MS));
    story.world.call(standby, true);
    story.wait(100 * MS);
    assert_eq!(story.world.keepers[standby].last_refusal, Some(Refusal::NoLeader));
}

/// Each keeper sends 4.33 bytes for each that it takes, so links of 80 MB/s carry 6,800 writes a second.
/// If the leader's own writes crowd out the others', its link alone is the limit.
#[test]
fn links_that_are_overloaded_are_all_kept_busy() {
    let mut story = idle_with(Tuning { batch_bytes_max: 64 << 10, ..Tuning::default() });
    let uplink = Uplink { per_byte: Duration::from_nanos(12), ..Uplink::default() };
    let uplinks = story.keepers().map(|id| (Node::Keeper(id), uplink));
    story.world.cx.network.uplinks.extend(uplinks);
    // Otherwise entries would overtake each other, and be sent again.
    story.world.cx.scenario.latency = Duration::ZERO;
    let mut saved_in = |steps| story.saved_of([0, 1, 2], 35, 10 * MS, steps);
    let (_, saved) = (saved_in(50), saved_in(50));
    assert!(saved > 2900, "{saved} in half a second");
}

#[test]
fn challenges_are_rarer_while_writes_are_refused_but_go_on() {
    let mut story = idle();
    let slow = story.keepers()[2];
    story.afflict([Node::Keeper(slow)], CappedLink);
    let mut challenges_in = |steps, count| {
        story.world.acceptors.iter_mut().for_each(|host| host.fetches = 0);
        story.saved_of([slow.0.into()], count, 100 * MS, steps);
        story.world.acceptors.iter().map(|host| host.fetches).sum::<u64>()
    };
    let (usual, _, refusing) =
        (challenges_in(100, 0), challenges_in(50, 10), challenges_in(100, 10));
    assert!((1..usual / 2).contains(&refusing), "{refusing} against {usual}");
}

fn idle() -> Story {
    idle_with(Tuning::default())
}

fn idle_with(tuning: Tuning) -> Story {
    let mut story = calm(tuning, |scenario| scenario.is_only_shard = true);
    for node in story.world.nodes() {
        story.world.machine(node).0.clock.rate = 1000;
    }
    story.require_service("the first start");
    story.wait(2000 * MS);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    story
}

impl Story {
    /// Offers `count` writes at each of the `keepers` after every `pause`.
    fn saved_of<const N: usize>(
        &mut self,
        keepers: [usize; N],
        count: usize,
        pause: Duration,
        steps: u32,
    ) -> i64 {
        let before = self.world.cx.oracle.history.latest().revision();
        for _ in 0..steps {
            keepers.into_iter().for_each(|at| self.offer(at, count));
            self.wait(pause);
        }
        self.world.cx.oracle.history.latest().revision() - before
    }

    fn offer(&mut self, keeper: usize, count: usize) {
        for _ in 0..count {
            let put = Operation::Put { key: 0, bytes: 8000 };
            self.world.keepers[keeper].call(Some(put), &mut self.world.cx);
        }
    }
}
