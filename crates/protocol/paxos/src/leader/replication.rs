//! Phase 2: streaming each acceptor its own shares, and counting the votes.
//!
//! There is no separate protocol for catching up. Every acceptor has a position in the chain and
//! is sent what comes next, whether that was dealt a millisecond or a month ago.

use std::time::Duration;

use super::link::Link;
use super::{Leader, Phase};
use crate::messages::Accept;
use crate::{AcceptorId, Inflights, PageSize, Request, Room, Session, Share};
use crate::{Secured, Slot, Watermarks};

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
            for parcel in Inflights::parcels(shares, Share::weight) {
                self.send_accept(id, parcel, now);
            }
        }
    }

    /// Keepers' copies secure these slots, so they can commit in one round trip. Any others take
    /// two: one for their shares, and one for the word that a quorum has those.
    pub fn back_up(&mut self, secured: Secured) {
        self.backed_up.merge(secured);
    }

    /// See [`Watermarks::secured`].
    pub fn secured(&self) -> Secured {
        let firm_end = self.backed_up.firm_end.max(self.dispersed).max(self.committed);
        let [end, firm_end] =
            [self.backed_up.end.max(firm_end), firm_end].map(|it| it.min(self.chain.end()));
        Secured { end, firm_end }
    }

    /// Whether `id` was sent a slot's share before that was secured, or firmly so, and is now to be told.
    /// Only one message of each kind is on its way at a time, since later shares bring the word too. The
    /// word for the last share does not wait. One is also owed if the slot may wait for a new veteran's vote.
    pub fn owes_secured_to(&self, id: AcceptorId) -> bool {
        self.peers[id.index()].link.as_ref().is_some_and(|link| {
            let sent = link.inflights.as_ref().map_or(Slot(0), Inflights::next);
            let has_names =
                link.told_veterans.includes(self.veterans) || link.veterans.includes(self.veterans);
            let (now, told, stored) = (self.secured_for(link), link.told_secured, link.secured);
            let is_last = self.counts_fifth_holders && now.firm_end >= sent;
            // A committed slot needs no more votes, but an opening that lists it does.
            let settled = if self.is_established() { self.committed } else { Slot(0) };
            told.end < now.end.min(sent) && stored.end >= told.end
                || told.firm_end.max(settled) < now.firm_end.min(sent)
                    && (stored.firm_end >= told.firm_end || is_last)
                || link.has_opening && self.committed < sent && !has_names
        })
    }

    /// Call once `id` has been sent all the shares that are ready, since they would say it too.
    pub fn announce_secured(&mut self, id: AcceptorId, now: Duration) {
        if self.owes_secured_to(id) {
            self.send_accept(id, Vec::new(), now);
        }
    }

    /// Sends `shares` in place of damaged ones.
    pub fn send_repair(&mut self, id: AcceptorId, shares: Vec<Share>) {
        self.assert_own_shares(id, &shares);
        if let Some(link) = &self.peers[id.index()].link {
            self.outbox.push((id, Request::Repair(link.session, shares)));
        }
    }

    /// Asks `id` for its share of `slot`, to see whether it still has it. Returns the session in
    /// which the answer will come, or None if the acceptor does not claim to have that share.
    pub fn challenge(&mut self, id: AcceptorId, slot: Slot) -> Option<Session> {
        self.acceptor(id).filter(|view| slot < view.matched && !view.lacks(slot))?;
        let session = self.peers[id.index()].link.as_ref()?.session;
        self.outbox.push((id, Request::Fetch(session, slot..slot + 1, PageSize::BYTES_MAX, false)));
        Some(session)
    }

    /// Passes on a trim point that a committed slot has set. That slot itself always stays.
    pub fn trim(&mut self, to: Slot, now: Duration) {
        if to > self.chain.start() {
            assert!(self.is_replicating() && to < self.committed);
            self.chain.trim(to);
            for id in self.quorums.positions() {
                self.send_accept(id, Vec::new(), now);
            }
        }
    }

    /// Whether a quorum has accepted the current opening and every slot that it lists. From then on,
    /// every later leader will find it, or a later one.
    pub fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Replicating { is_established: true, .. })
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
        self.any_is_low_on_space() && !self.is_quorum(|link| !link.low_on_space)
    }

    pub fn any_is_low_on_space(&self) -> bool {
        self.links().any(|link| link.low_on_space)
    }

    /// Whether that is so by the committed limits alone.
    pub fn is_low_as_committed(&self) -> bool {
        self.links().any(is_low_as_committed) && !self.is_quorum(|link| !is_low_as_committed(link))
    }

    /// Whether that would be so even if every acceptor that is away came back with room.
    pub fn every_quorum_is_low_on_space(&self) -> bool {
        let is_low = |id| self.links().any(|link| link.id == id && is_low_as_committed(link));
        let others = self.membership.positions().map(|(id, _)| id).filter(|&id| !is_low(id));
        self.membership.votes(others) < self.quorums.accept()
    }

    /// Whether a new slot could count on `id`: it has promised, has room, is not keeping this leader
    /// waiting and, once recovery is over, votes for all that is committed.
    pub fn takes_writes(&self, id: AcceptorId, now: Duration) -> bool {
        self.peers[id.index()].link.as_ref().is_some_and(|link| {
            let is_current = link.is_voting() && link.matched >= self.committed;
            (is_current || !self.is_replicating())
                && !link.low_on_space
                && link.wait(now).stalled <= self.timing.silence
        })
    }

    /// What the quorum with the most room has. Liars who claim to have none are left out of it.
    pub fn room(&self) -> Room {
        let room = |link: &Link| link.inflights.as_ref().map(|_| link.room);
        let votes = self.quorums.accept();
        Room {
            is_critical: self.reached_by(votes, |link| room(link).map(|it| !it.is_critical))
                == Some(false),
            bytes: self.reached_by(votes, |link| Some(room(link)?.bytes)).unwrap_or(u64::MAX),
            ..Room::default()
        }
    }

    /// Takes in the watermarks of a promise that came after recovery, so that ours cover them.
    pub(super) fn catch_up_with(&mut self, watermarks: &Watermarks, now: Duration) {
        if watermarks.life != self.life {
            return;
        }
        if watermarks.committed <= self.recovered_end {
            self.committed = self.committed.max(watermarks.committed);
            self.trim(watermarks.trim, now);
        }
    }

    pub(super) fn start_replicating_to(&mut self, id: AcceptorId, now: Duration) {
        if self.peers[id.index()].link.as_ref().is_some_and(|link| self.is_left_empty(link)) {
            return;
        }
        let Some(link) = &mut self.peers[id.index()].link else { return };
        let first = self.chain.parts_from(&link.held);
        // It knows of a commit that we lack: more disks were lost than the budget allows. It
        // keeps what it has, for an operator to salvage.
        if first < link.held_committed || first > self.chain.end() {
            return;
        }
        link.admission_end = self.chain.end();
        link.inflights = Some(Inflights::new(first));
        // What it already holds, it accepts again by tag.
        self.send_accept(id, Vec::new(), now);
    }

    /// A vote is a share, and stored watermarks which say that its slot is secured. If they do not
    /// say that it is firmly so, it takes one vote more.
    pub(super) fn count_votes(&mut self) {
        let vote = |link: &Link| link.has_opening.then(|| link.vote(self.committed));
        let dispersed = self.reached_by(self.quorums.accept(), vote);
        self.dispersed = self.dispersed.max(dispersed.unwrap_or_default());
        let vote = |link: &Link| Some(vote(link)?.min(link.secured.end));
        let vote = |link: &Link| Some(vote(link)?.min(self.vote_limit(link)));
        let firm_vote = |link: &Link| Some(vote(link)?.min(link.secured.firm_end));
        let voted = self.reached_by(self.quorums.accept(), firm_vote);
        let voted = voted.max(self.reached_by(self.quorums.accept_locally_secured(), vote));
        let Phase::Replicating { opening, is_established } = &mut self.phase else { return };
        *is_established |= voted >= Some(opening.unverified().recovered.end());
        self.committed = self.committed.max(voted.unwrap_or_default());
        let holders = &self.peers[..self.quorums.acceptors()];
        for link in holders.iter().filter_map(|peer| peer.link.as_ref()) {
            if link.matched.min(self.committed) > Slot(0) {
                self.veterans.insert(link.id);
            }
        }
    }

    /// An acceptor helps to commit only once a quorum has stored that it is a veteran. If it were
    /// wiped before that, it would pass for one that never voted. Slot 0 makes the first veterans.
    fn vote_limit(&self, voter: &Link) -> Slot {
        let naming = self.links().filter(|link| link.veterans.contains(voter.id));
        let is_named = self.is_incoming(voter) || self.votes_of(naming) >= self.quorums.accept();
        if is_named { Slot::LIMIT } else { self.committed.max(Slot(1)) }
    }

    fn is_quorum(&self, counts: impl Fn(&Link) -> bool) -> bool {
        let voters = self.links().filter(|link| link.is_voting() && link.inflights.is_some());
        self.votes_of(voters.filter(|link| counts(link))) >= self.quorums.accept()
    }

    pub(super) fn send_accept(&mut self, id: AcceptorId, shares: Vec<Share>, now: Duration) {
        self.assert_own_shares(id, &shares);
        let watermarks = self.sign_watermarks_for(id);
        let (Phase::Replicating { opening, .. }, Some(link)) =
            (&self.phase, &mut self.peers[id.index()].link)
        else {
            return;
        };
        let Some(inflights) = &mut link.inflights else { return };
        let first = inflights.next().max(self.chain.start());
        let bytes = shares.iter().map(Share::weight).sum();
        inflights.sent(first + shares.len() as u64, bytes, now);
        link.told_secured = watermarks.unverified().secured;
        link.told_veterans = watermarks.unverified().veterans;
        let opening = (!link.has_opening).then(|| Box::new(opening.clone()));
        let accept = Accept { opening, watermarks, first, shares };
        self.outbox.push((id, Request::Accept(link.session, accept)));
    }

    /// Every share leaves through this check: an acceptor that saw a second number could keep it.
    fn assert_own_shares(&self, id: AcceptorId, shares: &[Share]) {
        let own = self.membership.share_number(id);
        assert!(
            shares.iter().all(|it| Some(it.number) == own),
            "a foreign share for acceptor {id}"
        );
    }
}

fn is_low_as_committed(link: &Link) -> bool {
    link.low_on_space && !link.room.is_self_imposed
}
