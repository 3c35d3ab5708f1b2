//! Clients' [`Reads`], which wait for two things: a read index that was confirmed after they
//! arrived, and this keeper's store reaching it.
//!
//! Both the acceptors and the [witnesses](paxos::witness) are asked to confirm it, and the first to
//! do so counts.

use std::collections::VecDeque;
use std::time::Duration;

use paxos::witness::Vouchers;
use paxos::{Ballot, Incarnation, KeeperId};

use crate::log::Log;
use crate::messages::{Message, ReadIndex, Refusal, RequestId, Voucher};
use crate::outbox::{Outbox, Output};
use crate::settings::Settings;

/// Five seconds of Larkspur's peak, in about 8 MB.
const WAITING_MAX: usize = 100_000;
/// An ask wakes six threads on three keepers, and costs as much as several reads. So while one is
/// unanswered, asks are this far apart on average, after a burst of so many.
const ASK_INTERVAL: Duration = Duration::from_micros(500);
const ASK_BURST: u32 = 8;

pub(crate) struct Reads {
    /// Oldest first. Those with a read index come before those without.
    waiting: VecDeque<Read>,
    /// Starts at random, so that an answer meant for an earlier run matches no ask of this one.
    next_ask: u64,
    last_ask: Option<(Ballot, Duration)>,
    /// When all asks so far would have been made, had they kept their interval.
    paced_until: Duration,
    vouchers: Vouchers,
    /// The leader's latest read index, with the witnesses that must vouch for it.
    unconfirmed: Option<(Ballot, ReadIndex, Vec<Incarnation>)>,
}

struct Read {
    request_id: RequestId,
    deadline: Duration,
    /// The first ask made after it arrived. The answer to that, or to any later one, will do.
    ask: u64,
    point: Option<ReadIndex>,
}

impl Reads {
    pub fn new(random: u64) -> Self {
        Self {
            waiting: VecDeque::new(),
            next_ask: random >> 1,
            last_ask: None,
            paced_until: Duration::ZERO,
            vouchers: Vouchers::default(),
            unconfirmed: None,
        }
    }

    pub fn arrive(
        &mut self,
        request_id: RequestId,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        if self.waiting.len() >= WAITING_MAX {
            return out.push(Output::MayRead(request_id, Err(Refusal::Busy)));
        }
        let deadline = now + settings.tuning.request_timeout;
        self.waiting.push_back(Read { request_id, deadline, ask: self.next_ask, point: None });
    }

    pub fn handle_read_index(&mut self, point: ReadIndex) {
        let first = self.waiting.partition_point(|read| read.point.is_some());
        let covered = |read: &&mut Read| (read.ask..self.next_ask).contains(&point.ask);
        for read in self.waiting.range_mut(first..).take_while(covered) {
            read.point = Some(point);
        }
    }

    pub fn handle_voucher(&mut self, Voucher { witness, ballot, ask }: Voucher) {
        if ask < self.next_ask {
            self.vouchers.add(witness, ballot, ask);
            self.count_vouchers();
        }
    }

    pub fn handle_unconfirmed(
        &mut self,
        ballot: Ballot,
        point: ReadIndex,
        witnesses: Vec<Incarnation>,
    ) {
        if point.ask < self.next_ask {
            self.unconfirmed = Some((ballot, point, witnesses));
            self.count_vouchers();
        }
    }

    fn count_vouchers(&mut self) {
        if let Some((ballot, point, witnesses)) = &self.unconfirmed
            && let Some(ask) = self.vouchers.confirmed(*ballot, witnesses, point.ask)
        {
            self.handle_read_index(ReadIndex { ask, ..*point });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn refuse_all(&mut self, out: &mut Outbox) {
        self.refuse_oldest(self.waiting.len(), out);
    }

    pub fn keep_newest(&mut self, count: usize, out: &mut Outbox) {
        self.refuse_oldest(self.waiting.len().saturating_sub(count), out);
    }

    fn refuse_oldest(&mut self, count: usize, out: &mut Outbox) {
        for read in self.waiting.drain(..count) {
            out.push(Output::MayRead(read.request_id, Err(Refusal::NoLeader)));
        }
    }

    pub fn poll(
        &mut self,
        leader: Option<(KeeperId, Ballot)>,
        has_witnesses: bool,
        log: &Log,
        settings: &Settings,
        now: Duration,
        out: &mut Outbox,
    ) {
        while let Some(read) = self.waiting.front() {
            let result = match read.point {
                Some(point) if has_reached(log, &point) => Ok(()),
                _ if read.deadline > now => break,
                None if leader.is_none() => Err(Refusal::NoLeader),
                _ => Err(Refusal::TimedOut),
            };
            out.push(Output::MayRead(read.request_id, result));
            self.waiting.pop_front();
        }

        let newest = self.waiting.back().filter(|read| read.point.is_none());
        let (Some((leader, ballot)), Some(newest)) = (leader, newest) else { return };
        let patience = settings.timing().heartbeat * 4;
        let unanswered = self.last_ask.is_none_or(|(to, at)| to != ballot || now - at > patience);
        let oldest = &self.waiting[self.waiting.partition_point(|read| read.point.is_some())];
        let due_at = match oldest.ask == self.next_ask {
            true => now,
            false => self.paced_until.saturating_sub(ASK_INTERVAL * ASK_BURST),
        };
        if unanswered || newest.ask == self.next_ask && out.is_due(due_at, now) {
            self.paced_until =
                (self.paced_until + ASK_INTERVAL).clamp(now, now + ASK_INTERVAL * (ASK_BURST + 1));
            out.send(leader, Message::AskReadIndex { ask: self.next_ask });
            for witness in settings.keeper_ids().filter(|_| has_witnesses) {
                out.send(witness, Message::AskVoucher(ballot, self.next_ask));
            }
            self.next_ask += 1;
            self.last_ask = Some((ballot, now));
        }
    }
}

/// A store that started over lacks records until it has applied the batch that set its trim point.
fn has_reached(log: &Log, point: &ReadIndex) -> bool {
    let previous = log.committed().previous(point.committed);
    log.applied() >= point.committed
        && (previous.is_none() || previous == point.previous)
        && log.reader().has_all_rows()
}
