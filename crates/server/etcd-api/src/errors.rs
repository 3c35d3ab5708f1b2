//! Turns what went wrong into gRPC statuses. Stock clients match etcd's codes and texts exactly.

use std::error::Error;
use std::sync::Arc;

use keeper::Refusal;
use records::{Failure, Rejection};
use tonic::{Code, Status};

const BUSY: &str = "etcdserver: too many requests";
const TIMED_OUT: &str = "etcdserver: request timed out";
const LACKS_VALUE: &str = "blindlog: this keeper cannot read its store: \
                           a value is missing here, and is being fetched again";

pub fn refused(refusal: Refusal) -> Status {
    match refusal {
        Refusal::NoLeader => Status::unavailable("etcdserver: no leader"),
        Refusal::Busy => busy(),
        Refusal::TimedOut => unknown_outcome(),
        Refusal::NoSpace => rejected(Rejection::NoSpace),
        Refusal::TooLarge => rejected(Rejection::RequestTooLarge),
    }
}

/// The request certainly had no effect.
pub fn busy() -> Status {
    Status::resource_exhausted(BUSY)
}

pub fn is_busy(status: &Status) -> bool {
    status.message() == BUSY
}

/// The request had no effect. On this text alone, Go's client sends even a write to another keeper.
/// gRPC's own way, a refused stream, works only for messages of up to 256 KiB.
pub fn not_begun() -> Status {
    Status::unavailable("there is no connection available")
}

/// A write may have taken effect, or may yet.
pub fn unknown_outcome() -> Status {
    Status::unavailable(TIMED_OUT)
}

pub fn is_unknown_outcome(status: &Status) -> bool {
    status.message() == TIMED_OUT
}

pub fn is(status: &Status, rejection: Rejection) -> bool {
    status.message() == rejection.to_string()
}

pub fn is_deleting(status: &Status) -> bool {
    is(status, Rejection::Deleting)
}

pub fn permission_denied() -> Status {
    Status::permission_denied("etcdserver: permission denied")
}

pub fn rejected(rejection: Rejection) -> Status {
    use Rejection::*;
    let code = match rejection {
        EmptyKey | KeyNotFound | ValueProvided | LeaseProvided | InvalidSort
        | TooManyOperations | DuplicateKey | RequestTooLarge | KeyTooLong | KeyTooDeep
        | SpansShards | CompactsShards | InvalidId | IdReused => Code::InvalidArgument,
        Compacted | FutureRevision | WithinDelete { .. } => Code::OutOfRange,
        NoSpace | ResponseTooLarge | TooManyKeys | Unfinished | TooManyIds => {
            Code::ResourceExhausted
        }
        AnswerGone { .. } => Code::AlreadyExists,
        Loading | Deleting => Code::Unavailable,
        IdTooOld | IdAhead | NotEmpty | LoadTakenOver | LoadOutOfOrder => Code::FailedPrecondition,
        LeaseNotFound | LeaseNotCopied(_) => Code::NotFound,
        LeaseExists | LeaseFull => Code::FailedPrecondition,
        LeaseTooLong => Code::OutOfRange,
        LeaseOfAnother => Code::PermissionDenied,
        Malformed => Code::Internal,
    };
    Status::new(code, rejection.to_string())
}

/// For reads. A keeper whose store is at fault rebuilds it, and the client tries another.
pub fn failed(failure: Failure) -> Status {
    match failure {
        Failure::Rejected(rejection) => rejected(rejection),
        Failure::Fault(missing @ store::Error::Missing(_)) => {
            let mut status = Status::unavailable(LACKS_VALUE);
            status.set_source(Arc::new(missing));
            status
        }
        Failure::Fault(fault) => {
            Status::unavailable(format!("blindlog: this keeper cannot read its store: {fault}"))
        }
    }
}

/// The values that a read lacked, if that is why it failed at this keeper.
pub fn wanted(status: &Status) -> Option<store::Wanted> {
    match status.source()?.downcast_ref()? {
        store::Error::Missing(wanted) => Some(wanted.clone()),
        _ => None,
    }
}

pub fn unsupported(what: &str) -> Status {
    let (service, method) =
        what.trim_start_matches("/etcdserverpb.").split_once('/').unwrap_or_default();
    let advice = match (service, method) {
        ("Auth", _) => {
            "rights go with certificates: see [[client]] in cluster.toml, and `blindlog cert`"
        }
        ("Cluster", _) => "use `blindlog replace`, `blindlog apply` or `blindlog rebalance`",
        ("Maintenance", "Snapshot") => "use `blindlog backup`",
        ("Maintenance", "Defragment") => {
            "nodes free their space by themselves, as `blindlog status` shows"
        }
        ("Maintenance", "Hash" | "HashKV") => {
            "nodes check their disks by themselves, and `blindlog status` shows any damage"
        }
        ("Maintenance", "Downgrade") => {
            "a node can go back to the earlier release until `blindlog upgrade`"
        }
        _ => "its manual lists what it does in etcd-compatibility.md",
    };
    Status::unimplemented(format!("blindlog does not support {what:.200}; {advice}"))
}
