//! An administrator's steps in filling an empty cluster. `records/load.rs` has the rules.

use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::{LoadRequest, LoadResponse, RangeRequest};
use keeper_server::Command;
use paxos::ShardId;
use prost::Message;
use records::{Chunk, Rejection};
use tonic::Status;

use crate::answer::{Answer, CHUNK};
use crate::quota::ConnectionQuota;
use crate::readers::off_thread;
use crate::rights::{Caller, Need};
use crate::{Api, errors};

impl Api {
    pub async fn load(
        &self,
        request: LoadRequest,
        caller: &Caller,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        let mut permit = self.gate.check(caller, Need::Administration).await?;
        let shard = self.shard_of_load(&request).ok_or(errors::rejected(Rejection::SpansShards))?;
        if let Some(Step::Read(range)) = request.step {
            let answer = self.read_loaded(shard, range, quota).await;
            return self.gate.check_again(caller, Need::Administration).and(answer);
        }
        loop {
            let encode = |body: &mut _| match &request.step {
                Some(Step::Backup(note)) => records::note_backup(note, body),
                _ => records::load_command(&request, body),
            };
            let command = Command::new(quota.client, permit.version, encode);
            if let Ok(reply) = self.host.execute(shard, &command).await.map_err(errors::refused)? {
                let reply = records::decode_reply(reply).ok_or_else(errors::unknown_outcome)?;
                let response = reply.map_err(errors::rejected)?;
                return Ok(Answer { shard, response, room: None });
            }
            permit = self.gate.check_again(caller, Need::Administration)?;
        }
    }

    /// The shard that it names, if all its keys belong there.
    fn shard_of_load(&self, request: &LoadRequest) -> Option<ShardId> {
        let shard = self.cluster.shards().get(request.shard as usize)?.id;
        let Some(Step::Records(it) | Step::Changes(it)) = &request.step else { return Some(shard) };
        let keys = it.rows.iter().flat_map(|row| &row.kv).map(|kv| &kv.key);
        keys.chain(&it.branches).all(|key| self.shard_map.shard_of(key) == shard).then_some(shard)
    }

    async fn read_loaded(
        &self,
        shard: ShardId,
        range: RangeRequest,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        let room = Some(quota.short_reads.take(CHUNK.response_bytes).await?);
        let snapshot = self.host.read(shard).await.ok_or_else(errors::not_begun)?;
        let snapshot = snapshot.map_err(errors::refused)?;
        off_thread(move || {
            let chunk = records::read_loaded(&snapshot, &range, CHUNK).map_err(errors::failed)?;
            let Chunk { kvs, next, .. } = Chunk::open(chunk).map_err(errors::rejected)?;
            let rest = LoadResponse { next: next.unwrap_or_default(), ..Default::default() };
            let response = Bytes::from([&kvs[..], &rest.encode_to_vec()].concat());
            Ok(Answer { shard, response, room })
        })
        .await
    }
}
