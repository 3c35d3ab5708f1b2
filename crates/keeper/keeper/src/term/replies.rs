//! [`Replies`] wait for their slots to commit, and then go to the keepers where their clients are.
//! Even a failed compare waits, since it has read uncommitted state.

use std::collections::VecDeque;

use bytes::Bytes;
use paxos::{Ballot, KeeperId, Slot};
use store::{Reply, TooLarge};

use super::write_queue::Client;
use crate::messages::{MESSAGE_BYTES, Message, Outcome, Refusal, Write, fill};
use crate::outbox::Outbox;

#[derive(Default)]
pub(super) struct Replies {
    /// In slot order.
    waiting: VecDeque<(Slot, Client, Reply)>,
    bytes: usize,
}

impl Replies {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, slot: Slot, client: Client, reply: Reply) {
        self.bytes += reply.as_ref().map_or(0, Bytes::len);
        self.waiting.push_back((slot, client, reply));
    }

    pub fn take_committed(&mut self, committed: Slot) -> Vec<(Client, Outcome)> {
        let count = self.waiting.partition_point(|&(slot, ..)| slot < committed);
        let outcome = |(_, client, reply): (Slot, Client, Reply)| match reply {
            Ok(reply) => {
                self.bytes -= reply.len();
                (client, Outcome::Done(reply))
            }
            Err(TooLarge) => (client, Outcome::Refused(Refusal::TooLarge)),
        };
        self.waiting.drain(..count).map(outcome).collect()
    }
}

/// Answers writes that were submitted to a term that is over, or closing.
pub(crate) fn hand_back(from: KeeperId, ballot: Ballot, writes: Vec<Write>, out: &mut Outbox) {
    let outcomes = writes.iter().map(|write| (write.request_id, Outcome::Returned));
    out.send(from, Message::Outcomes(ballot, outcomes.collect()));
}

pub(super) fn tell(ballot: Ballot, mut outcomes: Vec<(Client, Outcome)>, out: &mut Outbox) {
    outcomes.sort_by_key(|&((keeper, _), _)| keeper);
    let mut rest = &outcomes[..];
    while let Some(&((keeper, _), _)) = rest.first() {
        let own = rest.iter().take_while(|((to, _), _)| *to == keeper);
        let sizes = own.map(|(_, outcome)| outcome.weight());
        let now;
        (now, rest) = rest.split_at(fill(sizes, MESSAGE_BYTES));
        let message = now.iter().map(|((_, request_id), outcome)| (*request_id, outcome.clone()));
        out.send(keeper, Message::Outcomes(ballot, message.collect()));
    }
}
