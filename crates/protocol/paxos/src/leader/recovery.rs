//! Phase 1: finding every slot that an earlier leader may have committed.
//!
//! Promises carry tags only. Shares are then fetched as a bounded stream, and the keeper rebuilds
//! them in slot order. Nothing is proposed until the end of the log has been found.
//!
//! This departs from the paper in two ways, so that acceptors may lie:
//!
//! - The dealing to recover comes from the latest signed [`Opening`]. Each committed slot has an
//!   honest voter in every prepare quorum, whose opening is at least as late as its vote. And each
//!   later opening includes that slot, because its leader recovered in this same way.
//! - An acceptor that says that it lacks a slot is doubted. See [`Votes`].
//!
//! So a slot with one or two shares could be neither rebuilt nor ruled out. That is why a vote also
//! needs the word that the slot is [secured](Watermarks::secured), and a slot without it is free.
//! One that is not firmly [`Secured`] needed a vote more, and so is sooner ruled out.

use std::collections::BTreeSet;
use std::time::Duration;

use super::inflow::Inflow;
use super::link::Link;
use super::{Leader, Phase};
use crate::messages::Fetched;
use crate::{AcceptorId, AcceptorSet, Ballot, DealingId, Opening, Quorums, Request, Round};
use crate::{Membership, Secured, Session, Share, Slot, Watermarks};

/// What the keeper should do next. Whatever it is, a keeper's own copy of the next slot will do
/// instead, if it has the dealing that [`Leader::candidate`] names and continues the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// The shares of the next slots. Report back with [`Leader::extend`] for each one rebuilt,
    /// and with [`Leader::rebuild_failed`] for the first that is not.
    Rebuild(Vec<Vec<Share>>),
    /// Shares have been asked for. A liar may never send its own.
    Fetching,
    Wait(Shortfall),
    /// The log is recovered, but the last leader's witnesses may still confirm reads. This ends by itself.
    Fencing,
    /// A keeper has trimmed slots that this one lacks. It has missed deletes, so it must begin
    /// again, empty, at this slot.
    StartOver(Slot),
    /// The chain holds all that may have been committed, and replication has begun.
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    Promises,
    /// This slot may have been committed, and the acceptors in reach cannot rebuild it.
    Shares(Slot),
}

/// What recovery has learned. All but `forgers` and `failed` is a keeper's word, and stays true whatever
/// becomes of the acceptor that relayed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Notes {
    /// The latest in any promise, of the life that was chosen.
    opening: Opening,
    trim: Slot,
    /// How far earlier leaders have said that the log is committed.
    committed: Slot,
    /// How far other keepers know it to be.
    committed_elsewhere: Slot,
    /// The highest [`Watermarks::secured`] of that opening's term. Another term's is about other slots.
    secured: Option<Secured>,
    declared_lost: AcceptorSet,
    /// See [`Leader::fetch_values_later`].
    fetches_values_later: bool,
    /// Those that have forged a signature during this recovery.
    pub forgers: AcceptorSet,
    /// Groups of acceptors whose shares of the next slot did not combine.
    pub failed: Vec<AcceptorSet>,
}

enum Verdict {
    Rebuild(Vec<Share>),
    Free,
    /// It cannot be rebuilt from the shares at hand.
    Short {
        is_fetching: bool,
    },
}

/// Who may have voted for a slot that cannot be rebuilt.
struct Votes {
    /// Those whose shares may be right.
    sound: usize,
    /// Those that made no promise, or have yet to send the share that they claim.
    unanswered: AcceptorSet,
    /// All others. Each says that it lacks the share, or sent a wrong one.
    denials: usize,
    /// How many of those certainly lost something.
    losses: usize,
}

impl Leader {
    /// Takes the next step of recovery, offering at most `slots_max` slots to rebuild.
    pub fn recover(&mut self, slots_max: usize, now: Duration) -> Recovery {
        let Phase::Recovering(notes) = &self.phase else { return Recovery::Done };
        // Those slots need no new vote, so a whole log can be rebuilt in bounded memory.
        self.committed = self.committed.max(notes.committed.min(self.chain.end()));
        self.fetch(now);
        if self.evidence().is_some() {
            self.fencing.elect(now);
        }
        let Some(notes) = self.evidence() else {
            return Recovery::Wait(Shortfall::Promises);
        };
        let first = self.chain.end();
        if notes.trim > self.chain.start() && !self.lives.is_sure() {
            return Recovery::Wait(Shortfall::Shares(first));
        }
        if notes.trim > first {
            return Recovery::StartOver(notes.trim);
        }

        let mut slots = Vec::new();
        while slots.len() < slots_max {
            let slot = first + slots.len() as u64;
            match self.judge(slot, notes) {
                Verdict::Rebuild(shares) => slots.push(shares),
                _ if !slots.is_empty() => break,
                Verdict::Short { is_fetching } if self.is_needed(notes, notes.declared_lost) => {
                    let wait = Recovery::Wait(Shortfall::Shares(slot));
                    return if is_fetching { Recovery::Fetching } else { wait };
                }
                Verdict::Free if slot < self.known_committed() => {
                    return Recovery::Wait(Shortfall::Shares(slot));
                }
                _ if !self.fencing.may_open(&notes.opening.witnesses, now) => {
                    return Recovery::Fencing;
                }
                Verdict::Free | Verdict::Short { .. } => {
                    self.finish_recovery(notes.trim, self.most_secured(notes).firm_end, now);
                    return Recovery::Done;
                }
            }
        }
        Recovery::Rebuild(slots)
    }

    /// The dealing that `slot` has if it was committed. None until a quorum has promised.
    pub fn candidate(&self, slot: Slot) -> Option<DealingId> {
        let notes = self.evidence()?;
        notes
            .opening
            .dealing(slot)
            .filter(|_| slot >= notes.trim && !self.is_unsecured(slot, notes))
    }

    /// Whether `slot` cannot have committed, for lack of a statement that it was secured. A quorum
    /// would have stored one, and so an honest witness would have shown it.
    fn is_unsecured(&self, slot: Slot, notes: &Notes) -> bool {
        slot >= self.most_secured(notes).end
    }

    /// The most that a quorum can have stored. Beyond the budget, its only witnesses may be wiped.
    fn most_secured(&self, notes: &Notes) -> Secured {
        if self.wiped(self.links()) > self.quorums.losses_tolerated() {
            return Secured::firmly(Slot::LIMIT);
        }
        let shown = notes.secured.unwrap_or(Secured::firmly(notes.opening.recovered.end()));
        let [end, firm_end] = [shown.end, shown.firm_end].map(|it| it.max(self.known_committed()));
        Secured { end, firm_end }
    }

    /// No threshold of these `shares`, offered for the next slot, passed the seal.
    pub fn rebuild_failed(&mut self, shares: &[Share]) {
        if let Phase::Recovering(notes) = &mut self.phase
            && shares.first().is_some_and(|share| share.tag.slot == self.chain.end())
        {
            notes.failed.push(shares.iter().map(|share| share.number).collect());
        }
    }

    /// Another keeper holds the log up to `committed`, so recovery must not end before there.
    ///
    /// That commits nothing here: it may be a *later* leader's work, with other dealings in the
    /// slots that this one has rebuilt.
    pub fn hear_of_commit(&mut self, committed: Slot) {
        if let Phase::Recovering(notes) = &mut self.phase {
            notes.committed_elsewhere = notes.committed_elsewhere.max(committed);
        }
    }

    /// An operator vouches that the budget of losses is spent on these, so that the other
    /// acceptors' denials can be believed. It has no effect on one that has answered for the slot.
    pub fn declare_lost(&mut self, lost: AcceptorSet) {
        if let Phase::Recovering(notes) = &mut self.phase
            && lost.len() <= self.quorums.losses_tolerated()
        {
            notes.declared_lost = lost;
        }
    }

    /// Slots that are [known to be committed](Self::committed_before) come without their fragments from
    /// now on. Any other may be proposed again, and so still needs them.
    pub fn fetch_values_later(&mut self) {
        if let Phase::Recovering(notes) = &mut self.phase {
            notes.fetches_values_later = true;
        }
    }

    /// The latest term that any promise shows to have got past phase 1. None after recovery.
    pub fn latest_opening(&self) -> Option<Ballot> {
        (!self.is_replicating()).then(|| self.lives.latest().0)
    }

    /// The acceptors that recovery waits for, if declaring them lost would end it.
    pub fn awaited(&self) -> Option<AcceptorSet> {
        let notes = self.evidence()?;
        let Verdict::Short { .. } = self.judge(self.chain.end(), notes) else { return None };
        // Every honest acceptor in reach answers the latest round.
        let votes = self.votes(notes, &self.witnesses().next()?);
        let lost = votes.unanswered.iter().take(self.quorums.losses_tolerated()).collect();
        (self.is_needed(notes, notes.declared_lost) && !self.is_needed(notes, lost)).then_some(lost)
    }

    /// How far any keeper has said that the log is committed.
    pub fn known_committed(&self) -> Slot {
        let Phase::Recovering(notes) = &self.phase else { return self.committed };
        self.committed.max(notes.committed).max(notes.committed_elsewhere)
    }

    /// How far earlier leaders have said that the log is committed. Unlike another keeper's word,
    /// this holds for the very slots that are being recovered.
    pub fn committed_before(&self) -> Slot {
        let Phase::Recovering(notes) = &self.phase else { return self.committed };
        self.committed.max(notes.committed)
    }

    /// The keeper knows that the recovered slots below `end` were committed in an earlier term.
    pub fn learn_commit(&mut self, end: Slot) {
        self.committed = self.committed.max(end.min(self.chain.end()));
    }

    /// The notes, once there are witnesses under the membership of the latest opening.
    fn evidence(&self) -> Option<&Notes> {
        let Phase::Recovering(notes) = &self.phase else { return None };
        if !self.knows_life() {
            return None;
        }
        self.witnesses().next().filter(|_| self.superseded_by.is_none()).map(|_| notes)
    }

    /// Each quorum of acceptors whose promises were in force at once, the latest first. Any one of
    /// them can rule a slot out. Were only one asked, liars could see to it that it lacks an
    /// honest acceptor, by answering one round and not another.
    ///
    /// A promise alone is not enough. Its acceptor could roll back before the quorum is complete,
    /// and help the old leader.
    pub(super) fn witnesses(&self) -> impl Iterator<Item = Vec<&Link>> {
        let rounds: BTreeSet<Round> = self.links().map(|link| link.first_round).collect();
        let present = rounds.into_iter().rev().map(|round| self.present_at(round).collect());
        present.filter(|witnesses: &Vec<&Link>| {
            self.votes_of(witnesses.iter().copied()) >= self.quorums.prepare()
        })
    }

    fn judge(&self, slot: Slot, notes: &Notes) -> Verdict {
        if let (Some(ours), Some(theirs)) =
            (self.chain.previous(slot), notes.opening.previous(slot))
            && ours != theirs
        {
            // It was executed on top of a slot that lost, so it cannot have been committed.
            return Verdict::Free;
        } else if self.is_unsecured(slot, notes) {
            return Verdict::Free;
        }

        // A share that passes the seal is good whoever sent it, witness or not.
        let holders = || {
            self.links()
                .filter(|link| !self.is_incoming(link))
                .filter(|link| notes.is_held_by(link, slot))
        };
        let shares: Vec<Share> =
            holders().filter_map(|link| link.inflow.share(slot)).cloned().collect();
        let senders = shares.iter().map(|share| share.number).collect();
        let has_failed =
            slot == self.chain.end() && notes.failed.iter().any(|group| group.includes(senders));
        if shares.len() >= self.quorums.threshold() && !has_failed {
            return Verdict::Rebuild(shares);
        }
        Verdict::Short { is_fetching: holders().any(|link| !link.inflow.has_answered_for(slot)) }
    }

    /// Whether the next slot, which cannot be rebuilt, may have been committed.
    fn is_needed(&self, notes: &Notes, declared_lost: AcceptorSet) -> bool {
        // A forger has shown that it takes a place in the budget, as the operator's word would.
        // If there is no room for both, the proof outweighs the word.
        let mut both = declared_lost;
        both.merge(notes.forgers);
        let fits = |lost: &AcceptorSet| lost.len() <= self.quorums.losses_tolerated();
        let lost = [both, notes.forgers].into_iter().find(fits).unwrap_or_default();
        let mut counts = self.witnesses().map(|witnesses| self.votes(notes, &witnesses));
        let is_firm = self.chain.end() < self.most_secured(notes).firm_end;
        let needed =
            if is_firm { self.quorums.accept() } else { self.quorums.accept_locally_secured() };
        self.chain.end() < self.known_committed()
            || counts.all(|votes| votes.most(self.quorums, lost) >= needed)
    }

    /// What `witnesses` say of the next slot. An incoming acceptor is left out: every quorum, under
    /// this membership or the one before, includes a quorum of the others.
    fn votes(&self, notes: &Notes, witnesses: &[&Link]) -> Votes {
        let slot = self.chain.end();
        let (mut answered, others): (Vec<&Link>, Vec<&Link>) = witnesses
            .iter()
            .filter(|link| !self.is_incoming(link))
            .partition(|link| notes.is_held_by(link, slot));
        answered.retain(|link| link.inflow.has_answered_for(slot));
        let heard: AcceptorSet = answered.iter().chain(&others).map(|link| link.id).collect();
        let shares = answered.iter().filter_map(|link| link.inflow.share(slot));
        let sound = shares.count().min(self.quorums.threshold() - 1);
        let damaged = answered.len() - sound;
        let half_refilled =
            others.iter().filter(|link| slot < link.refill_end && !link.came_empty()).count();
        Votes {
            sound,
            unanswered: self.quorums.acceptor_ids().filter(|&id| !heard.contains(id)).collect(),
            denials: damaged + others.len(),
            losses: half_refilled + damaged + self.wiped(others),
        }
    }

    /// Asks everyone, so that the fastest threshold sets the pace and a bad share has a spare.
    fn fetch(&mut self, now: Duration) {
        let is_bare = matches!(&self.phase, Phase::Recovering(it) if it.fetches_values_later);
        // Nothing is known to be committed yet, so the shares would come whole. The answers that
        // settle the life would queue behind them, and could outlast their sessions.
        if is_bare && !self.knows_life() {
            return;
        }
        let bare_end = if is_bare { self.committed_before() } else { Slot(0) };
        let holders = &mut self.peers[..self.quorums.acceptors()];
        for link in holders.iter_mut().filter_map(|peer| peer.link.as_mut()) {
            let wanted = self.chain.end().max(link.held.start())..link.held.end();
            if let Some(slots) = link.inflow.next_fetch(wanted, now) {
                let with_fragments = slots.start >= bare_end;
                let end = if with_fragments { slots.end } else { slots.end.min(bare_end) };
                let bytes_max = link.inflow.page.bytes();
                let fetch =
                    Request::Fetch(link.session, slots.start..end, bytes_max, with_fragments);
                self.outbox.push((link.id, fetch));
            }
        }
    }

    pub(super) fn handle_fetched(
        &mut self,
        from: AcceptorId,
        session: Session,
        fetched: Fetched,
        now: Duration,
    ) {
        let timing = self.timing;
        let Some(Link { inflow, held, .. }) = self.heard(from, session, now) else { return };
        inflow.time(&fetched, timing, now);
        // The number comes from the certificate, not from what the acceptor claims.
        inflow.receive(fetched, |Share { tag, number, .. }| {
            *number == from && held.dealing(tag.slot) == Some(tag.dealing)
        });
    }

    fn finish_recovery(&mut self, trim: Slot, firm_end: Slot, now: Duration) {
        self.life = self.lives.carried_on(&self.chain).unwrap_or(self.ballot().life());
        // Trimmed slots are never dealt again, even if our old disk still has them: a provider
        // may since have been given another share number.
        self.chain.trim(trim);
        self.recovered_end = self.chain.end();
        // A slot that may have committed as firm must stay so. Any other must not become so yet: its
        // copies may all be in this leader's zone too.
        self.back_up(Secured {
            end: self.recovered_end,
            firm_end: firm_end.min(self.recovered_end),
        });
        self.open();
        for id in self.quorums.positions() {
            if let Some(link) = &mut self.peers[id.index()].link {
                link.inflow = Inflow::default();
            }
            self.start_replicating_to(id, now);
        }
        self.admit(now);
    }
}

impl Notes {
    /// `trim` is where the keeper's own log begins.
    pub fn new(trim: Slot) -> Self {
        let mut notes = Self::default();
        notes.learn_trim(trim);
        notes
    }

    pub fn opening(&self) -> &Opening {
        &self.opening
    }

    /// Takes all that keepers have signed in the life that `other` is about.
    pub fn adopt(&mut self, other: &Self) {
        if self.is_behind(&other.opening) {
            self.opening = other.opening.clone();
        }
        (self.secured, self.committed) = (other.secured, self.committed.max(other.committed));
        self.learn_trim(other.trim);
    }

    /// An honest witness of a committed slot would put this past it.
    pub fn end_told(&self) -> Slot {
        self.opening.recovered.end().max(self.committed).max(self.secured.unwrap_or_default().end)
    }

    /// Whether the latest opening, if there is one, has this membership.
    pub fn fits(&self, membership: &Membership) -> bool {
        self.opening.life().is_none() || self.opening.membership == *membership
    }

    /// Whether `opening` is later than any seen so far.
    pub fn is_behind(&self, opening: &Opening) -> bool {
        opening.rank() > self.opening.rank()
    }

    /// Both are verified, and come from earlier leaders. What those committed is what we recover.
    pub fn learn(&mut self, opening: &Opening, watermarks: &Watermarks) {
        if self.is_behind(opening) {
            self.secured.take_if(|_| opening.ballot > self.opening.ballot);
            self.opening = opening.clone();
        }
        // An honest acceptor shows them together with the opening of their term.
        if watermarks.ballot == self.opening.ballot {
            self.secured.get_or_insert_default().merge(watermarks.secured);
        }
        self.committed = self.committed.max(watermarks.committed);
        self.learn_trim(watermarks.trim.max(opening.recovered.start()));
    }

    /// Less the names in `failed`. The other sets name only liars, or nobody between steps.
    #[cfg(feature = "model")]
    pub fn essence(&self) -> impl std::hash::Hash {
        let Self {
            opening,
            trim,
            committed,
            committed_elsewhere,
            declared_lost,
            forgers,
            failed,
            secured,
            fetches_values_later: _,
        } = self;
        // No watermarks say less than this, and an opening alone says the same.
        let secured =
            secured.filter(|&it| it != Secured::default() || opening.recovered.end() > Slot(0));
        let failed: Vec<usize> = failed.iter().map(AcceptorSet::len).collect();
        (opening, trim, committed, committed_elsewhere, declared_lost, forgers, failed, secured)
    }

    /// Shares match by dealing, whatever the ballots at which they were last accepted.
    fn is_held_by(&self, link: &Link, slot: Slot) -> bool {
        let dealing = self.opening.dealing(slot);
        dealing.is_some() && link.held.dealing(slot) == dealing
    }

    /// The slot at a trim point is always committed.
    fn learn_trim(&mut self, trim: Slot) {
        if trim > self.trim {
            (self.trim, self.committed) = (trim, self.committed.max(trim + 1));
        }
    }
}

impl Votes {
    /// The most votes that the slot can have had. As many denials as the budget allows are taken
    /// for lies or lost disks. More certain losses than that prove that the budget was exceeded,
    /// and then we would rather wait.
    fn most(&self, quorums: Quorums, declared_lost: AcceptorSet) -> usize {
        let spent = self.unanswered.iter().filter(|&id| declared_lost.contains(id)).count();
        let doubted = self.denials.min(quorums.losses_tolerated() - spent).max(self.losses);
        self.sound + self.unanswered.len() + doubted
    }
}
