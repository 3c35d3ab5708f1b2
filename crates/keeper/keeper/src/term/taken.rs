//! [`Taken`] tells keepers which of their writes have left the queue, which returns their credit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use paxos::{Ballot, KeeperId};

use super::context::Context;
use super::write_queue::{Queued, Stage};
use crate::flow::CREDIT_BYTES_MIN;
use crate::messages::{Message, RequestId, Wait};

/// Less than this leaves a keeper some of its least credit, so outcomes tell it soon enough.
const UNTOLD_BYTES_MAX: usize = CREDIT_BYTES_MIN * 3 / 4;

#[derive(Default)]
pub(super) struct Taken {
    untold: BTreeMap<KeeperId, Untold>,
    /// In this term.
    bytes: u64,
    /// For this very keeper, each with the time when its writes were taken.
    withheld: VecDeque<(Duration, Vec<RequestId>, Wait)>,
}

#[derive(Default)]
struct Untold {
    request_ids: Vec<RequestId>,
    bytes: usize,
    /// Of the last.
    waited: Duration,
}

impl Taken {
    /// A write that the run does not reach is reported again with the next, which does no harm.
    pub fn report(&mut self, run: &[Queued], ballot: Ballot, cx: &mut Context) {
        for queued in run.iter().filter(|it| it.stage == Stage::Untried) {
            let untold = self.untold.entry(queued.from).or_default();
            untold.request_ids.push(queued.write.request_id);
            untold.bytes += queued.write.weight();
            untold.waited = cx.now - queued.arrived_at;
            self.bytes += queued.write.weight() as u64;
        }
        for (to, untold) in self.untold.extract_if(.., |_, it| it.bytes >= UNTOLD_BYTES_MAX) {
            let wait = Wait { time: untold.waited, taken_bytes: self.bytes };
            if to == cx.settings.id {
                self.withheld.push_back((cx.now, untold.request_ids, wait));
            } else {
                cx.out.send(to, Message::Taken(ballot, untold.request_ids, wait));
            }
        }
    }

    /// Another keeper's writes cross its link together with the values that it spreads, so its credit
    /// follows that link. Ours do not. Their credit returns once the link has `carried_to` their time.
    pub fn release(&mut self, carried_to: Duration, ballot: Ballot, cx: &mut Context) {
        while let Some((at, ids, wait)) = self.withheld.pop_front_if(|it| it.0 <= carried_to) {
            let wait = Wait { time: wait.time + (cx.now - at), ..wait };
            cx.out.send(cx.settings.id, Message::Taken(ballot, ids, wait));
        }
    }
}
