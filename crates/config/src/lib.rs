//! Reads `cluster.toml`, and refuses a layout that would break a promise.
//!
//! The file is trusted to tell the truth about zones, providers and machines. Given that, a
//! [`Cluster`] guarantees that the quorums are safe, that no untrusted party has ever been given
//! enough shares to read a record, and that the crashes the quorums tolerate leave a keeper alive.

mod clients;
mod cluster;
mod description;
mod dev;
mod layout;
mod lines;
mod partition;
mod placement;
mod plan;
mod relief;
mod rules;
mod shard;
mod succession;
mod tuning;
mod units;

pub use clients::{ADMINISTRATOR, Client, KeyId};
pub use cluster::{Cluster, Error, shard_folder};
pub use description::{EXAMPLE_DESCRIPTION, lay_out};
pub use dev::DevCluster;
pub use layout::{KeyCheck, Node, PublicKey, Role, Zone};
pub use partition::Partitioning;
pub use placement::{rebalance, with_shards};
pub use plan::{Load, Plan};
pub use relief::{Barred, Door, Farewells, Roll, Seats, Terms};
pub use rules::{SHARDS_MAX, Violation};
pub use shard::{Move, Seat, Shard};
pub use succession::Break;
pub use tuning::Tuning;
