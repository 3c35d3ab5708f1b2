//! Faults that last, and leave a keeper able to lead but not to commit. Another must take over.
//! See `docs/leadership.md`.

use std::time::Duration;

use paxos::KeeperId;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{PATIENCE, Story};
use crate::context::Node;
use crate::network::Cut;

impl Story {
    /// The cluster must be whole. It is whole again afterwards.
    pub(super) fn make_a_leader_unfit(&mut self) {
        self.require_service("converging");
        let world = &mut self.world;
        let is_sound = world.seated_keepers().all(|host| host.has_sound_disk());
        let Some(leader) = world.leader().filter(|_| is_sound) else { return };
        let is_honest = world.seated_acceptors().all(|host| !host.has_plot() && !host.forges);
        let has_spare = world.cx.scenario.quorums.crashes_tolerated() > 0;
        let is_apart = world.cx.dice.random();
        if is_honest && has_spare && world.cx.dice.random() {
            self.leave_short_of_votes(leader, is_apart);
        } else if let Some(&Node::Keeper(standby)) = self.keepers_but(leader).first() {
            self.elect_in_mid_refill(standby, is_apart);
            self.world.cx.network.starved.clear();
        }
        self.converge();
    }

    /// It is wiped and is sent no value, and the others are away for long enough that it is elected.
    /// If it `is_apart`, they then cannot hear it.
    pub(super) fn elect_in_mid_refill(&mut self, keeper: KeeperId, is_apart: bool) {
        tracing::info!(is_apart, "story: a refill outlasts elections");
        let (others, timeout) = (self.keepers_but(keeper), self.world.cx.scenario.timeout());
        self.refill_for_ever(keeper);
        self.wait(timeout * 5);
        others.iter().for_each(|&node| self.world.kill(node));
        self.wait(timeout * 15);
        others.iter().for_each(|&node| self.world.start(node));
        self.require_service_beside(keeper, if is_apart { &others } else { &[] });
    }

    /// It loses as many acceptors as it can do without, and the disk of one more hangs.
    pub(super) fn leave_short_of_votes(&mut self, leader: KeeperId, is_apart: bool) {
        tracing::info!(is_apart, "story: a leader stays short of votes");
        let mut acceptors = Vec::from_iter(self.world.seated_acceptors().map(|it| it.id));
        acceptors.shuffle(&mut *self.world.cx.dice);
        let machine = acceptors[0];
        self.world.cx.oracle.accusations.hangs(machine);
        let mut lost = Vec::from_iter(acceptors.into_iter().map(Node::Acceptor));
        let hung = lost.remove(0);
        lost.truncate(self.world.cx.scenario.quorums.crashes_tolerated());
        lost.extend(self.keepers_but(leader).into_iter().filter(|_| is_apart));
        self.world.machine(hung).0.disk_stalled_until = self.beyond_patience();
        self.require_service_beside(leader, &lost);
        self.world.kill(hung);
        self.world.machine(hung).0.disk_stalled_until = Duration::ZERO;
        self.world.start(hung);
        // A stalled session ends after 5, and a challenge is repeated after 1.5, by a slow clock.
        let deadline = self.world.cx.now + self.world.cx.scenario.timeout() * 10;
        self.world.cx.oracle.accusations.recovers(machine, deadline);
    }

    pub(super) fn refill_for_ever(&mut self, keeper: KeeperId) {
        let (world, node) = (&mut self.world, Node::Keeper(keeper));
        world.kill(node);
        world.keepers[usize::from(keeper.0)].wipe();
        world.cx.oracle.votes.keeper_forgot();
        world.cx.network.starved.push(keeper);
        world.start(node);
    }

    /// Some keeper must save a write while `unfit` is cut off from `lost`. It may be that one, since
    /// a seed may have no values to refill, or votes to spare.
    pub(super) fn require_service_beside(&mut self, unfit: KeeperId, lost: &[Node]) {
        let (node, since) = (Node::Keeper(unfit), self.world.cx.now);
        self.part_until(node, lost, self.beyond_patience());
        let mut calls_at = since;
        self.require("service after a leader became unfit", |world| {
            if world.cx.now > calls_at {
                calls_at = world.cx.now + world.cx.scenario.timeout() / 2;
                (0..world.keepers.len()).for_each(|keeper| world.call(keeper, true));
            }
            world.keepers.iter().any(|host| host.served[0] > since)
        });
        self.part_until(node, lost, self.world.cx.now);
    }

    pub(super) fn part_until(&mut self, node: Node, others: &[Node], until: Duration) {
        for &other in others {
            self.world.cx.cut(node, other, Cut { until, holds: false });
            self.world.cx.cut(other, node, Cut { until, holds: false });
        }
    }

    pub(super) fn keepers_but(&self, id: KeeperId) -> Vec<Node> {
        let others = self.world.seated_keepers().filter(|host| host.id != id);
        others.map(|host| Node::Keeper(host.id)).collect()
    }

    fn beyond_patience(&self) -> Duration {
        self.world.cx.now + self.world.cx.scenario.timeout() * PATIENCE * 2
    }
}
