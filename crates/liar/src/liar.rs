//! The [`Liar`] follows its plot, and turns each lie in force into messages.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use paxos::acceptor::Seat;
use paxos::messages::{Fetched, Probed, Promise};
use paxos::{Ballot, Chain, DealingId, KeeperId, Reply, Request, Share, Slot, Tag};
use rand::{Rng, RngExt};

use crate::{Audience, Cue, Lie, Loot, Plot, forgery};

/// About as many as fit in one frame.
const EMPTY_SHARES: u64 = 50_000;

pub struct Liar {
    seat: Seat,
    plot: Plot,
    loot: Loot,
    election_timeout: Duration,
    act: usize,
    proposals: u32,
    latest: Ballot,
    fooled: BTreeSet<KeeperId>,
    /// What its last promise said that it holds.
    claimed: Chain,
    inventions: u64,
}

/// What becomes of a request.
pub struct Heard {
    /// For the honest acceptor, whose reply then goes through [`Liar::distort`].
    pub pass_on: Option<Request>,
    pub replies: Vec<Outgoing>,
}

pub struct Outgoing {
    pub reply: Reply,
    pub delay: Duration,
}

impl Liar {
    pub fn new(seat: Seat, plot: Plot, loot: Loot, election_timeout: Duration) -> Self {
        Self {
            seat,
            plot,
            loot,
            election_timeout,
            act: 0,
            proposals: 0,
            latest: Ballot::default(),
            fooled: BTreeSet::new(),
            claimed: Chain::default(),
            inventions: 0,
        }
    }

    pub fn hear(&mut self, from: KeeperId, request: Request, rng: &mut impl Rng) -> Heard {
        self.loot.take_from(&request);
        self.follow_the_plot(&request);
        let mut replies = Vec::new();
        match &request {
            Request::Probe if self.tells(Lie::Occupied, from) => {
                for step in 0..100 {
                    let probed =
                        Probed { promised: self.invent_ballot(), leaderless_for: Duration::ZERO };
                    let delay = self.election_timeout / 7 * step / 100;
                    replies.push(Outgoing { reply: Reply::Probed(probed), delay });
                }
            }
            Request::Probe => {}
            _ if self.tells(Lie::Outbid, from) => {
                replies.push(Reply::Outbid { promised: self.invent_ballot() }.into());
            }
            Request::Fetch(session, slots) if self.tells(Lie::EmptyShares, from) => {
                let reply = Reply::Fetched(*session, self.empty_shares(slots));
                return Heard { pass_on: None, replies: vec![reply.into()] };
            }
            Request::Fetch(session, slots) if self.tells(Lie::NoProgress, from) => {
                let nothing = Fetched { slots: slots.start..slots.start, shares: Vec::new() };
                let delay = self.election_timeout / rng.random_range(2..20);
                let replies = vec![Outgoing { reply: Reply::Fetched(*session, nothing), delay }];
                return Heard { pass_on: None, replies };
            }
            _ => {}
        }
        Heard { pass_on: Some(request), replies }
    }

    pub fn distort(&mut self, to: KeeperId, mut reply: Reply, _: &mut impl Rng) -> Vec<Outgoing> {
        if let Reply::Promise(promise) = &mut reply {
            let honest = promise.clone();
            self.distort_promise(to, promise);
            if *promise != honest {
                self.fooled.insert(to);
            }
            self.claimed = promise.hard_state.chain().clone();
        }
        vec![reply.into()]
    }

    fn follow_the_plot(&mut self, request: &Request) {
        let is_campaign = matches!(request, Request::Prepare(it) if it.ballot > self.latest);
        match request {
            Request::Prepare(prepare) => self.latest = self.latest.max(prepare.ballot),
            Request::Accept(_, accept) if !accept.shares.is_empty() => self.proposals += 1,
            _ => {}
        }
        if match self.plot.0[self.act].until {
            Cue::Campaign => is_campaign,
            Cue::Proposals(count) => self.proposals >= count,
            Cue::Never => false,
        } {
            (self.act, self.proposals) = ((self.act + 1) % self.plot.0.len(), 0);
        }
    }

    fn tells(&self, lie: Lie, to: KeeperId) -> bool {
        let includes = |audience| audience == Audience::All || self.fooled.contains(&to);
        self.plot.0[self.act].lies.iter().any(|&(it, audience)| it == lie && includes(audience))
    }

    fn invent_ballot(&mut self) -> Ballot {
        self.inventions += 1;
        Ballot { number: self.loot.highest_ballot().number + 1, nonce: self.inventions }
    }

    fn distort_promise(&self, to: KeeperId, promise: &mut Promise) {
        let Promise { hard_state, committed, session, proven, .. } = promise;
        let end = hard_state.chain().end();
        let near_commit = Slot(committed.0.saturating_sub(8));
        for (lie, trim) in [(Lie::TrimmedToEnd, end), (Lie::TrimmedToCommit, near_commit)] {
            if self.tells(lie, to) {
                forgery::edit(hard_state, |raw| {
                    raw.dealings.trim(trim);
                    raw.accepted.trim(trim);
                });
            }
        }
        if self.tells(Lie::ForeignChain, to) {
            (*committed, *proven) = (Slot(0), true);
            forgery::edit(hard_state, |raw| {
                raw.dealings.fill(DealingId(1));
                raw.accepted.fill(session.ballot);
            });
        }
        if self.tells(Lie::EndlessChain, to) && end > hard_state.chain().start() {
            forgery::edit(hard_state, |raw| {
                (raw.dealings.end, raw.accepted.end) = (Slot(1 << 40), Slot(1 << 40));
            });
        }
    }

    fn empty_shares(&self, asked: &Range<Slot>) -> Fetched {
        let Seat { cluster, shard, number } = self.seat;
        let slots = asked.start..asked.end.min(asked.start + EMPTY_SHARES);
        let share = |slot| {
            let (dealing, previous) = (self.claimed.dealing(slot)?, self.claimed.previous(slot)?);
            Some(Share::new(Tag { cluster, shard, slot, dealing, previous }, number, Bytes::new()))
        };
        let shares = (slots.start.0..slots.end.0).map(Slot).filter_map(share).collect();
        Fetched { slots, shares }
    }
}

impl From<Reply> for Outgoing {
    fn from(reply: Reply) -> Self {
        Self { reply, delay: Duration::ZERO }
    }
}
