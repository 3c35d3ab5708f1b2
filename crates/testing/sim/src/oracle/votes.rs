//! [`Votes`] knows what each ballot proposed, who voted for it, and the one committed log.
//!
//! To lose a write takes a run of bad luck on top of a bug. These checks fail at the bug itself.

use std::collections::BTreeMap;
use std::ops::Range;

use paxos::messages::Accept;
use paxos::{AcceptorId, Ballot, Chain, DealingId, HardState, Opening, Quorums, Reply, Slot};
use paxos::{Incarnation, Rank, Secured, Tag, Watermarks};

use super::memberships::voters;
use crate::context::acceptor_machine;
use crate::nemesis::Moment;
use crate::scenario::Scenario;

pub struct Votes {
    quorums: Quorums,
    /// The dealing in each committed slot, and the ballot that first committed it.
    log: Vec<(DealingId, Ballot)>,
    /// Only ballots that got through phase 1.
    terms: BTreeMap<Ballot, Term>,
    /// By machine.
    voters: Vec<Voter>,
    /// The opening under which the last slot was committed.
    committed_under: Rank,
    /// The highest ballot past phase 1 when a keeper last lost part of its disk, and the end of
    /// what had been dealt by then.
    forgotten: Option<(Ballot, Slot)>,
}

struct Term {
    ballot: Ballot,
    /// From slot 0.
    proposed: Vec<DealingId>,
    /// How much of that has been compared with the committed log.
    checked: Option<usize>,
    /// By the version of the membership.
    steps: BTreeMap<u64, Step>,
    /// The version that the leader had when its last poll ended, and so has counted votes under.
    counting: u64,
    /// The most that each honest machine has said to be on its disk of [`Watermarks::secured`].
    secured: BTreeMap<AcceptorId, Secured>,
}

struct Step {
    opening: Opening,
    /// How far each honest machine has voted while it had this opening.
    matched: BTreeMap<AcceptorId, Slot>,
}

#[derive(Default)]
struct Voter {
    /// Its votes count, and it is held to none of them.
    lies: bool,
    /// A liar's votes. One may arrive late, and count for what had not been proposed when it left.
    claims: BTreeMap<Ballot, Slot>,
    /// The highest promise that has left it.
    promised: Ballot,
    /// The last vote that has left it.
    voted: (Rank, Slot),
    /// The most that it has said to be on its disk of [`Watermarks::secured`].
    secured: (Ballot, Secured),
    /// It is released from its votes under openings before this.
    retired_by: Rank,
    /// The log up to here was committed on the strength of its vote.
    owes: Slot,
    /// It started from a harmed disk, and has not been admitted since.
    excused: bool,
    /// The highest ballot past phase 1, and the commit point, when this incarnation started.
    started_after: (Ballot, Slot),
}

impl Votes {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            quorums: scenario.quorums,
            log: Vec::new(),
            terms: BTreeMap::new(),
            voters: scenario.acceptors().map(|_| Voter::default()).collect(),
            committed_under: Rank::default(),
            forgotten: None,
        }
    }

    /// It has dropped its shares. To vote again it must be admitted, as after any loss.
    pub fn retired(&mut self, id: AcceptorId, by: Rank) {
        let end = self.end();
        let voter = &mut self.voters[id.index()];
        (voter.retired_by, voter.owes) = (voter.retired_by.max(by), Slot(0));
        voter.started_after.1 = end;
    }

    pub fn corrupted(&mut self, id: AcceptorId) {
        self.voters[id.index()].lies = true;
    }

    pub fn keeper_forgot(&mut self) {
        let latest = self.terms.last_key_value();
        self.forgotten = latest.map(|(&ballot, term)| (ballot, Slot(term.proposed.len() as u64)));
    }

    pub fn keepers_caught_up(&mut self) {
        self.forgotten = None;
    }

    /// Whether a keeper has lost part of its disk, and nothing dealt since then has committed.
    pub fn may_lack_a_copy(&self) -> bool {
        self.forgotten.is_some() && self.forgotten >= self.log.last().map(|it| (it.1, self.end()))
    }

    /// The highest ballot that has sent an Accept.
    #[cfg(test)]
    pub fn latest_term(&self) -> Option<Ballot> {
        self.terms.keys().next_back().copied()
    }

    /// The end of what any keeper has committed.
    pub fn end(&self) -> Slot {
        Slot(self.log.len() as u64)
    }

    #[cfg(test)]
    pub fn has_secured_an_uncommitted_slot(&self) -> bool {
        self.voters.iter().any(|voter| voter.secured.1.end > self.end())
    }

    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        self.log.get(slot.0 as usize).map(|&(dealing, _)| dealing)
    }

    /// Returns whether `opening` is new, and not the first of its term.
    pub fn signed(&mut self, opening: &Opening) -> bool {
        let Rank(ballot, version) = opening.rank();
        let Some(term) = self.terms.get(&ballot) else {
            self.terms.insert(ballot, self.open(opening));
            return false;
        };
        if let Some(step) = term.steps.get(&version) {
            assert!(step.opening == *opening, "P4: {ballot} has two openings of one version");
            return false;
        }
        self.check_established(term.steps.values().next_back().expect("it has one").opening.rank());
        let (term, chain) = (self.terms.get_mut(&ballot).expect("it is there"), &opening.recovered);
        assert!(
            chain.start().0 <= self.log.len() as u64,
            "P1: {ballot} opens above the committed log"
        );
        let is_own = |slot| chain.dealing(Slot(slot)) == Some(term.dealing(slot as usize));
        assert!((chain.start().0..chain.end().0).all(is_own), "P4: one ballot proposes two logs");
        assert!(chain.end().0 >= term.proposed.len() as u64, "P1: a step leaves out slots");
        term.proposed.resize(chain.end().0 as usize, ballot.dealing());
        term.steps.insert(version, Step { opening: opening.clone(), matched: BTreeMap::new() });
        true
    }

    /// A leader relies on `witnesses`. `rank` is that of the last opening that it has signed.
    pub fn check_witnesses(&self, rank: Rank, witnesses: &[Incarnation]) {
        tracing::info!("keepers were asked to confirm a read");
        let opening = &self.step(rank).opening;
        assert!(opening.witnesses.keepers == witnesses, "P2: {rank:?} has other witnesses");
        self.check_established(rank);
    }

    /// A quorum under this opening must have taken it, and every slot that it lists.
    pub fn check_established(&self, rank @ Rank(ballot, version): Rank) {
        let end = self.step(rank).opening.recovered.end();
        let votes = self.votes_for(rank, end);
        let is_enough = votes >= self.quorums.accept();
        assert!(
            is_enough,
            "P1: {ballot} relies on version {version}, which has {votes} valid votes"
        );
    }

    /// A quorum must have the slot that was just committed on disk.
    pub fn check_disks(&self, has_synced: impl Fn(AcceptorId) -> bool) {
        let rank = self.committed_under;
        let disks =
            self.count(rank, |id| self.voters[id.index()].retired_by > rank || has_synced(id));
        let is_enough = disks >= self.quorums.accept();
        assert!(is_enough, "P1: ..{} was committed with {disks} shares synced", self.end());
    }

    /// A keeper sends `accept`.
    pub fn proposed(&mut self, ballot: Ballot, accept: &Accept) -> Option<Moment> {
        let Watermarks { committed, trim, .. } = *accept.watermarks.unverified();
        assert!(trim <= committed.min(self.end()), "P1: slot {trim} is no committed trim point");
        let term = self.terms.get_mut(&ballot).expect("P4: a term begins without an opening");
        let is_own = accept.opening.as_ref().is_none_or(|it| it.unverified().ballot == ballot);
        assert!(is_own, "P4: {ballot} sends another term's opening");
        accept.shares.iter().for_each(|share| term.extend(&share.tag));
        let known = term.checked.replace(term.proposed.len());
        let (is_first, known) = (known.is_none(), known.unwrap_or(0));

        let slots = term.proposed.iter().zip(&self.log).enumerate().skip(known);
        for (slot, (&proposed, &(dealing, committed_at))) in slots {
            let may_differ = ballot < committed_at;
            assert!(
                proposed == dealing || may_differ,
                "P1: {ballot} replaces committed slot {slot}"
            );
        }
        let news = term.proposed.get(known.max(self.log.len())..).unwrap_or_default();
        if news.iter().any(|&dealing| dealing != ballot.dealing()) {
            tracing::info!("a slot in flight was proposed again by a later leader");
        }
        if is_first { Some(Moment::FirstAccept) } else { news.first().map(|_| Moment::Proposal) }
    }

    /// The leader of `ballot` has committed up to `end`. Returns whether that is news.
    pub fn committed(&mut self, ballot: Ballot, end: Slot) -> bool {
        let known = self.log.len();
        let version = self.terms.get_mut(&ballot).map_or(0, |term| {
            std::mem::replace(
                &mut term.counting,
                *term.steps.keys().next_back().expect("it has one"),
            )
        });
        if end <= self.end() {
            return false;
        }
        let term = self.terms.get(&ballot).filter(|term| term.proposed.len() as u64 >= end.0);
        let term = term.unwrap_or_else(|| panic!("P1: {ballot} commits ..{end} unproposed"));
        let joins = self.log.last().is_none_or(|&(last, _)| last == term.proposed[known - 1]);
        assert!(joins, "P1: {ballot} commits a log that forks from the committed one");
        let rank = Rank(ballot, version);
        let votes = self.votes_for(rank, end);
        for (id, _) in term.steps[&version].matched.iter().filter(|it| *it.1 >= end) {
            let voter = &mut self.voters[id.index()];
            if voter.retired_by < rank {
                voter.owes = end;
            }
        }
        self.committed_under = rank;
        assert!(
            votes >= self.quorums.accept(),
            "P1: {ballot} commits ..{end} on {votes} valid votes"
        );
        let news = &term.proposed[known..end.0 as usize];
        self.log.extend(news.iter().map(|&dealing| (dealing, ballot)));

        for (later, term) in self.terms.range(ballot..).skip(1) {
            tracing::info!("a slot was committed by a leader that had been replaced");
            let mut slots = term.proposed.iter().zip(&self.log).skip(known);
            let agrees = slots.all(|(proposed, (dealing, _))| proposed == dealing);
            assert!(agrees, "P1: {ballot} commits a slot that {later} has already replaced");
        }
        true
    }

    /// A keeper has signed these, and every later one will believe them.
    pub fn check_signed(&self, watermarks: &Watermarks) {
        let committed = watermarks.committed;
        assert!(committed <= self.end(), "P1: a keeper signed ..{committed}, which is uncommitted");
    }

    /// A keeper's store holds `chain`.
    pub fn check_committed(&self, chain: &Chain) {
        let end = chain.end();
        assert!(self.holds(chain, end), "P4: a keeper applied ..{end}, which was not committed");
    }

    pub fn started(
        &mut self,
        id: AcceptorId,
        hard_state: &HardState,
        watermarks: &Watermarks,
        harmed: bool,
    ) {
        let highest = self.terms.last_key_value().map(|(&ballot, _)| ballot).unwrap_or_default();
        let started_after = (highest, self.end());
        let voter = &mut self.voters[id.index()];
        (voter.started_after, voter.excused) = (started_after, harmed);
        if harmed || voter.lies {
            (voter.promised, voter.voted, voter.secured) = Default::default();
        }
        let stands = watermarks.secured_under() >= voter.secured
            || hard_state.opening.unverified().ballot > voter.secured.0
            || voter.retired_by.0 >= voter.secured.0;
        assert!(stands, "P1: acceptor {id} has taken back the word that a slot is secured");
        let (rank @ Rank(ballot, _), end) = voter.voted;
        assert!(hard_state.promised() >= voter.promised, "P1: a crash undid a promise");
        let stands =
            end <= hard_state.span().start || accepted(hard_state, last_of(end)) == Some(ballot);
        let is_released =
            hard_state.opening.unverified().ballot > ballot || voter.retired_by > rank;
        assert!(stands || is_released, "P1: a crash undid a vote");
        self.check_hard_state(id, hard_state);
    }

    pub fn admitted(&mut self, id: AcceptorId, hard_state: &HardState, damaged: &[Range<Slot>]) {
        if !damaged.is_empty() {
            tracing::info!("an acceptor was admitted with damage still to repair");
        }
        let voter = &mut self.voters[id.index()];
        let (ballot, end) = voter.started_after;
        voter.excused = false;
        if voter.lies {
            return;
        }
        assert!(
            hard_state.promised() >= ballot,
            "P6: a leader that {ballot} had replaced admitted {id}"
        );
        assert!(
            self.holds(&hard_state.chain(), end),
            "P6: acceptor {id} was admitted without ..{end}"
        );
        self.check_hard_state(id, hard_state);
    }

    /// An acceptor's rules have arrived at `hard_state`, and will send `reply` once that is on disk.
    pub fn decided(&self, id: AcceptorId, hard_state: &HardState, reply: &Reply) {
        if let Reply::Accepted { session, matched, .. } = *reply
            && matched > hard_state.span().start
        {
            let slot = last_of(matched);
            let is_vote = accepted(hard_state, slot) == Some(session.ballot);
            assert!(is_vote, "P1: acceptor {id} acknowledges slot {slot} without accepting it");
        }
        self.check_hard_state(id, hard_state);
    }

    /// An honest acceptor goes by these, and may show them to any later leader.
    pub fn check_holders(&self, id: AcceptorId, hard_state: &HardState, taken: &Watermarks) {
        let (end, opening) = (taken.secured.firm_end, hard_state.opening.unverified());
        if !taken.counts_receiver || taken.ballot != opening.ballot || end <= self.end() {
            return;
        }
        tracing::info!("an acceptor was the fifth holder");
        assert!(end <= hard_state.end, "P5: {id} calls ..{end} secured, and lacks its own share");
        let steps = &self.terms[&taken.ballot].steps;
        let holders = |(&version, step): (&u64, &Step)| {
            self.count(Rank(taken.ballot, version), |it| {
                let claimed = self.voters[it.index()].claims.get(&taken.ballot);
                it == id || step.matched.get(&it).max(claimed) >= Some(&end)
            })
        };
        let is_enough = steps.iter().map(holders).max() >= Some(self.quorums.accept());
        assert!(is_enough, "P5: {id} calls ..{end} secured, and too few others have shares");
    }

    /// `reply` reaches a keeper. A liar may have made it up while it was serving another shard.
    pub fn delivered(&mut self, id: AcceptorId, reply: &Reply) {
        if self.voters[id.index()].lies {
            self.replied(id, reply);
        }
    }

    /// `reply` leaves an acceptor.
    pub fn replied(&mut self, id: AcceptorId, reply: &Reply) {
        let voter = &mut self.voters[id.index()];
        match reply {
            &Reply::Accepted { session, matched, .. } if voter.lies => {
                let vote = voter.claims.entry(session.ballot).or_default();
                *vote = matched.max(*vote);
            }
            Reply::Promise(promise) => voter.promised = voter.promised.max(promise.session.ballot),
            &Reply::Accepted { session, version, matched, ref gap, secured, .. } => {
                if secured.end > Slot(0) {
                    voter.secured = voter.secured.max((session.ballot, secured));
                }
                voter.voted = voter.voted.max((Rank(session.ballot, version), matched));
                // An earlier incarnation may have promised that later leader not to cast this vote.
                if session.ballot >= voter.started_after.0 {
                    let term = self.terms.get_mut(&session.ballot).expect("it was proposed");
                    let stored = term.secured.entry(id).or_default();
                    *stored = secured.max(*stored);
                    let step = term.steps.get_mut(&version).expect("P4: a vote is for no opening");
                    let vote = step.matched.entry(id).or_default();
                    *vote =
                        if gap.is_empty() { matched } else { gap.start.min(matched) }.max(*vote);
                }
            }
            _ => {}
        }
    }

    fn step(&self, Rank(ballot, version): Rank) -> &Step {
        &self.terms[&ballot].steps[&version]
    }

    /// The valid votes for the slots below `end`. Unless all have stored that those are firmly
    /// secured, one does not count.
    fn votes_for(&self, rank: Rank, end: Slot) -> usize {
        let count = |part: fn(&Secured) -> &Slot| {
            self.count(rank, |id| {
                let claimed = self.voters[id.index()].claims.get(&rank.0);
                let secured = self.terms[&rank.0].secured.get(&id).map(part);
                self.step(rank).matched.get(&id).min(secured).max(claimed) >= Some(&end)
            })
        };
        let firm = count(|it| &it.firm_end);
        if firm >= self.quorums.accept() {
            return firm;
        }
        tracing::info!("a slot that was only locally secured was committed");
        count(|it| &it.end).saturating_sub(1).max(firm)
    }

    /// The fewest machines that count in any set of voters under this opening.
    fn count(&self, rank: Rank, counts: impl Fn(AcceptorId) -> bool) -> usize {
        let sets = voters(&self.step(rank).opening.membership).into_iter();
        let sizes =
            sets.map(|set| set.into_iter().filter(|&id| counts(acceptor_machine(id))).count());
        sizes.min().expect("there are voters")
    }

    /// What it says that it recovered must continue the committed log with earlier terms' slots.
    fn open(&self, opening: &Opening) -> Term {
        let (Rank(ballot, version), chain) = (opening.rank(), &opening.recovered);
        assert!(chain.start() <= self.end(), "P1: {ballot} opens above the committed log");
        let mut proposed =
            Vec::from_iter(self.log[..chain.start().0 as usize].iter().map(|it| it.0));
        for slot in proposed.len()..chain.end().0 as usize {
            let dealing = chain.dealing(Slot(slot as u64)).expect("it is within the chain");
            let mut earlier = self.terms.range(..ballot).rev();
            let is_known = earlier.any(|(_, it)| it.has(slot, dealing, proposed.last().copied()));
            assert!(is_known, "P4: {ballot} recovered a slot {slot} that nobody proposed there");
            proposed.push(dealing);
        }
        let step = Step { opening: opening.clone(), matched: BTreeMap::new() };
        let (steps, secured) = ([(version, step)].into(), BTreeMap::new());
        Term { ballot, proposed, checked: None, steps, counting: version, secured }
    }

    fn check_hard_state(&self, id: AcceptorId, hard_state: &HardState) {
        let (chain, &Voter { owes, excused, lies, .. }) =
            (&hard_state.chain(), &self.voters[id.index()]);
        let keeps_its_word = excused || lies || self.holds(chain, owes);
        assert!(keeps_its_word, "P1: acceptor {id} dropped its vote for the committed ..{owes}");
        let slot = last_of(chain.end());
        if let Some(ballot) = accepted(hard_state, slot) {
            let proposed = self.terms.get(&ballot).and_then(|it| it.proposed.get(slot.0 as usize));
            let was_proposed = proposed.copied() == chain.dealing(slot);
            assert!(was_proposed, "P4: acceptor {id} accepted what {ballot} did not propose");
        }
    }

    /// Whether `chain` is the committed log up to `end`. A dealing names all before it.
    fn holds(&self, chain: &Chain, end: Slot) -> bool {
        let last = last_of(end);
        end <= chain.start() || chain.dealing(last).is_some_and(|it| Some(it) == self.dealing(last))
    }
}

impl Term {
    /// What it has proposed in `slot`, or would.
    fn dealing(&self, slot: usize) -> DealingId {
        self.proposed.get(slot).copied().unwrap_or(self.ballot.dealing())
    }

    /// Whether its log has `dealing` in `slot`, and `previous` before that.
    fn has(&self, slot: usize, dealing: DealingId, previous: Option<DealingId>) -> bool {
        self.dealing(slot) == dealing && (slot == 0 || Some(self.dealing(slot - 1)) == previous)
    }

    fn extend(&mut self, tag: &Tag) {
        let slot = tag.slot.0 as usize;
        assert!(
            self.has(slot, tag.dealing, Some(tag.previous)),
            "P4: one ballot proposes two logs"
        );
        self.proposed.resize(self.proposed.len().max(slot + 1), tag.dealing);
    }
}

/// The ballot at which the acceptor votes for `slot`, if it does.
fn accepted(hard_state: &HardState, slot: Slot) -> Option<Ballot> {
    hard_state.span().contains(&slot).then(|| hard_state.opening.unverified().ballot)
}

fn last_of(end: Slot) -> Slot {
    Slot(end.0.saturating_sub(1))
}
