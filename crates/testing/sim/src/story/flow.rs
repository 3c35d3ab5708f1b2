//! Bursts, uneven disks and overloads. See `docs/flow-control.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Refusal};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use super::slow_machines::Fault::*;
use crate::context::{Dice, Node};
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

/// It is offered 200 writes a second. Its link carries 120, or 60 if each is also fed to the other.
#[test]
fn a_standby_whose_link_is_full_of_its_own_writes_does_not_feed_the_other() {
    for slow in [1, 2] {
        let mut story = idle();
        let slow = story.keepers()[slow];
        let uplink = Uplink { per_byte: Duration::from_micros(1), ..Uplink::default() };
        story.world.cx.network.uplinks.insert(Node::Keeper(slow), uplink);
        let mut saved_in = |seconds| {
            let before = story.world.cx.oracle.history.latest().revision();
            for _ in 0..seconds * 10 {
                story.offer(slow.0.into(), 20);
                story.wait(100 * MS);
            }
            story.world.cx.oracle.history.latest().revision() - before
        };
        let (_, saved) = (saved_in(10), saved_in(10));
        assert!(saved > 1000, "{saved} in ten seconds");
    }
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

fn idle() -> Story {
    let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
    for node in story.world.nodes() {
        story.world.machine(node).0.clock.rate = 1000;
    }
    story.require_service("the first start");
    story.wait(2000 * MS);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    story
}

impl Story {
    fn offer(&mut self, keeper: usize, count: usize) {
        for _ in 0..count {
            let put = Operation::Put { key: 0, bytes: 8000 };
            self.world.keepers[keeper].call(Some(put), &mut self.world.cx);
        }
    }
}
