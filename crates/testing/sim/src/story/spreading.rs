//! Scripts of values that the keeper which took them sends. The oracle fails a vote without its
//! fragments, and a former holder that has a fragment which the log does not show.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, Lane};
use paxos::{AcceptorId, KeeperId, Reply};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::{Cut, Uplink};
use crate::oracle::Operation;
use crate::scenario::Seating;

const RECORD_BYTES: usize = 8000;
const PAUSE: Duration = Duration::from_millis(4);

#[test]
fn no_keeper_sends_more_than_its_part() {
    let (mut story, keepers) = busy(Seating::Fixed);
    let sent = story.sent_for_each_saved(&keepers, 400 * MS);
    assert!(sent.iter().all(|it| (1.4..1.7).contains(it)), "{sent:?}");
    story.lose_every_keeper();
}

#[test]
fn under_a_light_load_no_value_goes_back_to_the_keeper_that_took_it() {
    let mut story = calm(Tuning::default(), |scenario| scenario.keepers = 2);
    story.require_service("the first start");
    story.wait(1000 * MS);
    let (leader, standby) = (story.leader(), KeeperId(1 - story.leader().0));
    let sent = story.sent_for_each_saved(&[standby], 400 * MS);
    let [leader, standby] = [leader, standby].map(|it| sent[usize::from(it.0)]);
    assert!((2.3..2.8).contains(&leader) && standby < 1.1, "{sent:?}");
}

/// Until their silence shows, the keeper goes on saying that it has sent them their pieces.
#[test]
fn the_leader_supplies_what_a_keeper_could_not_deliver() {
    for holds in [false, true] {
        let (mut story, keepers @ [_, origin, other]) = busy(Seating::Fixed);
        let cut = Cut { until: story.world.cx.now + 1000 * MS, holds };
        for to in (1..=7).map(acceptor).chain([Node::Keeper(other)]) {
            story.world.cx.cut(Node::Keeper(origin), to, cut);
        }
        story.world.cx.cut(Node::Keeper(other), Node::Keeper(origin), cut);
        story.save_at(&keepers, 1200 * MS);
        story.expect_waits_below(&keepers, 60 * MS);
        story.lose_every_keeper();
    }
}

#[test]
fn a_keeper_whose_pieces_come_late_leaves_them_to_the_leader() {
    let (mut story, keepers) = busy(Seating::Fixed);
    // The leader times the pieces, and their sender how long they have been late.
    story.world.cx.network.spread_lag = story.true_time(keepers[0], 40 * MS);
    story.save_at(&keepers[1..2], story.true_time(keepers[1], 2800 * MS));
    let before = story.world.cx.oracle.spread.pieces_sent;
    let fragments = story.save_at(&keepers[1..2], 1200 * MS) * 7;
    let pieces = story.world.cx.oracle.spread.pieces_sent - before;
    assert!(pieces < fragments / 3, "{pieces} of {fragments} were spread or supplied");
    story.world.cx.network.spread_lag = Duration::ZERO;
    story.wait(4000 * MS);
    let sent = story.sent_for_each_saved(&keepers, 400 * MS);
    assert!(sent.iter().all(|&it| it < 1.9), "{sent:?}");
}

/// As on saturated links, where the leader could not take over.
#[test]
fn a_keeper_goes_on_spreading_while_only_some_pieces_come_late() {
    let (mut story, [_, origin, _]) = busy(Seating::Fixed);
    let (before, mut fragments) = (story.world.cx.oracle.spread.pieces_sent, 0);
    for (lag, time) in [(60, 20), (0, 80)].repeat(6) {
        story.world.cx.network.spread_lag = lag * MS;
        fragments += story.save_at(&[origin], time * MS) * 7;
    }
    let pieces = story.world.cx.oracle.spread.pieces_sent - before;
    assert!(pieces > fragments, "{pieces} of {fragments} were spread or supplied");
}

#[test]
fn a_keeper_that_dies_with_its_pieces_unsent_holds_up_no_other_client() {
    for delay in 0..4 {
        let (mut story, [leader, origin, other]) = busy(Seating::Fixed);
        story.save_at(&[origin], PAUSE);
        story.save(origin);
        story.wait(delay * MS);
        story.crash_for_good(&[Node::Keeper(origin)]);
        story.save_at(&[leader, other], 600 * MS);
        story.expect_waits_below(&[leader, other], 200 * MS);
    }
}

#[test]
fn a_liar_is_supplied_with_each_fragment_once_and_with_none_but_its_own() {
    let (mut story, [leader, origin, _]) = busy(Seating::Fixed);
    story.save_at(&[origin], 20 * MS);
    let handle = story.world.cx.oracle.spread.latest;
    story.wait(40 * MS);
    let host = &mut story.world.keepers[usize::from(leader.0)];
    let session = story.world.acceptors[6].session(host.ballot().unwrap());
    let before = story.world.cx.oracle.spread.pieces_sent;
    for _ in 0..10 {
        let lie = Input::FromAcceptor(acceptor(7).id(), Reply::Lacks(session, vec![handle]));
        host.deliver(lie, &mut story.world.cx);
    }
    story.wait(40 * MS);
    assert_eq!(story.world.cx.oracle.spread.pieces_sent, before + 1);
}

/// Its provider may be given another number once the log is clean.
#[test]
fn a_write_that_reaches_the_leader_after_a_holder_has_left_is_sealed_afresh() {
    let (mut story, [leader, origin, _]) = busy(Seating::Moving);
    let cut = Cut { until: story.world.cx.now + 1000 * MS, holds: true };
    story.world.cx.cut(Node::Keeper(origin), Node::Keeper(leader), cut);
    story.save_at(&[origin], 20 * MS);
    story.replace_acceptor_3();
    assert!(story.world.cx.now < cut.until, "the change took too long to show anything");
    story.wait(1500 * MS);
    story.expect_waits_below(&[origin], 1500 * MS);
}

#[test]
fn a_write_that_is_handed_back_after_a_holder_has_left_is_sealed_afresh() {
    let (mut story, [leader, origin, other]) = busy(Seating::Moving);
    let cut = Cut { until: story.world.cx.now + 1000 * MS, holds: true };
    story.world.cx.cut(Node::Keeper(origin), Node::Keeper(leader), cut);
    story.save_at(&[origin], 20 * MS);
    story.replace_acceptor_3();
    story.wait(cut.until - story.world.cx.now - 60 * MS);
    // It finds the order and the writes together.
    let host = &mut story.world.keepers[usize::from(leader.0)];
    host.machine.paused_until = cut.until + MS;
    host.deliver(Input::TransferLeadership(Some(other)), &mut story.world.cx);
    story.expect_waits_below(&[origin], 2000 * MS);
    assert_eq!(story.leader(), other);
}

/// The executor is slower than the whole change, which begins, or gets its newcomer, at any moment of a run.
#[test]
fn a_holder_does_not_leave_while_values_that_it_was_sent_are_being_executed() {
    for (is_newcomer_late, delay) in [(false, 0), (false, 100), (true, 0), (true, 100)] {
        let (mut story, [leader, origin, _]) = busy(Seating::Moving);
        let slow_lane = Some((Lane::Executor, 200 * MS));
        story.world.keepers[usize::from(leader.0)].machine.slow_disk.lane = slow_lane;
        if is_newcomer_late {
            story.world.acceptors[9].machine.paused_until = story.world.cx.now + 800 * MS;
        }
        story.trickle(origin, delay * MS);
        story.world.replace(acceptor(3), acceptor(10));
        story.world.repeat_the_proposal();
        story.trickle(origin, 1400 * MS);
        story.settle();
    }
}

/// Each keeper takes enough to spread it. The leader comes first.
fn busy(seating: Seating) -> (Story, [KeeperId; 3]) {
    let tuning = Tuning { batch_bytes_max: 2 * RECORD_BYTES, ..Tuning::default() };
    let mut story = calm(tuning, |scenario| scenario.seating = seating);
    story.world.is_operator_away = true;
    story.require_service("the first start");
    story.wait(1000 * MS);
    let keepers = [0, 1, 2].map(|step| KeeperId((story.leader().0 + step) % 3));
    story.save_at(&keepers, 100 * MS);
    assert!(story.world.cx.oracle.spread.pieces_sent > 0);
    story.world.keepers.iter_mut().for_each(|host| host.longest_wait = Duration::ZERO);
    (story, keepers)
}

impl Story {
    fn save(&mut self, at: KeeperId) {
        let put = Operation::Put { key: at.0, bytes: RECORD_BYTES };
        self.world.keepers[usize::from(at.0)].call(Some(put), &mut self.world.cx);
    }

    /// Returns how many records it saved.
    fn save_at(&mut self, keepers: &[KeeperId], duration: Duration) -> usize {
        let rounds = duration.div_duration_f64(PAUSE) as usize;
        for _ in 0..rounds {
            keepers.iter().for_each(|&id| self.save(id));
            self.wait(PAUSE);
        }
        rounds * keepers.len()
    }

    /// Bursts that are just large enough to be spread.
    fn trickle(&mut self, at: KeeperId, duration: Duration) {
        for _ in 0..duration.as_millis() / 50 {
            (0..3).for_each(|_| self.save(at));
            self.wait(50 * MS);
        }
    }

    /// The bytes that each of the first three keepers sends, for each that is saved at `keepers`.
    fn sent_for_each_saved(&mut self, keepers: &[KeeperId], duration: Duration) -> [f64; 3] {
        let nodes = [0, 1, 2].map(|id| Node::Keeper(KeeperId(id)));
        // Any jitter would let Appends overtake each other on an uplink, and be sent again.
        self.world.cx.scenario.latency = Duration::ZERO;
        self.world.cx.network.uplinks = nodes.map(|it| (it, Uplink::default())).into();
        let saved = (self.save_at(keepers, duration) * RECORD_BYTES) as f64;
        nodes.map(|it| self.world.cx.network.uplinks[&it].carried_bytes as f64 / saved)
    }

    fn replace_acceptor_3(&mut self) {
        self.world.replace(acceptor(3), acceptor(10));
        self.require("share 3 to change hands", |world| {
            world.repeat_the_proposal();
            world.cx.oracle.memberships.latest().position_of(acceptor(10).id())
                == Some(AcceptorId(3))
        });
    }

    fn expect_waits_below(&mut self, keepers: &[KeeperId], limit: Duration) {
        self.wait(limit);
        for id in keepers {
            let host = &self.world.keepers[usize::from(id.0)];
            assert!(host.longest_wait < limit, "a client of k{id} waited {:?}", host.longest_wait);
            assert_eq!(host.clients_waiting(), 0);
        }
    }
}
