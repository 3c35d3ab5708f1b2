//! [`Closing`] tells connections that the keeper is stopping, and when their time is up.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tonic::Status;

use crate::errors;

/// All count from the request to stop, so that however long it took to hand over the lead, and
/// whatever clients do, the process has ended within five seconds. A write that has been sent
/// may wait a quarter of `request_timeout` at the leader, and is given as long again to commit.
const WAITS_END: Duration = Duration::from_millis(1000);
const CALLS_END: Duration = Duration::from_millis(3500);
const CONNECTIONS_END: Duration = Duration::from_millis(3750);
/// A write can join a queue late, as when a leader hands it back.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    Open,
    Begun,
    Late,
    Over,
}

#[derive(Default)]
pub struct Closing(watch::Sender<Stage>);

impl Closing {
    /// Returns when clients should go to another keeper.
    pub async fn until_begun(&self) {
        self.until(Stage::Begun).await;
    }

    pub fn has_begun(&self) -> bool {
        *self.0.borrow() >= Stage::Begun
    }

    /// Returns when calls that are still under way must be cut short.
    pub async fn until_over(&self) {
        self.until(Stage::Over).await;
    }

    /// Sends a call elsewhere if it still waits, and has not begun, when there is little time left.
    /// Once it has been cut short, its client cannot know that it had no effect.
    pub async fn unless_late<T>(
        &self,
        mut call: Pin<&mut impl Future<Output = Result<T, Status>>>,
        has_begun: impl Fn() -> bool,
    ) -> Result<T, Status> {
        // Few calls wait, and the others should not pay for this.
        let mut late = None;
        poll_fn(|context| match call.as_mut().poll(context) {
            Poll::Pending if !has_begun() => {
                let late = late.get_or_insert_with(|| Box::pin(self.until(Stage::Late)));
                late.as_mut().poll(context).map(|()| Err(errors::not_begun()))
            }
            polled => polled.map_err(|error| self.redirect(error)),
        })
        .await
    }

    /// A call that is refused this late will find no room here, so its client is sent elsewhere.
    pub fn redirect(&self, error: Status) -> Status {
        let is_late = *self.0.borrow() >= Stage::Late;
        if is_late && errors::is_busy(&error) { errors::not_begun() } else { error }
    }

    /// Begins, and returns when the process must end. Writes also wait in the keepers' queues, from
    /// where only `refuse_queued` can bring them back.
    pub async fn run(&self, asked_at: Instant, refuse_queued: impl Fn()) {
        self.0.send_replace(Stage::Begun);
        sleep_until(asked_at + WAITS_END).await;
        self.0.send_replace(Stage::Late);
        while Instant::now() < asked_at + CALLS_END {
            refuse_queued();
            sleep_until((Instant::now() + REFUSAL_INTERVAL).min(asked_at + CALLS_END)).await;
        }
        tracing::warn!("cutting off the connections that are still in use");
        self.0.send_replace(Stage::Over);
        sleep_until(asked_at + CONNECTIONS_END).await;
    }

    async fn until(&self, stage: Stage) {
        _ = self.0.subscribe().wait_for(|&now| now >= stage).await;
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use config::Tuning;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_last_write_to_begin_has_time_to_wait_at_the_leader_and_to_commit() {
        let closing = Closing::default();
        let time_left = async {
            closing.unless_late(pin!(pending::<Result<(), _>>()), || false).await.unwrap_err();
            let turned_away_at = Instant::now();
            closing.until_over().await;
            turned_away_at.elapsed()
        };
        let ((), time_left) = tokio::join!(closing.run(Instant::now(), || ()), time_left);
        assert!(time_left >= Tuning::default().request_timeout / 2, "{time_left:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_the_keeper_gives_back_is_sent_elsewhere() {
        let (closing, queue) = (Closing::default(), tokio::sync::Notify::new());
        let write = pin!(async {
            queue.notified().await;
            Err::<(), _>(errors::busy())
        });
        let stop = closing.run(Instant::now(), || queue.notify_one());
        let ((), outcome) = tokio::join!(stop, closing.unless_late(write, || true));
        assert_eq!(outcome.unwrap_err().message(), errors::not_begun().message());
    }

    /// K155.
    #[tokio::test(start_paused = true)]
    async fn a_write_that_is_queued_late_is_given_back_too() {
        let (closing, queue) = (Closing::default(), tokio::sync::Notify::new());
        let write = async {
            sleep(WAITS_END * 2).await;
            tokio::select! {
                () = queue.notified() => {}
                () = closing.until_over() => panic!("it was cut off"),
            }
        };
        tokio::join!(closing.run(Instant::now(), || queue.notify_waiters()), write);
    }

    /// K155. A leader may take all of `request_timeout` over a write, and a stop must end sooner.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a write that had been sent was cut off")]
    async fn a_write_that_was_sent_before_the_signal_gets_its_outcome() {
        let closing = Closing::default();
        let write = async {
            tokio::select! {
                () = sleep(Tuning::default().request_timeout * 9 / 10) => {}
                () = closing.until_over() => panic!("a write that had been sent was cut off"),
            }
        };
        tokio::join!(closing.run(Instant::now(), || ()), write);
    }
}
