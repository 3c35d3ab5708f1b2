//! Brings a blindlog's audit trail along, just before the new cluster opens.
//!
//! A run's pages replace those of any earlier run, so the trail is copied whole each time.

use std::cell::RefCell;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use config::Cluster;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use trail::{Copied, Retention};
use transfer::Load;

use super::Import;
use crate::admin::progress::await_leaders;
use crate::output::say;

impl Import {
    /// Finds a lack of room before the operator stops any client. The records must be in.
    pub(super) async fn check_trail_ahead(&self) -> Result<()> {
        let (mut pages, mut bytes) = (self.pages(), vec![0; self.trails().len()]);
        while let Some((shard, page)) = pages.try_next().await? {
            bytes[shard] += page.command.len() as u64;
        }
        self.check_room(&bytes).await
    }

    pub(super) async fn copy_trail(&self, load: &Load) -> Result<()> {
        if self.trails().is_empty() {
            return Ok(());
        }
        say("Copying the audit trail.");
        self.source.flush_trail(self.tls.as_ref(), say).await?;
        let bytes = RefCell::new(vec![0; self.trails().len()]);
        let pages = self.pages().map_ok(|(shard, page)| {
            bytes.borrow_mut()[shard] += page.command.len() as u64;
            (shard, page.command)
        });
        load.add_trail(pages).await.context("cannot copy the audit trail; see --drop-audit")?;
        let bytes = bytes.into_inner();
        say(format!("  {} of it copied", ByteSize(bytes.iter().sum())));
        self.check_room(&bytes).await
    }

    /// Every release that can erase has a trail.
    fn trails(&self) -> &[transfer::Source] {
        if self.drops_trail { &[] } else { &self.erasing_shards }
    }

    /// Each with its shard. They come by time, since `audit` sorts only nearby pages.
    fn pages(&self) -> BoxStream<'static, Result<(usize, Copied)>> {
        let of_shard = |shard: &transfer::Source| {
            shard
                .copy_trail(0..u64::MAX)
                .map_ok(|it| stream::iter(it).map(anyhow::Ok))
                .try_flatten()
        };
        let mut shards = Vec::from_iter(self.trails().iter().map(of_shard));
        Box::pin(async_stream::try_stream! {
            let (mut next, mut unread) = (std::collections::BTreeMap::new(), Vec::from_iter(0..shards.len()));
            loop {
                while let Some(shard) = unread.pop() {
                    if let Some(page) = shards[shard].try_next().await? {
                        next.insert((page.last_ms, shard), page);
                    }
                }
                let Some(((_, shard), page)) = next.pop_first() else { break };
                unread.push(shard);
                yield (shard, page);
            }
        })
    }

    /// `bytes` are by the source's shard, which [`Load::add_trail`] deals to the target's in turn.
    async fn check_room(&self, bytes: &[u64]) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let committed = backup::committed(&Cluster::load(&self.config)?).await?;
        let (retention, shards) = (Retention::from(&committed), committed.shards().len());
        let needed = |shard| bytes.iter().skip(shard).step_by(shards).sum::<u64>();
        let most = (0..shards).map(needed).max().unwrap_or(0);
        if most <= retention.bytes {
            return Ok(());
        }
        let leaders = await_leaders(&self.config, |_, _| Ok(None)).await?;
        ensure!(
            leaders
                .iter()
                .enumerate()
                .all(|(shard, it)| needed(shard) <= retention.room(it.live_bytes)),
            "the new cluster has too little room for the source's audit trail, and stays closed. Set \
             audit_bytes = \"{}MB\" under [tuning], `apply` that, and run this again. To leave the \
             trail behind, add --drop-audit",
            (2 * most).div_ceil(1_000_000)
        );
        Ok(())
    }
}
