//! What a keeper tells operators. It holds counts and positions, never anything from a record.

use std::fmt;

use paxos::{AcceptorId, KeeperId, KeyCheck, MemberId, Membership, Slot};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// The latest that it knows of. Every [`KeeperId`] here is a place in it, and every
    /// [`AcceptorId`] a position.
    pub membership: Membership,
    /// What a change of membership waits for. Only a leader that has looked says.
    pub moving: Option<String>,
    /// One that the membership names and this keeper lacks. It cannot lead, so it is no spare.
    pub missing_site_key: Option<KeyCheck>,
    /// Whether it leads, and no leader will need any site key but the one that is wanted.
    pub site_key_is_settled: bool,
    pub leader: Option<KeeperId>,
    /// The number of the leader's ballot, or 0.
    pub ballot: u64,
    /// Whether the acceptors hear another keeper lead and make progress, though this one may not.
    /// `None` if too few are in reach to tell.
    #[serde(skip)]
    pub has_other_leader: Option<bool>,
    /// The other keepers that are fit to take over, the best first.
    pub successors: Vec<KeeperId>,
    /// The other keepers whose heartbeats arrive, fit or not.
    #[serde(default)]
    pub heard_keepers: Vec<KeeperId>,
    pub trim: Slot,
    pub committed: Slot,
    pub applied: Slot,
    /// The pass that was asked for, while it lasts.
    pub pass: Option<store::PassProgress>,
    /// Nothing that lives was dealt before this slot.
    pub dealt_from: Slot,
    /// See [`store::Reader::purged_below`].
    #[serde(default)]
    pub purged_below: Slot,
    /// Slots proposed or recovered here, and not yet committed.
    pub in_flight: u64,
    pub lag: Lag,
    /// These two describe the whole log up to `applied`, however much of it is here yet.
    /// Its store is far enough behind that the leader would answer a read sooner.
    #[serde(default)]
    pub delayed: bool,
    pub log_bytes: u64,
    pub live_bytes: u64,
    /// The log's files on this keeper.
    pub disk_bytes: u64,
    #[serde(default)]
    pub cold_storage: Option<store::ColdStatus>,
    /// Whether this keeper's disk is nearly full or, if it leads, too many acceptors' are.
    pub low_on_space: bool,
    /// See [`store::Usage::clear_bytes`].
    #[serde(default)]
    pub clear_bytes: u64,
    /// Whether it takes no more entries or values, for lack of space.
    #[serde(default)]
    pub awaits_room: bool,
    pub flow: Flow,
    /// Whether it leads, and has lowered its rate so that a node can catch up.
    pub slowing_writes: bool,
    /// Why a write sent here would not succeed just now.
    pub waiting_for: Option<String>,
    /// Why writes sent here have lately been refused, or kept waiting for long.
    pub refusing: Option<Trouble>,
    /// What is slow on the way of a write sent here, whether or not any has been refused.
    pub bottleneck: Option<Trouble>,
    /// Its own pings to the acceptors have just been lost, or held up.
    #[serde(default)]
    pub link_is_congested: bool,
    /// What is much worse here than at another keeper. It leads only if no sound keeper can.
    pub impairment: Option<Trouble>,
    /// It is a slow standby, and a sound keeper could serve its clients.
    #[serde(skip)]
    pub sheds_clients: bool,
    /// The acceptors that do not answer this keeper.
    pub unheard: Vec<AcceptorId>,
    /// Those of them that have not for a second or more, unless it leads.
    #[serde(default)]
    pub out_of_reach: Vec<AcceptorId>,
    /// If it had to lead now, it could commit no write for some time. So it is no spare.
    #[serde(default)]
    pub unfit: bool,
    /// One of its jobs has made no progress for two election timeouts.
    #[serde(skip)]
    pub is_hung: bool,
    /// The acceptors that this keeper has caught lying. None of them is a spare.
    pub liars: Vec<Liar>,
    /// Those that it or another keeper has proved to lie. That counts in their other shards too.
    pub known_liars: Vec<AcceptorId>,
    /// The voters that it knows to have lied or lost data. Each takes a place in the budget.
    pub faulty: Vec<AcceptorId>,
    /// If not empty, recovery cannot end until one of these answers, or they are declared lost.
    pub declare_lost: Vec<AcceptorId>,
    /// Empty unless this keeper leads, or is about to.
    pub acceptors: Vec<AcceptorStatus>,
}

impl Status {
    pub fn knows_to_lie(&self, member: MemberId) -> bool {
        self.membership.position_of(member).is_some_and(|it| self.known_liars.contains(&it))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Leader,
    Standby,
    #[default]
    CatchingUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Trouble {
    #[error("slow disk")]
    SlowDisk,
    #[error("low on space")]
    LowOnSpace,
    #[error("slow link")]
    SlowLink,
    #[error("slow acceptors")]
    SlowAcceptors,
    #[error("overload")]
    Overload,
    #[error("no answer from the leader")]
    NoAnswer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptorStatus {
    pub id: AcceptorId,
    pub state: AcceptorState,
    pub lag: Lag,
    pub damaged_slots: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AcceptorState {
    Voting,
    CatchingUp,
    Down,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Liar {
    pub acceptor: AcceptorId,
    pub offence: Offence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Offence {
    ForgedSignature,
    /// The share had the right tag and a valid checksum, and the wrong bytes.
    ForgedShare,
    /// Several challenges found shares missing that it had not reported as damaged.
    MissingShares,
    /// Unlike the others this may be a hung disk, and is withdrawn when the answer comes.
    IgnoredChallenges,
    /// Its own word, and no lie. But it cannot be checked, so it is no spare until the answer comes.
    ColdStorageAway,
}

impl Offence {
    /// Whether no answer can withdraw it.
    pub fn is_lasting(self) -> bool {
        !matches!(self, Self::IgnoredChallenges | Self::ColdStorageAway)
    }

    /// Whether the operator should be told to replace the acceptor.
    pub fn is_blamed(self) -> bool {
        self != Self::ColdStorageAway
    }
}

/// How far a node is behind the commit point.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    pub slots: u64,
    /// About how many live values of older slots it has yet to be sent, and the most that this has been.
    #[serde(default)]
    pub values: u64,
    #[serde(default)]
    pub values_at_worst: u64,
    /// A keeper lacks values and has yet to count them, so nothing here covers them all.
    #[serde(default)]
    pub is_uncounted: bool,
    /// Present while it is catching up and gaining.
    pub seconds_left: Option<u64>,
}

impl fmt::Display for Offence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::ForgedSignature => "forged a keeper's signature",
            Self::ForgedShare => "returned a forged share",
            Self::MissingShares => "lacks shares that it acknowledged",
            Self::IgnoredChallenges => "does not return a share that it acknowledged",
            Self::ColdStorageAway => "says that its cold storage is away",
        })
    }
}

/// See `docs/flow-control.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub queued_writes: u32,
    pub credit_bytes: u64,
    pub overloaded: bool,
    /// These two only if it leads.
    pub budget_bytes: u64,
    pub brake: Option<Brake>,
}

/// Why the leader takes fewer writes than it is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Brake {
    /// Disks or links commit no faster.
    Commits,
    Space,
    Cleaning,
    Laggard,
}
