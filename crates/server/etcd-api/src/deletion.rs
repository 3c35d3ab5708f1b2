//! Waits for a DeleteRange that is too large for one slot. `records/deletion.rs` has the rules.

use std::time::Duration;

use bytes::Bytes;
use etcd_proto::{DeleteRangeResponse, RangeRequest, RangeResponse};
use paxos::ShardId;
use records::{Rejection, Request};
use tonic::Status;

use crate::answer::Answer;
use crate::quota::ConnectionQuota;
use crate::{Api, errors, grpc};

const PAUSE: Duration = Duration::from_millis(100);

impl Api {
    /// Comes before a request is tried again, whose range is being deleted.
    pub async fn pause_for_deletion(&self) -> Result<(), Status> {
        match Box::pin(tokio::time::timeout(PAUSE, self.until_closing())).await {
            Ok(()) => Err(errors::not_begun()),
            Err(_) => Ok(()),
        }
    }

    /// Gives the `response` to a delete from `key` on a revision at which all of it is done.
    pub async fn await_deletion(
        &self,
        shard: ShardId,
        key: Bytes,
        response: Bytes,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        let probe = Request::Range(RangeRequest { key, count_only: true, ..Default::default() });
        let header = loop {
            match self.read(shard, probe.clone(), quota).await {
                Ok(Ok(found)) => break grpc::decode::<RangeResponse>(found.response)?.header,
                Ok(Err(Rejection::Deleting)) if self.pause_for_deletion().await.is_ok() => {}
                // Any other error would tell the client that nothing was deleted.
                _ => return Err(errors::unknown_outcome()),
            }
        };
        Ok(Answer {
            shard,
            ..Answer::of(&DeleteRangeResponse { header, ..grpc::decode(response)? })
        })
    }
}
