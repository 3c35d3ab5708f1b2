//! A [`Directory`] is the latest committed configuration, and each shard's latest established
//! opening, that a node has heard of. It is a cache: an old one costs time, and never safety.

use std::collections::BTreeMap;
use std::sync::Arc;

use config::Cluster;
use paxos::{Membership, Opening, ShardId, Signed};
use serde::{Deserialize, Deserializer, Serialize};

use crate::configuration::{Configuration, Memberships};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Directory {
    configuration: Option<Arc<Configuration>>,
    #[serde(deserialize_with = "one_for_each_shard")]
    openings: Openings,
}

type Openings = BTreeMap<ShardId, Arc<Signed<Opening>>>;

impl Directory {
    pub fn configuration(&self) -> Option<&Arc<Configuration>> {
        self.configuration.as_ref()
    }

    pub fn version(&self) -> Option<u64> {
        self.configuration.as_ref().map(|it| it.version)
    }

    /// See [`Configuration::life`].
    pub fn life(&self) -> Option<u64> {
        self.configuration.as_ref().map(|it| it.life)
    }

    pub fn opening(&self, shard: ShardId) -> Option<&Signed<Opening>> {
        self.openings.get(&shard).map(|it| &**it)
    }

    pub fn membership(&self, shard: ShardId) -> Option<&Membership> {
        self.opening(shard).map(|it| &it.unverified().membership)
    }

    pub fn memberships(&self) -> Memberships {
        self.openings.iter().map(|(&id, it)| (id, it.unverified().membership.clone())).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.configuration.is_none() && self.openings.is_empty()
    }

    /// The part of it that is later than what `other` has.
    pub fn since(&self, other: &Self) -> Self {
        let rank = |it: &Self, shard| it.opening(shard).map(|it| it.unverified().rank());
        let later = self.openings.iter().filter(|&(&id, _)| rank(self, id) > rank(other, id));
        Self {
            configuration: self.configuration.clone().filter(|_| self.version() > other.version()),
            openings: later.map(|(&id, it)| (id, it.clone())).collect(),
        }
    }

    /// Takes whatever is later in `other`.
    pub fn merge(&mut self, other: &Self) {
        let Self { configuration, openings } = other.since(self);
        self.configuration = configuration.or(self.configuration.take());
        self.openings.extend(openings);
    }

    /// What an acceptor may know.
    pub fn public(&self) -> Self {
        let configuration = self.configuration.as_ref().map(|it| Arc::new(it.public()));
        Self { configuration, openings: self.openings.clone() }
    }

    /// Whether it holds nothing more than that. It may come from an untrusted disk.
    pub fn is_public(&self) -> bool {
        self.configuration
            .as_deref()
            .is_none_or(|it| Cluster::parse(&it.text, "").is_ok() && it.public() == *it)
    }
}

impl From<Configuration> for Directory {
    fn from(committed: Configuration) -> Self {
        Self { configuration: Some(Arc::new(committed)), ..Self::default() }
    }
}

impl From<Signed<Opening>> for Directory {
    fn from(established: Signed<Opening>) -> Self {
        Self { openings: [(established.shard(), Arc::new(established))].into(), ..Self::default() }
    }
}

impl wire::Message for Directory {}

/// On the wire a map is a list of pairs.
fn one_for_each_shard<'de, D: Deserializer<'de>>(input: D) -> Result<Openings, D::Error> {
    wire::at_most::<{ config::SHARDS_MAX }, _, _>(input).map(Openings::from_iter)
}
