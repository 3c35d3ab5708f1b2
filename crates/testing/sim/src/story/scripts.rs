//! Scripts, in a world with no faults but the ones that they name. Most are bugs that a seed once
//! found: the seed itself changes its course with every change to the code.

use std::time::Duration;

use config::Tuning;
use paxos::{AcceptorId, KeeperId, Quorums, Sharing, Slot};

use super::Story;
use crate::context::{Dice, Node};
use crate::network::Cut;
use crate::scenario::{CLUSTER, SHARD, Scenario, Seating, Weather, Workload};
use crate::world::World;

pub(super) const MS: Duration = Duration::from_millis(1);

#[test]
fn an_acceptor_that_never_held_a_share_is_not_taken_for_wiped() {
    let mut story = calm(Tuning::default(), |_| {});
    story.world.condemned = vec![acceptor(7)];
    story.require_service("the first start");

    // The fate of this slot depends on how many acceptors may have lost it.
    story.leave_a_slot_on_two_acceptors();
    story.world.nodes().into_iter().for_each(|node| story.world.kill(node));
    story.world.acceptors[2..4].iter_mut().for_each(|host| host.wipe());

    story.world.condemned.clear();
    story.world.nodes().into_iter().for_each(|node| story.world.start(node));
    story.require_service("a cold start with two disks wiped");
}

/// A keeper that has started since may have led a later term, and forgotten it.
#[test]
fn five_wiped_acceptors_are_refilled_only_if_every_keeper_has_stayed_up() {
    for restarts in [false, true] {
        let mut story = calm(Tuning::default(), |_| {});
        story.require_service("the first start");
        story.wait(1000 * MS);
        let standby = Node::Keeper(KeeperId((story.leader().0 + 1) % 3));
        let lost = Vec::from_iter((1..=5).map(acceptor).chain(restarts.then_some(standby)));
        lost.iter().for_each(|&node| story.world.kill(node));
        story.world.acceptors[..5].iter_mut().for_each(|host| host.wipe());
        lost.iter().for_each(|&node| story.world.start(node));
        story.wait(3000 * MS);
        let is_refilled = story.world.acceptors[0].rank() > paxos::Rank::default();
        assert_eq!(is_refilled, !restarts);
    }
}

#[test]
fn a_keeper_that_starts_over_is_not_outrun_by_the_trim_point() {
    let tuning = Tuning {
        segment_bytes: 600,
        log_bytes_floor: 0,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.workload.pause_max = 4 * MS);
    story.require_service("the first start");
    story.wait(200 * MS);

    story.wipe_a_standby();
    let since = story.world.cx.now;
    story.require_service("wiping a standby under load");
    assert!(story.world.cx.now - since < 1000 * MS, "it got there only by luck");
}

/// Nobody waits for its syncs, and while there is log to trim each write takes only a few entries.
#[test]
fn a_standby_that_is_fed_writes_as_fast_as_the_backup() {
    let small = Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Tuning::default() };
    let tuning = Tuning { history_bytes: Some(0), ..small };
    let mut story = calm(tuning, |it| (it.latency, it.job_time) = (MS / 4, MS / 10));
    story.require_service("the first start");
    story.wait(5000 * MS);
    let (leader, mut lag_max) = (usize::from(story.leader().0), 0);
    for key in (0..16).cycle().take(500) {
        let put = crate::oracle::Operation::Put { key, bytes: 900 };
        story.world.keepers[leader].call(Some(put), &mut story.world.cx);
        story.wait(2 * MS);
        let statuses = story.world.keepers.iter().filter_map(|host| host.status(&story.world.cx));
        let slowest = statuses.map(|it| it.applied).min().unwrap();
        lag_max = lag_max.max(story.world.cx.oracle.votes.end() - slowest);
    }
    // With 100 values of `STORY_SEED` the median was 7, and the most 63. This is a quarter more.
    assert!(lag_max < 80, "a standby was {lag_max} slots behind");
}

#[test]
fn a_leader_whose_clock_jumps_does_not_take_the_acceptors_for_slow() {
    jump_the_leaders_clock(|story, leader| {
        story.kill_keepers_but(leader);
        story.wait(3000 * MS);
    });
}

#[test]
fn a_leader_whose_clock_jumps_does_not_take_its_disk_for_hung() {
    jump_the_leaders_clock(|story, _| story.wait(500 * MS));
}

fn jump_the_leaders_clock(prepare: fn(&mut Story, Node)) {
    let mut story =
        calm(Tuning { window_slots: 1, ..Tuning::default() }, |it| it.latency = 10 * MS);
    story.require_service("the first start");
    let leader = story.leader();
    let (index, node) = (usize::from(leader.0), Node::Keeper(leader));
    prepare(&mut story, node);
    let ballot = story.world.keepers[index].ballot();
    let cut = Cut { until: story.world.cx.now + 200 * MS, holds: true };
    (1..=7).for_each(|id| story.world.cx.cut(acceptor(id), node, cut));
    story.world.call(index, true);
    story.wait(150 * MS);
    story.world.keepers[index].machine.clock.jump(60_000 * MS);
    story.wait(2000 * MS);
    assert_eq!(story.world.keepers[index].ballot(), ballot);

    // Nothing tells it that these shares were lost, so it has to give up on them.
    story.leave_a_slot_on_two_acceptors();
    story.require_service("losing shares");
}

/// Also returns the only standby, which is down, and far behind the trim point.
fn outrun_a_standby(window_bytes: usize) -> (Story, usize, Node) {
    let small = Tuning { segment_bytes: 600, log_bytes_floor: 0, ..Tuning::default() };
    let tuning = Tuning { window_bytes, history_bytes: Some(0), ..small };
    let mut story = calm(tuning, |scenario| {
        scenario.keepers = 2;
        scenario.workload.pause_max = 4 * MS;
    });
    story.world.cx.network.drops_appends = true;
    story.require_service("the first start");
    // For long enough that its last feed, and any retained log, are over.
    let standby = 1 - usize::from(story.leader().0);
    let node = Node::Keeper(story.world.keepers[standby].id);
    story.world.kill(node);
    story.wait(6000 * MS);
    (story, standby, node)
}

#[test]
fn a_keeper_whose_feed_is_late_starts_over_only_once() {
    let (mut story, standby, node) = outrun_a_standby(Tuning::default().window_bytes);
    story.world.cx.network.feed_lag = 500 * MS;
    story.world.start(node);
    let booted = story.world.keepers[standby].machine.life;
    story.wait(3000 * MS);
    assert_eq!(story.world.keepers[standby].machine.life - booted, 1);
}

#[test]
fn the_feeder_of_a_keeper_that_starts_over_keeps_its_disk_bound() {
    const BOUND: u64 = 100_000;
    let tuning = Tuning {
        segment_bytes: 2000,
        log_bytes_floor: BOUND,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.workload.pause_max = 4 * MS);
    story.require_service("the first start");
    let leader = usize::from(story.leader().0);
    let status = |world: &World, index: usize| world.keepers[index].status(&world.cx).unwrap();
    story.require("cleaning to begin", |world| status(world, leader).trim > Slot(0));

    let standby = story.wipe_a_standby();
    let (until, end) = (story.world.cx.now + 4000 * MS, status(&story.world, leader).applied);
    let mut peak = 0;
    while story.world.cx.now < until {
        story.wait(MS);
        peak = (0..3).map(|index| status(&story.world, index).disk_bytes).fold(peak, u64::max);
    }
    assert!(peak <= BOUND, "a keeper held {peak} bytes");
    assert!(status(&story.world, standby).trim > end, "the whole log should have turned over");
}

#[test]
fn a_retained_log_outlasts_a_pause_unless_that_takes_too_much_memory() {
    for (window_bytes, starts_over_again) in [(1 << 20, false), (4000, true)] {
        let (mut story, standby, node) = outrun_a_standby(window_bytes);
        story.world.start(node);
        let life = |story: &Story| story.world.keepers[standby].machine.life;
        let booted = life(&story);
        while life(&story) == booted {
            story.wait(MS);
        }
        story.world.keepers[standby].machine.paused_until = story.world.cx.now + 2000 * MS;
        story.require_service("a pause just after starting over");
        assert_eq!(life(&story) > booted + 1, starts_over_again);
    }
}

/// Its feed is a little late, so it lacks the last slots for as long as nobody leads.
#[test]
fn an_outage_does_not_make_a_standby_seem_to_be_catching_up() {
    for phase in 0..10 {
        let mut story = calm(Tuning::default(), |scenario| scenario.workload.pause_max = 10 * MS);
        story.require_service("the first start");
        let (leader, [_, standby]) = (Node::Keeper(story.leader()), story.standbys());
        let Node::Keeper(KeeperId(index)) = standby else { unreachable!() };
        story.wait(2000 * MS + 50 * MS * phase);
        story.world.cx.network.feed_lag = 5200 * MS;
        story.wait(30 * MS);
        story.world.cx.network.feed_lag = Duration::ZERO;
        let until = story.world.cx.now + 5000 * MS;
        (1..=3).for_each(|number| story.isolate(acceptor(number), until));
        story.isolate(leader, until);
        while story.world.cx.now < until + 1000 * MS {
            story.wait(5 * MS);
            let status = story.world.keepers[usize::from(index)].status(&story.world.cx).unwrap();
            assert_eq!(status.state, keeper::State::Standby, "in phase {phase}");
        }
    }
}

/// Delays the feed by five seconds, and requires that `meanwhile` gets next to nothing sent twice.
/// That is given the leader and its one standby.
fn require_one_feed(meanwhile: impl FnOnce(&mut Story, Node, Node)) {
    let mut story = calm(Tuning::default(), |scenario| {
        scenario.keepers = 2;
        scenario.workload.pause_max = 20 * MS;
    });
    story.world.cx.network.drops_appends = true;
    story.require_service("the first start");
    let leader = usize::from(story.leader().0);
    let [from, to] = [leader, 1 - leader].map(|index| Node::Keeper(story.world.keepers[index].id));
    let committed =
        |story: &Story| story.world.keepers[leader].status(&story.world.cx).unwrap().committed;
    let first = committed(&story);
    let network = &mut story.world.cx.network;
    (network.feed_lag, network.entries_fed) = (5000 * MS, 0);

    meanwhile(&mut story, from, to);
    let (slots, fed) = ((committed(&story) - first) as usize, story.world.cx.network.entries_fed);
    assert!(slots > 100 && fed < slots + 20, "{fed} entries were fed for {slots} slots");
}

#[test]
fn a_feed_that_is_late_is_not_sent_twice() {
    require_one_feed(|story, _, _| story.wait(10_000 * MS));
}

#[test]
fn a_standby_that_loses_sight_of_the_leader_is_not_sent_its_feed_again() {
    require_one_feed(|story, leader, standby| {
        for _ in 0..10 {
            let cut = Cut { until: story.world.cx.now + 500 * MS, holds: true };
            story.world.cx.cut(leader, standby, cut);
            story.wait(1000 * MS);
        }
    });
}

#[test]
fn a_feed_whose_end_was_lost_is_made_good_without_another_write() {
    let mut story = calm(Tuning::default(), |scenario| scenario.keepers = 2);
    story.world.cx.network.drops_appends = true;
    story.require_service("the first start");
    story.wait(1000 * MS);
    let leader = usize::from(story.leader().0);
    let [from, to] = [leader, 1 - leader].map(|index| Node::Keeper(story.world.keepers[index].id));
    // Too short for the standby to think the leader gone.
    let cut = Cut { until: story.world.cx.now + 100 * MS, holds: false };
    story.world.cx.cut(from, to, cut);
    story.world.call(leader, true);
    story.wait(200 * MS);

    let end = |story: &Story, index: usize| {
        story.world.keepers[index].status(&story.world.cx).unwrap().committed
    };
    let committed = end(&story, leader);
    assert!(end(&story, 1 - leader) < committed);
    story.wait(2000 * MS);
    assert!(end(&story, 1 - leader) >= committed);
}

#[test]
fn a_keeper_that_starts_over_still_answers_its_clients_writes() {
    let tuning = Tuning {
        segment_bytes: 600,
        log_bytes_floor: 0,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.workload.pause_max = 4 * MS);
    story.require_service("the first start");
    let standby = KeeperId((story.leader().0 + 1) % 3);
    story.world.kill(Node::Keeper(standby));
    story.wait(500 * MS);

    // Only the one write is sent, and it is under way before the keeper hears of the trim point.
    story.world.cx.scenario.workload.pause_max = Duration::from_hours(1);
    story.wait(10 * MS);
    story.world.start(Node::Keeper(standby));
    let (index, called_at) = (usize::from(standby.0), story.world.cx.now);
    let status = |world: &World| world.keepers[index].status(&world.cx).unwrap();
    let applied = status(&story.world).applied;
    story.world.call(index, true);
    story.require("the write's answer", |world| world.keepers[index].served[0] == called_at);
    story.require("it to have started over", |world| status(world).trim > applied);
}

#[test]
fn an_overloaded_leader_still_serves_a_standby_whose_clock_is_fast() {
    let tuning = Tuning { window_slots: 1, batch_commands_max: 1, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| {
        scenario.latency = 35 * MS;
        scenario.workload.pause_max = 30 * MS;
    });
    for (host, rate) in story.world.keepers.iter_mut().zip([700, 1400, 1400]) {
        host.machine.clock.rate = rate;
    }
    story.world.condemned = vec![Node::Keeper(KeeperId(1)), Node::Keeper(KeeperId(2))];
    story.require_service("the first start");
    story.wait(20_000 * MS);
    std::mem::take(&mut story.world.condemned).into_iter().for_each(|node| story.world.start(node));
    story.require_service("the queue has filled");
}

#[test]
fn a_keeper_that_is_far_behind_does_not_keep_a_slower_one_from_its_turn() {
    let tuning = Tuning { window_slots: 4, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| {
        scenario.keepers = 2;
        scenario.workload.pause_max = 20 * MS;
    });
    story.world.acceptors.iter_mut().for_each(|host| host.machine.clock.rate = 1400);
    story.require_service("the first start");
    let leader = usize::from(story.leader().0);
    let [ahead, behind] = [leader, 1 - leader].map(|it| Node::Keeper(story.world.keepers[it].id));
    story.world.kill(behind);
    story.wait(1000 * MS);
    story.world.kill(ahead);

    story.world.keepers[leader].machine.clock.rate = 700;
    story.world.keepers[1 - leader].machine.clock.rate = 1400;
    // Otherwise it may catch up first, and is then as good.
    story.world.cx.network.feed_lag = 2000 * MS;
    [ahead, behind].into_iter().for_each(|node| story.world.start(node));
    story.require("a campaign", |world| world.keepers.iter().any(|it| it.ballot().is_some()));
    assert!(story.world.keepers[1 - leader].ballot().is_none(), "the one behind campaigned");
    story.world.cx.network.feed_lag = Duration::ZERO;
    story.require_service("both keepers have restarted");
}

/// The one that is ahead needs the word of an acceptor whose clock is slow. So the other's turn comes,
/// however long it defers.
#[test]
fn a_keeper_that_is_far_behind_lets_its_turn_pass() {
    let tuning = Tuning { window_slots: 4, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| {
        scenario.keepers = 2;
        scenario.workload.pause_max = 20 * MS;
    });
    story.world.acceptors[4].machine.clock.rate = 10;
    story.world.cx.network.drops_appends = true;
    story.require_service("the first start");
    story.world.cx.network.feed_lag = 20_000 * MS;
    story.wait(1000 * MS);

    let (ahead, promised) = (Node::Keeper(story.leader()), story.world.acceptors[0].promised());
    let cut = Cut { until: story.world.cx.now + 16_000 * MS, holds: false };
    [6, 7].into_iter().for_each(|id| story.world.cx.cut(acceptor(id), ahead, cut));
    story.world.kill(ahead);
    story.world.start(ahead);
    story.wait(15_000 * MS);
    assert_eq!(story.world.acceptors[0].promised(), promised, "the one behind campaigned");
    story.world.cx.network.feed_lag = Duration::ZERO;
    story.require_service("the restart");
}

#[test]
fn a_new_leader_displaces_what_the_last_left_behind_without_waiting_for_a_write() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    story.leave_a_slot_on_two_acceptors();
    story.world.kill(Node::Keeper(story.leader()));
    story.require("every acceptor to hold only what is committed", |world| {
        let end = world.cx.oracle.votes.end();
        world.acceptors.iter().all(|host| host.votes_to() == Some(end))
    });
}

/// With three acceptors down the leader stays, and with five it steps down.
#[test]
fn requests_wait_out_a_failover_but_are_refused_at_once_in_a_long_outage() {
    for down in [3, 5] {
        let mut story = calm(Tuning::default(), |_| {});
        story.require_service("the first start");
        let (leader, since) = (story.leader(), story.world.cx.now);
        let standby = usize::from(leader.0 + 1) % 3;
        story.world.kill(Node::Keeper(leader));
        story.wait(500 * MS);
        [true, false].into_iter().for_each(|is_write| story.world.call(standby, is_write));
        story.wait(1500 * MS);
        assert!(story.world.keepers[standby].served.iter().all(|&called| called > since));

        story.world.condemned = (1..=down).map(acceptor).collect();
        (1..=down).for_each(|id| story.world.kill(acceptor(id)));
        story.wait(8000 * MS);
        for keeper in 0..3 {
            [true, false].into_iter().for_each(|is_write| story.world.call(keeper, is_write));
        }
        story.wait(50 * MS);
        assert!(story.world.keepers.iter().all(|host| host.clients_waiting() == 0));
    }
}

#[test]
fn requests_to_the_only_shard_wait_for_the_end_of_a_long_outage() {
    for down in [3, 5] {
        let mut story = calm(Tuning::default(), |scenario| scenario.is_only_shard = true);
        story.require_service("the first start");
        (1..=down).for_each(|id| story.world.kill(acceptor(id)));
        story.wait(8000 * MS);

        let called_at = story.world.cx.now;
        for keeper in 0..3 {
            [true, false].into_iter().for_each(|is_write| story.world.call(keeper, is_write));
        }
        story.wait(50 * MS);
        (1..=down).for_each(|id| story.world.start(acceptor(id)));
        story.require("every request to succeed", |world| {
            world.keepers.iter().all(|host| host.served == [called_at; 2])
        });
    }
}

#[test]
fn a_keeper_that_is_far_behind_refuses_reads_at_once() {
    let mut story = calm(Tuning::default(), |_| {});
    story.require_service("the first start");
    let standby = usize::from(story.leader().0 + 1) % 3;
    story.world.keepers[standby].machine.disk_stalled_until = story.world.cx.now + 4000 * MS;
    story.world.call(standby, true);
    story.wait(1500 * MS);
    story.world.call(standby, false);
    story.wait(50 * MS);
    assert_eq!(story.world.keepers[standby].clients_waiting(), 0);
    story.require_service("its disk has come back");
}

#[test]
fn a_standby_that_is_low_on_space_gets_the_log_cleaned_and_stops_no_write() {
    let tuning = Tuning {
        segment_bytes: 2000,
        history_bytes: Some(0),
        reserve_bytes: 1 << 30,
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.workload.pause_max = 10 * MS);
    story.require_service("the first start");
    story.wait(1000 * MS);
    let standby = usize::from(story.leader().0 + 1) % 3;
    let trim = |world: &World| world.keepers[standby].status(&world.cx).unwrap().trim;
    assert_eq!(trim(&story.world), Slot(0));

    story.world.keepers[standby].machine.disk.set_capacity(1 << 29);
    story.require("the garbage to go", |world| trim(world) > Slot(0));
    story.require_service("a standby ran low");
}

/// The newcomer's provider may once have had another share of the slots that were trimmed.
#[test]
fn a_leader_with_an_old_disk_deals_a_newcomer_no_trimmed_slot() {
    let (mut story, old, trim) = trim_while_a_keeper_is_down();
    story.wait(20 * MS);
    story.kill_keepers_but(old);
    story.catch_up_the_newcomer(old, trim);
}

/// No later slot says that the one which set the trim point was committed, so after a restart the
/// acceptors know the trim point and not that.
#[test]
fn a_cold_start_with_an_old_keepers_disk_deals_a_newcomer_no_trimmed_slot() {
    let (mut story, old, trim) = trim_while_a_keeper_is_down();
    story.kill_keepers_but(old);
    story.wait(20 * MS);
    (1..=6).for_each(|id| story.world.kill(acceptor(id)));
    (1..=6).for_each(|id| story.world.start(acceptor(id)));
    story.catch_up_the_newcomer(old, trim);
}

/// Returns that keeper and the new trim point. Acceptor 7 has never run.
fn trim_while_a_keeper_is_down() -> (Story, Node, Slot) {
    let tuning = Tuning {
        segment_bytes: 600,
        log_bytes_floor: 60_000,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.workload.pause_max = 10 * MS);
    story.world.condemned = vec![acceptor(7)];
    story.require_service("the first start");
    let leader = usize::from(story.leader().0);
    let old = (leader + 1) % 3;
    let status = |world: &World, index: usize| world.keepers[index].status(&world.cx).unwrap();
    story.require("a log to clean", |world| status(world, old).log_bytes > 30_000);
    let before = status(&story.world, old);
    let old = Node::Keeper(story.world.keepers[old].id);
    story.world.kill(old);
    while status(&story.world, leader).trim == before.trim {
        story.wait(MS);
    }
    let trim = status(&story.world, leader).trim;
    assert!(trim < before.applied, "the old keeper would start over, and have nothing to send");
    (story, old, trim)
}

pub(super) fn calm(tuning: Tuning, adjust: impl FnOnce(&mut Scenario)) -> Story {
    let mut scenario = Scenario {
        second_life: false,
        ids: false,
        is_upgraded: true,
        shard: SHARD,
        is_only_shard: false,
        site: Vec::new(),
        seating: Seating::Fixed,
        quorums: Quorums::new(7, 3, 5, 5).unwrap(),
        keepers: 3,
        sharing: Sharing::Ssms,
        store: store::Options::new(CLUSTER, SHARD, &tuning),
        tuning,
        storm: Duration::ZERO,
        latency: MS,
        job_time: MS,
        weather: Weather::default(),
        workload: Workload {
            keys: 2,
            archived_keys: 0,
            value_bytes_max: 500,
            burst_max: 1,
            pause_max: Duration::from_hours(1),
            read_share: 0.1,
        },
    };
    adjust(&mut scenario);
    // Any change to the code gives a script other luck. This shows whether it depends on that.
    let seed = std::env::var("STORY_SEED").map_or(0, |it| it.parse().expect("a number"));
    Story { world: World::new(scenario, Dice::new(seed)), events: 0 }
}

pub(super) fn acceptor(number: u8) -> Node {
    Node::Acceptor(AcceptorId(number))
}

impl Story {
    pub(super) fn leave_a_slot_on_two_acceptors(&mut self) {
        let (leader, cx) = (self.leader(), &mut self.world.cx);
        let cut = Cut { until: cx.now + 100 * MS, holds: false };
        (3..=7).for_each(|id| cx.cut(Node::Keeper(leader), acceptor(id), cut));
        self.world.call(usize::from(leader.0), true);
        self.wait(50 * MS);
    }

    fn wipe_a_standby(&mut self) -> usize {
        let standby = KeeperId((self.leader().0 + 1) % 3);
        self.world.kill(Node::Keeper(standby));
        self.world.keepers[usize::from(standby.0)].wipe();
        self.world.start(Node::Keeper(standby));
        usize::from(standby.0)
    }

    fn kill_keepers_but(&mut self, spared: Node) {
        let others = (0..3).map(|id| Node::Keeper(KeeperId(id))).filter(|&node| node != spared);
        self.world.condemned = others.clone().collect();
        others.for_each(|node| self.world.kill(node));
    }

    fn catch_up_the_newcomer(&mut self, keeper: Node, trim: Slot) {
        [keeper, acceptor(7)].into_iter().for_each(|node| self.world.start(node));
        self.require("the newcomer to catch up", |world| world.acceptors[6].votes_to().is_some());
        let first = self.world.cx.oracle.dealings.first_slot_sent_to(AcceptorId(7));
        assert!(first >= Some(trim), "it was dealt {first:?}, below the trim point {trim}");
    }

    pub(super) fn leader(&self) -> KeeperId {
        self.world.leader().expect("the cluster serves")
    }
}
