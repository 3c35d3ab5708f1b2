//! Two stock clients would miss events in silence if they were answered just as etcd answers, and
//! one would leave calls behind.

use std::time::Duration;

use etcd_proto::{WatchCreateRequest, WatchResponse};
use http::HeaderMap;
use http::header::USER_AGENT;
use keeper::Refusal;
use tonic::Status;

use super::{PERMISSION_DENIED, SHARD_IS_STUCK, TOO_MANY};
use crate::errors;

/// No client gives up on a watch sooner. Those that ask for several at once may do so at any time.
const TIMEOUT_MIN: Duration = Duration::from_millis(100);

/// The language of a call's gRPC library.
#[derive(Clone, Copy, PartialEq)]
pub enum Library {
    Python,
    AsyncPython,
    Java,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok());
        match agent.unwrap_or_default() {
            agent if agent.contains("grpc-python-asyncio") => Self::AsyncPython,
            agent if agent.contains("grpc-python") => Self::Python,
            agent if agent.contains("grpc-java") => Self::Java,
            _ => Self::Other,
        }
    }

    /// An error if the call must end instead. Python's etcd3 ignores a cancellation that has no
    /// `compact_revision`, and would wait on that watch for ever.
    pub fn check_last(self, last: &WatchResponse) -> Result<(), Status> {
        if !matches!(self, Self::Python | Self::AsyncPython) {
            return Ok(());
        }
        match &last.cancel_reason[..] {
            "" => Ok(()),
            PERMISSION_DENIED => Err(errors::permission_denied()),
            SHARD_IS_STUCK => Err(errors::refused(Refusal::NoLeader)),
            TOO_MANY => Err(errors::busy()),
            reason => Err(Status::failed_precondition(reason)),
        }
    }

    /// Whether it may have given up on a watch that has `waited` to be created. Python's etcd3 does so
    /// after its timeout, and then takes the late `created` for that of the next watch it asks for.
    pub fn may_have_given_up(self, waited: Duration) -> bool {
        match self {
            // The wait may have been on the link, or while this process was paused.
            Self::Python => true,
            Self::AsyncPython => waited > TIMEOUT_MIN,
            Self::Java | Self::Other => false,
        }
    }

    /// Whether it may also give up while `created`, or its next request, is on the link.
    pub fn needs_receipt(self) -> bool {
        self == Self::Python
    }

    /// An error if the call must end with its requests. jetcd has a call for each watch, and closes it
    /// just so. It cancels the watch first only if it has had `created`.
    ///
    /// After OK it would tell its listener a second time that the watch is over. After UNAVAILABLE, a
    /// watch that was denied would be tried again ever more often.
    pub fn check_end_of_requests(self) -> Result<(), Status> {
        match self {
            Self::Java => Err(Status::failed_precondition(
                "blindlog: the watches of a Java client end when it closes its side of the call",
            )),
            _ => Ok(()),
        }
    }

    /// For the header of `created`. jetcd resumes from there, even if the call ends before it has
    /// had the events since its start revision.
    pub fn created_at(self, watch: &WatchCreateRequest, present: i64) -> i64 {
        match self {
            Self::Java if watch.start_revision > 0 => present.min(watch.start_revision),
            _ => present,
        }
    }
}
