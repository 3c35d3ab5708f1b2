//! A plot against values: a leader and a few acceptors are left with those of slots that lose. The
//! others put their own at the same addresses, and trim the headers that could tell the two apart.

use rand::RngExt;

use super::{Fault, Twist};
use crate::context::{Event, Node};
use crate::world::World;

impl World {
    pub(super) fn maroon_the_leader(&mut self) {
        let (now, timeout, storm) =
            (self.cx.now, self.cx.scenario.timeout(), self.cx.scenario.storm);
        let Some(leader) = self.leader().filter(|_| now >= self.nemesis.marooned_until) else {
            return;
        };
        let length = timeout * self.cx.dice.random_range(3..8);
        let until = storm.min(now + length);
        self.nemesis.marooned_until = until + timeout;

        let few = self.honest_acceptors().into_iter().map(Node::Acceptor);
        let count = self.cx.scenario.quorums.crashes_tolerated();
        let mut island = Vec::from_iter(few.take(self.cx.dice.random_range(0..=count)));
        island.push(Node::Keeper(leader));
        for node in self.nodes().into_iter().filter(|node| !island.contains(node)) {
            island.iter().for_each(|&other| self.part(node, other, until));
        }
        (0..4).for_each(|_| self.call(usize::from(leader.0), true));
        for _ in 0..self.cx.dice.pick(&[0, 2, 4]) {
            let at = now + timeout * 2 + self.cx.dice.up_to(length - timeout * 2);
            self.cx.schedule(at, Event::Twist(Twist::Pass));
        }
        self.cx.schedule(until, Event::Twist(Twist::Return(island)));
    }

    /// The marooned are back, and about to drop what lost.
    pub(super) fn harass(&mut self, island: Vec<Node>) {
        for node in island {
            if self.cx.dice.random() {
                self.inflict(Fault::PowerCutInMidWrite, node, self.cx.now);
            }
        }
    }
}
