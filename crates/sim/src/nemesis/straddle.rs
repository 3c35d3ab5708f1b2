//! A plot against a seat that is changing hands: one keeper leads with one of its two machines,
//! while a rival is elected with the other. If that ever works, the first gives stale reads.

use std::time::Duration;

use config::Seat;
use paxos::{AcceptorId, KeeperId};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Fault, Twist};
use crate::context::{Event, Node};
use crate::world::World;

pub struct Straddle {
    number: AcceptorId,
    /// The leader and the rival, once they have been parted.
    keepers: Option<[KeeperId; 2]>,
    until: Duration,
}

impl World {
    pub(super) fn straddle(&mut self, keeper: KeeperId, acceptor: AcceptorId) {
        let (number, cx) = (self.cx.scenario.number_of(acceptor), &mut self.cx);
        let mut twins = self
            .acceptors
            .iter()
            .filter(|it| it.id != acceptor && cx.scenario.number_of(it.id) == number);
        let Some(old) = twins.next().filter(|_| cx.is_seated(Node::Acceptor(acceptor))) else {
            return;
        };
        if old.votes_to().is_some() {
            tracing::info!("a new holder was first called while the old one was still proven");
        }
        if cx.dice.random_bool(0.3) {
            return;
        }
        let until = cx.scenario.storm.min(cx.now + cx.scenario.timeout() * 4);
        cx.pool().deafen(Node::Acceptor(old.id), until);
        // One that is restored now may call the old holder again, or be called as if it were that.
        let victim = match cx.dice.random_range(0..4) {
            0 if self.leader() != Some(keeper) => Some(Node::Keeper(keeper)),
            1 => Some(Node::Acceptor(acceptor)),
            _ => None,
        };
        if let Some(victim) = victim.filter(|&it| self.may_suffer(it, Fault::RollBack)) {
            self.restart(victim, self.cx.now);
            self.harm(victim, Fault::RollBack);
            self.cx.pool().deafen(victim, until);
        }
        self.press_later(Straddle { number, keepers: None, until });
    }

    pub(super) fn press(&mut self, mut straddle: Straddle) {
        if straddle.keepers.is_none() && self.cx.dice.random_bool(0.3) {
            straddle.keepers = self.part_over(straddle.number, straddle.until);
        }
        if let Some([leader, rival]) = straddle.keepers {
            if self.keepers[usize::from(rival.0)].ballot().is_none() {
                self.incite(rival);
            }
            self.call(usize::from(rival.0), true);
            self.call(usize::from(leader.0), false);
        }
        self.press_later(straddle);
    }

    /// Leaves the leader just enough acceptors to confirm reads, if a rival disagrees with it.
    fn part_over(&mut self, number: AcceptorId, until: Duration) -> Option<[KeeperId; 2]> {
        let (leader, pool) = (self.leader()?, self.cx.pool.as_ref()?);
        let holder = |id| pool.holder_for(Node::Keeper(id), Seat::Acceptor(number));
        let rival =
            self.keepers.iter().find(|it| it.is_running() && holder(it.id) != holder(leader))?.id;
        tracing::info!(%leader, %rival, "fault: two keepers with different holders are parted");
        let own = holder(leader);
        let others =
            self.seated_acceptors().filter(|it| self.cx.scenario.number_of(it.id) != number);
        let mut loyal = Vec::from_iter(others.map(|it| Node::Acceptor(it.id)));
        loyal.shuffle(&mut *self.cx.dice);
        loyal.truncate(self.cx.scenario.quorums.confirm() - 1);
        loyal.extend([own, Node::Keeper(leader)]);
        for node in self.nodes() {
            let stranger = if loyal.contains(&node) { rival } else { leader };
            self.part(Node::Keeper(stranger), node, until);
        }
        [leader, rival].into_iter().for_each(|id| self.cx.pool().deafen(Node::Keeper(id), until));
        Some([leader, rival])
    }

    fn press_later(&mut self, straddle: Straddle) {
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout() / 4);
        if at < straddle.until {
            self.cx.schedule(at, Event::Twist(Twist::Straddle(straddle)));
        }
    }
}
