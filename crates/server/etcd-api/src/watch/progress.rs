//! A [`ProgressRequest`] is answered by each watch of its call, at a revision that was confirmed after
//! it arrived. The watches of one shard share that read.

use std::collections::HashMap;
use std::sync::Arc;

use etcd_proto::{WatchCreateRequest, WatchResponse};
use parking_lot::Mutex;
use paxos::ShardId;
use tokio::sync::OnceCell;
use tonic::Status;

use super::source::{Source, may_span_shards};

type Answer = OnceCell<Result<WatchResponse, Status>>;

#[derive(Default)]
pub struct ProgressRequest(Mutex<HashMap<ShardId, Arc<Answer>>>);

impl ProgressRequest {
    /// As [`Source::begin`], but it need not say whether `watch` is compacted.
    pub async fn confirm(
        &self,
        source: Source<'_>,
        watch: &WatchCreateRequest,
    ) -> Result<WatchResponse, Status> {
        if may_span_shards(source.api, watch) {
            return source.begin(watch).await;
        }
        let answer = {
            let mut answers = self.0.lock();
            let answer = answers.entry(source.shard).or_default();
            // A failure is only for the watches that were waiting for it.
            if answer.get().is_some_and(Result::is_err) {
                *answer = Arc::default();
            }
            answer.clone()
        };
        answer.get_or_init(|| source.begin(watch)).await.clone()
    }
}
