//! Faults of several steps, which set one leader against the next. Independent faults would
//! hardly ever line up like this; who takes part, and when, is still left to chance.

use std::time::Duration;

use keeper::Input;
use paxos::{AcceptorId, Ballot, KeeperId, Rank, Request};
use rand::RngExt;
use rand::seq::SliceRandom;
use store::Pass;

use super::Fault;
use crate::context::{Event, Node};
use crate::network::Cut;
use crate::world::World;

/// A later step of a plot.
pub enum Twist {
    Duel,
    Stranding(Duration),
    Defection(Schism),
    Relapse(KeeperId, Duration),
    Restart(Node),
    FreeSpace(Node),
    Pass,
    Return(Vec<Node>),
}

/// Two keepers cannot hear each other, and each acceptor hears only one of them.
pub struct Schism {
    /// The old leader, and the rival.
    keepers: [KeeperId; 2],
    camps: [Vec<AcceptorId>; 2],
    until: Duration,
}

impl World {
    pub fn twist(&mut self, twist: Twist) {
        match twist {
            Twist::Restart(node) => self.restart(node, self.cx.now),
            Twist::FreeSpace(node) => self.machine(node).0.free_space(),
            _ if !self.cx.is_stormy() => {}
            Twist::Pass => self.ask_for_a_pass(Pass::Headers),
            Twist::Return(nodes) => self.harass(nodes),
            Twist::Duel => self.provoke_a_duel(),
            Twist::Stranding(until) => self.strand_the_leader(until),
            Twist::Defection(schism) => self.defect(schism),
            Twist::Relapse(keeper, until) => self.press(keeper, until),
        }
    }

    /// Asks every keeper, since more than one may believe that it leads.
    pub(super) fn ask_for_a_leader_transfer(&mut self) {
        let rival = self.choose_a_rival();
        let to = self.cx.dice.pick(&[None, Some(rival)]);
        for host in &mut self.keepers {
            let to = to.and_then(|to| host.place_of(to));
            host.deliver(Input::TransferLeadership(to), &mut self.cx);
        }
    }

    /// The process ends at `until`, however far it has come.
    pub(super) fn retire(&mut self, victim: Node, until: Duration) {
        if let Node::Keeper(id) = victim {
            self.keepers[usize::from(id.0)].deliver(Input::Retire, &mut self.cx);
            self.cx.schedule(until, Event::Twist(Twist::Restart(victim)));
        }
    }

    pub(super) fn provoke_a_duel(&mut self) {
        let (leader, rival) = (self.leader(), self.choose_a_rival());
        self.incite(rival);
        let until = self.end_of_outage();
        // With a bare quorum, it sees the least that it can of what came before.
        if self.cx.dice.random() {
            let unseen = self.acceptors_beyond(self.cx.scenario.quorums.prepare());
            self.sever(&[Node::Keeper(rival)], &unseen, until);
        }
        // Otherwise the leader hears of it at once, and steps down without a fight.
        if let Some(leader) = leader.filter(|_| self.cx.dice.random()) {
            let mut others = self.some_nodes();
            others.extend(&self.nodes()[..self.keepers.len()]);
            self.sever(&[Node::Keeper(leader)], &others, until);
        }
    }

    /// The leader's last slots reach about a threshold of acceptors, and then it is replaced.
    pub(super) fn strand_the_leader(&mut self, until: Duration) {
        let Some(leader) = self.leader() else { return };
        let reached = self.cx.scenario.quorums.threshold() + self.cx.dice.pick(&[0, 0, 1]);
        for unreached in self.acceptors_beyond(reached) {
            self.cx.cut(Node::Keeper(leader), unreached, Cut { until, holds: false });
        }
        (0..3).for_each(|_| self.call(usize::from(leader.0), true));
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout() / 3);
        self.cx.schedule(at, Event::Twist(Twist::Duel));
    }

    pub(super) fn leave_the_leader_its_neighbours(&mut self) {
        let Some(leader) = self.leader() else { return };
        let (now, timeout) = (self.cx.now, self.cx.scenario.timeout());
        let until = self.cx.scenario.storm.min(now + timeout * 4);
        for node in self.keepers_beyond_the_zone_of(leader) {
            self.part(Node::Keeper(leader), node, until);
        }
        let at = now + self.cx.dice.up_to(timeout * 3);
        self.cx.schedule(at, Event::Twist(Twist::Stranding(until)));
    }

    pub(super) fn keepers_beyond_the_zone_of(&self, keeper: KeeperId) -> Vec<Node> {
        let is_in_site = |id| self.cx.scenario.site.contains(&Node::Keeper(id));
        let others = self.keepers.iter().map(|host| host.id).filter(|&id| id != keeper);
        others.filter(|&id| !(is_in_site(id) && is_in_site(keeper))).map(Node::Keeper).collect()
    }

    pub(super) fn begin_a_schism(&mut self) {
        let Some(leader) = self.leader() else { return };
        let (rival, quorums) = (self.choose_a_rival(), self.cx.scenario.quorums);
        if self.nemesis.schism_until > self.cx.now {
            return;
        }
        self.acceptors.iter_mut().for_each(|host| host.back_up());
        self.incite(rival);

        // Liars are in neither camp: they hear both keepers.
        let (mut loyal, needed) = (self.honest_acceptors(), quorums.prepare() - self.liars().len());
        let any = self.cx.dice.random_range(1..=needed);
        let rebels = loyal.split_off(loyal.len() - self.cx.dice.pick(&[any, needed]));
        let until = self.cx.scenario.storm.min(self.cx.now + self.cx.scenario.timeout() * 3);
        self.nemesis.schism_until = until;
        let schism = Schism { keepers: [leader, rival], camps: [loyal, rebels], until };
        self.part(Node::Keeper(leader), Node::Keeper(rival), until);
        for (&other, camp) in [rival, leader].iter().zip(&schism.camps) {
            // One way only, for now: the answers that make the rival campaign must get through.
            let cut = Cut { until, holds: false };
            camp.iter().for_each(|&id| self.cx.cut(Node::Keeper(other), Node::Acceptor(id), cut));
        }
        self.defect_later(schism);
    }

    /// One acceptor changes camps. If it goes back to the old leader, it forgets its promise.
    fn defect(&mut self, mut schism: Schism) {
        let (from, to) = self.cx.dice.pick(&[(0, 1), (1, 0)]);
        schism.camps[from].shuffle(&mut *self.cx.dice);
        let may_go = |id: &mut _| to == 1 || self.may_suffer(Node::Acceptor(*id), Fault::RollBack);
        if let Some(id) = schism.camps[from].pop_if(may_go) {
            let (node, now) = (Node::Acceptor(id), self.cx.now);
            tracing::info!(%node, to = %schism.keepers[to], "fault: an acceptor changes camps");
            schism.camps[to].push(id);
            self.part(Node::Keeper(schism.keepers[from]), node, schism.until);
            self.part(Node::Keeper(schism.keepers[to]), node, now);
            if to == 0 {
                self.restart(node, now);
                self.harm(node, Fault::RollBack);
            }
        }
        for keeper in schism.keepers {
            let is_write = self.cx.dice.random();
            self.call(usize::from(keeper.0), is_write);
        }
        self.defect_later(schism);
    }

    fn defect_later(&mut self, schism: Schism) {
        let at = self.cx.now + self.cx.dice.up_to(self.cx.scenario.timeout() / 3);
        if at < schism.until {
            self.cx.schedule(at, Event::Twist(Twist::Defection(schism)));
        }
    }

    /// All acceptors' clocks jump just as `rival` probes them, so the leader seems long gone.
    pub(super) fn incite(&mut self, rival: KeeperId) {
        for host in &mut self.acceptors {
            host.machine.clock.jump(self.cx.scenario.timeout() * 2);
            if host.machine.paused_until <= self.cx.now {
                host.handle(
                    rival,
                    Request::probe(Rank(Ballot { number: u64::MAX, nonce: 0 }, 0)),
                    &mut self.cx,
                );
            }
        }
    }

    fn choose_a_rival(&mut self) -> KeeperId {
        let ids = self.seated_keepers().map(|host| host.id);
        let standbys: Vec<_> = ids.filter(|&id| Some(id) != self.leader()).collect();
        if standbys.is_empty() { KeeperId(0) } else { self.cx.dice.pick(&standbys) }
    }

    /// All acceptors but some `count` of them.
    fn acceptors_beyond(&mut self, count: usize) -> Vec<Node> {
        let mut acceptors =
            Vec::from_iter(self.seated_acceptors().map(|host| Node::Acceptor(host.id)));
        acceptors.shuffle(&mut *self.cx.dice);
        acceptors.into_iter().skip(count).collect()
    }

    pub(super) fn part(&mut self, one: Node, other: Node, until: Duration) {
        self.cx.cut(one, other, Cut { until, holds: false });
        self.cx.cut(other, one, Cut { until, holds: false });
    }
}
