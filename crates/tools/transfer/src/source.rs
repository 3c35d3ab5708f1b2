//! A [`Source`] is a running etcd or blindlog that is being read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use config::{Cluster, Shard};
use etcd_proto::kv_client::KvClient;
use etcd_proto::{RangeRequest, RangeResponse, ResponseHeader};
use futures_util::future::{ready, select_ok, try_join_all};
use futures_util::{StreamExt, TryStreamExt};
use paxos::ShardId;
use records::Rejection;
use tonic::Code;

use crate::endpoints::{Endpoints, Failed};
use crate::listing::successor;
use crate::rows::read_ahead;
use crate::{KeyValue, Rows, Tls, bytes_of};

/// The least key, and as the end of a range, no end.
pub(crate) const ZERO: Bytes = Bytes::from_static(&[0]);

/// A blindlog answers many reads of up to 4 MiB at once, and few that are larger.
const PAGE_BYTES: usize = 2 << 20;
/// Sizes are known only from the last page, and the next records may have 1.5 MiB each.
const PAGE_RECORDS_MAX: usize = 512;
const PAGES_AT_ONCE: usize = 12;
/// With so many probes for each shard, one is missed less than once in 10^12 times.
const PROBES_PER_SHARD: usize = 48;

#[derive(Clone)]
pub struct Source {
    pub(crate) endpoints: Arc<Endpoints>,
    pub(crate) shard: Option<ShardId>,
    /// Of the records that are fetched, or zero.
    min_mod_revision: i64,
    /// The `cluster_id` of each shard, if the endpoints are not sure to be of one cluster.
    ids: Option<Arc<[u64]>>,
}

/// Whether it failed because a revision that it needed has been compacted, or lies within a large
/// delete. A later one may be read.
pub fn is_compacted(error: &anyhow::Error) -> bool {
    let future = Rejection::FutureRevision.to_string();
    has_code(error, Code::OutOfRange)
        && error.downcast_ref::<Failed>().is_some_and(|it| it.status.message() != future)
}

impl Source {
    /// The first endpoint to answer says which cluster it is. A read that another cluster answers fails.
    pub async fn connect(endpoints: &[String], tls: Option<&Tls>) -> Result<Self> {
        let endpoints = Endpoints::new(endpoints, tls)?;
        let ask = |alone| Box::pin(async { Self::at(alone).shard_revisions().await });
        let (shards, _) = select_ok(endpoints.each().map(ask)).await?;
        Ok(Self { ids: Some(shards.into_keys().collect()), ..Self::at(endpoints) })
    }

    fn at(endpoints: Endpoints) -> Self {
        Self { endpoints: Arc::new(endpoints), shard: None, min_mod_revision: 0, ids: None }
    }

    /// As its administrator.
    pub fn of_cluster(cluster: &Cluster) -> Result<Self> {
        let addresses = Vec::from_iter(cluster.keepers().filter_map(|it| it.client.clone()));
        Endpoints::new(&addresses, Some(&Tls::of(cluster))).map(Self::at)
    }

    /// One shard's keys and revisions, read from its own keepers.
    pub fn of_shard(cluster: &Cluster, shard: &Shard) -> Result<Self> {
        Ok(Self { shard: Some(shard.id), ..Self::at(Endpoints::of_shard(cluster, shard)?) })
    }

    pub fn of_each_shard(cluster: &Cluster) -> Result<Vec<Self>> {
        cluster.shards().iter().map(|shard| Self::of_shard(cluster, shard)).collect()
    }

    /// Each shard of a source that was [connected](Self::connect) to, if it can erase records. etcd and
    /// blindlog 0.1.0 cannot.
    pub async fn erasing_shards(&self) -> Result<Vec<Self>> {
        match self.list_erasures(0).await {
            Err(error) if has_code(&error, Code::Unimplemented) => return Ok(Vec::new()),
            listed => listed.context("cannot list the source's erasures")?,
        };
        let count = self.ids.as_ref().map_or(1, |it| it.len() as u16);
        Ok((0..count).map(|it| Self { shard: Some(ShardId(it)), ..self.clone() }).collect())
    }

    /// Each of its members by itself.
    pub fn each(&self) -> impl Iterator<Item = Self> {
        self.endpoints.each().map(|it| Self { endpoints: Arc::new(it), ..self.clone() })
    }

    /// Fetches only the records that have changed since `revision`.
    pub fn newer_than(&self, revision: i64) -> Self {
        Self { min_mod_revision: revision + 1, ..self.clone() }
    }

    /// Of the last change that was acknowledged before the call, or a later one.
    pub async fn revision(&self) -> Result<i64> {
        Ok(self.header(ZERO, 0).await?.revision)
    }

    /// Fails unless the source can still be read at `revision`, and so has every later change.
    pub async fn check_kept(&self, revision: i64) -> Result<()> {
        self.header(ZERO, revision).await.map(drop)
    }

    /// The first that can be read.
    pub async fn oldest_revision(&self) -> Result<i64> {
        let (newest, mut distance) = (self.revision().await?, 1);
        let mut oldest = self.first_readable(0, newest, Bytes::new()).await?;
        // It may lie before a leap that `recover` made, which is longer than the history before it.
        while newest >= records::LEAP_END_MIN && distance < newest - oldest {
            match self.header(ZERO, oldest + distance).await {
                Err(error) if is_compacted(&error) => {
                    oldest = self.first_readable(oldest + distance, newest, Bytes::new()).await?;
                    distance = 1;
                }
                found => distance = found.map(|_| distance.saturating_mul(2))?,
            }
        }
        Ok(oldest)
    }

    /// The last revision of the large delete whose pieces begin at `revision`, or of a later one.
    pub async fn end_of_large_delete(&self, revision: i64) -> Result<i64> {
        let all = RangeRequest { count_only: true, ..range(ZERO, ZERO, 0) };
        // A read of the present waits until it is over.
        let now = self.range(all).await?.header.context("the source's answer has no header")?;
        self.first_readable(revision - 1, now.revision, ZERO).await
    }

    /// A revision after `gone` at which the keys up to `end` can be read, although not at the one before.
    async fn first_readable(&self, mut gone: i64, mut kept: i64, end: Bytes) -> Result<i64> {
        while gone + 1 < kept {
            let middle = i64::midpoint(gone, kept);
            match self
                .range(RangeRequest { count_only: true, ..range(ZERO, end.clone(), middle) })
                .await
            {
                Err(error) if is_compacted(&error) => gone = middle,
                found => kept = found.map(|_| middle)?,
            }
        }
        Ok(kept)
    }

    /// The revision of each shard, by its `cluster_id`. Any blindlog shows them this way, and etcd has one.
    pub async fn shard_revisions(&self) -> Result<BTreeMap<u64, i64>> {
        let (mut found, mut probed) = (BTreeMap::new(), 0);
        while probed < PROBES_PER_SHARD * found.len().max(1) {
            let keys = (probed..).take(PROBES_PER_SHARD).map(|number| format!("{number}/"));
            let headers = try_join_all(keys.map(|key| self.header(key.into(), 0))).await?;
            found.extend(headers.iter().map(|it| (it.cluster_id, it.revision)));
            probed += PROBES_PER_SHARD;
        }
        // Where only some prefixes are spread, those keys were all in shard 0. Earlier releases
        // and etcd ignore a shard's number, and this one refuses the number after its last.
        for shard in (found.len() as u16..).map(ShardId) {
            let header = match (Self { shard: Some(shard), ..self.clone() }).header(ZERO, 0).await {
                Err(error) if has_code(&error, Code::InvalidArgument) => break,
                header => header?,
            };
            if found.insert(header.cluster_id, header.revision).is_some() {
                break;
            }
        }
        Ok(found)
    }

    /// Here and below, revision 0 reads each part of the keys as it is at that moment, in every shard.
    pub async fn count(&self, revision: i64) -> Result<i64> {
        let all = range(ZERO, ZERO, revision);
        Ok(self.range(RangeRequest { count_only: true, ..all }).await?.count)
    }

    /// The present records in etcd's range from `key` to `end`.
    pub async fn count_between(&self, key: Bytes, end: Bytes) -> Result<i64> {
        Ok(self.range(RangeRequest { count_only: true, ..range(key, end, 0) }).await?.count)
    }

    /// The present record with this key.
    pub async fn get(&self, key: Bytes) -> Result<Option<KeyValue>> {
        Ok(self.range(RangeRequest { key, ..Default::default() }).await?.kvs.pop())
    }

    /// The records from the key `from` on, in order.
    pub fn records(&self, from: Bytes, revision: i64) -> Rows {
        self.fetch(self.keys(from, revision), revision)
    }

    /// The records from the first key of each batch of `runs` to its last.
    pub fn fetch(&self, mut runs: Rows, revision: i64) -> Rows {
        let (source, page_records) = (self.clone(), Arc::new(AtomicUsize::new(8)));
        let wanted = page_records.clone();
        let pages: Rows = Box::pin(async_stream::try_stream! {
            while let Some(run) = runs.try_next().await? {
                let mut keys = run.into_iter();
                while keys.len() > 0 {
                    yield keys.by_ref().take(wanted.load(Relaxed)).collect();
                }
            }
        });
        let fetch = move |keys: Vec<KeyValue>| {
            let (source, page_records) = (source.clone(), page_records.clone());
            async move {
                let page = source.page(&keys, revision).await?;
                let fitting = PAGE_BYTES * page.len() / bytes_of(&page).max(1);
                page_records.store(fitting.clamp(1, PAGE_RECORDS_MAX), Relaxed);
                Ok(page)
            }
        };
        let pages = pages.map_ok(fetch).try_buffered(PAGES_AT_ONCE);
        read_ahead(pages.try_filter(|page| ready(!page.is_empty())).boxed(), 2 * PAGE_BYTES)
    }

    async fn page(&self, mut keys: &[KeyValue], revision: i64) -> Result<Vec<KeyValue>> {
        let (mut page, mut at_once) = (Vec::new(), keys.len());
        while !keys.is_empty() {
            let (part, rest) = keys.split_at(at_once.min(keys.len()));
            let end = successor(&part[part.len() - 1].key);
            let all = range(part[0].key.clone(), end, revision);
            match self.range(RangeRequest { min_mod_revision: self.min_mod_revision, ..all }).await
            {
                Err(error) if is_too_large(&error) && at_once > 1 => at_once /= 2,
                found => {
                    page.extend(found?.kvs);
                    keys = rest;
                }
            }
        }
        Ok(page)
    }

    pub(crate) async fn header(&self, key: Bytes, revision: i64) -> Result<ResponseHeader> {
        let request = RangeRequest { key, revision, count_only: true, ..Default::default() };
        self.range(request).await?.header.context("the source's answer has no header")
    }

    pub(crate) async fn range(&self, range: RangeRequest) -> Result<RangeResponse> {
        // An import replays each change on what it has read.
        let range = RangeRequest { follows_pieces: self.ids.is_some(), ..range };
        let call = |channel| {
            let request = self.request(range.clone());
            let mut client = KvClient::new(channel).max_decoding_message_size(usize::MAX);
            async move { client.range(request).await }
        };
        let response = self.endpoints.call(call).await?.into_inner();
        if let Some((ids, header)) = self.ids.as_ref().zip(response.header.as_ref()) {
            ensure!(
                ids.contains(&header.cluster_id),
                "the endpoints are of different clusters: {:016x} and {:016x}",
                ids[0],
                header.cluster_id
            );
        }
        Ok(response)
    }

    pub(crate) fn shard_number(&self) -> u32 {
        self.shard.unwrap_or_default().0.into()
    }

    pub(crate) fn request<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        // Otherwise a member that is cut off lets a watch wait in silence.
        request.metadata_mut().insert("hasleader", "true".parse().expect("it is ASCII"));
        if let Some(shard) = self.shard {
            request.metadata_mut().insert("blindlog-shard", shard.0.into());
        }
        request
    }
}

/// Only a `serializable` range may span a blindlog's shards.
pub(crate) fn range(key: Bytes, range_end: Bytes, revision: i64) -> RangeRequest {
    let key = key.max(ZERO);
    RangeRequest { key, range_end, revision, serializable: revision == 0, ..Default::default() }
}

/// Whether a write was refused because the disks are full.
pub fn is_out_of_space(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<Failed>()
        .is_some_and(|it| it.status.message().ends_with("database space exceeded"))
}

pub(crate) fn is_too_large(error: &anyhow::Error) -> bool {
    has_code(error, Code::ResourceExhausted)
}

fn has_code(error: &anyhow::Error, code: Code) -> bool {
    error.downcast_ref::<Failed>().is_some_and(|it| it.status.code() == code)
}
