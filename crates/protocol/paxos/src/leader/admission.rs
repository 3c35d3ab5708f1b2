//! Decides when a restarted acceptor may vote, and when a read may be answered.
//!
//! A restored disk looks healthy, so every start of an acceptor is a new incarnation that may
//! have forgotten promises and votes. It is admitted in two steps: the leader makes sure that no
//! later leader could have had its promise, then gives it back everything it could have voted for.

use std::time::Duration;

use super::Leader;
use super::link::{Link, Standing};
use crate::Round;

impl Leader {
    /// No later leader existed when this round began, so a read that arrived before then may
    /// be answered from the commit point. That takes five of seven, since two may be lying.
    pub fn confirmed_round(&self) -> Round {
        self.reached_by(self.quorums.confirm(), |link| Some(link.answered)).unwrap_or_default()
    }

    pub(super) fn admit(&mut self, now: Duration) {
        for index in 0..self.peers.len() {
            let Some(link) = &self.peers[index].link else { continue };
            let id = link.id;
            let mut standing = link.standing;
            if standing == Standing::Unconfirmed && self.has_stood_since(link.first_round) {
                standing = Standing::CatchingUp;
            }
            let caught_up = link.has_opening && link.matched >= link.admission_end;
            if standing == Standing::CatchingUp && caught_up {
                standing = Standing::Voting;
            }
            if let Some(link) = &mut self.peers[index].link {
                link.standing = standing;
            }
            let is_unfed = |link: &Link| link.inflights.is_none() && link.came_empty();
            if self.is_replicating() && self.peers[index].link.as_ref().is_some_and(is_unfed) {
                self.start_replicating_to(id, now);
            }
        }
    }

    /// An empty disk is the only proof that it was wiped. A leader that may have been deposed must
    /// not destroy that, or the next session would take the acceptor for one that merely restarted.
    ///
    /// With a quorum wiped, no round can confirm anyone, and the keepers may have the only copies.
    /// So those are refilled if every machine is in reach, and none knows of a later leader.
    pub(super) fn is_left_empty(&self, link: &Link) -> bool {
        let holders = || self.links().filter(|link| !self.is_incoming(link));
        let is_last_resort = self.is_unopposed
            && holders().count() == self.quorums.acceptors()
            && self.wiped(holders()) >= self.quorums.prepare();
        let is_doubted = link.standing == Standing::Unconfirmed && !is_last_resort;
        link.came_empty() && (is_doubted || self.is_needed_as_proof(link))
    }

    /// Beyond the budget, a recovered slot may have been acknowledged though too few hold it to make
    /// a later leader wait. Only the empty disks do that, until others have been given the slot.
    /// One that is known to be committed needs no such care: each Accept says so.
    fn is_needed_as_proof(&self, link: &Link) -> bool {
        let holders = self.links().filter(|link| !self.is_incoming(link));
        let has_all = |link: &&Link| link.matched >= self.recovered_end;
        self.committed < self.recovered_end
            && self.wiped(self.links()) > self.quorums.losses_tolerated()
            && self.wiped([link]) > 0
            && holders.filter(has_all).count() < self.quorums.threshold()
    }

    /// Whether every other keeper is heard, would remember a later term, and has committed no more
    /// than this one.
    pub fn set_unopposed(&mut self, is_unopposed: bool) {
        self.is_unopposed = is_unopposed;
    }

    /// The incarnations that held this ballot's promise at the moment when `round` began: each
    /// had given it before, and answered for it after.
    ///
    /// The budget of lost disks holds for a moment, not for all time. Answers gathered at
    /// different moments could come from any number of disks that were rolled back in turn.
    pub(super) fn present_at(&self, round: Round) -> impl Iterator<Item = &Link> + Clone {
        self.links().filter(move |link| (link.first_round..=link.answered).contains(&round))
    }

    /// How many of `among` came back empty although they once held something. An empty disk that
    /// never did is merely behind. There may be nobody left to say who did, but a quorum must have.
    pub(super) fn wiped<'a>(&self, among: impl IntoIterator<Item = &'a Link>) -> usize {
        let empty = Vec::from_iter(among.into_iter().filter(|link| link.came_empty()));
        let named = empty.iter().filter(|link| self.veterans.contains(link.id)).count();
        let holders = empty.iter().filter(|link| !self.is_incoming(link)).count();
        let implied = holders.saturating_sub(self.never_filled_max());
        if self.has_ever_committed() { named.max(implied) } else { named }
    }

    /// How many empty disks may be taken for ones that never held anything. None if some disk was
    /// certainly wiped and few in reach hold anything: those few may all be from before the others joined.
    fn never_filled_max(&self) -> usize {
        let holders = self.links().filter(|link| !self.is_incoming(link));
        let empty = holders.clone().filter(|link| link.came_empty()).count();
        let spare = self.quorums.acceptors() - self.quorums.accept();
        let filled_min = self.quorums.accept() - self.quorums.losses_tolerated();
        if empty > spare && holders.count() - empty < filled_min { 0 } else { spare }
    }

    /// Whether these acceptors, or those whose places they took, are known to have committed a slot.
    fn has_ever_committed(&self) -> bool {
        self.known_committed() > self.lives.base()
    }

    /// The acceptors in reach that came back empty although they once held something.
    pub fn wiped_acceptors(&self) -> crate::AcceptorSet {
        self.links().filter(|&link| self.wiped([link]) > 0).map(|link| link.id).collect()
    }

    /// Whether the ballot is known to have been the highest in force when `since`, or any later
    /// round, began.
    ///
    /// Everyone present counts, proven or not, less as many as may be lying or have forgotten.
    /// That is the budget, unless more disks than that are known to be wiped.
    fn has_stood_since(&self, since: Round) -> bool {
        let mut rounds = self.links().map(|link| link.first_round).filter(|&round| round >= since);
        rounds.any(|round| {
            let present = self.present_at(round);
            let doubted = self.quorums.losses_tolerated().max(self.wiped(present.clone()));
            self.votes_of(present) >= self.quorums.blocking() + doubted
        })
    }
}
