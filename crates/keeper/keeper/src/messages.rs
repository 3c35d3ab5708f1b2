//! What keepers say to each other. A keeper also says these to itself, so that a client of the
//! leader and a client of a standby take the same path.
//!
//! Any message may be lost, delayed or overtaken, but none is delivered twice. They carry
//! plaintext, so none has `Debug`.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use dealing::{Entry, Value, ValueRef};
use paxos::{
    AcceptorId, AcceptorSet, Address, Addresses, Ballot, Chain, DealingId, Handle, Incarnation,
    KeeperId, KeyCheck, Piece, Rank, Score, Slot, Tag,
};
use serde::{Deserialize, Serialize};

use crate::status::Trouble;

/// A message that carries bulk is closed once it holds this much.
pub(crate) const MESSAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    Heartbeat(Box<Heartbeat>),
    /// Writes for the leader of `ballot` to execute.
    Submit {
        ballot: Ballot,
        writes: Vec<Write>,
        audience: Box<Audience>,
    },
    /// What the term of this ballot did with writes that were submitted to it.
    Outcomes(Ballot, Vec<(RequestId, Outcome)>),
    /// Asks the leader how far a read that has already arrived must see.
    AskReadIndex {
        ask: u64,
    },
    ReadIndex(ReadIndex),
    Follow(Follow),
    Feed(Feed),
    /// The leader of this ballot has stepped down in favour of the receiver.
    TakeOver(Ballot),
    Append(Append),
    Appended(Appended),
    /// The standby's log is on its disk up to here. It follows an [`Appended`] that could not say so.
    Synced(Position),
    /// A recovering leader asks for this entry and those after it, committed or not.
    Fetch(Ask, Slot, DealingId),
    Fetched(Ask, Vec<Entry>),
    /// The sender's link broke and was made anew, so outcomes that it sent may be lost.
    Reconnected,
    /// Asks for about so many bytes of the committed values that the sender lacks.
    AskValues(Ask, u32, Addresses),
    /// Those that the sender has, of the ones in this range that were asked for.
    Values(Ask, Range<Address>, Vec<Value>),
    /// The term of this ballot has taken these writes from its queue.
    /// The wait is that of the last.
    Taken(Ballot, Vec<RequestId>, Wait),
    /// The feed has been sent up to `end`. It travels behind it, so whatever has not come was lost.
    Fed {
        subscription: u64,
        end: Slot,
    },
    /// Asks for committed values that a request waits for. A leader fetches those that it lacks.
    NeedValues(Ask, Vec<ValueRef>),
    NeededValues(Ask, Vec<Value>),
    /// Sealed values, for a later [`Append`] or [`Feed`] to name.
    Spread(Box<Audience>, Vec<Piece>),
    /// The receiver has named these, and they have not come.
    Lacks(Vec<Handle>),
    /// So many bytes of the values that the keeper spread did not get there in time.
    Late(Receiver, u64),
    /// Asks a [witness](paxos::witness) whether this ballot stands, for reads that have already arrived.
    AskVoucher(Ballot, u64),
    Voucher(Voucher),
    /// The leader's part of the answer. It holds only with a [`Voucher`] from each of these.
    UnconfirmedReadIndex(Ballot, ReadIndex, Vec<Incarnation>),
    /// A witness, and its clock's reading.
    AskLease((Incarnation, Duration)),
    /// Acceptors have confirmed this ballot, in a round that began after that ask arrived.
    Lease(Ballot, (Incarnation, Duration)),
    /// A candidate asks the receiver to vouch for no earlier ballot than this.
    Fence(Ballot),
    Fenced(Ballot, Incarnation),
    /// Sent at each heartbeat, unless it is zero.
    Delay(Delay),
    /// Clients watch the log at the sender, which asks the leader to announce each commit at once.
    Watched,
}

/// How long work has lately waited for a keeper's thread to run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delay {
    pub mean: Duration,
    /// The same without the worst few stalls.
    pub recurring: Duration,
}

/// When it answered this ask, the witness had a lease from the ballot and no fence above it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Voucher {
    pub witness: Incarnation,
    pub ballot: Ballot,
    pub ask: u64,
}

/// Who is sent some values by the keeper that took them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Audience {
    pub origin: KeeperId,
    /// The origin is among them. The leader has the values from their commands.
    pub keepers: Vec<KeeperId>,
    /// The holders of these share numbers, in the opening of this rank.
    pub acceptors: AcceptorSet,
    pub rank: Rank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Receiver {
    Keeper(KeeperId),
    Acceptor(AcceptorId),
}

/// Names a request for bulk, by when it was first made. It may be repeated at will: only the first
/// answer is full, and the empty ones travel behind that. So one that comes first proves a loss.
pub type Ask = Duration;

/// Names one request of a client. A keeper never repeats one, even across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// A write's time in the leader's queue, and how much of all keepers' writes the term has taken.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Wait {
    pub time: Duration,
    pub taken_bytes: u64,
}

/// Why a client's request got no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("no leader with a quorum was in reach; the request had no effect")]
    NoLeader,
    #[error("too many requests are waiting; the request had no effect")]
    Busy,
    #[error("the request timed out; a write may still take effect")]
    TimedOut,
    #[error("the command would write or return too much for one slot; it had no effect")]
    TooLarge,
    #[error("the disks are nearly full; the request had no effect")]
    NoSpace,
}

/// Sent to every keeper at each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub lead: Option<Lead>,
    /// The standby to which it sends its entries first, if it leads.
    pub backup: Option<KeeperId>,
    /// Another that is sent them too, while that one lags.
    pub second_backup: Option<KeeperId>,
    /// If it leads: its opening, and the acceptors that other keepers may send fragments to.
    /// Otherwise only the ballot of the leader that it hears, if any.
    pub invited: (Rank, AcceptorSet),
    pub trim: Slot,
    pub committed: Slot,
    /// All that it has committed or fetched since it started.
    pub committed_bytes: u64,
    /// Its store is not whole.
    pub lacks_values: bool,
    /// It could commit a write now, if it led and had room.
    pub fit: bool,
    /// It is keeping up with a leader, and so can relay the feed.
    pub current: bool,
    /// It leads, but too few acceptors vote for a write to commit.
    pub lacks_votes: bool,
    /// It leads, and rejects writes because it or too many acceptors are low on space.
    pub lacks_space: bool,
    pub low_on_space: bool,
    /// See [`paxos::Room::is_self_imposed`].
    pub self_imposed: bool,
    /// Its clients' writes are meeting a queue, so nodes that are catching up should be sent less.
    pub congested: bool,
    /// Its clients' writes that wait for credit.
    pub queued_writes: u32,
    /// It is refusing some of them.
    pub overloaded: bool,
    /// It is about to go away, and will neither campaign nor relay.
    pub retired: bool,
    /// It will submit nothing more to the term of this ballot, and awaits no outcome from it.
    pub done_with: Option<Ballot>,
    /// The site key that the configuration wants, if this keeper has it.
    pub site_key: Option<KeyCheck>,
    /// The acceptors that it has caught lying.
    pub liars: AcceptorSet,
    /// It, or a keeper that it has heard, was given [`Input::LogHasBegun`](crate::Input::LogHasBegun).
    pub log_has_begun: bool,
    /// How long ago it last heard a leader serve, if it has since it started.
    pub unserved_for: Option<Duration>,
    /// What is slow here, whether or not it is any better elsewhere. Only operators are told this.
    pub bottleneck: Option<Trouble>,
    pub score: Score,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub ballot: Ballot,
    /// False until every recovered slot is committed and applied.
    pub serving: bool,
    /// It is transferring leadership: it still confirms reads, but will execute no more writes.
    pub closing: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Write {
    /// Drawn at random when its keeper starts, which finds the write's receipt by it. A place would
    /// not do, since two keepers may disagree on who has which.
    pub origin: u64,
    pub request_id: RequestId,
    /// Its values may have been dealt in a former term: in a slot that was lost, or by spreading.
    pub is_resent: bool,
    /// The version of the membership whose acceptors were sent its fragments, if any were.
    pub spread_under: Option<u64>,
    #[serde(skip)]
    pub command: Bytes,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    /// Committed, with the state machine's reply.
    Done(#[serde(skip)] Bytes),
    Refused(Refusal),
    /// The term ended without executing the write, so another leader may.
    Returned,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadIndex {
    pub ask: u64,
    pub committed: Slot,
    /// The dealing just before `committed`, which proves that both keepers mean the same log.
    pub previous: Option<DealingId>,
}

/// Asks for committed entries, and acknowledges those that came.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// A new value asks to start again from `received`.
    pub subscription: u64,
    pub received: Slot,
    pub applied: Slot,
    /// How much of the log from `applied` on the sender can take, and stay within its disk bound.
    pub room_bytes: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Feed {
    pub subscription: u64,
    pub trim: Slot,
    pub entries: Vec<Entry>,
    /// See [`Append::handles`].
    pub handles: Vec<Handle>,
}

/// The end of a log. The last dealing tells it from every other log of that length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub end: Slot,
    /// None if the log is empty.
    pub last: Option<DealingId>,
}

/// Raft's AppendEntries: a leader's uncommitted entries, if any, and its commit point.
#[derive(Clone, Serialize, Deserialize)]
pub struct Append {
    pub ballot: Ballot,
    /// By the leader's clock, for the answer to repeat. None if it wants no answer.
    pub sent_at: Option<Duration>,
    pub committed: Position,
    /// Where `entries` begin. Every uncommitted slot below it has been sent before.
    pub first: Slot,
    pub entries: Vec<Entry>,
    /// One for each value that has no body, in order. There are none except on the link.
    pub handles: Vec<Handle>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Appended {
    pub ballot: Ballot,
    pub sent_at: Duration,
    /// It has the leader's uncommitted entries below this, if only in memory.
    pub held: Slot,
    /// Something was lost, and must be sent again from `held`.
    pub has_gap: bool,
    /// The end of its log, and how much of that is on its disk.
    pub position: Position,
    pub synced: Slot,
}

impl Position {
    pub(crate) fn end_of(chain: &Chain) -> Self {
        Self { end: chain.end(), last: chain.previous(chain.end()) }
    }

    pub(crate) fn lies_on(self, chain: &Chain) -> bool {
        self.last.is_some() && chain.previous(self.end) == self.last
    }

    pub(crate) fn after(tag: &Tag) -> Self {
        Self { end: tag.slot + 1, last: Some(tag.dealing) }
    }
}

impl Audience {
    pub(crate) fn of(origin: KeeperId) -> Self {
        Self { origin, keepers: vec![origin], ..Self::default() }
    }
}

impl Message {
    /// The entries whose values may be named instead of sent, and the handles of those that are.
    pub(crate) fn entries_mut(&mut self) -> Option<(&mut Vec<Entry>, &mut Vec<Handle>)> {
        match self {
            Self::Append(Append { entries, handles, .. })
            | Self::Feed(Feed { entries, handles, .. }) => Some((entries, handles)),
            _ => None,
        }
    }

    /// Whether it may hold megabytes, which heartbeats and short replies must not wait behind.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Submit { .. }
            | Self::Feed(_)
            | Self::Fed { .. }
            | Self::Values(..)
            | Self::NeededValues(..) => true,
            Self::Outcomes(_, outcomes) => {
                outcomes.iter().map(|(_, outcome)| outcome.weight()).sum::<usize>() > 1 << 20
            }
            _ => false,
        }
    }
}

impl Outcome {
    /// About what it adds to a message.
    pub(crate) fn weight(&self) -> usize {
        16 + if let Self::Done(reply) = self { reply.len() } else { 0 }
    }
}

impl Refusal {
    /// None if the request itself was at fault, or the disks, which are reported apart.
    pub fn trouble(self) -> Option<Trouble> {
        match self {
            Self::Busy => Some(Trouble::Overload),
            Self::NoLeader | Self::TimedOut => Some(Trouble::NoAnswer),
            Self::TooLarge | Self::NoSpace => None,
        }
    }
}

impl Write {
    /// Whether an acceptor may have fragments of its values that the log of a leader with this
    /// `version` of the membership would not account for. A provider could then come by a third number.
    pub(crate) fn needs_fresh_keys(&self, version: u64) -> bool {
        self.is_resent || self.spread_under.is_some_and(|it| it != version)
    }

    /// What holding this write costs, so that a flood of tiny ones is bounded too.
    pub(crate) fn weight(&self) -> usize {
        self.command.len() + 512
    }
}

impl wire::Message for Message {
    fn visit_bulk(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        match self {
            Self::Submit { writes, .. } => {
                writes.iter_mut().for_each(|write| visit(&mut write.command));
            }
            Self::Outcomes(_, outcomes) => {
                for (_, outcome) in outcomes {
                    if let Outcome::Done(reply) = outcome {
                        visit(reply);
                    }
                }
            }
            Self::Feed(Feed { entries, .. })
            | Self::Append(Append { entries, .. })
            | Self::Fetched(_, entries) => entries.visit_bulk(visit),
            Self::Values(.., values) | Self::NeededValues(_, values) => values.visit_bulk(visit),
            Self::Spread(_, pieces) => pieces.visit_bulk(visit),
            Self::Heartbeat(_)
            | Self::Lacks(_)
            | Self::Late(..)
            | Self::Delay(_)
            | Self::Watched
            | Self::AskValues(..)
            | Self::NeedValues(..)
            | Self::Fed { .. }
            | Self::AskReadIndex { .. }
            | Self::ReadIndex(_)
            | Self::AskVoucher(..)
            | Self::Voucher(_)
            | Self::UnconfirmedReadIndex(..)
            | Self::AskLease(_)
            | Self::Lease(..)
            | Self::Fence(_)
            | Self::Fenced(..)
            | Self::Follow(_)
            | Self::TakeOver(_)
            | Self::Reconnected
            | Self::Appended(_)
            | Self::Synced(_)
            | Self::Taken(..)
            | Self::Fetch(..) => {}
        }
    }
}

/// How many of `sizes` to take for about `bytes_max`: at least one, and the one that passes it.
pub(crate) fn fill(sizes: impl Iterator<Item = usize>, bytes_max: usize) -> usize {
    let totals = sizes.scan(0, |total, size| {
        *total += size;
        Some(*total - size)
    });
    totals.take_while(|&before| before == 0 || before < bytes_max).count()
}
