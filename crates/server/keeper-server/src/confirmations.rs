//! Calls that share a read index: a turn's reads have one [`Confirmation`], and [`Confirmations`]
//! gathers the many calls that want to be sure of their rights.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use keeper::Refusal;
use parking_lot::Mutex;
use paxos::ShardId;
use store::{Reader, Snapshot};

use crate::{Host, await_configuration};

/// The least time between two in one shard, so that refused clients cannot crowd out reads. They
/// overlap, so a call waits for one round trip and not for the end of the last as well.
const SPACING: Duration = Duration::from_millis(1);

type Outcome = Result<(), Refusal>;

/// One [`Host::read`], for reads that arrived before it began. It keeps no snapshot, so it may be
/// held for long.
#[derive(Clone)]
pub struct Confirmation(Shared<BoxFuture<'static, Option<Reader>>>);

#[derive(Default)]
pub(crate) struct Confirmations(Arc<Mutex<HashMap<ShardId, Schedule>>>);

#[derive(Default)]
struct Schedule {
    /// One that has not yet begun.
    next: Option<Shared<BoxFuture<'static, Outcome>>>,
    last_began: Option<Instant>,
}

impl Confirmation {
    pub fn begin(host: &Host, shard: ShardId) -> Self {
        let host = host.clone();
        Self(async move { Some(host.read(shard).await?.ok()?.into_reader()) }.boxed().shared())
    }

    /// `None` if it has failed. Rights that are checked afterwards are no older than the snapshot's.
    pub async fn snapshot(&self, host: &Host) -> Option<Snapshot> {
        let snapshot = self.0.clone().await?.snapshot();
        await_configuration(host.identity(), snapshot.configuration_version()).await.ok()?;
        Some(snapshot)
    }

    /// [`Host::read`], unless this one succeeds sooner.
    pub async fn or_another(
        self,
        host: &Host,
        shard: ShardId,
    ) -> Option<Result<Snapshot, Refusal>> {
        tokio::select! {
            biased;
            Some(snapshot) = self.snapshot(host) => Some(Ok(snapshot)),
            another = host.read(shard) => another,
        }
    }
}

impl Confirmations {
    /// Gives the outcome of a confirmation that begins after the call: `confirm`, or another's.
    pub fn join<F: Future<Output = Outcome> + Send + 'static>(
        &self,
        shard: ShardId,
        confirm: impl FnOnce() -> F,
    ) -> impl Future<Output = Outcome> {
        let mut schedules = self.0.lock();
        let Schedule { next, last_began } = schedules.entry(shard).or_default();
        let start = || {
            let pause = last_began.and_then(|at| SPACING.checked_sub(at.elapsed()));
            let (schedules, confirmation) = (self.0.clone(), confirm());
            let task = tokio::spawn(async move {
                if let Some(pause) = pause {
                    tokio::time::sleep(pause).await;
                }
                let begun = Schedule { next: None, last_began: Some(Instant::now()) };
                schedules.lock().insert(shard, begun);
                confirmation.await
            });
            task.map(|ended| ended.unwrap_or(Err(Refusal::NoLeader))).boxed().shared()
        };
        next.get_or_insert_with(start).clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_call_shares_only_a_confirmation_that_has_not_begun() {
        let (all, shard) = (Confirmations::default(), ShardId(0));
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        let first = all.join(shard, || async {
            begin.send(()).unwrap();
            ended.await.unwrap()
        });
        let second = all.join(shard, || async { Err(Refusal::Busy) });
        begun.await.unwrap();
        let third = all.join(shard, || async { Err(Refusal::NoLeader) });
        end.send(Ok(())).unwrap();
        assert_eq!(tokio::join!(first, second, third), (Ok(()), Ok(()), Err(Refusal::NoLeader)));
    }
}
