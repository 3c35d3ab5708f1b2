//! [`LostAcceptors`] is the keeper's side of `blindlog declare-lost`: which acceptors a stalled
//! recovery waits for, and which the operator has given up.
//!
//! Both outlast a campaign, and end when a leader serves. A declaration is never stored: it is
//! about one outage, and would weaken every later recovery. A keeper may never hear that the outage
//! has ended, so a declaration is also void once recovery finds the opening of a later term.
//!
//! A declaration runs out. Only the command sees what all keepers know of the other acceptors, so
//! one that it no longer checks and renews must end.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, Ballot, Leader, Quorums, Slot};

#[derive(Default)]
pub(crate) struct LostAcceptors {
    declared: BTreeMap<AcceptorId, Declaration>,
    stall: Option<Stall>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Declaration {
    /// The highest ballot that this keeper had seen when it was last told.
    pub told_at: Ballot,
    pub until: Duration,
}

struct Stall {
    slot: Slot,
    awaited: AcceptorSet,
    wiped: AcceptorSet,
    since: Duration,
}

impl LostAcceptors {
    /// Adds to an earlier declaration if the budget has room for both beside the acceptors that are
    /// known to be `faulty`, and else replaces it.
    pub fn declare(
        &mut self,
        lost: AcceptorSet,
        faulty: AcceptorSet,
        declaration: Declaration,
        quorums: Quorums,
    ) {
        // The command repeats itself to renew it.
        if lost.iter().any(|id| !self.declared.contains_key(&id)) {
            tracing::warn!(acceptors = ?Vec::from_iter(lost.iter().map(|id| id.0)), "declared lost");
        }
        self.declared.extend(lost.iter().map(|id| (id, declaration)));
        let spent = AcceptorSet::from_iter(self.declared.keys().copied().chain(faulty.iter()));
        if spent.len() > quorums.losses_tolerated() {
            self.declared.retain(|&id, _| lost.contains(id));
        }
    }

    /// The operator vouched for the other acceptors. A liar that is named among them later voids
    /// that, unless the budget has room for it too.
    pub fn reconsider(&mut self, liars: impl Iterator<Item = AcceptorId>, quorums: Quorums) {
        if self.declared.is_empty() {
            return;
        }
        let spent = AcceptorSet::from_iter(self.declared.keys().copied().chain(liars));
        if spent.len() > quorums.losses_tolerated() {
            tracing::warn!("the declaration of lost acceptors is void, since another is a liar");
            self.declared.clear();
        }
    }

    pub fn expire(&mut self, now: Duration) {
        if self.declared.extract_if(.., |_, declaration| declaration.until <= now).count() > 0 {
            tracing::warn!("a declaration of lost acceptors was not renewed, and has ended");
        }
    }

    /// The command has given up, or knows of a fault that this keeper does not.
    pub fn withdraw(&mut self) {
        if !std::mem::take(&mut self.declared).is_empty() {
            tracing::warn!("the declaration of lost acceptors is withdrawn");
        }
    }

    /// What was declared of a machine does not hold for its replacement.
    pub fn forget(&mut self, acceptor: AcceptorId) {
        self.declared.remove(&acceptor);
    }

    /// What holds for the recovery of `leader`. The campaign that was stalled when the operator
    /// spoke has a higher ballot than any opening, so one as high as that ended the outage.
    pub fn declared(&self, leader: &Leader) -> AcceptorSet {
        let holds = |&(_, &Declaration { told_at, .. }): &(&AcceptorId, &Declaration)| {
            leader.latest_opening() < Some(told_at)
        };
        self.declared.iter().filter(holds).map(|(&id, _)| id).collect()
    }

    pub fn observe(&mut self, leader: &Leader, now: Duration) {
        let slot = leader.chain().end();
        self.stall.take_if(|stall| stall.slot < slot);
        if let Some(awaited) = leader.awaited() {
            let since = self.stall.as_ref().map_or(now, |stall| stall.since);
            self.stall = Some(Stall { slot, awaited, wiped: leader.wiped_acceptors(), since });
        }
    }

    /// The acceptors that the stalled recovery found to have lost their disks.
    pub fn wiped(&self) -> AcceptorSet {
        self.stall.as_ref().map(|stall| stall.wiped).unwrap_or_default()
    }

    /// Every recovery waits a moment for the farthest acceptors, so only a longer wait counts.
    pub fn awaited_for(&self, patience: Duration, now: Duration) -> Vec<AcceptorId> {
        let stall = self.stall.iter().filter(|stall| now - stall.since > patience);
        stall.flat_map(|stall| stall.awaited.iter()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_declaration_ends_unless_it_is_renewed() {
        let (mut acceptors, quorums) =
            (LostAcceptors::default(), Quorums::new(7, 3, 5, 5).unwrap());
        for until in [3, 5].map(Duration::from_secs) {
            let (lost, declaration) =
                ([AcceptorId(1)], Declaration { until, ..Declaration::default() });
            acceptors.declare(
                lost.into_iter().collect(),
                AcceptorSet::default(),
                declaration,
                quorums,
            );
        }
        let declared_at = [4, 5].map(|seconds| {
            acceptors.expire(Duration::from_secs(seconds));
            acceptors.declared.len()
        });
        assert_eq!(declared_at, [1, 0]);
    }

    #[test]
    fn a_liar_that_is_named_later_voids_a_declaration_beyond_the_budget() {
        let still_declared = |lost: &[u8], liar: u8| {
            let (mut acceptors, quorums) =
                (LostAcceptors::default(), Quorums::new(7, 3, 5, 5).unwrap());
            let lost = lost.iter().copied().map(AcceptorId).collect();
            acceptors.declare(lost, AcceptorSet::default(), Declaration::default(), quorums);
            acceptors.reconsider([AcceptorId(liar)].into_iter(), quorums);
            acceptors.declared.len()
        };
        assert_eq!(still_declared(&[1, 2], 5), 0);
        assert_eq!(still_declared(&[1, 2], 2), 2);
        assert_eq!(still_declared(&[1], 5), 1);
    }
}
