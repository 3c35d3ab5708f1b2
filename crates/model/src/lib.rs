//! An exhaustive check, with `stateright`, of recovery and of admission with rolled-back disks.
//!
//! What is checked is the real [`paxos::Leader`] and [`paxos::Acceptor`], not a description of
//! them. This crate adds only what stands around them: a disk ([`Machine`]), the keeper's part
//! (`term`), the steps that anyone may take next (`world`), and what must hold after every one
//! ([`Check`]).
//!
//! ```text
//! cargo run --release -p model -- --restores 2     # 61 million states, 34 minutes of CPU
//! ```
//!
//! `journal/model-check.md` has the sizes that were exhausted, and what is left out.

mod check;
mod machine;
mod term;
mod world;

pub use check::{Check, Rule, Size, properties};
pub use machine::{Disk, Machine};
pub use term::signer;
