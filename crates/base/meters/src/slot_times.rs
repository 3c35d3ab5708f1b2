//! [`SlotTimes`] measures how long after its proposal each slot reaches each stage, on the leader.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use prometheus::{Histogram, HistogramVec, register_histogram_vec};

use crate::{LATENCY_BOUNDS, UNIQUE};

pub(crate) static STAGE_SECONDS: LazyLock<HistogramVec> = LazyLock::new(|| {
    let help = "The time from a slot's proposal to each later stage, while this keeper leads.";
    let bounds = LATENCY_BOUNDS.to_vec();
    register_histogram_vec!("blindlog_slot_stage_seconds", help, &["shard", "stage"], bounds)
        .expect(UNIQUE)
});

const STAGES: [&str; 4] = ["synced", "released", "committed", "applied"];

/// For each stage, the first slot that has not reached it.
pub struct Frontiers {
    /// It is on the leader's disk.
    pub synced: u64,
    /// A standby has it, so its shares may leave.
    pub released: u64,
    pub committed: u64,
    pub applied: u64,
}

/// Holds only the slots in flight.
pub struct SlotTimes([Stage; STAGES.len()]);

struct Stage {
    seconds: Histogram,
    /// Slots that have yet to reach it, and when they were proposed.
    awaited: VecDeque<(u64, Duration)>,
}

impl SlotTimes {
    pub fn new(shard: u16) -> Self {
        Self(STAGES.map(|stage| Stage {
            seconds: STAGE_SECONDS.with_label_values(&[&shard.to_string(), stage]),
            awaited: VecDeque::new(),
        }))
    }

    pub fn propose(&mut self, slot: u64, now: Duration) {
        self.0.iter_mut().for_each(|stage| stage.awaited.push_back((slot, now)));
    }

    pub fn advance(&mut self, frontiers: Frontiers, now: Duration) {
        let Frontiers { synced, released, committed, applied } = frontiers;
        for (stage, end) in self.0.iter_mut().zip([synced, released, committed, applied]) {
            while let Some((_, proposed_at)) = stage.awaited.pop_front_if(|(slot, _)| *slot < end) {
                stage.seconds.observe((now - proposed_at).as_secs_f64());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_slot_is_timed_once_at_each_stage() {
        let (mut times, at) = (SlotTimes::new(u16::MAX), Duration::from_secs);
        times.propose(7, at(1));
        times.propose(8, at(2));
        times.advance(Frontiers { synced: 9, released: 8, committed: 7, applied: 7 }, at(3));
        times.advance(Frontiers { synced: 9, released: 9, committed: 8, applied: 7 }, at(10));
        let totals = times.0.map(|it| (it.seconds.get_sample_count(), it.seconds.get_sample_sum()));
        assert_eq!(totals, [(2, 3.0), (2, 10.0), (1, 9.0), (0, 0.0)]);
    }
}
