//! The shard key's file, `pki/shard.key`, and the [`ShardMap`] that says where each record is.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use config::{Cluster, Partitioning};
use dealing::ShardKey;
use paxos::{KeyCheck, ShardId};

use crate::key_file;

#[derive(Clone)]
pub struct ShardMap {
    partitioning: Partitioning,
    shards: u64,
    /// `None` if there is only one shard.
    key: Option<ShardKey>,
}

pub fn path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("shard.key")
}

/// Stores the key of a new cluster. Returns what its `cluster.toml` must give as `shard_key_check`.
pub fn create(path: &Path, key: &ShardKey) -> Result<KeyCheck> {
    key_file::create(path, key.expose())?;
    Ok(KeyCheck(key.check()))
}

impl ShardMap {
    /// Fails unless the file holds the key that `cluster` names. With any other, a keeper would
    /// look for records in the wrong shards, and answer that they do not exist.
    pub fn load(cluster: &Cluster) -> Result<Self> {
        let shards = cluster.shards().len() as u64;
        let key = (shards > 1).then(|| load_key(cluster)).transpose()?;
        Ok(Self { partitioning: cluster.partitioning, shards, key })
    }

    pub fn key(&self) -> Option<&ShardKey> {
        self.key.as_ref()
    }

    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.shard_of_range(key, &[]).expect("one key is in one partition")
    }

    /// The shard of etcd's range from `key` to `end`, or `None` if no one shard is sure to have it.
    pub fn shard_of_range(&self, key: &[u8], end: &[u8]) -> Option<ShardId> {
        let Some(secret) = &self.key else { return Some(ShardId(0)) };
        let partition = self.partitioning.partition_of_range(key, end)?;
        Some(ShardId((secret.hash(partition) % self.shards) as u16))
    }
}

fn load_key(cluster: &Cluster) -> Result<ShardKey> {
    let config = cluster.path().display();
    let wanted = cluster.shard_key_check.with_context(|| {
        format!(
            "{config} has several shards but no shard_key_check. Put that line back from another \
             node's copy"
        )
    })?;
    let fits = |key: &ShardKey| key.check() == wanted.0;
    key_file::require(&path(cluster), "shard key", ShardKey::from_bytes, fits)
}
