//! Keepers whose threads keep standing still, in many rhythms. See `keeper/ranking/health.rs`.

use std::time::Duration;

use keeper::Trouble;
use paxos::KeeperId;
use rand::RngExt;

use super::Story;
use super::scripts::MS;
use super::slow_machines::busy;
use crate::context::{Dice, Node};
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);

/// A thread stands still for about `stall`, and then runs for about `run`.
#[derive(Clone, Copy, Debug)]
struct Rhythm {
    stall: Duration,
    run: Duration,
    /// Each is drawn anew every time, within so large a part of it.
    jitter: f64,
}

const STARVED: Rhythm =
    Rhythm { stall: MS.saturating_mul(380), run: MS.saturating_mul(20), jitter: 0.0 };

#[test]
fn a_leader_that_keeps_stalling_is_soon_replaced() {
    (0..12).for_each(stall_the_leader);
}

#[test]
fn keepers_that_all_stall_alike_keep_their_leader() {
    (0..8).for_each(stall_every_keeper);
}

#[test]
#[ignore = "takes minutes; run it after a change to keeper/ranking/health.rs"]
fn stalls_in_five_hundred_rhythms() {
    std::thread::scope(|scope| {
        for story in [stall_the_leader, stall_every_keeper] {
            for first in 0..2 {
                scope.spawn(move || (first..500).step_by(2).for_each(story));
            }
        }
    });
}

/// K151. The standbys have their cores to themselves.
#[test]
fn a_leader_that_is_starved_of_cpu_is_replaced_and_called_impaired() {
    for rhythm in [STARVED, Rhythm { stall: 30 * MS, run: 10 * MS, jitter: 0.0 }] {
        let mut story = busy();
        let (leader, ballot) = (story.leader(), story.highest_ballot());
        story.stall(rhythm, 20 * SECOND, |_| vec![leader]);
        assert_eq!(story.highest_ballot(), ballot + 1, "{rhythm:?}");
        let status = story.world.keepers[usize::from(leader.0)].status(&story.world.cx);
        assert_eq!(status.unwrap().impairment, Some(Trouble::Overload));
    }
}

#[test]
fn starvation_that_follows_the_lead_moves_it_only_once_in_a_minute() {
    let mut story = busy();
    let ballot = story.highest_ballot();
    story.stall(STARVED, 60 * SECOND, |world| Vec::from_iter(world.leader()));
    assert_eq!(story.highest_ballot(), ballot + 1);
}

#[test]
fn equally_starved_keepers_keep_their_leader() {
    let mut story = busy();
    let (keepers, ballot) = (story.keepers(), story.highest_ballot());
    story.stall(STARVED, 20 * SECOND, |_| keepers.to_vec());
    assert_eq!(story.highest_ballot(), ballot);
}

#[test]
fn the_lead_passes_over_a_standby_that_stalls_too_and_leaves_an_heir_that_begins_to() {
    let mut story = busy();
    let ([leader, slow, healthy], ballot) = (story.keepers(), story.highest_ballot());
    story.stall(STARVED, 15 * SECOND, |_| vec![leader, slow]);
    assert_eq!((story.leader(), story.highest_ballot()), (healthy, ballot + 1));
    story.stall(STARVED, 20 * SECOND, |_| vec![leader, healthy]);
    assert_eq!((story.leader(), story.highest_ballot()), (slow, ballot + 2));
}

#[test]
fn a_stalling_standby_sheds_its_clients_only_while_a_sound_keeper_is_there() {
    let mut story = busy();
    let [leader, slow, other] = story.keepers();
    story.stall(STARVED, 3 * SECOND, |_| vec![slow]);
    assert_eq!(story.shedders(), [slow]);
    story.part_until(Node::Keeper(slow), &[leader, other].map(Node::Keeper), 3600 * SECOND);
    story.stall(STARVED, 2 * SECOND, |_| vec![slow]);
    assert_eq!(story.shedders(), []);
}

#[test]
fn a_stall_now_and_then_costs_no_lead() {
    let mut story = busy();
    let (leader, ballot) = (story.leader(), story.highest_ballot());
    story.stall(Rhythm { stall: 500 * MS, run: 3 * SECOND, jitter: 0.1 }, 20 * SECOND, |_| {
        vec![leader]
    });
    assert_eq!(story.highest_ballot(), ballot);
}

fn stall_the_leader(seed: u64) {
    let (mut story, rhythm) = draw(seed);
    let (leader, ballot) = (story.leader(), story.highest_ballot());
    // It takes three stalls, and for the briefest about three seconds.
    let time = (3 * (rhythm.stall + rhythm.run)).max(3 * SECOND) + SECOND;
    story.stall(rhythm, time, |_| vec![leader]);
    assert!(story.world.leader().is_some_and(|it| it != leader), "seed {seed}: {rhythm:?}");
    story.stall(rhythm, 5 * SECOND, |_| vec![leader]);
    assert_eq!(story.highest_ballot(), ballot + 1, "seed {seed}: {rhythm:?}");
    assert_eq!(story.shedders(), [leader], "seed {seed}: {rhythm:?}");
}

fn stall_every_keeper(seed: u64) {
    let (mut story, rhythm) = draw(seed);
    let (keepers, ballot) = (story.keepers(), story.highest_ballot());
    story.stall(rhythm, 15 * SECOND, |_| keepers.to_vec());
    assert_eq!(story.highest_ballot(), ballot, "seed {seed}: {rhythm:?}");
    assert_eq!(story.shedders(), [], "seed {seed}: {rhythm:?}");
}

/// Stalls of 30 to 500 ms, which leave from a tenth to a half of the time.
fn draw(seed: u64) -> (Story, Rhythm) {
    let (mut story, mut dice) = (busy(), Dice::new(seed));
    story.world.cx.dice = Dice::new(!seed);
    let stall = (30 * MS).mul_f64((500.0 / 30.0_f64).powf(dice.random_range(0.0..1.0)));
    let speed = dice.random_range(0.1..0.5);
    let run = stall.mul_f64(speed / (1.0 - speed));
    (story, Rhythm { stall, run, jitter: dice.pick(&[0.0, 0.2]) })
}

impl Story {
    /// Each of the `victims` keeps the rhythm by itself.
    fn stall(&mut self, rhythm: Rhythm, time: Duration, victims: impl Fn(&World) -> Vec<KeeperId>) {
        let (Rhythm { stall, run, jitter }, began) = (rhythm, self.world.cx.now);
        let mut next_stalls = [(); 3].map(|()| began + self.world.cx.dice.up_to(stall + run));
        while self.world.cx.now < began + time {
            for id in victims(&self.world) {
                let (machine, cx) = self.world.machine(Node::Keeper(id));
                let next = &mut next_stalls[usize::from(id.0)];
                if cx.now >= *next {
                    let [stall, run] = [stall, run]
                        .map(|it| it.mul_f64(cx.dice.random_range(1.0 - jitter..=1.0 + jitter)));
                    (machine.paused_until, *next) = (cx.now + stall, cx.now + stall + run);
                }
            }
            self.wait(MS);
        }
    }
}
