//! Oblivious Paxos (Kurnia and Venkataramani, SoCC 2023) as a pure core.
//!
//! Keepers agree on a log whose slots rest, as secret shares, on acceptors that cannot read them.
//! This crate decides which dealing each slot holds. It owns no socket, file, clock or source of
//! randomness, and never looks inside a share; servers and the simulator drive the same code.
//!
//! It trusts keepers fully, and no single acceptor at all. It guarantees that a committed slot
//! keeps its dealing under every later leader, as long as no more than
//! [`Quorums::losses_tolerated`] acceptors at a time lie or lack something that they voted for.
//!
//! Read [`messages`] first, then [`Opening`], then [`acceptor`], then [`leader`].

pub mod acceptor;
mod acceptor_set;
mod address;
mod chain;
mod election;
mod hard_state;
mod ids;
mod inflights;
pub mod leader;
mod membership;
pub mod messages;
mod opening_encoding;
mod page_size;
mod quorums;
mod room;
mod runs;
mod score;
mod secured;
mod share;
mod sightings;
mod signed;
mod site_keys;
pub mod spread;
pub mod stale;
mod statements;
pub mod witness;

pub use acceptor::Acceptor;
pub use acceptor_set::AcceptorSet;
pub use address::{Address, Addresses};
pub use chain::Chain;
pub use election::Election;
pub use hard_state::{Displaced, HardState};
pub use ids::{AcceptorId, Ballot, ClusterId, DealingId, Incarnation, KeeperId, Round};
pub use ids::{KeyCheck, Life, MemberId, ShardId, Slot};
pub use inflights::Inflights;
pub use leader::Leader;
pub use membership::{Incoming, Member, Membership};
pub use messages::{Reply, Request, Session};
pub use page_size::PageSize;
pub use quorums::{QuorumError, Quorums};
pub use room::Room;
pub use score::{Ability, Reading, Score};
pub use secured::Secured;
pub use share::{Fragment, Handle, Piece, Share, Sharing, Tag};
pub use sightings::Sightings;
#[cfg(feature = "test-key")]
pub use signed::TestKey;
pub use signed::{Sign, Signature, Signed, Signer, Statement, Unverified, Verify};
pub use site_keys::{KeyChange, SiteKeys};
pub use statements::{Opening, Rank, Watermarks};
