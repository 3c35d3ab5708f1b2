//! The few writes that commands send to a running blindlog.

use anyhow::{Context, Result};
use bytes::Bytes;
use etcd_proto::kv_client::KvClient;
use etcd_proto::load_request::Step;
use etcd_proto::loader_client::LoaderClient;
use etcd_proto::{BackupNote, LoadRequest, LoadResponse, PutRequest, TxnRequest};
use paxos::ShardId;

use crate::Source;

impl Source {
    /// Returns its revision.
    pub async fn put(&self, key: Bytes, value: Bytes) -> Result<i64> {
        let request = once(PutRequest { key, value, ..Default::default() }, None);
        let call = async |channel| KvClient::new(channel).put(request()).await;
        let header = self.endpoints.call(call).await?.into_inner().header;
        Ok(header.context("the answer has no header")?.revision)
    }

    /// Returns whether its comparisons held. It may span the partitions of `shard`.
    pub async fn transact(&self, shard: ShardId, txn: TxnRequest) -> Result<bool> {
        let request = once(txn, Some(shard));
        let call = async |channel| KvClient::new(channel).txn(request()).await;
        Ok(self.endpoints.call(call).await?.into_inner().succeeded)
    }

    /// Returns the note that the shard has afterwards.
    pub async fn note_backup(&self, note: BackupNote) -> Result<BackupNote> {
        self.ask_loader(Some(Step::Backup(note))).await?.backup.context("the answer has no note")
    }

    /// Up to which a load has filled the shard, or 1.
    pub async fn loaded_revision(&self) -> Result<i64> {
        match self.note_backup(BackupNote::default()).await?.loaded_revision {
            // Release 0.2.0 tells it only through its log.
            0 => Ok(self.ask_loader(None).await?.state.map_or(1, |it| it.revision.max(1))),
            revision => Ok(revision),
        }
    }

    async fn ask_loader(&self, step: Option<Step>) -> Result<LoadResponse> {
        let request = LoadRequest { shard: self.shard_number(), run: 0, step };
        let call = async |channel| LoaderClient::new(channel).load(request.clone()).await;
        Ok(self.endpoints.call(call).await?.into_inner())
    }
}

/// Makes tries of a write that share one request id, so that it is applied once.
fn once<T: Clone>(write: T, shard: Option<ShardId>) -> impl Fn() -> tonic::Request<T> {
    let id = rand::random::<u64>();
    move || {
        let mut request = tonic::Request::new(write.clone());
        request.metadata_mut().insert("blindlog-request-id", id.into());
        if let Some(shard) = shard {
            request.metadata_mut().insert("blindlog-shard", shard.0.into());
        }
        request
    }
}
