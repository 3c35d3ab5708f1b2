//! Scripts about who is named for failing challenges. See `keeper/term/challenger.rs`.

use std::ops::Range;
use std::time::Duration;

use config::Tuning;
use keeper::{Lane, Offence, Status};
use liar::{Lie, Loot, Plot};
use paxos::{AcceptorId, Slot};

use super::Story;
use super::scripts::{MS, calm};
use super::value_scripts::with_values;
use crate::context::Node;

const THIRD: AcceptorId = AcceptorId(3);

/// Nobody is challenged for what it reports as damaged. This one lifts its report for one heartbeat
/// in each period, and tries every phase of that.
#[test]
fn reporting_damage_now_and_then_does_not_hide_discarded_fragments() {
    for (heartbeats, phase) in [4, 5, 21].into_iter().flat_map(|it| (0..4).map(move |at| (it, at)))
    {
        let (mut story, archive) = with_a_liar();
        story.wait(50 * MS * phase);
        let until = story.world.cx.now + 30_000 * MS;
        while story.world.cx.now < until {
            story.world.acceptors[2].feigned_damage = Some(archive.clone());
            story.wait(50 * MS * (heartbeats - 1));
            story.world.acceptors[2].feigned_damage = None;
            story.wait(50 * MS);
        }
        assert_eq!(story.offences(), [Offence::MissingShares], "{heartbeats}, {phase}");
    }
}

#[test]
fn one_that_always_reports_damage_counts_as_faulty() {
    let (mut story, _) = with_a_liar();
    for _ in 0..100 {
        story.wait(110 * MS);
        assert_eq!(story.leaders_status().faulty, [THIRD]);
    }
}

/// The whole log turns over before its disk gets round to each read. The oracle does the checking.
#[test]
fn shares_that_are_trimmed_during_a_challenge_are_not_held_against_anyone() {
    let mut story = with_values(|scenario| {
        (scenario.store.log_bytes_floor, scenario.tuning.history_bytes) = (0, Some(0));
        scenario.workload.pause_max = 20 * MS;
    });
    story.world.acceptors[2].machine.slow_disk.per_fetch = 2500 * MS;
    story.wait(40_000 * MS);
}

/// K27.
#[test]
#[should_panic(expected = "it hides behind the trim point")]
fn a_liar_that_answers_only_once_the_slot_is_trimmed_is_named() {
    let [prompt, late] = [0, 500].map(|millis| {
        let mut story = with_a_short_log_and_a_liar_that_answers_after(millis * MS);
        story.wait(20_000 * MS);
        story.offences()
    });
    assert_eq!(prompt, [Offence::MissingShares]);
    assert!(!late.is_empty(), "it hides behind the trim point");
    assert_eq!(late, prompt);
}

/// At first each challenged slot is trimmed before it answers, which shows nothing.
#[test]
fn empty_answers_for_trimmed_slots_earn_a_liar_no_pause() {
    for phase in (0..1200).step_by(300) {
        let mut story = with_a_short_log_and_a_liar_that_answers_after(200 * MS);
        story.wait((2000 + phase) * MS);
        story.world.acceptors[2].machine.slow_disk.per_fetch = Duration::ZERO;
        story.world.are_clients_away = true;
        story.wait(story.true_time(story.leader(), 1000 * MS));
        assert_eq!(story.offences(), [Offence::MissingShares], "{phase}");
    }
}

#[test]
fn one_that_never_answers_is_named_however_quickly_the_log_turns_over_until_it_does() {
    let mut story = with_values(|scenario| {
        (scenario.store.log_bytes_floor, scenario.tuning.history_bytes) = (0, Some(0));
        (scenario.store.separate_value_bytes, scenario.workload.pause_max) = (1 << 20, 20 * MS);
    });
    story.world.cx.oracle.accusations.hangs(THIRD);
    story.world.acceptors[2].machine.slow_disk.per_fetch = Duration::from_hours(1);
    story.wait(30_000 * MS);
    assert_eq!(story.offences(), [Offence::IgnoredChallenges]);
    story.world.acceptors[2].machine.slow_disk.per_fetch = Duration::ZERO;
    let deadline = story.world.cx.now + 2000 * MS;
    story.world.cx.oracle.accusations.recovers(THIRD, deadline);
    story.wait(4000 * MS);
}

#[test]
fn one_whose_bucket_is_away_is_no_liar_and_no_spare_until_it_is_back() {
    let mut story = with_values(|_| {});
    (0..8).for_each(|key| story.put(key));
    story.world.cx.oracle.accusations.hangs(THIRD);
    story.world.acceptors[2].is_bucket_away = true;
    story.wait(30_000 * MS);
    assert_eq!(story.offences(), [Offence::ColdStorageAway]);
    assert_eq!(story.leaders_status().faulty, [THIRD]);
    story.world.acceptors[2].is_bucket_away = false;
    story.wait(4000 * MS);
    assert_eq!(story.offences(), []);
}

#[test]
#[should_panic = "honest acceptor 3 does not return"]
fn the_oracle_excuses_no_accusation_after_a_hang_is_over() {
    let mut story = with_values(|_| {});
    story.world.cx.oracle.accusations.hangs(THIRD);
    story.world.acceptors[2].machine.slow_disk.per_fetch = Duration::from_hours(1);
    story.wait(30_000 * MS);
    let now = story.world.cx.now;
    story.world.cx.oracle.accusations.recovers(THIRD, now);
    story.wait(1000 * MS);
}

/// Each term would leave a job behind for each acceptor. The host fails if they pile up.
#[test]
fn short_terms_on_slow_disks_pile_up_no_challenges() {
    let mut story =
        calm(Tuning { window_slots: 4, batch_commands_max: 1, ..Tuning::default() }, |_| {});
    story.require_service("the first start");
    for _ in 0..36 {
        story.require("a leader", |world| world.leader().is_some());
        let node = Node::Keeper(story.leader());
        story.world.machine(node).0.slow_disk.lane = Some((Lane::Any, Duration::from_hours(1)));
        story.wait(1100 * MS);
        story.world.machine(node).0.slow_disk.lane = None;
        story.isolate(node, story.world.cx.now + 3000 * MS);
        story.wait(3000 * MS);
    }
}

/// An acceptor has discarded its fragments of the values in these slots, and reports damage there.
fn with_a_liar() -> (Story, Range<Slot>) {
    let mut story = with_values(|_| {});
    (0..8).for_each(|key| story.put(key));
    story.trim();
    story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
    story.world.acceptors[2].follow(Plot::always(&[Lie::WithholdFragments]));
    let archive = Slot(0)..story.world.cx.oracle.trim();
    story.world.acceptors[2].feigned_damage = Some(archive.clone());
    (story, archive)
}

/// It withholds every share.
fn with_a_short_log_and_a_liar_that_answers_after(delay: Duration) -> Story {
    let mut story = with_values(|scenario| {
        (scenario.store.log_bytes_floor, scenario.tuning.history_bytes) = (0, Some(0));
        (scenario.store.separate_value_bytes, scenario.workload.pause_max) = (1 << 20, 20 * MS);
    });
    story.world.acceptors[2].machine.slow_disk.per_fetch = delay;
    story.wait(2000 * MS);
    story.world.acceptors[2].corrupt(&Loot::default(), &mut story.world.cx);
    story.world.acceptors[2].follow(Plot::always(&[Lie::Withhold]));
    story
}

impl Story {
    fn leaders_status(&self) -> Status {
        self.world.keepers[usize::from(self.leader().0)].status(&self.world.cx).unwrap()
    }

    fn offences(&self) -> Vec<Offence> {
        self.leaders_status().liars.iter().map(|it| it.offence).collect()
    }
}
