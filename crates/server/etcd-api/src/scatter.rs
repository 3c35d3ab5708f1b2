//! A `serializable` range that spans shards: each is read in turn, at a moment of its own.

use etcd_proto::RangeRequest;
use etcd_proto::range_request::{SortOrder, SortTarget};
use futures_util::{StreamExt, stream};
use paxos::ShardId;
use records::{KeysByValue, Merge, Rejection, Request};
use tonic::Status;

use crate::answer::{Answer, LONG_READ, Outcome, PART, ReadGuard, SMALL_READ, sorted_out};
use crate::quota::ConnectionQuota;
use crate::range_stream::{Response, Stream};
use crate::readers::off_thread;
use crate::remote::{Question, Size};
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
        match self.merge_parts(range.clone(), quota).await {
            Err(error)
                if range.keys_only
                    && range.sort_target() == SortTarget::Value
                    && errors::is(&error, Rejection::ResponseTooLarge) =>
            {
                self.keys_by_value(range, quota).await
            }
            answer => answer,
        }
    }

    async fn merge_parts(
        &self,
        range: RangeRequest,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        let mut room = Some(quota.scatters.take(LONG_READ.response_bytes).await?);
        let keys_only = range.keys_only && range.sort_target() != SortTarget::Value;
        let mut part = RangeRequest { keys_only, ..range.clone() };
        if sorts_only_first_keys(&range) {
            part.set_sort_target(SortTarget::Key);
            part.limit = range.limit.saturating_add(1);
        }
        let shards = Vec::from_iter(self.cluster.shards().iter().map(|shard| shard.id));
        let parts = stream::iter(shards).map(async |shard| {
            let request = Request::Range(part.clone());
            let mut answer = self.read(shard, request.clone(), quota).await?;
            // The merge may drop most of it.
            if part.limit > 0 && matches!(answer, Err(Rejection::ResponseTooLarge)) {
                let mut fetches = Default::default();
                answer = loop {
                    match self.read_part(shard, request.clone(), quota).await {
                        Err(error) if self.has_fetched(shard, &mut fetches, &error).await => {}
                        outcome => break outcome?,
                    }
                };
            }
            answer.map_err(errors::rejected)
        });
        let mut parts = parts.buffer_unordered(SHARDS_AT_ONCE);
        // Otherwise one merge gives the request's order.
        let sorts_again = part.sort_target != range.sort_target;
        let (first, budget) = if sorts_again { (&part, PART) } else { (&range, LONG_READ) };
        let (mut whole, mut bytes) = (Merge::new(first, budget.response_bytes), 0);
        while let Some(answer) = parts.next().await {
            let Answer { response, room: part_room, .. } = answer?;
            bytes += response.len();
            let add = move || {
                let _part_room = part_room;
                whole.add(response).map(|()| (whole, room))
            };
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

    /// For keys whose values do not fit. Each pass streams all of them from every shard.
    async fn keys_by_value(
        &self,
        range: RangeRequest,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        let records = RangeRequest {
            key: range.key.clone(),
            range_end: range.range_end.clone(),
            limit: if sorts_only_first_keys(&range) { range.limit.saturating_add(1) } else { 0 },
            serializable: true,
            ..Default::default()
        };
        let mut stream = Stream::new(self, quota, &records);
        stream.open_all(quota.scatters.take(LONG_READ.response_bytes).await?).await?;
        let mut keys = KeysByValue::new(&range, LONG_READ);
        loop {
            let Response(chunk, last) = stream.next().await?;
            let (count, is_done);
            let room = stream.room.take();
            let add = move || {
                let (_, count) = keys.add_response(chunk)?;
                let is_done = last.is_some() && keys.end_pass()?;
                Ok((keys, room, count, is_done))
            };
            (keys, stream.room, count, is_done) = work_on(usize::MAX, add).await?;
            if is_done {
                let response = keys.finish((1..count).contains(&range.limit), count);
                return Ok(Answer { shard: ShardId(0), response, room: stream.room });
            } else if last.is_some() {
                stream.rewind();
            }
        }
    }

    /// As [`records::read_part`].
    async fn read_part(
        &self,
        shard: ShardId,
        request: Request,
        quota: &ConnectionQuota,
    ) -> Outcome<Answer> {
        let room = Some(quota.long_reads.take(LONG_READ.response_bytes).await?);
        let Some(keeper) = self.host.keeper(shard) else {
            let question = Question::Read { size: Size::Part, request: request.encode() };
            let response = self.ask(shard, quota.client, question).await?;
            return Ok(response.map(|response| Answer { shard, response, room }));
        };
        let (snapshot, guard) = (keeper.read().await.map_err(errors::refused)?, ReadGuard::new());
        let progress = Some(guard.progress());
        let read = move || {
            let response = records::read_part(&snapshot, &request, PART, progress)?;
            Ok(Answer { shard, response, room })
        };
        sorted_out(off_thread(read).await)
    }
}

/// Given a target but no order, etcd sorts only the first keys: here those of all shards together.
fn sorts_only_first_keys(range: &RangeRequest) -> bool {
    range.sort_order() == SortOrder::None
        && range.sort_target() != SortTarget::Key
        && range.limit > 0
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
