//! The [`Liars`] are acceptors that change their replies. They share all that they are sent, and
//! lack only the keepers' key.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use model::Machine;
use paxos::acceptor::Write;
use paxos::messages::{Confirmed, Fetched, Promise};
use paxos::{AcceptorId, Ballot, Opening, Reply, Request, Round, Session, ShardId, Share, Signed};
use paxos::{Slot, Tag, TestKey, Watermarks};

/// The body of a forged share.
pub const FORGED: Bytes = Bytes::from_static(b"forged");

/// A script writes these in kebab case, as in `lie 6-7 claim-more forge-shares`.
#[derive(Clone, Copy, PartialEq)]
pub enum Lie {
    /// Promises, confirms and acknowledges whatever any leader asks, and stores nothing.
    SayYes,
    /// Says that it holds no slot.
    Deny,
    /// Says that it holds a hundred slots more than it does.
    ClaimMore,
    /// Never answers a Fetch.
    WithholdShares,
    /// Sends wrong bytes for every slot asked, under a good checksum.
    ForgeShares,
    /// Answers each round with the number of the first that it heard in the session.
    RepeatRound,
    /// Promises with the first opening and watermarks that any liar was sent.
    ReplayFirst,
    /// The same with the last.
    ReplayLast,
    /// Promises with the last watermarks that any liar was sent, and with no opening.
    ReplayWatermarks,
    /// Promises with a trim point at the end of its log, under a key of its own.
    ForgeTrim,
    /// Promises with an empty opening that outranks all earlier ones, under a key of its own.
    ForgeOpening,
    /// Says that it has promised the highest ballot there is, under a key of its own.
    ForgeBallot,
}

#[derive(Default)]
pub struct Liars {
    lies: BTreeMap<AcceptorId, Vec<Lie>>,
    openings: Vec<Signed<Opening>>,
    watermarks: Vec<Signed<Watermarks>>,
    first_rounds: BTreeMap<(AcceptorId, Ballot), Round>,
}

impl Liars {
    /// In place of any earlier ones.
    pub fn tell(&mut self, id: AcceptorId, lies: &[Lie]) {
        self.lies.insert(id, lies.to_vec());
    }

    /// Like [`Machine::handle`], for any acceptor.
    pub fn handle(
        &mut self,
        id: AcceptorId,
        machine: &mut Machine,
        request: &Request,
        now: Duration,
    ) -> (Vec<Write>, Option<Reply>) {
        let Some(lies) = self.lies.get(&id).cloned() else {
            return machine.handle(request.clone(), now);
        };
        self.overhear(request);
        let yes = lies.contains(&Lie::SayYes).then(|| yes(request, machine)).flatten();
        let (writes, reply) =
            yes.map_or_else(|| machine.handle(request.clone(), now), |yes| (Vec::new(), Some(yes)));
        let twist = |reply| lies.iter().try_fold(reply, |reply, &lie| self.twist(id, lie, reply));
        (writes, reply.and_then(twist))
    }

    fn overhear(&mut self, request: &Request) {
        let watermarks = match request {
            Request::Accept(_, accept) => {
                self.openings.extend(accept.opening.as_deref().cloned());
                accept.watermarks
            }
            Request::Confirm(_, confirm) => confirm.watermarks,
            _ => return,
        };
        self.watermarks.extend((watermarks != Signed::default()).then_some(watermarks));
    }

    fn twist(&mut self, id: AcceptorId, lie: Lie, mut reply: Reply) -> Option<Reply> {
        let forger = TestKey(2).signer(ShardId::default());
        let top = Ballot { number: u64::MAX, nonce: 'z'.into() };
        match (lie, &mut reply) {
            (Lie::Deny, Reply::Promise(promise)) => promise.end = Slot(0),
            (Lie::ClaimMore, Reply::Promise(promise)) => promise.end = promise.end + 100,
            (Lie::WithholdShares, Reply::Fetched(..)) => return None,
            (Lie::ForgeShares, Reply::Fetched(_, Fetched { slots, shares })) => {
                let opening = self.openings.last().expect("a liar has heard an opening");
                let forge = |slot| {
                    let dealing = opening.unverified().dealing(slot)?;
                    let previous = opening.unverified().previous(slot).unwrap_or_default();
                    Some(Share::new(Tag { slot, dealing, previous, ..Tag::default() }, id, FORGED))
                };
                *shares = (slots.start.0..slots.end.0).map(Slot).filter_map(forge).collect();
            }
            (Lie::RepeatRound, Reply::Confirmed(session, Confirmed { round, .. })) => {
                *round = *self.first_rounds.entry((id, session.ballot)).or_insert(*round);
            }
            (Lie::ReplayFirst, Reply::Promise(promise)) => {
                promise.opening = self.openings.first()?.clone();
                promise.watermarks = *self.watermarks.first()?;
            }
            (Lie::ReplayLast, Reply::Promise(promise)) => {
                promise.opening = self.openings.last()?.clone();
                promise.watermarks = *self.watermarks.last()?;
            }
            (Lie::ReplayWatermarks, Reply::Promise(promise)) => {
                (promise.opening, promise.watermarks) =
                    (Signed::default(), *self.watermarks.last()?);
            }
            (Lie::ForgeTrim, Reply::Promise(promise)) => {
                let (committed, trim) = (promise.end, promise.end);
                let watermarks = Watermarks { committed, trim, ..*promise.watermarks.unverified() };
                promise.watermarks = forger.sign(watermarks);
            }
            (Lie::ForgeOpening, Reply::Promise(promise)) => {
                let ballot = Ballot { number: promise.session.ballot.number - 1, ..top };
                promise.opening = forger.sign(Opening { ballot, ..Opening::default() });
            }
            (Lie::ForgeBallot, Reply::Probed(probed)) => probed.promised = forger.sign(top),
            (Lie::ForgeBallot, _) => reply = Reply::Outbid { promised: forger.sign(top) },
            _ => {}
        }
        Some(reply)
    }
}

/// What the leader hopes to hear. None for a request that needs no lie.
fn yes(request: &Request, machine: &Machine) -> Option<Reply> {
    match request {
        Request::Prepare(prepare) => {
            let hard_state = machine.acceptor().hard_state();
            let ballot = *prepare.ballot.unverified();
            Some(Reply::Promise(Box::new(Promise {
                session: Session { ballot, incarnation: machine.incarnation() },
                attempt: prepare.attempt,
                proven: true,
                opening: hard_state.opening.clone(),
                watermarks: hard_state.watermarks,
                end: hard_state.end,
                displaced: hard_state.displaced,
                refill_end: Slot(0),
                damaged: Vec::new(),
            })))
        }
        Request::Confirm(session, confirm) => {
            let answer = Confirmed {
                round: confirm.round,
                damaged: vec![],
                low_on_space: false,
                room: Default::default(),
            };
            Some(Reply::Confirmed(*session, answer))
        }
        Request::Accept(session, accept) => {
            let matched = accept.first + accept.shares.len() as u64;
            let version =
                accept.opening.as_ref().map_or(0, |it| it.unverified().membership.version);
            Some(Reply::Accepted {
                session: *session,
                version,
                matched,
                gap: Default::default(),
                secured: paxos::Secured::firmly(Slot::LIMIT),
                veterans: paxos::AcceptorSet::ALL,
            })
        }
        Request::Fetch(session, slots, ..) => {
            Some(Reply::Fetched(*session, machine.fetch(slots.clone())))
        }
        Request::Probe(_)
        | Request::Repair(..)
        | Request::Retire(_)
        | Request::Spread(..)
        | Request::FetchFragments(..)
        | Request::Backfill(..)
        | Request::Release(..) => None,
    }
}

impl FromStr for Lie {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Ok(match name {
            "say-yes" => Self::SayYes,
            "deny" => Self::Deny,
            "claim-more" => Self::ClaimMore,
            "withhold-shares" => Self::WithholdShares,
            "forge-shares" => Self::ForgeShares,
            "repeat-round" => Self::RepeatRound,
            "replay-first" => Self::ReplayFirst,
            "replay-last" => Self::ReplayLast,
            "replay-watermarks" => Self::ReplayWatermarks,
            "forge-trim" => Self::ForgeTrim,
            "forge-opening" => Self::ForgeOpening,
            "forge-ballot" => Self::ForgeBallot,
            _ => return Err("no such lie"),
        })
    }
}
