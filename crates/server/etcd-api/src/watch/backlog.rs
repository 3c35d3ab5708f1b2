//! A client may ask for many watches without waiting for the answers. Each `created` needs a
//! revision that was confirmed after its request arrived, so all in such a [`Backlog`] can share one.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use etcd_proto::{ResponseHeader, WatchResponse};
use paxos::ShardId;
use tokio::time::Instant;

use super::resumption::REVISION_AGE_MAX;
use crate::grpc::Requests;

#[derive(Default)]
pub struct Backlog {
    /// How many more requests had arrived when it was counted.
    waiting: usize,
    /// Each was confirmed after that count.
    revisions: HashMap<ShardId, (i64, Instant)>,
}

impl Backlog {
    /// Call it for each request that is taken from `requests`, before that is obeyed.
    pub async fn advance(&mut self, requests: &mut Requests) {
        if self.waiting > 0 {
            self.waiting -= 1;
            return;
        }
        let count = AtomicUsize::new(0);
        let note = |_| {
            count.fetch_add(1, Relaxed);
            false
        };
        requests.any_waits(usize::MAX, note).await;
        *self = Self { waiting: count.into_inner(), revisions: HashMap::new() };
    }

    pub fn note_confirmed(&mut self, shard: ShardId, revision: i64) {
        self.revisions.insert(shard, (revision, Instant::now()));
    }

    /// An older one would be right too, but history may have moved on while the client stalled.
    pub fn answer(&self, shard: ShardId) -> Option<WatchResponse> {
        let &(revision, confirmed_at) = self.revisions.get(&shard)?;
        let header = Some(ResponseHeader { revision, ..Default::default() });
        (confirmed_at.elapsed() < REVISION_AGE_MAX)
            .then(|| WatchResponse { header, ..Default::default() })
    }
}
