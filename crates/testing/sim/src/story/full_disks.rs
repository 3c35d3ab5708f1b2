//! Disks that fill up and stay full, while clients go on. A write that finds no room fails the run.

use std::time::Duration;

use config::Tuning;
use liar::{Lie, Plot};
use paxos::{AcceptorId, KeeperId, Sharing, Slot};
use segments::{Claim, Disk};
use store::Pass;

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;
use crate::oracle::Operation;
use crate::world::World;

const RESERVE_BYTES: u64 = 48_000;
/// The least that a configuration gives with these batches and segments. Half of it wedges the log.
const RESERVE_BYTES_MIN: u64 = 16_000;
const RECORD_BYTES: usize = 900;
/// A disk that takes the headers of a hundred records, and not their values.
const CRAMPED_BYTES: u64 = 90_000;

/// In bytes a second. The first is the default, and at the second a pass takes half a minute.
const QUICK_PASS: u64 = 64 << 20;
const SLOW_PASS: u64 = 3000;

/// Nothing is ever put here, so deleting it only takes a slot.
const ABSENT_KEY: u8 = 150;
/// It follows those that [`with_new_keepers`] puts.
const NEW_KEY: u8 = 120;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Small {
    Keepers,
    Acceptors,
}

#[test]
fn full_acceptors_refuse_puts_and_serve_all_else() {
    every_kind(Small::Acceptors, RESERVE_BYTES);
}

#[test]
fn full_keepers_refuse_puts_and_serve_all_else() {
    every_kind(Small::Keepers, RESERVE_BYTES);
}

#[test]
fn the_least_reserve_is_enough() {
    every_kind(Small::Acceptors, RESERVE_BYTES_MIN);
    every_kind(Small::Keepers, RESERVE_BYTES_MIN);
}

/// The garbage lies at the end of the log, so the pass frees nothing until it is nearly over.
#[test]
fn clients_leave_the_last_room_to_a_slow_pass() {
    for small in [Small::Acceptors, Small::Keepers] {
        let mut story = with_small_disks(small, Sharing::Shamir, 1024, RESERVE_BYTES, SLOW_PASS);
        let saved = story.fill();
        story.flood(saved, 1800, 5 * MS);
        story.delete(saved / 2..saved);
        story.require_puts_to_resume(saved - 1);
    }
}

#[test]
fn history_is_dropped_only_once_an_acceptor_with_room_has_been_away_for_a_minute() {
    require_history_to_last_a_minute(|_| {});
    // A shortage at all seven drops it at once, and must not shorten the later wait.
    require_history_to_last_a_minute(|story| {
        let saved = story.fill();
        story.delete(saved / 2..saved);
        story.require_puts_to_resume(saved - 1);
    });
}

/// K189. In the control the leader has noticed the crash before the puts come.
#[test]
#[should_panic(expected = "deletes stay refused")]
fn puts_just_after_a_crash_leave_two_low_acceptors_room_for_deletes() {
    let [later, at_once] = [3000 * MS, Duration::ZERO].map(|pause| {
        let mut story =
            with_small_disks(Small::Acceptors, Sharing::Shamir, 1024, RESERVE_BYTES, QUICK_PASS);
        let saved = story.fill();
        story.world.acceptors[2..].iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
        story.wait(1000 * MS);
        story.crash_for_good(&[Node::Acceptor(AcceptorId(6))]);
        story.wait(pause);
        for key in saved..saved + 40 {
            story.send(Operation::Put { key, bytes: RECORD_BYTES });
            story.wait(15 * MS);
        }
        story.wait(70_000 * MS);
        story.send(Operation::Delete { keys: 2..3 });
        story.wait(5000 * MS);
        assert!(story.is_served(), "reads have stopped");
        let is_deleted = !story.has_record(2);
        story.world.condemned.clear();
        story.world.start(Node::Acceptor(AcceptorId(6)));
        story.delete(2..3);
        is_deleted
    });
    assert!(later, "the control takes no delete");
    assert!(at_once, "deletes stay refused");
}

/// VA2 and UP14.
#[test]
fn a_pass_that_makes_the_disks_low_costs_no_history_and_no_put() {
    for (small, pass) in [
        (Small::Acceptors, Pass::Values),
        (Small::Keepers, Pass::Values),
        (Small::Keepers, Pass::Headers),
    ] {
        let mut story = with_records(small, if pass == Pass::Values { 100 } else { 1024 });
        let oldest = story.oldest_revision();
        story.leave_room(small, RESERVE_BYTES + 2000);
        story.wait(1000 * MS);
        assert!(!is_low(&mut story.world));
        story.world.ask_for_a_pass(pass);
        story.require("the pass to make the disks low", is_low);
        story.send(Operation::Put { key: 100, bytes: 10 });
        story.wait_out_a_pass();
        assert_eq!(story.oldest_revision(), oldest, "{small:?}, {pass:?}");
        assert!(story.has_record(100), "{small:?}, {pass:?}");
        let leader = usize::from(story.leader().0);
        assert_eq!(story.world.keepers[leader].usage().unwrap().pass, None);
    }
}

/// K108.
#[test]
fn a_disk_that_is_barely_low_costs_only_the_oldest_history() {
    for (small, separate_value_bytes, short_bytes) in [
        (Small::Keepers, 1024, RESERVE_BYTES * 3 / 8),
        (Small::Keepers, 100, RESERVE_BYTES / 2),
        (Small::Acceptors, 1024, RESERVE_BYTES / 8),
        (Small::Acceptors, 100, RESERVE_BYTES / 8),
    ] {
        eprintln!("{small:?}, values from {separate_value_bytes} bytes");
        let mut story = with_records(small, separate_value_bytes);
        story.delete(10..60);
        let revision = story.world.cx.oracle.history.latest().revision();
        story.wait(1000 * MS);
        assert!(story.oldest_revision() < revision - 40);
        story.leave_room(small, RESERVE_BYTES - short_bytes);
        story.require("the disks to be low", is_low);
        story.wait(70_000 * MS);
        assert!(story.oldest_revision() < revision, "all history is gone");
        assert!(!is_low(&mut story.world), "too little is gone");
    }
}

/// K165.
#[test]
fn a_lone_keeper_whose_quota_is_too_small_for_the_records_keeps_the_history() {
    for separate_value_bytes in [1024, 100] {
        let mut story = with_records(Small::Keepers, separate_value_bytes);
        story.leave_room(Small::Keepers, 1 << 20);
        story.delete(50..60);
        story.wait(1000 * MS);
        let oldest = story.oldest_revision();
        let keepers = [0, 1, 2].map(|id| Node::Keeper(KeeperId(id)));
        story.crash_for_good(&keepers);
        story.world.cx.scenario.store.quota_bytes = Some(30 * RECORD_BYTES as u64);
        story.world.condemned.remove(0);
        story.world.start(keepers[0]);
        story.require("the keeper to be low", is_low);
        story.wait(100_000 * MS);
        assert_eq!(story.oldest_revision(), oldest, "the history is gone");
        // UA2: a disk that is low as well costs only what it lacks.
        let revision = story.world.cx.oracle.history.latest().revision();
        story.leave_room(Small::Keepers, RESERVE_BYTES - 1000);
        story.wait(80_000 * MS);
        assert!((oldest + 1..revision).contains(&story.oldest_revision()), "none or all is gone");
        story.leave_room(Small::Keepers, 1 << 20);
        // Deleting still makes room.
        story.delete(1..50);
        story.wait(60_000 * MS);
        story.require_puts_to_resume(100);
    }
}

#[test]
fn a_liar_that_claims_to_be_low_pauses_no_pass() {
    let mut story = calm(small_files(1, RESERVE_BYTES), |scenario| {
        scenario.store.redeal_pace = config::Pace::fixed(5000);
        (scenario.store.batch_bytes_max, scenario.workload.pause_max) = (200, 5 * MS);
    });
    story.require_service("the first start");
    story.enlist(3, Plot::always(&[Lie::LowOnSpace]));
    (40..48).for_each(|key| story.put(key));
    story.wait(1000 * MS);
    let end = story.world.cx.oracle.votes.end();
    story.world.ask_for_a_pass(Pass::Values);
    story.wait(10_000 * MS);
    let leader = usize::from(story.leader().0);
    assert!(story.world.keepers[leader].usage().unwrap().dealt_from >= end, "the pass has paused");
}

/// TE1.
#[test]
fn another_shards_pass_costs_no_history_and_no_put() {
    for small in [Small::Acceptors, Small::Keepers] {
        let mut story = with_records(small, 1024);
        let (oldest, account) =
            (story.oldest_revision(), story.world.cx.scenario.store.account.clone());
        account.post(9u8, Claim { is_passing: true, ..Claim::default() });
        story.wait(2000 * MS);
        story.leave_room(small, RESERVE_BYTES * 5 / 8);
        story.require("the disks to be low", is_low);
        story.send(Operation::Put { key: 100, bytes: 10 });
        story.wait(100_000 * MS);
        assert_eq!(story.oldest_revision(), oldest, "{small:?}");
        assert!(story.has_record(100), "{small:?}");

        account.post(9u8, Claim::default());
        story.wait(70_000 * MS);
        assert!(story.oldest_revision() > oldest, "{small:?}: deleting would make no room");
    }
}

#[test]
fn garbage_that_makes_the_disks_low_costs_no_history() {
    for small in [Small::Acceptors, Small::Keepers] {
        let mut story = with_records(small, 1024);
        // So that nothing cleans the garbage too soon.
        story.leave_room(small, RESERVE_BYTES + 200_000);
        story.delete(30..60);
        let revision = story.world.cx.oracle.history.latest().revision();
        story.send(Operation::Compact { revision });
        story.delete(0..2);
        story.wait(1000 * MS);
        story.leave_room(small, RESERVE_BYTES - 1000);
        story.require("the disks to be low", is_low);
        story.require_puts_to_resume(100);
        assert_eq!(story.oldest_revision(), revision, "{small:?}");
    }
}

/// TO7. No reading of the leader's clock is saved meanwhile, which is not a clock that was set.
#[test]
fn a_stall_on_full_disks_moves_no_date() {
    for (small, fails_over) in
        [(Small::Acceptors, true), (Small::Acceptors, false), (Small::Keepers, true)]
    {
        let history_age = Duration::from_secs(320);
        let mut story = calm(Tuning { history_age, ..small_files(1024, RESERVE_BYTES) }, |_| {});
        story.require_service("the first start");
        story.world.cx.oracle.history.may_lack_space = true;
        for _ in 0..2 {
            story.send(Operation::Put { key: 1, bytes: 10 });
            story.wait(1000 * MS);
        }
        let since = story.history().since.unwrap();
        story.leave_room(small, 0);
        story.wait(30_000 * MS);
        let old = Node::Keeper(story.leader());
        if fails_over {
            story.world.kill(old);
        }
        story.leave_room(small, 1 << 20);
        if fails_over {
            story.world.start(old);
        }
        story.require_puts_to_resume(100);
        story.wait(1000 * MS);
        assert_eq!(story.history().since, Some(since), "{small:?}, {fails_over}");
    }
}

/// TQ1. The keeper in the middle hears the leader, though nothing commits.
#[test]
fn full_disks_and_one_cut_link_do_not_move_the_lead() {
    let mut story =
        with_small_disks(Small::Acceptors, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    story.require_the_lead_to_outlast_full_disks_and_a_cut();
}

/// TQ1. No value reaches the keeper in the middle, so it never says that it is keeping up.
#[test]
fn full_disks_and_one_cut_link_do_not_move_the_lead_beside_a_keeper_that_lags() {
    let mut story =
        with_small_disks(Small::Acceptors, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    story.send(Operation::Put { key: 2, bytes: RECORD_BYTES });
    story.wait(1000 * MS);
    story.trim();
    let middle = KeeperId((story.leader().0 + 2) % 3);
    story.world.kill(Node::Keeper(middle));
    story.world.keepers[usize::from(middle.0)].wipe();
    story.world.cx.oracle.votes.keeper_forgot();
    story.world.cx.network.starved.push(middle);
    story.world.start(Node::Keeper(middle));
    story.wait(3000 * MS);
    story.require_the_lead_to_outlast_full_disks_and_a_cut();
    assert!(story.world.keepers[usize::from(middle.0)].status(&story.world.cx).unwrap().unfit);
}

/// The others have room, and the log is far below the size at which it would be cleaned.
#[test]
fn an_acceptor_that_garbage_makes_low_has_it_cleaned() {
    let mut story = with_records(Small::Acceptors, 1024);
    story.world.acceptors.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.delete(10..60);
    let revision = story.world.cx.oracle.history.latest().revision();
    story.send(Operation::Compact { revision });
    story.wait(5000 * MS);
    let disk = story.world.acceptors[0].machine.disk.clone();
    disk.set_capacity((1 << 20) - disk.free_bytes().unwrap() + RESERVE_BYTES - 10_000);
    story.send(Operation::Put { key: 100, bytes: 10 });
    story.wait(10_000 * MS);
    assert!(disk.free_bytes().unwrap() > RESERVE_BYTES, "it stays low");
}

/// One of them has been overwritten.
fn with_records(small: Small, separate_value_bytes: usize) -> Story {
    let tuning = Tuning {
        segment_bytes: 10_000,
        log_bytes_floor: 1 << 20,
        ..small_files(separate_value_bytes, RESERVE_BYTES)
    };
    let mut story = calm(tuning, |scenario| {
        (scenario.sharing, scenario.store.gc_job_bytes) = (Sharing::Shamir, 1000);
        scenario.store.redeal_pace = config::Pace::fixed(20_000);
    });
    story.require_service("the first start");
    story.world.cx.oracle.history.may_lack_space = true;
    for key in (0..60).chain([0]) {
        story.send(Operation::Put { key, bytes: RECORD_BYTES });
        story.wait(50 * MS);
    }
    // The journals give their space back.
    story.leave_room(small, RESERVE_BYTES + 10_000);
    story.send(Operation::Put { key: 60, bytes: RECORD_BYTES });
    story.wait(40_000 * MS);
    story
}

fn is_low(world: &mut World) -> bool {
    world.keepers.iter().any(|it| it.status(&world.cx).is_some_and(|it| it.low_on_space))
}

/// Deleted records are history, and take their room until that is dropped.
fn require_history_to_last_a_minute(before: fn(&mut Story)) {
    let mut story =
        with_small_disks(Small::Acceptors, Sharing::Shamir, 1024, RESERVE_BYTES, QUICK_PASS);
    before(&mut story);
    story.world.acceptors[2..].iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.wait(1000 * MS);
    story.crash_for_good(&[Node::Acceptor(AcceptorId(6))]);
    let saved = story.fill();
    story.delete(saved / 2..saved);
    for _ in 0..20 {
        story.send(Operation::Put { key: saved - 1, bytes: RECORD_BYTES });
        story.wait(1000 * MS);
    }
    assert!(!story.has_record(saved - 1), "the history is gone");
    story.wait(40_000 * MS);
    story.require_puts_to_resume(saved - 1);

    // Overwriting fills the disks again, with nothing but history.
    let mut saved_at = story.world.cx.now;
    for _ in 0..600 {
        let before = story.world.cx.oracle.history.latest().revision_of(0);
        story.send(Operation::Put { key: 0, bytes: RECORD_BYTES });
        story.wait(50 * MS);
        if story.world.cx.oracle.history.latest().revision_of(0) > before {
            saved_at = story.world.cx.now;
        }
        assert!(story.world.cx.now - saved_at < 10_000 * MS, "puts wait for another minute");
    }
}

#[test]
fn a_leader_rebuilds_no_more_values_than_its_disk_takes() {
    let mut story = with_small_disks(Small::Keepers, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    story.fill();
    for id in 0..3 {
        story.world.kill(Node::Keeper(KeeperId(id)));
        story.world.keepers[usize::from(id)].wipe();
        story.world.cx.oracle.votes.keeper_forgot();
        story.world.keepers[usize::from(id)].machine.disk.set_capacity(RESERVE_BYTES + 20_000);
        story.world.start(Node::Keeper(KeeperId(id)));
    }
    story.wait(10_000 * MS);
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.require_service("the disks have grown");
}

/// A larger page would be dropped, and asked for again without end.
#[test]
fn a_standby_asks_for_no_more_values_than_its_disk_takes() {
    let (mut story, _) = with_a_standby_that_asks_for_values(CRAMPED_BYTES);
    story.wait(5000 * MS);
    let asked_bytes = u64::from(story.world.cx.network.asked_bytes_max);
    assert!(asked_bytes <= CRAMPED_BYTES - RESERVE_BYTES, "it asked for {asked_bytes} bytes");
}

/// Someone else fills its disk while the page is on its way.
#[test]
fn a_standby_drops_a_page_of_values_that_no_longer_fits() {
    [600 * MS, 2000 * MS].into_iter().for_each(drops_a_page_that_is_delayed);
}

fn drops_a_page_that_is_delayed(delay: Duration) {
    let (mut story, id) = with_a_standby_that_asks_for_values(1 << 20);
    let standby = usize::from(id.0);
    story.world.cx.network.distant_keeper = Some((id, delay));
    story.world.keepers[standby].machine.disk.set_capacity(0);
    let until = story.world.cx.now + 5000 * MS;
    while story.world.cx.now < until {
        story.world.step();
        assert_eq!(story.world.keepers[standby].supplied_bytes(), 0);
    }
    story.world.cx.network.distant_keeper = None;
    story.world.keepers[standby].machine.disk.set_capacity(1 << 20);
    story.wait(10_000 * MS);
    assert!(!story.world.keepers[standby].status(&story.world.cx).unwrap().unfit);
}

/// The others get from it what it has, and so never lack fewer.
#[test]
fn a_leader_with_no_room_for_its_values_gives_way() {
    // With the second, the values fit only in the reserve.
    for room_bytes in [1 << 20, 150_000] {
        let mut story = with_new_keepers([CRAMPED_BYTES, CRAMPED_BYTES, room_bytes], 100);
        story.wait(15_000 * MS);
        assert_eq!((story.world.leader(), story.is_served()), (Some(KeeperId(2)), true));
    }
}

#[test]
fn the_lead_does_not_go_round_when_no_keeper_has_room_for_its_values() {
    let mut story = with_new_keepers([CRAMPED_BYTES, 50_000, 50_000], 100);
    story.wait(20_000 * MS);
    let ballot = story.last_ballot();
    story.wait(30_000 * MS);
    assert_eq!((story.last_ballot(), story.is_served()), (ballot, true));
    let grown = usize::from((story.leader().0 + 1) % 3);
    story.world.keepers[grown].machine.disk.set_capacity(1 << 20);
    story.wait(10_000 * MS);
    assert!(story.is_served() && story.takes_puts());
}

/// K144. It fetches each value that is read from the acceptors.
#[test]
fn a_leader_with_no_room_for_its_values_serves_if_no_keeper_has_more() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    // So that the refill comes in pages, of which some fit.
    story.world.cx.scenario.tuning.window_bytes = 6000;
    for node in [0, 1, 2].map(|id| Node::Keeper(KeeperId(id))) {
        story.world.kill(node);
        story.world.start(node);
    }
    story.wait(20_000 * MS);
    assert!(story.is_served(), "nothing is served");
    assert!(is_low(&mut story.world) && !story.takes_puts());
    story.delete(2..4);
    story.wait(70_000 * MS);
    assert!(story.world.keepers.iter().all(|it| !it.usage().unwrap().low_on_space));
    story.require_reads_after_a_failover();

    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.require_puts_to_resume(NEW_KEY);
    story.wait(10_000 * MS);
    assert!(story.oldest_revision() <= 1, "the refill has cost history");
}

/// UB2. Its own values would fit if it took the reserve, but not beside those of another shard.
#[test]
fn a_refill_leaves_the_reserve_alone_if_the_values_of_all_shards_do_not_fit() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    let lack = Claim { lacking_bytes: 100_000, ..Claim::default() };
    story.world.cx.scenario.store.account.post(9u8, lack);
    story.wait(5000 * MS);
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(150_000));
    story.wait(90_000 * MS);
    assert!(story.is_served());
    let free = Vec::from_iter(story.world.keepers.iter().map(|it| it.machine.disk.free_bytes()));
    assert!(story.world.keepers.iter().all(|it| !it.usage().unwrap().low_on_space), "{free:?}");
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.require_puts_to_resume(NEW_KEY);
    story.wait(10_000 * MS);
    assert!(story.oldest_revision() <= 1, "the refill has cost history");
}

/// UC2. In the control the other shard's log arrives before the refill.
#[test]
#[should_panic(expected = "the first shard's refill has cost history")]
fn a_refill_leaves_the_reserve_alone_if_another_shards_log_comes_late() {
    let [early, late] = [0, 10_000].map(|delay| {
        let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
        let account = story.world.cx.scenario.store.account.clone();
        let lack = Claim { lacking_bytes: 100_000, ..Claim::default() };
        account.post(9u8, if delay == 0 { lack } else { Claim::default() });
        story.wait(5000 * MS);
        story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(150_000));
        story.wait(delay * MS);
        account.post(9u8, lack);
        story.keeps_the_history()
    });
    assert!(early, "the control has lost history");
    assert!(late, "the first shard's refill has cost history");
}

/// UD4. In the control they do not fit at all.
#[test]
#[should_panic(expected = "the refill has cost history")]
fn values_that_fit_only_in_the_reserve_cost_no_history() {
    let [smaller, larger] =
        [CRAMPED_BYTES, 150_000].map(|bytes| with_new_keepers([bytes; 3], 100).keeps_the_history());
    assert!(smaller, "the control has lost history");
    assert!(larger, "the refill has cost history");
}

/// TV1.
#[test]
fn a_leader_with_no_room_for_its_values_refills_acceptors() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    story.wait(20_000 * MS);
    // One after the other, and then two at once.
    for numbers in [&[7][..], &[6], &[1, 2]] {
        let ids = Vec::from_iter(numbers.iter().map(|&it| AcceptorId(it)));
        for &id in &ids {
            story.world.kill(Node::Acceptor(id));
            story.world.acceptors[id.index()].wipe();
            story.world.cx.oracle.accusations.rolled_back(id);
            story.world.start(Node::Acceptor(id));
        }
        story.require("every fragment", |world| {
            ids.iter().all(|id| world.acceptors[id.index()].is_whole(&world.cx))
        });
    }
    assert!(story.is_served() && is_low(&mut story.world) && !story.takes_puts());
}

/// TV3. Each read brings the values that the keepers lack into memory, where the pass finds them.
#[test]
fn a_redeal_does_not_fill_keepers_that_have_no_room_for_their_values() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    story.wait(20_000 * MS);
    let (leader, end) = (usize::from(story.leader().0), story.world.cx.oracle.votes.end());
    story.world.ask_for_a_pass(Pass::Values);
    for _ in 0..600 {
        story.world.call(leader, false);
        story.wait(100 * MS);
        let free_bytes = story.world.keepers[leader].machine.disk.free_bytes().unwrap();
        assert!(free_bytes > RESERVE_BYTES / 2, "only {free_bytes} bytes are left");
    }
    story.delete(2..4);
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.require("the pass to end", |world| {
        world.keepers[leader].usage().unwrap().dealt_from >= end
    });
}

#[test]
fn deleting_records_makes_room_for_the_values_that_keepers_lack() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    story.wait(20_000 * MS);
    story.delete(2..90);
    let revision = story.world.cx.oracle.history.latest().revision();
    story.send(Operation::Compact { revision });
    story.require_puts_to_resume(NEW_KEY);
}

/// The values come with the log that it recovers, and it cannot write them.
#[test]
fn a_leader_with_no_room_for_its_log_gives_way_for_good() {
    let mut story = with_new_keepers([50_000, 1 << 20, 1 << 20], 1);
    // So that no other keeper is fit yet when the lead has moved.
    story.world.cx.network.starved = vec![KeeperId(1), KeeperId(2)];
    story.wait(10_000 * MS);
    let ballot = story.last_ballot();
    assert_ne!(story.leader(), KeeperId(0));
    story.wait(20_000 * MS);
    story.world.cx.network.starved.clear();
    story.wait(20_000 * MS);
    assert_eq!((story.last_ballot(), story.is_served()), (ballot, true));
}

/// The others restart with larger disks.
#[test]
fn a_leader_with_no_room_that_hears_no_keeper_is_replaced() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    story.wait(20_000 * MS);
    let cramped = story.leader();
    story.part_keepers_from(cramped);
    for node in story.keepers_but(cramped) {
        story.world.kill(node);
        story.world.machine(node).0.disk.set_capacity(1 << 20);
        story.world.start(node);
    }
    story.wait(30_000 * MS);
    assert_ne!(story.leader(), cramped);
    assert!(story.is_served());
}

#[test]
fn the_lead_does_not_go_round_when_keepers_with_no_room_cannot_hear_each_other() {
    let mut story = with_new_keepers([CRAMPED_BYTES; 3], 100);
    (0..2).for_each(|id| story.part_keepers_from(KeeperId(id)));
    story.wait(60_000 * MS);
    let ballot = story.last_ballot();
    story.wait(90_000 * MS);
    assert_eq!((story.last_ballot(), story.is_served()), (ballot, true));
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    story.wait(15_000 * MS);
    assert!(story.is_served() && story.takes_puts());
}

/// Someone else fills its disk just as an entry arrives. It lacks no value, and is not behind.
#[test]
fn a_standby_that_cannot_write_what_it_has_taken_is_unfit() {
    let mut story = with_small_disks(Small::Keepers, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    let standby = usize::from(story.leader().0 + 1) % 3;
    let is_unfit =
        |story: &Story| story.world.keepers[standby].status(&story.world.cx).unwrap().unfit;
    story.wait(3000 * MS);
    assert!(!is_unfit(&story));
    story.fill_disk_as_a_put_arrives(standby);
    story.wait(5000 * MS);
    assert!(is_unfit(&story));
    story.world.keepers[standby].machine.disk.set_capacity(1 << 20);
    story.wait(3000 * MS);
    assert!(!is_unfit(&story));
}

/// The entry that it cannot write makes its disk seem slow, and the others have none to write.
#[test]
fn a_full_leader_does_not_give_way_to_a_keeper_that_is_as_full() {
    let mut story = with_small_disks(Small::Keepers, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    let (leader, ballot) = (story.leader(), story.last_ballot());
    let own = usize::from(leader.0);
    (1..3).for_each(|it| story.world.keepers[(own + it) % 3].machine.disk.set_capacity(0));
    story.wait(200 * MS);
    story.fill_disk_as_a_put_arrives(own);
    story.wait(1000 * MS);
    assert!(story.world.keepers[own].usage().is_some_and(|it| it.unwritten_bytes > 0));
    story.wait(20_000 * MS);
    assert_eq!((story.last_ballot(), story.is_served()), (ballot, true));
    let heir = (own + 1) % 3;
    story.world.keepers[heir].machine.disk.set_capacity(1 << 20);
    story.require_puts_to_resume(2);
}

/// They are left less than an eighth of their reserve, just as a put is on its way.
#[test]
fn acceptors_give_their_last_room_to_a_new_leader_and_to_a_restart() {
    let mut story =
        with_small_disks(Small::Acceptors, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    story.leave_room(Small::Acceptors, RESERVE_BYTES / 10);
    for key in 1..3 {
        story.send(Operation::Put { key, bytes: RECORD_BYTES });
        story.wait(2 * MS);
    }
    story.wait(1000 * MS);
    for id in 1..=3 {
        story.world.kill(Node::Acceptor(AcceptorId(id)));
        story.world.start(Node::Acceptor(AcceptorId(id)));
    }
    story.wait(2000 * MS);
    assert!(story.is_served());
    story.require_reads_after_a_failover();
}

/// Of a hundred records, so many are `trimmed`. Then every keeper gets an empty disk of the given
/// size, and the first one leads.
fn with_new_keepers(capacities: [u64; 3], trimmed: u8) -> Story {
    let mut story = with_small_disks(Small::Keepers, Sharing::Ssms, 100, RESERVE_BYTES, QUICK_PASS);
    story.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
    for count in 1..=100 {
        story.send(Operation::Put { key: count + 1, bytes: RECORD_BYTES });
        story.wait(50 * MS);
        if count == trimmed {
            story.trim();
        }
    }
    story.wait(3000 * MS);
    let nodes = [0, 1, 2].map(|id| Node::Keeper(KeeperId(id)));
    story.crash_for_good(&nodes);
    for (host, bytes) in story.world.keepers.iter_mut().zip(capacities) {
        host.wipe();
        host.machine.disk.set_capacity(bytes);
        story.world.cx.oracle.votes.keeper_forgot();
    }
    story.world.condemned.remove(0);
    story.world.start(nodes[0]);
    story.require("a campaign", |world| world.leader().is_some());
    story.world.condemned.clear();
    nodes[1..].iter().for_each(|&node| story.world.start(node));
    story
}

/// It has come back with an empty disk of the given size, and its first request has just left.
fn with_a_standby_that_asks_for_values(capacity: u64) -> (Story, KeeperId) {
    let mut story = with_new_keepers([1 << 20; 3], 100);
    story.wait(15_000 * MS);
    let id = KeeperId((story.leader().0 + 1) % 3);
    story.world.kill(Node::Keeper(id));
    let host = &mut story.world.keepers[usize::from(id.0)];
    host.wipe();
    host.machine.disk.set_capacity(capacity);
    story.world.cx.oracle.votes.keeper_forgot();
    story.world.cx.network.asked_bytes_max = 0;
    story.world.start(Node::Keeper(id));
    let deadline = story.world.cx.now + 10_000 * MS;
    while story.world.cx.network.asked_bytes_max == 0 {
        assert!(story.world.cx.now < deadline, "it asks for no values");
        story.world.step();
    }
    (story, id)
}

fn every_kind(small: Small, reserve_bytes: u64) {
    for sharing in [Sharing::Ssms, Sharing::Shamir] {
        for separate_value_bytes in [1024, 100] {
            eprintln!("{small:?}, {sharing:?}, values from {separate_value_bytes} bytes");
            let mut story =
                with_small_disks(small, sharing, separate_value_bytes, reserve_bytes, QUICK_PASS);
            let saved = story.fill();
            story.require_refused_puts_to_take_no_slot(saved);
            for _ in 0..2 {
                story.flood(saved, 600, 2 * MS);
                story.require_reads_after_a_failover();
            }
            story.delete(saved / 2..saved);
            story.require_puts_to_resume(saved - 1);
        }
    }
}

fn small_files(separate_value_bytes: usize, reserve_bytes: u64) -> Tuning {
    Tuning {
        segment_bytes: 2000,
        batch_bytes_max: 2000,
        reserve_bytes,
        separate_value_bytes,
        ..Tuning::default()
    }
}

fn with_small_disks(
    small: Small,
    sharing: Sharing,
    separate_value_bytes: usize,
    reserve_bytes: u64,
    pass_bytes_per_second: u64,
) -> Story {
    let tuning = small_files(separate_value_bytes, reserve_bytes);
    let mut story = calm(tuning, |scenario| {
        scenario.sharing = sharing;
        scenario.store.gc_job_bytes = 1000;
        scenario.store.idle_cleaning_bytes_per_second = pass_bytes_per_second;
    });
    story.require_service("the first start");
    let world = &mut story.world;
    world.cx.oracle.history.may_lack_space = true;
    let (machines, room_bytes) = match (small, sharing) {
        (Small::Keepers, _) => {
            (Vec::from_iter(world.keepers.iter().map(|it| &it.machine)), 100_000)
        }
        (Small::Acceptors, _) => (
            Vec::from_iter(world.acceptors.iter().map(|it| &it.machine)),
            if sharing == Sharing::Ssms { 45_000 } else { 100_000 },
        ),
    };
    machines.iter().for_each(|it| it.disk.set_capacity(reserve_bytes + room_bytes));
    story
}

impl Story {
    fn send(&mut self, operation: Operation) {
        let leader = usize::from(self.leader().0);
        self.world.keepers[leader].call(Some(operation), &mut self.world.cx);
    }

    fn leave_room(&mut self, small: Small, free_bytes: u64) {
        let machines = match small {
            Small::Keepers => Vec::from_iter(self.world.keepers.iter().map(|it| &it.machine)),
            Small::Acceptors => Vec::from_iter(self.world.acceptors.iter().map(|it| &it.machine)),
        };
        for disk in machines.iter().map(|it| &it.disk) {
            let used_bytes: u64 = disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum();
            disk.set_capacity(used_bytes + free_bytes);
        }
    }

    fn oldest_revision(&mut self) -> i64 {
        self.history().oldest_revision
    }

    /// Whether all of it outlasts the wait for room.
    fn keeps_the_history(&mut self) -> bool {
        self.wait(90_000 * MS);
        assert!(self.is_served(), "nothing is served");
        self.world.keepers.iter().for_each(|it| it.machine.disk.set_capacity(1 << 20));
        self.require_puts_to_resume(NEW_KEY);
        self.wait(10_000 * MS);
        self.oldest_revision() <= 1
    }

    fn history(&mut self) -> records::History {
        let leader = usize::from(self.leader().0);
        records::History::of(&self.world.keepers[leader].snapshot().unwrap()).unwrap()
    }

    fn part_keepers_from(&mut self, id: KeeperId) {
        let until = self.world.cx.now + 1_000_000 * MS;
        self.part_until(Node::Keeper(id), &self.keepers_but(id), until);
    }

    /// The cut is between the leader and the keeper after it.
    fn require_the_lead_to_outlast_full_disks_and_a_cut(&mut self) {
        self.leave_room(Small::Acceptors, RESERVE_BYTES / 5);
        self.send(Operation::Put { key: 1, bytes: 10 });
        self.wait(5000 * MS);
        let (leader, ballot) = (self.leader(), self.last_ballot());
        let (standby, until) = (KeeperId((leader.0 + 1) % 3), self.world.cx.now + 1_000_000 * MS);
        self.part_until(Node::Keeper(leader), &[Node::Keeper(standby)], until);
        self.wait(25_000 * MS);
        assert_eq!(self.last_ballot(), ballot);
    }

    /// Whether the leader answers a read.
    fn is_served(&mut self) -> bool {
        let (leader, since) = (usize::from(self.leader().0), self.world.cx.now);
        self.world.call(leader, false);
        self.wait(1000 * MS);
        self.world.keepers[leader].served[1] >= since
    }

    fn fill_disk_as_a_put_arrives(&mut self, keeper: usize) {
        self.send(Operation::Put { key: 1, bytes: RECORD_BYTES });
        let deadline = self.world.cx.now + 100 * MS;
        while self.world.keepers[keeper].usage().is_none_or(|it| it.unwritten_bytes == 0) {
            assert!(self.world.cx.now < deadline, "the put has not arrived");
            self.world.step();
        }
        self.world.keepers[keeper].machine.disk.set_capacity(0);
    }

    fn takes_puts(&mut self) -> bool {
        self.send(Operation::Put { key: NEW_KEY, bytes: RECORD_BYTES });
        self.wait(1000 * MS);
        self.has_record(NEW_KEY)
    }

    fn has_record(&self, key: u8) -> bool {
        self.world.cx.oracle.history.latest().revision_of(key) > 0
    }

    /// Returns the first key that is refused for good.
    fn fill(&mut self) -> u8 {
        let is_refused = |&key: &u8| {
            !(0..40).any(|_| {
                self.send(Operation::Put { key, bytes: RECORD_BYTES });
                self.wait(50 * MS);
                self.has_record(key)
            })
        };
        let saved = (0..ABSENT_KEY).find(is_refused).expect("the disks fill up");
        assert!(saved > 30, "only {saved} records fitted");
        saved
    }

    fn require_refused_puts_to_take_no_slot(&mut self, key: u8) {
        for _ in 0..5 {
            let (end, cleaned) = (self.world.cx.oracle.votes.end(), self.cleaned_to());
            for _ in 0..50 {
                self.send(Operation::Put { key, bytes: RECORD_BYTES });
                self.wait(10 * MS);
            }
            // Dropping history and cleaning take slots of their own.
            if self.cleaned_to() == cleaned {
                return assert_eq!(self.world.cx.oracle.votes.end(), end);
            }
        }
        panic!("refused puts keep the log turning over");
    }

    fn cleaned_to(&mut self) -> (i64, Slot) {
        (self.oldest_revision(), self.world.cx.oracle.latest_trim_proposed())
    }

    /// It gets 100 s, and 30 more each time that it stands still on low disks, as a `redeal` does.
    fn wait_out_a_pass(&mut self) {
        let (began, leader) = (self.world.cx.now, usize::from(self.leader().0));
        let (mut allowed, mut still_for) = (100_000 * MS, 0);
        while self.world.cx.now - began < allowed {
            let end = self.world.cx.oracle.votes.end();
            self.wait(1000 * MS);
            still_for = if self.world.cx.oracle.votes.end() == end { still_for + 1 } else { 0 };
            let is_passing = self.world.keepers[leader].usage().unwrap().pass.is_some();
            if still_for == 20 && is_passing && is_low(&mut self.world) {
                allowed = (allowed + 30_000 * MS).min(310_000 * MS);
            }
        }
    }

    /// Sends several reserves' worth of commands that free nothing, faster than they can be cleaned.
    fn flood(&mut self, new_key: u8, rounds: usize, pause: Duration) {
        for _ in 0..rounds {
            for _ in 0..10 {
                self.send(Operation::Delete { keys: ABSENT_KEY..ABSENT_KEY + 1 });
            }
            self.send(Operation::Put { key: new_key, bytes: RECORD_BYTES });
            self.wait(pause);
        }
    }

    fn require_reads_after_a_failover(&mut self) {
        let (old, since) = (self.leader(), self.world.cx.now);
        self.world.kill(Node::Keeper(old));
        let other = usize::from(old.0 + 1) % 3;
        self.require("a read after a failover", |world| {
            world.call(other, false);
            world.keepers[other].served[1] > since
        });
        self.world.start(Node::Keeper(old));
    }

    fn require_puts_to_resume(&mut self, key: u8) {
        self.require("puts to resume", |world| {
            let put = Operation::Put { key, bytes: RECORD_BYTES };
            world.keepers[0].call(Some(put), &mut world.cx);
            world.cx.oracle.history.latest().revision_of(key) > 0
        });
    }

    fn delete(&mut self, keys: std::ops::Range<u8>) {
        for key in keys.rev() {
            self.require("a delete to get through", |world| {
                let delete = Operation::Delete { keys: key..key + 1 };
                world.keepers[0].call(Some(delete), &mut world.cx);
                world.cx.oracle.history.latest().revision_of(key) == 0
            });
        }
    }
}
