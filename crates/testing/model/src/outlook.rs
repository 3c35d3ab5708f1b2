//! An [`Outlook`] is how a new leader would fare if both keepers died now. It looks one term past
//! the search, with every set of acceptors in reach, every choice of lies, and each kind of aid.
//!
//! This is also where progress is checked: the honest acceptors in reach answer everything, and
//! the liars do nothing after their lies.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use parking_lot::RwLock;
use paxos::{AcceptorId, AcceptorSet, Chain, Membership, Opening, Signed, Slot};

use crate::history::{Copies, History, Standbys};
use crate::lies::{Lie, Lies, Rumour};
use crate::machine::Machine;
use crate::members::holders;
use crate::rule::Rule;
use crate::set::Set;
use crate::size::Setup;
use crate::term::Term;
use crate::world::{World, digest, digest_unordered};

/// What some successor did. Each is a bit of an [`Outlook`].
#[derive(Clone, Copy)]
pub enum Event {
    /// It opened its term without an acknowledged slot, or started over past one.
    LostASlot,
    /// It waited, though every acceptor answered all that it was asked.
    WaitedForNobody,
    /// It waited for an acknowledged slot, with no more faults of all kinds than the budget.
    CouldNotRebuild,
    /// With as few faults, it waited on when the awaited acceptors were declared lost.
    WaitedAfterDeclaration,
    /// It waited, though it had keepers' copies, and an honest quorum was in reach.
    WaitedWithCopies,
    /// It waited, with no more faults than the budget, though it had all that standbys were known to.
    WaitedWithBackups,
    /// It waited with one acceptor out of reach and none lying, for a copy in a leader's zone.
    WaitedForAZone,
    /// It opened its term, and an honest quorum did not commit for it.
    CouldNotCommit,
    /// It waited until the operator helped.
    NeededDeclaration,
    StartedOver,
}

#[derive(Clone, Copy, Default)]
pub struct Outlook(u16);

/// Trying successors is slow, and most states share their disks.
#[derive(Default)]
pub struct Outlooks {
    by_world: RwLock<HashMap<u64, Outlook>>,
    by_reach: RwLock<HashMap<u64, Outlook>>,
}

/// All successors that can reach the same honest acceptors.
struct Trial<'a> {
    setup: &'a Setup,
    world: &'a World,
    history: &'a History,
    reach: Set,
    /// Those that opened their terms with these logs and members have been followed to their first commit.
    followed: HashSet<(Chain, Membership)>,
    outlook: Outlook,
}

#[derive(Clone, Copy)]
struct Election {
    rumour: Option<Rumour>,
    lies: Lies,
    /// This one promises only after the first round, which is the last that the liars answer.
    latecomer: Option<AcceptorId>,
}

impl Outlook {
    pub fn has(self, event: Event) -> bool {
        self.0 & 1 << event as u8 != 0
    }

    fn note(&mut self, event: Event, has_happened: bool) {
        self.0 |= u16::from(has_happened) << event as u8;
    }
}

impl Outlooks {
    /// `prepare_quorums` are those of `setup`.
    pub fn of(&self, world: &World, setup: &Setup, prepare_quorums: &[Set]) -> Outlook {
        let history = world.history();
        let log = digest((&history, &world.acknowledged, world.trim, world.forgetful().count()));
        let key = |set: Set| {
            digest((log, digest_unordered(set.ids().map(|id| world.hosts[id.index()].legacy))))
        };
        let with = |&reach: &Set| {
            let (history, followed, outlook) = (&history, HashSet::new(), Outlook::default());
            let trial = Trial { setup, world, history, reach, followed, outlook };
            remember(&self.by_reach, key(reach), || trial.run()).0
        };
        remember(&self.by_world, key(Set::of(setup.honest())), || {
            Outlook(prepare_quorums.iter().map(with).fold(0, |all, one| all | one))
        })
    }
}

impl Trial<'_> {
    fn run(mut self) -> Outlook {
        let liars = self.setup.size.liars;
        let is_fine = !self.setup.is_coarse();
        let is_heard = |rumour: &Rumour| liars > 0 && is_fine || self.known_from(*rumour).is_some();
        let rumours = Rumour::last(self.history).filter(is_heard).map(Some).chain([None]);
        let rumours = rumours.collect_vec();
        let may_be_late = is_fine && self.reach.count() + liars > self.setup.quorums.prepare();
        let latecomers = self.reach.ids().filter(|_| may_be_late && self.has_honest_quorum());
        let latecomers = latecomers.unique_by(|id| self.world.hosts[id.index()].legacy);
        let latecomers = latecomers.map(Some).chain([None]).collect_vec();
        for (rumour, lies, latecomer) in
            iproduct!(rumours, Lie::all(self.setup.size, Slot(0), self.history), latecomers)
        {
            self.try_election(Election { rumour, lies, latecomer });
        }
        self.outlook
    }

    fn try_election(&mut self, election: Election) {
        let known = election.rumour.and_then(|rumour| self.known_from(rumour));
        let election = Election { rumour: election.rumour.filter(|_| known.is_none()), ..election };
        // An opening that comes with watermarks could send it onward too, so it begins from there.
        let known = match election.rumour {
            Some(Rumour::Watermarks { term, with_opening: true, .. }) => {
                self.known_from(Rumour::Opening { term })
            }
            _ => known,
        };
        let (mut term, machines) = self.elect(election, Slot(0), known.unwrap_or_default());
        self.outlook.note(Event::StartedOver, term.leader().chain().start() > Slot(0));
        let mut with_copies = term.clone();
        let has_copies = !self.setup.lacks(Rule::Copies);
        with_copies.recover(if has_copies { Copies::All(self.history) } else { Copies::None });
        let has_opened = self.inspect(&with_copies, &machines);
        // A liar can stop a log that has not begun: it looks like one whose other disks were wiped.
        let has_relic = election.lies.iter().any(|it| matches!(it, Some(Lie::Relive(_))));
        if has_relic && self.world.acknowledged.is_empty() {
            return;
        }
        self.outlook.note(Event::WaitedWithCopies, !has_opened && self.has_honest_quorum());

        let with_backups = self.setup.may_be_alone(1).then(|| term.clone());
        let is_one_zone_lost = self.out_of_reach_or_lying() <= 1 && self.setup.size.liars == 0;
        let without_the_zone =
            (is_one_zone_lost && self.setup.has_neighbour(1)).then(|| term.clone());
        term.recover(Copies::None);
        if self.inspect(&term, &machines) {
            return;
        }
        for (term, by, event) in [
            (with_backups, Standbys::Any, Event::WaitedWithBackups),
            (without_the_zone, Standbys::Remote, Event::WaitedForAZone),
        ] {
            let Some(mut term) = term else { continue };
            let copies =
                if self.setup.size.patient { Copies::BackedUp } else { Copies::BackedUpOrDisputed };
            term.recover(copies(self.history, by));
            let has_opened = self.inspect(&term, &machines);
            self.outlook.note(event, !has_opened && self.is_within_budget());
        }
        let is_all_answered = self.reach == Set::of(self.setup.honest())
            && election.latecomer.is_none()
            && !has_relic
            && !election.lies.contains(&Some(Lie::Withhold));
        self.outlook.note(Event::WaitedForNobody, is_all_answered);
        self.try_declarations(&term, &machines);
        if self.is_within_budget() {
            let is_short = term.leader().chain().end().0 < self.world.acknowledged.len() as u64;
            self.outlook.note(Event::CouldNotRebuild, is_short);
            term.recover_without(term.awaited().unwrap_or_default());
            let has_opened = self.inspect(&term, &machines);
            self.outlook.note(Event::NeededDeclaration, has_opened);
            self.outlook.note(Event::WaitedAfterDeclaration, !has_opened);
        }
    }

    /// Every declaration that an operator would be right to make, whether it was asked for or not.
    fn try_declarations(&mut self, term: &Term, machines: &[Machine]) {
        let reach = self.reach;
        let suspects = holders(term.leader().membership()).less(reach).ids();
        for lost in suspects.powerset().skip(1).map(AcceptorSet::from_iter) {
            if self.setup.may_declare(lost, self.world.forgetful()) {
                let mut term = term.clone();
                term.recover_without(lost);
                self.inspect(&term, machines);
            }
        }
    }

    /// In a move, a successor may begin from any opening, whether or not a liar tells it.
    fn known_from(&self, rumour: Rumour) -> Option<Arc<Signed<Opening>>> {
        let Rumour::Opening { term } = rumour else { return None };
        self.setup.has_moves().then(|| self.history.0[term].opening.clone())
    }

    /// A leader that has all the answers that it will get, and the machines that gave them.
    fn elect(
        &self,
        election: Election,
        start: Slot,
        known: Arc<Signed<Opening>>,
    ) -> (Term, Vec<Machine>) {
        let Election { rumour, lies, latecomer } = election;
        let mut term = Term::new(self.setup.size.terms + 1, start, known, *self.setup);
        let mut machines = self.world.hosts.iter().map(|host| host.machine.clone()).collect_vec();
        // A promise may send it on to another membership, under which it asks everyone again.
        let mut prepare = |term: &mut Term, ids: Set| {
            while let Some(id) = ids.ids().find(|&id| term.lists(id) && term.view(id).is_none()) {
                let machine = &mut machines[id.index()];
                term.prepare(id, machine).expect("the highest ballot is not refused");
                if term.has_misjudged() {
                    break;
                }
            }
        };
        prepare(&mut term, self.reach.less(Set::of(latecomer)));
        rumour.into_iter().for_each(|rumour| term.hear_rumour(rumour, self.history));
        term.hear_lies(lies, self.history);
        term.answer_for(self.reach.ids().chain(self.setup.liars()));
        if latecomer.is_some() {
            prepare(&mut term, self.reach);
            term.answer_for(self.reach.ids());
        }
        match term.must_start_over() {
            Some(trim) => self.elect(election, trim, term.known()),
            None => (term, machines),
        }
    }

    /// Notes what `term` has done wrong, and returns whether it has opened.
    fn inspect(&mut self, term: &Term, machines: &[Machine]) -> bool {
        let (chain, has_opened) = (term.leader().chain(), term.opened_at().is_some());
        let end = if has_opened { Slot(self.world.acknowledged.len() as u64) } else { chain.end() };
        self.outlook.note(Event::LostASlot, !self.world.agrees_with(chain, end));
        if has_opened
            && self.has_honest_quorum()
            && self.followed.insert((chain.clone(), term.leader().membership().clone()))
        {
            let mut term = term.clone();
            while term.may_write() {
                term.write();
            }
            // It has no standby, so its own slots take two rounds.
            let mut machines = machines.to_vec();
            for id in self.reach.ids() {
                let machine = &mut machines[id.index()];
                while term.accept(id, machine).is_some() {}
                while term.backfill(id, machine, &self.world.acknowledged).is_some() {}
            }
            while self.reach.ids().any(|id| term.announce(id, &mut machines[id.index()]).is_some())
            {
            }
            self.outlook.note(Event::CouldNotCommit, !term.is_serving());
        }
        has_opened
    }

    fn has_honest_quorum(&self) -> bool {
        self.out_of_reach_or_lying() <= self.setup.quorums.crashes_tolerated()
    }

    fn is_within_budget(&self) -> bool {
        let forgetful = self.world.forgetful().ids().filter(|&id| self.reach.contains(id));
        let faults = self.out_of_reach_or_lying() + forgetful.count();
        self.has_honest_quorum() && faults <= self.setup.quorums.losses_tolerated()
    }

    fn out_of_reach_or_lying(&self) -> usize {
        self.world.hosts.len() - self.reach.count()
    }
}

fn remember(
    known: &RwLock<HashMap<u64, Outlook>>,
    key: u64,
    find: impl FnOnce() -> Outlook,
) -> Outlook {
    if let Some(&outlook) = known.read().get(&key) {
        return outlook;
    }
    let outlook = find();
    known.write().insert(key, outlook);
    outlook
}
