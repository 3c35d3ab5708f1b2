//! Brings back the audit trail: all that the backup has, whatever time the records go back to.
//!
//! Each generation has the pages that the cluster kept when it began, and all later ones.

use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use itertools::Itertools;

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
