//! An administrator's requests: both ends. Any keeper takes them, on its node port, and passes them
//! on to the leader of shard 0.

mod client;
pub(crate) mod handler;
mod voucher;

use config::KeyId;
use membership::{Proposal, Refusal};
use paxos::ShardId;
use serde::{Deserialize, Serialize};

pub use client::{
    declare_lost, fetch, is_own_change, is_own_proposal, last_heard, propose, series, status,
};
pub use client::{last_issued, record_issued, sightings, withdraw_declaration};
use voucher::Voucher;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the cluster refuses the change: {0}")]
    Refused(Refusal),
    /// Asking again will not help.
    #[error("{0}")]
    Rejected(String),
    #[error("no keeper with a quorum could be reached, and nothing was changed: {0}")]
    Unavailable(String),
    #[error(
        "that keeper has no quorum with which to confirm your rights; without one it serves only \
         a folder that has pki/signing.key"
    )]
    Unconfirmed,
    #[error("the change may or may not have been committed; run the command again: {0}")]
    Unknown(String),
}

/// The certificate that was last recorded for a subject, by any folder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Issued {
    pub series: u64,
    pub key: KeyId,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Request {
    Fetch,
    Status(Option<Voucher>),
    LastHeard(Option<Voucher>),
    Propose(Proposal),
    /// Of these subjects' next certificates.
    Series(Vec<String>),
    /// By subject.
    RecordIssued(Vec<(String, Issued)>),
    /// Of these subjects.
    LastIssued(Vec<String>),
    /// Of these clients.
    Sightings(Vec<String>),
    /// By name, since the keeper may know a later membership than the operator.
    DeclareLost {
        shard: ShardId,
        acceptors: Vec<String>,
        voucher: Option<Voucher>,
    },
    WithdrawDeclaration(ShardId, Option<Voucher>),
}
