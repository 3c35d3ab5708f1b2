//! A plot against changes of membership: a keeper comes back from a backup, hears of nothing since,
//! and campaigns among the machines that know the least.

use std::time::Duration;

use paxos::Rank;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Fault;
use crate::context::{Event, Node};
use crate::nemesis::Twist;
use crate::world::World;

impl World {
    pub(super) fn relapse(&mut self) {
        let any = self.cx.dice.random_range(0..self.keepers.len());
        let (id, now, timeout) = (self.keepers[any].id, self.cx.now, self.cx.scenario.timeout());
        let (keeper, until) = (Node::Keeper(id), self.cx.scenario.storm.min(now + timeout * 5));
        self.kill(keeper);
        let fault = self.cx.dice.pick(&[Fault::RollBack, Fault::RollBack, Fault::Wipe]);
        self.harm(keeper, fault);
        self.cx.pool.deafen(keeper, until);
        self.start(keeper);

        let stale = self.cx.pool.bootstrap(id, None).membership().clone();
        let mut known = self.nodes();
        known.retain(|node| matches!(node, Node::Acceptor(_)) && node.is_in(&stale));
        known.shuffle(&mut *self.cx.dice);
        known.sort_by_key(|node| match node {
            Node::Acceptor(id) if !self.acceptors[id.index()].has_plot() => {
                self.acceptors[id.index()].rank()
            }
            _ => Rank::default(),
        });
        let unseen = known.split_off(self.cx.scenario.quorums.prepare());
        let keepers = Vec::from_iter(self.keepers.iter().map(|host| Node::Keeper(host.id)));
        unseen.into_iter().chain(keepers).for_each(|node| self.part(keeper, node, until));
        self.press(id, until);
    }

    /// Keeps the stale keeper campaigning, and its clients calling.
    pub(super) fn press(&mut self, id: paxos::KeeperId, until: Duration) {
        let index = usize::from(id.0);
        if self.keepers[index].ballot().is_none() {
            self.incite(id);
        }
        [true, false].into_iter().for_each(|is_write| self.call(index, is_write));
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout());
        if at < until {
            self.cx.schedule(at, Event::Twist(Twist::Relapse(id, until)));
        }
    }
}
