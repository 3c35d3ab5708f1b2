//! The leader's side of a read: note the commit point, then make sure it still leads. A witness's
//! lease is confirmed in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::{Incarnation, KeeperId, Leader, Round};

use super::context::Context;
use super::replicator::NewShares;
use crate::messages::{Message, ReadIndex};

#[derive(Default)]
pub(super) struct ReadIndexQueue {
    /// Oldest first.
    asks: VecDeque<Ask>,
    /// Oldest first. They begin no round, but wait for the next.
    lease_asks: VecDeque<(KeeperId, (Incarnation, Duration), Round)>,
    round_begun_at: Duration,
}

struct Ask {
    from: KeeperId,
    point: ReadIndex,
    /// The first round to begin after the ask arrived.
    round: Round,
}

/// Several seconds of rounds. Past that the askers have given up, or will ask again.
const ASKS_MAX: usize = 20_000;

impl ReadIndexQueue {
    pub fn ask(&mut self, from: KeeperId, ask: u64, leader: &Leader) {
        let point = read_index(ask, leader);
        if self.asks.len() >= ASKS_MAX {
            self.asks.pop_front();
        }
        self.asks.push_back(Ask { from, point, round: leader.next_round() });
    }

    pub fn ask_lease(&mut self, from: KeeperId, ask: (Incarnation, Duration), leader: &Leader) {
        if self.lease_asks.len() >= ASKS_MAX {
            self.lease_asks.pop_front();
        }
        self.lease_asks.push_back((from, ask, leader.next_round()));
    }

    pub fn poll(&mut self, leader: &mut Leader, new_shares: NewShares, cx: &mut Context) {
        if self.asks.is_empty() && self.lease_asks.is_empty() {
            return;
        }
        let confirmed = leader.confirmed_round();
        while let Some((witness, ask, _)) = self.lease_asks.pop_front_if(|it| it.2 <= confirmed) {
            cx.out.send(witness, Message::Lease(leader.ballot(), ask));
        }
        let ready = self.asks.partition_point(|ask| ask.round <= confirmed);
        // The answer to a keeper's latest ask serves its earlier ones too.
        for keeper in cx.settings.keeper_ids() {
            if let Some(ask) = self.asks.range(..ready).rfind(|ask| ask.from == keeper) {
                cx.out.send(keeper, Message::ReadIndex(ask.point));
            }
        }
        self.asks.drain(..ready);

        // Rounds overlap, so a read waits for one round trip, not for the end of the last as well.
        // One that travels with shares costs each acceptor one wake-up where it would cost two.
        let interval = cx.settings.tuning.batch_interval;
        let pause = match new_shares {
            NewShares::Leaving => interval / 2,
            NewShares::None => interval,
            NewShares::Due => interval * 2,
        };
        if self.asks.back().is_some_and(|ask| ask.round == leader.next_round())
            && cx.out.is_due(self.round_begun_at + pause, cx.now)
        {
            self.round_begun_at = cx.now;
            leader.begin_round(cx.now);
        }
    }
}

pub(super) fn read_index(ask: u64, leader: &Leader) -> ReadIndex {
    let committed = leader.committed();
    ReadIndex { ask, committed, previous: leader.chain().previous(committed) }
}
