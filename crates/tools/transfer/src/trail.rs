//! Reads the audit trail of [one shard](Source::of_shard).

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use config::{Cluster, Node};
use etcd_proto::cluster_client::ClusterClient;
use etcd_proto::trail_client::TrailClient;
use etcd_proto::{Member, MemberListRequest, TrailRequest};
use futures_util::future::join_all;
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt, TryStreamExt};
use tokio::time::timeout;
use trail::{Copied, Found, Purpose, Query, Search};

use crate::endpoints::Endpoints;
use crate::{Source, Tls};

const LEAVER_PATIENCE: Duration = Duration::from_secs(6);
/// Stretches of pages are searched side by side, at all the shard's keepers.
const STRETCHES_AT_ONCE: u64 = 6;
const STRETCH_PAGES_MAX: u64 = 4096;
/// Up to 250 MB, and some 20 under a heavy load.
const COPIED_STRETCH_PAGES: u64 = 256;
/// Beyond so many, stretches grow longer. Most numbers of an old trail are those of discarded pages.
const STRETCHES_MAX: u64 = 1 << 14;

/// Keepers store their events every few seconds. This has each store them now.
pub async fn flush_trail(cluster: &Cluster, say: fn(String)) {
    join_all(cluster.keepers().map(|keeper| flush(cluster, keeper, false, say))).await;
}

/// Comes just before the commit that shuts `keeper` out. It may be dead or stolen, so the wait is bounded.
pub async fn flush_trail_of_leaver(cluster: &Cluster, keeper: &Node, say: fn(String)) {
    if timeout(LEAVER_PATIENCE, flush(cluster, keeper, true, say)).await.is_err() {
        say_what_is_missing(&keeper.name, "it did not store them in time", say);
    }
}

async fn flush(cluster: &Cluster, keeper: &Node, is_leaving: bool, say: fn(String)) {
    let tls = Tls::of(cluster);
    if let Err(error) = flush_at(keeper.client.as_slice(), Some(&tls), is_leaving).await {
        say_what_is_missing(&keeper.name, &format!("{error:#}"), say);
    }
}

async fn flush_at(address: &[String], tls: Option<&Tls>, is_leaving: bool) -> Result<()> {
    let request = TrailRequest { is_leaving, ..TrailRequest::default() };
    let call = async |channel| TrailClient::new(channel).flush(request).await;
    Endpoints::new(address, tls)?.call_once(call).await.map(drop)
}

fn say_what_is_missing(keeper: &str, why: &str, say: fn(String)) {
    say(format!("The latest calls to {keeper} may be missing from the audit trail: {why}."));
}

impl Source {
    /// Like [`flush_trail`], at each keeper that the source lists, whichever endpoints were given.
    pub async fn flush_trail(&self, tls: Option<&Tls>, say: fn(String)) -> Result<()> {
        let list =
            async |channel| ClusterClient::new(channel).member_list(MemberListRequest {}).await;
        let flush = async |keeper: Member| {
            if let Err(error) = flush_at(&keeper.client_ur_ls, tls, false).await {
                say_what_is_missing(&keeper.name, &format!("{error:#}"), say);
            }
        };
        join_all(self.endpoints.call(list).await?.into_inner().members.into_iter().map(flush))
            .await;
        Ok(())
    }

    /// Those of `pages` that are kept now, in order.
    pub fn copy_trail(&self, pages: Range<u64>) -> BoxStream<'static, Result<Vec<Copied>>> {
        let source = self.clone();
        Box::pin(async_stream::try_stream! {
            let opening = source.search_pages(&Query::to(Purpose::Copy), pages.clone()).await?;
            let (first, end) = (opening.resume_at(), pages.end.min(opening.kept.end));
            yield opening.copies;
            let length = COPIED_STRETCH_PAGES.max(end.saturating_sub(first) / STRETCHES_MAX);
            let stretch = |start: u64| source.clone().copy_pages(start..end.min(start + length));
            let starts = stream::iter((first..end).step_by(length as usize));
            for await copies in starts.map(stretch).buffered(STRETCHES_AT_ONCE as usize) {
                yield copies?;
            }
        })
    }

    async fn copy_pages(self, mut pages: Range<u64>) -> Result<Vec<Copied>> {
        let mut copies = Vec::new();
        while !pages.is_empty() {
            let found = self.search_pages(&Query::to(Purpose::Copy), pages.clone()).await?;
            pages = found.resume_at()..pages.end.min(found.kept.end);
            copies.extend(found.copies);
        }
        Ok(copies)
    }

    /// Goes through all that is kept now, in order, and past any page that is broken.
    /// `opening` is what a search of no pages has found. Its events are the latest, and come last.
    pub fn search_trail(
        &self,
        query: &Query,
        mut opening: Found,
    ) -> impl Stream<Item = Result<Found>> {
        async_stream::try_stream! {
            let (first, end, latest) = (opening.next, opening.kept.end, std::mem::take(&mut opening.pages));
            yield opening;
            let length = (end - first).div_ceil(STRETCHES_AT_ONCE).clamp(1, STRETCH_PAGES_MAX);
            let length = length.max((end - first) / STRETCHES_MAX);
            let begin = async |start: u64| {
                let end = end.min(start + length);
                anyhow::Ok((self.search_pages(query, start..end).await?, end))
            };
            let starts = stream::iter((first..end).step_by(length as usize));
            let mut stretches = starts.map(&begin).buffered(STRETCHES_AT_ONCE as usize);
            while let Some((mut found, end)) = stretches.try_next().await? {
                while let next = found.resume_at() && next < end {
                    yield found;
                    found = self.search_pages(query, next..end).await?;
                }
                yield found;
            }
            if !latest.is_empty() {
                yield Found { pages: latest, ..Found::default() };
            }
        }
    }

    /// It may get through only some of them.
    pub async fn search_pages(&self, query: &Query, pages: Range<u64>) -> Result<Found> {
        let search = postcard::to_stdvec(&Search { query: query.clone(), pages })?.into();
        let request = TrailRequest { shard: self.shard_number(), search, is_leaving: false };
        let call = async |channel| {
            TrailClient::new(channel)
                .max_decoding_message_size(usize::MAX)
                .search(request.clone())
                .await
        };
        Ok(postcard::from_bytes(&self.endpoints.call(call).await?.into_inner().found)?)
    }
}
