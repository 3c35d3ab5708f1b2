//! Pending requests: this keeper's own clients wait here while the leader does the work.

mod reads;
mod writes;

pub(crate) use reads::Reads;
pub(crate) use writes::Writes;
