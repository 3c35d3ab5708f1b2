//! The front desk, where this keeper's own clients wait while the leader does the work.

mod reads;
mod writes;

pub(crate) use reads::Reads;
pub(crate) use writes::Writes;
