//! A [`Delivery`] tells when a request has reached an acceptor, or was lost: once the acceptor has
//! answered a round that began after it. Until then it may be queued on a slow link, so the time
//! for which it goes unanswered does not count.

use std::time::Duration;

use paxos::leader::AcceptorView;
use paxos::{Leader, Round};

#[derive(Default)]
pub(super) struct Delivery {
    round: Round,
    at: Option<Duration>,
}

impl Delivery {
    /// For all that has been sent so far.
    pub fn new(leader: &Leader) -> Self {
        Self { round: leader.next_round(), at: None }
    }

    /// When it was first seen to be over. Call it at each poll.
    pub fn observe(&mut self, view: &AcceptorView, now: Duration) -> Option<Duration> {
        self.at = self.at.or((view.answered >= self.round).then_some(now));
        self.at
    }
}
