//! An exhaustive check, with `stateright`, of recovery, admission and changes of membership, with
//! acceptors that lie and disks that are rolled back.
//!
//! What is checked is the real [`paxos::Leader`] and [`paxos::Acceptor`], not a description of
//! them. This crate adds only what stands around them: a disk ([`Machine`]), the keeper's part
//! (`term`), the liars' (`lies`), the steps that anyone may take next (`world`), the leader that
//! would come next (`outlook`), and what must hold after every step ([`Check`]).
//!
//! ```text
//! cargo run --release -p model -- --liars 1 --terms 3
//! ```
//!
//! `journal/model-check.md` has the sizes that were exhausted, and what is left out.

mod check;
mod earlier_life;
mod history;
mod lies;
mod machine;
mod members;
mod outlook;
mod rule;
mod set;
mod size;
pub mod stale;
mod term;
mod walk;
pub mod witnesses;
mod world;

pub use check::{Check, properties};
pub use lies::signer;
pub use machine::{Disk, Machine, dealing_of, fragment};
pub use members::{desired, founders, machine_of, member, share_number};
pub use rule::Rule;
pub use size::{Role, Size};
pub use walk::Walker;
