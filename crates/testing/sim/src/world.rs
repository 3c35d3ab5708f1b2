//! The [`World`] holds every machine, and hands each event to the one that it concerns.

use keeper::Input;
use std::collections::BTreeMap;

use paxos::{AcceptorId, AcceptorSet, KeeperId, Reply, Slot};
use rand::RngExt;

use crate::context::{Context, Dice, Event, Node};
use crate::hosts::{AcceptorHost, KeeperHost, Machine};
use crate::nemesis::{Moment, Nemesis, Spill};
use crate::network::Packet;
use crate::recorder;
use crate::scenario::{Scenario, Seating};

/// Reading seven disks back costs as much as several slots, so only some commits get this check.
const AUDITED_COMMITS: f64 = 1.0 / 32.0;

pub struct World {
    pub cx: Context,
    pub keepers: Vec<KeeperHost>,
    pub acceptors: Vec<AcceptorHost>,
    pub nemesis: Nemesis,
    /// These stay down, whoever tries to start them.
    pub condemned: Vec<Node>,
    /// While it is, no stall is excused.
    pub is_operator_away: bool,
    pub are_clients_away: bool,
    /// How many reads and writes clients have begun.
    pub calls: u32,
    /// What another shard has yet to feel, while there is one.
    pub spills: Option<Vec<Spill>>,
}

impl World {
    pub fn new(scenario: Scenario, dice: Dice) -> Self {
        let mut cx = Context::new(scenario, dice);
        tracing::debug!("{:?}", cx.scenario);
        let (keepers, acceptors) = cx.scenario.machines();
        let (keepers, acceptors) = (0..keepers, (0..acceptors).map(AcceptorId::from_index));
        let mut world = Self {
            keepers: keepers.map(|id| KeeperHost::new(KeeperId(id as u8), &mut cx)).collect(),
            acceptors: acceptors.map(|id| AcceptorHost::new(id, &mut cx)).collect(),
            nemesis: Nemesis::new(&mut cx),
            condemned: Vec::new(),
            is_operator_away: false,
            are_clients_away: false,
            calls: 0,
            spills: None,
            cx,
        };
        for node in world.nodes() {
            let at = world.cx.dice.skewed(world.cx.scenario.timeout() * 2);
            world.cx.schedule(at, Event::Start(node));
        }
        world.cx.schedule(world.cx.now, Event::Clients);
        world.cx.schedule(world.cx.scenario.timeout(), Event::Nemesis);
        if world.cx.scenario.seating == Seating::Moving {
            world.cx.schedule(world.cx.scenario.timeout() * 2, Event::Administrator);
            world
                .keepers
                .iter()
                .for_each(|it| world.cx.schedule(world.cx.now, Event::Gossip(it.id)));
        }
        world
    }

    pub fn step(&mut self) {
        let event = self.cx.next_event();
        let node = match &event {
            Event::Arrival(packet) => Some(packet.ends().1),
            Event::Keeper(id, ..) | Event::Gossip(id) => Some(Node::Keeper(*id)),
            Event::Acceptor(id, ..) => Some(Node::Acceptor(*id)),
            Event::Start(node) => Some(*node),
            Event::Administrator | Event::Clients | Event::Nemesis | Event::Twist(_) => None,
        };
        recorder::set_scene(self.cx.now, node);
        let paused_until = node.map(|node| self.machine(node).0.paused_until);
        if let Some(until) = paused_until.filter(|&until| until > self.cx.now) {
            return self.cx.schedule(until, event);
        }

        let cx = &mut self.cx;
        match event {
            Event::Arrival(packet) => {
                self.let_stray(&packet);
                self.deliver(packet);
            }
            Event::Keeper(id, life, task) => self.keepers[usize::from(id.0)].work(life, task, cx),
            Event::Acceptor(id, life, task) => self.acceptors[id.index()].work(life, task, cx),
            Event::Start(node) => self.start(node),
            Event::Gossip(id) => self.gossip(id),
            Event::Administrator => self.administer(),
            Event::Clients => self.let_clients_call(),
            Event::Nemesis => self.strike_at_random(),
            Event::Twist(twist) => self.twist(twist),
        }
        while let Some((moment, keeper, acceptor)) = self.cx.moments.pop() {
            if moment == Moment::Commit && self.cx.dice.random_bool(AUDITED_COMMITS) {
                self.audit_commit();
            }
            self.strike_at(moment, keeper, acceptor);
        }
    }

    /// Keepers first.
    pub fn nodes(&self) -> Vec<Node> {
        let keepers = self.keepers.iter().map(|host| Node::Keeper(host.id));
        keepers.chain(self.acceptors.iter().map(|host| Node::Acceptor(host.id))).collect()
    }

    /// By the latest established opening, which a node may not have.
    pub fn seated_acceptors(&self) -> impl Iterator<Item = &AcceptorHost> + Clone {
        self.acceptors.iter().filter(|host| self.cx.is_seated(Node::Acceptor(host.id)))
    }

    pub fn seated(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|&node| self.cx.is_seated(node)).collect()
    }

    pub fn seated_keepers(&self) -> impl Iterator<Item = &KeeperHost> {
        self.keepers.iter().filter(|host| self.cx.is_seated(Node::Keeper(host.id)))
    }

    pub fn machine(&mut self, node: Node) -> (&mut Machine, &mut Context) {
        let machine = match node {
            Node::Keeper(id) => &mut self.keepers[usize::from(id.0)].machine,
            Node::Acceptor(id) => &mut self.acceptors[id.index()].machine,
        };
        (machine, &mut self.cx)
    }

    /// The keeper with the highest ballot.
    pub fn leader(&self) -> Option<KeeperId> {
        self.keepers.iter().filter_map(|host| Some((host.ballot()?, host.id))).max().map(|it| it.1)
    }

    pub fn start(&mut self, node: Node) {
        match node {
            _ if self.condemned.contains(&node) => {}
            Node::Keeper(id) => self.keepers[usize::from(id.0)].start(&mut self.cx),
            Node::Acceptor(id) => self.acceptors[id.index()].start(&mut self.cx),
        }
    }

    /// The acceptors see a keeper's connections close, as when its process dies and its machine does not.
    pub fn hang_up(&mut self, id: KeeperId) {
        if let Some(ballot) = self.keepers[usize::from(id.0)].ballot() {
            self.acceptors.iter().for_each(|to| self.cx.send(Packet::Hangup(id, to.id, ballot)));
        }
    }

    pub fn kill(&mut self, node: Node) {
        if let Node::Keeper(id) = node
            && self.cx.is_stormy()
            && self.cx.dice.random()
        {
            self.hang_up(id);
        }
        match node {
            Node::Keeper(id) => self.keepers[usize::from(id.0)].kill(),
            Node::Acceptor(id) => self.acceptors[id.index()].kill(),
        }
    }

    pub fn deliver(&mut self, packet: Packet) {
        let cx = &mut self.cx;
        let Some(packet) = cx.let_through(packet) else { return };
        if packet.is_heartbeat() {
            tracing::trace!("{packet}");
        } else {
            tracing::debug!("{packet}");
        }
        let (to, input) = match packet {
            Packet::Request(from, to, request) => {
                return self.acceptors[to.index()].handle(from, request, cx);
            }
            Packet::Reply(from, to, reply) => {
                cx.oracle.votes.delivered(from, &reply);
                if let Reply::Promise(promise) = &reply {
                    let moment = if promise.proven { Moment::Promise } else { Moment::Return };
                    cx.moments.push((moment, to, from));
                }
                (to, Input::FromAcceptor(Node::Acceptor(from).id(), reply))
            }
            Packet::Message(from, to, message) => {
                return self.keepers[usize::from(to.0)].hear(from, message, cx);
            }
            Packet::Hangup(_, to, ballot) => return self.acceptors[to.index()].hang_up(ballot),
            Packet::Reconnection(from, to) => {
                (to, Input::AcceptorReconnected(Node::Acceptor(from).id()))
            }
        };
        self.keepers[usize::from(to.0)].deliver(input, cx);
    }

    /// Every live value must be rebuildable from what the members' disks would keep if all lost
    /// power now. No disk is excused, and none of a liar's counts.
    pub fn audit_values(&self) {
        let (oracle, mut holders) = (&self.cx.oracle, BTreeMap::<_, AcceptorSet>::new());
        // A slot may commit under the next step before that is established, on a newcomer's vote.
        let is_listed = |id| Node::Acceptor(id).is_in(oracle.memberships.latest());
        for host in self.acceptors.iter().filter(|host| is_listed(host.id) && !host.is_liar()) {
            let number = self.cx.scenario.number_of(host.id);
            for fragment in host.synced_fragments(&self.cx) {
                holders.entry(fragment).or_default().insert(number);
            }
        }
        for (address, _) in oracle.values.live() {
            let count = holders.get(&address).map_or(0, AcceptorSet::len);
            let is_enough = count >= self.cx.scenario.quorums.threshold();
            assert!(is_enough, "P1: the live value {address} has {count} right fragments");
        }
    }

    fn audit_commit(&self) {
        tracing::info!("a commit was checked against the disks");
        let slot = Slot(self.cx.oracle.votes.end().0 - 1);
        let has_synced = |id: AcceptorId| self.acceptors[id.index()].has_synced(slot, &self.cx);
        self.cx.oracle.votes.check_disks(has_synced);
    }
}
