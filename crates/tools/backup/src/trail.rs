//! Brings back the audit trail: all that the backup has, whatever time the records go back to.
//!
//! Each generation has the pages that the cluster kept when it began, and all later ones.

use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use config::Cluster;
use futures_util::{Stream, StreamExt, stream};
use itertools::Itertools;
use trail::Retention;

use crate::pack::{Contents, Pack};
use crate::selection::PACKS_AT_ONCE;
use crate::{Plan, Say, spawn};

const TRAIL: &str = "a part of the audit trail";

impl Plan {
    /// Each page once, with its shard. Those of one shard come in order, and all roughly by time.
    pub fn trail(&self, say: Say) -> impl Stream<Item = Result<(usize, Bytes)>> {
        let read = |pack: Pack| {
            let archive = self.archive.clone();
            spawn(async move { Ok((pack.shard, pack.read(&archive).await?)) })
        };
        async_stream::try_stream! {
            let mut packs = stream::iter(self.trail_packs(say).await?).map(read).buffered(PACKS_AT_ONCE);
            let mut next = vec![0; self.shards.len()];
            while let Some(pack) = packs.next().await {
                let Some((shard, pages)) = self.unless_damaged(pack, TRAIL, say)? else { continue };
                for page in pages {
                    if page.mod_revision >= next[shard] {
                        next[shard] = page.mod_revision + 1;
                        yield (shard, page.value);
                    }
                }
            }
        }
    }

    /// The `audit_bytes` that `cluster` needs for what the old one kept, if it has less.
    pub async fn audit_bytes_lacking_in(&self, cluster: &Cluster) -> Result<Option<u64>> {
        let (mut trails, mut next) = (vec![0; self.shards.len()], vec![0; self.shards.len()]);
        for pack in self.trail_packs(drop).await? {
            if let Contents::Trail { last, .. } = pack.contents
                && last >= next[pack.shard]
            {
                next[pack.shard] = last + 1;
                trails[pack.shard] += pack.bytes;
            }
        }
        let (new, shards) = (Retention::from(cluster), cluster.shards().len());
        let needed = |old_room: u64| {
            let of_shard = |first| {
                trails
                    .iter()
                    .skip(first)
                    .step_by(shards)
                    .map(|&it| with_slack(it).min(old_room))
                    .sum::<u64>()
            };
            (0..shards).map(of_shard).max().unwrap_or(0)
        };
        if needed(u64::MAX) <= new.bytes {
            return Ok(None);
        }
        // A quarter of the live bytes, which include the trail, is a third of the records'.
        let record_bytes = self.record_bytes().await?;
        let room = |it: Retention, shards: usize| {
            it.bytes.max(u64::from(it.grows) * record_bytes / 3 / shards as u64)
        };
        let old = self.old_cluster(cluster, drop).await?.map_or(new, |it| Retention::from(&it));
        Ok(Some(needed(room(old, trails.len())))
            .filter(|&it| it > room(new, shards))
            .map(|_| needed(u64::MAX)))
    }

    async fn trail_packs(&self, say: Say) -> Result<Vec<Pack>> {
        let mut entries = pin!(self.archive.back_from(&self.newest, self.newest.last_whole()));
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        while let Some(entry) = entries.next().await {
            for pack in self.unless_damaged(entry, TRAIL, say)?.into_iter().flat_map(|it| it.packs)
            {
                if let Contents::Trail { first, dated, .. } = pack.contents {
                    by_shard[pack.shard].push((first, dated, pack));
                }
            }
        }
        by_shard.iter_mut().for_each(|packs| packs.sort_by_key(|it| it.0));
        Ok(by_shard.into_iter().kmerge_by(|a, b| a.1 < b.1).map(|it| it.2).collect())
    }
}

/// A page takes a little more in a cluster than in a pack.
fn with_slack(bytes: u64) -> u64 {
    bytes + bytes / 4
}
