//! What may change from one edition of `cluster.toml` to the next, while the nodes run.

use paxos::{AcceptorId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Cluster, rules};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Break {
    #[error("{0} is fixed for the life of a cluster")]
    Fixed(&'static str),
    #[error("it is edition {new}, and edition {old} is in force; `blindlog fetch` gets that")]
    Older { old: u64, new: u64 },
    #[error("{0} cannot change its role or share number; add a node with another name")]
    Recast(String),
    #[error("it would bring back a revoked generation of {0}")]
    Revived(String),
    #[error(
        "the table of shard {0} was edited or is out of date; only `blindlog rebalance` may change it"
    )]
    Reseated(ShardId),
    #[error("{provider} has been sent share {share}; list it in its zone's `former_shares`")]
    Forgotten { provider: String, share: AcceptorId },
}

impl Cluster {
    /// A node that was away may skip editions, so nothing here needs the two to be adjacent.
    pub fn may_become(&self, new: &Self) -> Result<(), Break> {
        let keepers = |it: &Self| Vec::from_iter(it.shards().iter().map(|it| it.keepers.len()));
        for (what, is_same) in [
            ("the id", self.id == new.id),
            ("the sharing", self.sharing == new.sharing),
            ("the site key", self.site_key_check == new.site_key_check),
            ("the shard key", self.shard_key_check == new.shard_key_check),
            ("the public key", self.public_key == new.public_key),
            ("[quorums]", self.quorums() == new.quorums()),
            ("the number of shards, and `partition_depth`,", self.partitioning == new.partitioning),
            ("the number of keepers in a shard", keepers(self) == keepers(new)),
        ] {
            require(is_same, || Break::Fixed(what))?;
        }
        require(self.edition <= new.edition, || Break::Older {
            old: self.edition,
            new: new.edition,
        })?;
        for (old, new) in self.nodes().iter().filter_map(|old| Some((old, new.node(&old.name)?))) {
            require((old.role, old.share) == (new.role, new.share), || {
                Break::Recast(old.name.clone())
            })?;
            require(old.generation <= new.generation, || Break::Revived(old.name.clone()))?;
        }
        for (old, table) in self.shards().iter().zip(new.shards()) {
            let is_later = old.epoch < table.epoch && new.is_sealed();
            require(old == table || is_later, || Break::Reseated(old.id))?;
        }
        Ok(())
    }

    /// The same for the very next edition, which must also keep a record of the share number of a
    /// node that it deletes. `blindlog replace` keeps that record for one that moves.
    pub fn may_be_edited_into(&self, new: &Self) -> Result<(), Break> {
        self.may_become(new)?;
        let seen = rules::shares_seen_by_untrusted(new.zones(), new.nodes());
        for node in self.nodes().iter().filter(|node| new.node(&node.name).is_none()) {
            let zone = self.zones().iter().find(|zone| zone.name == node.zone && !zone.trusted);
            if let (Some(share), Some(provider)) = (node.share, zone.map(|zone| zone.provider())) {
                let is_listed = seen.get(provider).is_some_and(|seen| seen.contains_key(&share));
                require(is_listed, || Break::Forgotten { provider: provider.into(), share })?;
            }
        }
        Ok(())
    }

    /// For a file that is about to be sealed anew. No node takes a change that is still of epoch 0.
    pub fn check_seal(&self) -> Result<(), Break> {
        let moved = self.shards().iter().find(|table| table.epoch > 0);
        moved.map_or(Ok(()), |table| require(self.is_sealed(), || Break::Reseated(table.id)))
    }

    /// Half of it is chance, and half a seal on the tables. It keeps out edits by hand, which would
    /// skip the rules of a move and have the old holders erase their files. It stops no forger.
    pub fn new_edition_id(&self, chance: u16) -> u32 {
        let tables =
            self.shards().iter().map(|it| (it.epoch, Vec::from_iter(it.members()), &it.moving));
        let tables = postcard::to_stdvec(&Vec::from_iter(tables)).expect("a vector grows");
        u32::from(chance) << 16 | u32::from(xxh3_64(&tables) as u16)
    }

    fn is_sealed(&self) -> bool {
        self.edition_id as u16 == self.new_edition_id(0) as u16
    }
}

fn require(holds: bool, otherwise: impl FnOnce() -> Break) -> Result<(), Break> {
    if holds { Ok(()) } else { Err(otherwise()) }
}
