//! [`Taken`] tells keepers which of their writes have left the queue, so that they may submit more.

use std::collections::BTreeMap;

use paxos::{Ballot, KeeperId};

use super::write_queue::{Queued, Stage};
use crate::messages::{Message, RequestId};
use crate::outbox::Outbox;
use crate::timed_window::BYTES_MIN;

/// Less than this leaves a keeper most of its least window, so outcomes tell it soon enough.
const UNTOLD_BYTES_MAX: usize = BYTES_MIN / 4;

#[derive(Default)]
pub(super) struct Taken {
    untold: BTreeMap<KeeperId, (Vec<RequestId>, usize)>,
}

impl Taken {
    /// A write that the run does not reach is reported again with the next, which does no harm.
    pub fn report(&mut self, run: &[Queued], ballot: Ballot, out: &mut Outbox) {
        for queued in run.iter().filter(|it| it.stage == Stage::Untried) {
            let (request_ids, bytes) = self.untold.entry(queued.from).or_default();
            request_ids.push(queued.write.request_id);
            *bytes += queued.write.weight();
        }
        for (to, (request_ids, _)) in self.untold.extract_if(.., |_, it| it.1 >= UNTOLD_BYTES_MAX) {
            out.send(to, Message::Taken(ballot, request_ids));
        }
    }
}
