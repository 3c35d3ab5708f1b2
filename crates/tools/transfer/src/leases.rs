//! Asks a source about its leases.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use etcd_proto::kv_client::KvClient;
use etcd_proto::lease_client::LeaseClient;
use etcd_proto::{LeaseGrantRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest, RangeRequest};
use futures_util::{StreamExt, TryStreamExt, stream};
use records::Rejection;
use tonic::Code;
use tonic::transport::Channel;

use crate::Source;
use crate::source::ZERO;

const CALLS_AT_ONCE: usize = 256;

/// The TTL that each id was granted with.
pub type Leases = BTreeMap<i64, i64>;

impl Source {
    /// A blindlog of 0.1.0 has none.
    pub async fn leases(&self) -> Result<Leases> {
        let list = |channel: Channel| async move {
            // etcd lists what this member has applied. A linearizable read waits until it is current.
            let read = RangeRequest { key: ZERO, count_only: true, ..Default::default() };
            KvClient::new(channel.clone()).range(self.request(read)).await?;
            let mut client = LeaseClient::new(channel).max_decoding_message_size(usize::MAX);
            match client.lease_leases(self.request(LeaseLeasesRequest {})).await {
                Err(status) if status.code() == Code::Unimplemented => Ok(Vec::new()),
                listed => Ok(listed?.into_inner().leases),
            }
        };
        self.leases_among(self.endpoints.call(list).await?.iter().map(|it| it.id).collect()).await
    }

    /// Those that still exist.
    pub async fn leases_among(&self, ids: BTreeSet<i64>) -> Result<Leases> {
        let ask = |id| async move {
            let call = |channel| async move {
                let request =
                    self.request(LeaseTimeToLiveRequest { id, keys: false, granted_only: true });
                LeaseClient::new(channel).lease_time_to_live(request).await
            };
            anyhow::Ok((id, self.endpoints.call(call).await?.into_inner().granted_ttl))
        };
        let mut leases: Leases =
            stream::iter(ids).map(ask).buffer_unordered(CALLS_AT_ONCE).try_collect().await?;
        leases.retain(|_, ttl| *ttl > 0);
        Ok(leases)
    }

    /// Leaves those that exist as they are.
    pub async fn grant(&self, leases: Leases) -> Result<()> {
        let grant = |(id, ttl)| {
            self.endpoints.call(move |channel| async move {
                match LeaseClient::new(channel).lease_grant(LeaseGrantRequest { id, ttl }).await {
                    Err(status) if status.message() == Rejection::LeaseExists.to_string() => Ok(()),
                    granted => granted.map(drop),
                }
            })
        };
        stream::iter(leases).map(grant).buffer_unordered(CALLS_AT_ONCE).try_collect().await
    }
}
