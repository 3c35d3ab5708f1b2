//! The three questions that a watch asks of its shard. No answer depends on an earlier one: all
//! that a watch has seen is in its start revision.

use std::sync::Arc;

use etcd_proto::{WatchCreateRequest, WatchResponse};
use parking_lot::Mutex;
use records::{Failure, Rejection};
use tonic::Status;

use super::tail::{Lull, Tail};
use crate::kv::{LONG_READ, SHORT_READ, off_thread};
use crate::quota::{ConnectionQuota, Lane};
use crate::{Api, errors};

/// Some events, and the room that they take.
pub struct Page {
    pub response: WatchResponse,
    pub lanes: Vec<Lane>,
    /// Whether others may be waiting for its lanes.
    pub is_long: bool,
}

#[derive(Default)]
pub struct Tails(Mutex<Option<Arc<Tail>>>);

impl Api {
    /// As [`records::watch::begin`], after every write that was acknowledged before the call.
    pub(super) async fn begin_watch(
        &self,
        watch: &WatchCreateRequest,
    ) -> Result<WatchResponse, Status> {
        Ok(self.confirm(watch).await?.1)
    }

    pub(super) async fn await_news(
        &self,
        watch: &WatchCreateRequest,
        impatience: impl Future<Output = ()>,
    ) -> Result<Lull, Status> {
        self.tail(watch).await?.wait(watch, impatience).await
    }

    /// As [`records::watch::page`]. Like a read, it is first tried as a short one.
    pub(super) async fn read_page(
        &self,
        watch: &WatchCreateRequest,
        quota: &ConnectionQuota,
    ) -> Result<Page, Status> {
        let tail = self.tail(watch).await?;
        let reader = |budget| {
            let ((snapshot, recent), watch) = (tail.since(watch.start_revision)?, watch.clone());
            Ok::<_, Status>(move || {
                records::watch::page(&snapshot, recent.as_ref(), &watch, budget)
            })
        };
        let (ours, thread) = (quota.watch_pages.wait().await, self.quota.short_reads.wait().await);
        let read = reader(SHORT_READ)?;
        let short = self.readers.run(move || {
            let _thread = thread;
            read()
        });
        match short.await {
            Err(Failure::Rejected(Rejection::ResponseTooLarge)) => drop(ours),
            outcome => {
                let response = outcome.map_err(errors::failed)?;
                return Ok(Page { response, lanes: vec![ours], is_long: false });
            }
        }

        let lanes = vec![quota.long_reads.wait().await, self.quota.long_reads.wait().await];
        let read = reader(LONG_READ)?;
        let (outcome, lanes) = off_thread(move || (read(), lanes)).await;
        let response = match outcome {
            Err(Failure::Rejected(Rejection::ResponseTooLarge)) => {
                super::cancelled("blindlog: one revision's events are too large to send")
            }
            outcome => outcome.map_err(errors::failed)?,
        };
        Ok(Page { response, lanes, is_long: true })
    }

    async fn tail(&self, watch: &WatchCreateRequest) -> Result<Arc<Tail>, Status> {
        let running = self.tails.0.lock().clone().filter(|tail| !tail.has_ended());
        match running {
            Some(tail) => Ok(tail),
            None => Ok(self.confirm(watch).await?.0),
        }
    }

    /// Also sees to it that all that follows the confirmed revision passes through a tail.
    async fn confirm(
        &self,
        watch: &WatchCreateRequest,
    ) -> Result<(Arc<Tail>, WatchResponse), Status> {
        let keeper =
            self.host.shard(paxos::ShardId(0)).filter(|_| self.cluster.shards().len() == 1);
        let keeper = keeper.ok_or_else(|| errors::unsupported("Watch with shards"))?;
        let store = keeper.applied().borrow().store;
        let snapshot = keeper.read().await.map_err(errors::refused)?;
        let (thread, watch) = (self.quota.short_reads.wait().await, watch.clone());
        let read = self.readers.run(move || {
            let _thread = thread;
            records::watch::begin(&snapshot, &watch).map(|begun| (snapshot, begun))
        });
        let (snapshot, begun) = read.await.map_err(|fault| errors::failed(fault.into()))?;
        let mut tail = self.tails.0.lock();
        tail.take_if(|tail| tail.has_ended());
        let start = || Tail::start(keeper.clone(), store, snapshot, super::revision(&begun));
        Ok((tail.get_or_insert_with(start).clone(), begun))
    }
}
