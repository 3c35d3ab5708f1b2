//! Clients' [`Writes`], from their arrival until their outcome is known or can no longer be.
//!
//! ```text
//!   unsent ──▶ sent to one term ──▶ answered, by that term or by a receipt in the log
//!      ▲              │
//!      └──────────────┘ once that term can never apply it
//! ```
//!
//! A write is with one term at a time. It comes back if the term hands it back, or if the
//! committed log goes on to another term and no batch of this one has a receipt for it. Silence is
//! never a reason to send it again: it might then be applied twice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use config::Tuning;
use dealing::Entry;
use paxos::{Ballot, DealingId, KeeperId, Slot};

use super::congestion::Congestion;
use crate::flow::{Credit, HeldBytes, Overload, Queue, Ticket, Waiting};
use crate::log::Log;
use crate::messages::{Outcome, Refusal, RequestId, Wait, Write};
use crate::outbox::{Outbox, Output};
use crate::settings::Settings;
use crate::status::Flow;

/// How many times what a leader holds may wait for one. By default that is 512 MiB, or a second
/// and a half of Larkspur's peak.
const BACKLOG_FACTOR: usize = 4;

/// Request ids rise with time, so both maps are in order of deadline.
pub(crate) struct Writes {
    /// See [`Write::origin`].
    origin: u64,
    unsent: Queue,
    sent: BTreeMap<RequestId, Sent>,
    bytes: HeldBytes,
    latest: Recipient,
    /// The highest ballot whose term is known to take no more.
    ended: Ballot,
    /// A write sent to one of these would be dropped, and its client left to time out. Heartbeats
    /// cannot show that, since they come over a link that the other keeper opens.
    unlinked: BTreeSet<KeeperId>,
    /// The receipts below this slot have been read.
    read_to: Slot,
    congestion: Congestion,
}

struct Sent {
    waiting: Waiting,
    to: Ballot,
    /// Until it has left the leader's queue.
    ticket: Option<Ticket>,
    /// It has a receipt without a reply, or may have one in a slot that this keeper skipped.
    may_be_applied: bool,
}

/// The term that writes go to.
struct Recipient {
    ballot: Ballot,
    keeper: KeeperId,
    unanswered_bytes: usize,
    credit: Credit,
    overload: Overload,
    /// When it last could not be sent any, or became the recipient.
    absent_at: Duration,
    /// What it has refused for lack of time or room since the last poll.
    refused_bytes: usize,
    /// The last write that was sent before a link broke, and when to give up on those until it.
    losses: Option<(RequestId, Duration)>,
}

impl Recipient {
    fn new(ballot: Ballot, tuning: &Tuning, now: Duration) -> Self {
        Self {
            ballot,
            keeper: KeeperId::default(),
            unanswered_bytes: 0,
            credit: Credit::new(tuning),
            overload: Overload::default(),
            absent_at: now,
            refused_bytes: 0,
            losses: None,
        }
    }
}

impl Writes {
    pub fn new(origin: u64, tuning: &Tuning) -> Self {
        Self {
            origin,
            unsent: Queue::default(),
            sent: BTreeMap::new(),
            bytes: HeldBytes::default(),
            latest: Recipient::new(Ballot::default(), tuning, Duration::ZERO),
            ended: Ballot::default(),
            unlinked: BTreeSet::new(),
            read_to: Slot::default(),
            congestion: Congestion::default(),
        }
    }

    pub fn arrive(
        &mut self,
        request_id: RequestId,
        command: Bytes,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let Settings { machine, tuning, .. } = settings;
        let (client, connection) = (machine.client_of(&command), machine.connection_of(&command));
        let write = Write {
            origin: self.origin,
            request_id,
            is_resent: false,
            spread_under: None,
            command,
        };
        let Recipient { credit, overload, .. } = &mut self.latest;
        overload.note_offer(write.weight());
        let bytes_max = (tuning.queue_bytes + tuning.window_bytes).saturating_mul(BACKLOG_FACTOR);
        if self.bytes.is_full_for(client, bytes_max)
            || overload.is_present()
                && self.unsent.has_its_share(client, connection, credit.bytes())
        {
            overload.note_refusal(write.weight(), tuning, now);
            return out.push(Output::Wrote(request_id, Err(Refusal::Busy)));
        }
        self.bytes.add(client, write.weight());
        let deadline = now + settings.tuning.request_timeout;
        self.unsent.insert(Waiting { write, client, connection, arrived_at: now, deadline });
    }

    pub fn handle_taken(
        &mut self,
        by: Ballot,
        request_ids: &[RequestId],
        wait: Wait,
        now: Duration,
    ) {
        if by == self.latest.ballot {
            let ticket = |id| self.sent.get_mut(id).filter(|it| it.to == by)?.ticket.take();
            self.latest.credit.handle_taken(request_ids.iter().filter_map(ticket), wait, now);
        }
    }

    pub fn handle_outcome(
        &mut self,
        from: Ballot,
        request_id: RequestId,
        outcome: Outcome,
        now: Duration,
        out: &mut Outbox,
    ) {
        // A late word from an earlier term says nothing of what a later one does with the write.
        if self.sent.get(&request_id).is_none_or(|sent| sent.to != from) {
            return;
        }
        let mut waiting = self.take_sent(request_id);
        if matches!(outcome, Outcome::Refused(Refusal::Busy)) {
            self.latest.refused_bytes += waiting.write.weight();
        }
        match outcome {
            Outcome::Done(reply) => {
                self.congestion.observe(now - waiting.arrived_at, now);
                self.answer(waiting, Ok(reply), out);
            }
            Outcome::Refused(refusal) => self.answer(waiting, Err(refusal), out),
            Outcome::Returned => {
                self.close(from);
                // Its values may have been spread to members of that term alone.
                waiting.write.is_resent = true;
                self.unsent.insert(waiting);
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
    /// they hold places that later ones need. If their term goes on, they have until `deadline`.
    pub fn expect_losses(&mut self, peer: KeeperId, deadline: Duration) {
        if peer == self.latest.keeper {
            self.latest.losses = self.sent.keys().next_back().map(|&last| (last, deadline));
        }
    }

    /// All but the leader's part.
    pub fn flow(&self) -> Flow {
        Flow {
            queued_writes: self.unsent.len() as u32,
            credit_bytes: self.latest.credit.bytes() as u64,
            overloaded: self.latest.overload.is_present(),
            ..Flow::default()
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
        (self.latest.unanswered_bytes == 0 || self.latest.ballot > self.ended).then_some(self.ended)
    }

    /// Call it before `log` applies what it has committed, or those receipts are missed.
    /// Returns the writes to submit to `leader`.
    pub fn poll(
        &mut self,
        leader: Option<(KeeperId, Ballot)>,
        log: &Log,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) -> Vec<Write> {
        self.follow_log(log, now, out);
        let mut is_present = false;
        if let Some((keeper, ballot)) = leader.filter(|&(_, ballot)| ballot > self.ended) {
            if ballot > self.latest.ballot {
                self.latest = Recipient::new(ballot, &settings.tuning, now);
                self.review(None, out);
            }
            if ballot == self.latest.ballot {
                self.latest.keeper = keeper;
                is_present = !self.unlinked.contains(&keeper);
            }
        }
        self.latest.credit.poll(now);
        let writes = if is_present { self.take_due(now, out) } else { Vec::new() };
        if is_present {
            self.refuse_excess(&settings.tuning, now, out);
        } else {
            (self.latest.absent_at, self.latest.overload) = (now, Overload::default());
        }
        self.write_off_losses(leader.map(|(_, ballot)| ballot), settings, now, out);
        self.refuse_unsent_due(now, Refusal::NoLeader, out);
        while let Some((&id, _)) =
            self.sent.first_key_value().filter(|(_, sent)| sent.waiting.deadline <= now)
        {
            self.give_up(id, out);
        }
        writes
    }

    /// When the oldest write that waits will be given up on.
    pub fn first_deadline(&self) -> Option<Duration> {
        let sent = self.sent.values().next().map(|sent| &sent.waiting);
        self.unsent.oldest().into_iter().chain(sent).map(|it| it.deadline).min()
    }

    pub fn refuse_unsent(&mut self, refusal: Refusal, out: &mut Outbox) {
        self.refuse_unsent_due(Duration::MAX, refusal, out);
    }

    /// Refuses the other unsent ones.
    pub fn keep_newest(&mut self, count: usize, bytes_max: usize, out: &mut Outbox) {
        while (self.unsent.len() > count || self.unsent.bytes() > bytes_max)
            && let Some(oldest) = self.unsent.oldest()
        {
            let waiting = self.unsent.remove(oldest.write.request_id);
            self.answer(waiting, Err(Refusal::NoLeader), out);
        }
    }

    pub fn give_up_on_sent(&mut self, out: &mut Outbox) {
        while let Some(&id) = self.sent.keys().next() {
            self.give_up(id, out);
        }
    }

    /// Only a slot that commits after a write was sent can have its receipt, so it is enough to
    /// read each slot once, as it commits.
    fn follow_log(&mut self, log: &Log, now: Duration, out: &mut Outbox) {
        if self.read_to < log.applied() {
            self.read_to = log.applied();
            self.doubt_all(out);
        }
        for entry in log.backlog_from(self.read_to) {
            self.read_to = entry.tag.slot + 1;
            // A term's slots are consecutive, so none of that one's can commit after this.
            if entry.tag.previous != entry.tag.dealing {
                self.review(Some(entry.tag.previous), out);
            }
            if !self.sent.is_empty() {
                self.read_receipts(entry, now, out);
            }
        }
    }

    fn read_receipts(&mut self, entry: &Entry, now: Duration, out: &mut Outbox) {
        let Some(receipts) = store::receipts(entry, self.origin) else {
            return self.doubt_all(out);
        };
        for store::Receipt { number, reply } in receipts {
            let Some(sent) = self.sent.get_mut(&RequestId(number)) else { continue };
            sent.may_be_applied = true;
            if let (to, Some(reply)) = (sent.to, reply) {
                let outcome = Outcome::Done(Bytes::copy_from_slice(reply));
                self.handle_outcome(to, RequestId(number), outcome, now, out);
            }
        }
    }

    fn doubt_all(&mut self, out: &mut Outbox) {
        self.sent.values_mut().for_each(|sent| sent.may_be_applied = true);
        self.review(None, out);
    }

    /// Settles what can be settled of the writes that are with former terms. `complete` is the
    /// dealing of a term whose last committed slot has just been read.
    fn review(&mut self, complete: Option<DealingId>, out: &mut Outbox) {
        let is_complete = |ballot: Ballot| Some(ballot.dealing()) == complete;
        if is_complete(self.latest.ballot) {
            self.close(self.latest.ballot);
        }
        let sent = Vec::from_iter(self.sent.iter().map(|(&id, it)| (id, it.to, it.may_be_applied)));
        let unsent_before = self.unsent.len();
        for (id, to, may_be_applied) in sent {
            if is_complete(to) && !may_be_applied {
                let mut waiting = self.take_sent(id);
                waiting.write.is_resent = true;
                self.unsent.insert(waiting);
            } else if may_be_applied && (is_complete(to) || to < self.latest.ballot) {
                self.give_up(id, out);
            }
        }
        if let count @ 1.. = self.unsent.len() - unsent_before {
            tracing::info!(count, "sending writes again that a former leader never applied");
        }
    }

    /// The client that has spent least goes first, and one that has spent its part holds up no other.
    fn take_due(&mut self, now: Duration, out: &mut Outbox) -> Vec<Write> {
        let Recipient { ballot, unanswered_bytes, credit, .. } = &mut self.latest;
        let turn = |client, credit: &Credit, unsent: &Queue| {
            Some((credit.spent_by(client), unsent.next_of(client)?, client))
        };
        let turns = self.unsent.clients().filter_map(|client| turn(client, credit, &self.unsent));
        let (mut next, mut writes) = (BTreeSet::from_iter(turns), Vec::new());
        while let Some((.., client)) = next.pop_first() {
            if let Some(waiting) = self.unsent.take_allowed(client, credit, now) {
                let id = waiting.write.request_id;
                *unanswered_bytes += waiting.write.weight();
                let ticket = Some(credit.spend(client, waiting.write.weight(), now));
                writes.push(waiting.write.clone());
                self.sent.insert(id, Sent { waiting, to: *ballot, ticket, may_be_applied: false });
                next.extend(turn(client, credit, &self.unsent));
            } else if let Some(at) = credit.paused_until(now) {
                out.wake_at = out.wake_at.min(at);
            }
        }
        writes
    }

    /// What does not drain is refused while the answer can still be "not done", and the rest has
    /// time to commit. The backlog of an election gets longer, and so does a modest connection,
    /// which waits for credit that a greedy one has spent.
    fn refuse_excess(&mut self, tuning: &Tuning, now: Duration, out: &mut Outbox) {
        let (timeout, unsent_before) = (tuning.request_timeout, self.unsent.bytes());
        self.latest.overload.observe(
            unsent_before > 0 || self.latest.credit.is_spent(),
            tuning,
            now,
        );
        self.refuse_unsent_due(now + timeout / 2, Refusal::Busy, out);
        if now - self.latest.absent_at < timeout / 4 {
            return;
        }
        while let Some(overdue) = self.unsent.take_overdue(now - timeout / 4) {
            self.answer(overdue, Err(Refusal::Busy), out);
        }
        while self.latest.overload.is_present()
            && let Some(excess) =
                self.unsent.take_excess(now - timeout / 32, self.latest.credit.bytes())
        {
            self.answer(excess, Err(Refusal::Busy), out);
        }
        let is_hopeless = self.latest.overload.keeps_growing(self.unsent.bytes(), tuning, now)
            && self.unsent.oldest().is_some_and(|it| now - it.arrived_at > timeout / 10);
        let refused_bytes =
            std::mem::take(&mut self.latest.refused_bytes) + unsent_before - self.unsent.bytes();
        if refused_bytes > 0 || is_hopeless {
            self.latest.overload.note_refusal(refused_bytes, tuning, now);
        }
    }

    /// If the link broke because the leader died, the log will soon tell what became of them.
    fn write_off_losses(
        &mut self,
        serving: Option<Ballot>,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        let Recipient { ballot, losses: Some((last, due)), .. } = &mut self.latest else { return };
        if serving != Some(*ballot) {
            *due = now + settings.tuning.election_timeout;
        } else if *due <= now {
            let lost = self.sent.range(..=*last).filter(|(_, sent)| sent.to == *ballot);
            Vec::from_iter(lost.map(|(&id, _)| id))
                .into_iter()
                .for_each(|id| self.give_up(id, out));
            self.latest.losses = None;
        }
    }

    fn refuse_unsent_due(&mut self, by: Duration, refusal: Refusal, out: &mut Outbox) {
        while let Some(oldest) = self.unsent.oldest().filter(|it| it.deadline <= by) {
            let waiting = self.unsent.remove(oldest.write.request_id);
            self.answer(waiting, Err(refusal), out);
        }
    }

    fn give_up(&mut self, id: RequestId, out: &mut Outbox) {
        let waiting = self.take_sent(id);
        self.answer(waiting, Err(Refusal::TimedOut), out);
    }

    fn take_sent(&mut self, id: RequestId) -> Waiting {
        let Sent { waiting, to, ticket, .. } =
            self.sent.remove(&id).expect("the caller has looked");
        if to == self.latest.ballot {
            self.latest.unanswered_bytes -= waiting.write.weight();
            ticket.iter().for_each(|it| self.latest.credit.refund(it));
        }
        waiting
    }

    fn answer(&mut self, waiting: Waiting, result: Result<Bytes, Refusal>, out: &mut Outbox) {
        self.bytes.remove(waiting.client, waiting.write.weight());
        out.push(Output::Wrote(waiting.write.request_id, result));
    }
}
