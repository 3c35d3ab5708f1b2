//! What an administrator's own calls have in common: each is for one shard, which it names.

use std::time::UNIX_EPOCH;

use etcd_proto::ErasuresResponse;
use keeper_server::Command;
use paxos::ShardId;
use prost::Message;
use records::{Failure, Rejection};
use store::Snapshot;
use tonic::Status;

use crate::answer::{Answer, CHUNK};
use crate::quota::ConnectionQuota;
use crate::readers::off_thread;
use crate::rights::{Caller, Need, Permit};
use crate::{Api, errors};

pub struct Administration<'a> {
    pub api: &'a Api,
    pub shard: ShardId,
    permit: Permit<'a>,
    need: Need<'static>,
    quota: &'a ConnectionQuota,
}

impl Api {
    pub async fn administer<'a>(
        &'a self,
        shard: u32,
        caller: &'a Caller,
        quota: &'a ConnectionQuota,
    ) -> Result<Administration<'a>, Status> {
        self.administer_with(Need::Administration, shard, caller, quota).await
    }

    /// For a call that takes less than an administrator's rights.
    pub async fn administer_with<'a>(
        &'a self,
        need: Need<'static>,
        shard: u32,
        caller: &'a Caller,
        quota: &'a ConnectionQuota,
    ) -> Result<Administration<'a>, Status> {
        let permit = self.gate.check(caller, need).await?;
        let shard = self.cluster.shards().get(shard as usize);
        let shard = shard.ok_or(errors::rejected(Rejection::SpansShards))?.id;
        Ok(Administration { api: self, shard, permit, need, quota })
    }
}

impl Administration<'_> {
    /// `encode` appends a command of the record store.
    pub async fn execute(
        self,
        witness: &trail::Witness,
        encode: impl Fn(&mut Vec<u8>),
    ) -> Result<Answer, Status> {
        let Self { api, shard, mut permit, need, quota } = self;
        loop {
            let command = Command::new(quota.client, permit.version, |to| {
                witness.encode(to);
                encode(to);
            });
            if let Ok(reply) = api.host.execute(shard, &command).await.map_err(errors::refused)? {
                let reply = records::decode_reply(witness.open(reply))
                    .ok_or_else(errors::unknown_outcome)?;
                let response = reply.map_err(errors::rejected)?;
                return Ok(Answer { shard, response, room: None });
            }
            permit = api.gate.check_again(permit.caller, need)?;
        }
    }

    /// `read` may wait for the disk, and returns an encoded response of about a [`CHUNK`] at most.
    /// A keeper that does not hold the shard, or is behind, sends the caller to another.
    pub async fn read(
        self,
        read: impl FnOnce(&Snapshot) -> Result<Vec<u8>, Failure> + Send + 'static,
    ) -> Result<Answer, Status> {
        let Self { api, shard, permit, need, quota } = self;
        let room = Some(quota.short_reads.take(CHUNK.response_bytes).await?);
        let snapshot = api.host.read(shard).await.ok_or_else(errors::not_begun)?;
        let snapshot = snapshot.map_err(errors::refused)?;
        let response = off_thread(move || read(&snapshot)).await;
        api.gate.check_again(permit.caller, need)?;
        Ok(Answer { shard, response: response.map_err(errors::failed)?.into(), room })
    }

    pub async fn list_erasures(self, from: u64) -> Result<Answer, Status> {
        let (keeper, start) = (self.api.host.identity().node().name.clone(), self.api.start);
        self.read(move |view| {
            let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let age = postcard::to_stdvec(&start.age()).expect("a Vec has room").into();
            Ok(ErasuresResponse { now_ms, keeper, age, ..records::list_erasures(view, from)? }
                .encode_to_vec())
        })
        .await
    }
}
