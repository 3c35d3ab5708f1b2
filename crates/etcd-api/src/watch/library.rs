//! Two stock clients would miss events in silence if they were answered just as etcd answers.

use etcd_proto::{WatchCreateRequest, WatchResponse};
use http::HeaderMap;
use http::header::USER_AGENT;
use keeper::Refusal;
use tonic::Status;

use super::{PERMISSION_DENIED, SHARD_IS_STUCK, TOO_MANY};
use crate::errors;

/// The language of a call's gRPC library.
#[derive(Clone, Copy, PartialEq)]
pub enum Library {
    Python,
    Java,
    Other,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).and_then(|agent| agent.to_str().ok());
        match agent.unwrap_or_default() {
            agent if agent.contains("grpc-python") => Self::Python,
            agent if agent.contains("grpc-java") => Self::Java,
            _ => Self::Other,
        }
    }

    /// An error if the call must end instead. Python's etcd3 ignores a cancellation that has no
    /// `compact_revision`, and would wait on that watch for ever.
    pub fn check_last(self, last: &WatchResponse) -> Result<(), Status> {
        if self != Self::Python {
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

    /// For the header of `created`. jetcd resumes from there, even if the call ends before it has
    /// had the events since its start revision.
    pub fn created_at(self, watch: &WatchCreateRequest, present: i64) -> i64 {
        match self {
            Self::Java if watch.start_revision > 0 => present.min(watch.start_revision),
            _ => present,
        }
    }
}
