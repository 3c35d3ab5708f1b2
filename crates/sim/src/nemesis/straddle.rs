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
    /// The seat of `from` has just been given to `to`. Keeps the news from those who need it most.
    pub fn hush_up(&mut self, from: Node, to: Node) {
        let until = self.cx.scenario.storm.min(self.cx.now + self.cx.scenario.timeout() * 4);
        let mut unaware = vec![from];
        match (self.cx.dice.random_range(0..4), self.leader()) {
            // A keeper that goes back to the old table would find a quorum.
            (0, _) => unaware.extend(
                self.seated_acceptors().map(|it| Node::Acceptor(it.id)).filter(|&it| it != to),
            ),
            // The newcomer believes that it has had the seat all along.
            (1, Some(leader)) if self.may_suffer(to, Fault::RollBack) => {
                self.go_back_to_when_seated(to, to);
                unaware.extend([to, Node::Keeper(leader)]);
            }
            _ => return,
        }
        unaware.into_iter().for_each(|node| self.cx.pool().deafen(node, until));
    }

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
        // A keeper that is restored now calls the old holder again.
        let old = Node::Acceptor(old.id);
        if self.cx.dice.random() && self.leader() != Some(keeper) {
            self.go_back_to_when_seated(Node::Keeper(keeper), old);
            self.cx.pool().deafen(Node::Keeper(keeper), until);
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

    /// Rolls `victim` back to the last table before this move's that gave `holder` the seat.
    fn go_back_to_when_seated(&mut self, victim: Node, holder: Node) {
        self.restart(victim, self.cx.now);
        self.harm(victim, Fault::RollBack);
        self.cx.pool().give_last_table_that_seated(victim, holder);
    }

    fn press_later(&mut self, straddle: Straddle) {
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout() / 4);
        if at < straddle.until {
            self.cx.schedule(at, Event::Twist(Twist::Straddle(straddle)));
        }
    }
}
