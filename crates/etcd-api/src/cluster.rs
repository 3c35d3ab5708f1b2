//! What etcd's tools ask about a cluster. The keepers are its members, a ballot is its term, and a
//! slot is its index.

use std::time::Duration;

use etcd_proto::alarm_request::AlarmAction;
use etcd_proto::{AlarmMember, AlarmRequest, AlarmResponse, AlarmType};
use etcd_proto::{Member, MemberListResponse, ResponseHeader, StatusResponse};
use keeper::Refusal;
use paxos::KeeperId;
use tonic::Status;

use crate::kv::off_thread;
use crate::{Api, errors};

/// The etcd release whose answers ours are tested against. Some clients pick features by it.
const ETCD_VERSION: &str = "3.4.23";
/// Status is wanted most when there is no leader, so it does not wait long for one.
const STATUS_PATIENCE: Duration = Duration::from_secs(1);

impl Api {
    /// All of a response's header but its revision.
    pub fn header(&self) -> ResponseHeader {
        ResponseHeader {
            cluster_id: self.cluster.id.0,
            member_id: member_id(self.id),
            raft_term: self.keeper.status().ballot,
            revision: 0,
        }
    }

    pub fn member_list(&self) -> MemberListResponse {
        let url = |address: &String| format!("https://{address}");
        let members = self.cluster.keepers().map(|(id, node)| Member {
            id: member_id(id),
            name: node.name.clone(),
            peer_urls: vec![url(&node.address)],
            client_urls: node.client.iter().map(url).collect(),
        });
        MemberListResponse { header: None, members: members.collect() }
    }

    /// The one alarm rises and clears by itself.
    pub async fn alarm(&self, request: AlarmRequest) -> Result<AlarmResponse, Status> {
        if request.action != AlarmAction::Get as i32 {
            return Err(errors::unsupported("raising or disarming alarms"));
        }
        let header = Some(self.confirmed_revision().await?);
        let alarm = AlarmMember { member_id: member_id(self.id), alarm: AlarmType::Nospace.into() };
        let alarms = Vec::from_iter(self.keeper.status().low_on_space.then_some(alarm));
        Ok(AlarmResponse { header, alarms })
    }

    /// If no revision can be confirmed, it gives none, and says why.
    pub async fn status(&self) -> StatusResponse {
        let header = tokio::time::timeout(STATUS_PATIENCE, self.confirmed_revision()).await;
        let header = header.unwrap_or_else(|_| Err(errors::refused(Refusal::NoLeader)));
        let status = self.keeper.status();
        StatusResponse {
            errors: Vec::from_iter(header.as_ref().err().map(|error| error.message().to_owned())),
            header: header.ok(),
            version: ETCD_VERSION.to_owned(),
            // `etcdctl` divides by it.
            db_size: status.log_bytes.max(1) as i64,
            db_size_in_use: status.live_bytes as i64,
            leader: status.leader.map_or(0, member_id),
            raft_term: status.ballot,
            raft_index: status.committed.0,
            raft_applied_index: status.applied.0,
        }
    }

    async fn confirmed_revision(&self) -> Result<ResponseHeader, Status> {
        let snapshot = self.keeper.read().await.map_err(errors::refused)?;
        let thread = self.quota.short_reads.enter().await?;
        let revision = off_thread(move || {
            let _thread = thread;
            records::revision(&snapshot)
        });
        let revision = revision.await.map_err(|fault| errors::failed(fault.into()))?;
        Ok(ResponseHeader { revision, ..Default::default() })
    }
}

/// Zero means "none" to etcd's clients.
fn member_id(keeper: KeeperId) -> u64 {
    u64::from(keeper.0) + 1
}
