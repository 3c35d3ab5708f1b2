//! Marks the [`Branches`] above the keys that were salvaged.
//!
//! A key and its [marks](records::mark_branch) are in different shards, whose logs may have been cut
//! at different times. Without its marks, a range would pass over the key in silence.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use config::Cluster;
use keeper_server::shard_key::ShardMap;
use paxos::ShardId;

use super::new_store::{ALL_HISTORY, NewStore};

#[derive(Default)]
pub struct Branches(BTreeSet<Bytes>);

impl Branches {
    pub fn add_above_keys_of(&mut self, store: &NewStore, cluster: &Cluster) -> Result<()> {
        if cluster.partitioning.has_branches() {
            for key in records::keys_with_history(&store.reader().snapshot()) {
                let key = key?;
                let above = cluster.partitioning.branches_above(&key).into_iter();
                self.0.extend(above.map(Bytes::copy_from_slice));
            }
        }
        Ok(())
    }

    pub fn mark_in(&self, store: &mut NewStore, shard: ShardId, cluster: &Cluster) -> Result<()> {
        let (map, snapshot) = (ShardMap::load(cluster)?, store.reader().snapshot());
        let mut marks = Vec::new();
        for branch in self.0.iter().filter(|branch| map.shard_of(branch) == shard) {
            if !records::is_marked(&snapshot, branch)? {
                marks.push(Ok(records::mark_branch(branch)));
            }
        }
        drop(snapshot);
        if marks.is_empty() {
            return Ok(());
        }
        store.execute(marks.into_iter(), ALL_HISTORY)
    }
}
