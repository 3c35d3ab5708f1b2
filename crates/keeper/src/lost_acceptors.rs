//! [`LostAcceptors`] is the keeper's side of `blindlog declare-lost`: which acceptors a stalled
//! recovery waits for, and which the operator has given up.
//!
//! Both outlast a campaign, and end when a leader serves. A declaration is never stored: it is
//! about one outage, and would weaken every later recovery.

use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, Leader, Quorums, Slot};

#[derive(Default)]
pub(crate) struct LostAcceptors {
    declared: AcceptorSet,
    stall: Option<Stall>,
}

struct Stall {
    slot: Slot,
    awaited: AcceptorSet,
    since: Duration,
}

impl LostAcceptors {
    /// Adds to an earlier declaration if the budget has room for both, and else replaces it.
    pub fn declare(&mut self, lost: AcceptorSet, quorums: Quorums) {
        // The command repeats itself, in case a keeper restarts.
        if self.declared.includes(lost) {
            return;
        }
        tracing::warn!(acceptors = ?Vec::from_iter(lost.iter().map(|id| id.0)), "declared lost");
        self.declared.merge(lost);
        if self.declared.len() > quorums.losses_tolerated() {
            self.declared = lost;
        }
    }

    /// What was declared of a machine does not hold for its replacement.
    pub fn forget(&mut self, acceptor: AcceptorId) {
        self.declared = self.declared.iter().filter(|&id| id != acceptor).collect();
    }

    pub fn declared(&self) -> AcceptorSet {
        self.declared
    }

    pub fn observe(&mut self, leader: &Leader, now: Duration) {
        let slot = leader.chain().end();
        self.stall.take_if(|stall| stall.slot < slot);
        if let Some(awaited) = leader.awaited() {
            let since = self.stall.as_ref().map_or(now, |stall| stall.since);
            self.stall = Some(Stall { slot, awaited, since });
        }
    }

    /// Every recovery waits a moment for the farthest acceptors, so only a longer wait counts.
    pub fn awaited_for(&self, patience: Duration, now: Duration) -> Vec<AcceptorId> {
        let stall = self.stall.iter().filter(|stall| now - stall.since > patience);
        stall.flat_map(|stall| stall.awaited.iter()).collect()
    }
}
