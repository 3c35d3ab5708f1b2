//! This keeper as a [`paxos::witness::Witness`]: it keeps its lease renewed, and vouches for the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use paxos::witness::{LEASE, Witness};
use paxos::{Ballot, Incarnation, KeeperId};

use crate::messages::{Message, Voucher};
use crate::outbox::Outbox;

/// Three renewals in a row must be late before a lease runs out.
const RENEWAL_INTERVAL: Duration = LEASE.checked_div(4).unwrap();

pub(crate) struct Witnessing {
    witness: Witness,
    /// Each keeper's latest. They wait for the next poll, whose time was read after they arrived.
    asks: BTreeMap<KeeperId, (Ballot, u64)>,
    renew_at: Duration,
}

impl Witnessing {
    pub fn new(id: Incarnation) -> Self {
        Self { witness: Witness::new(id), asks: BTreeMap::new(), renew_at: Duration::ZERO }
    }

    pub fn handle_ask(&mut self, from: KeeperId, ballot: Ballot, ask: u64) {
        self.asks.insert(from, (ballot, ask));
    }

    pub fn handle_fence(&mut self, from: KeeperId, ballot: Ballot, out: &mut Outbox) {
        self.witness.fence(ballot);
        out.send(from, Message::Fenced(ballot, self.witness.id()));
    }

    /// A lease that an earlier incarnation asked for was timed by another clock.
    pub fn handle_lease(&mut self, ballot: Ballot, (asker, asked_at): (Incarnation, Duration)) {
        if asker == self.witness.id() {
            self.witness.renew(ballot, asked_at);
        }
    }

    /// `leader` is None unless it serves, and has named witnesses.
    pub fn poll(&mut self, leader: Option<KeeperId>, now: Duration, out: &mut Outbox) {
        let witness = self.witness.id();
        for (asker, (ballot, ask)) in std::mem::take(&mut self.asks) {
            if self.witness.vouches_for(ballot, now) {
                out.send(asker, Message::Voucher(Voucher { witness, ballot, ask }));
            }
        }
        if let Some(leader) = leader
            && out.is_due(self.renew_at, now)
        {
            self.renew_at = now + RENEWAL_INTERVAL;
            out.send(leader, Message::AskLease((witness, now)));
        }
    }
}
