//! The administrator commits new configurations through the log, and waits for nothing.

use std::time::Duration;

use membership::Desired;
use paxos::{AcceptorId, KeeperId, Slot};
use rand::RngExt;
use rand::seq::IndexedRandom;
use store::Pass;

use crate::context::{Event, Node, acceptor_machine};
use crate::oracle::Keyring;
use crate::oracle::Operation;
use crate::world::World;

impl World {
    pub fn administer(&mut self) {
        if !self.cx.is_stormy() {
            return;
        }
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout());
        self.cx.schedule(at, Event::Administrator);
        let eagerness = if self.is_settled() { 0.7 } else { 0.1 };
        // A change is made from a committed version, so the log must have begun.
        if self.cx.oracle.votes.end() > Slot(0) && self.cx.dice.random_bool(eagerness) {
            let next = self.draw_configuration();
            self.propose(next);
            self.hush_up();
        }
        self.repeat_the_proposal();
    }

    /// Proposes that `to` take the place of `from`.
    pub fn replace(&mut self, from: Node, to: Node) {
        self.replace_all(&[(from, to)]);
    }

    pub fn replace_all(&mut self, moves: &[(Node, Node)]) {
        let mut next = self.cx.pool.wanted().clone();
        for (from, to) in moves {
            let mut members = next.acceptors.iter_mut().chain(&mut next.keepers);
            *members.find(|it| it.id == from.id()).expect("it is wanted") =
                self.cx.scenario.member(*to);
        }
        self.propose(next);
    }

    /// A newcomer that lies need never catch up, so it is given up for an honest one.
    pub fn give_up_on_lying_newcomers(&mut self) {
        let (mut next, scenario) = (self.cx.pool.wanted().clone(), &self.cx.scenario);
        for wanted in &mut next.acceptors {
            let id = acceptor_machine(wanted.id);
            let host = |id: AcceptorId| &self.acceptors[id.index()];
            if host(id).has_plot() && !self.cx.is_seated(Node::Acceptor(id)) {
                let honest = scenario.twins(id).find(|&twin| !host(twin).has_plot());
                *wanted = scenario.member(Node::Acceptor(honest.expect("only one of them lies")));
            }
        }
        if next != *self.cx.pool.wanted() {
            self.propose(next);
        }
    }

    /// Until the latest has been committed.
    pub fn repeat_the_proposal(&mut self) {
        let version = self.cx.pool.configurations.len() - 1;
        if self.cx.oracle.memberships.applied < version {
            let any = KeeperId(self.cx.dice.random_range(0..self.keepers.len()) as u8);
            let keeper = usize::from(self.leader().unwrap_or(any).0);
            self.keepers[keeper].call(Some(Operation::Configure { version }), &mut self.cx);
        }
    }

    pub fn ask_for_a_pass(&mut self, pass: Pass) {
        if let Some(leader) = self.leader() {
            self.keepers[usize::from(leader.0)].call(Some(Operation::Redeal(pass)), &mut self.cx);
        }
    }

    /// Whether the latest established membership is the one that is wanted, for good.
    pub fn is_settled(&self) -> bool {
        let (wanted, memberships) = (self.cx.pool.wanted(), &self.cx.oracle.memberships);
        let latest = memberships.latest();
        memberships.applied == self.cx.pool.configurations.len() - 1
            && memberships.is_at_rest()
            && (latest.incoming.is_none() && latest.acceptors == wanted.acceptors)
            && latest.places().count() == wanted.keepers.len()
            && latest.places().all(|(_, keeper)| wanted.keepers.contains(keeper))
    }

    fn propose(&mut self, mut next: Desired) {
        let (pool, version) = (&self.cx.pool, self.cx.pool.configurations.len());
        let has_departure = next.acceptors != pool.wanted().acceptors;
        next.version = if has_departure { version as u64 } else { pool.wanted().version };
        // In half of the seeds, so that the others have no steps but those of moves.
        if self.cx.scenario.is_only_shard {
            next.site_key = Keyring::key_of(version);
        }
        let names = next.acceptors.iter().chain(&next.keepers).map(|it| &it.name);
        tracing::info!(version, members = ?Vec::from_iter(names), "a configuration was proposed");
        for node in self.nodes() {
            // A machine that joins is listening, and is installed from this file unless it never left.
            if node.is_wanted_by(&next) && !node.is_wanted_by(self.cx.pool.wanted()) {
                if !self.cx.is_seated(node) {
                    self.cx.pool.directory(node).file = version;
                }
                self.cx.pool.deafen(node, Duration::ZERO);
            }
        }
        let cx = &mut self.cx;
        cx.oracle.check_clean();
        cx.oracle.memberships.proposed(next.clone());
        cx.pool.configurations.push(next);
    }

    fn draw_configuration(&mut self) -> Desired {
        let (pool, scenario, dice) = (&self.cx.pool, &self.cx.scenario, &mut self.cx.dice);
        let (mut next, n) = (pool.wanted().clone(), scenario.quorums.acceptors());
        let (acceptors, keepers) = match dice.random_range(0..12) {
            // Cancels a move, or takes it back.
            0 | 1 => return pool.configurations.iter().nth_back(1).unwrap_or(&next).clone(),
            2 => (n, scenario.keepers),
            3 => (n, 0),
            4 => (2, 1),
            5 | 6 => (0, 1),
            _ => (1, 0),
        };
        next.keepers_confirm_reads = dice.random_bool(0.8);
        // The first numbers move most often, so that they also move back.
        let any = dice.random_range(0..n);
        for index in (dice.pick(&[0, any])..).take(acceptors).map(|index| index % n) {
            let holder = acceptor_machine(next.acceptors[index].id);
            let twins = Vec::from_iter(scenario.twins(holder));
            next.acceptors[index] = scenario.member(Node::Acceptor(dice.pick(&twins)));
        }
        for index in (dice.random_range(0..scenario.keepers)..).take(keepers) {
            let all = self.keepers.iter().map(|host| Node::Keeper(host.id));
            let spares = Vec::from_iter(all.filter(|it| !it.is_wanted_by(&next)));
            let spare = spares.choose(&mut **dice).expect("there are spares");
            next.keepers[index % scenario.keepers] = scenario.member(*spare);
        }
        next
    }

    /// Some machines miss the news for a while, and some that are leaving never hear it.
    fn hush_up(&mut self) {
        let (chance, cx) = (self.cx.dice.pick(&[0.0, 0.2, 0.7]), &self.cx);
        let (storm, longest) = (cx.scenario.storm, cx.scenario.timeout() * 12);
        for node in self.nodes() {
            let cx = &mut self.cx;
            if cx.dice.random_bool(chance) {
                let soon = storm.min(cx.now + cx.dice.skewed(longest));
                let is_left_out =
                    matches!(node, Node::Acceptor(_)) && !node.is_wanted_by(cx.pool.wanted());
                cx.pool.deafen(node, if is_left_out { Duration::MAX } else { soon });
            }
        }
    }
}
