//! What `net` and `tenancy` do on a real machine: spread tables, follow them, and open links.

use config::{Barred, Seat, Seats};
use keeper::Input;
use paxos::KeeperId;

use super::Process;
use crate::context::{Event, Node};
use crate::nemesis::Twist;
use crate::network::Packet;
use crate::world::World;

impl World {
    pub fn boot(&mut self, node: Node) {
        if !self.is_up(node) {
            self.cx.pool().shut_down(node);
            self.cx.pool().member(node).process = Some(Process::default());
            self.follow_table(node);
        }
    }

    pub fn redial(&mut self, id: KeeperId) {
        let (keeper, at) = (Node::Keeper(id), self.cx.dice.up_to(self.cx.scenario.timeout() / 4));
        self.cx.schedule(self.cx.now + at, Event::Redial(id));
        if !self.is_up(keeper) {
            return;
        }
        let epoch = self.cx.pool().members[&keeper].epoch;
        for node in self.nodes() {
            let is_due = self.cx.pool().process(keeper).offered.get(&node).unwrap_or(&0) < &epoch;
            if is_due && !self.cx.is_cut(keeper, node) && self.offer(node, epoch) {
                self.cx.pool().process(keeper).offered.insert(node, epoch);
            }
        }
        let keepers = (0..self.cx.scenario.keepers).map(|it| Seat::Keeper(KeeperId(it as u8)));
        for seat in keepers.chain(self.cx.scenario.quorums.acceptor_ids().map(Seat::Acceptor)) {
            let pool = self.cx.pool();
            let is_linked = |(ends, [own, _]): (&(Node, Node), &[Seats; 2])| {
                ends.0 == keeper && own.peer == seat
            };
            let peer = pool.holder_for(keeper, seat);
            if peer != keeper
                && pool.thinks_it_is_seated(keeper)
                && !pool.links.iter().any(is_linked)
            {
                pool.process(keeper).offered.remove(&peer);
                match self.dial(id, peer) {
                    Err(Barred::OtherTable { .. }) => {
                        tracing::info!(%peer, "a call was refused for its table")
                    }
                    Err(Barred::Unaware { .. }) => {
                        tracing::info!(%peer, "a call had to wait for others to learn of a move")
                    }
                    Err(Barred::Unseated { .. } | Barred::LetGo { .. }) | Ok(()) => {}
                }
            }
        }
    }

    /// Returns whether `node` has that table now, or a later one.
    pub fn offer(&mut self, node: Node, epoch: usize) -> bool {
        let (now, answers) = (self.cx.now, self.answers(node));
        let member = self.cx.pool().member(node);
        if answers && member.epoch < epoch && member.deaf_until <= now {
            let (earlier, name) =
                (std::mem::replace(&mut member.epoch, epoch), member.name.clone());
            let tables = &self.cx.pool().tables;
            if tables[epoch].ends_tenure(&tables[earlier], &name) {
                self.cx.pool().hang_up(node);
                self.close(node);
            }
            tracing::debug!(%node, epoch, "takes a table");
            self.follow_table(node);
        }
        answers && self.cx.pool().members[&node].epoch >= epoch
    }

    pub(super) fn answers(&mut self, node: Node) -> bool {
        let (machine, cx) = self.machine(node);
        machine.paused_until <= cx.now && self.is_up(node)
    }

    pub(super) fn runs_the_shard(&self, node: Node) -> bool {
        match node {
            Node::Keeper(id) => self.keepers[usize::from(id.0)].is_running(),
            Node::Acceptor(id) => self.acceptors[id.index()].is_running(),
        }
    }

    /// A shard whose disk fails takes the process with it.
    fn is_up(&mut self, node: Node) -> bool {
        let (runs, pool) = (self.runs_the_shard(node), self.cx.pool());
        pool.members[&node].process.is_some() && (runs || !pool.thinks_it_is_seated(node))
    }

    fn follow_table(&mut self, node: Node) {
        let pool = self.cx.pool();
        let (table, name) = (pool.table_of(node).clone(), pool.members[&node].name.clone());
        pool.links.retain(|&(caller, listener), seats| {
            let check =
                |seats: Seats, peer| seats.check(&table, &name, &pool.members[&peer].name).is_ok();
            (node != caller || check(seats[0], listener))
                && (node != listener || check(seats[1], caller))
        });
        if table.seat_of(&name).is_some() {
            self.open(node);
        }
        match (node, table.seat_of(&name).is_some(), table.is_leaving(&name)) {
            (Node::Keeper(id), true, true) => {
                self.keepers[usize::from(id.0)].deliver(Input::Retire, &mut self.cx)
            }
            (Node::Keeper(id), false, false) => self.keepers[usize::from(id.0)].wipe(),
            (Node::Acceptor(id), false, false) => self.acceptors[id.index()].wipe(),
            _ => {}
        }
    }

    fn dial(&mut self, id: KeeperId, peer: Node) -> Result<(), Barred> {
        let (keeper, quorums) = (Node::Keeper(id), self.cx.scenario.quorums);
        if self.cx.is_cut(keeper, peer) || !self.answers(peer) {
            return Ok(());
        }
        let pool = self.cx.pool();
        let [table, theirs] = [keeper, peer].map(|node| pool.table_of(node).clone());
        let [own, name] = [keeper, peer].map(|node| pool.members[&node].name.clone());
        let offered = pool.process(keeper).offered.clone();
        let has_taken =
            |name: &str| offered.get(&pool.named(name)) >= Some(&(table.epoch as usize));
        table.may_call(&name, quorums, has_taken)?;
        let seats = Seats::find(&table, &own, &name)?;
        pool.process(keeper).farewells.check(seats, &name)?;
        let (admitted, terms) =
            pool.process(peer).door.admit(&theirs, &name, &own, table.epoch, &table.roll())?;
        if terms.must_let_go {
            tracing::info!("a keeper that had missed a handover let the old holder go");
            pool.let_go(keeper, &table);
        }
        let is_first = !pool.links.keys().any(|ends| ends.1 == peer);
        pool.links.insert((keeper, peer), [seats.on(terms), admitted]);

        if let Node::Acceptor(acceptor) = peer {
            self.deliver(Packet::Reconnection(acceptor, id));
            if is_first && self.cx.pool().is_moving(peer) {
                self.cx.schedule(self.cx.now, Event::Twist(Twist::FirstCall(id, acceptor)));
            }
        }
        Ok(())
    }
}
