//! An administrator fills the empty cluster while leaders die and clients call. The oracle fails any
//! answer to a client in that time, and any record that is not as it was loaded afterwards.

use config::Tuning;
use rand::prelude::*;

use super::scripts::{MS, calm};
use crate::context::Node;
use crate::oracle::{LoadStep, Operation};

#[test]
fn a_load_outlives_its_leaders_and_shows_clients_nothing_until_it_is_whole() {
    let row = |key, numbers| LoadStep::Row { key, bytes: 3000, numbers };
    let steps = [
        LoadStep::Begin,
        row(1, [3, 9, 4]),
        row(0, [5, 5, 1]),
        LoadStep::Advance(LoadStep::BASE),
        row(1, [3, 13, 5]),
        row(2, [11, 11, 1]),
        row(0, [0, 12, 0]),
        LoadStep::Advance(13),
        LoadStep::Finish,
    ];
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut story = calm(Tuning::default(), |scenario| scenario.latency = 10 * MS);
        story.world.are_clients_away = true;
        for (number, step) in steps.iter().enumerate() {
            while !story.world.cx.oracle.history.latest().has_taken(step) {
                let client = (number > 0).then_some(Operation::Put { key: 2, bytes: 10 });
                let late = steps[..number].choose(rng).copied().map(Operation::Load);
                for call in [Some(Operation::Load(*step)), client, late, None] {
                    story.world.keepers[rng.random_range(0..3)].call(call, &mut story.world.cx);
                }
                story.wait(rng.random_range(0..150) * MS);
                if rng.random_bool(0.15) {
                    let victim = Node::Keeper(story.world.keepers[rng.random_range(0..3)].id);
                    story.world.kill(victim);
                    story.wait(1000 * MS);
                    story.world.start(victim);
                }
            }
        }
        story.require_service("the load");
        story.converge();
        story.lose_every_keeper();
        story.world.acceptors.iter().for_each(|host| host.check_files_are_blind());
    }
}
