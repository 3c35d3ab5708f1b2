//! A [`Leader`] is one keeper's term under one ballot, from its first Prepare until it is deposed.
//!
//! This file keeps the sessions with the acceptors. `admission` decides who may vote,
//! `recovery` finds what earlier leaders may have committed, `lives` keeps from it what was signed
//! before the log last began, `replication` commits more,
//! `fifth_holder` hastens that when no standby helps,
//! `values` looks after what outlives its slot, `reconfiguration` changes the membership, and
//! `witnesses` lets keepers confirm reads.

mod admission;
#[cfg(feature = "model")]
mod essence;
mod fifth_holder;
mod inflow;
mod link;
mod lives;
mod patience;
mod reconfiguration;
mod recovery;
mod replication;
mod values;
mod witnesses;

use std::ops::Range;
use std::time::Duration;

use link::Link;
pub use link::Standing;
use lives::Lives;
use patience::{Patience, Wait};
pub use recovery::{Recovery, Shortfall};

use crate::messages::{Confirm, Prepare, Promise};
use crate::witness::{Fencing, Witnesses};
use crate::{
    AcceptorId, AcceptorSet, Ballot, Chain, Life, Opening, Quorums, Reply, Request, Round,
};
use crate::{Membership, Secured, Session, Signed, Signer, Slot, Tag, Unverified, Watermarks};

/// How many sessions an acceptor may end in a row before its Prepares are spaced out. Each costs
/// two signatures to check, so a liar could otherwise keep the keeper's thread busy.
const SESSIONS_BURST: u32 = 16;

/// These decide how soon a failure is noticed, never whether an answer is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Timing {
    pub heartbeat: Duration,
    /// An acceptor that says nothing for this long is given up on, and asked for a new promise.
    pub silence: Duration,
    /// The same for one that answers heartbeats while its disk does not.
    pub stall: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    quorums: Quorums,
    timing: Timing,
    signer: Signer,
    ballot: Signed<Ballot>,
    membership: Membership,
    phase: Phase,
    /// Of use during recovery.
    lives: Lives,
    fencing: Fencing,
    /// Those of its latest opening.
    named: Witnesses,
    /// Set when recovery ends.
    life: Life,
    /// What the keeper had committed, then what this term recovered, then what it proposed.
    chain: Chain,
    /// Where the chain ended when recovery did.
    recovered_end: Slot,
    committed: Slot,
    /// By standbys, or by earlier terms. See [`Leader::back_up`].
    backed_up: Secured,
    /// A quorum has had the shares of the slots below this.
    dispersed: Slot,
    /// By position.
    peers: Vec<Peer>,
    /// See [`Watermarks::veterans`].
    veterans: AcceptorSet,
    /// The last that were signed: for anyone, and for a fifth holder.
    watermarks: [Signed<Watermarks>; 2],
    counts_fifth_holders: bool,
    round: Round,
    round_begun_at: Duration,
    ticked_at: Duration,
    /// False while the keeper reports that it cannot do a leader's work.
    fit: bool,
    /// See [`Leader::set_unopposed`].
    is_unopposed: bool,
    /// When enough acceptors were last in touch that no rival could be elected without one.
    in_touch_at: Duration,
    outbid_by: Option<Ballot>,
    superseded_by: Option<Signed<Opening>>,
    /// Who has sent a forged signature since the keeper last asked.
    forgers: AcceptorSet,
    outbox: Vec<(AcceptorId, Request)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Recovering(recovery::Notes),
    Replicating { opening: Signed<Opening>, is_established: bool },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// Counts the sessions that have ended.
    attempt: u64,
    prepared_at: Option<Duration>,
    /// When its last Prepare would have been due, had they all been spaced out.
    paced_to: Duration,
    link: Option<Link>,
    patience: Patience,
}

/// One acceptor as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptorView<'a> {
    pub standing: Standing,
    pub matched: Slot,
    /// The first slot not yet sent to it.
    pub next: Option<Slot>,
    pub acknowledged_bytes: u64,
    pub answered: Round,
    pub heard_at: Duration,
    pub damaged: &'a [Range<Slot>],
    /// Trimmed slots whose live values it needs before it can vote.
    pub gap: Range<Slot>,
    pub session: Session,
    pub has_opening: bool,
}

impl AcceptorView<'_> {
    /// Whether it says that it has no sound share of `slot`.
    pub fn lacks(&self, slot: Slot) -> bool {
        self.next.is_none_or(|next| next <= slot)
            || self.damaged.iter().any(|slots| slots.contains(&slot))
    }
}

impl Timing {
    pub fn for_election_timeout(timeout: Duration) -> Self {
        Self { heartbeat: timeout / 14, silence: timeout * 3 / 2, stall: timeout * 5 }
    }
}

impl Leader {
    /// Begins phase 1. `committed` is the keeper's own log, which no acceptor can talk it out of.
    /// `known` is the latest opening that it knows to be of a genuine life, or one of the founders
    /// with no ballot.
    pub fn new(
        quorums: Quorums,
        timing: Timing,
        signer: Signer,
        ballot: Ballot,
        known: &Opening,
        committed: Chain,
        now: Duration,
    ) -> Self {
        assert!(ballot > known.ballot && known.membership.acceptors.len() == quorums.acceptors());
        Self {
            quorums,
            timing,
            ballot: signer.sign(ballot),
            signer,
            phase: Phase::Recovering(recovery::Notes::new(committed.start())),
            lives: Lives::new(known, &committed),
            fencing: Fencing::default(),
            named: Witnesses::default(),
            life: Life::default(),
            membership: known.membership.clone(),
            recovered_end: Slot::default(),
            committed: committed.end(),
            backed_up: Secured::default(),
            dispersed: Slot::default(),
            chain: committed,
            peers: vec![Peer::default(); quorums.positions().count()],
            veterans: AcceptorSet::default(),
            watermarks: Default::default(),
            counts_fifth_holders: false,
            round: Round::default(),
            round_begun_at: now,
            ticked_at: now,
            fit: true,
            is_unopposed: false,
            in_touch_at: now,
            outbid_by: None,
            superseded_by: None,
            forgers: AcceptorSet::default(),
            outbox: Vec::new(),
        }
    }

    pub fn ballot(&self) -> Ballot {
        *self.ballot.unverified()
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn committed(&self) -> Slot {
        self.committed
    }

    pub fn outbid_by(&self) -> Option<Ballot> {
        self.outbid_by
    }

    /// Whether so few acceptors have answered, for so long, that the term is useless.
    pub fn is_cut_off(&self, now: Duration) -> bool {
        now - self.in_touch_at > self.timing.stall
    }

    pub fn acceptor(&self, id: AcceptorId) -> Option<AcceptorView<'_>> {
        self.peers[id.index()].link.as_ref().map(|link| AcceptorView {
            standing: link.standing,
            matched: link.matched,
            next: link.inflights.as_ref().map(|inflights| inflights.next()),
            acknowledged_bytes: link.inflights.as_ref().map_or(0, |it| it.acknowledged_bytes()),
            answered: link.answered,
            heard_at: link.heard_at,
            damaged: &link.damaged,
            gap: link.gap.start..link.gap.end.min(self.chain.start()),
            session: link.session,
            has_opening: link.has_opening,
        })
    }

    /// Appends a slot that was just recovered or, once recovery is over, just dealt.
    pub fn extend(&mut self, tag: &Tag) {
        match &mut self.phase {
            Phase::Recovering(notes) => notes.failed.clear(),
            Phase::Replicating { .. } => assert_eq!(tag.dealing, self.ballot().dealing()),
        }
        self.chain.push(tag);
    }

    pub fn take_forgers(&mut self) -> AcceptorSet {
        std::mem::take(&mut self.forgers)
    }

    pub fn take_requests(&mut self) -> Vec<(AcceptorId, Request)> {
        std::mem::take(&mut self.outbox)
    }

    pub fn handle(&mut self, from: AcceptorId, reply: Reply, now: Duration) {
        self.note_timing(from, &reply, now);
        match reply {
            Reply::Promise(promise) => self.handle_promise(from, &promise, now),
            Reply::Confirmed(session, confirmed) => {
                let round = confirmed.round.min(self.round);
                if let Some(link) = self.heard(from, session, now) {
                    link.answered = link.answered.max(round);
                    link.set_damaged(&confirmed.damaged);
                    (link.low_on_space, link.room) = (confirmed.low_on_space, confirmed.room);
                }
            }
            Reply::Accepted { session, version, matched, gap, secured, veterans } => {
                let is_current =
                    self.opening().is_some_and(|it| it.unverified().rank().1 == version);
                let matched = matched.min(self.chain.end());
                if let Some(link) = self.heard(from, session, now)
                    && let Some(inflights) = &mut link.inflights
                {
                    inflights.acknowledge(matched, now);
                    link.has_opening |= is_current;
                    link.secured = link.secured.max(secured);
                    link.veterans.merge(veterans);
                    let lacks_names = !link.veterans.includes(link.told_veterans);
                    if !link.has_opening || link.secured < link.told_secured || lacks_names {
                        inflights.await_more(now);
                    }
                    let complete = if gap.is_empty() { matched } else { gap.start.min(matched) };
                    link.matched = link.matched.max(complete);
                    // An answer from before it skipped ahead may have been overtaken.
                    if matched >= link.gap.end {
                        // Only a liar's reaches further, and no later answer could then replace it.
                        link.gap = gap.start..gap.end.min(matched);
                    }
                }
            }
            Reply::Fetched(session, fetched) => self.handle_fetched(from, session, fetched, now),
            Reply::Lost(session) => {
                if self.heard(from, session, now).is_some() {
                    self.end_session(from);
                }
            }
            Reply::Outbid { promised } => self.handle_outbid(from, promised),
            Reply::Opening(_) | Reply::Probed(_) | Reply::Fragments(..) | Reply::Lacks(..) => {}
        }
        self.weigh_lives();
        self.admit(now);
        self.count_votes();
        self.find_fifth_holders();
    }

    /// Forgets the acceptor's incarnation and its votes, and asks for a new promise.
    pub fn end_session(&mut self, id: AcceptorId) {
        let peer = &mut self.peers[id.index()];
        *peer = Peer { attempt: peer.attempt + 1, prepared_at: None, link: None, ..*peer };
    }

    /// Call after handling replies, and at least once a heartbeat.
    pub fn tick(&mut self, fit: bool, now: Duration) {
        self.fit = fit;
        self.end_overdue_sessions(now);
        let heartbeat = self.timing.heartbeat;
        for id in self.quorums.positions().take(self.membership.positions().count()) {
            let peer = &mut self.peers[id.index()];
            if peer.link.is_none()
                && peer.prepared_at.is_none_or(|at| now - at >= heartbeat * 4)
                && peer.paced_to <= now + heartbeat * SESSIONS_BURST
            {
                (peer.prepared_at, peer.paced_to) = (Some(now), peer.paced_to.max(now) + heartbeat);
                let prepare = Prepare { ballot: self.ballot, attempt: peer.attempt };
                self.outbox.push((id, Request::Prepare(prepare)));
            }
        }
        if self.votes_of(self.links()) >= self.quorums.blocking() {
            self.in_touch_at = now;
        }
        let newcomer = self.links().any(|link| link.first_round > self.round);
        if newcomer || now - self.round_begun_at >= heartbeat {
            self.begin_round(now);
        }
    }

    /// Asks every acceptor whether the ballot still stands. See [`Leader::confirmed_round`].
    pub fn begin_round(&mut self, now: Duration) {
        self.round = self.next_round();
        self.round_begun_at = now;
        let healthy = self.fit && self.votes_of(self.links()) >= self.quorums.accept();
        for id in self.quorums.positions() {
            let watermarks = self.sign_watermarks_for(id);
            if let Some(link) = &self.peers[id.index()].link {
                let (round, admitted) = (self.round, link.is_voting());
                let confirm = Confirm { round, watermarks, healthy, admitted };
                self.outbox.push((id, Request::Confirm(link.session, confirm)));
            }
        }
    }

    pub fn next_round(&self) -> Round {
        Round(self.round.0 + 1)
    }

    fn handle_promise(&mut self, from: AcceptorId, promise: &Promise, now: Duration) {
        let peer = &self.peers[from.index()];
        let awaited = promise.session.ballot == self.ballot() && promise.attempt == peer.attempt;
        if !awaited || peer.prepared_at.is_none() || peer.link.is_some() {
            return;
        }
        let (opening, watermarks) =
            match (self.signer.verify(&promise.opening), self.signer.verify(&promise.watermarks)) {
                (Ok(opening), Ok(watermarks)) => (opening, watermarks),
                (Err(error), _) | (_, Err(error)) => return self.reject(from, error),
            };
        // What a later leader has committed need not be what this one recovers.
        let latest = opening.ballot.max(watermarks.ballot);
        if latest > self.ballot() {
            self.outbid_by = self.outbid_by.max(Some(latest));
            return self.end_session(from);
        }
        let link = Link::new(from, promise, (opening, watermarks), self.next_round(), now);
        self.peers[from.index()].link = Some(link);
        self.veterans.merge(watermarks.veterans);
        if self.is_replicating() {
            self.catch_up_with(watermarks, now);
            self.start_replicating_to(from, now);
        } else {
            self.lives.learn(&promise.opening, watermarks);
        }
    }

    fn handle_outbid(&mut self, from: AcceptorId, promised: Signed<Ballot>) {
        let was_asked = self.peers[from.index()].prepared_at.is_some();
        if was_asked && *promised.unverified() > self.outbid_by.unwrap_or(self.ballot()) {
            match self.signer.verify(&promised) {
                Ok(&rival) => self.outbid_by = Some(rival),
                Err(error) => self.reject(from, error),
            }
        }
    }

    fn reject(&mut self, from: AcceptorId, error: Unverified) {
        if error == Unverified::Forged {
            self.forgers.insert(from);
            if let Phase::Recovering(notes) = &mut self.phase {
                notes.forgers.insert(from);
            }
        }
        self.end_session(from);
    }

    fn is_replicating(&self) -> bool {
        matches!(self.phase, Phase::Replicating { .. })
    }

    /// An acceptor gets more than the usual time if the quorum cannot do without it, or if waiting
    /// holds nothing up. One that lies must not delay recovery for as long as it has taught us to wait.
    fn end_overdue_sessions(&mut self, now: Duration) {
        let Timing { silence, stall, .. } = self.timing;
        // If this keeper was paused, the wait says nothing about how slow an acceptor is.
        let stood_still = now - std::mem::replace(&mut self.ticked_at, now) > silence;
        let is_overdue =
            |link: &Link| link.wait(now).silent > silence || link.wait(now).stalled > stall;
        let is_needed =
            self.votes_of(self.links().filter(|link| !is_overdue(link))) < self.quorums.accept();
        let is_replicating = self.is_replicating();
        let may_wait = |wait: Wait| is_needed || is_replicating && wait.silent <= silence;
        for id in self.quorums.positions() {
            let Peer { link, patience, .. } = &mut self.peers[id.index()];
            if let Some(wait) = link.as_ref().filter(|link| is_overdue(link)).map(|it| it.wait(now))
                && (!may_wait(wait) || patience.is_spent(wait, silence, stall))
            {
                if !stood_still {
                    patience.give_up(wait, silence, now);
                }
                self.end_session(id);
            }
        }
    }

    fn note_timing(&mut self, from: AcceptorId, reply: &Reply, now: Duration) {
        let Peer { link, patience, .. } = &mut self.peers[from.index()];
        match (reply, link) {
            (Reply::Confirmed(..), None) => patience.hear_late(false, now),
            (Reply::Accepted { .. } | Reply::Fetched(..), None) => patience.hear_late(true, now),
            (Reply::Confirmed(_, it), _) if it.round == self.round => patience.hear_promptly(),
            _ => {}
        }
    }

    /// The link that a reply belongs to, unless its session has ended.
    fn heard(&mut self, from: AcceptorId, session: Session, now: Duration) -> Option<&mut Link> {
        let link = self.peers[from.index()].link.as_mut()?;
        (link.session == session).then(|| {
            link.heard_at = now;
            link
        })
    }

    fn links(&self) -> impl Iterator<Item = &Link> + Clone {
        self.peers.iter().filter_map(|peer| peer.link.as_ref())
    }

    fn is_incoming(&self, link: &Link) -> bool {
        link.id == self.membership.incoming_position()
    }

    fn votes_of<'a>(&self, links: impl Iterator<Item = &'a Link>) -> usize {
        self.membership.votes(links.map(|link| link.id))
    }

    /// The highest value that admitted acceptors with `votes` between them have reached.
    fn reached_by<T: Ord>(&self, votes: usize, value: impl Fn(&Link) -> Option<T>) -> Option<T> {
        let voters = self.links().filter(|link| link.is_voting());
        let mut values = Vec::from_iter(voters.filter_map(|link| Some((value(link)?, link.id))));
        values.sort_unstable();
        let mut ahead = Vec::new();
        values.into_iter().rev().find_map(|(value, id)| {
            ahead.push(id);
            (self.membership.votes(ahead.iter().copied()) >= votes).then_some(value)
        })
    }
}
