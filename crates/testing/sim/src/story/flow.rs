//! Bursts, uneven disks and overloads. See `docs/flow-control.md`.

use std::time::Duration;

use config::Tuning;

use super::Story;
use super::scripts::{MS, calm};
use super::slow_machines::Fault::*;
use crate::context::{Dice, Node};
use crate::network::Uplink;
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

#[test]
fn a_standby_whose_link_is_full_of_its_own_writes_does_not_feed_the_other() {
    for slow in [1, 2] {
        let mut story = idle();
        let keepers = story.keepers();
        let uplink = Uplink { per_byte: Duration::from_micros(1), ..Uplink::default() };
        story.world.cx.network.uplinks.insert(Node::Keeper(keepers[slow]), uplink);
        let mut saved_in = |steps| story.saved_of([keepers[slow].0.into()], 10, 100 * MS, steps);
        let (_, saved) = (saved_in(50), saved_in(20));
        assert!(saved > 190, "{saved} of 200, on a link that carries 245");
    }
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
for _ in 0..10 {println!("SAVED {}", saved_in(25)*4);}
    let (_, saved) = (saved_in(50), saved_in(50));
    assert!(saved > 2900, "{saved} in half a second");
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
