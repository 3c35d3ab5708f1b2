//! The keeper's part in a change of membership: following a later one, and taking the next step.

use std::sync::Arc;

use itertools::Itertools;
use membership::{Health, Observed, Step, next_step};
use paxos::leader::Standing;
use paxos::{AcceptorId, Membership, Opening, Reply, Signed, Slot};

use super::{Line, NOW, Term};
use crate::history::{History, Record};
use crate::members::{desired, machine_of, member};
use crate::rule::Rule;
use crate::set::Set;

impl Term {
    pub fn lists(&self, id: AcceptorId) -> bool {
        self.position(id).is_some()
    }

    /// Whether no acceptor has promised it yet.
    pub fn is_unheard(&self) -> bool {
        self.opening.is_none() && self.setup.honest().all(|id| self.view(id).is_none())
    }

    /// The openings in `history` that it could begin from, and has not heard of.
    pub fn news(&self, history: &History) -> impl Iterator<Item = usize> {
        history.0.iter().map(|record| record.opening.unverified()).positions(|it| {
            it.ballot < self.leader.ballot() && it.rank() > self.shown.unverified().rank()
        })
    }

    /// Begins again, under `known`. A real keeper would take a new ballot, but nothing has yet been
    /// proposed under this one.
    pub fn follow(&mut self, known: Arc<Signed<Opening>>) {
        let (number, start) = (self.leader.ballot().number, self.leader.chain().start());
        let has_misjudged = self.has_misjudged;
        *self = Self { has_misjudged, ..Self::new(number, start, known, self.setup) };
    }

    /// Where the real rules go next, if the administrator wants `spares` in the founders' places.
    pub fn next_membership(&self, spares: Set, trouble: Option<Health>) -> Option<Membership> {
        let (current, chain) = (self.leader.membership(), self.leader.chain());
        let incoming = match self.leader.acceptor(current.incoming_position()) {
            Some(view) if view.standing == Standing::Voting => Health::Current,
            _ => Health::CatchingUp,
        };
        let observed = Observed {
            incoming: trouble.unwrap_or(incoming),
            keepers: &[],
            log: chain.start()..chain.end(),
        };
        match next_step(current, &desired(spares.ids(), self.setup.quorums), &observed) {
            Step::Change(next) => Some(next),
            Step::Wait(_) | Step::Done => None,
        }
    }

    pub fn may_step(&self) -> bool {
        self.leader.is_established() || self.is_hasty()
    }

    /// `held` says how far each machine holds this term's log, for the rules that are defeated.
    pub fn step(
        &mut self,
        spares: Set,
        trouble: Option<Health>,
        held: &impl Fn(AcceptorId) -> Slot,
    ) -> Option<()> {
        if self.is_hasty() {
            self.carry_votes_over(held);
        }
        let next = self.next_membership(spares, trouble)?;
        let is_joint = next.incoming.as_ref().is_some_and(|it| it.is_joint);
        self.reconfigure(next)?;
        if self.setup.lacks(Rule::CurrentOpening) {
            self.carry_votes_over(held);
        }
        if self.setup.lacks(Rule::JointStep) && is_joint {
            self.carry_votes_over(held);
            self.step(spares, trouble, held)?;
        }
        Some(())
    }

    /// Whether it has sent a share to a machine that had left before its phase 1.
    pub fn has_leaked(&self) -> bool {
        self.has_leaked
    }

    pub fn departed(&self) -> Set {
        self.departed
    }

    pub fn set_departed(&mut self, departed: Set) {
        self.departed = departed;
    }

    pub(super) fn position(&self, id: AcceptorId) -> Option<AcceptorId> {
        self.leader.membership().position_of(member(id).id)
    }

    pub(super) fn machine_at(&self, position: AcceptorId) -> AcceptorId {
        machine_of(self.leader.membership().acceptor(position).expect("it is listed"))
    }

    pub(super) fn follow_if_superseded(&mut self) {
        if let Some(later) = self.leader.superseded_by().cloned() {
            self.follow(Arc::new(later));
        }
    }

    fn reconfigure(&mut self, next: Membership) -> Option<()> {
        let last = self.opening.clone().filter(|_| self.leader.is_established())?;
        self.steps.push(Record::of_step(last, self.leader.chain().end()));
        let before = self.leader.membership().clone();
        for id in self.setup.machines() {
            if before.position_of(member(id).id) != next.position_of(member(id).id) {
                self.lines[id.index()] = Line::default();
            }
        }
        self.leader.reconfigure(next, NOW);
        self.opening = self.leader.opening().cloned().map(Arc::new);
        self.post();
        Some(())
    }

    /// See [`Rule::EstablishedTerm`].
    fn is_hasty(&self) -> bool {
        self.setup.lacks(Rule::EstablishedTerm) && self.opening.is_some() && self.steps.is_empty()
    }

    /// Tells the leader that everyone has its opening. What it hears of their slots is true.
    fn carry_votes_over(&mut self, held: &impl Fn(AcceptorId) -> Slot) {
        for id in self.setup.machines() {
            if let Some(session) = self.lines[id.index()].session {
                let version = self.leader.membership().version;
                self.hear(
                    id,
                    Reply::Accepted {
                        session,
                        version,
                        matched: held(id),
                        gap: Default::default(),
                        secured: paxos::Secured::firmly(held(id)),
                        veterans: paxos::AcceptorSet::ALL,
                    },
                );
            }
        }
    }
}
