//! Oblivious Paxos as a pure core.

pub mod acceptor;
mod chain;
mod ids;
mod ledger;
pub mod messages;
mod quorums;
mod runs;
mod share;

pub use acceptor::Acceptor;
pub use chain::Chain;
pub use ids::{AcceptorId, Ballot, ClusterId, DealingId, Incarnation, KeeperId, Round};
pub use ids::{ShardId, Slot};
pub use ledger::Ledger;
pub use messages::{Reply, Request, Session};
pub use quorums::{QuorumError, Quorums};
pub use share::{Share, Sharing, Tag};
