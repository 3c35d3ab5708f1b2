//! Garbage collection, which the documents also call cleaning. The `Budget` divides the room for
//! garbage between its two halves.
//!
//! **Headers roll.** The leader rewrites the oldest rows that are still alive, so that the log can
//! be trimmed. The `Pacer` says how much is owed. The [`Scanner`] starts [`ScanJob`]s to find that
//! many live rows, and hands them to the executor's `Rewriter` a [`Chunk`] at a time.
//!
//! **Values go a segment at a time.** The leader's `SegmentTable` picks the emptiest, and the executor
//! deals their survivors afresh. Each keeper's `Collector` follows the log to know which segments
//! are [`Live`]. A [`Releaser`] tells that to one node's files: the keeper's own, or an acceptor's.

mod address_set;
mod budget;
mod collector;
mod forecast;
mod job;
mod live;
mod pacer;
mod rewriter;
mod scanner;
mod segment_table;

pub(crate) use collector::{Collector, Requests};
pub(crate) use job::OldRow;
pub use job::{Chunk, ScanJob, Scanned};
pub use live::{Live, Releaser, Statement};
pub(crate) use pacer::Run;
pub(crate) use rewriter::Rewriter;
pub use scanner::Scanner;
pub(crate) use segment_table::SegmentTable;
