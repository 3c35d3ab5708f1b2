//! An acceptor's [`Joiner`] puts the fragments that were spread into the Accepts that name them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::line::Line;
use super::stash::Stash;
use crate::ids::{AcceptorId, Ballot};
use crate::leader::Timing;
use crate::messages::{Accept, LACKED_MAX, Reply, Request, Session};
use crate::share::{Fragment, Handle};

/// With `ssms`, the fragments of all that a leader's queue and window hold by default, and half again.
const STASH_BYTES_MAX: usize = 64 << 20;

/// `To` is whatever the driver needs to address a reply.
pub struct Joiner<To> {
    number: AcceptorId,
    timing: Timing,
    stash: Stash<Bytes>,
    lines: BTreeMap<Ballot, Line<(To, Session, Accept)>>,
}

pub struct Joined<To> {
    /// For the [`Acceptor`](crate::Acceptor), in this order.
    pub requests: Vec<(To, Request)>,
    pub replies: Vec<(To, Reply)>,
}

impl<To: Clone> Joiner<To> {
    pub fn new(number: AcceptorId, timing: Timing) -> Self {
        let stash = Stash::new(STASH_BYTES_MAX, timing.silence);
        Self { number, timing, stash, lines: BTreeMap::new() }
    }

    /// Whether an Accept waits for fragments.
    pub fn is_waiting(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Every request goes through here. That is its only clock: heartbeats and probes never cease.
    pub fn handle(&mut self, from: To, request: Request, now: Duration) -> Joined<To> {
        let (mut requests, mut replies) = (Vec::new(), Vec::new());
        match request {
            Request::Spread(number, pieces) if number == self.number => {
                let bytes = pieces.iter().map(|it| it.body.len() + Fragment::OVERHEAD_BYTES).sum();
                let items = pieces.into_iter().map(|it| (it.handle, it.body));
                self.stash.add(items, bytes, now);
            }
            Request::Spread(..) => {}
            Request::Accept(session, accept) => {
                self.lines.entry(session.ballot).or_default().push((from, session, accept), now);
            }
            request => {
                // That leader has given up on what waits, and will send it again.
                if let Request::Prepare(prepare) = &request {
                    self.lines.remove(prepare.ballot.unverified());
                }
                requests.push((from, request));
            }
        }
        self.lines.retain(|_, line| {
            let ask = |(to, session, _): &(To, Session, Accept), missing: Vec<Handle>| {
                let lacks = |it: &[Handle]| (to.clone(), Reply::Lacks(*session, it.to_vec()));
                replies.extend(missing.chunks(LACKED_MAX).map(lacks));
            };
            let whole = line.advance(|it| fill(&mut it.2, &mut self.stash), ask, self.timing, now);
            requests.extend(whole.into_iter().map(|(to, id, it)| (to, Request::Accept(id, it))));
            !line.is_empty()
        });
        self.stash.expire(now);
        Joined { requests, replies }
    }
}

fn fill(accept: &mut Accept, stash: &mut Stash<Bytes>) -> Vec<Handle> {
    let mut missing = Vec::new();
    for fragment in accept.shares.iter_mut().flat_map(|share| &mut share.fragments) {
        let Some(handle) = fragment.handle else { continue };
        match stash.take(handle) {
            Some(body) => *fragment = Fragment::new(fragment.address, body),
            None => missing.push(handle),
        }
    }
    missing
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Address, Incarnation, Piece, Rank, Share, Slot, Tag};

    const OWN: AcceptorId = AcceptorId(4);

    fn accept(first: u64, names: &[u8]) -> Request {
        let named = |&name| Fragment::named(Address::default(), Handle([name; 16]));
        let fragments = names.iter().map(named).collect();
        let shares = vec![Share { fragments, ..Share::new(Tag::default(), OWN, Bytes::new()) }];
        let session = Session { ballot: Ballot::default(), incarnation: Incarnation(1) };
        let watermarks = Default::default();
        Request::Accept(session, Accept { opening: None, watermarks, first: Slot(first), shares })
    }

    fn spread(number: AcceptorId, names: &[u8]) -> Request {
        let piece = |&name| Piece { handle: Handle([name; 16]), body: vec![name].into() };
        Request::Spread(number, names.iter().map(piece).collect())
    }

    /// What comes out for each request, which arrives at so many milliseconds.
    fn trace<const N: usize>(requests: [(u64, Request); N]) -> [String; N] {
        let mut joiner = Joiner::new(OWN, Timing::for_election_timeout(Duration::from_millis(700)));
        requests.map(|(ms, request)| {
            let joined = joiner.handle((), request, Duration::from_millis(ms));
            let accepts = joined.requests.iter().filter_map(|((), request)| {
                let Request::Accept(_, it) = request else { return None };
                let bodies = it.shares[0].fragments.iter().map(|it| it.body[0]);
                Some(format!("{}{:?}", it.first, Vec::from_iter(bodies)))
            });
            let asks = joined.replies.iter().filter_map(|((), reply)| {
                let Reply::Lacks(_, handles) = reply else { return None };
                Some(format!("lacks{:?}", Vec::from_iter(handles.iter().map(|it| it.0[0]))))
            });
            Vec::from_iter(accepts.chain(asks)).join(" ")
        })
    }

    #[test]
    fn accepts_keep_their_order_whichever_half_comes_first() {
        let requests =
            [spread(OWN, &[1, 3]), accept(0, &[2, 1]), accept(1, &[3]), spread(OWN, &[2])];
        assert_eq!(trace(requests.map(|it| (0, it))), ["", "", "", "0[2, 1] 1[3]"]);
    }

    #[test]
    fn what_is_late_is_asked_for_once_and_in_the_end_its_accept_is_lost() {
        let probe = || Request::probe(Rank::default());
        let requests = [(0, accept(0, &[1])), (11, probe()), (60, accept(1, &[])), (600, probe())];
        assert_eq!(trace(requests), ["", "lacks[1]", "", "1[]"]);
    }

    #[test]
    fn a_fragment_of_another_number_joins_nothing() {
        let requests = [(0, accept(0, &[1])), (11, spread(AcceptorId(5), &[1]))];
        assert_eq!(trace(requests), ["", "lacks[1]"]);
    }
}
