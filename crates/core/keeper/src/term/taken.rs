//! [`Taken`] tells keepers which of their writes have left the queue, which returns their credit.

use std::collections::BTreeMap;

use paxos::{Ballot, KeeperId};

use super::context::Context;
use super::write_queue::{Queued, Stage};
use crate::flow::CREDIT_BYTES_MIN;
use crate::messages::{Message, RequestId, Wait};

/// Less than this leaves a keeper some of its least credit, so outcomes tell it soon enough.
const UNTOLD_BYTES_MAX: usize = CREDIT_BYTES_MIN * 3 / 4;

#[derive(Default)]
pub(super) struct Taken {
    untold: BTreeMap<KeeperId, (Vec<RequestId>, usize, Wait)>,
    /// In this term.
    pub bytes: u64,
}

impl Taken {
    /// A write that the run does not reach is reported again with the next, which does no harm.
    pub fn report(&mut self, run: &[Queued], ballot: Ballot, cx: &mut Context) {
        for queued in run.iter().filter(|it| it.stage == Stage::Untried) {
            let (request_ids, bytes, waited) = self.untold.entry(queued.from).or_default();
            request_ids.push(queued.write.request_id);
            *bytes += queued.write.weight();
            self.bytes += queued.write.weight() as u64;
            *waited = Wait {
                time: cx.now - queued.arrived_at,
                taken_bytes: self.bytes - queued.taken_before,
            };
        }
        for (to, (request_ids, _, waited)) in
            self.untold.extract_if(.., |_, it| it.1 >= UNTOLD_BYTES_MAX)
        {
            cx.out.send(to, Message::Taken(ballot, request_ids, waited));
        }
    }
}
