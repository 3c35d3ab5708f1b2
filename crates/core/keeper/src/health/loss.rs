//! [`Loss`] is the part of its segments that TCP has had to send again to each acceptor.
//!
//! Pings do not show it. TCP repairs most losses within a round trip or two, which a busy machine
//! adds to a ping as well, and only the rest hold up a client for 200 ms or more.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, Quorums};

use super::gauges::Persistence;
use super::limits::Limits;

/// With a tenth lost, the median write takes twice as long and the 99th percentile ten times.
const LOSSY_PERCENT: u64 = 3;
/// Judged over a longer time, since an idle link sends too little to show a loss soon.
const CLEAN_PERCENT: u64 = 1;

pub(super) struct Loss {
    quorums: Quorums,
    /// For each acceptor, oldest first.
    counts: Vec<VecDeque<Count>>,
    lasting: Persistence,
    lossy: AcceptorSet,
    unclean: AcceptorSet,
}

#[derive(Clone)]
struct Count {
    at: Duration,
    sent: u32,
    resent: u32,
}

impl Loss {
    pub fn new(quorums: Quorums) -> Self {
        let (lasting, lossy, unclean) = Default::default();
        Self {
            quorums,
            counts: vec![VecDeque::new(); quorums.acceptors()],
            lasting,
            lossy,
            unclean,
        }
    }

    pub fn count(&mut self, to: AcceptorId, sent: u32, resent: u32, now: Duration) {
        if let Some(counts) = self.counts.get_mut(to.index()) {
            counts.push_back(Count { at: now, sent, resent });
        }
    }

    pub fn sample(&mut self, elapsed: Duration, limits: &Limits, now: Duration) {
        for counts in &mut self.counts {
            while counts.pop_front_if(|count| now - count.at > limits.hung).is_some() {}
        }
        let lossy = self.above(LOSSY_PERCENT, limits.recent, now);
        let spoils_quorum = lossy.len() > self.quorums.acceptors() - self.quorums.accept();
        // Longer than one count is looked at, so that one burst is not enough.
        let is_lasting = self.lasting.add(spoils_quorum, elapsed, limits.test);
        self.lossy = if is_lasting { lossy } else { AcceptorSet::default() };
        self.unclean = self.above(CLEAN_PERCENT, limits.hung, now);
    }

    /// See [`Vitals::lossy`](crate::messages::Vitals::lossy).
    pub fn lossy(&self) -> AcceptorSet {
        self.lossy
    }

    pub fn is_lasting(&self) -> bool {
        !self.lossy.is_empty()
    }

    pub fn has_clean_quorum(&self) -> bool {
        self.quorums.acceptors() - self.unclean.len() >= self.quorums.accept()
    }

    pub fn unclean(&self) -> AcceptorSet {
        self.unclean
    }

    fn above(&self, percent: u64, window: Duration, now: Duration) -> AcceptorSet {
        let is_above = |id: &AcceptorId| {
            let counts = self.counts[id.index()].iter().filter(|it| now - it.at <= window);
            let sum =
                |part: fn(&Count) -> u32| counts.clone().map(part).map(u64::from).sum::<u64>();
            sum(|it| it.resent) * 100 > sum(|it| it.sent) * percent
        };
        self.quorums.acceptor_ids().filter(is_above).collect()
    }
}
