//! Some stock clients would miss events in silence if they were answered just as etcd answers. One
//! would leave calls behind, and one would send a write twice.

use std::time::Duration;

use etcd_proto::{WatchCreateRequest, WatchResponse};
use http::HeaderMap;
use keeper::Refusal;
use tokio::time::sleep;
use tonic::Status;

use super::{PERMISSION_DENIED, SHARD_IS_STUCK, TOO_MANY};
use crate::errors;

/// For a call's other watches, before a refusal ends it. With one refusal after another, they would
/// otherwise never send a page.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(1);

pub const GATEWAY_AGENT: &str = "blindlog-gateway";

/// The language of a call's gRPC library.
#[derive(Clone, Copy, PartialEq)]
pub enum Library {
    Python,
    Java,
    Node,
    /// Known to need no more than etcd's answers.
    Sound,
    /// It may be any of them, behind a proxy that has replaced the user agent.
    Unknown,
    /// Either such a proxy, or a program that speaks gRPC by itself and expects etcd's answers.
    Bare,
    /// `etcd grpc-proxy`. By its headers alone it is `Bare`, and any library may be behind it.
    Proxy,
}

impl Library {
    pub fn of(headers: &HeaderMap) -> Self {
        crate::metadata::Fields::of(headers).library()
    }

    /// By a call's user agent, and whether it has `client-api-version`.
    pub fn named(agent: &str, has_api_version: bool) -> Self {
        match agent {
            agent if agent.contains("grpc-python") => Self::Python,
            agent if agent.contains("grpc-java") => Self::Java,
            agent if agent.contains("grpc-node") => Self::Node,
            agent if agent.contains("tonic") || agent == GATEWAY_AGENT => Self::Sound,
            // Go's client adds this to every call, in an interceptor that `etcd grpc-proxy` replaces.
            _ if has_api_version => Self::Sound,
            agent if agent.is_empty() || agent.contains("grpc-go") => Self::Bare,
            _ => Self::Unknown,
        }
    }

    /// Whether a call with the certificate of `etcd grpc-proxy` is taken for the proxy's.
    pub fn may_be_proxy(self) -> bool {
        matches!(self, Self::Sound | Self::Bare)
    }

    /// An error if the call must end instead. Python's etcd3 ignores a cancellation that has no
    /// `compact_revision`, and would wait on that watch for ever.
    pub fn check_last(self, last: &WatchResponse) -> Result<(), Status> {
        if self == Self::Python { as_error(last) } else { Ok(()) }
    }

    /// An error if the call must end, now that `last` has been sent. After a refusal, Node's etcd3 asks
    /// for no other watch in that call. In a new one it asks for all but the refused one.
    pub async fn check_after_last(self, last: &WatchResponse) -> Result<(), Status> {
        let checked = match self {
            Self::Node if last.created => Err(Status::unavailable(
                "blindlog: a watch was refused; ask for the others in a new call",
            )),
            Self::Unknown | Self::Bare => as_error(last),
            _ => Ok(()),
        };
        if checked.is_err() {
            sleep(TIME_TO_CATCH_UP).await;
        }
        checked
    }

    /// How a write's `error` is told. Node's etcd3 sends a write again after UNAVAILABLE, and after
    /// every other code that could stand for an unknown outcome.
    pub fn error_of_write(self, error: Status) -> Status {
        match self == Self::Node && errors::is_unknown_outcome(&error) {
            true => Status::failed_precondition(error.message()),
            false => error,
        }
    }

    /// Whether it may give up on a watch, and take the late `created` for that of the next one it asks
    /// for. Python's etcd3 does so after its timeout, and aetcd whenever a task is cancelled.
    pub fn may_give_up(self) -> bool {
        self == Self::Python
    }

    /// Python's etcd3 has one table of ids for all its calls. If a new call used an id again, to
    /// cancel the old watch would end the new one in silence.
    pub fn first_watch_id(self) -> i64 {
        match self {
            Self::Python | Self::Unknown | Self::Bare => rand::random_range(0..1 << 52),
            _ => 0,
        }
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
    /// had the events since its start revision. Python's etcd3aio and Node's etcd3 resume after it.
    pub fn created_at(self, watch: &WatchCreateRequest, present: i64) -> i64 {
        match self {
            Self::Java if watch.start_revision > 0 => present.min(watch.start_revision),
            _ if self.is_told_the_present(watch) => present,
            _ => watch.start_revision - 1,
        }
    }

    /// Whether `created` may have the present revision, which must then be confirmed.
    pub fn is_told_the_present(self, watch: &WatchCreateRequest) -> bool {
        matches!(self, Self::Sound | Self::Bare) || watch.start_revision <= 0
    }

    /// Whether `created` must stay below every event that the watch is yet to be sent.
    pub fn may_skip_backlog(self, watch: &WatchCreateRequest) -> bool {
        self == Self::Bare && watch.start_revision > 0
    }
}

/// Every library understands a cancellation that it asked for, or that has a `compact_revision`.
fn as_error(last: &WatchResponse) -> Result<(), Status> {
    match &last.cancel_reason[..] {
        reason if reason.is_empty() || last.compact_revision != 0 => Ok(()),
        PERMISSION_DENIED => Err(errors::permission_denied()),
        SHARD_IS_STUCK => Err(errors::refused(Refusal::NoLeader)),
        TOO_MANY => Err(errors::busy()),
        reason => Err(Status::failed_precondition(reason)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// TB4
    #[tokio::test(start_paused = true)]
    async fn a_cancellation_as_compacted_ends_no_call() {
        let last = WatchResponse { compact_revision: 7, ..crate::watch::cancelled("an erasure") };
        for library in [Library::Python, Library::Unknown] {
            assert!(library.check_last(&last).is_ok());
            assert!(library.check_after_last(&last).await.is_ok());
        }
    }
}
