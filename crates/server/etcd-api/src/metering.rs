//! Puts a call into the words that the metrics use.

use meters::Outcome;
use tonic::{Code, Status};

pub fn outcome<T>(answer: &Result<T, Status>) -> Outcome {
    match answer.as_ref().err().map(Status::code) {
        None => Outcome::Ok,
        Some(Code::PermissionDenied | Code::Unauthenticated) => Outcome::Denied,
        Some(Code::ResourceExhausted) => Outcome::Busy,
        Some(Code::Unavailable) => Outcome::Unavailable,
        Some(_) => Outcome::Invalid,
    }
}
