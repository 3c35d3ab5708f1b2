//! Scores across a cut, quick failovers, and equal machines in any weather. See `docs/leadership.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Lane};
use liar::{Lie, Loot, Plot};
use paxos::KeeperId;
use rand::RngExt;

use super::scripts::{MS, calm};
use super::slow_machines::Fault::*;
use super::slow_machines::{acceptors, busy, busy_with};
use crate::context::{Dice, Node};
use crate::hosts::SlowDisk;

const SECOND: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_hours(1);

#[test]
fn equal_machines_keep_their_leader_however_noisy_and_overloaded() {
    (0..12).chain([217]).for_each(overload_equal_machines);
}

#[test]
#[ignore = "takes over ten minutes; run it after a change to keeper/ranking"]
fn equal_machines_keep_their_leader_in_a_thousand_seeds() {
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..1000).step_by(4).for_each(overload_equal_machines));
        }
    });
}

/// Each answer to its probes waits in its mailbox until its thread runs again.
#[test]
fn a_leader_that_waits_for_a_core_does_not_blame_its_link() {
    // Before the upgrade, only the probe can move the lead.
    let mut story = busy_with(|scenario| scenario.is_upgraded = false);
    let (leader, ballot) = (Node::Keeper(story.leader()), story.highest_ballot());
    for _ in 0..30 {
        story.world.machine(leader).0.paused_until = story.world.cx.now + 140 * MS;
        story.wait(160 * MS);
    }
    assert_eq!(story.highest_ballot(), ballot);
}

/// It sends so little that one segment is a twentieth.
#[test]
fn a_leader_that_loses_a_stray_packet_does_not_blame_its_link() {
    let mut story = busy();
    let (leader, ballot) = (usize::from(story.leader().0), story.highest_ballot());
    for _ in 0..12 {
        for node in acceptors(1..=7) {
            let segments = Input::Segments { to: node.id(), sent: 20, resent: 1 };
            story.world.keepers[leader].deliver(segments, &mut story.world.cx);
        }
        story.wait(250 * MS);
    }
    assert_eq!(story.highest_ballot(), ballot);
}

#[test]
fn one_stall_of_a_shared_disk_brings_little_padding() {
    let mut story = busy();
    let until = story.world.cx.now + 500 * MS;
    story.world.keepers.iter_mut().for_each(|host| host.machine.disk_stalled_until = until);
    story.require_no_election(6 * SECOND, Cured);
    let padding_bytes: u64 = story.world.keepers.iter().flat_map(|host| &host.probes).sum();
    assert!(padding_bytes < 64 << 20, "{padding_bytes}");
}

#[test]
fn a_leader_that_waits_for_its_acceptors_has_no_disk_tried() {
    let mut story = calm(Tuning { window_bytes: 4000, ..Tuning::default() }, |scenario| {
        scenario.is_only_shard = true;
        scenario.workload.pause_max = 40 * MS;
        scenario.workload.value_bytes_max = 3000;
    });
    story.require_service("the first start");
    story.afflict(acceptors(1..=7), Sync(300 * MS));
    story.require_no_election(6 * SECOND, Sync(300 * MS));
    let padding_bytes: u64 = story.world.keepers.iter().flat_map(|host| &host.probes).sum();
    assert_eq!(padding_bytes, 0);
}

/// K174. Both standbys pass the trial, so the heir sees a pass as it campaigns.
#[test]
fn an_heir_does_not_pad_its_disk_during_its_election() {
    let mut story = busy();
    let ([leader, heir, _], fault) = (story.keepers(), Sync(NEVER));
    story.afflict([Node::Keeper(leader)], fault);
    while story.world.keepers[usize::from(heir.0)].ballot().is_none() {
        story.wait(MS);
    }
    story.world.keepers[usize::from(heir.0)].probes.clear();
    story.require_heir(&[heir], fault);
    let padding_bytes: u64 = story.world.keepers[usize::from(heir.0)].probes.iter().sum();
    assert_eq!(padding_bytes, 0);
}

#[test]
fn a_stalled_job_or_a_slow_link_soon_costs_the_lead() {
    for (fault, millis_max) in [(Jobs(Lane::Executor, NEVER), 1750), (Delay(300 * MS), 1350)] {
        let mut story = busy();
        let (ballot, began) = (story.highest_ballot(), story.world.cx.now);
        story.afflict([Node::Keeper(story.leader())], fault);
        while story.highest_ballot() == ballot {
            assert!(story.world.cx.now - began < millis_max * MS, "no campaign with {fault:?}");
            story.wait(10 * MS);
        }
        println!("{fault:?}: a campaign after {:?}", story.world.cx.now - began);
    }
}

#[test]
fn an_idle_shard_seldom_syncs_and_its_first_write_finds_a_hung_disk() {
    let mut story = busy();
    story.world.are_clients_away = true;
    story.wait(5 * SECOND);
    story.world.keepers.iter_mut().for_each(|host| host.probes.clear());
    story.wait(10 * SECOND);
    let counts = Vec::from_iter(story.world.keepers.iter().map(|host| host.probes.len()));
    assert!(counts.iter().all(|&count| count <= 4), "{counts:?}");
    let [leader, slow, healthy] = story.keepers();
    story.afflict([leader, slow].map(Node::Keeper), Sync(NEVER));
    story.world.are_clients_away = false;
    story.require_heir(&[healthy], Sync(NEVER));
}

#[test]
fn a_worse_leader_is_replaced_across_a_cut() {
    for fault in [Sync(400 * MS), CappedDisk, Free { mib: 1000 }, Delay(200 * MS)] {
        let mut story = busy();
        let [leader, standbys @ ..] = story.keepers();
        story.part_until(Node::Keeper(leader), &story.keepers_but(leader), NEVER);
        // Only a third of the clients reach the leader, and a capped disk could just carry those.
        story.world.cx.scenario.workload.pause_max /=
            if matches!(fault, CappedDisk) { 3 } else { 1 };
        story.require_no_election(5 * SECOND, Cured);
        story.afflict([Node::Keeper(leader)], fault);
        story.require_heir(&standbys, fault);
        story.require_no_election(10 * SECOND, fault);
    }
}

#[test]
fn nobody_waits_for_a_timeout_once_the_leader_has_hung_up() {
    for phase in (0..50).step_by(10) {
        let mut story = busy();
        story.wait(phase * MS);
        let ([leader, first, _], ballot) = (story.keepers(), story.highest_ballot());
        story.world.hang_up(leader);
        story.crash_for_good(&[Node::Keeper(leader)]);
        story.wait(120 * MS);
        assert_eq!(story.world.leader(), Some(first));
        story.require_service("the leader hung up");
        assert_eq!((story.leader(), story.highest_ballot()), (first, ballot + 1));
    }
}

/// It reaches no acceptor until it has dialled again, but the standbys still hear it.
#[test]
fn a_leader_whose_connections_were_only_reset_keeps_the_lead() {
    let mut story = busy();
    let leader = story.leader();
    let ballot = story.world.keepers[usize::from(leader.0)].ballot().unwrap();
    let redialled_at = story.world.cx.now + 300 * MS;
    story.part_until(Node::Keeper(leader), &Vec::from_iter(acceptors(1..=7)), redialled_at);
    story.world.acceptors.iter_mut().for_each(|host| host.hang_up(ballot));
    story.require_no_election(3 * SECOND, Cured);
}

#[test]
fn two_liars_at_a_cut_neither_unseat_a_leader_nor_keep_a_dead_one() {
    for lie in [Lie::Vacant, Lie::Occupied] {
        let mut story = busy();
        let [leader, standbys @ ..] = story.keepers();
        for host in &mut story.world.acceptors[2..4] {
            host.corrupt(&Loot::default(), &mut story.world.cx);
            host.follow(Plot::always(&[lie]));
        }
        story.part_until(Node::Keeper(leader), &story.keepers_but(leader), NEVER);
        story.require_no_election(5 * SECOND, Cured);
        story.crash_for_good(&[Node::Keeper(leader)]);
        story.require_heir(&standbys, Cured);
    }
}

/// Every keeper's disk and link carry from a quarter of the load to far more. Twice a second each
/// speed is drawn anew, within a fifth of that, and at times a disk stands still for up to 400 ms.
fn overload_equal_machines(seed: u64) {
    let mut dice = Dice::new(seed);
    let mut story = calm(Tuning::default(), |scenario| {
        scenario.is_only_shard = true;
        scenario.latency = dice.pick(&[1, 5, 10]) * MS;
        scenario.workload.burst_max = dice.pick(&[1, 1, 8]);
        scenario.workload.pause_max = 20 * MS * (1 + scenario.workload.burst_max as u32);
        scenario.workload.value_bytes_max = 3000;
    });
    story.world.cx.dice = Dice::new(!seed);
    story.set_clocks_true();
    story.require_service("the first start");
    story.wait(2 * SECOND);
    let per_sync = dice.pick(&[0, 0, 20, 150, 300, 1000]) * MS;
    let disk_per_byte = Duration::from_micros(dice.pick(&[0, 5, 15, 25, 50, 80]));
    let link_per_byte = Duration::from_micros(dice.pick(&[0, 0, 2, 4, 6, 10, 20]));
    let delay = dice.pick(&[0, 0, 30, 120]) * MS;
    let ballot = story.highest_ballot();
    for _ in 0..40 {
        for node in [0, 1, 2].map(|id| Node::Keeper(KeeperId(id))) {
            let (machine, cx) = story.world.machine(node);
            if dice.random_bool(0.1) {
                machine.disk_stalled_until = cx.now + dice.up_to(400 * MS);
            }
            let mut vary = |time: Duration| time.mul_f64(dice.random_range(0.8..1.2));
            let (per_sync, per_byte) = (vary(per_sync), vary(disk_per_byte));
            machine.slow_disk = SlowDisk { per_sync, per_byte, ..SlowDisk::default() };
            let uplink = cx.network.uplinks.entry(node).or_default();
            (uplink.per_byte, uplink.delay) = (vary(link_per_byte), vary(delay));
        }
        story.wait(500 * MS);
        let weather = (per_sync, disk_per_byte, link_per_byte, delay);
        assert_eq!(story.highest_ballot(), ballot, "seed {seed}: {weather:?}");
    }
}
