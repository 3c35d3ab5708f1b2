//! Numbers that must not be mistaken for one another.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

number! {
    /// A position in the log, from 0. A slot that bounds a prefix (`committed`, `matched`, `end`)
    /// is always the first one *outside* it.
    Slot(u64), "{}"
}
number! {
    /// A share number, 1 to n, and so its holder's position. See [`Membership`](crate::Membership).
    AcceptorId(u8), "{}"
}
number! {
    /// A keeper's place among the keepers of its shard, from 0.
    KeeperId(u8), "{}"
}
number! {
    /// One generation of one node: a hash of what its certificate says.
    MemberId(u64), "{:016x}"
}
number! {
    /// Drawn at random when a cluster is created.
    ClusterId(u64), "{:016x}"
}
number! {
    /// One of a cluster's independent logs.
    ShardId(u16), "{}"
}
number! {
    /// With a slot, names one dealing for life. A leader deals each slot at most once, so it
    /// draws one id for its whole term, and a log's tags compress to one run per leader.
    DealingId(u64), "{:016x}"
}
number! {
    /// Tells a log from one that was begun before it under the same key, on disks since wiped.
    Life(u64), "{:016x}"
}
number! {
    /// Tells one site key, or one shard key, from any other. It is no secret.
    KeyCheck(u64), "{:016x}"
}
number! {
    /// Drawn at random each time an acceptor or a keeper starts.
    Incarnation(u64), "{:016x}"
}
number! {
    /// Counts the times a leader has asked the acceptors whether its ballot still stands.
    Round(u64), "{}"
}

/// Orders attempts to lead. A keeper may have forgotten its last ballot, so the random `nonce`
/// is what keeps two attempts from ever sharing one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub number: u64,
    pub nonce: u64,
}

impl Ballot {
    /// The id of every dealing first made at this ballot: the paper's "original ballot".
    pub fn dealing(self) -> DealingId {
        DealingId(self.nonce)
    }

    /// The life that begins at this ballot, if its leader finds none.
    pub fn life(self) -> Life {
        Life(self.nonce)
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:04x}", self.number, self.nonce >> 48)
    }
}

impl AcceptorId {
    pub fn from_index(index: usize) -> Self {
        Self(u8::try_from(index + 1).expect("at most 255 acceptors"))
    }

    pub fn index(self) -> usize {
        usize::from(self.0) - 1
    }
}

impl Slot {
    /// Beyond any real log and far from overflow. No claim to hold more is believed.
    pub const LIMIT: Slot = Slot(1 << 62);
}

impl Add<u64> for Slot {
    type Output = Slot;

    fn add(self, count: u64) -> Slot {
        Slot(self.0 + count)
    }
}

/// How many slots `self` is ahead of `other`; none if it is behind.
impl Sub for Slot {
    type Output = u64;

    fn sub(self, other: Slot) -> u64 {
        self.0.saturating_sub(other.0)
    }
}
