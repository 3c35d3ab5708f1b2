//! A `serializable` range that spans shards: each is read in turn, at a moment of its own.

use etcd_proto::RangeRequest;
use etcd_proto::range_request::{SortOrder, SortTarget};
use futures_util::{StreamExt, stream};
use paxos::ShardId;
use records::{Merge, Rejection, Request};
use tonic::Status;

use crate::answer::{Answer, LONG_READ, SMALL_READ};
use crate::quota::ConnectionQuota;
use crate::readers::off_thread;
use crate::{Api, errors};

const SHARDS_AT_ONCE: usize = 4;

impl Api {
    /// The header's revision is 0, since each shard counts its own.
    pub async fn scatter(
        &self,
        range: RangeRequest,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        // It would mean a different moment in each shard, and drop records that were asked for.
        if records::names_a_revision(&range) {
            return Err(errors::rejected(Rejection::SpansShards));
        }
        let mut room = Some(quota.scatters.take(LONG_READ.response_bytes).await?);
        let keys_only = range.keys_only && range.sort_target() != SortTarget::Value;
        let mut part = RangeRequest { keys_only, ..range.clone() };
        // Given a target but no order, etcd sorts only the first keys: those of all shards together.
        if range.sort_order() == SortOrder::None
            && range.sort_target() != SortTarget::Key
            && range.limit > 0
        {
            part.set_sort_target(SortTarget::Key);
            part.limit = range.limit.saturating_add(1);
        }
        let shards = Vec::from_iter(self.cluster.shards().iter().map(|shard| shard.id));
        let parts = stream::iter(shards).map(async |shard| {
            let answer = self.read(shard, Request::Range(part.clone()), quota).await?;
            Ok::<_, Status>(answer.map_err(errors::rejected)?.response)
        });
        let mut parts = parts.buffer_unordered(SHARDS_AT_ONCE);
        // Otherwise one merge gives the request's order.
        let sorts_again = part.sort_target != range.sort_target;
        let first = if sorts_again { &part } else { &range };
        let (mut whole, mut bytes) = (Merge::new(first, LONG_READ.response_bytes), 0);
        while let Some(response) = parts.next().await {
            let response = response?;
            bytes += response.len();
            let add = move || whole.add(response).map(|()| (whole, room));
            (whole, room) = work_on(bytes, add).await?;
        }
        let finish = move || {
            let mut response = whole.finish()?;
            if sorts_again {
                let mut sorted = Merge::new(&range, LONG_READ.response_bytes);
                sorted.add(response)?;
                response = sorted.finish()?;
            }
            Ok(Answer { shard: ShardId(0), response, room })
        };
        work_on(bytes, finish).await
    }
}

/// Millions of records take seconds to merge. `work` owns their room, since it runs on even if its
/// client gives up.
async fn work_on<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> Result<T, Rejection> + Send + 'static,
) -> Result<T, Status> {
    let done = if bytes <= SMALL_READ.response_bytes { work() } else { off_thread(work).await };
    done.map_err(errors::rejected)
}
