//! Scripts of writes whose leader is lost. The oracle fails any that is applied twice, or refused
//! and applied; these arrange the rare ways to that, and show that clients are spared an error.

use std::time::Duration;

use config::Tuning;
use keeper::Input;
use paxos::{AcceptorId, KeeperId};

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;
use crate::hosts::KeeperHost;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;

/// An election timeout of 700 ms, and a few round trips.
const FAILOVER_MAX: Duration = Duration::from_millis(1500);

#[test]
fn the_standbys_clients_only_wait_when_the_leader_dies() {
    for delay in 0..10 {
        let (mut story, [leader, standbys @ ..]) = settled(Tuning::default());
        story.put_at(&standbys, (100 + 4 * delay) * MS);
        story.lose(leader);
        story.put_at(&standbys, 1500 * MS);
        story.expect_all_saved(&standbys);
    }
}

#[test]
fn nothing_is_lost_with_the_leader_and_two_acceptors_while_shares_gather() {
    for (round, lost) in (0..).zip([[1, 2], [3, 4], [5, 6], [5, 7]].repeat(3)) {
        let (mut story, [leader, standbys @ ..]) = settled(Tuning::default());
        story.world.cx.scenario.latency = MS / 4;
        for (number, round_trip) in (1..).zip([0, 2, 10, 10, 20, 20, 35]) {
            let link = Uplink { delay: round_trip * MS, ..Uplink::default() };
            story.world.cx.network.downlinks.insert(Node::Acceptor(AcceptorId(number)), link);
        }
        story.put_at(&standbys, 300 * MS);
        story.world.cx.network.accepts.clear();
        story.put_at(&standbys, (200 + 4 * round) * MS);
        let [nearest, fifth] = [1, 5].map(|it| story.world.cx.network.accepts[&AcceptorId(it)]);
        assert!(nearest * 3 < fifth * 2, "they were sent {nearest} and {fifth} Accepts");

        story.lose(leader);
        for node in lost.map(|number| Node::Acceptor(AcceptorId(number))) {
            story.world.condemned.push(node);
            story.world.kill(node);
        }
        story.put_at(&standbys, 1500 * MS);
        story.expect_all_saved(&standbys);
        story.lose_every_keeper();
    }
}

/// It wakes to a pile of writes, and hands them back while they are with its successor.
#[test]
fn the_standbys_clients_only_wait_when_the_leader_freezes_and_wakes() {
    for pause in (700..1200).step_by(20) {
        let (mut story, [leader, standbys @ ..]) = settled(Tuning::default());
        story.put_at(&standbys, 100 * MS);
        story.host(leader).machine.paused_until = story.world.cx.now + pause * MS;
        story.put_at(&standbys, 1500 * MS);
        story.expect_all_saved(&standbys);
    }
}

#[test]
fn a_backlog_larger_than_the_leaders_queue_is_not_refused() {
    // Some 200 writes gather at each standby, and the leader's queue holds 100.
    let small = Tuning { queue_bytes: 56_000, window_bytes: 56_000, ..Tuning::default() };
    let (mut story, [leader, standbys @ ..]) = settled(small);
    story.lose(leader);
    story.put_at(&standbys, 3000 * MS);
    story.expect_all_saved(&standbys);
}

#[test]
fn a_stall_of_half_a_second_refuses_nothing() {
    // Each keeper's credit is for 25 writes, and 125 come meanwhile.
    let small = Tuning { queue_bytes: 56_000, window_bytes: 56_000, ..Tuning::default() };
    for stalled in 0..3 {
        let (mut story, keepers) = settled(small.clone());
        story.host(keepers[stalled]).machine.paused_until = story.world.cx.now + 500 * MS;
        story.put_at(&keepers, 2000 * MS);
        story.expect_all_saved(&keepers);
    }
}

#[test]
fn a_write_whose_receipt_was_trimmed_unread_is_not_sent_again() {
    let small = Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Tuning::default() };
    let (mut story, [leader, other, deaf]) = settled(Tuning { history_bytes: Some(0), ..small });
    let cut = Cut { until: story.world.cx.now + 1500 * MS, holds: false };
    for from in [leader, other] {
        story.world.cx.cut(Node::Keeper(from), Node::Keeper(deaf), cut);
    }
    let life = story.host(deaf).machine.life;
    story.put_at(&[deaf], MS);
    story.put_at(&[leader], 2000 * MS);
    assert!(story.host(deaf).machine.life > life, "it should have started over");
    assert_eq!(story.host(deaf).clients_waiting(), 1);

    story.lose(leader);
    story.wait(FAILOVER_MAX);
    assert_eq!(story.host(deaf).clients_waiting(), 0);
    assert_eq!(story.host(deaf).longest_wait, Duration::MAX, "nobody can tell its outcome");
}

#[test]
fn a_write_that_was_lost_on_its_way_to_a_living_leader_is_soon_given_up() {
    let (mut story, [leader, standby, _]) = settled(Tuning::default());
    let cut = Cut { until: story.world.cx.now + 100 * MS, holds: false };
    story.world.cx.cut(Node::Keeper(standby), Node::Keeper(leader), cut);
    story.put_at(&[standby], MS);
    story.wait(100 * MS);
    for is_up in [false, true] {
        let news = Input::KeeperLink { to: leader, is_up };
        story.world.keepers[usize::from(standby.0)].deliver(news, &mut story.world.cx);
    }
    story.wait(story.true_time(standby, 1000 * MS));
    assert_eq!(story.host(standby).clients_waiting(), 0);
}

/// Also returns the keepers, the leader first.
fn settled(tuning: Tuning) -> (Story, [KeeperId; 3]) {
    let mut story = calm(tuning, |scenario| scenario.latency = 10 * MS);
    story.require_service("the first start");
    story.wait(2000 * MS);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    let keepers = [0, 1, 2].map(|step| KeeperId((story.leader().0 + step) % 3));
    (story, keepers)
}

impl Story {
    fn host(&mut self, id: KeeperId) -> &mut KeeperHost {
        &mut self.world.keepers[usize::from(id.0)]
    }

    /// Every 4 ms, at each of `keepers`.
    fn put_at(&mut self, keepers: &[KeeperId], duration: Duration) {
        let until = self.world.cx.now + duration;
        while self.world.cx.now < until {
            for id in keepers {
                let put = Operation::Put { key: id.0, bytes: 10 };
                self.world.keepers[usize::from(id.0)].call(Some(put), &mut self.world.cx);
            }
            self.wait(4 * MS);
        }
    }

    /// The others' links to it break.
    fn lose(&mut self, leader: KeeperId) {
        self.world.condemned = vec![Node::Keeper(leader)];
        self.world.kill(Node::Keeper(leader));
        for host in &mut self.world.keepers {
            host.deliver(Input::KeeperLink { to: leader, is_up: false }, &mut self.world.cx);
        }
    }

    fn expect_all_saved(&mut self, keepers: &[KeeperId]) {
        self.wait(FAILOVER_MAX);
        for &id in keepers {
            let host = self.host(id);
            assert!(host.longest_wait < Duration::MAX, "a write failed");
            assert!(host.longest_wait < FAILOVER_MAX, "one waited {:?}", host.longest_wait);
            assert_eq!(host.clients_waiting(), 0);
        }
    }
}
