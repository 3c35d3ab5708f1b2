//! The messages that a term exchanges with [witnesses](paxos::witness).

use std::time::Duration;

use paxos::{Ballot, Incarnation, KeeperId};

use super::read_index_queue::read_index;
use super::{Context, Stage, Term};
use crate::messages::Message;
use crate::outbox::Outbox;

impl Term {
    pub fn name_witnesses(&mut self, keepers: Vec<Incarnation>, now: Duration) {
        self.leader.name_witnesses(keepers, now);
    }

    pub fn offer_read_index(&self, to: KeeperId, ballot: Ballot, ask: u64, out: &mut Outbox) {
        let witnesses = self.leader.read_witnesses();
        // The leases would last a moment longer, but a health check should fail as soon as writes do.
        let serves = self.lead().serving && self.leader.has_quorum();
        if ballot == self.leader.ballot() && serves && !witnesses.is_empty() {
            let point = read_index(ask, &self.leader);
            out.send(to, Message::UnconfirmedReadIndex(ballot, point, witnesses.to_vec()));
        }
    }

    pub fn handle_ask_lease(&mut self, from: KeeperId, ask: (Incarnation, Duration)) {
        if let Stage::Serving { read_index_queue, .. } = &mut self.stage {
            read_index_queue.ask_lease(from, ask, &self.leader);
        }
    }

    pub fn handle_fenced(&mut self, ballot: Ballot, witness: Incarnation) {
        self.leader.handle_fenced(ballot, witness);
    }

    /// They travel while phase 1 has its second round, and so add nothing to a failover.
    pub(super) fn ask_for_fences(&mut self, cx: &mut Context) {
        if self.leader.wants_fences() && cx.now >= self.fence_at {
            self.fence_at = cx.now + cx.settings.timing().heartbeat;
            let ballot = self.leader.ballot();
            cx.settings.keeper_ids().for_each(|to| cx.out.send(to, Message::Fence(ballot)));
        }
    }
}
