//! Pending requests: this keeper's own clients wait here while the leader does the work.

mod congestion;
mod reads;
mod refusals;
mod writes;

pub(crate) use reads::Reads;
pub use refusals::REFUSAL_MEMORY;
pub(crate) use refusals::Refusals;
pub(crate) use writes::Writes;
