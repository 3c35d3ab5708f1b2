//! Garbage collection, which the documents also call cleaning. The `Budget` divides the room for
//! garbage between its two halves.
//!
//! **Headers roll.** The leader rewrites the oldest rows that are still alive, so that the log can
//! be trimmed. The `Pacer` says how much is owed. The [`Scanner`] starts [`ScanJob`]s to find that
//! many live rows, and hands them to the executor's `Rewriter` a [`Chunk`] at a time.
//!
//! **Values stay.** Each keeper's `Collector` follows the log to know which are [`Live`]. A
//! [`Releaser`] tells that to one node's files, a range at a time: the keeper's own, or an
//! acceptor's. That node then compacts them by itself, and finds out which live values it lacks.

mod address_set;
mod budget;
mod ceiling;
mod census;
mod collector;
mod forecast;
mod inventory;
mod job;
mod live;
mod live_file;
mod live_rows;
mod pacer;
mod purge;
mod recount;
mod refill_writer;
mod rewriter;
mod scanner;

pub(crate) use ceiling::Ceiling;
pub(crate) use collector::Collector;
pub(crate) use inventory::Requests;
pub(crate) use job::OldRow;
pub use job::{Chunk, ScanJob, Scanned};
pub use live::{Live, Releaser, Statement};
pub(crate) use pacer::Run;
pub(crate) use rewriter::Rewriter;
pub use scanner::Scanner;
