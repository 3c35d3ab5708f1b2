//! An [`Answer`] on its way to a client, and how large one may be.

use bytes::Bytes;
use paxos::ShardId;
use records::{Budget, Failure, Rejection, Request};
use store::Snapshot;
use tonic::Status;

use crate::errors;
use crate::quota::Lane;

/// Every read is first tried on its connection's thread, from memory alone. This takes under 0.3 ms.
const INSTANT_READ: Budget = Budget { keys: 128, response_bytes: 256 << 10 };
/// The others are tried as short ones. The few that exceed this start over in lanes of their own,
/// where they hold up only each other. Sizes are known before values are read, so little is lost.
pub const SHORT_READ: Budget = Budget { keys: 10_000, response_bytes: 4 << 20 };
pub const LONG_READ: Budget = Budget { keys: usize::MAX, response_bytes: 256 << 20 };
/// A read that another keeper answers would hold its lane for a whole round trip, which allows a
/// connection only some 700 a second. These need none: every call has room for the first.
pub const TINY_REMOTE_READ: Budget = Budget { response_bytes: 32 << 10, ..SHORT_READ };
pub const SMALL_REMOTE_READ: Budget = Budget { response_bytes: 128 << 10, ..SHORT_READ };
/// As many long reads for other keepers as may run at once must fit in a link's queue together.
pub const LONG_REMOTE_READ: Budget = Budget { keys: usize::MAX, response_bytes: 48 << 20 };

/// An answer, or what is wrong with the request; or else what is wrong with the cluster.
pub type Outcome<T> = Result<Result<T, Rejection>, Status>;

pub struct Answer {
    pub shard: ShardId,
    pub response: Bytes,
    /// Held until the response is sent, so that unread responses cannot pile up.
    pub lanes: Vec<Lane>,
}

impl Answer {
    pub fn of(response: &impl prost::Message) -> Self {
        Self { shard: ShardId(0), response: response.encode_to_vec().into(), lanes: Vec::new() }
    }
}

/// None if the read needs the disk, or more time than the thread's other calls should wait.
pub fn read_instantly(
    snapshot: &Snapshot,
    request: &Request,
    most: Budget,
) -> Option<Outcome<Bytes>> {
    let response_bytes = INSTANT_READ.response_bytes.min(most.response_bytes);
    match records::read(&snapshot.in_memory(), request, Budget { response_bytes, ..INSTANT_READ }) {
        Err(Failure::Fault(store::Error::WouldBlock))
        | Err(Failure::Rejected(Rejection::TooManyKeys | Rejection::ResponseTooLarge)) => None,
        outcome => Some(sorted_out(outcome)),
    }
}

pub fn sorted_out<T>(read: Result<T, Failure>) -> Outcome<T> {
    match read {
        Ok(answer) => Ok(Ok(answer)),
        Err(Failure::Rejected(rejection)) => Ok(Err(rejection)),
        Err(fault) => Err(errors::failed(fault)),
    }
}
