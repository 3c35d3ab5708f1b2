//! Tells a node that is silent from one that is far away.
//!
//! A call takes three round trips: TCP's, TLS's and the hello's. One limit for all three would have
//! to be either slow to give up on a dead node, or too short for a distant one.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::{Error, Result};

tokio::task_local! {
    static LAST_HEARD: Cell<Instant>;
}

/// Gives each round trip of a single call this much `patience`.
pub async fn unless_silent<T>(
    patience: Duration,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let watch = async {
        let (mut call, deadline) = (std::pin::pin!(call), || LAST_HEARD.with(Cell::get) + patience);
        loop {
            // The deadline comes nearer again when an excused wait ends.
            match timeout_at(deadline().min(Instant::now() + patience), &mut call).await {
                Ok(outcome) => return outcome,
                Err(_) if Instant::now() >= deadline() => return Err(Error::Silent),
                Err(_) => {}
            }
        }
    };
    LAST_HEARD.scope(Cell::new(Instant::now()), watch).await
}

/// A round trip of this call has ended.
pub(crate) fn note_answer() {
    _ = LAST_HEARD.try_with(|it| it.set(Instant::now()));
}

/// The time that `wait` takes is not the node's silence.
pub(crate) async fn excused<T>(wait: impl Future<Output = T>) -> T {
    const FAR_OFF: Duration = Duration::from_hours(1);
    _ = LAST_HEARD.try_with(|it| it.set(Instant::now() + FAR_OFF));
    let result = wait.await;
    note_answer();
    result
}
