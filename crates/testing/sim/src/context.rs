//! The [`Context`] is all that lies between the machines: time, chance, the network, and the
//! oracle that overhears them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;
use std::time::Duration;

use keeper::{Done, Job};
use membership::Desired;
use paxos::{AcceptorId, KeeperId, Member, MemberId, Membership, Session};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::nemesis::{Moment, Twist};
use crate::network::{Network, Packet};
use crate::oracle::Oracle;
use crate::pool::Pool;
use crate::scenario::Scenario;

pub struct Context {
    pub scenario: Scenario,
    pub now: Duration,
    pub dice: Dice,
    pub network: Network,
    pub pool: Pool,
    pub oracle: Oracle,
    /// What the machines have just done that the nemesis may want to spoil.
    pub moments: Vec<(Moment, KeeperId, AcceptorId)>,
    /// Whether the nemesis cuts the power in the middle of writes.
    pub has_power_cuts: bool,
    /// By time, and then in the order of scheduling.
    agenda: BTreeMap<(Duration, u64), Box<Event>>,
    scheduled: u64,
}

/// The only source of chance. Its algorithm is named, so a seed means the same on any machine.
pub struct Dice(Xoshiro256PlusPlus);

/// A machine. A founder's number is also its place, or its share number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Keeper(KeeperId),
    Acceptor(AcceptorId),
}

pub enum Event {
    Arrival(Packet),
    /// The number tells the process that set the task from any that replaced it.
    Keeper(KeeperId, u64, KeeperTask),
    Acceptor(AcceptorId, u64, AcceptorTask),
    Start(Node),
    /// A keeper passes its directory on.
    Gossip(KeeperId),
    Administrator,
    Clients,
    Nemesis,
    Twist(Twist),
}

pub enum KeeperTask {
    Poll,
    Run(Job),
    /// The job is done once a slow disk has written so many more bytes.
    Write(Done, u64),
    Report(Done),
}

pub enum AcceptorTask {
    Write,
    /// The same, once a slow disk has been waited for.
    SlowWrite,
    Fetch(KeeperId, Session, paxos::acceptor::Read),
    Scrub,
    /// A step of garbage collection.
    Collect,
}

impl Context {
    pub fn new(scenario: Scenario, dice: Dice) -> Self {
        let pool = Pool::new(&scenario);
        Self {
            now: Duration::ZERO,
            network: Network::new(&scenario),
            oracle: Oracle::new(&scenario, pool.wanted().clone()),
            pool,
            moments: Vec::new(),
            has_power_cuts: false,
            agenda: BTreeMap::new(),
            scheduled: 0,
            scenario,
            dice,
        }
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((at.max(self.now), self.scheduled), Box::new(event));
    }

    /// Moves time on to the next event.
    pub fn next_event(&mut self) -> Event {
        let ((at, _), event) = self.agenda.pop_first().expect("clients never leave");
        self.now = at;
        *event
    }

    pub fn is_stormy(&self) -> bool {
        self.now < self.scenario.storm
    }

    /// When a job that is begun now is over.
    pub fn after_work(&mut self) -> Duration {
        self.now + self.dice.skewed(self.scenario.job_time)
    }

    pub fn fingerprint(&mut self) -> u64 {
        self.scheduled ^ self.oracle.dealings.fingerprint() ^ self.dice.random::<u64>()
    }
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random_range(0..choices.len())]
    }

    pub fn up_to(&mut self, max: Duration) -> Duration {
        Duration::from_nanos(self.random_range(1..=max.as_nanos().max(1) as u64))
    }

    /// As likely to be near a hundredth of `max` as near a tenth, or near all of it.
    pub fn skewed(&mut self, max: Duration) -> Duration {
        let halvings = self.random_range(0..7);
        self.up_to(max / (1 << halvings))
    }
}

impl Deref for Dice {
    type Target = Xoshiro256PlusPlus;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// More machines than any scenario has.
static MEMBERS: LazyLock<BTreeMap<Node, Member>> = LazyLock::new(|| {
    let nodes = (0..24).flat_map(|id| [Node::Keeper(KeeperId(id)), Node::Acceptor(AcceptorId(id))]);
    // With AVX-512, glibc is slow to compare empty strings. That was a tenth of a run.
    let member = |name: String| Member { zone: name.clone(), ..Member::new(&name, 0, &name) };
    nodes.map(|node| (node, member(node.to_string()))).collect()
});

static MACHINES: LazyLock<BTreeMap<MemberId, u8>> = LazyLock::new(|| {
    let number = |&(Node::Keeper(KeeperId(it)) | Node::Acceptor(AcceptorId(it))): &Node| it;
    MEMBERS.iter().map(|(node, member)| (member.id, number(node))).collect()
});

pub fn acceptor_machine(member: MemberId) -> AcceptorId {
    AcceptorId(*MACHINES.get(&member).expect("P7: a keeper believed in a stranger"))
}

pub fn keeper_machine(member: &Member) -> KeeperId {
    KeeperId(acceptor_machine(member.id).0)
}

impl Node {
    pub fn member(self) -> Member {
        MEMBERS[&self].clone()
    }

    pub fn id(self) -> MemberId {
        MEMBERS[&self].id
    }

    pub fn is_in(self, membership: &Membership) -> bool {
        let keepers = membership.places().map(|(_, it)| it);
        membership.positions().map(|(_, it)| it).chain(keepers).any(|it| it.id == self.id())
    }

    pub fn is_wanted_by(self, table: &Desired) -> bool {
        table.acceptors.iter().chain(&table.keepers).any(|it| it.id == self.id())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Keeper(id) => write!(f, "k{id}"),
            Self::Acceptor(id) => write!(f, "a{id}"),
        }
    }
}
