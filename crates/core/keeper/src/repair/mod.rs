//! Repair: getting a node what it lacks, as fast as links and disks allow and clients can bear.
//!
//! Every repair goes through its data in pages, has several under way, and hands them on in order,
//! since files of values are written in order.
//!
//! - A [`Pull`] asks other nodes for pages. The [`ValueFetcher`] uses it on keepers, and
//!   `term/value_rebuilder.rs` on acceptors.
//! - A [`ReadAhead`] has jobs read pages from this keeper's store, for an acceptor.
//! - The [`CatchUpRate`] says how fast either may go while clients are served.
//!
//! See `journal/repair-in-windows.md`.

mod pace;
mod pull;
mod read_ahead;
mod source;
mod value_fetcher;
mod value_server;

pub(crate) use pace::{CatchUpRate, Pace};
pub(crate) use pull::{Kind, Offer, Plan, Pull, Ripe};
pub(crate) use read_ahead::ReadAhead;
pub(crate) use value_fetcher::ValueFetcher;
pub(crate) use value_server::ValueServer;
