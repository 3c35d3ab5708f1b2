//! What the benchmark asks and what it hears back, free of any wire format.

use crate::record::{Key, OperationId, RECORDS_PER_PATIENT};

pub type Revision = i64;

#[derive(Clone, Copy)]
pub enum Operation {
    Get(Key),
    /// Reads all of a patient's records.
    Patient {
        patient: u64,
    },
    /// Reads the first `limit` records of the patients at positions `from..to`.
    Scan {
        from: u64,
        to: u64,
        limit: u32,
    },
    Put {
        key: Key,
        bytes: usize,
    },
    /// Writes if the key was last written at `expected` (0: if it is absent), and else reads it.
    Swap {
        key: Key,
        expected: Revision,
        bytes: usize,
    },
    /// Writes `count` neighbouring records, and reads the next one if the patient has more.
    Txn {
        first: Key,
        count: u8,
        bytes: usize,
    },
    /// Writes `first` and the next record, and deletes the range of the two after them.
    Replace {
        first: Key,
        bytes: usize,
    },
    /// Deletes, and returns what was there.
    Delete(Key),
}

impl Operation {
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Get(_) | Self::Patient { .. } | Self::Scan { .. })
    }

    /// The keys that get a value if this takes effect.
    pub fn puts(self) -> impl Iterator<Item = Key> {
        let (first, count) = match self {
            Self::Put { key, .. } | Self::Swap { key, .. } => (key, 1),
            Self::Txn { first, count, .. } => (first, count),
            Self::Replace { first, .. } => (first, 2),
            Self::Get(_) | Self::Patient { .. } | Self::Scan { .. } | Self::Delete(_) => {
                (Key::nth(0), 0)
            }
        };
        (0..count).map(move |steps| first.sibling(steps))
    }

    /// The keys that lose their value if this takes effect.
    pub fn deletes(self) -> impl Iterator<Item = Key> {
        let (first, steps) = match self {
            Self::Delete(key) => (key, 0..1),
            Self::Replace { first, .. } => (first, 2..4),
            _ => (Key::nth(0), 0..0),
        };
        steps.map(move |steps| first.sibling(steps))
    }

    /// The size of each value that this writes, if it writes any.
    pub fn value_bytes(self) -> Option<usize> {
        match self {
            Self::Put { bytes, .. }
            | Self::Swap { bytes, .. }
            | Self::Txn { bytes, .. }
            | Self::Replace { bytes, .. } => Some(bytes),
            Self::Get(_) | Self::Patient { .. } | Self::Scan { .. } | Self::Delete(_) => None,
        }
    }

    /// How many values may travel for this, there and back.
    pub fn values_max(self) -> usize {
        match self {
            Self::Get(_) | Self::Put { .. } | Self::Swap { .. } | Self::Delete(_) => 1,
            Self::Patient { .. } => RECORDS_PER_PATIENT.into(),
            Self::Scan { limit, .. } => limit as usize,
            Self::Replace { .. } => 2,
            Self::Txn { count, .. } => usize::from(count) + 1,
        }
    }
}

pub type Outcome = Result<Answer, Failure>;

pub struct Answer {
    /// The header's cluster id. Each shard counts its own revisions.
    pub shard: u64,
    pub revision: Revision,
    /// Whether the operation changed the store, and so made `revision`.
    pub changed: bool,
    /// What each key that was read held, before any change.
    pub seen: Vec<(Key, Option<Version>)>,
    /// Of the values among those.
    pub seen_bytes: usize,
}

/// A value whose bytes have been verified.
#[derive(Clone, Copy)]
pub struct Version {
    pub written_at: Revision,
    pub writer: OperationId,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// It certainly had no effect.
    #[error("{0}")]
    Refused(String),
    /// The same, and another connection may well take it.
    #[error("{0}")]
    NotBegun(String),
    /// It may have taken effect, or may yet.
    #[error("{0} (outcome unknown)")]
    Unknown(String),
    /// An answer came that is wrong whatever the history.
    #[error("wrong answer")]
    Garbled(String),
}
