//! A [`Check`] is a size to search, and what must hold in every state of it.

use std::collections::HashMap;

use clap::builder::RangedU64ValueParser;
use itertools::Itertools;
use parking_lot::RwLock;
use paxos::{AcceptorId, Chain, QuorumError, Quorums, Slot};
use stateright::{Model, Property};

use crate::Machine;
use crate::term::Term;
use crate::world::{Set, Step, World};

pub mod properties {
    pub const AGREEMENT: &str = "a committed slot never changes its dealing";
    pub const SHARES: &str = "a committed slot keeps a threshold of shares";
    pub const READS: &str = "no stale read is confirmed";
    pub const RECOVERY: &str = "a new leader finds every committed slot, or waits";
    pub const PROGRESS: &str = "a new leader that hears everyone commits";
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 4, value_parser = RangedU64ValueParser::<usize>::new().range(2..=8))]
    pub acceptors: usize,
    #[arg(long, default_value_t = 2)]
    pub threshold: usize,
    #[arg(long, default_value_t = 3)]
    pub prepare_quorum: usize,
    #[arg(long, default_value_t = 3)]
    pub accept_quorum: usize,
    /// Ballots in all. Two are alive at any time.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(2..))]
    pub terms: u64,
    /// New slots that each term proposes.
    #[arg(long, default_value_t = 1)]
    pub writes: usize,
    /// Times that an acceptor comes back empty, or with any disk it once had.
    #[arg(long, default_value_t = 1)]
    pub restores: usize,
    /// Times that an acceptor comes back with its own disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: usize,
    /// Begin with nobody proven, instead of with a leader that has admitted everyone.
    #[arg(long)]
    pub cold: bool,
}

/// A safeguard that can be defeated from outside, to show that the check notices. The protocol's
/// own code has no switches.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Rule {
    /// Without it, every acceptor claims to be proven.
    Admission,
    /// Without it, a promise is taken for an answer to the second round too.
    SecondRound,
    /// Without it, a leader answers a read at once.
    ConfirmedReads,
    /// Without it, one disk more is lost at a time than the quorums tolerate.
    Budget,
}

pub struct Check {
    pub(crate) size: Size,
    pub(crate) quorums: Quorums,
    /// Every set of acceptors that is large enough, the whole last.
    pub(crate) prepare_quorums: Vec<Set>,
    without: Option<Rule>,
    /// By [`World::legacy`]. Trying a successor is slow, and most states share their disks.
    outlooks: RwLock<HashMap<u64, Outlook>>,
}

/// How a new leader would fare if both keepers died now. This looks one term past the search.
#[derive(Clone, Copy)]
struct Outlook {
    /// With any set of acceptors.
    safe: bool,
    /// With all of them.
    live: bool,
    /// With some prepare quorum.
    may_wait: bool,
}

impl Check {
    pub fn new(size: Size, without: Option<Rule>) -> Result<Self, QuorumError> {
        let Size { acceptors, threshold, prepare_quorum, accept_quorum, .. } = size;
        let quorums = Quorums::new(acceptors, threshold, prepare_quorum, accept_quorum)?;
        let sets =
            (prepare_quorum..=acceptors).flat_map(|k| quorums.acceptor_ids().combinations(k));
        let prepare_quorums = sets.map(Set::of).collect();
        Ok(Self { size, quorums, prepare_quorums, without, outlooks: RwLock::default() })
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        self.quorums.acceptor_ids()
    }

    pub(crate) fn term(&self, number: u64) -> Term {
        Term::new(number, self.quorums, self.without)
    }

    pub(crate) fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn outlook(&self, world: &World) -> Outlook {
        let legacy = world.legacy();
        if let Some(&outlook) = self.outlooks.read().get(&legacy) {
            return outlook;
        }
        let successors: Vec<Term> =
            self.prepare_quorums.iter().map(|&set| self.try_successor(world, set)).collect();
        let end = Slot(world.acknowledged.len() as u64);
        let outlook = Outlook {
            safe: successors
                .iter()
                .all(|term| term.opening().is_none() || agrees(term.leader().chain(), end, world)),
            live: successors.last().is_some_and(Term::is_serving),
            may_wait: successors.iter().any(|term| term.opening().is_none()),
        };
        self.outlooks.write().insert(legacy, outlook);
        outlook
    }

    fn try_successor(&self, world: &World, set: Set) -> Term {
        let mut term = self.term(self.size.terms + 1);
        let mut machines: Vec<Machine> =
            set.ids().map(|id| world.hosts[id.index()].machine.clone()).collect();
        for step in [Term::prepare, Term::confirm] {
            for (id, machine) in set.ids().zip(&mut machines) {
                step(&mut term, id, machine).expect("the highest ballot is not refused");
            }
        }
        term.recover(1);
        for (id, machine) in set.ids().zip(&mut machines) {
            while term.accept(id, machine).is_some() {}
        }
        term
    }
}

impl Model for Check {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.offer_steps(self, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, self).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(properties::AGREEMENT, |_, world| {
                let mut leaders = world.terms.iter().map(|term| term.leader());
                leaders.all(|leader| agrees(leader.chain(), leader.committed(), world))
            }),
            Property::<Self>::always(properties::SHARES, |check, world| {
                (0..).map(Slot).zip(&world.acknowledged).all(|(slot, &dealing)| {
                    let disks = world.hosts.iter().map(|host| host.machine.disk());
                    let holders = disks.filter(|disk| disk.dealing(slot) == Some(dealing));
                    holders.count() >= check.quorums.threshold()
                })
            }),
            Property::<Self>::always(properties::READS, |_, world| {
                !world.terms.iter().any(|term| term.has_confirmed_stale_read())
            }),
            Property::<Self>::always(properties::RECOVERY, |check, world| {
                check.outlook(world).safe
            }),
            Property::<Self>::always(properties::PROGRESS, |check, world| {
                check.outlook(world).live
            }),
            // These show that the search reaches the states where the rules matter.
            Property::<Self>::sometimes("a leader commits a slot that it recovered", |_, world| {
                world.terms[1].is_serving() && world.terms[1].opening() > Some(Slot(0))
            }),
            Property::<Self>::sometimes("a share outlives a slot that was freed", |_, world| {
                let disks = || world.hosts.iter().map(|host| host.machine.disk());
                let mut held = disks().filter_map(|disk| disk.dealing(Slot(0)));
                held.any(|dealing| world.acknowledged.first().is_some_and(|&it| it != dealing))
            }),
            Property::<Self>::sometimes("a quorum of promises cannot decide", |check, world| {
                check.outlook(world).may_wait
            }),
            Property::<Self>::sometimes("a lost disk is admitted again", |_, world| {
                let mut hosts = world.hosts.iter();
                !world.acknowledged.is_empty()
                    && hosts.any(|host| {
                        host.machine.incarnation().0 > 1 && host.machine.acceptor().is_proven()
                    })
            }),
            Property::<Self>::sometimes("a lost disk vouches for a stale read", |check, world| {
                let mut forgetful = check.ids().filter(|id| world.hosts[id.index()].forgetful);
                forgetful.any(|id| world.terms[0].has_answered_stale_read(id))
            }),
        ]
    }
}

/// Whether `chain` has the acknowledged dealing in every slot below `end`.
fn agrees(chain: &Chain, end: Slot, world: &World) -> bool {
    let mut slots = (0..end.0).map(Slot).zip(&world.acknowledged);
    slots.all(|(slot, &dealing)| chain.dealing(slot) == Some(dealing))
}
