//! A [`Size`] bounds a search, and a [`Setup`] is what follows from it for every state.

use clap::builder::RangedU64ValueParser;
use itertools::Itertools;
use paxos::{AcceptorId, AcceptorSet, QuorumError, Quorums};

use crate::lies::LIARS_MAX;
use crate::members::share_number;
use crate::rule::Rule;
use crate::set::Set;

#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 4, value_parser = RangedU64ValueParser::<usize>::new().range(2..=8))]
    pub acceptors: usize,
    #[arg(long, default_value_t = 2)]
    pub threshold: usize,
    #[arg(long, default_value_t = 3)]
    pub prepare_quorum: usize,
    #[arg(long, default_value_t = 3)]
    pub accept_quorum: usize,
    /// Acceptors that lie throughout. Lost disks get what is left of the budget.
    #[arg(long, default_value_t = 0, value_parser = RangedU64ValueParser::<usize>::new().range(..=LIARS_MAX as u64))]
    pub liars: usize,
    /// Ballots in all. Two are alive at any time.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    pub terms: u64,
    /// How many terms, from the first, may lack a standby. So may the one after the last, and on a
    /// walk, all. In the others a standby has each slot before its shares leave.
    #[arg(long, default_value_t = 0)]
    pub lone_terms: u64,
    /// How many terms, from the first, have a standby in the leader's own zone. On a walk, all do.
    /// That is the one which has each slot first, and one in another zone has it later or never.
    #[arg(long, default_value_t = 0)]
    pub local_terms: u64,
    /// Times that a share is sent and not acknowledged: the answer is lost, or a full disk turns it
    /// away. Only then is an acceptor told that it is the fifth holder.
    #[arg(long, default_value_t = 0)]
    pub unanswered: usize,
    /// New slots that each term proposes.
    #[arg(long, default_value_t = 1, value_parser = RangedU64ValueParser::<usize>::new().range(1..))]
    pub writes: usize,
    /// Times that an acceptor comes back empty, or with any disk it once had.
    #[arg(long, default_value_t = 0)]
    pub restores: usize,
    /// Times that an acceptor comes back empty, whatever the budget. The log may then stop, so only
    /// agreement and recovery are checked. It takes walks, in which acceptors name their veterans.
    #[arg(long, default_value_t = 0)]
    pub wipes: usize,
    /// Times that an acceptor comes back with its own disk, perhaps from the midst of a write.
    #[arg(long, default_value_t = 0)]
    pub restarts: usize,
    /// Times that an acceptor's last share rots, and is repaired.
    #[arg(long, default_value_t = 0)]
    pub repairs: usize,
    /// Times that a leader trims all but the last slot that it has committed.
    #[arg(long, default_value_t = 0)]
    pub trims: usize,
    /// Acceptors that may each take over a founder's share, and give it back.
    #[arg(long, default_value_t = 0, value_parser = RangedU64ValueParser::<usize>::new().range(..=2))]
    pub spares: usize,
    /// Changes of membership in all. A move takes three.
    #[arg(long, default_value_t = 0)]
    pub steps: usize,
    /// Times that a leader names witnesses, or ceases to.
    #[arg(long, default_value_t = 0)]
    pub namings: usize,
    /// The part that one liar has in the first move. Any other is a bystander.
    #[arg(long, default_value = "bystander", requires = "spares")]
    pub liar_is: Role,
    /// Let every term use keepers' copies and `declare-lost`, and not only the one after the last.
    #[arg(long)]
    pub aided: bool,
    /// Begin with nobody proven, instead of with a leader that has admitted everyone.
    #[arg(long)]
    pub cold: bool,
    /// Let no term propose until it is established, as no keeper does. Only then must the log go on
    /// after one term has dropped a secured slot, and a later one has recovered it.
    #[arg(long)]
    pub patient: bool,
    /// Let liars also show what was signed before all disks were wiped and the log began again.
    #[arg(long)]
    pub second_life: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Role {
    Bystander,
    Leaver,
    Newcomer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setup {
    pub size: Size,
    pub quorums: Quorums,
    pub without: Option<Rule>,
    /// Random walks need not keep the states few, so their messages leave nothing out.
    pub is_walk: bool,
}

impl Setup {
    pub fn new(size: Size, without: Option<Rule>) -> Result<Self, QuorumError> {
        let Size { acceptors, threshold, prepare_quorum, accept_quorum, .. } = size;
        let quorums = Quorums::new(acceptors, threshold, prepare_quorum, accept_quorum)?;
        Ok(Self { size, quorums, without, is_walk: false })
    }

    pub fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    /// Whether the term with this ballot number may send shares that no standby has.
    pub fn may_be_alone(&self, term: u64) -> bool {
        self.is_walk || term <= self.size.lone_terms || term > self.size.terms
    }

    pub fn has_neighbour(&self, term: u64) -> bool {
        self.is_walk || term <= self.size.local_terms
    }

    pub fn has_moves(&self) -> bool {
        self.size.spares > 0
    }

    /// A search with moves takes larger steps, and leaves replayed watermarks, forged signatures
    /// and late promises to the searches without moves, and to walks.
    pub fn is_coarse(&self) -> bool {
        self.has_moves() && !self.is_walk
    }

    /// The founders, and then the spares.
    pub fn machines(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        (0..self.size.acceptors + self.size.spares).map(AcceptorId::from_index)
    }

    pub fn spares(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        self.machines().skip(self.size.acceptors)
    }

    /// Whether `id` has a part in a move, so that no other machine could stand in for it.
    pub fn may_move(&self, id: AcceptorId) -> bool {
        share_number(id, self.quorums).index() < self.size.spares
    }

    pub fn honest(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        let liars = Set::of(self.liars());
        self.machines().filter(move |&id| !liars.contains(id))
    }

    pub fn liars(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        let Size { acceptors, liars, liar_is, .. } = self.size;
        let mover = match liar_is {
            Role::Bystander => None,
            Role::Leaver => Some(0),
            Role::Newcomer => Some(acceptors),
        };
        let bystanders = acceptors - liars + usize::from(mover.is_some())..acceptors;
        mover.into_iter().chain(bystanders).take(liars).map(AcceptorId::from_index)
    }

    /// Every set of honest acceptors that may make a prepare quorum with the liars.
    pub fn prepare_quorums(&self) -> Vec<Set> {
        let sets = self.honest().powerset();
        let enough = sets.filter(|set| set.len() + self.size.liars >= self.quorums.prepare());
        enough.map(Set::of).collect()
    }

    /// Whether an operator who declares `lost` is right that the budget covers all other faults.
    pub fn may_declare(&self, mut lost: AcceptorSet, forgetful: Set) -> bool {
        self.liars().chain(forgetful.ids()).for_each(|id| lost.insert(id));
        lost.len() <= self.quorums.losses_tolerated() || self.lacks(Rule::DoubtedDenials)
    }
}
