//! A [`Pool`] has more machines than seats. Each follows its own copy of the shard's table, and
//! messages travel only on links that the rules of [`config::Door`] have let open.

mod links;
mod operator;

use std::collections::BTreeMap;
use std::time::Duration;

use config::{Door, Farewells, Seat, Seats, Shard};
use paxos::{AcceptorId, KeeperId};
use rand::RngExt;

use crate::context::{Context, Dice, Node};
use crate::network::Packet;
use crate::scenario::Scenario;

#[derive(Default)]
pub struct Pool {
    /// Every table so far, by epoch.
    tables: Vec<Shard>,
    members: BTreeMap<Node, Member>,
    /// By caller and listener, with the seats as each of the two saw them.
    links: BTreeMap<(Node, Node), [Seats; 2]>,
    /// The chance that a machine stops taking tables when a new one is made, and for how long.
    deafness: (f64, Duration),
}

#[derive(Default)]
struct Member {
    name: String,
    /// Of the table on its disk.
    epoch: usize,
    deaf_until: Duration,
    /// It runs whether or not the machine has a seat.
    process: Option<Process>,
}

#[derive(Default)]
struct Process {
    door: Door,
    farewells: Farewells,
    /// For a keeper: the last epoch that each node took from it.
    offered: BTreeMap<Node, usize>,
}

impl Pool {
    pub fn new(scenario: &Scenario, dice: &mut Dice) -> Self {
        let (keepers, acceptors) = scenario.machines();
        let keepers = (0..keepers).map(|index| Node::Keeper(KeeperId(index as u8)));
        let acceptors = (0..acceptors).map(AcceptorId::from_index).map(Node::Acceptor);
        let name = |node: Node| node.to_string();
        let table = Shard {
            id: scenario.shard,
            keepers: keepers.clone().take(scenario.keepers).map(name).collect(),
            acceptors: acceptors.clone().take(scenario.quorums.acceptors()).map(name).collect(),
            ..Shard::default()
        };
        let member = |node| (node, Member { name: name(node), ..Member::default() });
        Self {
            tables: vec![table],
            members: keepers.chain(acceptors).map(member).collect(),
            links: BTreeMap::new(),
            deafness: (
                dice.pick(&[0.0, 0.1, 0.3, 0.7]),
                scenario.timeout() * dice.pick(&[1, 4, 12]),
            ),
        }
    }

    /// Puts the machine that holds a seat in place of the seat. Returns whether there is a link.
    pub fn address(&self, packet: &mut Packet) -> bool {
        let (from, to) = packet.ends();
        let seat = match (&packet, to) {
            (Packet::Request(..), Node::Acceptor(id)) => Seat::Acceptor(id),
            (Packet::Message(..), Node::Keeper(id)) => Seat::Keeper(id),
            _ => return self.carries(packet),
        };
        let link = self.links.iter().find(|(ends, [own, _])| ends.0 == from && own.peer == seat);
        match (packet, link.map(|(ends, _)| ends.1)) {
            (Packet::Request(_, to, _), Some(Node::Acceptor(machine))) => *to = machine,
            (Packet::Message(_, to, _), Some(Node::Keeper(machine))) => *to = machine,
            _ => {}
        }
        link.is_some()
    }

    pub fn carries(&self, packet: &Packet) -> bool {
        self.links.contains_key(&match packet.ends() {
            (from @ Node::Acceptor(_), to) => (to, from),
            ends => ends,
        })
    }

    pub fn shut_down(&mut self, node: Node) {
        self.member(node).process = None;
        self.hang_up(node);
    }

    pub fn hang_up(&mut self, node: Node) {
        self.links.retain(|&(caller, listener), _| caller != node && listener != node);
    }

    fn let_go(&mut self, keeper: Node, table: &Shard) {
        self.process(keeper).farewells.note(table);
        let farewells = &self.members[&keeper].process.as_ref().expect("it is up").farewells;
        self.links.retain(|(caller, listener), [seats, _]| {
            *caller != keeper || farewells.check(*seats, &self.members[listener].name).is_ok()
        });
    }

    /// The machine that `keeper` takes for the holder of `seat`.
    pub fn holder_for(&self, keeper: Node, seat: Seat) -> Node {
        self.named(self.table_of(keeper).holder(seat).expect("there is such a seat"))
    }

    pub fn is_moving(&self, node: Node) -> bool {
        let mut names = self.latest().moving.iter().flat_map(|it| [&it.from, &it.to]);
        names.any(|name| *name == self.members[&node].name)
    }

    pub fn is_leaving(&self, node: Node) -> bool {
        self.latest().is_leaving(&self.members[&node].name)
    }

    /// Like a full disk, or a file that may not be replaced.
    pub fn deafen(&mut self, node: Node, until: Duration) {
        let member = self.member(node);
        member.deaf_until = member.deaf_until.max(until);
    }

    pub fn give_last_table_that_seated(&mut self, node: Node, holder: Node) {
        let earlier = &self.tables[..self.tables.len() - 1];
        let epoch =
            earlier.iter().rposition(|it| it.seat_of(&self.members[&holder].name).is_some());
        self.member(node).epoch = epoch.unwrap_or(0);
    }

    pub fn latest(&self) -> &Shard {
        self.tables.last().expect("there is a first table")
    }

    fn table_of(&self, node: Node) -> &Shard {
        &self.tables[self.members[&node].epoch]
    }

    fn thinks_it_is_seated(&self, node: Node) -> bool {
        self.table_of(node).seat_of(&self.members[&node].name).is_some()
    }

    fn named(&self, name: &str) -> Node {
        *self.members.iter().find(|(_, it)| it.name == name).expect("tables list machines").0
    }

    fn member(&mut self, node: Node) -> &mut Member {
        self.members.get_mut(&node).expect("every machine is a member")
    }

    fn process(&mut self, node: Node) -> &mut Process {
        self.member(node).process.as_mut().expect("it is up")
    }
}

impl Context {
    /// By the latest table.
    pub fn is_seated(&self, node: Node) -> bool {
        self.pool.as_ref().is_none_or(|it| it.latest().seat_of(&it.members[&node].name).is_some())
    }

    /// A backup or an old installer may bring any earlier table back.
    pub fn restore_table(&mut self, node: Node) {
        let Some(member) = self.pool.as_mut().map(|pool| pool.member(node)) else { return };
        let any = self.dice.random_range(0..=member.epoch);
        let lost = self.dice.pick(&[0, 1, 2, 3, any]).min(member.epoch);
        if lost > 0 {
            tracing::info!(%node, "a machine got an old table back");
            member.epoch -= lost;
        }
    }

    pub fn pool(&mut self) -> &mut Pool {
        self.pool.as_mut().expect("seats move")
    }
}
