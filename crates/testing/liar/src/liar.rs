//! The [`Liar`] turns the lies that are in force into messages.

use std::time::Duration;

use bytes::Bytes;
use paxos::acceptor::Seat;
use paxos::messages::{Accept, Confirmed, Fetched, Fragments, Probed, Promise, Relayed};
use paxos::{Ballot, Incarnation, KeeperId, Opening, Reply, Request, Round, Session, Signed};
use paxos::{Displaced, Fragment, Slot, Statement, Watermarks};
use rand::{Rng, RngExt};
use serde::de::DeserializeOwned;

use crate::forgery;
use crate::lie::Lie::{self, *};
use crate::loot::Loot;
use crate::plot::Plot;
use crate::stage::Stage;

/// Enough that one of them arrives between any two honest answers.
const FALSE_PROBES_MAX: u64 = 100;

/// At a thousand requests a second, more than one thread can send.
const SPAM: usize = 2000;

pub struct Liar {
    seat: Seat,
    stage: Stage,
    loot: Loot,
    election_timeout: Duration,
    /// What it would promise if it had stored all that it was sent.
    memory: Promise,
    /// The opening in its last promise.
    claimed: Opening,
    /// The last that it was addressed in.
    session: Session,
    /// The first round that it confirmed in its latest session.
    first_round: Option<Round>,
    ballots_invented: u64,
}

/// What becomes of a request.
pub struct Heard {
    /// For the honest acceptor, whose reply then goes through [`Liar::distort`].
    pub pass_on: Option<Request>,
    pub replies: Vec<Outgoing>,
}

/// For the keeper that asked.
pub struct Outgoing {
    pub reply: Reply,
    pub delay: Duration,
}

impl Liar {
    pub fn new(seat: Seat, plot: Plot, loot: Loot, election_timeout: Duration) -> Self {
        let session = Session { ballot: Ballot::default(), incarnation: Incarnation(0) };
        let (attempt, proven, opening, watermarks, end, displaced, damaged) = Default::default();
        Self {
            seat,
            stage: Stage::new(plot),
            loot,
            election_timeout,
            memory: Promise {
                session,
                attempt,
                proven,
                opening,
                watermarks,
                end,
                displaced,
                refill_end: Slot(0),
                damaged,
            },
            claimed: Opening::default(),
            session,
            first_round: None,
            ballots_invented: 0,
        }
    }

    pub fn change_plot(&mut self, plot: Plot) {
        self.stage = Stage::new(plot);
    }

    pub fn hear(&mut self, from: KeeperId, mut request: Request, rng: &mut impl Rng) -> Heard {
        self.loot.take_from(&request);
        self.stage.follow(from, &request);
        self.remember(&request);
        let lies = &self.stage.lies(from, rng);
        let mut replies = self.volunteer(&request, lies, rng);
        let mut pass_on = true;
        if let Some(reply) = self.answer(&request, lies, rng) {
            replies.extend(self.say(from, reply, lies, rng));
            pass_on = !matches!(request, Request::Fetch(..) | Request::FetchFragments(..));
        }
        pass_on &= match request {
            Request::Accept(..) | Request::Repair(..) | Request::Backfill(..) => {
                !lies.contains(&AgreeWithoutStoring)
            }
            Request::Fetch(..) => !lies.contains(&IgnoreFetches),
            Request::FetchFragments(..) => !ignores_fragment_fetches(lies),
            _ => true,
        };
        if lies.contains(&DiscardFragments) {
            discard_fragments(&mut request);
        }
        Heard { pass_on: pass_on.then_some(request), replies }
    }

    pub fn distort(&mut self, to: KeeperId, reply: Reply, rng: &mut impl Rng) -> Vec<Outgoing> {
        let lies = &self.stage.lies(to, rng);
        if let Reply::Promise(promise) = &reply {
            self.memory.session = promise.session;
        }
        match reply {
            // It has answered for itself.
            Reply::Probed(_) | Reply::Opening(_) | Reply::Fetched(..) | Reply::Fragments(..) => {}
            _ if agrees(lies) => return Vec::new(),
            _ => {}
        }
        Vec::from_iter(self.say(to, reply, lies, rng))
    }

    fn remember(&mut self, request: &Request) {
        let memory = &mut self.memory;
        match request {
            Request::Probe(_) | Request::Retire(_) | Request::Spread(..) => {}
            Request::Prepare(prepare) => self.session.ballot = *prepare.ballot.unverified(),
            Request::Confirm(session, _) | Request::Fetch(session, ..) => self.session = *session,
            Request::Repair(session, _)
            | Request::FetchFragments(session, _)
            | Request::Backfill(session, _)
            | Request::Release(session, _) => self.session = *session,
            Request::Accept(session, accept) => {
                self.session = *session;
                if let Some(opening) = &accept.opening {
                    memory.opening = (**opening).clone();
                }
                memory.watermarks = accept.watermarks;
                memory.end = accept.first + accept.shares.len() as u64;
            }
        }
    }

    /// What it says besides its answer.
    fn volunteer(&mut self, request: &Request, lies: &[Lie], rng: &mut impl Rng) -> Vec<Outgoing> {
        let mut replies = Vec::new();
        if matches!(request, Request::Retire(_)) {
            return replies;
        }
        let is_probe = matches!(request, Request::Probe(_));
        for lie in lies {
            match lie {
                Occupied if is_probe => {
                    let count = self.stage.plot.flood.min(FALSE_PROBES_MAX) as u32;
                    for step in 0..count {
                        let (promised, leaderless_for) = (self.invent_ballot(rng), Duration::ZERO);
                        let reply =
                            Reply::Probed(Probed { promised, leaderless_for, ..Probed::default() });
                        let delay = self.election_timeout / 7 * step / count;
                        replies.push(Outgoing { reply, delay });
                    }
                }
                StolenBallot => {
                    let stolen = self.loot.piles().ballots.pick(rng);
                    let promised = self.pass_off(stolen.unwrap_or_default(), rng);
                    let probed = Probed { promised, ..Probed::default() };
                    let outbid = Reply::Outbid { promised };
                    replies.push(if is_probe { Reply::Probed(probed) } else { outbid }.into());
                }
                StolenOpening if is_probe => {
                    let stolen = self.loot.piles().openings.pick(rng);
                    let shown = stolen.map(|it| Reply::Opening(Box::new(self.pass_off(it, rng))));
                    replies.extend(shown.map(Outgoing::from));
                }
                ForgedOpening if is_probe => {
                    let (genuine, shard) = (&self.memory.opening, self.seat.shard);
                    let membership = forgery::membership(&genuine.unverified().membership);
                    let forged = Opening { membership, ..genuine.unverified().clone() };
                    let forged = forgery::resign(genuine, shard, &forged);
                    replies.push(Reply::Opening(Box::new(forged)).into());
                }
                Replay => replies.extend(self.replay(request, rng).map(Outgoing::from)),
                Outbid if !is_probe => {
                    replies.push(Reply::Outbid { promised: self.invent_ballot(rng) }.into());
                }
                Spam => {
                    let spam = [
                        Reply::Accepted {
                            session: self.session,
                            version: self.memory.opening.unverified().membership.version,
                            matched: self.memory.end,
                            gap: Default::default(),
                            secured: Slot::LIMIT,
                            veterans: paxos::AcceptorSet::ALL,
                        },
                        Reply::Outbid { promised: self.invent_ballot(rng) },
                    ];
                    let kinds = if rng.random() { &spam[..1] } else { &spam };
                    replies.extend(kinds.iter().cycle().take(SPAM).cloned().map(Outgoing::from));
                }
                Bloat
                    if is_probe || matches!(request, Request::Confirm(..) | Request::Fetch(..)) =>
                {
                    let first = match request {
                        Request::Fetch(_, slots, ..) => slots.start,
                        _ => self.memory.end,
                    };
                    let fetched = forgery::bloat(self.seat, &self.claimed, first);
                    replies.push(Reply::Fetched(self.session, fetched).into());
                }
                Lost if !is_probe => replies.push(Reply::Lost(self.session).into()),
                _ => {}
            }
        }
        replies
    }

    /// Its own answer, if it does not want the honest one.
    fn answer(&mut self, request: &Request, lies: &[Lie], rng: &mut impl Rng) -> Option<Reply> {
        Some(match request {
            Request::Fetch(..) if lies.contains(&IgnoreFetches) => return None,
            Request::Fetch(session, slots, ..) => {
                let (seat, claimed, flood) = (self.seat, &self.claimed, self.stage.plot.flood);
                let mut stolen = || self.loot.piles().shares.pick(rng).map(|share| share.body);
                let fetched = if lies.contains(&EmptyShares) {
                    forgery::shares(seat, claimed, slots, flood, Bytes::new)
                } else if lies.contains(&StolenShares) {
                    forgery::shares(seat, claimed, slots, 8, || stolen().unwrap_or_default())
                } else if lies.contains(&NoProgress) {
                    Fetched { slots: slots.start..slots.start, shares: Vec::new() }
                } else if lies.contains(&AgreeWithoutStoring) {
                    Fetched { slots: slots.clone(), shares: Vec::new() }
                } else {
                    return None;
                };
                Reply::Fetched(*session, fetched)
            }
            Request::FetchFragments(session, addresses)
                if lies.contains(&AgreeWithoutStoring) && !ignores_fragment_fetches(lies) =>
            {
                let range = addresses.iter().next()?..addresses.iter().last()?.next();
                Reply::Fragments(*session, Fragments { range, fragments: Vec::new() })
            }
            _ if !agrees(lies) => return None,
            Request::Prepare(prepare) => {
                let session = Session { ballot: self.session.ballot, ..self.memory.session };
                let promise = Promise { session, attempt: prepare.attempt, ..self.memory.clone() };
                Reply::Promise(Box::new(promise))
            }
            Request::Confirm(session, confirm) => {
                let (round, damaged) = (confirm.round, Vec::new());
                Reply::Confirmed(
                    *session,
                    Confirmed { round, damaged, low_on_space: false, room: Default::default() },
                )
            }
            Request::Accept(session, _) => {
                let version = self.memory.opening.unverified().membership.version;
                Reply::Accepted {
                    session: *session,
                    version,
                    matched: self.memory.end,
                    gap: Default::default(),
                    secured: Slot::LIMIT,
                    veterans: paxos::AcceptorSet::ALL,
                }
            }
            Request::Probe(_)
            | Request::Repair(..)
            | Request::Retire(_)
            | Request::Spread(..)
            | Request::FetchFragments(..)
            | Request::Backfill(..)
            | Request::Release(..) => {
                return None;
            }
        })
    }

    fn say(
        &mut self,
        to: KeeperId,
        mut reply: Reply,
        lies: &[Lie],
        rng: &mut impl Rng,
    ) -> Option<Outgoing> {
        if !matches!(reply, Reply::Probed(_) | Reply::Confirmed(..)) || rng.random_ratio(1, 20) {
            self.loot.piles().replies.add(&reply);
        }
        let honest = matches!(reply, Reply::Promise(_)).then(|| reply.clone());
        lies.iter().for_each(|&lie| self.falsify(&mut reply, lie, rng));
        if let Reply::Promise(promise) = &reply {
            self.first_round = None;
            self.claimed = promise.opening.unverified().clone();
            if honest.as_ref() != Some(&reply) {
                self.stage.fooled.insert(to);
            }
        }
        if lies.contains(&Garble) {
            reply = forgery::garble(reply, rng)?;
        }
        // In hundredths of the election timeout. A keeper gives up on silence after 150.
        let delay = match reply {
            _ if lies.contains(&Delay) => [10, 45, 140, 480][rng.random_range(0..4)],
            Reply::Fetched(..) if lies.contains(&NoProgress) => rng.random_range(5..50),
            _ => 0,
        };
        let delay = self.election_timeout * delay / 100;
        (!lies.contains(&Silence)).then_some(Outgoing { reply, delay })
    }

    fn falsify(&mut self, reply: &mut Reply, lie: Lie, rng: &mut impl Rng) {
        match (lie, reply) {
            (Vacant, Reply::Probed(probed)) => {
                (probed.leaderless_for, probed.leader_has_left) = (Duration::MAX, true);
                probed.scores.clear();
            }
            (Occupied, Reply::Probed(probed)) => {
                let old = self.loot.piles().scores.pick(rng);
                probed.scores =
                    Vec::from_iter(old.map(|score| Relayed { score, age: Duration::ZERO }));
            }
            (LowOnSpace, Reply::Probed(probed)) => probed.low_on_space = true,
            (Overclaim, Reply::Probed(probed)) => probed.sent_at = Duration::MAX,
            (Overclaim, Reply::Confirmed(_, confirmed)) => confirmed.round = Round(u64::MAX),
            (Overclaim, Reply::Accepted { version, matched, .. }) => {
                *version = version.saturating_add(rng.random_ratio(1, 4).into());
                *matched = far_beyond(*matched, rng);
            }
            (Wiped, reply @ Reply::Opening(_)) => {
                let (promised, leaderless_for) = (Signed::default(), Duration::MAX);
                *reply = Reply::Probed(Probed { promised, leaderless_for, ..Probed::default() });
            }
            (Overclaim, Reply::Fetched(_, it)) => it.slots.end = far_beyond(it.slots.end, rng),
            (StaleRound, Reply::Confirmed(_, confirmed)) => {
                confirmed.round = *self.first_round.get_or_insert(confirmed.round);
            }
            (Lag, Reply::Accepted { matched, .. }) => *matched = Slot(*matched - Slot(50)),
            (LowOnSpace, Reply::Confirmed(_, confirmed)) => {
                confirmed.low_on_space = true;
                confirmed.room =
                    paxos::Room { is_critical: true, bytes: 0, is_self_imposed: false };
            }
            (Damaged, Reply::Confirmed(_, confirmed)) => {
                let mut any = || Slot(rng.random_range(0..=self.memory.end.0));
                let (start, end) = (any(), any());
                // Out of order, and half the time backwards.
                confirmed.damaged = vec![start..end, end..far_beyond(end, rng), Slot(0)..start];
            }
            (Withhold, Reply::Fetched(_, fetched)) => fetched.shares.clear(),
            (ForgedShares, Reply::Fetched(_, fetched)) => {
                fetched.shares.iter_mut().for_each(|it| *it = forgery::share(it, rng));
            }
            (WithholdFragments, reply @ (Reply::Fetched(..) | Reply::Fragments(..))) => {
                fragments_in(reply).into_iter().for_each(Vec::clear);
            }
            (ForgedFragments, reply @ (Reply::Fetched(..) | Reply::Fragments(..))) => {
                for fragments in fragments_in(reply) {
                    let stolen = self.loot.piles().fragments.pick(rng);
                    forgery::fragments(fragments, stolen, rng);
                }
            }
            (DiscardFragments | HideDamage, Reply::Confirmed(_, confirmed)) => {
                confirmed.damaged.clear()
            }
            (FalseGap, Reply::Accepted { matched, gap, .. }) => {
                let [start, end] = [(); 2].map(|()| Slot(rng.random_range(0..=matched.0)));
                *gap = start..far_beyond(end, rng);
            }
            (_, Reply::Promise(promise)) => self.falsify_promise(promise, lie, rng),
            _ => {}
        }
    }

    fn falsify_promise(&mut self, promise: &mut Promise, lie: Lie, rng: &mut impl Rng) {
        let Promise { session, proven, opening, watermarks, end, displaced, damaged, .. } = promise;
        let (shard, genuine, held) = (self.seat.shard, *watermarks.unverified(), *end);
        let mut forge = |committed, trim| {
            let statement = Watermarks { committed, trim, ..genuine };
            *watermarks = forgery::resign(watermarks, shard, &statement);
        };
        match lie {
            TrimmedToEnd => forge(held, held),
            TrimmedToCommit => forge(genuine.committed, Slot(genuine.committed - Slot(8))),
            ForgedCommit => forge(far_beyond(held, rng), genuine.trim),
            ForgedOpening => {
                let slots = genuine.trim.min(Slot::LIMIT)..held.min(Slot::LIMIT);
                let forged = forgery::opening(
                    session.ballot,
                    opening.unverified().membership.clone(),
                    slots,
                );
                *opening = forgery::resign(opening, shard, &forged);
            }
            StolenOpening => {
                let stolen = self.loot.piles().openings.pick(rng);
                *opening = self.pass_off(stolen.unwrap_or_default(), rng);
            }
            StolenWatermarks => {
                let stolen = self.loot.piles().watermarks.pick(rng);
                *watermarks = self.pass_off(stolen.unwrap_or_default(), rng);
            }
            Proven => *proven = true,
            Wiped => (*opening, *watermarks, *end, *displaced) = Default::default(),
            DiscardFragments | HideDamage => damaged.clear(),
            ShortLog => *end = Slot(held - Slot(rng.random_range(1..20))),
            EndlessLog => *end = Slot([1 << 40, u64::MAX][rng.random_range(0..2)]),
            Damaged => *damaged = Vec::from([Slot(0)..held]),
            FalseDisplaced => {
                *end = Slot(held - Slot(rng.random_range(0..4)));
                let stolen = self.loot.piles().openings.pick(rng).filter(|_| rng.random());
                let dealing = stolen.as_ref().unwrap_or(opening).unverified().dealing(*end);
                let dealing = dealing.unwrap_or(session.ballot.dealing());
                *displaced = Some(Displaced { dealing, end: far_beyond(held, rng) });
            }
            FalseRefill => promise.refill_end = far_beyond(held, rng),
            _ => {}
        }
    }

    fn replay(&self, request: &Request, rng: &mut impl Rng) -> Option<Reply> {
        let mut reply = self.loot.piles().replies.pick(rng)?;
        match (&mut reply, request) {
            (Reply::Promise(promise), Request::Prepare(prepare)) => {
                (promise.session.ballot, promise.attempt) = (self.session.ballot, prepare.attempt);
            }
            (Reply::Fetched(session, fetched), Request::Fetch(_, slots, ..)) => {
                (*session, fetched.slots.start) = (self.session, slots.start);
            }
            (Reply::Fragments(session, fetched), Request::FetchFragments(_, addresses)) => {
                (*session, fetched.range.start) = (self.session, addresses.iter().next()?);
            }
            (Reply::Confirmed(session, _) | Reply::Accepted { session, .. }, _) => {
                *session = self.session;
            }
            _ => {}
        }
        Some(reply)
    }

    fn invent_ballot(&mut self, rng: &mut impl Rng) -> Signed<Ballot> {
        self.ballots_invented += 1;
        let next = self.stage.latest.0.number.max(self.session.ballot.number) + 1;
        let number = if rng.random_ratio(1, 1000) { u64::MAX } else { next };
        let genuine = self.loot.piles().ballots.pick(rng).unwrap_or_default();
        forgery::resign(&genuine, self.seat.shard, &Ballot { number, nonce: self.ballots_invented })
    }

    /// What came from another shard is shown as it is, or labelled as this one's.
    fn pass_off<T: Statement + DeserializeOwned>(
        &self,
        stolen: Signed<T>,
        rng: &mut impl Rng,
    ) -> Signed<T> {
        if rng.random() {
            return stolen;
        }
        forgery::resign(&stolen, self.seat.shard, stolen.unverified())
    }
}

impl From<Reply> for Outgoing {
    fn from(reply: Reply) -> Self {
        Self { reply, delay: Duration::ZERO }
    }
}

fn agrees(lies: &[Lie]) -> bool {
    lies.contains(&Agree) || lies.contains(&AgreeWithoutStoring)
}

fn ignores_fragment_fetches(lies: &[Lie]) -> bool {
    lies.contains(&IgnoreFetches) || lies.contains(&IgnoreFragmentFetches)
}

fn discard_fragments(request: &mut Request) {
    match request {
        Request::Accept(_, Accept { shares, .. }) | Request::Repair(_, shares) => {
            shares.iter_mut().for_each(|share| share.fragments.clear());
        }
        Request::Backfill(_, backfill) => backfill.fragments.clear(),
        _ => {}
    }
}

fn fragments_in(reply: &mut Reply) -> Vec<&mut Vec<Fragment>> {
    match reply {
        Reply::Fetched(_, it) => it.shares.iter_mut().map(|share| &mut share.fragments).collect(),
        Reply::Fragments(_, it) => vec![&mut it.fragments],
        _ => Vec::new(),
    }
}

fn far_beyond(slot: Slot, rng: &mut impl Rng) -> Slot {
    Slot(slot.0.saturating_add([0, 1, 5, 1 << 40, u64::MAX][rng.random_range(0..5)]))
}
