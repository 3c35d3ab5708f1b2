//! Changing who votes, one step at a time.
//!
//! The paper has no such thing. This is logless reconfiguration (Schultz, Zhou, Dardik and
//! Tripakis, OPODIS 2021): each step is a new opening, and begins only once the last is established.
//! So any leader's quorums overlap those of the steps before and after its own, and a candidate
//! with an older membership always meets an acceptor that knows of the next.

use std::time::Duration;

use super::{Leader, Peer, Phase};
use crate::{Membership, Opening, Signed, Slot};

impl Leader {
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The latest that this term has signed. None during recovery.
    pub fn opening(&self) -> Option<&Signed<Opening>> {
        let Phase::Replicating { opening, .. } = &self.phase else { return None };
        Some(opening)
    }

    /// A verified opening, from a promise, whose membership is later than the one that this term
    /// began with. Recovery cannot end: the keeper must campaign again, under that.
    pub fn superseded_by(&self) -> Option<&Signed<Opening>> {
        self.superseded_by.as_ref()
    }

    /// Where the chain ended when recovery did. All that earlier terms committed lies below.
    pub fn recovered_end(&self) -> Slot {
        self.recovered_end
    }

    /// Takes one step. The last must be [established](Leader::is_established).
    pub fn reconfigure(&mut self, next: Membership, now: Duration) {
        assert!(self.is_established() && self.membership.is_next_to(&next));
        // An acceptor that has changed position promises anew, so no vote is carried over.
        let changed = self.membership.positions_changed(&next);
        self.outbox.retain(|&(id, _)| !changed.contains(id));
        for id in changed.iter() {
            let attempt = self.peers.iter().map(|peer| peer.attempt).max().unwrap_or(0) + 1;
            self.peers[id.index()] = Peer { attempt, ..Peer::default() };
        }
        // A keeper that is no witness could lead, and leave all the witnesses vouching for this term.
        if !self.membership.places().map(|it| &it.1.name).eq(next.places().map(|it| &it.1.name)) {
            self.named.keepers.clear();
        }
        self.membership = next;
        self.reopen(now);
    }

    /// Signs the term's next opening, and sends it. Votes count again once their acceptor has it.
    pub(super) fn reopen(&mut self, now: Duration) {
        self.open();
        for id in self.quorums.positions() {
            self.peers[id.index()].link.iter_mut().for_each(|link| link.has_opening = false);
            // A refill may end where this opening does, and nobody is admitted before that.
            let end = self.chain.end();
            self.peers[id.index()].link.iter_mut().for_each(|link| link.admission_end = end);
            self.send_accept(id, Vec::new(), now);
        }
    }

    /// Signs an opening for the present membership and chain.
    pub(super) fn open(&mut self) {
        let (membership, recovered) = (self.membership.clone(), self.chain.clone());
        let (ballot, life, witnesses) = (self.ballot(), self.life, self.named.clone());
        let opening = self.signer.sign(Opening { ballot, life, membership, recovered, witnesses });
        self.phase = Phase::Replicating { opening, is_established: false };
    }
}
