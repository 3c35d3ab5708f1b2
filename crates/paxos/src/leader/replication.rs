//! Phase 2: streaming each acceptor its own shares, and counting the votes.
//!
//! There is no separate protocol for catching up. Every acceptor has a position in the chain and
//! is sent what comes next, whether that was dealt a millisecond or a month ago.

use std::time::Duration;

use super::link::Link;
use super::{Leader, Phase};
use crate::messages::Accept;
use crate::{AcceptorId, Inflights, Request, Share, Slot};

impl Leader {
    /// The next slot that `id` needs, if there is one and it has room for it.
    pub fn wanted_by(&self, id: AcceptorId) -> Option<Slot> {
        let inflights = self.peers[id.index()].link.as_ref()?.inflights.as_ref()?;
        (inflights.has_room() && inflights.next() < self.chain.end()).then(|| inflights.next())
    }

    /// Sends consecutive `shares`, less any that `id` no longer needs.
    pub fn send_shares(&mut self, id: AcceptorId, mut shares: Vec<Share>, now: Duration) {
        let Some(next) = self.wanted_by(id) else { return };
        shares.retain(|share| share.tag.slot >= next);
        if shares.first().is_some_and(|share| share.tag.slot == next) {
            for parcel in Inflights::parcels(shares, |share| share.body.len()) {
                self.send_accept(id, parcel, now);
            }
        }
    }

    /// Sends `shares` in place of damaged ones.
    pub fn send_repair(&mut self, id: AcceptorId, shares: Vec<Share>) {
        assert_own_shares(id, &shares);
        if let Some(link) = &self.peers[id.index()].link {
            self.outbox.push((id, Request::Repair(link.promise.session, shares)));
        }
    }

    /// The highest trim point in the acceptors' promises, as far as it is known to be committed.
    pub fn promised_trim(&self) -> Slot {
        let starts = self.links().map(|link| link.promise.hard_state.chain().start());
        starts.max().unwrap_or_default().min(self.committed)
    }

    /// Passes on a trim point that has been committed.
    pub fn trim(&mut self, to: Slot, now: Duration) {
        assert!(to <= self.committed);
        if to > self.chain.start() {
            self.chain.trim(to);
            for id in self.quorums.acceptor_ids() {
                self.send_accept(id, Vec::new(), now);
            }
        }
    }

    /// Whether enough acceptors are admitted to commit a new slot.
    pub fn has_quorum(&self) -> bool {
        self.is_quorum(|_| true)
    }

    /// Whether they could do so without anyone catching up first.
    pub fn has_current_quorum(&self) -> bool {
        self.is_quorum(|link| link.matched >= self.committed)
    }

    /// Whether a new slot would need an acceptor that is running out of disk.
    pub fn is_low_on_space(&self) -> bool {
        self.links().any(|link| link.low_on_space) && !self.is_quorum(|link| !link.low_on_space)
    }

    pub(super) fn start_replicating_to(&mut self, id: AcceptorId, now: Duration) {
        let Some(link) = &mut self.peers[id.index()].link else { return };
        let first = self.chain.parts_from(link.promise.hard_state.chain());
        // It knows of a commit that we lack: more disks were lost than the budget allows. It
        // keeps what it has, for an operator to salvage.
        if first < link.promise.committed || first > self.chain.end() {
            return;
        }
        link.admission_end = self.chain.end();
        link.inflights = Some(Inflights::new(first));
        // What it already holds, it accepts again by tag.
        self.send_accept(id, Vec::new(), now);
    }

    pub(super) fn count_votes(&mut self) {
        if self.phase == Phase::Replicating {
            let voted = self.reached_by(self.quorums.accept(), |link| link.vote(self.committed));
            self.committed = self.committed.max(voted.unwrap_or_default());
            for link in self.peers.iter().filter_map(|peer| peer.link.as_ref()) {
                if link.matched.min(self.committed) > Slot(0) {
                    self.veterans.insert(link.id);
                }
            }
        }
    }

    fn is_quorum(&self, counts: impl Fn(&Link) -> bool) -> bool {
        let voters = self.links().filter(|link| link.is_voting() && link.inflights.is_some());
        voters.filter(|link| counts(link)).count() >= self.quorums.accept()
    }

    fn send_accept(&mut self, id: AcceptorId, shares: Vec<Share>, now: Duration) {
        assert_own_shares(id, &shares);
        let Some(Link { inflights: Some(inflights), promise, .. }) =
            &mut self.peers[id.index()].link
        else {
            return;
        };
        let trim = self.chain.start();
        let first = inflights.next().max(trim);
        let bytes = shares.iter().map(|share| share.body.len()).sum();
        inflights.sent(first + shares.len() as u64, bytes, now);
        let previous = self.chain.previous(first).unwrap_or_default();
        let (committed, veterans) = (self.committed, self.veterans);
        let accept = Accept { first, previous, shares, committed, trim, veterans };
        self.outbox.push((id, Request::Accept(promise.session, accept)));
    }
}

/// Every share leaves through this check: an acceptor that saw a second number could keep it.
fn assert_own_shares(id: AcceptorId, shares: &[Share]) {
    assert!(shares.iter().all(|share| share.number == id), "a foreign share for acceptor {id}");
}
