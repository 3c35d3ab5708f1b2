//! The acceptors are [`Witnesses`] of the leader's link, for a standby that no longer hears the leader.
//!
//! An overloaded link can stall the one connection that carries its heartbeats for seconds, and with
//! it the call for a test. If acceptors still hear the leader, but with gaps, the standby takes that
//! for the call. If they hear it well, the fault is on the way here. If they do not hear it at all,
//! an ordinary election follows.

use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, Quorums};

use super::examiner::rate_under_loss;
use super::limits::Limits;
use crate::messages::{LinkTest, Vitals};

pub(super) struct Witnesses {
    quorums: Quorums,
    reports: Vec<Report>,
}

#[derive(Clone, Default)]
struct Report {
    /// When it last heard a leader.
    heard_at: Duration,
    /// When it last told of a gap.
    gap_at: Duration,
}

impl Witnesses {
    pub fn new(quorums: Quorums) -> Self {
        Self { quorums, reports: vec![Report::default(); quorums.acceptors()] }
    }

    pub fn hear(&mut self, from: AcceptorId, silence: Duration, limits: &Limits, now: Duration) {
        if let Some(report) = self.reports.get_mut(from.index()) {
            report.heard_at = now.saturating_sub(silence);
            if silence > limits.gap {
                report.gap_at = now;
            }
        }
    }

    /// What the leader would say now, given the `last` that it said and that heartbeat's `age`. None
    /// if that is too old to go by.
    pub fn amend(
        &self,
        last: Vitals,
        age: Duration,
        limits: &Limits,
        now: Duration,
    ) -> Option<Vitals> {
        let since = now - age.min(now);
        let are_enough =
            |it: AcceptorSet| it.len() > self.quorums.acceptors() - self.quorums.accept();
        let is_stalled = (limits.gap..limits.hung * 2).contains(&age)
            && are_enough(self.those(|it| it.heard_at > since + limits.gap))
            && are_enough(self.those(|it| it.gap_at > since));
        if !is_stalled {
            return (age <= limits.hung).then_some(last);
        }
        let bytes_per_second = rate_under_loss(last.load_bytes_per_second);
        let unasked = LinkTest { id: LinkTest::UNASKED, duration: limits.test, bytes_per_second };
        let mut late = self.those(|it| it.gap_at > since && now - it.gap_at < limits.recent);
        late.merge(last.late);
        let (test, link_delay) = (last.test.or(Some(unasked)), last.link_delay.max(limits.gap));
        Some(Vitals { test, late, link_delay, ..last })
    }

    /// Those that have just heard a leader which could make progress.
    pub fn of_a_leader(&self, limits: &Limits, now: Duration) -> AcceptorSet {
        self.those(|it| !it.heard_at.is_zero() && now - it.heard_at < limits.hung)
    }

    fn those(&self, holds: impl Fn(&Report) -> bool) -> AcceptorSet {
        self.quorums.acceptor_ids().filter(|id| holds(&self.reports[id.index()])).collect()
    }
}
