//! Each [`Violation`] of a rule names the offender and the fix.

use paxos::{AcceptorId, QuorumError, ShardId};

use super::{KEEPERS_MAX, SHARD_KEEPERS_MAX, SHARDS_MAX};
use crate::clients::Pattern;
use crate::{Role, TxnLimits};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("[quorums]: {0}")]
    Arithmetic(QuorumError),
    #[error("{what} {value} appears more than once; give each its own")]
    Duplicate { what: &'static str, value: String },
    #[error("the name {0} would clash with another certificate's file; choose a different one")]
    ReservedName(String),
    #[error("{user} names the zone {zone}, which no [[zone]] declares; add it or fix the name")]
    UnknownZone { user: String, zone: String },
    #[error("{node} lacks `{key}`, which every {role} needs; add it")]
    MissingKey { node: String, role: Role, key: &'static str },
    #[error("{node} has `{key}`, which no {role} may; remove it")]
    StrayKey { node: String, role: Role, key: &'static str },
    #[error("{user} names share {share}; use a number from 1 to {acceptors}")]
    NoSuchShare { user: String, share: AcceptorId, acceptors: u8 },
    #[error("no acceptor holds share {0}; add one with `share = {0}`")]
    ShareUnheld(AcceptorId),
    #[error(
        "{provider} runs both trusted and untrusted zones; mark them alike, or correct `provider`"
    )]
    MixedTrust { provider: String },
    #[error(
        "{provider} is untrusted and could read records: any {threshold} shares do, and it has {}; \
         leave it {} at most",
        shares.join(", "), threshold - 1
    )]
    ProviderCanRead { provider: String, shares: Vec<String>, threshold: u8 },
    #[error("{keeper} holds readable records, but {zone} is untrusted; move it to a trusted zone")]
    KeeperUntrusted { keeper: String, zone: String },
    #[error(
        "too few keepers: with {} ({}), the {crashes} crashes that the quorums tolerate could \
         leave none to lead; run at least {}", keepers.len(), keepers.join(", "), crashes + 1
    )]
    TooFewKeepers { keepers: Vec<String>, crashes: usize },
    #[error("too many keepers: {0}; run at most {KEEPERS_MAX}")]
    TooManyKeepers(usize),
    #[error("too many keepers: {0}; run `blindlog upgrade` before adding more than 256")]
    TooManyKeepersBeforeUpgrade(usize),
    #[error("too many keepers in one shard: {0}; list at most {SHARD_KEEPERS_MAX}")]
    TooManyKeepersInAShard(usize),
    #[error(
        "{} share the machine {machine}, so one crash would count as several; move them apart, or \
         if they are apart already, give each its own `machine`", nodes.join(" and ")
    )]
    SharedMachine { machine: String, nodes: Vec<String> },
    #[error("no client could ask for status or change this file; give one `admin = true`")]
    NoAdministrator,
    #[error("{owner} has {key} = {value}: {problem}")]
    Unmeant { owner: String, key: String, value: String, problem: String },
    #[error(
        "{client} has a `{key}` right with {}, but a right is one plain prefix. Only a `*/` that is a \
         whole segment stands for any, and only with format = 3. End the prefix before that, or if \
         keys really are spelled so, write {{ literal = \"...\" }}", pattern.sign
    )]
    Pattern { client: String, key: &'static str, pattern: Pattern },
    #[error(
        "{client} has a `{key}` right in which `*` has stood for itself, and would now stand for any \
         segment. To keep it, write {{ literal = \"...\" }}. To widen it, remove it now, and add it \
         in the next change"
    )]
    Widened { client: String, key: &'static str },
    #[error("the zone {0} does not say which company runs it; add `provider = \"...\"`")]
    NoProvider(String),
    #[error(
        "the provider {0} does not say which company runs it, so one company could pass for \
         several; add `company = \"...\"`"
    )]
    NoCompany(String),
    #[error(
        "a transaction must fit in one slot; set `txn_operations_max` to {} at most, and \
         `txn_bytes_max` to \"{}MiB\" at most", TxnLimits::MAX.operations, TxnLimits::MAX.bytes >> 20
    )]
    TxnLimits,
    #[error("`spread` and `partition_depth` are two ways to choose partitions; keep only one")]
    SpreadAndDepth,
    #[error("{node} {problem}")]
    ColdStorage { node: String, key: &'static str, problem: String },
    #[error("`{0}` needs a later protocol than is in force; run `blindlog upgrade` first")]
    NeedsUpgrade(&'static str),
    #[error("too many shards: {0}; use at most {SHARDS_MAX}")]
    TooManyShards(usize),
    #[error("shard {shard} {problem}")]
    BadTable { shard: ShardId, problem: String },
    #[error("`inherited_slots` has {found} slots; give one for each of the {shards} shards")]
    InheritedSlots { found: usize, shards: usize },
}
