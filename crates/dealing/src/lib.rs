//! Splits an entry into shares, and rebuilds it from enough of them.

mod entry;

pub use entry::{Entry, Plaintext, Seed};
