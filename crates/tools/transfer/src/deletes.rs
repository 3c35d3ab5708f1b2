//! Follows the deletes under a prefix, of which a Compact leaves no trace.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use etcd_proto::watch_create_request::FilterType;
use etcd_proto::watch_request::RequestUnion;
use etcd_proto::{WatchCreateRequest, WatchProgressRequest};
use futures_util::{Stream, stream};
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::Source;
use crate::changes::receive;
use crate::source::ZERO;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A watch that has been silent for so long is made again, in case its keeper has stalled.
const SILENCE_MAX: Duration = Duration::from_secs(10);

impl Source {
    /// Of [one shard](Self::of_shard). Each item has keys that were deleted after `reached`, and the
    /// revision up to which all have been given. It ends once the history lacks some.
    pub fn deletes_under(
        self,
        prefix: Bytes,
        mut reached: i64,
    ) -> impl Stream<Item = Result<(Vec<Bytes>, i64)>> {
        async_stream::try_stream! {
            loop {
                let create = WatchCreateRequest {
                    key: prefix.clone().max(ZERO),
                    range_end: trail::prefix_end(&prefix),
                    start_revision: reached + 1,
                    filters: vec![FilterType::Noput.into()],
                    ..Default::default()
                };
                let (_, mut responses) = self.watch(create, progress_requests).await?;
                loop {
                    match timeout(SILENCE_MAX, receive(&mut responses)).await {
                        Ok(Ok(response)) => {
                            let deletes = Vec::from_iter(response.events.into_iter().flat_map(|it| it.kv));
                            let last = deletes.last().map(|it| it.mod_revision);
                            reached = reached.max(last.or(response.header.map(|it| it.revision)).unwrap_or(0));
                            yield (deletes.into_iter().map(|it| it.key).collect(), reached);
                        }
                        Ok(Err(status)) if matches!(status.code(), Code::OutOfRange | Code::FailedPrecondition) => return,
                        Ok(Err(_)) | Err(_) => break sleep(PROGRESS_INTERVAL).await,
                    }
                }
            }
        }
    }
}

fn progress_requests() -> impl Stream<Item = RequestUnion> {
    stream::unfold((), |()| async {
        sleep(PROGRESS_INTERVAL).await;
        Some((RequestUnion::ProgressRequest(WatchProgressRequest {}), ()))
    })
}
