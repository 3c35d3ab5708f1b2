//! Clients' [`Writes`], from their arrival until their outcome is known or can no longer be.
//!
//! A write goes to a second leader only if the first has handed it back unexecuted. Silence is
//! never a reason to send it again: it might then be applied twice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use paxos::{Ballot, KeeperId};

use super::congestion::Congestion;
use crate::messages::{MESSAGE_BYTES, Message, Outcome, Refusal, RequestId, Write, fill};
use crate::outbox::{Outbox, Output};
use crate::settings::Settings;

/// Request ids rise with time, so both maps are in order of deadline.
#[derive(Default)]
pub(crate) struct Writes {
    unsent: BTreeMap<RequestId, Waiting>,
    sent: BTreeMap<RequestId, Waiting>,
    /// The term that `sent` went to.
    sent_to: Ballot,
    sent_to_keeper: KeeperId,
    /// A write sent to one of these would be dropped, and its client left to time out. Heartbeats
    /// cannot show that, since they come over a link that the other keeper opens.
    unlinked: BTreeSet<KeeperId>,
    congestion: Congestion,
    /// The highest ballot whose term is known to take no more.
    ended: Ballot,
    bytes: usize,
}

struct Waiting {
    write: Write,
    arrived_at: Duration,
    deadline: Duration,
}

impl Writes {
    pub fn arrive(&mut self, write: Write, settings: &Settings, now: Duration, out: &mut Outbox) {
        let tuning = &settings.tuning;
        // A leader holds no more than this, so the rest could only wait to be refused.
        if self.bytes > tuning.queue_bytes + tuning.window_bytes {
            return out.push(Output::Wrote(write.request_id, Err(Refusal::Busy)));
        }
        self.bytes += write.weight();
        let deadline = now + tuning.request_timeout;
        self.unsent.insert(write.request_id, Waiting { write, arrived_at: now, deadline });
    }

    pub fn handle_outcome(
        &mut self,
        request_id: RequestId,
        outcome: Outcome,
        now: Duration,
        out: &mut Outbox,
    ) {
        let Some(waiting) = self.sent.remove(&request_id) else { return };
        match outcome {
            Outcome::Done(reply) => {
                self.congestion.observe(now - waiting.arrived_at, now);
                self.answer(waiting, Ok(reply), out);
            }
            Outcome::Refused(refusal) => self.answer(waiting, Err(refusal), out),
            Outcome::Returned(ballot) => {
                self.close(ballot);
                self.unsent.insert(request_id, waiting);
            }
        }
    }

    pub fn handle_link(&mut self, to: KeeperId, is_up: bool, deadline: Duration) {
        if is_up {
            self.unlinked.remove(&to);
        } else if self.unlinked.insert(to) {
            self.expect_losses(to, deadline);
        }
    }

    /// Writes or outcomes that were on a link when it broke may be lost, and until they are answered
    /// they hold places that later ones need. The rest have until `deadline` for their outcome.
    pub fn expect_losses(&mut self, peer: KeeperId, deadline: Duration) {
        if peer == self.sent_to_keeper {
            self.sent.values_mut().for_each(|it| it.deadline = it.deadline.min(deadline));
        }
    }

    pub fn are_congested(&self, now: Duration) -> bool {
        self.congestion.is_present(now)
    }

    /// Keeps writes for a later leader than that of `ballot`.
    pub fn close(&mut self, ballot: Ballot) {
        self.ended = self.ended.max(ballot);
    }

    /// See [`Heartbeat::done_with`](crate::messages::Heartbeat::done_with).
    pub fn done_with(&self) -> Option<Ballot> {
        (self.sent.is_empty() || self.sent_to > self.ended).then_some(self.ended)
    }

    pub fn poll(&mut self, leader: Option<(KeeperId, Ballot)>, now: Duration, out: &mut Outbox) {
        if let Some((leader, ballot)) = leader
            && ballot > self.ended
            && ballot >= self.sent_to
        {
            if std::mem::replace(&mut self.sent_to, ballot) != ballot {
                // The old leader will not tell us now. Its clients need not wait to hear that.
                for waiting in std::mem::take(&mut self.sent).into_values() {
                    self.answer(waiting, Err(Refusal::TimedOut), out);
                }
            }
            self.sent_to_keeper = leader;
            while !self.unsent.is_empty() && !self.unlinked.contains(&leader) {
                let writes = self.next_to_send();
                out.send(leader, Message::Submit { ballot, writes });
            }
        }
        while let Some(waiting) = pop_expired(&mut self.unsent, now) {
            self.answer(waiting, Err(Refusal::NoLeader), out);
        }
        while let Some(waiting) = pop_expired(&mut self.sent, now) {
            self.answer(waiting, Err(Refusal::TimedOut), out);
        }
    }

    /// When the oldest write that waits will be given up on.
    pub fn first_deadline(&self) -> Option<Duration> {
        [&self.unsent, &self.sent].iter().filter_map(|it| Some(it.values().next()?.deadline)).min()
    }

    pub fn refuse_unsent(&mut self, out: &mut Outbox) {
        for waiting in std::mem::take(&mut self.unsent).into_values() {
            self.answer(waiting, Err(Refusal::NoLeader), out);
        }
    }

    fn next_to_send(&mut self) -> Vec<Write> {
        let count = fill(self.unsent.values().map(|waiting| waiting.write.weight()), MESSAGE_BYTES);
        let mut writes = Vec::with_capacity(count);
        while writes.len() < count
            && let Some((request_id, waiting)) = self.unsent.pop_first()
        {
            writes.push(waiting.write.clone());
            self.sent.insert(request_id, waiting);
        }
        writes
    }

    fn answer(&mut self, waiting: Waiting, result: Result<Bytes, Refusal>, out: &mut Outbox) {
        self.bytes -= waiting.write.weight();
        out.push(Output::Wrote(waiting.write.request_id, result));
    }
}

fn pop_expired(writes: &mut BTreeMap<RequestId, Waiting>, now: Duration) -> Option<Waiting> {
    writes.first_entry().filter(|first| first.get().deadline <= now).map(|first| first.remove())
}
