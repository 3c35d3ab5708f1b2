//! Takes the [`steps`] of leases between shards: for a call that waits, and as a shard's leader.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keeper_server::{Command, Handle};
use paxos::ShardId;
use records::leases::steps::{self, Shards, Stop};
use records::leases::{Call, HOME, Reply, Task};
use records::{Rejection, Request, RequestId};
use store::ClientId;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::Status;
use trail::Witness;

use crate::Api;
use crate::answer::Outcome;
use crate::readers::off_thread;

pub const INTERVAL: Duration = Duration::from_millis(200);
const TASKS_AT_ONCE: usize = 256;
/// Those that wait for a shard which is down leave room for others.
const WAITING_TASKS_MAX: usize = 16 * TASKS_AT_ONCE;

/// Its commands need no rights, and take of the `client`'s share.
pub struct Courier<'a> {
    pub api: &'a Api,
    pub client: ClientId,
}

impl Shards for Courier<'_> {
    type Silence = Status;

    async fn call(&self, shard: ShardId, call: Call) -> Result<Reply, Stop<Status>> {
        self.call_once(shard, None, call).await.map_err(Stop::Unanswered)?.map_err(Stop::Rejected)
    }

    fn others(&self) -> Vec<ShardId> {
        self.api.cluster.shards().iter().map(|it| it.id).filter(|&it| it != HOME).collect()
    }
}

impl Courier<'_> {
    pub async fn call_once(
        &self,
        shard: ShardId,
        id: Option<&RequestId>,
        call: Call,
    ) -> Outcome<Reply> {
        let command = Command::new(self.client, u64::MAX, |body| super::encode(id, call, body));
        Ok(self
            .api
            .execute_for_leases(shard, &command, &Witness::default())
            .await?
            .expect("no version is later"))
    }
}

impl Api {
    /// Gives `shard` the lease that `request` has `lacked`, and its others. Unless that gives an
    /// answer, the request is to be sent again. `gone` has the leases that the last time did not find.
    pub async fn copy_leases(
        &self,
        (shard, client): (ShardId, ClientId),
        (request, id): (&Request, Option<&RequestId>),
        lacked: i64,
        gone: &mut Vec<i64>,
    ) -> Outcome<()> {
        let courier = &Courier { api: self, client };
        let copy = |id| async move { Ok((!steps::copy(courier, shard, id).await?).then_some(id)) };
        // Meanwhile a transaction may have come to take its other branch, so it has been asked twice.
        if gone.contains(&lacked) {
            let Some(id) = id else { return Ok(Err(Rejection::LeaseNotFound)) };
            // That stores the answer under the id. If another try's is there, the request fetches it.
            return Ok(match courier.call_once(shard, Some(id), Call::NOT_FOUND).await? {
                Err(it @ (Rejection::LeaseNotFound | Rejection::TooManyIds)) => Err(it),
                _ => Ok(()),
            });
        }
        let mut leases = request.leases();
        leases.insert(lacked);
        let copies = stream::iter(leases).map(copy).buffer_unordered(TASKS_AT_ONCE);
        match copies.try_collect::<Vec<_>>().await {
            Ok(unfound) => *gone = unfound.into_iter().flatten().collect(),
            Err(Stop::Rejected(Rejection::Deleting)) => self.pause_for_deletion().await?,
            Err(Stop::Rejected(rejection)) => return Ok(Err(rejection)),
            Err(Stop::Unanswered(error)) => return Err(error),
        }
        Ok(Ok(()))
    }

    /// Whenever this keeper leads `shard`, it does the tasks that are stored there. One that fails is
    /// found again.
    pub async fn settle_leases(self: Arc<Self>, shard: ShardId) {
        let courier = &Courier { api: &self, client: ClientId::default() };
        let settle =
            async |task: Task| (task.id, steps::settle(courier, shard, &task).await.is_ok());
        let (mut running, mut ids, mut from) = (FuturesUnordered::new(), HashSet::new(), 0);
        loop {
            if running.is_empty() {
                self.host.until_held(shard).await;
            }
            // A keeper that is being drained leads until its successor is current.
            let keeper = self.host.shards().remove(&shard);
            let leader = keeper.filter(|it| it.status().state == keeper::State::Leader);
            if running.len() < WAITING_TASKS_MAX {
                let mut tasks = stored_tasks(leader, from).await.unwrap_or_default().into_iter();
                let new = tasks.by_ref().take(TASKS_AT_ONCE).filter(|it| ids.insert(it.id));
                running.extend(new.map(&settle));
                from = tasks.next().map_or(0, |it| it.id);
            }
            let (next_at, mut all_got_on) = (Instant::now() + INTERVAL, true);
            while let Ok(Some((id, got_on))) = timeout_at(next_at, running.next()).await {
                ids.remove(&id);
                all_got_on &= got_on;
            }
            if from == 0 || !all_got_on {
                sleep_until(next_at).await;
            }
        }
    }
}

async fn stored_tasks(keeper: Option<Handle>, from: i64) -> Option<Vec<Task>> {
    let store = keeper?.look().await.filter(|it| it.has_all_rows())?;
    off_thread(move || records::leases::tasks(&store.snapshot(), from, TASKS_AT_ONCE + 1).ok())
        .await
}
