//! Under load, the keeper that took a value sends it to every node, and the leader only orders it.
//!
//! ```text
//!   Spreader ─┬─ Submit: the command, and who is sent its values ─▶ leader ─ handles ─┐
//!             ├─ Spread: the sealed value ────────────────────────▶ other standby ◀───┤
//!             └─ Spread: a fragment each ─────────────────────────▶ acceptors ◀───────┘
//! ```
//!
//! A node that lacks what is named asks the sender, who supplies it and tells the keeper that took it.
//! See [`paxos::spread`] for the acceptors' side, and `journal/spreading-values.md`.

mod arrivals;
mod recent;
mod spreader;

pub(crate) use arrivals::Arrivals;
pub(crate) use recent::RecentValues;
pub(crate) use spreader::{Batch, Reach, Spreader};
