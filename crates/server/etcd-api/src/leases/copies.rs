//! Brings word of a lease from its home to the other shards that have keys under it.
//!
//! A copy ends only after the home has said that its lease is gone. So whichever keeper or shard fails
//! on the way, keys go late and never early, and the copy is asked about again when its time is up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use keeper_server::Handle;
use paxos::ShardId;
use records::leases::{Actor, Call, HOME};
use records::{Rejection, Request};
use store::ClientId;
use tokio::time::sleep;
use tonic::Status;

use crate::readers::off_thread;
use crate::{Api, errors};

const INTERVAL: Duration = Duration::from_millis(200);
const COPIES_AT_ONCE: usize = 256;
/// Outlasts a failover of the copy's shard.
const ENDING_TRIES: usize = 20;

impl Api {
    /// Gives `shard` the lease that it has `lacked`, and the others of `request`. Returns whether the first exists.
    pub async fn copy_leases(
        &self,
        shard: ShardId,
        client: ClientId,
        request: &Request,
        lacked: i64,
    ) -> Result<bool, Status> {
        let copy =
            |id| async move { Ok::<_, Status>(self.copy(shard, client, id).await?.then_some(id)) };
        let copied = stream::iter(request.leases()).map(copy).buffer_unordered(COPIES_AT_ONCE);
        Ok(copied.try_collect::<BTreeSet<_>>().await?.contains(&Some(lacked)))
    }

    /// For a lease that has been revoked. It gives the keys that it deleted, and goes on if the result is dropped.
    pub fn end_copy(
        self: Arc<Self>,
        shard: ShardId,
        client: ClientId,
        id: i64,
    ) -> impl Future<Output = Result<Vec<Bytes>, Status>> {
        let ending = tokio::spawn(async move {
            for _ in 1..ENDING_TRIES {
                if let Ok(keys) = self.revoke_copy(shard, client, id).await {
                    return Ok(keys.unwrap_or_default());
                }
                sleep(INTERVAL).await;
            }
            self.revoke_copy(shard, client, id).await.map(Option::unwrap_or_default)
        });
        async { ending.await.unwrap_or_else(|_| Err(errors::unknown_outcome())) }
    }

    /// Whenever this keeper leads `shard`, it asks about the copies there whose time is up.
    pub async fn settle_copies(self: Arc<Self>, shard: ShardId) {
        loop {
            let leader =
                self.host.keeper(shard).filter(|it| it.status().state == keeper::State::Leader);
            let ids = in_doubt(leader).await.unwrap_or_default();
            let settle = |id| self.tell_copy(shard, ClientId::default(), id);
            let settled = stream::iter(ids).map(settle).buffer_unordered(COPIES_AT_ONCE);
            if !settled.try_collect::<Vec<_>>().await.is_ok_and(|it| it.len() == COPIES_AT_ONCE) {
                sleep(INTERVAL).await;
            }
        }
    }

    async fn copy(&self, shard: ShardId, client: ClientId, id: i64) -> Result<bool, Status> {
        // A revoke may have come to the shard between the home's answer and the copy.
        Ok(self.tell_copy(shard, client, id).await?
            && self.revoke_copy(shard, client, id).await?.is_none())
    }

    /// Returns whether the lease exists.
    async fn tell_copy(&self, shard: ShardId, client: ClientId, id: i64) -> Result<bool, Status> {
        let left_ms = self.left_ms(shard, client, id).await?;
        let told = self.call_leases(shard, client, Call::Copy { id, left_ms }).await?;
        told.map(|_| left_ms.is_some()).map_err(errors::rejected)
    }

    /// Ends the copy at once if its lease is gone, and then returns the keys that it had.
    async fn revoke_copy(
        &self,
        shard: ShardId,
        client: ClientId,
        id: i64,
    ) -> Result<Option<Vec<Bytes>>, Status> {
        if self.left_ms(shard, client, id).await?.is_some() {
            return Ok(None);
        }
        match self.call_leases(shard, client, Call::Revoke { id, by: Actor::Administrator }).await?
        {
            Ok(reply) => Ok(Some(reply.keys)),
            Err(Rejection::LeaseNotFound) => Ok(Some(Vec::new())),
            Err(rejection) => Err(errors::rejected(rejection)),
        }
    }

    async fn left_ms(
        &self,
        with: ShardId,
        client: ClientId,
        id: i64,
    ) -> Result<Option<u64>, Status> {
        let reply = self.call_leases(HOME, client, Call::Share { id, with }).await?;
        Ok(reply.map_err(errors::rejected)?.leases.first().map(|it| it.left_ms))
    }
}

async fn in_doubt(keeper: Option<Handle>) -> Option<Vec<i64>> {
    let store = keeper?.look().await.filter(|it| it.has_all_rows())?;
    off_thread(move || records::leases::in_doubt(&store.snapshot(), COPIES_AT_ONCE).ok()).await
}
