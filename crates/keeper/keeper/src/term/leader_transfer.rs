//! A [`LeaderTransfer`] winds a term down so that no client notices, and picks who leads next.
//!
//! ```text
//!   leader   closing ─▶ all in flight is committed ─▶ ends the term, sends TakeOver
//!   standby     └─▶ submits no more, hears every outcome ─┘              └─▶ campaigns
//! ```
//!
//! Nothing here affects safety: the successor campaigns like any other candidate. Giving up on a
//! step costs only what a crash of the leader would.

use std::time::Duration;

use paxos::{Ballot, KeeperId};

use super::context::Context;

pub(super) struct LeaderTransfer {
    to: KeeperId,
    /// The leader is impaired: it may never drain, and has chosen `to` with care.
    is_urgent: bool,
    begun_at: Duration,
    drained_at: Option<Duration>,
}

impl LeaderTransfer {
    pub fn new(to: KeeperId, is_urgent: bool, now: Duration) -> Self {
        Self { to, is_urgent, begun_at: now, drained_at: None }
    }

    pub fn hurry(&mut self, to: KeeperId) {
        (self.to, self.is_urgent) = (to, true);
    }

    /// Who should campaign, once the term of `ballot` may end. `is_drained` says that all which
    /// it executed is committed and answered.
    pub fn poll(&mut self, ballot: Ballot, is_drained: bool, cx: &Context) -> Option<KeeperId> {
        // If the one first chosen has failed since, any other beats waiting for an election.
        let fit = cx.peers.successors(cx.now);
        let chosen = fit.iter().find(|&&id| id == self.to).or(fit.first());
        let successor = chosen.copied().filter(|_| !self.is_urgent).unwrap_or(self.to);
        if self.is_urgent && cx.now - self.begun_at > cx.settings.tuning.election_timeout / 3 {
            return Some(successor);
        }
        if !is_drained {
            return (cx.now - self.begun_at > cx.settings.timing().stall).then_some(successor);
        }
        // A keeper that saw the next leader first would give up on what it had sent to this one.
        // And a successor that has the whole log need fetch nothing back from the acceptors.
        let is_ready = cx.peers.alive(cx.now).all(|(id, heartbeat)| {
            heartbeat.done_with >= Some(ballot)
                && (id != successor || heartbeat.committed >= cx.log.end())
        });
        let waited = cx.now - *self.drained_at.get_or_insert(cx.now);
        (is_ready || waited > cx.settings.tuning.election_timeout / 2).then_some(successor)
    }
}
