//! Nothing that a provider writes grows by more than a small factor as it is decoded.
//!
//! Blind mutation never makes a long list. So each byte of a message is taken in turn for the
//! length of one, and is followed by as many of the shortest items.

use bytes::Bytes;
use paxos::messages::{Confirmed, Fetched, Fragments, Promise};
use paxos::{AcceptorId, Ballot, HardState, Incarnation, Reply, Round, Session, Share, Signed};
use wire::Message;

/// As the threat model states them.
const GROWTH_MAX: u64 = 48;
const MEMBERS_BYTES_MAX: u64 = 45 << 10;

const FILLER_BYTES: usize = 1 << 16;

fn check<M: Message>(message: M) {
    let seed = wire::encode(message).concat();
    for at in 0..seed.len() {
        for (item_bytes, filler) in (1..=12).flat_map(|it| [(it, 0), (it, 1)]) {
            let length = postcard::to_stdvec(&(FILLER_BYTES / item_bytes)).unwrap();
            let parts = [&seed[..at], &length, &[filler; FILLER_BYTES], &seed[at + 1..]];
            let input = Bytes::from(parts.concat());
            let bound = MEMBERS_BYTES_MAX + GROWTH_MAX * input.len() as u64;
            let peak = allocation_counter::measure(|| drop(wire::decode::<M>(input))).bytes_max;
            assert!(peak <= bound, "a list at byte {at} of {seed:?} took {peak} bytes");
        }
    }
}

fn share() -> Share {
    Share::new(Default::default(), AcceptorId(1), Bytes::new())
}

#[test]
fn replies() {
    let session = Session { ballot: Ballot::default(), incarnation: Incarnation(0) };
    let (opening, watermarks, end) = Default::default();
    let promise = Promise {
        session,
        attempt: 0,
        proven: true,
        opening,
        watermarks,
        end,
        displaced: None,
        refill_end: end,
        damaged: vec![],
    };
    let confirmed = Confirmed {
        round: Round::default(),
        damaged: vec![],
        low_on_space: false,
        room: Default::default(),
    };
    check(Reply::Opening(Box::default()));
    check(Reply::Promise(promise.into()));
    check(Reply::Confirmed(session, confirmed));
    check(Reply::Fetched(session, Fetched { slots: Default::default(), shares: vec![share()] }));
    check(Reply::Fragments(session, Fragments { range: Default::default(), fragments: vec![] }));
}

#[test]
fn files() {
    check(HardState::default());
    check(acceptor::Entry { share: share(), fragments: 0, watermarks: Signed::default() });
    check(membership::Directory::from(Signed::<paxos::Opening>::default()));
}
