//! A [`Published`] status is what a keeper's thread last said. If that thread is held up, its last
//! word must not go on saying that all is well.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keeper::{Status, Trouble};

#[derive(Default)]
pub(crate) struct Published {
    status: Arc<Status>,
    /// None for the status of a keeper that has no store yet, which promises nothing.
    stale_at: Option<Instant>,
}

impl Published {
    pub fn new(status: Status, lifetime: Duration) -> Self {
        Self { status: Arc::new(status), stale_at: Some(Instant::now() + lifetime) }
    }

    pub fn last(&self) -> &Status {
        &self.status
    }

    pub fn read(&self) -> Arc<Status> {
        if self.stale_at.is_none_or(|at| Instant::now() < at) {
            return self.status.clone();
        }
        Arc::new(Status {
            waiting_for: Some("its own thread, which is held up, perhaps by a slow disk".into()),
            impairment: Some(Trouble::SlowDisk),
            ..Status::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use keeper::State;

    use super::*;

    #[test]
    fn a_keeper_whose_thread_is_held_up_no_longer_claims_to_lead() {
        let read = |lifetime| {
            Published::new(Status { state: State::Leader, ..Status::default() }, lifetime).read()
        };
        assert_eq!(read(Duration::from_hours(1)).state, State::Leader);
        let stale = read(Duration::ZERO);
        assert!(stale.state == State::CatchingUp && stale.waiting_for.is_some());
    }
}
