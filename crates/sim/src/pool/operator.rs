//! The operator moves seats, like `blindlog rebalance`, but waits only for what safety rests on.

use config::{Move, Shard};
use paxos::{AcceptorId, KeeperId};
use rand::RngExt;

use crate::context::{Event, Node};
use crate::world::World;

impl World {
    pub fn operate(&mut self) {
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout() / 2);
        self.cx.schedule(at, Event::Operator);
        let is_stormy = self.cx.is_stormy();
        if is_stormy && self.cx.pool().latest().moving.is_none() {
            self.begin_a_move();
        } else if is_stormy {
            self.advance_the_move();
        }
        // In the end the keepers alone are told, and must tell the rest.
        let epoch = self.cx.pool().tables.len() - 1;
        for node in self.nodes() {
            if if is_stormy { self.cx.dice.random() } else { matches!(node, Node::Keeper(_)) } {
                self.offer(node, epoch);
            }
        }
    }

    pub fn advance_the_move(&mut self) {
        let pool = self.cx.pool();
        let mut table = pool.latest().clone();
        let Some(moving) = table.moving.clone() else { return };
        let (to, is_handed_over) = (pool.named(&moving.to), table.seat_of(&moving.to).is_some());
        if is_handed_over {
            let is_sound = match to {
                Node::Keeper(id) => self.keepers[usize::from(id.0)].snapshot().is_some(),
                Node::Acceptor(id) => self.acceptors[id.index()].votes_to().is_some(),
            };
            if is_sound {
                self.publish(Shard { moving: None, ..table });
            }
        } else if self.answers(to) && !self.runs_the_shard(to) {
            if let Node::Acceptor(id) = to {
                tracing::info!(%to, "an acceptor's seat changed hands");
                self.acceptors[id.index()].take_over(&mut self.cx);
                // As a keeper's server does, so that the newcomer answers for no earlier holder.
                let number = self.cx.scenario.number_of(id);
                for host in &mut self.keepers {
                    host.deliver(keeper::Input::AcceptorReplaced(number), &mut self.cx);
                }
            } else {
                tracing::info!(%to, "a keeper's seat changed hands");
                self.cx.oracle.votes.keeper_forgot();
            }
            table.reseat(&moving);
            self.publish(table);
            if self.cx.is_stormy() && matches!(to, Node::Acceptor(_)) {
                let from = self.cx.pool().named(&moving.from);
                self.hush_up(from, to);
            }
        } else if self.runs_the_shard(to) {
            tracing::info!(%to, "a seat was due back at a machine that had missed losing it");
            let epoch = self.cx.pool().tables.len() - 1;
            self.offer(to, epoch);
        }
    }

    /// Whether no move is under way, and all who have a seat know so.
    pub fn is_settled(&self) -> bool {
        let pool = self.cx.pool.as_ref().expect("seats move");
        let mut members = pool.latest().members().map(|name| pool.table_of(pool.named(name)));
        pool.latest().moving.is_none() && members.all(|table| table == pool.latest())
    }

    fn begin_a_move(&mut self) {
        let (keepers, acceptors) = (self.cx.scenario.keepers, self.cx.scenario.quorums.acceptors());
        let twins = match self.cx.dice.pick(&[None, Some(0), Some(0), Some(1)]) {
            None => [0, keepers].map(|index| Node::Keeper(KeeperId(index as u8))),
            Some(index) if self.may_lose(AcceptorId::from_index(index)) => {
                [index, index + acceptors].map(AcceptorId::from_index).map(Node::Acceptor)
            }
            Some(_) => return,
        };
        self.begin_to_swap(twins);
    }

    /// One of the two has a seat, and the other is its spare.
    pub fn begin_to_swap(&mut self, mut twins: [Node; 2]) {
        twins.sort_by_key(|&node| self.cx.is_seated(node));
        let [to, from] = twins.map(|node| node.to_string());
        let table = self.cx.pool().latest().clone();
        self.publish(Shard { moving: Some(Move { from, to }), ..table });
    }

    fn publish(&mut self, mut table: Shard) {
        table.epoch += 1;
        tracing::debug!("{table:?}");
        self.cx.pool().tables.push(table);
        let (chance, longest) = self.cx.pool().deafness;
        for node in self.nodes() {
            let is_likely = self.cx.pool().is_leaving(node);
            if self.cx.dice.random_bool(if is_likely { chance.sqrt() } else { chance / 2.0 }) {
                let until = self.cx.scenario.storm.min(self.cx.now + self.cx.dice.up_to(longest));
                self.cx.pool().deafen(node, until);
            }
        }
    }
}
