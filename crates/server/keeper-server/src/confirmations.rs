//! [`Confirmations`] lets the many calls that want to be sure of their rights share a read index.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use keeper::Refusal;
use parking_lot::Mutex;
use paxos::ShardId;

/// The least time between two in one shard, so that refused clients cannot crowd out reads. They
/// overlap, so a call waits for one round trip and not for the end of the last as well.
const SPACING: Duration = Duration::from_millis(1);

type Outcome = Result<(), Refusal>;

#[derive(Default)]
pub(crate) struct Confirmations(Arc<Mutex<HashMap<ShardId, Schedule>>>);

#[derive(Default)]
struct Schedule {
    /// One that has not yet begun.
    next: Option<Shared<BoxFuture<'static, Outcome>>>,
    last_began: Option<Instant>,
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
