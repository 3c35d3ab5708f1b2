//! A `serializable` range that spans shards: each is read in turn, at a moment of its own.

use std::cmp::Ordering;

use etcd_proto::range_request::{SortOrder, SortTarget};
use etcd_proto::{KeyValue, RangeRequest, RangeResponse};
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
        if names_a_revision(&range) {
            return Err(errors::rejected(Rejection::SpansShards));
        }
        let lanes = vec![quota.scatters.enter().await?, self.quota.scatters.enter().await?];
        let keys_only = range.keys_only && range.sort_target() != SortTarget::Value;
        let part = RangeRequest { keys_only, ..range.clone() };
        let shards = Vec::from_iter(self.cluster.shards().iter().map(|shard| shard.id));
        let parts = stream::iter(shards).map(async |shard| {
            let answer = self.read(shard, Request::Range(part.clone()), quota).await?;
            grpc::decode::<RangeResponse>(answer.map_err(errors::rejected)?.response)
        });
        let mut parts = parts.buffer_unordered(SHARDS_AT_ONCE);
        let mut whole = RangeResponse::default();
        while let Some(part) = parts.next().await {
            merge(&mut whole, part?, &range);
            if whole.encoded_len() > LONG_READ.response_bytes {
                return Err(errors::rejected(Rejection::ResponseTooLarge));
            }
        }
        whole.kvs.iter_mut().filter(|_| range.keys_only).for_each(|record| record.value.clear());
        Ok(Answer { lanes, ..Answer::of(&whole) })
    }
}

/// It would mean a different moment in each shard, and drop records that were asked for.
fn names_a_revision(range: &RangeRequest) -> bool {
    let modified = [range.min_mod_revision, range.max_mod_revision];
    let created = [range.min_create_revision, range.max_create_revision];
    range.revision > 0 || modified.into_iter().chain(created).any(|bound| bound != 0)
}

fn merge(whole: &mut RangeResponse, part: RangeResponse, range: &RangeRequest) {
    whole.count += part.count;
    whole.kvs.extend(part.kvs);
    whole.kvs.sort_by(|a, b| order(a, b, range));
    let limit = usize::try_from(range.limit).ok().filter(|&limit| limit > 0).unwrap_or(usize::MAX);
    whole.more |= part.more || whole.kvs.len() > limit;
    whole.kvs.truncate(limit);
}

fn order(a: &KeyValue, b: &KeyValue, range: &RangeRequest) -> Ordering {
    let ascending = match range.sort_target() {
        SortTarget::Key => a.key.cmp(&b.key),
        SortTarget::Version => a.version.cmp(&b.version),
        SortTarget::Create => a.create_revision.cmp(&b.create_revision),
        SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
        SortTarget::Value => a.value.cmp(&b.value),
    };
    let wanted =
        if range.sort_order() == SortOrder::Descend { ascending.reverse() } else { ascending };
    wanted.then_with(|| a.key.cmp(&b.key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_by_revision_is_not_applied_across_shards() {
        let plain = RangeRequest { revision: -1, limit: 5, ..RangeRequest::default() };
        assert!(!names_a_revision(&plain));
        assert!(names_a_revision(&RangeRequest { min_mod_revision: 7, ..plain.clone() }));
        assert!(names_a_revision(&RangeRequest { max_create_revision: 7, ..plain }));
    }
}
