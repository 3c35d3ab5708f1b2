//! Moves that must end though their faults never do: one whose newcomer fails is cancelled or sent
//! elsewhere, and dead machines are drained.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Story;
use crate::context::Node;
use crate::network::Cut;

const FOR_GOOD: Duration = Duration::from_hours(24);

impl Story {
    pub(super) fn move_despite_faults(&mut self) {
        self.converge();
        let world = &mut self.world;
        // Liars have spent the acceptors' budget.
        let has_liars = !world.liars().is_empty();
        let mut members = world.seated();
        members.shuffle(&mut *world.cx.dice);
        members.retain(|it| matches!(it, Node::Keeper(_)) || !has_liars && world.cx.dice.random());
        let budget = world.cx.scenario.quorums.crashes_tolerated();
        let budget = budget.min(world.cx.scenario.keepers - 1);
        if world.cx.dice.random_bool(0.3) {
            self.drain_the_dead(&members[..budget]);
        } else if budget > 0 {
            let leaver = *members.choose(&mut *world.cx.dice).expect("there are keepers");
            let dead = world.cx.dice.random_range(0..budget);
            self.give_up_on_a_newcomer(leaver, &members[..dead]);
        }
    }

    /// It still reaches them, and the acceptors.
    pub(super) fn cut_keepers_off_from(&mut self, node: Node, time: Duration) {
        let cut = Cut { until: self.world.cx.now + time, holds: false };
        let keepers = self.world.keepers.iter().map(|host| Node::Keeper(host.id));
        keepers.filter(|&it| it != node).for_each(|it| self.world.cx.cut(it, node, cut));
    }

    fn drain_the_dead(&mut self, dead: &[Node]) {
        tracing::info!(?dead, "story: dead machines are drained");
        self.crash_for_good(dead);
        let mut moves: Vec<(Node, Node)> = Vec::new();
        for &from in dead {
            let mut spares = self.spares_for(from).into_iter();
            let spare = spares.find(|&to| moves.iter().all(|it| it.1 != to));
            moves.extend(spare.map(|to| (from, to)));
        }
        self.world.replace_all(&moves);
        self.settle();
        self.require_service("draining dead machines");
    }

    fn give_up_on_a_newcomer(&mut self, leaver: Node, dead: &[Node]) {
        let spares = self.spares_for(leaver);
        let (newcomer, dice) = (spares[0], &mut self.world.cx.dice);
        let instead = spares.get(1).copied().filter(|_| dice.random()).unwrap_or(leaver);
        let (is_deaf, dies) = dice.pick(&[(true, false), (true, true), (false, true)]);
        let pauses = [(); 2].map(|()| dice.skewed(self.world.cx.scenario.timeout() * 8));
        // The administrator would give up on a liar at once, and might turn back to the dead newcomer.
        let lies =
            matches!(instead, Node::Acceptor(id) if self.world.acceptors[id.index()].has_plot());
        let instead = if lies { leaver } else { instead };
        tracing::info!(%leaver, %newcomer, %instead, ?dead, "story: a move is given up");
        if is_deaf {
            self.cut_keepers_off_from(newcomer, FOR_GOOD);
        }
        self.world.replace(leaver, newcomer);
        self.require("the move to be committed", |world| {
            world.repeat_the_proposal();
            world.cx.oracle.memberships.applied == world.cx.pool.configurations.len() - 1
        });
        self.wait(pauses[0]);
        let victims = dead.iter().copied().chain(dies.then_some(newcomer));
        self.crash_for_good(&Vec::from_iter(victims));
        self.wait(pauses[1]);
        // If the move has ended, this is another, and no move onto a dead machine ends.
        if !self.world.cx.is_seated(leaver) || matches!(leaver, Node::Acceptor(_)) {
            self.world.condemned.retain(|&it| it != instead);
            self.world.start(instead);
        }
        let moved_under = self.world.cx.pool.configurations.len() - 1;
        self.world.replace(newcomer, instead);
        while !self.world.is_settled() {
            // The move may yet end, by a step that was already on its way. The leaver is then taken
            // in again at once, as the newcomer of another move.
            self.require_a_step_while(|world| {
                let dropped_under = world.cx.oracle.memberships.dropped_under.get(&instead.id());
                if dropped_under == Some(&moved_under) && world.condemned.contains(&instead) {
                    world.condemned.retain(|&it| it != instead);
                    world.start(instead);
                }
            });
        }
        self.require_service("giving up a move");
    }

    fn spares_for(&mut self, node: Node) -> Vec<Node> {
        let world = &mut self.world;
        let mut spares = match node {
            Node::Keeper(_) => Vec::from_iter(world.keepers.iter().map(|it| Node::Keeper(it.id))),
            Node::Acceptor(id) => world.cx.scenario.twins(id).map(Node::Acceptor).collect(),
        };
        spares.retain(|it| !it.is_wanted_by(world.cx.pool.wanted()));
        spares.shuffle(&mut *world.cx.dice);
        spares
    }
}
