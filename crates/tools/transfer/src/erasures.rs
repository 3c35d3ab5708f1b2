//! Begins and lists the erasures of [one shard](Source::of_shard).

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use etcd_proto::eraser_client::EraserClient;
use etcd_proto::{EraseRequest, Erasure, ErasuresRequest, ErasuresResponse};

use crate::Source;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Source {
    /// Returns the erasure's number, before it is done.
    pub async fn begin_erasure(&self, id: u64, prefix: &Bytes) -> Result<u64> {
        let request = EraseRequest { shard: self.shard_number(), id, prefix: prefix.clone() };
        let call = async |channel| EraserClient::new(channel).erase(request.clone()).await;
        let begun = self.endpoints.call(call).await?.into_inner().erasures.pop();
        Ok(begun.context("the answer has no erasure")?.number)
    }

    /// Those that are done, from the number `from` on, and the shard's revision at that moment.
    pub async fn erasures(&self, from: u64) -> Result<(Vec<Erasure>, i64)> {
        let mut all = Vec::new();
        loop {
            let listed = self.list_erasures(from + all.len() as u64).await?;
            all.extend(listed.erasures);
            if !listed.more {
                return Ok((all, listed.header.context("the answer has no header")?.revision));
            }
        }
    }

    /// Those that have begun, from the number `from` on, once they are done.
    pub async fn await_erasures(&self, from: u64) -> Result<Vec<Erasure>> {
        let ErasuresResponse { mut erasures, begun, .. } = self.list_erasures(from).await?;
        while let next = from + erasures.len() as u64
            && next < begun
        {
            tokio::time::sleep(POLL_INTERVAL).await;
            erasures.extend(self.erasures(next).await?.0);
        }
        Ok(erasures)
    }

    /// The first of those that are done, from the number `from` on.
    pub async fn list_erasures(&self, from: u64) -> Result<ErasuresResponse> {
        let request = ErasuresRequest { shard: self.shard_number(), from };
        let call = |channel| async move { EraserClient::new(channel).list(request).await };
        Ok(self.endpoints.call(call).await?.into_inner())
    }
}
