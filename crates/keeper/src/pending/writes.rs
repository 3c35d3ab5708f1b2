//! Clients' [`Writes`], from their arrival until their outcome is known or can no longer be.
//!
//! A write goes to a second leader only if the first has handed it back unexecuted. Silence is
//! never a reason to send it again: it might then be applied twice.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use paxos::{Ballot, KeeperId};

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
    /// The highest ballot whose term is known to take no more.
    ended: Ballot,
    bytes: usize,
}

struct Waiting {
    write: Write,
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
        self.unsent
            .insert(write.request_id, Waiting { write, deadline: now + tuning.request_timeout });
    }

    pub fn handle_outcome(&mut self, request_id: RequestId, outcome: Outcome, out: &mut Outbox) {
        let Some(waiting) = self.sent.remove(&request_id) else { return };
        match outcome {
            Outcome::Done(reply) => self.answer(waiting, Ok(reply), out),
            Outcome::Refused(refusal) => self.answer(waiting, Err(refusal), out),
            Outcome::Returned(ballot) => {
                self.close(ballot);
                self.unsent.insert(request_id, waiting);
            }
        }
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
            while !self.unsent.is_empty() {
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
