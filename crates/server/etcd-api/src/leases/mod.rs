//! etcd's Lease service. Each call is a command to the leases' home. `records/leases` has the rules.

mod renewals;
mod shards;

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use etcd_proto::{DeleteRangeRequest, LeaseLeasesResponse, LeaseStatus, ResponseHeader};
use etcd_proto::{LeaseGrantRequest, LeaseGrantResponse, LeaseRevokeRequest, LeaseRevokeResponse};
use etcd_proto::{LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, RangeRequest};
use keeper_server::Command;
use paxos::ShardId;
use records::leases::steps::{self, Stop};
use records::leases::{Actor, Call, HOME, Reply};
use records::{Rejection, Request, RequestId, WRITE_RESPONSE_BYTES_MAX};
use tonic::Status;
use trail::{Action, Ending, Witness};

use crate::answer::Answer;
use crate::audit::User;
use crate::connection::Connection;
use crate::grpc::decode;
use crate::metadata::Metadata;
use crate::readers::off_thread;
use crate::rights::Need;
use crate::{Api, errors};
use shards::Courier;

/// Outlasts a failover of a shard that has keys of a revoked lease.
const ENDING_TRIES: usize = 20;
/// The other 52 hold the microseconds up to the year 2112.
const ID_RANDOM_BITS: u32 = 11;

#[derive(Clone, Copy, Debug)]
pub enum LeaseMethod {
    Grant,
    Revoke,
    TimeToLive,
    Leases,
}

impl Connection {
    pub async fn lease(
        self: &Arc<Self>,
        method: LeaseMethod,
        message: Bytes,
        metadata: &Metadata,
        witness: Witness,
    ) -> Result<Answer, Status> {
        match method {
            LeaseMethod::Grant => {
                let request = decode(message)?;
                let id = metadata.id_of_call(self, "LeaseGrant", &request)?;
                Ok(Answer::of(&self.grant(request, id, &witness).await?))
            }
            LeaseMethod::Revoke => {
                let request: LeaseRevokeRequest = decode(message)?;
                let id = metadata.id_of_call(self, "LeaseRevoke", &request)?;
                let room = self.quota.call(0).ok_or_else(errors::busy)?;
                let call = metadata.user.call("LeaseRevoke", self.caller.address, None);
                let revoker =
                    self.book.statement(&self.api.host.identity().node().name, call).encode();
                let revoke = self.clone().revoke(request.id, id, revoker.into(), witness);
                // It goes on if the caller leaves, which is quicker than the leaders' next turn.
                let revoking = tokio::spawn(async { (revoke.await, room).0 });
                revoking.await.unwrap_or_else(|_| Err(errors::unknown_outcome()))
            }
            LeaseMethod::TimeToLive => self.time_to_live(decode(message)?, &metadata.user).await,
            LeaseMethod::Leases => self.list().await,
        }
    }

    pub async fn grant(
        &self,
        LeaseGrantRequest { id, ttl }: LeaseGrantRequest,
        request_id: Option<RequestId>,
        witness: &Witness,
    ) -> Result<LeaseGrantResponse, Status> {
        let (owner, takes_any_id) = (self.caller.proof.cert.bearer.name(), id == 0);
        let id = if takes_any_id { new_id() } else { id };
        let grant = |_| Call::Grant {
            id,
            ttl,
            owner: owner.to_owned(),
            takes_any_id,
            is_upgraded_everywhere: true,
        };
        let reply = loop {
            match self.at_home(Need::Lease, (witness, request_id), grant).await {
                Err(error) if errors::is_deleting(&error) => self.api.pause_for_deletion().await?,
                reply => break reply?,
            }
        };
        let lease = reply.leases.first().ok_or_else(errors::unknown_outcome)?;
        Ok(LeaseGrantResponse { header: header(&reply), id: lease.id, ttl: lease.ttl })
    }

    async fn revoke(
        self: Arc<Self>,
        id: i64,
        request_id: Option<RequestId>,
        revoker: Bytes,
        witness: Witness,
    ) -> Result<Answer, Status> {
        // No lease is the nameless client's. So the home denies it, and keeps that under the request id.
        let nobody = (!self.may_delete_keys_of(id).await?).then(|| Actor::Client(String::new()));
        let revoke =
            |by| Call::Revoke { id, by: nobody.clone().unwrap_or(by), revoker: revoker.clone() };
        let reply = self.at_home(Need::Lease, (&witness, request_id), revoke).await?;
        for _ in 0..ENDING_TRIES {
            match steps::finish_revoke(&self.courier(), &reply).await {
                Ok(mut revision) => {
                    // Each try finishes it anew, so the first to do so stores the answer.
                    if let Some(id) = request_id.filter(|_| reply.task.is_some()) {
                        let present = Call::Inspect { id: 0, with_keys: false };
                        let (courier, id) = (self.courier(), id.of_step(1));
                        let first = courier.call_once(HOME, Some(&id), present).await;
                        let first = first.map_err(|_| errors::unknown_outcome())?;
                        revision = first.map_or(revision, |it| it.revision);
                    }
                    let header = Some(ResponseHeader { revision, ..Default::default() });
                    return Ok(Answer::of(&LeaseRevokeResponse { header }));
                }
                Err(Stop::Rejected(it @ Rejection::LeaseNotFound)) => {
                    return Err(errors::rejected(it));
                }
                Err(_) => tokio::time::sleep(shards::INTERVAL).await,
            }
        }
        Err(errors::unknown_outcome())
    }

    async fn may_delete_keys_of(&self, id: i64) -> Result<bool, Status> {
        let allows = |need: Need| !self.api.gate.denies(&self.caller, need);
        let may_delete = |key: &Bytes, end: &'static str| {
            let delete =
                DeleteRangeRequest { key: key.clone(), range_end: end.into(), prev_kv: false };
            allows(Need::Request(&Request::DeleteRange(delete)))
        };
        self.api.gate.check(&self.caller, Need::Lease).await?;
        if allows(Need::Administration) || may_delete(&"\0".into(), "\0") {
            return Ok(true);
        }
        Ok(self.inspect(id, true, |key| !may_delete(key, "")).await?.keys.is_empty())
    }

    /// The home's reply, with the wanted keys of every shard.
    async fn inspect(
        &self,
        id: i64,
        with_keys: bool,
        is_wanted: impl Fn(&Bytes) -> bool,
    ) -> Result<Reply, Status> {
        let (inspect, courier) = (Call::Inspect { id, with_keys }, self.courier());
        let mut reply =
            self.at_home(Need::Admission, (&Witness::default(), None), |_| inspect.clone()).await?;
        let listed = reply.leases.first().filter(|_| with_keys);
        reply.keys.retain(|key| listed.is_some() && is_wanted(key));
        for shard in listed.map_or(Vec::new(), |it| steps::with_copies(&courier, &it.copies)) {
            let copy = courier.call_once(shard, None, inspect.clone()).await?;
            reply.add_keys_of(copy.map_err(errors::rejected)?, &is_wanted);
        }
        Ok(reply)
    }

    pub fn courier(&self) -> Courier<'_> {
        Courier { api: &self.api, client: self.quota.client }
    }

    async fn time_to_live(
        &self,
        request: LeaseTimeToLiveRequest,
        user: &User,
    ) -> Result<Answer, Status> {
        let (Self { api, caller, quota, .. }, id, with_keys) = (self, request.id, request.keys);
        if request.granted_only
            && let Some(granted_ttl) = self.read_granted_ttl(id).await?
        {
            return Ok(Answer::of(&LeaseTimeToLiveResponse {
                id,
                granted_ttl,
                ..Default::default()
            }));
        }
        let room = match with_keys {
            true => Some(quota.write_responses.take(WRITE_RESPONSE_BYTES_MAX).await?),
            false => None,
        };
        let may_read = |key: &Bytes| {
            let read = Request::Range(RangeRequest { key: key.clone(), ..Default::default() });
            !api.gate.denies(caller, Need::Request(&read))
        };
        let reply = self.inspect(id, with_keys, may_read).await?;
        if !reply.keys.is_empty() {
            let call = user.call("LeaseTimeToLive", caller.address, None);
            self.book
                .begin(&call.touching(Action::Read, &reply.keys))
                .end(Ending::of(trail::Outcome::Ok));
        }
        let (ttl, granted_ttl) = reply.leases.first().map_or((-1, 0), |it| (it.left(), it.ttl));
        let (header, keys) = (header(&reply), reply.keys);
        Ok(Answer {
            room,
            ..Answer::of(&LeaseTimeToLiveResponse { header, id, ttl, granted_ttl, keys })
        })
    }

    /// For a backup, which must go on while the log is full. `None` if this keeper cannot read the home.
    async fn read_granted_ttl(&self, id: i64) -> Result<Option<i64>, Status> {
        self.api.gate.check(&self.caller, Need::Admission).await?;
        let Some(view) = self.api.host.read(HOME).await else { return Ok(None) };
        let view = view.map_err(errors::refused)?;
        let ttl = off_thread(move || records::leases::granted_ttl(&view, id)).await;
        self.api.gate.check_again(&self.caller, Need::Admission)?;
        ttl.map(Some).map_err(errors::failed)
    }

    async fn list(&self) -> Result<Answer, Status> {
        let room = Some(self.quota.write_responses.take(WRITE_RESPONSE_BYTES_MAX).await?);
        let mut reply =
            self.at_home(Need::Admission, (&Witness::default(), None), |_| Call::List).await?;
        reply.leases.sort_by_key(|it| it.left_ms);
        let leases = reply.leases.iter().map(|it| LeaseStatus { id: it.id }).collect();
        Ok(Answer { room, ..Answer::of(&LeaseLeasesResponse { header: header(&reply), leases }) })
    }

    /// Like a write, the call takes effect only under the rights that the log has at that point.
    async fn at_home(
        &self,
        need: Need<'_>,
        (witness, id): (&Witness, Option<RequestId>),
        call: impl Fn(Actor) -> Call,
    ) -> Result<Reply, Status> {
        let Self { api, caller, quota, .. } = self;
        let mut permit = api.gate.check(caller, need).await?;
        loop {
            let actor = match api.gate.denies(caller, Need::Administration) {
                true => Actor::Client(caller.proof.cert.bearer.name().to_owned()),
                false => Actor::Administrator,
            };
            let encode = |body: &mut _| {
                witness.encode(body);
                encode(id.as_ref(), call(actor), body);
            };
            // On a turn of its own, so that no renewal waits behind its connection's writes.
            let command =
                Command::on_connection(!quota.number, quota.client, permit.version, encode);
            if let Some(reply) = api.execute_for_leases(HOME, &command, witness).await? {
                return reply.map_err(errors::rejected);
            }
            permit = api.gate.check_again(caller, need)?;
        }
    }
}

impl Api {
    /// `None` if the command's rights are outdated.
    async fn execute_for_leases(
        &self,
        shard: ShardId,
        command: &Command,
        witness: &Witness,
    ) -> Result<Option<Result<Reply, Rejection>>, Status> {
        while let Ok(reply) = self.host.execute(shard, command).await.map_err(errors::refused)? {
            match records::decode_reply(witness.open(reply)).ok_or_else(errors::unknown_outcome)? {
                Err(Rejection::Unfinished) => {}
                response => return Ok(Some(response.and_then(|it| Reply::decode(&it)))),
            }
        }
        Ok(None)
    }
}

fn encode(id: Option<&RequestId>, call: Call, command: &mut Vec<u8>) {
    id.inspect(|it| it.encode(command));
    call.encode(command);
}

/// Like etcd's, ids rise with time, so leases that end together are listed in the order of their grants.
fn new_id() -> i64 {
    let micros = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    ((micros << ID_RANDOM_BITS) | rand::random_range(1..1 << ID_RANDOM_BITS)) & i64::MAX
}

fn header(reply: &Reply) -> Option<ResponseHeader> {
    Some(ResponseHeader { revision: reply.revision, ..Default::default() })
}
