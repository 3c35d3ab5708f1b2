//! Whose word counts.
//!
//! A restored disk looks healthy, so every start of an acceptor is a new incarnation that may
//! have forgotten promises and votes. It is admitted in two steps: the leader makes sure that no
//! later leader could have had its promise, then gives it back everything it could have voted for.

use super::Leader;
use super::link::{Link, Standing};
use crate::Round;

impl Leader {
    /// No later leader existed when this round began, so a read that arrived before then may
    /// be answered from the commit point.
    pub fn confirmed_round(&self) -> Round {
        self.reached_by(self.quorums.confirm(), |link| link.answered).unwrap_or_default()
    }

    pub(super) fn admit(&mut self) {
        for index in 0..self.peers.len() {
            let Some(link) = &self.peers[index].link else { continue };
            let mut standing = link.standing;
            if standing == Standing::Unconfirmed && self.has_stood_since(link.first_round) {
                standing = Standing::CatchingUp;
            }
            let caught_up = link.inflights.is_some() && link.matched >= link.admission_end;
            if standing == Standing::CatchingUp && caught_up {
                standing = Standing::Voting;
            }
            if let Some(link) = &mut self.peers[index].link {
                link.standing = standing;
            }
        }
    }

    /// The incarnations that held this ballot's promise at the moment when `round` began: each
    /// had given it before, and answered for it after.
    ///
    /// The budget of lost disks holds for a moment, not for all time. Answers gathered at
    /// different moments could come from any number of disks that were rolled back in turn.
    pub(super) fn present_at(&self, round: Round) -> impl Iterator<Item = &Link> + Clone {
        self.links().filter(move |link| (link.first_round..=link.answered).contains(&round))
    }

    /// How many of `suspects` must be assumed to have lost something, if `certain` of them have.
    ///
    /// Ordinarily that is the budget. But more certain losses than the budget allows are proof
    /// that it was exceeded, and then we would rather wait.
    pub(super) fn presumed_forgetful(&self, suspects: usize, certain: usize) -> usize {
        suspects.min(self.quorums.losses_tolerated()).max(certain)
    }

    /// An empty disk is a loss only if it once held something. Otherwise it is merely behind.
    pub(super) fn wiped<'a>(&self, among: impl IntoIterator<Item = &'a Link>) -> usize {
        let is_wiped = |link: &&Link| link.came_empty() && self.veterans.contains(link.id);
        among.into_iter().filter(is_wiped).count()
    }

    /// Whether the ballot is known to have been the highest in force when `since`, or any later
    /// round, began.
    ///
    /// Proven acceptors count in full. The others count too, less as many as may have lost their
    /// memory, which is what lets a cluster start cold with nobody proven.
    fn has_stood_since(&self, since: Round) -> bool {
        let mut rounds = self.links().map(|link| link.first_round).filter(|&round| round >= since);
        rounds.any(|round| {
            let present = self.present_at(round);
            let unproven = present.clone().filter(|link| !link.is_voting()).count();
            let forgetful = self.presumed_forgetful(unproven, self.wiped(present.clone()));
            present.count() - forgetful >= self.quorums.confirm()
        })
    }
}
