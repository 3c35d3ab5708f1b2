//! Flow control: writes wait in a [`Queue`] at the keeper that took them, until it has [`Credit`].
//! The leader returns credit as it takes writes into its [`Window`]. See `docs/flow-control.md`.

mod budget;
mod credit;
mod held_bytes;
mod overload;
mod own_disk;
mod queue;
mod throttle;
mod window;

pub(crate) use credit::{CREDIT_BYTES_MIN, Credit, Ticket, is_small};
pub use held_bytes::HeldBytes;
pub(crate) use held_bytes::is_full;
pub(crate) use overload::Overload;
pub(crate) use queue::{Queue, Waiting};
pub(crate) use throttle::{CatchUpThrottle, Laggards, Node};
pub(crate) use window::{WINDOW_BYTES_MIN, Window};
