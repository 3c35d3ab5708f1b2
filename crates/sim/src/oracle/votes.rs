//! [`Votes`] knows what each ballot proposed, who voted for it, and the one committed log.
//!
//! To lose a write takes a run of bad luck on top of a bug. These checks fail at the bug itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use paxos::messages::Accept;
use paxos::{AcceptorId, Ballot, Chain, DealingId, HardState, Quorums, Reply, Slot};

use super::Dealings;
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
    /// By seat: the machine that it was last given to.
    holders: Vec<AcceptorId>,
}

struct Term {
    /// From slot 0.
    proposed: Vec<DealingId>,
    /// How far each acceptor has voted.
    matched: Vec<Slot>,
}

#[derive(Default)]
struct Voter {
    seat: usize,
    /// The highest promise that has left it.
    promised: Ballot,
    /// The last vote that has left it.
    voted: (Ballot, Slot),
    /// The log up to here was committed on the strength of its vote.
    owes: Slot,
    /// It started from a harmed disk, and has not been admitted since.
    excused: bool,
    /// The highest ballot past phase 1, and the commit point, when this incarnation started.
    started_after: (Ballot, Slot),
}

impl Votes {
    pub fn new(scenario: &Scenario) -> Self {
        let seats =
            (0..scenario.machines().1).map(|it| scenario.number_of(AcceptorId::from_index(it)));
        let voters = seats.map(|seat| Voter { seat: seat.index(), ..Voter::default() }).collect();
        let (quorums, holders) = (scenario.quorums, scenario.quorums.acceptor_ids().collect());
        Self { quorums, log: Vec::new(), terms: BTreeMap::new(), voters, holders }
    }

    /// From now on `id` owes all that any holder of its seat has voted for.
    pub fn reseated(&mut self, id: AcceptorId) {
        self.holders[self.voters[id.index()].seat] = id;
    }

    /// The end of what any keeper has committed.
    pub fn end(&self) -> Slot {
        Slot(self.log.len() as u64)
    }

    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        self.log.get(slot.0 as usize).map(|&(dealing, _)| dealing)
    }

    /// A keeper sends `accept`.
    pub fn proposed(&mut self, ballot: Ballot, accept: &Accept, all: &Dealings) -> Option<Moment> {
        let Accept { first, previous, ref shares, committed, trim, .. } = *accept;
        assert!(trim <= committed.min(self.end()), "P1: slot {trim} is no committed trim point");
        let is_first = !self.terms.contains_key(&ballot);
        let matched = || vec![Slot(0); self.voters.len()];
        let term = self
            .terms
            .entry(ballot)
            .or_insert_with(|| Term { proposed: Vec::new(), matched: matched() });
        let known = term.proposed.len();
        match shares.last() {
            Some(share) => term.extend(share.tag.slot + 1, share.tag.dealing, all),
            None if first > trim => term.extend(first, previous, all),
            None => {}
        }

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
        if end <= self.end() {
            return false;
        }
        let term = self.terms.get(&ballot).filter(|term| term.proposed.len() as u64 >= end.0);
        let term = term.unwrap_or_else(|| panic!("P1: {ballot} commits ..{end} unproposed"));
        let joins = self.log.last().is_none_or(|&(last, _)| last == term.proposed[known - 1]);
        assert!(joins, "P1: {ballot} commits a log that forks from the committed one");
        let mut seats = BTreeSet::new();
        for (voter, _) in self.voters.iter_mut().zip(&term.matched).filter(|it| *it.1 >= end) {
            voter.owes = end;
            seats.insert(voter.seat);
        }
        let votes = seats.len();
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

    /// A keeper's store holds `chain`.
    pub fn check_committed(&self, chain: &Chain) {
        let end = chain.end();
        assert!(self.holds(chain, end), "P4: a keeper applied ..{end}, which was not committed");
    }

    pub fn started(&mut self, id: AcceptorId, hard_state: &HardState, harmed: bool) {
        let highest = self.terms.last_key_value().map(|(&ballot, _)| ballot).unwrap_or_default();
        let started_after = (highest, self.end());
        let voter = &mut self.voters[id.index()];
        (voter.started_after, voter.excused) = (started_after, harmed);
        if harmed {
            (voter.promised, voter.voted) = Default::default();
        }
        let (ballot, end) = voter.voted;
        assert!(hard_state.promised() >= voter.promised, "P1: a crash undid a promise");
        let stands =
            end <= hard_state.chain().start() || hard_state.accepted(last_of(end)) == Some(ballot);
        assert!(stands || hard_state.promised() > ballot, "P1: a crash undid a vote");
        self.check_hard_state(id, hard_state);
    }

    pub fn admitted(&mut self, id: AcceptorId, hard_state: &HardState, damaged: &[Range<Slot>]) {
        if !damaged.is_empty() {
            tracing::info!("an acceptor was admitted with damage still to repair");
        }
        let voter = &mut self.voters[id.index()];
        let (ballot, end) = voter.started_after;
        voter.excused = false;
        assert!(
            hard_state.promised() >= ballot,
            "P6: a leader that {ballot} had replaced admitted {id}"
        );
        assert!(
            self.holds(hard_state.chain(), end),
            "P6: acceptor {id} was admitted without ..{end}"
        );
        self.check_hard_state(id, hard_state);
    }

    /// An acceptor's rules have arrived at `hard_state`, and will send `reply` once that is on disk.
    pub fn decided(&self, id: AcceptorId, hard_state: &HardState, reply: &Reply) {
        if let Reply::Accepted { session, matched } = *reply
            && matched > hard_state.chain().start()
        {
            let slot = last_of(matched);
            let is_vote = hard_state.accepted(slot) == Some(session.ballot);
            assert!(is_vote, "P1: acceptor {id} acknowledges slot {slot} without accepting it");
        }
        self.check_hard_state(id, hard_state);
    }

    /// `reply` leaves an acceptor.
    pub fn replied(&mut self, id: AcceptorId, reply: &Reply) {
        let voter = &mut self.voters[id.index()];
        match reply {
            Reply::Promise(promise) => voter.promised = voter.promised.max(promise.session.ballot),
            &Reply::Accepted { session, matched } => {
                voter.voted = voter.voted.max((session.ballot, matched));
                // An earlier incarnation may have promised that later leader not to cast this vote.
                if session.ballot >= voter.started_after.0 {
                    let term = self.terms.get_mut(&session.ballot).expect("it was proposed");
                    term.matched[id.index()] = term.matched[id.index()].max(matched);
                }
            }
            _ => {}
        }
    }

    fn check_hard_state(&self, id: AcceptorId, hard_state: &HardState) {
        let (chain, &Voter { seat, mut owes, excused, .. }) =
            (hard_state.chain(), &self.voters[id.index()]);
        if self.holders[seat] == id {
            owes = self
                .voters
                .iter()
                .filter(|it| it.seat == seat)
                .fold(owes, |all, it| all.max(it.owes));
        }
        let keeps_its_word = excused || self.holds(chain, owes);
        assert!(keeps_its_word, "P1: acceptor {id} dropped its vote for the committed ..{owes}");
        let slot = last_of(chain.end());
        if let Some(ballot) = hard_state.accepted(slot) {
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
    /// The leader's log has `dealing` just before `end`, and so all that that follows.
    fn extend(&mut self, end: Slot, mut dealing: DealingId, all: &Dealings) {
        let mut news = Vec::new();
        for slot in (self.proposed.len() as u64..end.0).rev() {
            news.push(dealing);
            dealing = all.previous(Slot(slot), dealing);
        }
        let joint = self.proposed[..end.0 as usize - news.len()].last();
        assert!(joint.is_none_or(|&it| it == dealing), "P4: one ballot proposes two logs");
        self.proposed.extend(news.into_iter().rev());
    }
}

fn last_of(end: Slot) -> Slot {
    Slot(end.0.saturating_sub(1))
}
