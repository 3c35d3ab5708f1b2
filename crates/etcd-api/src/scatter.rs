//! A `serializable` range that spans shards: each is read in turn, at a moment of its own.

use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{RangeRequest, RangeResponse};
use futures_util::{StreamExt, stream};
use prost::Message;
use records::{Rejection, Request};
use tonic::Status;

use crate::answer::{Answer, LONG_READ};
use crate::quota::ConnectionQuota;
use crate::{Api, errors, grpc};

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
        let room = Some(quota.scatters.take(LONG_READ.response_bytes).await?);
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
            grpc::decode::<RangeResponse>(answer.map_err(errors::rejected)?.response)
        });
        let mut parts = parts.buffer_unordered(SHARDS_AT_ONCE);
        let mut whole = RangeResponse::default();
        while let Some(answer) = parts.next().await {
            records::merge_range(&mut whole, answer?, &part);
            if whole.encoded_len() > LONG_READ.response_bytes {
                return Err(errors::rejected(Rejection::ResponseTooLarge));
            }
        }
        records::merge_range(&mut whole, RangeResponse::default(), &range);
        whole.kvs.iter_mut().filter(|_| range.keys_only).for_each(|record| record.value.clear());
        Ok(Answer { room, ..Answer::of(&whole) })
    }
}
