//! Scripts of changes of membership. The first ones each lost data, or stopped the shard, while
//! tables were passed around outside the log: see `journal/membership.md`.

use std::time::Duration;

use config::Tuning;
use keeper::{Input, State};
use liar::{Lie, Loot, Plot};
use paxos::messages::{Probed, Relayed};
use paxos::{AcceptorId, KeeperId, Membership, Reply, Score, Slot, TestKey};

use super::Story;
use super::scripts::{MS, acceptor, calm};
use crate::context::Node;
use crate::network::{Cut, Packet};
use crate::pool::Directory;
use crate::scenario::{CLUSTER, SHARD, Seating};

const FOR_GOOD: Duration = Duration::from_hours(1);

/// The old acceptor 7 would make the fifth vote.
#[test]
fn a_restored_keeper_cannot_commit_with_a_replaced_acceptor() {
    let mut story = pool();
    story.replace_unawares(acceptor(7), acceptor(14));
    story.crash_for_good(&[1, 2, 3, 4, 5].map(keeper));
    story.restore_to_the_beginning(keeper(0));
    story.part_for_good(keeper(0), &[5, 6, 14].map(acceptor));

    let end = story.world.cx.oracle.votes.end();
    story.call_for(5000 * MS, 0, true);
    assert_eq!(story.world.cx.oracle.votes.end(), end);

    story.world.condemned.clear();
    story.crash_for_good(&[keeper(0), acceptor(1), acceptor(2)]);
    [keeper(1), keeper(2)].into_iter().for_each(|node| story.world.start(node));
    story.require_service("the other keepers came back");
}

/// With two liars to confirm anything, it has five acceptors of the old membership.
#[test]
fn a_restored_keeper_answers_no_read_while_another_leads() {
    let mut story = pool();
    story.recruit(&[3, 4], &[Lie::Agree, Lie::Proven, Lie::Wiped, Lie::Vacant]);
    story.replace_unawares(acceptor(7), acceptor(14));
    story.restore_to_the_beginning(keeper(0));
    story.part_for_good(keeper(0), &[1, 5, 14].map(acceptor));
    story.part_for_good(keeper(0), &[1, 2, 3, 4, 5].map(keeper));
    story.world.keepers[0].served = Default::default();
    for _ in 0..5 {
        story.call_for(1000 * MS, 1, true);
        story.call_for(1000 * MS, 0, false);
    }
    assert_eq!(story.world.keepers[0].served[1], Duration::ZERO);
    assert!(story.world.keepers[1].served[0] > story.world.cx.now - 3000 * MS);
}

/// A relayed score is verified only once three acceptors tell of it. The oracle checks who is named.
#[test]
fn a_newcomer_is_not_named_for_a_score_that_its_predecessor_forged() {
    let mut story = pool();
    let (leader, [_, unheard]) = (usize::from(story.leader().0), story.standbys());
    story.crash_for_good(&[unheard]);
    let forge = |story: &mut Story, number| {
        story.crash_for_good(&[acceptor(number)]);
        story.world.cx.oracle.accusations.lies(AcceptorId(number));
        story.wait(100 * MS);
        let score = Score { keeper: unheard.id(), number: 1, ..Score::default() };
        let score = TestKey(0xbad).signer(SHARD).sign(score);
        let scores = vec![Relayed { score, age: Duration::ZERO }];
        let reply = Reply::Probed(Probed { scores, ..Probed::default() });
        let input = Input::FromAcceptor(acceptor(number).id(), reply);
        story.world.keepers[leader].deliver(input, &mut story.world.cx);
    };
    forge(&mut story, 7);
    story.world.replace(acceptor(7), acceptor(14));
    story.step_until(|story| story.world.cx.is_seated(acceptor(14)));
    // Its own first report would displace the forgery.
    story.crash_for_good(&[acceptor(14)]);
    [4, 5, 6].into_iter().for_each(|number| forge(&mut story, number));
    story.wait(200 * MS);
    let status = story.world.keepers[leader].status(&story.world.cx).unwrap();
    assert_eq!(Vec::from_iter(status.liars.iter().map(|it| it.acceptor.0)), [4, 5, 6]);
}

/// By then its provider may hold another share number.
#[test]
fn a_restored_keeper_deals_nothing_to_a_former_holder() {
    let mut story = pool();
    story.replace_unawares(acceptor(3), acceptor(10));
    let dealt = story.world.cx.oracle.memberships.shares_sent_to(AcceptorId(3));
    story.write_until("the log to be clean", |membership| membership.clean_since == 1);
    story.crash_for_good(&[1, 2, 3, 4, 5].map(keeper));
    story.restore_to_the_beginning(keeper(0));
    story.require_service("restoring the keeper");
    assert_eq!(story.world.cx.oracle.memberships.shares_sent_to(AcceptorId(3)), dealt);
}

/// Its store is read only now and then, so it may serve before it has seen the later configuration.
#[test]
fn a_keeper_that_missed_a_move_does_not_take_it_back_when_it_leads() {
    for phase in 0..5 {
        let mut story = pool();
        story.world.replace(acceptor(2), acceptor(9));
        story.settle();
        story.wait(1000 * MS);
        let [behind, other] = story.standbys();
        story.isolate(behind, FOR_GOOD);
        story.world.replace(acceptor(1), acceptor(8));
        story.settle();
        story.crash_for_good(&[Node::Keeper(story.leader()), other]);

        story.wait(5 * MS * phase);
        story.isolate(behind, story.world.cx.now);
        story.require_service("losing the keepers that saw the move");
        story.settle();
    }
}

/// TA5. Keepers outside the shard go on calling the former leader until they next ask who leads.
#[test]
fn a_leader_that_is_moved_away_answers_every_call_before_it_leaves() {
    let mut story = pool();
    let leaver = story.leader();
    let index = usize::from(leaver.0);
    story.world.replace(Node::Keeper(leaver), keeper(3));
    story.step_until(|story| story.world.keepers[index].ballot().is_none());
    let (until, mut called_at) = (story.world.cx.now + 100 * MS, Duration::ZERO);
    story.world.keepers[index].longest_wait = Duration::ZERO;
    while story.world.cx.now < until {
        called_at = story.world.cx.now;
        [true, false].into_iter().for_each(|is_write| story.world.call(index, is_write));
        story.wait(5 * MS);
    }
    story.step_until(|story| !story.world.cx.is_seated(Node::Keeper(leaver)));
    let host = &story.world.keepers[index];
    let has_answered = host.served.iter().all(|&at| at >= called_at);
    assert!(has_answered && host.longest_wait < 1000 * MS, "it left with a call unanswered");
    assert!(story.world.cx.now < until + 1500 * MS, "it stayed until it was overdue");
}

/// TA5. The write takes most of `request_timeout`.
#[test]
fn a_leaver_is_not_dropped_while_its_write_may_yet_be_answered() {
    let mut story = pool();
    let leaver = story.leader();
    let index = usize::from(leaver.0);
    story.world.replace(Node::Keeper(leaver), keeper(3));
    story.step_until(|story| story.world.keepers[index].ballot().is_none());
    story.wait(100 * MS);
    // The leaver times its write, and the next leader times the leaver.
    let stalls = [leaver, story.leader()].map(|id| story.true_time(id, 4000 * MS));
    let (called_at, stall) = (story.world.cx.now, stalls[0].min(stalls[1]));
    for host in &mut story.world.acceptors {
        host.machine.disk_stalled_until = called_at + stall;
    }
    story.world.call(index, true);
    story.step_until(|story| !story.world.cx.is_seated(Node::Keeper(leaver)));
    assert!(story.world.keepers[index].served[0] >= called_at, "it left with a call unanswered");
}

#[test]
fn any_two_machines_may_crash_at_any_step_of_an_acceptors_move() {
    let machines = Vec::from_iter((0..3).map(keeper).chain((1..=8).map(acceptor)));
    crash_pairs((acceptor(1), acceptor(8)), &machines, 1..=3);
}

#[test]
fn any_two_machines_may_crash_at_any_step_of_a_keepers_move() {
    let machines = Vec::from_iter((0..4).map(keeper).chain((1..=7).map(acceptor)));
    crash_pairs((keeper(0), keeper(3)), &machines, 1..=2);
}

/// Five acceptors still answer the leader, but one of them has no vote without the newcomer.
#[test]
fn a_leader_that_is_short_of_votes_in_the_joint_step_is_replaced() {
    let mut story = moved_to((acceptor(1), acceptor(8)), 2);
    story.crash_for_good(&[acceptor(8)]);
    let (leader, lost) = (story.leader(), [acceptor(6), acceptor(7)]);
    story.part_for_good(Node::Keeper(leader), &lost);
    story.wait(1000 * MS);
    story.require_service_beside(leader, &lost);
}

/// Each row of "What is left" in `journal/moving-a-seat.md`, at every step.
#[test]
fn a_keeper_that_is_cut_off_at_a_step_leaves_no_weakness_behind() {
    for (version, row) in (1..=3).flat_map(|version| (0..6).map(move |row| (version, row))) {
        let mut story = moved_to((acceptor(1), acceptor(8)), version);
        let first = Node::Keeper(story.leader());
        story.crash_for_good(&[first]);
        story.require_service("losing the keeper that took the step");
        match row {
            0 => story.world.condemned.clear(),
            3 | 5 => story.restore_to_the_beginning(first),
            _ => {}
        }
        story.world.start(first);
        story.require_service("its return");
        match row {
            1 => story.crash_for_good(&[acceptor(2), Node::Keeper(story.leader())]),
            5 => story.crash_for_good(&[acceptor(2), acceptor(3)]),
            4 => {
                story.leave_a_slot_on_two_acceptors();
                let back_at = story.world.cx.now + 100 * MS;
                [3, 4].into_iter().for_each(|id| story.world.cut_power(acceptor(id), back_at));
            }
            _ => {
                story.leave_a_slot_on_two_acceptors();
                story.cut_all_power(story.world.condemned.clone());
            }
        }
        story.require_service(&format!("row {row}, at version {version}"));
    }
}

#[test]
fn two_liars_cannot_keep_themselves_from_being_replaced() {
    for lie in Lie::ALL {
        let mut story = pool();
        story.recruit(&[1, 2], &[lie]);
        story.world.replace(acceptor(1), acceptor(8));
        story.world.replace(acceptor(2), acceptor(9));
        story.settle();
        story.require_service(&format!("replacing two that told {lie:?}"));
    }
}

#[test]
fn a_founder_that_lost_everything_finds_a_shard_whose_acceptors_have_all_changed() {
    let mut story = pool();
    (1..=7).for_each(|number| story.world.replace(acceptor(number), acceptor(number + 7)));
    story.settle();
    story.crash_for_good(&[1, 2, 3, 4, 5].map(keeper));
    story.restore_to_the_beginning(keeper(0));
    story.world.kill(keeper(0));
    story.world.keepers[0].wipe();
    story.world.start(keeper(0));
    story.require_service("following the retired acceptors");
}

/// Its file lists seven acceptors that hold nothing yet. They would let it begin a second log.
#[test]
fn a_keeper_that_has_only_a_later_file_does_not_lead() {
    let mut story = pool();
    let moves = (1..=7).map(|number| (acceptor(number), acceptor(number + 7)));
    let (old, new): (Vec<_>, Vec<_>) = moves.chain([(keeper(0), keeper(3))]).unzip();
    story.crash_for_good(&[&old[..], &[1, 2, 4, 5].map(keeper)].concat());
    story.world.replace_all(&Vec::from_iter(old.into_iter().zip(new.clone())));
    new.iter().for_each(|&node| story.world.kill(node));
    story.world.acceptors[7..].iter_mut().for_each(|host| host.wipe());
    for node in new {
        *story.world.cx.pool.directory(node) = Directory { file: 1, ..Directory::default() };
        story.world.start(node);
    }
    for _ in 0..100 {
        story.wait(50 * MS);
        assert!(story.world.keepers[3].status(&story.world.cx).is_some(), "it has no place");
        assert_eq!(story.world.keepers[3].ballot(), None);
    }
}

/// It gave up its place for good, when an acceptor showed it an opening from before it joined.
#[test]
fn an_old_opening_does_not_stop_the_last_keeper() {
    let mut story = pool();
    story.crash_for_good(&[acceptor(1)]);
    story.world.replace(keeper(0), keeper(3));
    story.settle();
    story.world.condemned.clear();
    story.crash_for_good(&[0, 1, 2, 4, 5].map(keeper));
    story.world.start(acceptor(1));
    story.world.kill(keeper(3));
    story.world.keepers[3].wipe();
    *story.world.cx.pool.directory(keeper(3)) = Directory { file: 1, ..Directory::default() };
    let cut = Cut { until: story.world.cx.now + 2000 * MS, holds: false };
    (2..=7).for_each(|id| story.world.cx.cut(keeper(3), acceptor(id), cut));
    story.world.start(keeper(3));
    story.require_service("hearing the laggard first");
}

/// The first made it reopen the shard in another place, and it tried that with the second.
#[test]
fn two_old_openings_at_once_do_not_stop_the_last_keeper() {
    let mut story = pool();
    let mut openings = Vec::new();
    for (from, to) in [(0, 3), (3, 4), (4, 3)] {
        story.world.replace(keeper(from), keeper(to));
        story.settle();
        let latest = story.world.cx.pool.directory(Node::Keeper(story.leader())).clone();
        openings.extend(latest.established);
    }
    story.crash_for_good(&[0, 1, 2, 4, 5].map(keeper));
    story.world.kill(keeper(3));
    *story.world.cx.pool.directory(keeper(3)) = Directory { file: 3, ..Directory::default() };
    story.world.start(keeper(3));
    for opening in openings.drain(..2) {
        let reply = Reply::Opening(opening.into());
        story.world.deliver(Packet::Reply(AcceptorId(2), KeeperId(3), reply));
    }
    story.require_service("two old openings");
}

#[test]
fn an_old_directory_does_not_stop_the_last_keeper() {
    let mut story = pool();
    let before = story.world.cx.pool.directory(Node::Keeper(story.leader())).clone();
    story.world.replace(keeper(0), keeper(3));
    story.settle();
    story.crash_for_good(&[0, 1, 2, 4, 5].map(keeper));
    story.world.kill(keeper(3));
    *story.world.cx.pool.directory(keeper(3)) = before;
    story.world.start(keeper(3));
    story.require_service("a restore from before it joined");
}

/// The leader's next heartbeat said that it was admitted, although it had just dropped its shares.
#[test]
fn a_retirement_that_comes_late_ends_the_session() {
    let mut story = pool();
    story.replace_unawares(acceptor(1), acceptor(8));
    let retirement = story.world.cx.pool.directory(Node::Keeper(story.leader())).clone();
    story.world.replace(acceptor(8), acceptor(1));
    story.world.cx.pool.deafen(acceptor(1), FOR_GOOD);
    story.step_until(|story| {
        let status = story.world.keepers[usize::from(story.leader().0)].status(&story.world.cx);
        status.and_then(|it| it.acceptors.get(7).map(|it| it.state != keeper::AcceptorState::Down))
            == Some(true)
    });
    story.world.cx.pool.deafen(acceptor(1), Duration::ZERO);
    story.world.tell(acceptor(1), &retirement);
    assert_eq!(story.world.acceptors[0].votes_to(), None);
    story.settle();
}

/// The answer to the message before it passed for its own, so that nothing seemed to be overdue.
#[test]
fn a_step_that_is_lost_on_its_way_is_sent_again() {
    let mut story = pool();
    let leader = Node::Keeper(story.leader());
    story.crash_for_good(&[acceptor(6), acceptor(7)]);
    story.world.replace(acceptor(1), acceptor(8));
    story.step_until(|story| story.world.cx.oracle.memberships.latest().version == 2);
    let opening = story.world.cx.pool.directory(leader).established.clone().expect("it leads");
    let session = story.world.acceptors[4].session(opening.unverified().ballot);
    story.step_until(|story| story.leaders_version() == 3);
    let cx = &mut story.world.cx;
    cx.cut(leader, acceptor(5), Cut { until: cx.now + 5 * MS, holds: false });
    let late = Reply::Accepted {
        session,
        version: 2,
        matched: Slot::LIMIT,
        gap: Default::default(),
        secured: paxos::Secured::firmly(Slot::LIMIT),
        veterans: paxos::AcceptorSet::ALL,
    };
    story.world.deliver(Packet::Reply(AcceptorId(5), story.leader(), late));
    story.settle();
}

/// It sent a write to the next keeper in the place where it had heard the leader. That one handed it
/// back, which was taken for the end of the leader's term.
#[test]
fn a_heartbeat_is_forgotten_when_its_place_changes_hands() {
    let mut story = pool();
    let leader = story.leader();
    let (standby, other) = (KeeperId((leader.0 + 1) % 3), KeeperId((leader.0 + 2) % 3));
    // Several changes later, seen all at once: the leader and the third keeper have swapped places.
    let known = story.world.cx.pool.directory(Node::Keeper(leader)).established.clone();
    let mut opening = known.expect("the leader has one").unverified().clone();
    opening.membership.keepers.swap(leader.0.into(), other.0.into());
    opening.membership.version += 1;
    let opening = TestKey(CLUSTER.0).signer(SHARD).sign(opening);
    let world = &mut story.world;
    world.keepers[usize::from(standby.0)].deliver(Input::Learn(opening.into()), &mut world.cx);
    world.call(standby.0.into(), true);
    story.require_service("a change of places");
}

/// It would retire once its log said so, and its log never gets there.
#[test]
fn a_move_to_a_keeper_that_hears_no_other_is_cancelled_or_redirected() {
    for instead in [keeper(0), keeper(4)] {
        let mut story = moving_to_a_deaf_keeper();
        story.world.replace(keeper(3), instead);
        story.settle();
    }
}

#[test]
fn a_newcomer_that_hears_no_other_keeper_lets_them_lead() {
    let mut story = moving_to_a_deaf_keeper();
    for _ in 0..20 {
        let leader = Node::Keeper(story.leader());
        story.world.cut_power(leader, story.world.cx.now + 2000 * MS);
        story.wait(4000 * MS);
        assert_ne!(story.leader(), KeeperId(3));
    }
}

#[test]
fn a_newcomer_that_hears_no_other_keeper_waits_out_their_restart() {
    let mut story = moving_to_a_deaf_keeper();
    let promised = story.world.acceptors[0].promised();
    let back_at = story.world.cx.now + 2000 * MS;
    (0..3).for_each(|id| story.world.cut_power(keeper(id), back_at));
    story.wait(2000 * MS);
    assert_eq!(story.world.acceptors[0].promised(), promised);
}

#[test]
fn a_keeper_that_is_down_stays_while_the_newcomer_is_behind() {
    let mut story = moving_to_a_deaf_keeper();
    story.crash_for_good(&[keeper(0)]);
    story.wait(20_000 * MS);
    assert!(story.world.cx.is_seated(keeper(0)));
}

#[test]
fn a_move_of_a_keeper_waits_for_no_other_that_is_dead() {
    for dead in [[0, 1], [1, 2]] {
        let mut story = pool();
        story.crash_for_good(&dead.map(keeper));
        story.world.replace(keeper(0), keeper(3));
        story.settle();
    }
}

#[test]
fn a_newcomer_that_is_the_last_keeper_outlasts_the_cancelling_of_its_move() {
    let mut story = moving_to_a_deaf_keeper();
    story.world.replace(keeper(3), keeper(0));
    story.step_until(|story| story.world.cx.oracle.memberships.applied == 2);
    story.crash_for_good(&[0, 1, 2, 4, 5].map(keeper));
    story.require_service("losing the other keepers");
    story.wait(20_000 * MS);
    assert!(story.world.cx.is_seated(keeper(3)), "P5: the last keeper has dropped itself");
    story.require_service("the time in which a keeper must retire");
    story.world.cut_power(keeper(3), story.world.cx.now + 100 * MS);
    story.require_service("its restart");
}

fn moving_to_a_deaf_keeper() -> Story {
    let mut story = pool();
    story.cut_keepers_off_from(keeper(3), FOR_GOOD);
    story.world.replace(keeper(0), keeper(3));
    story.step_until(|story| story.world.cx.is_seated(keeper(3)));
    story.wait(2000 * MS);
    story
}

fn crash_pairs(change: (Node, Node), machines: &[Node], versions: std::ops::RangeInclusive<u64>) {
    for (version, (index, &one)) in
        versions.flat_map(|it| machines.iter().enumerate().map(move |one| (it, one)))
    {
        for &other in &machines[index + 1..] {
            // Before the step has reached anyone, and after.
            for delay in [Duration::ZERO, 3 * MS] {
                let mut story = moved_to(change, version);
                story.wait(delay);
                story.crash_for_good(&[one, other]);
                story.require_service(&format!("losing {one} and {other} at version {version}"));
                std::mem::take(&mut story.world.condemned)
                    .into_iter()
                    .for_each(|it| story.world.start(it));
                story.settle();
            }
        }
    }
}

/// The leader has just signed this version.
fn moved_to((from, to): (Node, Node), version: u64) -> Story {
    let mut story = pool();
    story.world.replace(from, to);
    story.step_until(|story| story.leaders_version() >= version);
    story
}

/// No operator declares anything lost.
fn pool() -> Story {
    let tuning = Tuning {
        segment_bytes: 600,
        log_bytes_floor: 0,
        history_bytes: Some(0),
        ..Tuning::default()
    };
    let mut story = calm(tuning, |scenario| scenario.seating = Seating::Moving);
    story.world.is_operator_away = true;
    story.require_service("the first start");
    story.wait(1000 * MS);
    story.world.keepers.iter_mut().for_each(|host| host.back_up());
    story
}

const fn keeper(id: u8) -> Node {
    Node::Keeper(KeeperId(id))
}

impl Story {
    /// The old one keeps running with all that it had before.
    fn replace_unawares(&mut self, old: Node, new: Node) {
        let until = self.world.cx.now + FOR_GOOD;
        let keepers = (0..3).map(keeper);
        self.world.replace(old, new);
        self.world.cx.pool.deafen(old, FOR_GOOD);
        let has_liars = !self.world.liars().is_empty();
        for keeper in keepers.clone().filter(|_| !has_liars) {
            self.world.cx.cut(keeper, old, Cut { until, holds: false });
        }
        self.settle();
        keepers.for_each(|keeper| self.world.cx.cut(keeper, old, Cut::default()));
    }

    fn restore_to_the_beginning(&mut self, node: Node) {
        let Node::Keeper(id) = node else { unreachable!("only keepers have been backed up") };
        self.world.kill(node);
        self.world.keepers[usize::from(id.0)].roll_back(&mut self.world.cx);
        *self.world.cx.pool.directory(node) = Directory::default();
        self.world.condemned.retain(|&it| it != node);
        self.world.start(node);
    }

    fn part_for_good(&mut self, node: Node, others: &[Node]) {
        let cut = Cut { until: self.world.cx.now + FOR_GOOD, holds: false };
        for &other in others {
            self.world.cx.cut(node, other, cut);
            self.world.cx.cut(other, node, cut);
        }
    }

    fn recruit(&mut self, machines: &[u8], lies: &[Lie]) {
        let loot = Loot::default();
        for &id in machines {
            self.world.acceptors[AcceptorId(id).index()].corrupt(&loot, &mut self.world.cx);
        }
        // So that they are sent the opening.
        self.world.cut_power(Node::Keeper(self.leader()), self.world.cx.now);
        self.require_service("a new term");
        let plot = Plot { flood: 4, ..Plot::always(lies) };
        machines
            .iter()
            .for_each(|&id| self.world.acceptors[AcceptorId(id).index()].follow(plot.clone()));
    }

    fn call_for(&mut self, time: Duration, keeper: usize, is_write: bool) {
        let until = self.world.cx.now + time;
        while self.world.cx.now < until {
            self.world.call(keeper, is_write);
            self.wait(100 * MS);
        }
    }

    fn write_until(&mut self, what: &str, is_met: impl Fn(&Membership) -> bool) {
        self.require(what, |world| {
            (0..5).for_each(|_| world.call(0, true));
            is_met(world.cx.oracle.memberships.latest())
        });
    }

    fn leaders_version(&self) -> u64 {
        let mut statuses = self.world.keepers.iter().filter_map(|it| it.status(&self.world.cx));
        statuses.find(|it| it.state == State::Leader).map_or(0, |it| it.membership.version)
    }

    /// Looks after every event.
    fn step_until(&mut self, is_met: impl Fn(&Self) -> bool) {
        let deadline = self.world.cx.now + 20_000 * MS;
        self.world.repeat_the_proposal();
        while !is_met(self) {
            assert!(self.world.cx.now < deadline, "P5: the change does not go on");
            self.world.step();
        }
    }
}
