//! Puts a call into the words that the metrics use.

use meters::Outcome;
use tonic::{Code, Status};

/// A client chooses the path, so it must never become a label itself.
pub fn method(path: &str) -> &'static str {
    match path.strip_prefix("/etcdserverpb.KV/") {
        Some("Range") => "range",
        Some("RangeStream") => "range_stream",
        Some("Put") => "put",
        Some("DeleteRange") => "delete",
        Some("Txn") => "txn",
        Some("Compact") => "compact",
        _ => "other",
    }
}

pub fn outcome<T>(answer: &Result<T, Status>) -> Outcome {
    match answer.as_ref().err().map(Status::code) {
        None => Outcome::Ok,
        Some(Code::PermissionDenied | Code::Unauthenticated) => Outcome::Denied,
        Some(Code::ResourceExhausted) => Outcome::Busy,
        Some(Code::Unavailable) => Outcome::Unavailable,
        Some(_) => Outcome::Invalid,
    }
}
