//! What keepers and acceptors say to each other. Acceptors only ever answer.
//!
//! Any message may be lost, delayed or overtaken. Any part of a reply that is not [`Signed`] may
//! be a lie.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::acceptor_set::AcceptorSet;
use crate::address::{Address, Addresses};
use crate::hard_state::Displaced;
use crate::ids::{AcceptorId, Ballot, Incarnation, Round, Slot};
use crate::score::Score;
use crate::secured::Secured;
use crate::share::{Fragment, Handle, Piece, Share};
use crate::signed::Signed;
use crate::statements::{Opening, Rank, Watermarks};

/// An acceptor relays the scores of so many keepers, which is far more than a shard has.
pub const RELAYED_MAX: usize = 16;

/// So many handles fit in a [`Reply::Lacks`].
pub const LACKED_MAX: usize = 256;

/// One ballot's conversation with one incarnation of an acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session {
    pub ballot: Ballot,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Probe(Box<Probe>),
    /// Opens a session. A leader also sends it to each acceptor that it had lost touch with.
    Prepare(Prepare),
    Confirm(Session, Confirm),
    Accept(Session, Accept),
    /// Asks for the shares of as many of these slots as fit in about so many bytes: to recover them,
    /// or to check that the acceptor still has them. They come with fragments if the flag is set, and
    /// only during recovery.
    Fetch(Session, Range<Slot>, u32, bool),
    /// Replaces shares that the acceptor reported as damaged.
    Repair(Session, Vec<Share>),
    /// An established opening that does not list this acceptor. Unless it has a later one, it drops
    /// its shares and keeps this, to send stale keepers onward.
    Retire(Box<Signed<Opening>>),
    /// Asks for the fragments of as many of these values as fit in one reply.
    FetchFragments(Session, Addresses),
    Backfill(Session, Backfill),
    Release(Session, Release),
    /// Fragments of this share number, from any keeper, for the [`Joiner`](crate::spread::Joiner).
    Spread(AcceptorId, Vec<Piece>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Probed(Probed),
    Opening(Box<Signed<Opening>>),
    Promise(Box<Promise>),
    Confirmed(Session, Confirmed),
    /// Every slot below `matched` is the leader's, accepted at its ballot, and on disk. So are the
    /// live values of those slots, except in `gap`. It votes for nothing from the gap on.
    Accepted {
        session: Session,
        /// The second part of the [`Rank`] of the opening that it has.
        version: u64,
        matched: Slot,
        gap: Range<Slot>,
        /// The [`Watermarks::secured`] of this ballot that is on its disk.
        secured: Secured,
        /// The [`Watermarks::veterans`] that are on its disk.
        veterans: AcceptorSet,
    },
    Fetched(Session, Fetched),
    /// The acceptor has promised a higher ballot.
    Outbid {
        promised: Signed<Ballot>,
    },
    /// The acceptor restarted, or missed a message: the session must be opened anew.
    Lost(Session),
    Fragments(Session, Fragments),
    /// An Accept waits for the fragments with these handles.
    Lacks(Session, #[serde(deserialize_with = "wire::at_most::<LACKED_MAX, _, _>")] Vec<Handle>),
}

/// Measures the link, and asks whether there is a leader. It disturbs none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probe {
    /// An acceptor that has a later opening than this answers with that instead.
    pub known: Rank,
    /// By the keeper's clock, for the answer to repeat.
    pub sent_at: Duration,
    /// For the acceptor to relay.
    pub score: Signed<Score>,
    /// The keeper cannot hear all the others.
    pub wants_scores: bool,
    /// Zeros, which are dropped.
    #[serde(skip)]
    pub padding: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probed {
    pub sent_at: Duration,
    pub promised: Signed<Ballot>,
    /// How long ago a leader that could make progress was last heard.
    pub leaderless_for: Duration,
    /// The keeper with the promised ballot has closed its connection since.
    pub leader_has_left: bool,
    /// It is proven, and has no gap.
    pub may_vote: bool,
    /// How long its disk has been at its present sync.
    pub stalled_for: Duration,
    pub low_on_space: bool,
    /// The other keepers' latest, if they were asked for.
    #[serde(deserialize_with = "wire::at_most::<RELAYED_MAX, _, _>")]
    pub scores: Vec<Relayed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Relayed {
    pub score: Signed<Score>,
    /// How long ago the acceptor was given it.
    pub age: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prepare {
    pub ballot: Signed<Ballot>,
    /// Echoed, so that a promise delayed from an earlier incarnation is not taken for this one's.
    pub attempt: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub session: Session,
    pub attempt: u64,
    /// Whether a leader has admitted this incarnation. If not, its disk may be old or empty.
    pub proven: bool,
    pub opening: Signed<Opening>,
    pub watermarks: Signed<Watermarks>,
    /// The acceptor holds the opening's log from the trim point up to here.
    pub end: Slot,
    /// It has these shares too, from there on.
    pub displaced: Option<Displaced>,
    /// It was wiped, and has yet to be refilled up to here. Otherwise this is slot 0.
    pub refill_end: Slot,
    pub damaged: Vec<Range<Slot>>,
}

/// Asks whether the ballot still stands. It is also the heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirm {
    pub round: Round,
    /// Claims nothing until recovery is over.
    pub watermarks: Signed<Watermarks>,
    /// False from a leader that cannot make progress, and would not mind being replaced.
    pub healthy: bool,
    /// Tells the incarnation that it has caught up, and is proven from now on.
    pub admitted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmed {
    pub round: Round,
    /// Slots that the acceptor voted for, but whose shares or live fragments no longer read back.
    pub damaged: Vec<Range<Slot>>,
    pub low_on_space: bool,
    pub room: crate::Room,
}

/// Proposes `shares` from slot `first` on, and by tag alone every slot before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accept {
    /// Left out once the acceptor has acknowledged it.
    pub opening: Option<Box<Signed<Opening>>>,
    pub watermarks: Signed<Watermarks>,
    pub first: Slot,
    pub shares: Vec<Share>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fetched {
    /// A prefix of the slots asked for. The acceptor has no usable share for those it left out.
    pub slots: Range<Slot>,
    pub shares: Vec<Share>,
}

/// Every live value of some trimmed slots, for an acceptor that skipped them or reported damage.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Backfill {
    /// They cover the death of each value that is left out.
    pub watermarks: Signed<Watermarks>,
    pub slots: Range<Slot>,
    pub number: AcceptorId,
    /// Ascending.
    pub fragments: Vec<Fragment>,
}

/// Of the values in `range`, only these live. It states a fact that stays true, so it may be
/// repeated, overtaken or lost.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Release {
    /// They cover `as_of`. An acceptor stores them before it drops anything, so that a keeper which
    /// finds a fragment gone also learns that the value's death was committed.
    pub watermarks: Signed<Watermarks>,
    /// Every value that is left out died in a slot below this.
    pub as_of: Slot,
    pub range: Range<Address>,
    /// Ascending, one list after another.
    pub live: Vec<Addresses>,
    /// How much that is released may stay on the disk. More means less compaction.
    pub garbage_bytes_max: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fragments {
    /// From the first address asked for. The acceptor has no usable fragment for those it left out.
    pub range: Range<Address>,
    pub fragments: Vec<Fragment>,
}

impl Fragments {
    /// Says that it could not look from `first` on, because its cold storage is away.
    pub fn away(first: Address) -> Self {
        Self { range: first..first, fragments: Vec::new() }
    }

    pub fn is_away(&self) -> bool {
        self.range.start == self.range.end
    }
}

impl Request {
    /// A probe that only asks for a later opening than `known`, and whether there is a leader.
    pub fn probe(known: Rank) -> Self {
        Self::Probe(Box::new(Probe { known, ..Probe::default() }))
    }
}

impl wire::Message for Request {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        match self {
            Self::Accept(_, Accept { shares, .. }) | Self::Repair(_, shares) => {
                shares.visit_bulk(visit);
            }
            Self::Backfill(_, backfill) => backfill.fragments.visit_bulk(visit),
            Self::Spread(_, pieces) => pieces.visit_bulk(visit),
            Self::Probe(probe) => visit(&mut probe.padding),
            _ => {}
        }
    }
}

impl wire::Message for Reply {
    /// Twice the tags in a full [`Fetched`] of the smallest shares.
    const HEAD_BYTES_MAX: usize = 2 << 20;

    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        match self {
            Self::Fetched(_, fetched) => fetched.shares.visit_bulk(visit),
            Self::Fragments(_, fetched) => fetched.fragments.visit_bulk(visit),
            _ => {}
        }
    }
}
