//! A [`Term`] plays the keeper's part for a real leader, one exchange with one acceptor at a time.
//!
//! A request, the acceptor's writes and the reply are one step. Whatever else the leader wanted to
//! send is lost, and is sent afresh by a later step. A step gives `None` if it cannot be taken, or
//! is refused: a leader that never learns of a refusal is the more dangerous one.

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use paxos::leader::{Recovery, Standing, Timing};
use paxos::messages::Confirmed;
use paxos::{AcceptorId, Ballot, Chain, Leader, Quorums, Reply, Request, Round, Session};
use paxos::{AcceptorSet, ShardId, Share, Signed, Signer, Slot, Tag, TestKey, Watermarks};

use crate::{Machine, Rule};

/// No clock decides safety, so none runs.
pub const NOW: Duration = Duration::ZERO;

/// The keepers' key.
pub fn signer() -> Signer {
    TestKey(1).signer(ShardId::default())
}

#[derive(Clone, Debug, PartialEq)]
pub struct Term {
    leader: Leader,
    without: Option<Rule>,
    /// The first slot that this term dealt, once recovery is over.
    opening: Option<Slot>,
    lines: Vec<Line>,
    /// The round awaited by a read that this leader would answer wrongly.
    stale_read: Option<Round>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Line {
    session: Option<Session>,
    /// The leader sends this Accept only once, so it must be kept until its step is taken.
    accept_by_tag: Option<Request>,
}

impl Term {
    /// The keeper starts empty, and so depends on the acceptors for everything.
    pub fn new(number: u64, quorums: Quorums, without: Option<Rule>) -> Self {
        let timing = Timing::for_election_timeout(Duration::from_secs(1));
        let ballot = Ballot { number, nonce: number };
        Self {
            leader: Leader::new(quorums, timing, signer(), ballot, Chain::default(), NOW),
            without,
            opening: None,
            lines: vec![Line::default(); quorums.acceptors()],
            stale_read: None,
        }
    }

    pub fn leader(&self) -> &Leader {
        &self.leader
    }

    pub fn opening(&self) -> Option<Slot> {
        self.opening
    }

    pub fn is_serving(&self) -> bool {
        self.opening.is_some_and(|opening| self.leader.committed() > opening)
    }

    pub fn is_in_session(&self, id: AcceptorId, machine: &Machine) -> bool {
        self.lines[id.index()].session.is_some_and(|it| it.incarnation == machine.incarnation())
    }

    /// Opens a session and, during recovery, fetches the acceptor's shares.
    pub fn prepare(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        self.leader.end_session(id);
        self.leader.tick(true, NOW);
        let Reply::Promise(mut promise) = machine.handle(self.take_request(id)?, NOW).1? else {
            return None;
        };
        promise.proven |= self.without == Some(Rule::Admission);
        let session = Some(promise.session);
        self.leader.handle(id, Reply::Promise(promise), NOW);
        self.lines[id.index()] = Line { session, accept_by_tag: self.take_request(id) };

        self.leader.recover(0, NOW);
        self.take_request(id).map_or(Some(()), |fetch| self.exchange(id, fetch, machine))
    }

    pub fn confirm(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        self.leader.begin_round(NOW);
        let confirm = self.take_request(id)?;
        self.exchange(id, confirm, machine)
    }

    pub fn has_accept_for(&self, id: AcceptorId) -> bool {
        self.lines[id.index()].accept_by_tag.is_some() || self.leader.wanted_by(id).is_some()
    }

    /// Sends the next thing that the acceptor needs: the prefix by tag, then one slot at a time.
    pub fn accept(&mut self, id: AcceptorId, machine: &mut Machine) -> Option<()> {
        if let Some(accept) = self.lines[id.index()].accept_by_tag.take() {
            let before = self.standing_and_vote(id);
            self.exchange(id, accept, machine)?;
            // An empty prefix is no vote, and unless it admits the acceptor, no step of its own.
            if self.standing_and_vote(id) != before || !self.has_accept_for(id) {
                return Some(());
            }
        }
        let slot = self.leader.wanted_by(id)?;
        let tag = Tag { dealing: self.leader.chain().dealing(slot)?, ..self.blank_tag(slot) };
        self.leader.send_shares(id, vec![Share::new(tag, id, Bytes::new())], NOW);
        let accept = self.take_request(id)?;
        self.exchange(id, accept, machine)
    }

    /// Recovers as far as the answers so far allow and, if that is all the way, deals new slots.
    pub fn recover(&mut self, writes: usize) {
        if self.without == Some(Rule::SecondRound) {
            self.take_promises_for_answers();
        }
        loop {
            match self.leader.recover(1, NOW) {
                Recovery::Rebuild(slots) => self.leader.extend(&slots[0][0].tag),
                Recovery::Wait(_) => return,
                Recovery::Done => break,
                Recovery::Fetching => unreachable!("shares are fetched with the promise"),
                Recovery::StartOver(_) => unreachable!("nothing is trimmed"),
            }
        }
        for (id, accept) in self.leader.take_requests() {
            self.lines[id.index()].accept_by_tag = Some(thin(accept));
        }
        self.opening = Some(self.leader.chain().end());
        for _ in 0..writes {
            let dealing = self.leader.ballot().dealing();
            self.leader.extend(&Tag { dealing, ..self.blank_tag(self.leader.chain().end()) });
        }
    }

    /// A read arrives at the first moment that it would be stale. Later ones wait for no less.
    pub fn begin_stale_read(&mut self) {
        self.stale_read = Some(self.leader.next_round());
    }

    pub fn would_read_stale(&self, acknowledged: Slot) -> bool {
        self.stale_read.is_none() && self.is_serving() && self.leader.committed() < acknowledged
    }

    pub fn has_confirmed_stale_read(&self) -> bool {
        self.stale_read.is_some_and(|round| {
            self.leader.confirmed_round() >= round || self.without == Some(Rule::ConfirmedReads)
        })
    }

    pub fn has_answered_stale_read(&self, id: AcceptorId) -> bool {
        let answered = self.leader.acceptor(id).map(|view| view.answered);
        self.stale_read.is_some() && answered >= self.stale_read
    }

    pub fn essence(&self) -> impl Hash {
        (self.leader.essence(), self.opening, self.stale_read.is_some())
    }

    pub fn essence_of_line(&self, id: AcceptorId, machine: &Machine) -> impl Hash {
        let accept_by_tag = match &self.lines[id.index()].accept_by_tag {
            Some(Request::Accept(_, accept)) => Some(accept),
            _ => None,
        };
        let open = self.is_in_session(id, machine).then_some(accept_by_tag);
        (self.leader.essence_of_peer(id), open, self.has_answered_stale_read(id))
    }

    fn standing_and_vote(&self, id: AcceptorId) -> Option<(Standing, Slot)> {
        self.leader.acceptor(id).map(|view| (view.standing, view.matched))
    }

    fn take_request(&mut self, id: AcceptorId) -> Option<Request> {
        self.leader.take_requests().into_iter().find(|(to, _)| *to == id).map(|(_, it)| thin(it))
    }

    fn exchange(&mut self, id: AcceptorId, request: Request, machine: &mut Machine) -> Option<()> {
        let reply = machine.handle(request, NOW).1?;
        let refused = matches!(reply, Reply::Outbid { .. } | Reply::Lost(_));
        (!refused).then(|| self.leader.handle(id, reply, NOW))
    }

    fn blank_tag(&self, slot: Slot) -> Tag {
        let previous = self.leader.chain().previous(slot).unwrap_or_default();
        Tag { slot, previous, ..Tag::default() }
    }

    /// Answers a round in the name of every acceptor that has promised.
    fn take_promises_for_answers(&mut self) {
        self.leader.begin_round(NOW);
        for (id, request) in self.leader.take_requests() {
            let Request::Confirm(session, confirm) = request else { unreachable!() };
            let answer = Confirmed { round: confirm.round, damaged: vec![], low_on_space: false };
            self.leader.handle(id, Reply::Confirmed(session, answer), NOW);
        }
    }
}

/// Leaves out two things that would multiply the states.
fn thin(mut request: Request) -> Request {
    match &mut request {
        // Acceptors still hear the commit point, with shares.
        Request::Confirm(_, confirm) => confirm.watermarks = Signed::default(),
        // This matters only beyond the budget. And with names in their hard states, acceptors would
        // not be interchangeable.
        Request::Accept(_, accept) => {
            let veterans = AcceptorSet::default();
            accept.watermarks =
                signer().sign(Watermarks { veterans, ..*accept.watermarks.unverified() });
        }
        _ => {}
    }
    request
}
