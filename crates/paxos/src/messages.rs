//! What keepers and acceptors say to each other. Acceptors only ever answer.
//!
//! Any message may be lost, delayed or overtaken.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AcceptorSet, Ballot, DealingId, HardState, Incarnation, Round, ShardId, Share, Slot};

/// One ballot's conversation with one incarnation of an acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Session {
    pub ballot: Ballot,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// Asks whether there is a leader, and disturbs none.
    Probe,
    /// Opens a session. A leader also sends it to each acceptor that it had lost touch with.
    Prepare(Prepare),
    Confirm(Session, Confirm),
    Accept(Session, Accept),
    /// Asks for the shares of as many of these slots as fit in one reply.
    Fetch(Session, Range<Slot>),
    /// Replaces shares that the acceptor reported as damaged.
    Repair(Session, Vec<Share>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Probed(Probed),
    Promise(Promise),
    Confirmed(Session, Confirmed),
    /// Every slot below `matched` is the leader's, accepted at its ballot, and on disk.
    Accepted {
        session: Session,
        matched: Slot,
    },
    Fetched(Session, Fetched),
    /// The acceptor has promised a higher ballot.
    Outbid {
        promised: Ballot,
    },
    /// The acceptor restarted, or missed a message: the session must be opened anew.
    Lost(Session),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Probed {
    pub promised: Ballot,
    /// How long ago a leader that could make progress was last heard.
    pub leaderless_for: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prepare {
    pub ballot: Ballot,
    /// Echoed, so that a promise delayed from an earlier incarnation is not taken for this one's.
    pub attempt: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    /// All other replies belong to the session that this opens, so no other needs to say it.
    pub shard: ShardId,
    pub session: Session,
    pub attempt: u64,
    /// Whether a leader has admitted this incarnation. If not, its disk may be old or empty.
    pub proven: bool,
    pub hard_state: HardState,
    /// The hard state's dealings below this slot are known to be committed.
    pub committed: Slot,
    pub damaged: Vec<Range<Slot>>,
}

/// Asks whether the ballot still stands. It is also the heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirm {
    pub round: Round,
    pub committed: Slot,
    /// False from a leader that cannot make progress, and would not mind being replaced.
    pub healthy: bool,
    /// Tells the incarnation that it has caught up, and is proven from now on.
    pub admitted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmed {
    pub round: Round,
    /// Slots that the acceptor voted for, but whose shares no longer read back.
    pub damaged: Vec<Range<Slot>>,
    pub low_on_space: bool,
}

/// Proposes `shares` from slot `first` on, and by tag alone every slot before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Accept {
    pub first: Slot,
    /// The leader's dealing in the slot before `first`.
    pub previous: DealingId,
    pub shares: Vec<Share>,
    pub committed: Slot,
    pub trim: Slot,
    /// See [`HardState::veterans`].
    pub veterans: AcceptorSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fetched {
    /// A prefix of the slots asked for. The acceptor has no usable share for those it left out.
    pub slots: Range<Slot>,
    pub shares: Vec<Share>,
}

impl wire::Message for Request {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Accept(_, Accept { shares, .. }) | Self::Repair(_, shares) = self {
            shares.visit_bulk(visit);
        }
    }
}

impl wire::Message for Reply {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Fetched(_, fetched) = self {
            fetched.shares.visit_bulk(visit);
        }
    }
}
