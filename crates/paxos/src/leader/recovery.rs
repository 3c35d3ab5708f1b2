//! Phase 1: finding every slot that an earlier leader may have committed.
//!
//! Promises carry tags only. Shares are then fetched as a bounded stream, and the keeper rebuilds
//! them in slot order. Nothing is proposed until the end of the log has been found.

use std::time::Duration;

use super::link::{Inflow, Link};
use super::{Leader, Phase};
use crate::messages::Fetched;
use crate::{AcceptorId, Chain, DealingId, Request, Session, Share, Slot};

/// Fetching from an acceptor pauses once this much of what it sent is waiting to be rebuilt.
const FETCHED_BYTES_MAX: usize = 16 << 20;

/// What the keeper should do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// The shares of the next slots. Report back with [`Leader::extend`] for each one rebuilt,
    /// and with [`Leader::rebuild_failed`] for the first that is not.
    Rebuild(Vec<Vec<Share>>),
    /// Shares are on their way.
    Fetching,
    Wait(Shortfall),
    /// The acceptors have trimmed slots that the keeper lacks. It has missed deletes, so it must
    /// begin again, empty, at this slot.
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Notes {
    /// How far other keepers know the log to be committed.
    committed_elsewhere: Slot,
    /// Shares of the next slot that did not combine.
    failed: Vec<Share>,
}

enum Verdict {
    Rebuild(DealingId, Vec<Share>),
    Fetching,
    Undecided,
    Free,
}

impl Leader {
    /// Takes the next step of recovery, offering at most `slots_max` slots to rebuild.
    pub fn recover(&mut self, slots_max: usize, now: Duration) -> Recovery {
        if self.phase == Phase::Replicating {
            return Recovery::Done;
        }
        self.committed = self.committed_by_predecessors().min(self.chain.end());
        self.fetch(now);
        let witnesses = self.witnesses();
        if witnesses.len() < self.quorums.prepare() {
            return Recovery::Wait(Shortfall::Promises);
        }
        let first = self.chain.end();
        let trim = witnesses.iter().map(|link| link.promise.hard_state.chain().start()).max();
        if let Some(trim) = trim.filter(|&trim| trim > first) {
            return Recovery::StartOver(trim);
        }

        let mut slots = Vec::new();
        let mut previous = self.chain.previous(first);
        while slots.len() < slots_max {
            let slot = first + slots.len() as u64;
            match self.judge(slot, previous, &witnesses) {
                Verdict::Rebuild(dealing, shares) => {
                    slots.push(shares);
                    previous = Some(dealing);
                }
                _ if !slots.is_empty() => break,
                Verdict::Fetching => return Recovery::Fetching,
                Verdict::Free if slot >= self.known_committed() => {
                    self.finish_recovery(now);
                    return Recovery::Done;
                }
                Verdict::Free | Verdict::Undecided => {
                    return Recovery::Wait(Shortfall::Shares(slot));
                }
            }
        }
        Recovery::Rebuild(slots)
    }

    /// The dealing that recovery must put in `slot`, if it puts anything there. None until a quorum
    /// has promised, or if there is no such dealing.
    pub fn candidate(&self, slot: Slot) -> Option<DealingId> {
        let witnesses = self.witnesses();
        let is_trimmed = witnesses.iter().any(|it| it.promise.hard_state.chain().start() > slot);
        if witnesses.len() < self.quorums.prepare() || is_trimmed {
            return None;
        }
        latest(slot, &witnesses)?.dealing(slot)
    }

    /// Whether a quorum has accepted the chain that this term recovered.
    pub fn is_established(&self) -> bool {
        let has_proposed = self.chain.previous(self.chain.end()) == Some(self.ballot.dealing());
        self.phase == Phase::Replicating && (has_proposed || self.committed == self.chain.end())
    }

    /// No threshold of these `shares`, offered for the next slot, passed the seal.
    pub fn rebuild_failed(&mut self, shares: Vec<Share>) {
        if let Phase::Recovering(notes) = &mut self.phase {
            notes.failed = shares;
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

    /// How far anyone at all has said that the log is committed.
    pub fn known_committed(&self) -> Slot {
        let Phase::Recovering(notes) = &self.phase else { return self.committed };
        self.committed_by_predecessors().max(notes.committed_elsewhere)
    }

    /// An acceptor that promised this ballot has heard only from earlier ones, and what they
    /// committed is what recovery finds. Those slots need no new vote, so a whole log can be
    /// rebuilt in bounded memory.
    fn committed_by_predecessors(&self) -> Slot {
        self.links().map(|link| link.promise.committed).fold(self.committed, Slot::max)
    }

    /// The acceptors whose promises count as evidence: the most that were in force at once.
    ///
    /// A promise alone is not enough. Its acceptor could roll back before the quorum is complete,
    /// and help the old leader.
    fn witnesses(&self) -> Vec<&Link> {
        let rounds = self.links().map(|link| link.first_round);
        let fullest = rounds.max_by_key(|&round| (self.present_at(round).count(), round));
        fullest.into_iter().flat_map(|round| self.present_at(round)).collect()
    }

    fn judge(&self, slot: Slot, previous: Option<DealingId>, witnesses: &[&Link]) -> Verdict {
        let latest = latest(slot, witnesses);
        if previous.is_some() && latest.is_some_and(|chain| chain.previous(slot) != previous) {
            // It was executed on top of a slot that lost, so it cannot have been committed.
            return Verdict::Free;
        }

        // Shares match by dealing, whatever the ballots at which they were last accepted.
        let dealing = latest.and_then(|chain| chain.dealing(slot));
        let (holders, others): (Vec<&Link>, Vec<&Link>) = witnesses.iter().partition(|link| {
            dealing.is_some() && link.promise.hard_state.chain().dealing(slot) == dealing
        });
        // Only a hard state that lies can put one dealing's slot after another predecessor.
        let follows = |share: &&Share| previous.is_none_or(|it| it == share.tag.previous);
        let shares = holders.iter().filter_map(|link| link.inflow.share(slot));
        let shares: Vec<Share> = shares.filter(follows).cloned().collect();
        let failed = matches!(&self.phase, Phase::Recovering(notes) if notes.failed == shares);
        if let Some(dealing) = dealing
            && shares.len() >= self.quorums.threshold()
            && !failed
        {
            return Verdict::Rebuild(dealing, shares);
        }
        if holders.iter().any(|link| link.inflow.end <= slot) {
            return Verdict::Fetching;
        }

        // It cannot be rebuilt. It is free only if it cannot have had a quorum of votes either,
        // counting those we cannot hear and those that may have been lost.
        let sound = shares.len().min(self.quorums.threshold() - 1);
        let silent = self.quorums.acceptors() - witnesses.len();
        let damaged = holders.len() - sound;
        let unproven = others.iter().filter(|link| !link.promise.proven).count();
        let lost = self.presumed_forgetful(damaged + unproven, damaged + self.wiped(others));
        if sound + silent + lost < self.quorums.accept() {
            Verdict::Free
        } else {
            Verdict::Undecided
        }
    }

    /// Asks everyone, so that the fastest threshold sets the pace and a bad share has a spare.
    fn fetch(&mut self, now: Duration) {
        for (id, peer) in self.quorums.acceptor_ids().zip(&mut self.peers) {
            let Some(Link { inflow, promise, .. }) = &mut peer.link else { continue };
            inflow.discard_below(self.chain.end());
            let held = promise.hard_state.chain();
            let slots = self.chain.end().max(inflow.end).max(held.start())..held.end();
            if inflow.asked.is_none() && inflow.bytes < FETCHED_BYTES_MAX && !slots.is_empty() {
                inflow.asked = Some((slots.start, now));
                self.outbox.push((id, Request::Fetch(promise.session, slots)));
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
        let Some(Link { inflow, promise, .. }) = self.heard(from, session, now) else { return };
        if inflow.asked.take_if(|(first, _)| *first == fetched.slots.start).is_none() {
            return;
        }
        let held = promise.hard_state.chain();
        for share in fetched.shares {
            let tag = &share.tag;
            // The number comes from the certificate, not from what the acceptor claims.
            let genuine = share.number == from
                && held.dealing(tag.slot) == Some(tag.dealing)
                && held.previous(tag.slot) == Some(tag.previous);
            if genuine && (inflow.end..fetched.slots.end).contains(&tag.slot) {
                inflow.end = tag.slot + 1;
                inflow.bytes += share.body.len();
                inflow.shares.push_back(share);
            }
        }
        inflow.end = inflow.end.max(fetched.slots.end);
    }

    fn finish_recovery(&mut self, now: Duration) {
        self.phase = Phase::Replicating;
        for id in self.quorums.acceptor_ids() {
            if let Some(link) = &mut self.peers[id.index()].link {
                link.inflow = Inflow::default();
            }
            self.start_replicating_to(id, now);
        }
        self.admit();
    }
}

/// If anything was committed in `slot`, it is this chain's dealing: the highest accepted ballot's.
fn latest<'a>(slot: Slot, witnesses: &[&'a Link]) -> Option<&'a Chain> {
    witnesses
        .iter()
        .map(|link| &link.promise)
        .filter(|promise| promise.hard_state.accepted(slot).is_some())
        .max_by_key(|promise| (slot < promise.committed, promise.hard_state.accepted(slot)))
        .map(|promise| promise.hard_state.chain())
}
