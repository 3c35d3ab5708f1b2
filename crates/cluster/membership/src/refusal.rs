//! Each [`Refusal`] of a change gives its reason, and what to do instead.

use paxos::{AcceptorId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the file was made from version {base} of the configuration, and the cluster is at version \
         {current}; get that with `blindlog fetch`, and make the change again"
    )]
    Conflict { base: u64, current: u64 },
    #[error("{0}")]
    Layout(String),
    #[error(
        "the configuration would take {bytes} bytes, and may take {bytes_max}. Remove comments, or \
         grant rights by fewer and shorter prefixes. `blindlog fetch` undoes edits that were not \
         committed, and a full configuration can still revoke and replace"
    )]
    TooLarge { bytes: usize, bytes_max: usize },
    #[error("{0} is fixed for the life of a cluster; put it back as it was")]
    Fixed(String),
    #[error(
        "the protocol cannot go from {old} to {new}: it only rises, and the leader speaks up to {newest}"
    )]
    Protocol { old: u32, new: u32, newest: u32 },
    #[error(
        "the line site_key_check is missing; put it back. To do without a site key, run `blindlog \
         site-key remove`"
    )]
    SiteKeyLineMissing,
    #[error(
        "{0} cannot change its role or share number, even after it was removed; add a node with \
         another name"
    )]
    NameReused(String),
    #[error("the key {0} was revoked, and that is final; keep it in `revoked_keys`")]
    Unrevoked(String),
    #[error(
        "certificates of {0} were revoked, and that is final; keep its line in [revocations] as it \
         was"
    )]
    RevocationUndone(String),
    #[error(
        "generation {generation} of {name} is over, and there is no replacement of it to cancel; \
         replace it again, with generation {next} or later"
    )]
    Generation { name: String, generation: u32, next: u32 },
    #[error(
        "it removes every keeper of shard {0}, so none would be left to hand over; change the \
         table first, and remove the nodes once the shard has moved"
    )]
    NoKeeperLeft(ShardId),
    #[error(
        "{provider} is untrusted and could read records: any {threshold} shares do, and it would \
         have been given {}. Choose another zone. {EXPIRY}", shares.join(", ")
    )]
    ProviderCanRead { provider: String, threshold: usize, shares: Vec<String> },
    #[error(
        "the untrusted machine {machine} has been given share {} ({}), and must not get share {} \
         ({}) too. Choose another machine. {EXPIRY}", first.0, first.1, second.0, second.1
    )]
    MachineHasTwo { machine: String, first: (AcceptorId, String), second: (AcceptorId, String) },
}

const EXPIRY: &str = "A share counts wherever its acceptor was ever listed, until that acceptor has \
                      been replaced or removed, and every record has been dealt afresh since. \
                      `blindlog redeal` does that";
