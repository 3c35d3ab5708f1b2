//! Makes what only a keeper should be able to make.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use paxos::acceptor::Seat;
use paxos::messages::Fetched;
use paxos::{
    AcceptorId, Ballot, Chain, DealingId, Fragment, Opening, ShardId, Share, Signed, Slot,
};
use paxos::{Member, Membership, Reply, Statement, Tag};
use rand::{Rng, RngExt};
use serde::de::DeserializeOwned;

/// About as many as the head of one reply may hold.
const EMPTY_SHARES_MAX: u64 = 50_000;

/// `statement`, about `shard`, under the signature of `genuine`.
pub fn resign<T: Statement + DeserializeOwned>(
    genuine: &Signed<T>,
    shard: ShardId,
    statement: &T,
) -> Signed<T> {
    let genuine = postcard::to_stdvec(genuine).expect("a Vec has room");
    let mut forged = postcard::to_stdvec(&(shard, statement)).expect("a Vec has room");
    forged.extend(genuine.last_chunk::<{ size_of::<paxos::Signature>() }>().expect("it is signed"));
    postcard::from_bytes(&forged).expect("a shard, a statement and a signature")
}

/// Outranks every real opening that a candidate with `ballot` can meet, and agrees with none.
pub fn opening(ballot: Ballot, membership: Membership, slots: Range<Slot>) -> Opening {
    let (dealing, mut recovered) = (DealingId(1), Chain::empty_at(slots.start));
    recovered.push(&Tag { slot: slots.start, dealing, previous: dealing, ..Tag::default() });
    let ballot = Ballot { nonce: ballot.nonce.saturating_sub(1), ..ballot };
    let life = ballot.life();
    let term = Opening {
        ballot: Ballot { nonce: dealing.0, ..ballot },
        life,
        membership,
        recovered,
        ..Opening::default()
    };
    Opening { ballot, recovered: term.log(slots), ..term }
}

/// A later one, in which strangers hold every other share number and no keeper has a place.
pub fn membership(genuine: &Membership) -> Membership {
    let mut forged = Membership { version: genuine.version.saturating_add(1), ..genuine.clone() };
    for member in forged.acceptors.iter_mut().step_by(2) {
        *member = Member::new(&member.name, u32::MAX, &member.address);
    }
    forged.keepers.fill(None);
    forged
}

pub fn share(genuine: &Share, rng: &mut impl Rng) -> Share {
    let (mut tag, mut number, mut body) = (genuine.tag, genuine.number, genuine.body.to_vec());
    let at = rng.random_range(0..body.len().max(1));
    match (rng.random_range(0..10), body.get_mut(at)) {
        (0, _) => number = AcceptorId(rng.random_range(0..9)),
        (1, _) => tag.cluster.0 ^= 1,
        (2, _) => tag.shard.0 ^= 1,
        (3, _) => tag.previous.0 ^= 1,
        (4, _) => body.truncate(at),
        (5, _) | (_, None) => body.push(0),
        (_, Some(byte)) => *byte ^= rng.random_range(1..=255),
    }
    Share { fragments: genuine.fragments.clone(), ..Share::new(tag, number, body.into()) }
}

/// `stolen` is a real fragment of any value, share number and shard.
pub fn fragments(fragments: &mut Vec<Fragment>, stolen: Option<Fragment>, rng: &mut impl Rng) {
    for Fragment { address, body, .. } in fragments.iter_mut() {
        let (mut bytes, at) = (body.to_vec(), rng.random_range(0..body.len().max(1)));
        match (rng.random_range(0..8), bytes.get_mut(at)) {
            (0, _) => address.index ^= 1,
            (1, _) => bytes.truncate(at),
            (2, _) => bytes = stolen.as_ref().map(|it| it.body.to_vec()).unwrap_or_default(),
            (3, _) | (_, None) => bytes.push(0),
            (_, Some(byte)) => *byte ^= rng.random_range(1..=255),
        }
        *body = bytes.into();
    }
    match rng.random_range(0..8) {
        0 => fragments.reverse(),
        1 => fragments.extend_from_within(..),
        2 => fragments.extend(stolen),
        _ => {}
    }
}

/// None if the result does not decode, which on a real link would only end the connection.
pub fn garble(reply: Reply, rng: &mut impl Rng) -> Option<Reply> {
    let pieces = wire::encode(reply);
    let (mut bytes, head) = (pieces.concat(), pieces[0].len());
    let at = rng.random_range(0..head);
    let number = [0, 1, rng.random_range(0..128), 1 << 40, u64::MAX][rng.random_range(0..5)];
    bytes.splice(at..=at, postcard::to_stdvec(&number).expect("a Vec has room"));
    let mut reply = wire::decode(bytes.into()).ok()?;
    if let Reply::Fetched(_, Fetched { shares, .. }) = &mut reply {
        shares
            .iter_mut()
            .for_each(|it| it.checksum = Share::new(it.tag, it.number, it.body.clone()).checksum);
    }
    Some(reply)
}

/// One share that nearly fills a frame.
pub fn bloat(seat: Seat, claimed: &Opening, slot: Slot) -> Fetched {
    static BODY: LazyLock<Bytes> = LazyLock::new(|| vec![0; 127 << 20].into());
    let mut fetched = shares(seat, claimed, &(slot..slot + 1), 1, Bytes::new);
    fetched.shares.iter_mut().for_each(|share| share.body = BODY.clone());
    fetched
}

/// Shares of the slots `asked`, with the tags of `claimed` and any `body`.
pub fn shares(
    seat: Seat,
    claimed: &Opening,
    asked: &Range<Slot>,
    count: u64,
    mut body: impl FnMut() -> Bytes,
) -> Fetched {
    let Seat { cluster, shard, number } = seat;
    let slots = asked.start..asked.end.min(asked.start + count.min(EMPTY_SHARES_MAX));
    let share = |slot| {
        let (dealing, previous) = (claimed.dealing(slot)?, claimed.previous(slot));
        let tag = Tag { cluster, shard, slot, dealing, previous: previous.unwrap_or_default() };
        Some(Share::new(tag, number, body()))
    };
    let shares = (slots.start.0..slots.end.0).map(Slot).filter_map(share).collect();
    Fetched { slots, shares }
}
