//! Two liars against three real keepers and five honest acceptors, over many elections. Unlike the
//! other targets, this one checks the promises: it runs inside the simulator.

use crate::Target;

pub const CONVERSATION: Target = Target {
    name: "conversation",
    // Between them, the seeds have each fault and each lie.
    seeds: || {
        let step = |it: u8| {
            [it, it, 200, it].into_iter().chain((0..8).map(move |at| (it * 5 + at * 9) % 64))
        };
        (0..5)
            .map(|seed| [seed].into_iter().chain((seed * 4..seed * 4 + 4).flat_map(step)).collect())
            .collect()
    },
    feed: sim::converse,
};
