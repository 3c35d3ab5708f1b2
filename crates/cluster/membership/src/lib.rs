//! Who belongs to a cluster, and how that may change. It owns no socket, file or clock, so the
//! servers, the simulator and the model check drive the same code.
//!
//! - A [`Configuration`] is what the administrator has committed. It checks each change, whatever
//!   file that came from, so that no untrusted party is ever given enough shares to read a record.
//! - A shard's leader moves its [`Membership`](paxos::Membership) toward what is [`Desired`],
//!   and changes its site key in the same way.
//! - A [`Directory`] is the latest of both that a node has heard of. With the node's own file it
//!   makes a [`View`], which says whom to admit and where to dial.
//!
//! It trusts the administrator to tell the truth about zones, providers and machines.

mod configuration;
mod directory;
mod history;
mod refusal;
mod site_key;
mod size;
mod steps;
mod view;

pub use configuration::{Configuration, Memberships, Proposal};
pub use directory::Directory;
pub use refusal::Refusal;
pub use site_key::next_site_key_step;
pub use size::BYTES_MAX as CONFIGURATION_BYTES_MAX;
pub use steps::{Desired, Health, Observed, Step, next_leaver, next_step, surplus_keeper};
pub use view::{Dismissal, Replacement, View};
