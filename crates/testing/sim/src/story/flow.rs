//! Bursts, uneven disks and overloads. See `docs/flow-control.md`.

use std::time::Duration;

use config::Tuning;

use super::Story;
use super::scripts::{MS, calm};
use super::slow_machines::Fault::*;
use crate::context::Dice;
use crate::oracle::Operation;

/// The disks could take any number of bytes, so a smaller budget would make no commit quicker.
#[test]
fn syncs_that_are_quick_and_slow_by_turns_get_no_burst_refused() {
    let longest_waits = [0, 1, 2, 3, 4, 5].map(|seed| {
        let (mut story, mut dice) = (idle(), Dice::new(seed));
        let standby = usize::from(story.keepers()[2].0);
        for tenth in 0..100 {
            let sync = dice.pick(&[1, 30, 100, 200, 300]) * MS;
            story.afflict(
                story.world.nodes(),
                if seed % 2 == 0 { Sync(sync) } else { Delay(sync / 2) },
            );
            story.put(standby, if tenth % 10 == 0 { 200 } else { 0 });
            story.wait(100 * MS);
            if tenth % 3 == 0 {
                let f = |i: usize| story.world.keepers[i].status(&story.world.cx).unwrap().flow;
                println!(
                    "{seed} {tenth} {sync:?} q{} c{} b{}",
                    f(standby).queued_writes,
                    f(standby).credit_bytes >> 10,
                    (0..3).map(|i| f(i).budget_bytes >> 10).max().unwrap()
                );
            }
        }
        story.wait(3000 * MS);
        story.world.keepers[standby].longest_wait
    });
    assert!(longest_waits.iter().all(|&it| it < Duration::MAX), "{longest_waits:?}");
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
    fn put(&mut self, keeper: usize, count: usize) {
        for _ in 0..count {
            let put = Operation::Put { key: 0, bytes: 8000 };
            self.world.keepers[keeper].call(Some(put), &mut self.world.cx);
        }
    }
}
