//! Values need no order, so under load the keeper that took one *spreads* it: it sends each node its
//! [`Piece`](crate::Piece), and the leader's message
//! only names the [`Handle`](crate::Handle). The receiver joins the two.
//!
//! This lies in front of the protocol, which sees only whole messages. To it, one that waits for a
//! piece is delayed, and one that waits in vain is lost.

mod joiner;
mod line;
mod stash;

pub use joiner::{Joined, Joiner};
pub use line::Line;
pub use stash::Stash;
