//! What etcd's tools ask about a cluster. The keepers are its members, a ballot is its term, and a
//! slot is its index.

use std::collections::BTreeSet;
use std::time::Duration;

use config::Cluster;
use etcd_proto::alarm_request::AlarmAction;
use etcd_proto::{AlarmMember, AlarmRequest, AlarmResponse, AlarmType};
use etcd_proto::{Member, MemberListResponse, ResponseHeader, StatusResponse};
use etcd_proto::{MoveLeaderRequest, MoveLeaderResponse, TxnRequest, TxnResponse};
use futures_util::future::select_ok;
use keeper::Trouble;
use paxos::ShardId;
use records::Request;
use tonic::Status;

use crate::answer::Answer;
use crate::quota::ConnectionQuota;
use crate::{Api, errors, grpc};

/// The first release of etcd that has all that we serve. Clients pick features by it.
pub const ETCD_RELEASE: &str = "3.7.0";
/// How long Alarm waits for [`HOME`], before any other shard will do.
const HOME_PATIENCE: Duration = Duration::from_secs(1);
/// Tools pass the revision in these answers to Compact, which concerns this shard.
const HOME: ShardId = ShardId(0);

impl Api {
    /// All of a response's header but its revision.
    pub fn header(&self, shard: ShardId) -> ResponseHeader {
        ResponseHeader {
            cluster_id: self.cluster.id.0.wrapping_add(shard.0.into()),
            member_id: self.member_id(),
            raft_term: self.host.ballot(shard),
            revision: 0,
        }
    }

    /// It changes when a keeper before this one leaves the file.
    fn member_id(&self) -> u64 {
        let identity = self.host.identity();
        member_id(&identity.cluster(), &identity.node().name)
    }

    pub fn member_list(&self) -> MemberListResponse {
        let (cluster, url) =
            (self.host.identity().cluster(), |address: &String| format!("https://{address}"));
        let members = cluster.keepers().map(|node| Member {
            id: member_id(&cluster, &node.name),
            name: node.name.clone(),
            peer_ur_ls: vec![url(&node.address)],
            client_ur_ls: node.client.iter().map(url).collect(),
        });
        MemberListResponse { header: None, members: members.collect() }
    }

    /// The one alarm rises and clears by itself.
    pub async fn alarm(
        &self,
        request: AlarmRequest,
        quota: &ConnectionQuota,
    ) -> Result<Answer, Status> {
        if request.action != AlarmAction::Get as i32 {
            return Err(errors::unsupported("raising or disarming alarms"));
        }
        let keepers = self.host.shards();
        // Any shard shows that this keeper serves, so one that has stopped does not fail `/health`.
        let confirm = async |shard| {
            if shard == HOME {
                return self.confirmed_header(shard, quota).await;
            }
            tokio::time::sleep(HOME_PATIENCE).await;
            self.confirmed_header(shard, quota).await.map(|_| None)
        };
        let shards = BTreeSet::from_iter(keepers.keys().copied().chain([HOME]));
        let (header, _) = select_ok(shards.into_iter().map(|it| Box::pin(confirm(it)))).await?;
        let alarm = AlarmMember { member_id: self.member_id(), alarm: AlarmType::Nospace.into() };
        let is_low = (keepers.values().map(keeper_server::Handle::status))
            .any(|it| it.low_on_space || it.refusing == Some(Trouble::LowOnSpace));
        let alarms = Vec::from_iter(is_low.then_some(alarm));
        Ok(Answer::of(&AlarmResponse { header, alarms }))
    }

    /// The sizes are of all the shards here, and the leader and indexes of the first. Without a leader
    /// it fails: no revision can be confirmed then, nor the caller's right to an earlier one.
    pub async fn status(&self, quota: &ConnectionQuota) -> Result<Answer, Status> {
        let header = self.confirmed_header(HOME, quota).await?;
        let all = Vec::from_iter(self.host.shards().values().map(keeper_server::Handle::status));
        let (status, cluster) =
            (all.first().cloned().unwrap_or_default(), self.host.identity().cluster());
        let leader = status.leader.and_then(|id| status.membership.keeper(id));
        let response = StatusResponse {
            header,
            errors: Vec::new(),
            version: ETCD_RELEASE.to_owned(),
            // `etcdctl` divides by it.
            db_size: all.iter().map(|it| it.log_bytes).sum::<u64>().max(1) as i64,
            db_size_in_use: all.iter().map(|it| it.live_bytes).sum::<u64>() as i64,
            leader: leader.map_or(0, |it| member_id(&cluster, &it.name)),
            raft_term: status.ballot,
            raft_index: status.committed.0,
            raft_applied_index: status.applied.0,
        };
        Ok(Answer::of(&response))
    }

    /// As in etcd, only the leader takes it.
    pub async fn move_leader(&self, request: MoveLeaderRequest) -> Result<Answer, Status> {
        if self.cluster.shards().len() > 1 {
            return Err(Status::unimplemented(
                "blindlog spreads the leaders of shards by itself; a keeper hands its own over at SIGTERM",
            ));
        }
        let (cluster, keeper) =
            (self.host.identity().cluster(), self.host.shards().values().next().cloned());
        let leads = |id| {
            let status = keeper.as_ref().map(|it| it.status()).unwrap_or_default();
            let leader = status.leader.and_then(|it| status.membership.keeper(it));
            leader.is_some_and(|it| member_id(&cluster, &it.name) == id)
        };
        let own = keeper.as_ref().filter(|_| leads(self.member_id()));
        let own = own.ok_or_else(|| Status::failed_precondition("etcdserver: not leader"))?;
        let membership = own.status().membership.clone();
        let heir =
            membership.places().find(|(_, it)| member_id(&cluster, &it.name) == request.target_id);
        let (heir, _) =
            heir.ok_or_else(|| Status::failed_precondition("etcdserver: bad leader transferee"))?;
        let moving = async {
            while !leads(request.target_id) {
                // It does nothing while the heir is not fit to lead.
                own.transfer_leadership(Some(heir));
                tokio::time::sleep(cluster.tuning.election_timeout / 8).await;
            }
        };
        let moved = tokio::time::timeout(cluster.tuning.request_timeout, moving).await;
        moved
            .map(|()| Answer::of(&MoveLeaderResponse::default()))
            .map_err(|_| errors::unknown_outcome())
    }

    /// An empty transaction reads nothing but the revision.
    async fn confirmed_header(
        &self,
        shard: ShardId,
        quota: &ConnectionQuota,
    ) -> Result<Option<ResponseHeader>, Status> {
        let answer = self.read(shard, Request::Txn(TxnRequest::default()), quota).await?;
        Ok(grpc::decode::<TxnResponse>(answer.map_err(errors::rejected)?.response)?.header)
    }
}

/// A keeper's place in the file, from 1: zero means "none" to etcd's clients.
fn member_id(cluster: &Cluster, name: &str) -> u64 {
    cluster.keepers().position(|keeper| keeper.name == name).map_or(0, |at| at as u64 + 1)
}
