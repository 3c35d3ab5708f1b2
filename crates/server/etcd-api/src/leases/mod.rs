//! etcd's Lease service. Each call is a command to the leases' home. `records/leases` has the rules.

mod copies;
mod renewals;

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use etcd_proto::{LeaseGrantRequest, LeaseGrantResponse, LeaseRevokeRequest, LeaseRevokeResponse};
use etcd_proto::{LeaseLeasesResponse, LeaseStatus, ResponseHeader};
use etcd_proto::{LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, RangeRequest};
use futures_util::future::try_join_all;
use keeper_server::Command;
use paxos::ShardId;
use records::leases::{Actor, Call, HOME, Reply, Standing};
use records::{Rejection, Request, WRITE_RESPONSE_BYTES_MAX};
use store::ClientId;
use tonic::Status;
use trail::{Action, Ending, Keys, Touch};

use crate::answer::{Answer, Outcome};
use crate::audit::User;
use crate::connection::Connection;
use crate::grpc::decode;
use crate::rights::Need;
use crate::{Api, errors};

const AUDITED_AT_ONCE: usize = 1024;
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
        &self,
        method: LeaseMethod,
        message: Bytes,
        user: &User,
    ) -> Result<Answer, Status> {
        match method {
            LeaseMethod::Grant => Ok(Answer::of(&self.grant(decode(message)?).await?)),
            LeaseMethod::Revoke => self.revoke(decode(message)?, user).await,
            LeaseMethod::TimeToLive => self.time_to_live(decode(message)?, user).await,
            LeaseMethod::Leases => self.list().await,
        }
    }

    pub async fn grant(&self, request: LeaseGrantRequest) -> Result<LeaseGrantResponse, Status> {
        let name = self.caller.proof.cert.bearer.name();
        let (id, reply) = loop {
            let id = if request.id == 0 { new_id() } else { request.id };
            let grant = |_| Call::Grant { id, ttl: request.ttl, owner: name.to_owned() };
            match self.at_home(Need::Lease, grant).await {
                Err(error) if request.id == 0 && errors::is(&error, Rejection::LeaseExists) => {}
                reply => break (id, reply?),
            }
        };
        let ttl = reply.leases.first().ok_or_else(errors::unknown_outcome)?.ttl;
        Ok(LeaseGrantResponse { header: header(&reply), id, ttl })
    }

    async fn revoke(
        &self,
        LeaseRevokeRequest { id }: LeaseRevokeRequest,
        user: &User,
    ) -> Result<Answer, Status> {
        let reply = self.at_home(Need::Lease, |by| Call::Revoke { id, by }).await?;
        self.audit_keys("LeaseRevoke", user, Action::Delete, &reply.keys);
        let copies = reply.leases.iter().flat_map(|it| self.api.shards_with_copies(it));
        let ends = copies.map(|shard| self.api.clone().end_copy(shard, self.quota.client, id));
        let elsewhere = try_join_all(ends).await.map_err(|_| errors::unknown_outcome())?;
        self.audit_keys("LeaseRevoke", user, Action::Delete, &elsewhere.concat());
        Ok(Answer::of(&LeaseRevokeResponse { header: header(&reply) }))
    }

    async fn time_to_live(
        &self,
        request: LeaseTimeToLiveRequest,
        user: &User,
    ) -> Result<Answer, Status> {
        let (Self { api, caller, quota, .. }, id, with_keys) = (self, request.id, request.keys);
        let room = match with_keys {
            true => Some(quota.write_responses.take(WRITE_RESPONSE_BYTES_MAX).await?),
            false => None,
        };
        let mut reply = self.at_home(Need::Admission, |_| Call::Inspect { id, with_keys }).await?;
        let lease = reply.leases.pop();
        for shard in
            lease.as_ref().filter(|_| with_keys).map_or(Vec::new(), |it| api.shards_with_copies(it))
        {
            let copy =
                api.call_leases(shard, quota.client, Call::Inspect { id, with_keys }).await?;
            reply.keys.extend(copy.map_err(errors::rejected)?.keys);
        }
        reply.keys.retain(|key| {
            let read = Request::Range(RangeRequest { key: key.clone(), ..Default::default() });
            !api.gate.denies(caller, Need::Request(&read))
        });
        self.audit_keys("LeaseTimeToLive", user, Action::Read, &reply.keys);
        let (ttl, granted_ttl) = lease.map_or((-1, 0), |it| (it.left(), it.ttl));
        let (header, keys) = (header(&reply), reply.keys);
        Ok(Answer {
            room,
            ..Answer::of(&LeaseTimeToLiveResponse { header, id, ttl, granted_ttl, keys })
        })
    }

    async fn list(&self) -> Result<Answer, Status> {
        let room = Some(self.quota.write_responses.take(WRITE_RESPONSE_BYTES_MAX).await?);
        let mut reply = self.at_home(Need::Admission, |_| Call::List).await?;
        reply.leases.sort_by_key(|it| it.left_ms);
        let leases = reply.leases.iter().map(|it| LeaseStatus { id: it.id }).collect();
        Ok(Answer { room, ..Answer::of(&LeaseLeasesResponse { header: header(&reply), leases }) })
    }

    /// These keys are known only from the answer.
    fn audit_keys(&self, method: &str, user: &User, action: Action, keys: &[Bytes]) {
        for keys in keys.chunks(AUDITED_AT_ONCE) {
            let touches = keys.iter().map(|key| Touch::new(action, Keys::of(key, &[])));
            self.audit(method, user, touches).end(Ending::of(trail::Outcome::Ok));
        }
    }

    /// Like a write, the call takes effect only under the rights that the log has at that point.
    async fn at_home(&self, need: Need<'_>, call: impl Fn(Actor) -> Call) -> Result<Reply, Status> {
        let Self { api, caller, quota, .. } = self;
        let mut permit = api.gate.check(caller, need).await?;
        loop {
            let actor = match api.gate.denies(caller, Need::Administration) {
                true => Actor::Client(caller.proof.cert.bearer.name().to_owned()),
                false => Actor::Administrator,
            };
            let encode = |body: &mut _| call(actor).encode(body);
            // On a turn of its own, so that no renewal waits behind its connection's writes.
            let command =
                Command::on_connection(!quota.number, quota.client, permit.version, encode);
            if let Some(reply) = api.execute_for_leases(HOME, &command).await? {
                return reply.map_err(errors::rejected);
            }
            permit = api.gate.check_again(caller, need)?;
        }
    }
}

impl Api {
    fn shards_with_copies(&self, lease: &Standing) -> Vec<ShardId> {
        let others = self.cluster.shards().iter().map(|it| it.id).filter(|&it| it != HOME);
        lease.copies.clone().unwrap_or_else(|| others.collect())
    }

    /// For a call that needs no rights. It takes of the `client`'s share.
    async fn call_leases(&self, shard: ShardId, client: ClientId, call: Call) -> Outcome<Reply> {
        let command = Command::new(client, u64::MAX, |body| call.encode(body));
        Ok(self.execute_for_leases(shard, &command).await?.expect("no version is later"))
    }

    /// `None` if the command's rights are outdated.
    async fn execute_for_leases(
        &self,
        shard: ShardId,
        command: &Command,
    ) -> Result<Option<Result<Reply, Rejection>>, Status> {
        while let Ok(reply) = self.host.execute(shard, command).await.map_err(errors::refused)? {
            match records::decode_reply(reply).ok_or_else(errors::unknown_outcome)? {
                Err(Rejection::Unfinished) => {}
                response => return Ok(Some(response.and_then(|it| Reply::decode(&it)))),
            }
        }
        Ok(None)
    }
}

/// Like etcd's, ids rise with time, so leases that end together are listed in the order of their grants.
fn new_id() -> i64 {
    let micros = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    ((micros << ID_RANDOM_BITS) | rand::random_range(1..1 << ID_RANDOM_BITS)) & i64::MAX
}

fn header(reply: &Reply) -> Option<ResponseHeader> {
    Some(ResponseHeader { revision: reply.revision, ..Default::default() })
}
