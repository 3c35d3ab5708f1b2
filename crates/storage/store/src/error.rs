//! What can go wrong, sorted by what the keeper should do about it.

use std::io;
use std::sync::Arc;

use paxos::{ClusterId, ShardId, Slot};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The folder does not hold what was written to it. Start over.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The disk refused. Stop: a retry proves nothing.
    #[error("the store's disk failed: {0}")]
    Io(Arc<io::Error>),
    #[error("another process is using the store's folder")]
    Locked,
    /// Probably an operator's slip, so nothing is erased.
    #[error("the store's folder belongs to shard {shard} of cluster {cluster}")]
    Foreign { cluster: ClusterId, shard: ShardId },
    /// Starting over would only fetch the same batch again.
    #[error("the batch in slot {0} is not in a format that this version knows")]
    UnknownFormat(Slot),
    /// Not a fault: the slot that was asked for lies below the trim point.
    #[error("the slot has been trimmed")]
    Trimmed,
    /// Not a fault: the store lacks values that were asked for. Keep this, and try again.
    #[error("a value is missing here, and is being fetched again")]
    Missing(crate::Wanted),
    /// Not a fault: the read was [not to wait](crate::Wait), and should be tried where it may.
    #[error("the read would have to wait for the disk")]
    WouldBlock,
    /// Not a fault: the request has used up its [`Meter`](crate::Meter), or was called off.
    #[error("the request takes too much work")]
    TooMuchWork,
    /// Not a fault: the command has passed over many deleted rows. It will skip them if it is
    /// given to the same executor again.
    #[error("the command has more deleted rows to pass over")]
    Unfinished,
    /// Not a fault: the state machine turns a command down because of what the disks lack.
    #[error("there is no room for the command")]
    Refused(crate::Lack),
    /// This handle outlived its store, which was opened again or started over.
    #[error("the store has been replaced")]
    Replaced,
}

impl Error {
    /// Or no descriptor was left. Nothing is harmed then, and the store can be opened again.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        let Self::Io(error) = self else { return false };
        matches!(error.kind(), StorageFull | QuotaExceeded) || descriptors::is_lack(error)
    }

    /// Whether the store cannot go on after it. Any other error concerns one request or job.
    pub fn is_fault(&self) -> bool {
        use Error::*;
        match self {
            Damaged(_) | Io(_) | Locked | Foreign { .. } | UnknownFormat(_) | Replaced => true,
            Trimmed | Missing(_) | WouldBlock | TooMuchWork | Unfinished | Refused(_) => false,
        }
    }

    pub fn damaged(what: impl ToString) -> Self {
        Self::Damaged(what.to_string())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(match error.kind() {
            // In the same words, whether the log or the index met it first.
            kind @ io::ErrorKind::StorageFull => io::Error::new(kind, segments::Error::Full),
            _ => error,
        }))
    }
}

impl From<segments::Error> for Error {
    fn from(error: segments::Error) -> Self {
        use segments::Error::{
            Damaged, Foreign, Full, Io, Mixed, PastEnd, Stopped, Trimmed, Unreadable,
        };
        match error {
            Trimmed => Self::Trimmed,
            Damaged { .. } | Mixed { .. } | PastEnd => Self::damaged(error),
            Io(error) => error.into(),
            Full => io::Error::from(io::ErrorKind::StorageFull).into(),
            Foreign { .. } | Stopped | Unreadable(_) => io::Error::other(error).into(),
        }
    }
}
