//! Garbage collection, which the documents also call cleaning: the leader rewrites the oldest rows
//! that are still alive, so that the log can be trimmed.
//!
//! The `Pacer` says how much is owed. The [`Scanner`] starts [`ScanJob`]s to find that many live
//! rows, and hands them to the executor a [`Chunk`] at a time.

mod forecast;
mod job;
mod pacer;
mod scanner;

pub(crate) use job::OldRow;
pub use job::{Chunk, ScanJob, Scanned};
pub(crate) use pacer::{Pacer, Run};
pub use scanner::Scanner;
