//! A [`World`] is one state of the search: the acceptors, two keepers, and what was acknowledged.

use std::fmt;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::quality::FixedState;
use paxos::{AcceptorId, DealingId, Slot};

use crate::term::{NOW, Term};
use crate::{Check, Disk, Machine, Rule};

/// Most of it is shared with the state before, since a step touches one keeper and one acceptor.
#[derive(Clone, Debug, PartialEq)]
pub struct World {
    pub hosts: Vec<Arc<Host>>,
    /// Each keeper's term, the lower ballot first.
    pub terms: [Arc<Term>; 2],
    /// The dealing in each slot, as the first leader to commit it had it.
    pub acknowledged: Vec<DealingId>,
    restores_left: usize,
    restarts_left: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub machine: Machine,
    /// Every disk that it had before this one, the empty one first, while one may yet come back.
    backups: Vec<Disk>,
    /// It has lost something, and has not been admitted since.
    pub forgetful: bool,
}

/// Keepers are numbered by their place in [`World::terms`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Prepare(usize, AcceptorId),
    Confirm(usize, AcceptorId),
    Accept(usize, AcceptorId),
    /// A round of phase 1, answered by those in the set, and then as much recovery as that allows.
    Recover(usize, Set),
    /// The keeper crashes, loses its disk, and campaigns under the next ballot.
    Campaign(usize),
    Restart(AcceptorId),
    /// It comes back with this one of its backups.
    Restore(AcceptorId, usize),
}

/// Acceptors, a bit each.
#[derive(Clone, Copy, PartialEq)]
pub struct Set(u8);

impl Set {
    pub fn of(ids: impl IntoIterator<Item = AcceptorId>) -> Self {
        Self(ids.into_iter().map(|id| 1 << id.index()).sum())
    }

    pub fn ids(self) -> impl Iterator<Item = AcceptorId> + Clone {
        (0..8).filter(move |index| self.0 & 1 << index != 0).map(AcceptorId::from_index)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.ids().map(|id| id.0)).finish()
    }
}

impl World {
    pub fn new(check: &Check) -> Self {
        let host = |id| Host { machine: Machine::new(id), backups: Vec::new(), forgetful: false };
        let mut world = Self {
            hosts: check.ids().map(host).map(Arc::new).collect(),
            terms: [1, 2].map(|number| Arc::new(check.term(number))),
            acknowledged: Vec::new(),
            restores_left: check.size.restores,
            restarts_left: check.size.restarts,
        };
        if !check.size.cold {
            let with_all =
                |step: fn(usize, AcceptorId) -> Step| check.ids().map(move |id| step(0, id));
            let election = with_all(Step::Prepare).chain([Step::Recover(0, Set::of(check.ids()))]);
            for step in election.chain(with_all(Step::Confirm)) {
                world.take(step, check).expect("nothing has gone wrong yet");
            }
        }
        world
    }

    pub fn offer_steps(&self, check: &Check, steps: &mut Vec<Step>) {
        for (keeper, term) in self.terms.iter().enumerate() {
            for (id, host) in check.ids().zip(&self.hosts) {
                // Most of the time goes into copying leaders, so of the steps that should be
                // refused, only the one that could do harm is tried.
                let outbid =
                    host.machine.acceptor().hard_state().promised() > term.leader().ballot();
                if !term.is_in_session(id, &host.machine) {
                    steps.extend((!outbid).then_some(Step::Prepare(keeper, id)));
                } else if term.opening().is_some() {
                    steps.extend((!outbid).then_some(Step::Confirm(keeper, id)));
                    steps.extend(term.has_accept_for(id).then_some(Step::Accept(keeper, id)));
                }
            }
            if term.opening().is_none() {
                let has_promised = |id| term.leader().acceptor(id).is_some();
                let quorums = check.prepare_quorums.iter().filter(|it| it.ids().all(has_promised));
                steps.extend(quorums.map(|&set| Step::Recover(keeper, set)));
            }
            steps.extend((self.last_ballot() < check.size.terms).then_some(Step::Campaign(keeper)));
        }

        let budget = check.quorums.losses_tolerated() + usize::from(check.lacks(Rule::Budget));
        let within_budget = self.hosts.iter().filter(|host| host.forgetful).count() < budget;
        for (id, host) in check.ids().zip(&self.hosts) {
            steps.extend((self.restarts_left > 0).then_some(Step::Restart(id)));
            if within_budget || host.forgetful {
                steps.extend((0..host.backups.len()).map(|backup| Step::Restore(id, backup)));
            }
        }
    }

    /// Gives `None`, and leaves the world in no useful state, if the step was refused.
    pub fn take(&mut self, step: Step, check: &Check) -> Option<()> {
        match step {
            Step::Prepare(keeper, id) => self.exchange(keeper, id, Term::prepare)?,
            Step::Confirm(keeper, id) => self.exchange(keeper, id, Term::confirm)?,
            Step::Accept(keeper, id) => self.exchange(keeper, id, Term::accept)?,
            Step::Recover(keeper, set) => {
                if !check.lacks(Rule::SecondRound) {
                    set.ids().try_for_each(|id| self.exchange(keeper, id, Term::confirm))?;
                }
                Arc::make_mut(&mut self.terms[keeper]).recover(check.size.writes);
            }
            Step::Campaign(keeper) => {
                let next = Arc::new(check.term(self.last_ballot() + 1));
                self.terms = [self.terms[1 - keeper].clone(), next];
            }
            Step::Restart(id) => {
                self.restarts_left -= 1;
                let machine = &mut Arc::make_mut(&mut self.hosts[id.index()]).machine;
                machine.restart(machine.disk().clone(), NOW);
            }
            Step::Restore(id, backup) => {
                self.restores_left -= 1;
                let host = Arc::make_mut(&mut self.hosts[id.index()]);
                host.machine.restart(host.backups[backup].clone(), NOW);
                host.forgetful = true;
                for host in self.hosts.iter_mut().filter(|_| self.restores_left == 0) {
                    Arc::make_mut(host).backups.clear();
                }
            }
        }
        self.acknowledge();
        Some(())
    }

    /// Equal for two worlds that a new leader, with both keepers gone, could not tell apart.
    pub fn legacy(&self) -> u64 {
        let machines = self.hosts.iter().map(|host| host.machine.essence());
        digest((digest_unordered(machines), &self.acknowledged))
    }

    fn last_ballot(&self) -> u64 {
        self.terms[1].leader().ballot().number
    }

    fn exchange(
        &mut self,
        keeper: usize,
        id: AcceptorId,
        exchange: fn(&mut Term, AcceptorId, &mut Machine) -> Option<()>,
    ) -> Option<()> {
        let host = Arc::make_mut(&mut self.hosts[id.index()]);
        let before = (self.restores_left > 0).then(|| host.machine.disk().clone());
        exchange(Arc::make_mut(&mut self.terms[keeper]), id, &mut host.machine)?;
        let is_new = |disk: &Disk| disk != host.machine.disk() && !host.backups.contains(disk);
        host.backups.extend(before.filter(is_new));
        host.forgetful &= !host.machine.acceptor().is_proven();
        Some(())
    }

    fn acknowledge(&mut self) {
        for leader in self.terms.iter().map(|term| term.leader()) {
            let slots = (self.acknowledged.len() as u64..leader.committed().0).map(Slot);
            self.acknowledged.extend(slots.filter_map(|slot| leader.chain().dealing(slot)));
        }
        let end = Slot(self.acknowledged.len() as u64);
        for term in self.terms.iter_mut().filter(|term| term.would_read_stale(end)) {
            Arc::make_mut(term).begin_stale_read();
        }
    }
}

/// The checker knows states by their hash, so this is where equivalent ones become one: acceptors
/// count in no order, each together with all that the keepers know of it.
impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let acceptors = self.hosts.iter().enumerate().map(|(index, host)| {
            let Host { machine, backups, forgetful } = &**host;
            let id = AcceptorId::from_index(index);
            let lines = self.terms.each_ref().map(|term| term.essence_of_line(id, machine));
            (machine.essence(), backups, forgetful, lines)
        });
        let terms = self.terms.each_ref().map(|term| term.essence());
        let faults = (self.restores_left, self.restarts_left);
        (digest_unordered(acceptors), terms, &self.acknowledged, faults).hash(hasher);
    }
}

fn digest(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

fn digest_unordered(values: impl Iterator<Item = impl Hash>) -> u64 {
    values.map(digest).fold(0, u64::wrapping_add)
}
