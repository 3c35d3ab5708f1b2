//! Repair: getting a node what it lacks, as fast as links and disks allow and clients can bear.
//!
//! Every repair goes through its data in pages, has several under way, and hands them on in order,
//! since files of values are written in order.
//!
//! - A [`Pull`] asks other nodes for pages. The [`ValueFetcher`] uses it on keepers, and
//!   `term/value_rebuilder.rs` on acceptors.
//! - An [`Urgent`] pull goes out of that order, for the values that requests wait for. The
//!   [`NeedFetcher`] uses it on keepers, and again `term/value_rebuilder.rs` on acceptors.
//! - A [`ReadAhead`] has jobs read pages from this keeper's store, for an acceptor.
//! - The [`CatchUpRate`] says how fast all but the urgent may go while clients are served.
//!
//! See `journal/repair-in-windows.md`.

mod need_fetcher;
mod pace;
mod pull;
mod read_ahead;
mod source;
mod urgent;
mod value_fetcher;
mod value_server;

pub(crate) use need_fetcher::NeedFetcher;
pub(crate) use pace::{CatchUpRate, Pace};
pub(crate) use pull::{Kind, Offer, Plan, Pull, Ripe};
pub(crate) use read_ahead::ReadAhead;
pub(crate) use source::Request;
pub(crate) use urgent::Urgent;
pub(crate) use value_fetcher::ValueFetcher;
pub(crate) use value_server::ValueServer;
