//! Scripts of moves that are interrupted where the seeds never stay for long: their operator
//! always tells the keepers in the end.

use std::time::Duration;

use config::Tuning;
use paxos::{AcceptorId, KeeperId};

use super::Story;
use super::scripts::{MS, calm};
use crate::context::Node;
use crate::scenario::Seating;

const KEEPER_AND_SPARE: [Node; 2] = [keeper(0), keeper(3)];
const ACCEPTOR_AND_SPARE: [Node; 2] = [acceptor(1), acceptor(8)];

#[test]
fn a_step_that_only_a_dead_keeper_passed_on_stops_nothing() {
    for twins in [KEEPER_AND_SPARE, ACCEPTOR_AND_SPARE] {
        for epoch in 1..=3 {
            for last_told in [1, 2, 4, 8] {
                let mut story = moved_to(twins, epoch);
                for id in [0, 2, 3] {
                    story.world.cx.pool().deafen(keeper(id), Duration::MAX);
                }
                for id in 1..=last_told {
                    story.world.offer(acceptor(id), epoch);
                }
                // The spare keeper need not serve, since it may not have heard of its seat.
                story.world.condemned = vec![keeper(1), acceptor(7), keeper(3)];
                story.world.kill(keeper(1));
                story.world.kill(acceptor(7));
                story.world.nodes().into_iter().for_each(|it| story.world.cx.pool().hang_up(it));
                story.wait(100 * MS);
                story.require_service(&format!("{last_told} were told of {epoch}, for {twins:?}"));
            }
        }
    }
}

/// Everyone has the table before that of `epoch`, which has just been made.
fn moved_to(twins: [Node; 2], epoch: usize) -> Story {
    let mut story = calm(Tuning::default(), |scenario| scenario.seating = Seating::Moving);
    story.require_service("the first start");
    story.wait(2000 * MS);
    story.world.begin_to_swap(twins);
    for _ in 1..epoch {
        story.wait(10_000 * MS);
        story.world.advance_the_move();
    }
    assert_eq!(story.world.cx.pool().latest().epoch, epoch as u64);
    story
}

const fn keeper(id: u8) -> Node {
    Node::Keeper(KeeperId(id))
}

const fn acceptor(number: u8) -> Node {
    Node::Acceptor(AcceptorId(number))
}
