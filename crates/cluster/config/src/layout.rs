//! The tables of `cluster.toml`, as written and before any rule is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroUsize;
use std::time::Duration;

use paxos::{AcceptorId, ClusterId, KeyCheck, Member, Sharing, Slot};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::{Client, FoundersSignature, KeyId, Place, Revocation, Shard, Spelling, Tuning, units};

/// Raised whenever a file could be misread by an earlier release. A new key needs no such thing,
/// since one that is unknown is refused. A new rule does, so that stored files go on opening.
pub const FORMAT: u32 = 3;

/// All that a file of any format has in common.
#[derive(Deserialize)]
pub struct Preamble {
    /// The earliest, unless given.
    pub format: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    /// Already checked, as [`Preamble`].
    #[serde(default, rename = "format")]
    _format: IgnoredAny,
    #[serde(deserialize_with = "units::cluster_id")]
    pub id: ClusterId,
    pub sharing: Sharing,
    /// `Some(None)` if it says "none".
    #[serde(default, deserialize_with = "units::key_check_or_none")]
    pub site_key_check: Option<Option<KeyCheck>>,
    #[serde(default, deserialize_with = "units::key_check")]
    pub shard_key_check: Option<KeyCheck>,
    #[serde(default, deserialize_with = "units::public_key")]
    pub public_key: Option<PublicKey>,
    pub founders: Option<FoundersSignature>,
    #[serde(default)]
    pub version: u64,
    #[serde(default)]
    pub redeals: u32,
    #[serde(default = "crate::protocol::first")]
    pub protocol: u32,
    pub spread: Option<crate::Spread>,
    /// What `init` wrote before there was `spread`. With neither, a partition runs to the last `/`.
    pub partition_depth: Option<NonZeroUsize>,
    #[serde(default, deserialize_with = "units::slots")]
    pub inherited_slots: Vec<Slot>,
    #[serde(default)]
    pub shared_names: Vec<units::HostName>,
    /// `dev` writes it. Nodes at one host may then name one bucket, as if each had its own.
    #[serde(default)]
    pub pretend_buckets: bool,
    /// Commands write it when the last client loses `stale_reads`, and remove it once every keeper knows.
    pub former_stale_reads: Option<bool>,
    pub quorums: QuorumSizes,
    #[serde(rename = "zone")]
    pub zones: Vec<Zone>,
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    #[serde(default, rename = "shard")]
    pub shards: Vec<Shard>,
    #[serde(default)]
    pub wan: Wan,
    #[serde(default)]
    pub tuning: Tuning,
    #[serde(rename = "client", default = "Client::administrator_alone")]
    pub clients: Vec<Client>,
    #[serde(default)]
    pub revoked_keys: BTreeSet<KeyId>,
    #[serde(default)]
    pub revocations: BTreeMap<String, Revocation>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuorumSizes {
    pub acceptors: u8,
    pub threshold: u8,
    pub prepare: u8,
    pub accept: u8,
}

/// Verifies what keepers have signed with `pki/signing.key`. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(pub [u8; 32]);

/// A place whose machines may fail, or be read, all at once.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Zone {
    #[serde(deserialize_with = "units::name")]
    pub name: String,
    pub trusted: bool,
    pub(crate) provider: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    #[serde(deserialize_with = "units::name")]
    pub name: String,
    pub role: Role,
    pub zone: String,
    /// The "host:port" that other nodes dial.
    #[serde(deserialize_with = "units::address")]
    pub address: String,
    /// The "host:port" that clients dial. Every keeper has one, and no acceptor.
    #[serde(default, deserialize_with = "units::some_address")]
    pub client: Option<String>,
    // Gains metrics and health checks. The counting, estimated at 0.02 to 0.2 of a core at 60,000
    // requests a second, goes on either way. Off unless the file names an address, as `init` and
    // `dev` do, because the port asks for no certificate. Set it on a network that only operators
    // reach. See journal/seeing-it.md.
    /// The "host:port" at which it serves metrics, health and a keeper's status page, to anyone.
    #[serde(default, deserialize_with = "units::some_address")]
    pub monitor: Option<String>,
    /// Where it listens, if its machine does not have the address that is dialled, as behind NAT.
    #[serde(default, deserialize_with = "units::some_address")]
    pub(crate) listen: Option<String>,
    #[serde(default, deserialize_with = "units::some_address")]
    pub(crate) client_listen: Option<String>,
    /// Every acceptor has one, for all its shards, and no keeper.
    pub share: Option<AcceptorId>,
    /// Counts the node's replacements. Each generation has certificates of its own.
    #[serde(default)]
    pub generation: u32,
    /// Only while a keeper's replacement is not committed: the generation that `replace --cancel`
    /// would go back to. This file shuts that one out only at keepers.
    pub former_generation: Option<u32>,
    // Off for the same reason as `Tuning::quota_bytes`, and gains the same for one node. Set it if
    // that node's disk differs from the rest. See journal/bugs/one-quota-for-a-machine.md.
    /// Takes the place of the one in `[tuning]`.
    #[serde(default, deserialize_with = "units::some_size")]
    pub(crate) quota_bytes: Option<u64>,
    // Gains room: the disk keeps `hot_bytes` of values, and about 1% of the rest. Off because it
    // needs a bucket, and each value is then also sent there and read back. Set it once an acceptor
    // would outgrow its disk. See journal/cold-storage.md.
    /// Where it moves its older values.
    #[serde(default, deserialize_with = "units::some_place")]
    pub cold_storage: Option<Place>,
    /// Who runs that place. A bucket must say.
    pub(crate) cold_storage_company: Option<String>,
    /// Takes the place of the one in `[tuning]`.
    #[serde(default, deserialize_with = "units::some_size")]
    pub(crate) hot_bytes: Option<u64>,
    machine: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Keeper,
    Acceptor,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wan {
    // Gains latencies like those between real sites, to within 0.3 ms a round trip. Off because a
    // real network has them already. Turn it on only to measure on one machine or one LAN. See
    // journal/links.md.
    /// Whether nodes add these delays to their messages, or the network already has them.
    pub inject: bool,
    pub links: Vec<Link>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: [String; 2],
    #[serde(deserialize_with = "units::delay")]
    pub round_trip: Duration,
}

impl Zone {
    /// Who runs the zone. Unless the file says otherwise, someone who runs no other.
    pub fn provider(&self) -> &str {
        self.provider.as_deref().unwrap_or(&self.name)
    }

    pub(crate) fn is_run_by(&self, provider: &str, spelling: Spelling) -> bool {
        spelling.company(self.provider()) == spelling.company(provider)
    }
}

impl Node {
    /// As much as a membership says of a node that the file no longer lists. Its zone is unknown.
    pub fn unlisted(role: Role, member: &Member, share: Option<AcceptorId>) -> Self {
        Self {
            name: member.name.clone(),
            role,
            zone: String::new(),
            address: member.address.clone(),
            client: None,
            monitor: None,
            listen: None,
            client_listen: None,
            share,
            generation: member.generation,
            former_generation: None,
            quota_bytes: None,
            cold_storage: None,
            cold_storage_company: None,
            hot_bytes: None,
            machine: None,
        }
    }

    pub fn member(&self) -> Member {
        Member {
            zone: self.zone.clone(),
            ..Member::new(&self.name, self.generation, &self.address)
        }
    }

    pub fn host(&self) -> &str {
        units::host_of(&self.address).expect("checked when read")
    }

    pub fn listen_address(&self) -> &str {
        self.listen.as_ref().unwrap_or(&self.address)
    }

    /// `None` for an acceptor.
    pub fn client_listen_address(&self) -> Option<&str> {
        self.client.as_deref().map(|dialled| self.client_listen.as_deref().unwrap_or(dialled))
    }

    pub fn client_host(&self) -> Option<&str> {
        units::host_of(self.client.as_deref()?)
    }

    /// What crashes together with this node. Unless the file says otherwise, its host.
    pub fn machine(&self) -> &str {
        self.machine.as_deref().unwrap_or_else(|| self.host())
    }
}

impl Wan {
    /// `None` if the file does not say. Within a zone, no time at all unless it does.
    pub fn round_trip(&self, from: &str, to: &str) -> Option<Duration> {
        let link = self.links.iter().find(|l| l.between == [from, to] || l.between == [to, from]);
        link.map(|link| link.round_trip).or((from == to).then_some(Duration::ZERO))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Keeper => "keeper",
            Self::Acceptor => "acceptor",
        })
    }
}
