//! An [`Answer`] on its way to a client, and how large one may be.

use bytes::Bytes;
use paxos::ShardId;
use records::{Budget, Failure, Rejection};
use store::Progress;
use tonic::Status;

use crate::pool::Grant;
use crate::{errors, grpc};

/// A read is tried with each of these three in turn, in room of its own, so that the larger hold up
/// only each other. Sizes are known before values are read, so little is lost. The first takes
/// about 0.3 ms if it is all in memory, and so runs on its connection's thread. It has room for
/// 128 records, and the second for 10,000, with the lookups of their values.
pub const SMALL_READ: Budget = Budget { keys: 1024, response_bytes: 256 << 10 };
pub const SHORT_READ: Budget = Budget { keys: 64 << 10, response_bytes: 4 << 20 };
pub const LONG_READ: Budget = Budget { keys: usize::MAX, response_bytes: 256 << 20 };
/// A read that another keeper answers would hold that room for a whole round trip, which allows a
/// connection only some 700 a second. It has room for the first of these for every call.
pub const TINY_REMOTE_READ: Budget = Budget { response_bytes: 32 << 10, ..SHORT_READ };
pub const SMALL_REMOTE_READ: Budget = Budget { response_bytes: 128 << 10, ..SHORT_READ };
/// As many long reads for other keepers as may run at once must fit in a link's queue together.
pub const LONG_REMOTE_READ: Budget = Budget { keys: usize::MAX, response_bytes: 48 << 20 };
/// For the best of a shard's records that fit. A merge may need one more than it returns.
pub const PART: Budget = with_one_more_record(LONG_READ);
pub const REMOTE_PART: Budget = with_one_more_record(LONG_REMOTE_READ);

/// For each response of a RangeStream. Most clients take up to 4 MiB, and reads of over 2 MiB leave
/// the cache as it is.
pub const CHUNK: Budget = Budget { keys: usize::MAX, response_bytes: 3 << 20 };

/// An answer, or what is wrong with the request; or else what is wrong with the cluster.
pub type Outcome<T> = Result<Result<T, Rejection>, Status>;

pub struct Answer {
    pub shard: ShardId,
    pub response: Bytes,
    /// What was set aside for the response, so that unread ones cannot pile up.
    pub room: Option<Grant>,
}

impl Answer {
    pub fn of(response: &impl prost::Message) -> Self {
        Self { shard: ShardId(0), response: response.encode_to_vec().into(), room: None }
    }

    /// The response, which keeps room of its size for as long as any of it is in memory. The `call`
    /// pays for what was not set aside.
    pub fn into_response(mut self, mut call: Grant) -> Bytes {
        let bytes = self.response.len();
        call.overdraw(self.room.as_mut().map_or(bytes, |room| room.shrink_to(bytes)));
        grpc::holding(self.response, (self.room, call))
    }
}

/// Stops a read on another thread when it is dropped, as it is once the caller has gone.
pub struct ReadGuard(Progress);

impl ReadGuard {
    pub fn new() -> Self {
        Self(Progress::in_steps_of(SMALL_READ.keys))
    }

    pub fn progress(&self) -> Progress {
        self.0.clone()
    }
}

impl Drop for ReadGuard {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

const fn with_one_more_record(budget: Budget) -> Budget {
    Budget { response_bytes: budget.response_bytes + (2 << 20), ..budget }
}

pub fn is_cold<T>(read: &Result<T, Failure>) -> bool {
    matches!(read, Err(Failure::Fault(store::Error::WouldBlock)))
}

pub fn is_over_budget<T>(read: &Result<T, Failure>) -> bool {
    matches!(read, Err(Failure::Rejected(Rejection::TooManyKeys | Rejection::ResponseTooLarge)))
}

pub fn sorted_out<T>(read: Result<T, Failure>) -> Outcome<T> {
    match read {
        Ok(answer) => Ok(Ok(answer)),
        Err(Failure::Rejected(rejection)) => Ok(Err(rejection)),
        Err(fault) => Err(errors::failed(fault)),
    }
}
