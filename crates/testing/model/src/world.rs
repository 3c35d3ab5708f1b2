//! A [`World`] is one state of the search: the acceptors, two keepers, and what was
//! acknowledged.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

use foldhash::quality::FixedState;
use itertools::{Itertools, iproduct};
use membership::Health;
use paxos::{AcceptorId, Chain, DealingId, Incarnation, Opening, Request, Slot};

use crate::earlier_life::Relic;
use crate::history::{Copies, History, Standbys};
use crate::lies::{Lie, Lies, Rumour};
use crate::machine::{Disk, Machine};
use crate::members::{founders, listed, share_number};
use crate::rule::Rule;
use crate::set::Set;
use crate::size::Setup;
use crate::term::{NOW, Term};

/// Most of it is shared with the state before, since a step touches one keeper and one acceptor.
#[derive(Clone, Debug, PartialEq)]
pub struct World {
    /// By machine. A liar's stays empty.
    pub hosts: Vec<Arc<Host>>,
    /// Each keeper's term, the lower ballot first.
    pub terms: [Arc<Term>; 2],
    /// The dealing in each slot, as the first leader to commit it had it.
    pub acknowledged: Vec<DealingId>,
    /// The highest trim point that a leader has set.
    pub trim: Slot,
    /// The witnesses that any candidate has fenced.
    pub fenced: BTreeSet<Incarnation>,
    /// Of the terms that have ended.
    past: History,
    restores_left: usize,
    wipes_left: usize,
    restarts_left: usize,
    repairs_left: usize,
    unanswered_left: usize,
    trims_left: usize,
    steps_left: usize,
    namings_left: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    pub machine: Machine,
    /// Every disk that it had before this one, the empty one first, while one may yet come back.
    backups: Vec<Disk>,
    /// It has lost something, and has not been admitted since.
    pub forgetful: bool,
    /// The machine's number, if no other could stand in for it.
    role: Option<AcceptorId>,
    /// Of all the above, less the machine's names.
    digest: u64,
    /// Of what a new leader could learn from it.
    pub legacy: u64,
}

/// Keepers are numbered by their place in [`World::terms`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Prepare(usize, AcceptorId),
    Confirm(usize, AcceptorId),
    /// A round that everyone answers who will.
    Round(usize),
    Accept(usize, AcceptorId),
    /// A share leaves, and no answer comes. It has arrived, or else met a full disk.
    Unanswered(usize, AcceptorId, bool),
    /// The second round of a slot that no standby had when its share left.
    Announce(usize, AcceptorId),
    /// A standby has one more slot. That may come before its shares leave, or later, or never.
    BackUp(usize, Standbys),
    /// The acceptor restarts between two of the writes that the term's opening causes.
    Tear(usize, AcceptorId),
    /// Its last share rots, and is repaired.
    Repair(usize, AcceptorId),
    Backfill(usize, AcceptorId),
    /// In a coarse search: a promise if there is none, an Accept, and the rounds that admit.
    Replicate(usize, AcceptorId),
    /// In a coarse search: all of phase 1, from the founders or from this opening of the
    /// [`History`]. A promise that came sooner would only have kept the old leader out for longer.
    Elect(usize, Option<usize>, Set, Lies),
    /// Without moves, a term proposes all its slots as it opens, unless it waits to be established.
    Write(usize),
    /// The next step toward the table with these spares, and any trouble with the newcomer.
    Reconfigure(usize, Set, Option<Health>),
    NameWitnesses(usize),
    /// Before it campaigns, the keeper hears of this opening of the [`History`].
    Learn(usize, usize),
    /// The acceptor hears of this established opening, which does not list it.
    Retire(AcceptorId, usize),
    /// A round of phase 1, answered by the liars and by those in the set, and then as much recovery
    /// as that allows.
    Recover(usize, Set, Lies, Option<Aid>),
    Hear(usize, Rumour),
    Trim(usize),
    /// The keeper crashes, loses its disk, and campaigns under the next ballot.
    Campaign(usize),
    Restart(AcceptorId),
    /// It comes back with this one of its backups.
    Restore(AcceptorId, usize),
    Wipe(AcceptorId),
    /// See [`Rule::FullAdmission`].
    Impersonate(usize, AcceptorId),
}

/// What may end a recovery that the acceptors cannot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Aid {
    Copies,
    /// The operator declares the awaited acceptors lost, and is right to.
    DeclareLost,
}

impl World {
    pub fn new(setup: &Setup) -> Self {
        let mut world = Self {
            hosts: setup.machines().map(|id| Arc::new(Host::new(id, setup))).collect(),
            terms: [1, 2]
                .map(|number| Arc::new(Term::new(number, Slot(0), Arc::default(), *setup))),
            acknowledged: Vec::new(),
            trim: Slot(0),
            fenced: BTreeSet::new(),
            past: History::default(),
            restores_left: setup.size.restores,
            wipes_left: setup.size.wipes,
            restarts_left: setup.size.restarts,
            repairs_left: setup.size.repairs,
            unanswered_left: setup.size.unanswered,
            trims_left: setup.size.trims,
            steps_left: setup.size.steps,
            namings_left: setup.size.namings,
        };
        if !setup.size.cold {
            let founders = Set::of(setup.honest()).less(Set::of(setup.spares()));
            let with_all =
                |step: fn(usize, AcceptorId) -> Step| founders.ids().map(move |id| step(0, id));
            let recovery = Step::Recover(0, founders, [Some(Lie::Deny); _], None);
            // An acceptor that is believed at once would be sent a share with its opening.
            let openings = with_all(Step::Accept).filter(|_| !setup.lacks(Rule::Admission));
            let admission = openings.chain(with_all(Step::Confirm));
            for step in with_all(Step::Prepare).chain([recovery]).chain(admission) {
                world.take(step, setup).expect("nothing has gone wrong yet");
            }
            assert!(world.acknowledged.is_empty());
            assert!(
                founders.ids().all(|id| world.hosts[id.index()].machine.acceptor().is_proven())
            );
        }
        world
    }

    pub fn history(&self) -> History {
        let mut records = self.past.0.clone();
        records.extend(self.terms.iter().flat_map(|term| term.records()));
        records.sort_by_key(|record| record.opening.unverified().rank());
        History(records)
    }

    pub fn forgetful(&self) -> Set {
        let ids = (0..).map(AcceptorId::from_index);
        Set::of(self.hosts.iter().zip(ids).filter(|(host, _)| host.forgetful).map(|(_, id)| id))
    }

    /// Whether `chain` has the acknowledged dealing in every slot below `end` that it still needs.
    pub fn agrees_with(&self, chain: &Chain, end: Slot) -> bool {
        let mut slots = (0..end.0).map(Slot).zip(&self.acknowledged);
        slots.all(|(slot, &dealing)| {
            slot < chain.start().min(self.trim) || chain.dealing(slot) == Some(dealing)
        })
    }

    /// `prepare_quorums` are those of `setup`.
    pub fn offer_steps(&self, setup: &Setup, prepare_quorums: &[Set], steps: &mut Vec<Step>) {
        let history = self.history();
        for (keeper, term) in self.terms.iter().enumerate().take(setup.size.terms as usize) {
            self.offer_exchanges(keeper, setup, steps);
            for by in [Standbys::Any, Standbys::Remote] {
                steps.extend(term.may_back_up(by).then_some(Step::BackUp(keeper, by)));
            }
            let may_name = self.namings_left > 0 && term.leader().is_established();
            steps.extend(may_name.then_some(Step::NameWitnesses(keeper)));
            if setup.has_moves() {
                self.offer_changes(keeper, setup, &history, steps);
            } else {
                steps.extend(term.may_write().then_some(Step::Write(keeper)));
            }
            if term.opened_at().is_none() && setup.is_coarse() {
                let known = term.news(&history).map(Some).chain([None]).collect_vec();
                let lies = Lie::all(setup.size, Slot(0), &history);
                let founders = founders(setup.quorums);
                for (known, &set) in iproduct!(known, prepare_quorums) {
                    if self.may_promise(
                        set,
                        known.map_or(&founders, |it| history.0[it].opening.unverified()),
                    ) {
                        steps.extend(lies.iter().map(|&it| Step::Elect(keeper, known, set, it)));
                    }
                }
            } else if term.opened_at().is_none() {
                let has_promised = |id| term.view(id).is_some();
                let sets = prepare_quorums.iter().filter(|set| set.ids().all(has_promised));
                let lies = Lie::all(setup.size, term.leader().chain().end(), &history);
                let aids = [None, Some(Aid::Copies), Some(Aid::DeclareLost)];
                let aids = &aids[..if setup.size.aided { 3 } else { 1 }];
                for (&set, &lies, &aid) in iproduct!(sets, &lies, aids) {
                    steps.push(Step::Recover(keeper, set, lies, aid));
                }
            }
            if setup.size.liars > 0 && !setup.is_coarse() {
                let rumours = Rumour::all(&history, term.opened_at().is_none());
                let relics = Relic::all(setup.size).map(Rumour::Relic);
                steps.extend(rumours.into_iter().chain(relics).map(|it| Step::Hear(keeper, it)));
            }
            steps.extend(
                term.next_trim().filter(|_| self.trims_left > 0).map(|_| Step::Trim(keeper)),
            );
            steps.extend((self.last_ballot() < setup.size.terms).then_some(Step::Campaign(keeper)));
        }

        let budget = setup.quorums.losses_tolerated() + usize::from(setup.lacks(Rule::Budget));
        let within_budget = setup.size.liars + self.forgetful().count() < budget;
        for (id, host) in self.honest(setup) {
            steps.extend(host.dismissals(id, &history).map(|opening| Step::Retire(id, opening)));
            steps.extend((self.restarts_left > 0).then_some(Step::Restart(id)));
            steps.extend(self.may_wipe(id, setup).then_some(Step::Wipe(id)));
            if within_budget || host.forgetful {
                steps.extend((0..host.backups.len()).map(|backup| Step::Restore(id, backup)));
            }
        }
    }

    /// Gives `None`, and leaves the world in no useful state, if the step was refused.
    pub fn take(&mut self, step: Step, setup: &Setup) -> Option<()> {
        match step {
            Step::Prepare(keeper, id) => self.exchange(keeper, id, Term::prepare)?,
            Step::Confirm(keeper, id) => self.exchange(keeper, id, Term::confirm)?,
            Step::Round(keeper) => self.round(keeper, setup),
            Step::Replicate(keeper, id) => self.replicate(keeper, id, setup)?,
            Step::Elect(keeper, known, set, lies) => self.elect(keeper, known, set, lies, setup)?,
            Step::Write(keeper) => self.term(keeper).write(),
            Step::Reconfigure(keeper, spares, trouble) => {
                self.reconfigure(keeper, spares, trouble)?
            }
            Step::NameWitnesses(keeper) => {
                self.namings_left -= 1;
                self.term(keeper).name_witnesses()?;
            }
            Step::Learn(keeper, opening) => {
                let known = self.history().0[opening].opening.clone();
                self.term(keeper).follow(known);
            }
            Step::Retire(id, opening) => {
                let opening = Box::new((*self.history().0[opening].opening).clone());
                let mut machine = self.hosts[id.index()].machine.clone();
                machine.handle(Request::Retire(opening), NOW);
                if setup.lacks(Rule::RetiredMemory) {
                    machine.restart(Disk::default(), NOW);
                }
                self.set_machine(id, machine);
            }
            Step::Accept(keeper, id) => self.exchange(keeper, id, Term::accept)?,
            Step::Unanswered(keeper, id, arrives) => {
                self.unanswered_left -= 1;
                self.exchange(keeper, id, |term, id, to| term.send_unanswered(id, to, arrives))?;
            }
            Step::Announce(keeper, id) => self.exchange(keeper, id, Term::announce)?,
            Step::BackUp(keeper, by) => self.term(keeper).back_up(by),
            Step::Tear(keeper, id) => {
                self.restarts_left -= 1;
                self.exchange(keeper, id, |term, id, machine| term.tear(id, machine))?;
            }
            Step::Repair(keeper, id) => {
                self.repairs_left -= 1;
                self.exchange(keeper, id, Term::repair)?;
            }
            Step::Backfill(keeper, id) => {
                let values = self.acknowledged.clone();
                self.exchange(keeper, id, |term, id, to| term.backfill(id, to, &values))?;
                if setup.is_coarse() {
                    self.admit(keeper, id, setup);
                }
            }
            Step::Recover(keeper, set, lies, aid) => self.recover(keeper, set, lies, aid, setup)?,
            Step::Hear(keeper, rumour) => {
                let history = self.history();
                self.term(keeper).hear_rumour(rumour, &history);
            }
            Step::Trim(keeper) => {
                let to = self.terms[keeper].next_trim()?;
                (self.trim, self.trims_left) = (self.trim.max(to), self.trims_left - 1);
                self.term(keeper).trim(to);
            }
            Step::Campaign(keeper) => {
                self.past.0.extend(self.terms[keeper].records());
                let next =
                    Arc::new(Term::new(self.last_ballot() + 1, Slot(0), Arc::default(), *setup));
                self.terms = [self.terms[1 - keeper].clone(), next];
            }
            Step::Restart(id) => {
                self.restarts_left -= 1;
                self.change_host(id.index(), |host| {
                    host.machine.restart(host.machine.disk().clone(), NOW)
                });
            }
            Step::Restore(id, backup) => {
                self.restores_left -= 1;
                self.change_host(id.index(), |host| {
                    host.machine.restart(host.backups[backup].clone(), NOW);
                    host.forgetful = true;
                });
                if self.restores_left == 0 {
                    (0..self.hosts.len())
                        .for_each(|it| self.change_host(it, |host| host.backups.clear()));
                }
            }
            Step::Wipe(id) => {
                self.wipes_left -= 1;
                self.change_host(id.index(), |host| {
                    host.machine.restart(Disk::default(), NOW);
                    host.forgetful = true;
                });
            }
            Step::Impersonate(keeper, id) => self.term(keeper).impersonate(id)?,
        }
        if let Some(keeper) = step.keeper() {
            self.term(keeper).settle_liars();
            self.fenced.extend(self.terms[keeper].fenced());
        }
        self.acknowledge();
        if setup.has_moves() && !setup.is_coarse() {
            self.note_departures();
        }
        Some(())
    }

    /// Whether more disks have been wiped than the budget allows, if not all at once.
    pub fn is_past_the_budget(&self, setup: &Setup) -> bool {
        setup.size.wipes - self.wipes_left > setup.quorums.losses_tolerated()
    }

    /// A real keeper notes that the log has begun. Here, every prepare quorum must still show it.
    /// The first wipe waits for a slot that no disk knows to be committed, or few walks would risk one.
    fn may_wipe(&self, id: AcceptorId, setup: &Setup) -> bool {
        let others = self.honest(setup).filter(|&(other, _)| other != id);
        let knowing = others.filter(|(_, host)| host.machine.disk().committed() > Slot(0));
        let end = Slot(self.acknowledged.len() as u64);
        let is_at_risk = || self.hosts.iter().all(|host| host.machine.disk().committed() < end);
        self.wipes_left > 0
            && knowing.count() >= setup.quorums.blocking()
            && (self.wipes_left < setup.size.wipes || is_at_risk())
    }

    /// Whether all of `set` are members under `known`. One that has a later opening is left to the
    /// election that begins from there.
    fn may_promise(&self, set: Set, known: &Opening) -> bool {
        set.ids().all(|id| {
            let held = &self.hosts[id.index()].machine.acceptor().hard_state().opening;
            listed(&known.membership).contains(id) && held.unverified().rank() <= known.rank()
        })
    }

    fn honest(&self, setup: &Setup) -> impl Iterator<Item = (AcceptorId, &Host)> {
        setup.honest().map(|id| (id, &*self.hosts[id.index()]))
    }

    /// The administrator may want any table at any time, and so may also change back.
    fn offer_changes(
        &self,
        keeper: usize,
        setup: &Setup,
        history: &History,
        steps: &mut Vec<Step>,
    ) {
        let term = &self.terms[keeper];
        steps.extend(term.awaits_stale_read().then_some(Step::Round(keeper)));
        steps.extend(term.may_write().then_some(Step::Write(keeper)));
        if term.is_unheard() && !setup.is_coarse() {
            steps.extend(term.news(history).map(|opening| Step::Learn(keeper, opening)));
        }
        if self.steps_left > 0 && term.may_step() {
            let troubles = [None, Some(Health::Silent), Some(Health::Overdue)];
            let choices = iproduct!(setup.spares().powerset().map(Set::of), troubles);
            let changes = choices.filter_map(|(spares, trouble)| {
                let next = term.next_membership(spares, trouble)?;
                Some((next, Step::Reconfigure(keeper, spares, trouble)))
            });
            steps.extend(changes.unique_by(|(next, _)| digest(next)).map(|(_, step)| step));
        }
    }

    /// How much of what is acknowledged each machine holds, as `chain` has it.
    fn holdings(&self, chain: &Chain) -> Vec<Slot> {
        let end = chain.end().min(Slot(self.acknowledged.len() as u64));
        let held = |host: &Arc<Host>| {
            let mut slots = (chain.start().0..end.0).map(Slot);
            slots.find(|&slot| host.machine.disk().dealing(slot) != chain.dealing(slot))
        };
        self.hosts.iter().map(|host| held(host).unwrap_or(end)).collect()
    }

    fn note_departures(&mut self) {
        let departed = self.history().departed();
        for term in self.terms.iter_mut().filter(|it| it.is_unheard() && it.departed() != departed)
        {
            Arc::make_mut(term).set_departed(departed);
        }
    }

    fn offer_exchanges(&self, keeper: usize, setup: &Setup, steps: &mut Vec<Step>) {
        let term = &self.terms[keeper];
        for (id, host) in self.honest(setup).filter(|&(id, _)| term.lists(id)) {
            // Most of the time goes into copying leaders, so of the steps that should be
            // refused, only the one that could do harm is tried.
            let outbid = host.machine.acceptor().hard_state().promised() > term.leader().ballot();
            if term.is_in_session(id, &host.machine) && !outbid {
                let may_tear = self.restarts_left > 0 && term.has_accept_by_tag_for(id);
                steps.extend(term.has_backfill_for(id).then_some(Step::Backfill(keeper, id)));
                steps.extend(term.has_announcement_for(id).then_some(Step::Announce(keeper, id)));
                if self.unanswered_left > 0 && term.has_accept_for(id) {
                    steps.extend([true, false].map(|it| Step::Unanswered(keeper, id, it)));
                }
                steps.extend(may_tear.then_some(Step::Tear(keeper, id)));
                steps.extend((self.repairs_left > 0).then_some(Step::Repair(keeper, id)));
            }
            if setup.is_coarse() {
                let has_news = term.has_accept_for(id) || !term.is_in_session(id, &host.machine);
                let is_due = term.opened_at().is_some() && has_news && !outbid;
                steps.extend(is_due.then_some(Step::Replicate(keeper, id)));
            } else if !term.is_in_session(id, &host.machine) {
                steps.extend((!outbid).then_some(Step::Prepare(keeper, id)));
            } else if term.opened_at().is_some() {
                steps.extend((!outbid).then_some(Step::Confirm(keeper, id)));
                steps.extend(term.has_accept_for(id).then_some(Step::Accept(keeper, id)));
                if outbid && setup.lacks(Rule::FullAdmission) {
                    steps.push(Step::Impersonate(keeper, id));
                }
            }
        }
    }

    fn reconfigure(&mut self, keeper: usize, spares: Set, trouble: Option<Health>) -> Option<()> {
        self.steps_left -= 1;
        let leader = self.terms[keeper].leader();
        let (before, held) = (listed(leader.membership()), self.holdings(leader.chain()));
        self.term(keeper).step(spares, trouble, &|id| held[id.index()])?;
        // The administrator has asked for these again, and a candidate may find this very step.
        let invited = listed(self.terms[keeper].leader().membership()).less(before);
        for keeper in 0..self.terms.len() {
            let departed = self.terms[keeper].departed().less(invited);
            self.term(keeper).set_departed(departed);
        }
        Some(())
    }

    fn round(&mut self, keeper: usize, setup: &Setup) {
        for (id, confirm) in self.term(keeper).begin_round() {
            if setup.honest().contains(&id) {
                self.exchange(keeper, id, |term, id, to| term.exchange(id, confirm, to));
            }
        }
    }

    fn replicate(&mut self, keeper: usize, id: AcceptorId, setup: &Setup) -> Option<()> {
        if !self.terms[keeper].is_in_session(id, &self.hosts[id.index()].machine) {
            self.exchange(keeper, id, Term::prepare)?;
        }
        // An empty disk is sent nothing until a round has confirmed it.
        if !self.terms[keeper].has_accept_for(id) {
            self.round(keeper, setup);
            self.term(keeper).settle_liars();
            self.term(keeper).post();
        }
        self.exchange(keeper, id, Term::accept)?;
        self.admit(keeper, id, setup);
        Some(())
    }

    /// One round confirms it, and the next tells it so.
    fn admit(&mut self, keeper: usize, id: AcceptorId, setup: &Setup) {
        for _ in 0..2 {
            if !self.hosts[id.index()].machine.acceptor().is_proven() {
                self.round(keeper, setup);
                self.term(keeper).settle_liars();
            }
        }
    }

    fn elect(
        &mut self,
        keeper: usize,
        known: Option<usize>,
        set: Set,
        lies: Lies,
        setup: &Setup,
    ) -> Option<()> {
        let history = self.history();
        if let Some(opening) = known {
            self.term(keeper).follow(history.0[opening].opening.clone());
        }
        self.term(keeper).set_departed(history.departed());
        for id in set.ids() {
            self.exchange(keeper, id, Term::prepare)?;
        }
        self.recover(keeper, set, lies, Some(Aid::Copies), setup)?;
        self.terms[keeper].opened_at().map(drop)
    }

    fn recover(
        &mut self,
        keeper: usize,
        set: Set,
        lies: Lies,
        aid: Option<Aid>,
        setup: &Setup,
    ) -> Option<()> {
        let history = self.history();
        self.term(keeper).hear_lies(lies, &history);
        if setup.lacks(Rule::SecondRound) {
            self.term(keeper).answer_for(setup.honest());
        } else {
            set.ids().try_for_each(|id| self.exchange(keeper, id, Term::confirm))?;
        }
        let forgetful = self.forgetful();
        let term = self.term(keeper);
        let end = term.leader().chain().end();
        term.answer_for(setup.liars());
        term.recover(if aid == Some(Aid::Copies) { Copies::All(&history) } else { Copies::None });
        if aid == Some(Aid::DeclareLost) {
            let lost = term.awaited().filter(|&lost| setup.may_declare(lost, forgetful))?;
            term.recover_without(lost);
        }
        // A round that leads nowhere would multiply the states by who has answered it.
        (term.opened_at().is_some() || term.leader().chain().end() > end || setup.is_walk)
            .then_some(())
    }

    fn last_ballot(&self) -> u64 {
        self.terms[1].leader().ballot().number
    }

    fn term(&mut self, keeper: usize) -> &mut Term {
        Arc::make_mut(&mut self.terms[keeper])
    }

    fn change_host(&mut self, index: usize, change: impl FnOnce(&mut Host)) {
        let host = Arc::make_mut(&mut self.hosts[index]);
        change(host);
        host.rehash();
    }

    fn exchange(
        &mut self,
        keeper: usize,
        id: AcceptorId,
        exchange: impl FnOnce(&mut Term, AcceptorId, &mut Machine) -> Option<()>,
    ) -> Option<()> {
        let mut machine = self.hosts[id.index()].machine.clone();
        exchange(self.term(keeper), id, &mut machine)?;
        self.set_machine(id, machine);
        Some(())
    }

    fn set_machine(&mut self, id: AcceptorId, machine: Machine) {
        if machine != self.hosts[id.index()].machine {
            let keeps_backups = self.restores_left > 0;
            self.change_host(id.index(), |host| {
                let (before, after) = (host.machine.disk(), machine.disk());
                if keeps_backups && before != after && !host.backups.contains(before) {
                    host.backups.push(before.clone());
                }
                host.forgetful &= !machine.acceptor().is_proven();
                host.machine = machine;
            });
        }
    }

    fn acknowledge(&mut self) {
        for leader in self.terms.iter().map(|term| term.leader()) {
            let slots = (self.acknowledged.len() as u64..leader.committed().0).map(Slot);
            self.acknowledged.extend(slots.map_while(|slot| leader.chain().dealing(slot)));
        }
        let end = Slot(self.acknowledged.len() as u64);
        for term in self.terms.iter_mut().filter(|term| term.would_read_stale(end)) {
            Arc::make_mut(term).begin_stale_read();
        }
    }
}

impl Host {
    fn new(id: AcceptorId, setup: &Setup) -> Self {
        let machine = Machine::new(share_number(id, setup.quorums));
        let role = (setup.may_move(id) || setup.liars().contains(&id)).then_some(id);
        let mut host =
            Self { machine, backups: Vec::new(), forgetful: false, role, digest: 0, legacy: 0 };
        host.rehash();
        host
    }

    /// The openings that would make it retire. One that was never called upon has nothing to drop.
    fn dismissals(&self, id: AcceptorId, history: &History) -> impl Iterator<Item = usize> {
        let hard_state = self.machine.acceptor().hard_state();
        history.0.iter().positions(move |record| {
            record.is_established
                && !listed(record.membership()).contains(id)
                && record.opening.unverified().rank() > hard_state.opening.unverified().rank()
                && hard_state.promised().number > 0
        })
    }

    fn rehash(&mut self) {
        self.digest = digest((self.machine.essence(), &self.backups, self.forgetful, self.role));
        self.legacy = digest((self.machine.legacy(), self.forgetful, self.role));
    }
}

impl Step {
    /// The keeper whose term hears something.
    fn keeper(self) -> Option<usize> {
        match self {
            Self::Prepare(keeper, _)
            | Self::Confirm(keeper, _)
            | Self::Round(keeper)
            | Self::Replicate(keeper, _)
            | Self::Elect(keeper, ..)
            | Self::Accept(keeper, _)
            | Self::Unanswered(keeper, ..)
            | Self::Announce(keeper, _)
            | Self::BackUp(keeper, _)
            | Self::Tear(keeper, _)
            | Self::Repair(keeper, _)
            | Self::Backfill(keeper, _)
            | Self::Write(keeper)
            | Self::Reconfigure(keeper, ..)
            | Self::NameWitnesses(keeper)
            | Self::Learn(keeper, _)
            | Self::Recover(keeper, ..)
            | Self::Hear(keeper, _)
            | Self::Trim(keeper)
            | Self::Impersonate(keeper, _) => Some(keeper),
            Self::Campaign(_)
            | Self::Restart(_)
            | Self::Restore(..)
            | Self::Wipe(_)
            | Self::Retire(..) => None,
        }
    }
}

/// The checker knows states by their hash, so this is where equivalent ones become one: honest
/// acceptors count in no order, each together with all that the keepers know of it.
impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let acceptors = self.hosts.iter().enumerate().map(|(index, host)| {
            let id = AcceptorId::from_index(index);
            (host.digest, self.terms.each_ref().map(|term| term.essence_of_line(id, &host.machine)))
        });
        let terms = self.terms.each_ref().map(|term| term.essence());
        let faults = [
            self.restores_left,
            self.wipes_left,
            self.restarts_left,
            self.repairs_left,
            self.unanswered_left,
            self.trims_left,
            self.steps_left,
            self.namings_left,
        ];
        let log = (&self.acknowledged, self.trim, &self.past, &self.fenced);
        digest((digest_unordered(acceptors), terms, log, faults)).hash(hasher);
    }
}

pub fn digest(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

pub fn digest_unordered(values: impl Iterator<Item = impl Hash>) -> u64 {
    values.map(digest).fold(0, u64::wrapping_add)
}
