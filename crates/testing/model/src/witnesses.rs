//! An exhaustive check of [reads that keepers confirm](paxos::witness), with keepers that restart,
//! join, leave or run twice, and clocks that stop. It drives the real witness, tally and fencing.
//!
//! The acceptors are one register here: phase 1 finds the latest established opening or any later one,
//! and ends earlier terms' rounds. [`Check`](crate::Check) shows that of the real ones, with liars,
//! old disks and moves. Keepers store nothing of this, so a restart stands for an old disk too.

use std::time::Duration;

use itertools::Itertools;
use paxos::witness::{Fencing, LEASE, Vouchers, Witness, Witnesses};
use paxos::{Ballot, Incarnation};
use stateright::{Model, Property};

pub const FRESH: &str = "witnesses confirm no read once a later term is established";
pub const CONFIRMED: &str = "witnesses confirm a read";
pub const PROMPT: &str = "a term is established with no wait, after the leader's restart";

/// Three founders, and the spare.
const PLACES: u8 = 4;

/// By a witness's clock. A candidate's runs twice as fast, which is the most that is allowed.
const TICK: Duration = LEASE.checked_div(2).unwrap();

#[derive(Clone, Copy)]
pub struct Keepers {
    pub terms: usize,
    /// Of keepers, after the founders' first.
    pub starts: usize,
    /// Further openings within a term, in all.
    pub changes: usize,
    /// A keeper may start beside its predecessor, and lead though it is no member: a copied bundle, or a
    /// false `--old-is-dead`.
    pub twins: bool,
    /// So many of those starts may copy a standby with its memory.
    pub clones: usize,
    /// No lease ever runs out.
    pub stopped_clocks: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    processes: Vec<Process>,
    /// By ballot, from 1.
    terms: Vec<Term>,
    /// The term whose reads are followed. Only its leases are kept.
    asked: usize,
    promised: usize,
    ticks: u32,
    changes: usize,
    clones: usize,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Process {
    place: u8,
    /// None once it has ended.
    witness: Option<Witness>,
    id: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Term {
    process: usize,
    /// From the end of phase 1 until it signs.
    candidacy: Option<(Opening, Fencing)>,
    openings: Vec<Opening>,
    established: usize,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Opening {
    members: Vec<u8>,
    witnesses: Witnesses,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Restart(u8),
    Twin(u8),
    Clone(usize),
    /// This process ends phase 1 under the next ballot, and has found that opening.
    Elect(usize, Opening),
    /// The term fences the process.
    Fence(usize, usize),
    Sign(usize, Opening),
    Establish(usize),
    Tick,
}

impl Model for Keepers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let processes = Vec::from_iter((0..3).map(|it| Process::new(it, it.into())));
        let opening = Opening::new(vec![0, 1, 2], processes.iter().map(|it| it.id).collect());
        let terms =
            vec![Term { process: 0, candidacy: None, openings: vec![opening], established: 1 }];
        let first =
            State { processes, terms, asked: 0, promised: 0, ticks: 0, changes: 0, clones: 0 };
        (0..self.terms - 1).map(|asked| self.renewed(State { asked, ..first.clone() })).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.processes.len() < 3 + self.starts {
            steps.extend((0..PLACES).map(Step::Restart));
            steps.extend((0..PLACES).filter(|_| self.twins).map(Step::Twin));
            let is_standby = |&it: &usize| state.terms.iter().all(|term| term.process != it);
            let standbys = state.live().map(|(it, _)| it).filter(is_standby);
            steps.extend(standbys.filter(|_| state.clones < self.clones).map(Step::Clone));
        }
        for (index, process) in state.live().filter(|_| state.terms.len() < self.terms) {
            let found =
                state.in_force().filter(|it| self.twins || it.members.contains(&process.place));
            steps.extend(found.map(|it| Step::Elect(index, it.clone())));
        }
        for (index, term) in state.terms.iter().enumerate() {
            if state.processes[term.process].witness.is_some() {
                self.offer_steps_of(index, state, steps);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let (processes, terms) = (&mut next.processes, &mut next.terms);
        match step {
            Step::Restart(place) => {
                processes
                    .iter_mut()
                    .filter(|it| it.place == place)
                    .for_each(|it| it.witness = None);
                processes.push(Process::new(place, processes.len()));
            }
            Step::Twin(place) => processes.push(Process::new(place, processes.len())),
            Step::Clone(original) => {
                processes.push(processes[original].clone());
                next.clones += 1;
            }
            Step::Elect(process, found) => {
                let mut fencing = Fencing::default();
                fencing.elect(state.candidates_clock());
                processes[process].witness.as_mut()?.fence(ballot(terms.len()));
                fencing.add(processes[process].id);
                let candidacy = Some((found, fencing));
                terms.push(Term { process, candidacy, openings: Vec::new(), established: 0 });
                next.promised = state.terms.len();
            }
            Step::Fence(term, process) => {
                processes[process].witness.as_mut()?.fence(ballot(term));
                terms[term].candidacy.as_mut()?.1.add(processes[process].id);
            }
            Step::Sign(term, opening) => {
                next.changes += usize::from(terms[term].candidacy.take().is_none());
                terms[term].openings.push(opening);
            }
            Step::Establish(term) => terms[term].established += 1,
            Step::Tick => next.ticks += 1,
        }
        Some(self.renewed(next))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(FRESH, |keepers, state| {
                let is_deposed =
                    state.terms.iter().skip(state.asked + 1).any(|it| it.established > 0);
                !(is_deposed && keepers.confirms_a_read(state))
            }),
            Property::<Self>::sometimes(CONFIRMED, |keepers, state| keepers.confirms_a_read(state)),
            Property::<Self>::sometimes(PROMPT, |_, state| {
                let has_successor = state.terms.get(1).is_some_and(|it| it.established > 0);
                let is_plain = state.terms[0].openings.len() == 1 && state.ticks == 0;
                has_successor && is_plain && state.processes[0].witness.is_none()
            }),
        ]
    }
}

impl Keepers {
    fn offer_steps_of(&self, index: usize, state: &State, steps: &mut Vec<Step>) {
        let term = &state.terms[index];
        if let Some((found, fencing)) = &term.candidacy {
            if fencing.may_open(&found.witnesses, state.candidates_clock()) {
                steps.push(Step::Sign(index, Opening::new(found.members.clone(), Vec::new())));
            } else {
                steps.extend(state.live().map(|(process, _)| Step::Fence(index, process)));
                steps.push(Step::Tick);
            }
        } else if term.established < term.openings.len() {
            steps.extend((state.promised == index).then_some(Step::Establish(index)));
        } else if state.changes < self.changes && index + 1 < self.terms {
            let members = &term.openings[term.established - 1].members;
            let leader = &state.processes[term.process];
            let ids_of = |&place: &u8| {
                let all = state.processes.iter().filter(|it| it.place == place).map(|it| it.id);
                Vec::from_iter(all.filter(|&id| place != leader.place || id == leader.id))
            };
            let named = members.iter().map(ids_of).multi_cartesian_product().chain([Vec::new()]);
            steps.extend(named.map(|it| Step::Sign(index, Opening::new(members.clone(), it))));
            for changed in (0..PLACES).filter(|&it| it != leader.place) {
                let next = (0..PLACES).filter(|it| members.contains(it) != (*it == changed));
                steps.push(Step::Sign(index, Opening::new(next.collect(), Vec::new())));
            }
        }
    }

    /// Every process has as late a lease as it could have.
    fn renewed(&self, mut state: State) -> State {
        let (ballot, now) = (ballot(state.asked), self.witnesses_clock(&state));
        if state.promised == state.asked {
            let witnesses = state.processes.iter_mut().flat_map(|it| &mut it.witness);
            witnesses.for_each(|it| it.renew(ballot, now));
        }
        state
    }

    /// Whether a read that arrives now is confirmed. Later answers could only be refusals.
    fn confirms_a_read(&self, state: &State) -> bool {
        let is_in_use = |it: &&Term| {
            it.established == it.openings.len() && state.processes[it.process].witness.is_some()
        };
        let opening =
            state.terms.get(state.asked).filter(is_in_use).and_then(|it| it.openings.last());
        let (ballot, mut vouchers) = (ballot(state.asked), Vouchers::default());
        for witness in state.processes.iter().flat_map(|it| it.witness) {
            if witness.vouches_for(ballot, self.witnesses_clock(state)) {
                vouchers.add(witness.id(), ballot, 1);
            }
        }
        opening.is_some_and(|it| vouchers.confirmed(ballot, &it.witnesses.keepers, 1).is_some())
    }

    fn witnesses_clock(&self, state: &State) -> Duration {
        if self.stopped_clocks { Duration::ZERO } else { TICK * state.ticks }
    }
}

impl State {
    fn live(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.processes.iter().enumerate().filter(|(_, it)| it.witness.is_some())
    }

    /// The latest established opening, and all that were signed with a later rank.
    fn in_force(&self) -> impl Iterator<Item = &Opening> {
        let last = self.terms.iter().rposition(|it| it.established > 0).expect("the first is");
        let since = self.terms[last..].iter().flat_map(|it| &it.openings);
        since.skip(self.terms[last].established - 1)
    }

    fn candidates_clock(&self) -> Duration {
        TICK * 2 * self.ticks
    }
}

impl Process {
    fn new(place: u8, number: usize) -> Self {
        let id = Incarnation(number as u64);
        Self { place, witness: Some(Witness::new(id)), id }
    }
}

impl Opening {
    fn new(members: Vec<u8>, keepers: Vec<Incarnation>) -> Self {
        Self { members, witnesses: Witnesses { changes: 0, keepers } }
    }
}

fn ballot(term: usize) -> Ballot {
    Ballot { number: term as u64 + 1, nonce: 0 }
}
