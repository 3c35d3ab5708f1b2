//! The founders are the nodes that a cluster first starts with. `init` signs their names into the
//! file, so that an edited file cannot make empty machines pass for the cluster.

use std::fmt;

use paxos::{Membership, ShardId, Sign, Signature, SiteKeys, Verify};
use serde::de::{Deserialize, Deserializer, Error};

use crate::{Cluster, Node};

const LABEL: &str = "blindlog founders";

/// The value of `founders`. It covers names, generations, share numbers and the site key, and not
/// addresses, zones or rights, which may be corrected before the first start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoundersSignature(Signature);

impl Cluster {
    /// Only for a cluster that has never run.
    pub fn sign_founders(&self, key: &dyn Sign) -> FoundersSignature {
        FoundersSignature(key.sign(&self.founders_statement()))
    }

    /// Whether the tables are the ones that were signed.
    pub fn lists_founders(&self, key: &dyn Verify) -> bool {
        self.founders.is_some_and(|it| key.verify(&self.founders_statement(), &it.0))
    }

    /// The table of `shard`, as a first membership.
    pub fn membership(&self, shard: ShardId) -> Membership {
        let table = self.shard(shard);
        let mut keepers = Vec::from_iter(self.members(table).map(Node::member));
        let founders = Membership::founders(keepers.split_off(table.keepers.len()), keepers);
        Membership { site_keys: SiteKeys::only(self.site_key_check), ..founders }
    }

    fn founders_statement(&self) -> Vec<u8> {
        let tables = self.shards().iter().map(|table| {
            Vec::from_iter(self.members(table).map(|it| (&it.name, it.generation, it.share)))
        });
        let statement = (LABEL, self.id, self.site_key_check, Vec::from_iter(tables));
        postcard::to_stdvec(&statement).expect("a Vec has room")
    }
}

impl fmt::Display for FoundersSignature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl<'de> Deserialize<'de> for FoundersSignature {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        hex::FromHex::from_hex(String::deserialize(input)?)
            .map(Self)
            .map_err(|_| Error::custom("write the founders' signature as 128 hexadecimal digits"))
    }
}
