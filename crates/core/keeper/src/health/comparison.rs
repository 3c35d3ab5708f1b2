//! Whether a standby's link is much better than the leader's. Both go by this one rule.

use std::time::Duration;

use paxos::{AcceptorSet, Quorums};

use super::limits::Limits;
use crate::messages::Vitals;
use crate::status::Trouble;

pub(super) fn has_much_better_link(
    standby: &Vitals,
    leader: &Vitals,
    quorums: Quorums,
    limits: &Limits,
) -> bool {
    let Some((test, result)) = leader.test.zip(standby.test_result) else { return false };
    let is_quicker = spoil_quorum(leader.late, result.slow, quorums)
        && standby.link_delay * 3 < leader.link_delay;
    let is_cleaner = loses_far_more(leader, standby, quorums)
        && standby.link_delay < leader.link_delay + limits.tick;
    result.id == test.id
        && result.passed
        && (is_quicker || is_cleaner)
        && standby.impairment.is_none_or(|it| it == Trouble::SlowLink)
}

/// Compares two keepers' round trips to a quorum of acceptors.
pub(crate) fn is_far_slower(delay: Duration, other: Duration, limits: &Limits) -> bool {
    delay > limits.slow_network && other * 3 < delay
}

pub(super) fn loses_far_more(one: &Vitals, other: &Vitals, quorums: Quorums) -> bool {
    spoil_quorum(one.lossy, other.unclean, quorums)
        && !spoil_quorum(other.unclean, AcceptorSet::default(), quorums)
}

/// Whether too many acceptors for a quorum are `bad` for one keeper, leaving out those that are
/// `bad_for_all`. Two liars are not enough, whatever else is wrong.
fn spoil_quorum(bad: AcceptorSet, bad_for_all: AcceptorSet, quorums: Quorums) -> bool {
    let slow = bad.iter().filter(|&id| !bad_for_all.contains(id));
    slow.count() > quorums.acceptors() - quorums.accept()
}
