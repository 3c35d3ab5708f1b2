//! Whose word counts.
//!
//! A restored disk looks healthy, so every start of an acceptor is a new incarnation that may
//! have forgotten promises and votes. It is admitted in two steps: the leader makes sure that no
//! later leader could have had its promise, then gives it back everything it could have voted for.

use super::Leader;
use super::link::{Link, Standing};
use crate::{Round, Slot};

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
            if standing == Standing::Unconfirmed && self.still_stood_at(link.first_round) {
                standing = Standing::CatchingUp;
            }
            let caught_up = link.outflow.is_some() && link.matched >= link.admission_end;
            if standing == Standing::CatchingUp && caught_up {
                standing = Standing::Voting;
            }
            if let Some(link) = &mut self.peers[index].link {
                link.standing = standing;
            }
        }
    }

    /// Whether the ballot is known to have been the highest in force when `round` began.
    ///
    /// Proven acceptors count in full. The others count too, less as many as may have lost their
    /// memory, which is what lets a cluster start cold with nobody proven.
    fn still_stood_at(&self, round: Round) -> bool {
        let answers = self.links().filter(|link| link.answered >= round);
        let unproven = answers.clone().filter(|link| !link.is_voting()).count();
        let forgetful = self.presumed_forgetful(unproven, answers.clone());
        answers.count() - forgetful >= self.quorums.confirm()
    }

    /// How many of `suspects` must be assumed to have lost something.
    ///
    /// Ordinarily that is the budget. But once anything has been committed, more empty disks
    /// than the budget allows are proof that it was exceeded, and then we would rather wait.
    pub(super) fn presumed_forgetful<'a>(
        &self,
        suspects: usize,
        among: impl Iterator<Item = &'a Link>,
    ) -> usize {
        let in_use = self.known_committed() > Slot(0);
        let wiped = among.filter(|link| in_use && link.came_empty()).count();
        suspects.min(self.quorums.losses_tolerated()).max(wiped)
    }
}
