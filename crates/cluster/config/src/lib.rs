//! Reads `cluster.toml`, and refuses a layout that would break a promise.
//!
//! The file is trusted to tell the truth about zones, providers and machines. Given that, a
//! [`Cluster`] guarantees that the quorums are safe, that no untrusted party is given enough
//! shares to read a record, and that the crashes the quorums tolerate leave a keeper alive.
//! Whether one file may follow another is for the `membership` crate to say.

mod change;
mod clients;
mod cluster;
mod description;
mod dev;
mod earlier;
mod founders;
mod layout;
mod lines;
mod memory;
mod partition;
mod place;
mod placement;
mod plan;
mod protocol;
mod restarts;
mod revocations;
mod rules;
mod shard;
mod spelling;
mod spread;
mod tuning;
mod units;
mod wildcard;

pub use change::Change;
pub use clients::{ADMINISTRATOR, Client, KeyId, WITHOUT_RIGHTS, is_without_rights};
pub use cluster::{Cluster, Error, shard_folder, with_version};
pub use description::{EXAMPLE_DESCRIPTION, lay_out};
pub use dev::DevCluster;
pub use founders::FoundersSignature;
pub use layout::{Node, PublicKey, Role, Zone};
pub use partition::Partitioning;
pub use place::Place;
pub use placement::{rebalance, with_shards};
pub use plan::{Load, Plan, span};
pub use protocol::{PROTOCOLS, is_upgraded};
pub use revocations::{Revocation, node_subject};
pub use rules::{SHARDS_MAX, Violation};
pub use shard::{Move, Shard};
pub use spelling::Spelling;
pub use spread::Spread;
pub use tuning::{ConfirmReads, HISTORY_BYTES_MIN, Pace, Tuning, TxnLimits};
