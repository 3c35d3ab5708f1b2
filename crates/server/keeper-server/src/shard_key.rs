//! The shard key's file, `pki/shard.key`, and the [`ShardMap`] that says where each record is.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use config::{Cluster, Partitioning, Spread};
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
pub fn create(path: &Path, key: &ShardKey, spread: Option<&Spread>) -> Result<KeyCheck> {
    key_file::create(path, key.expose())?;
    Ok(check(key, spread))
}

fn check(key: &ShardKey, spread: Option<&Spread>) -> KeyCheck {
    KeyCheck(key.check_with(&spread.map(Spread::to_bytes).unwrap_or_default()))
}

impl ShardMap {
    /// Fails unless the file holds the key that `cluster` names. With any other, a keeper would
    /// look for records in the wrong shards, and answer that they do not exist.
    pub fn load(cluster: &Cluster) -> Result<Self> {
        let shards = cluster.shards().len() as u64;
        let key = (shards > 1).then(|| load_key(cluster)).transpose()?;
        Ok(Self { partitioning: cluster.partitioning.clone(), shards, key })
    }

    pub fn key(&self) -> Option<&ShardKey> {
        self.key.as_ref()
    }

    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.shard_of_range(key, &[]).expect("one key is in one partition")
    }

    /// The shard of etcd's range from `key` to `end`, or `None` if no one shard is sure to have it.
    pub fn shard_of_range(&self, key: &[u8], end: &[u8]) -> Option<ShardId> {
        self.partition_of_range(key, end).map(|it| self.shard_of_partition(it))
    }

    /// With one shard, all keys are one partition.
    pub fn partition_of_range<'a>(&self, key: &'a [u8], end: &[u8]) -> Option<&'a [u8]> {
        if self.key.is_some() { self.partitioning.partition_of_range(key, end) } else { Some(&[]) }
    }

    pub fn shard_of_partition(&self, partition: &[u8]) -> ShardId {
        let is_spread = self.partitioning.spread.is_none() || !partition.is_empty();
        let secret = self.key.as_ref().filter(|_| is_spread);
        ShardId(secret.map_or(0, |it| it.hash(partition) % self.shards) as u16)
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
    let fits = |key: &ShardKey| check(key, cluster.partitioning.spread.as_ref()) == wanted;
    key_file::require(&path(cluster), "shard key", ShardKey::from_bytes, fits).map_err(|error| {
        anyhow!(
            "{error:#}. If `spread` was edited in {config}, put that back: it is fixed for life"
        )
    })
}
