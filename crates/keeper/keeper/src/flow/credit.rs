//! A keeper's [`Credit`] bounds what it has on its link to the leader and in the leader's queue.
//!
//! The leader returns credit as it takes writes into its window. So the [`Budget`] here follows this
//! keeper's part of the leader's, or its own link if that is slower.
//!
//! Credit comes back in lumps, and is spent evenly over a round trip, as TCP paces its window. Otherwise
//! the lumps would merge, and links would be jammed and idle by turns.

use std::collections::BTreeMap;
use std::time::Duration;

use config::Tuning;
use store::ClientId;

use super::budget::{Budget, Sample};
use super::held_bytes::HeldBytes;
use super::window::WINDOW_BYTES_MIN;
use crate::messages::Wait;

/// Together, the keepers then have about the leader's least window waiting there.
pub(crate) const CREDIT_BYTES_MIN: usize = WINDOW_BYTES_MIN / 2;

/// The way to the leader is short, so this is quick enough, and one burst leaves little credit behind.
const GROWTH_MAX: f64 = 3.0;

/// The whole credit may be spent in this part of a round trip, which leaves room to find a higher rate.
const PACING_PART: f64 = 0.8;

/// No write can pass those that have been sent, so only this much is meant to stand in a queue: by default
/// 15 to 100 ms of work. A keeper whose rate falls thus bears more delay, which may not be its doing.
const QUEUED_BYTES: f64 = (512 << 10) as f64;

/// Thirty records. What passes is not paced, so it is little beside a busy keeper's credit.
const PASSING_BYTES_MAX: usize = 256 << 10;

pub(super) const SMALL_BYTES_MAX: usize = 32 << 10;

/// Small writes pass large ones: in a keeper's queue, for the credit, and in the leader's queue.
pub(crate) fn is_small(weight: usize) -> bool {
    weight <= SMALL_BYTES_MAX
}

pub(crate) struct Credit {
    budget: Budget,
    /// So that three keepers cannot overflow the leader's queue.
    bytes_max: usize,
    spent: HeldBytes,
    /// The bytes of that by when they were spent.
    spent_at: BTreeMap<Duration, usize>,
    spent_on_small: HeldBytes,
    /// All that the leader has taken: of this keeper's writes, and of every keeper's.
    taken_bytes: (usize, u64),
    /// The last round trip, unless it was late. It is capped, since a very slow pace would leave
    /// the credit unused, and so let it fade upwards.
    round_trip: Duration,
    /// When all that has been spent would have been, at an even pace.
    paced_to: Duration,
    polled_at: Duration,
    /// 5 ms by default. The pace allows this long for a round trip, and may be led by half of it.
    /// If it were much longer than batches gather, no trip would carry enough for the credit to grow.
    trip_min: Duration,
    request_timeout: Duration,
}

/// The credit that one write holds.
pub(crate) struct Ticket {
    client: ClientId,
    bytes: usize,
    spent_at: Duration,
    taken_before: (usize, u64),
    was_alone: bool,
}

impl Credit {
    pub fn new(tuning: &Tuning) -> Self {
        let budget = Budget::new(CREDIT_BYTES_MIN, GROWTH_MAX, tuning);
        Self {
            budget,
            bytes_max: tuning.queue_bytes.div_ceil(4),
            spent: HeldBytes::default(),
            spent_at: BTreeMap::new(),
            spent_on_small: HeldBytes::default(),
            taken_bytes: (0, 0),
            round_trip: Duration::ZERO,
            paced_to: Duration::ZERO,
            polled_at: Duration::ZERO,
            trip_min: tuning.batch_interval * 5 / 3,
            request_timeout: tuning.request_timeout,
        }
    }

    /// What the pace allowed before the last poll is lost, but not what it allowed while the thread slept.
    pub fn poll(&mut self, now: Duration) {
        self.paced_to = self.paced_to.max(std::mem::replace(&mut self.polled_at, now));
        self.budget.fade(self.spent.total(), now);
        // Whatever holds that write up, many more behind it would time out, and still fill the link.
        if self.spent_at.keys().next().is_some_and(|&at| now - at > self.request_timeout / 4) {
            self.budget.collapse();
        }
    }

    /// For a client that is alone. Others still find room beside it: see [`HeldBytes`].
    pub fn bytes(&self) -> usize {
        self.budget.bytes().min(self.bytes_max)
    }

    pub fn is_spent(&self) -> bool {
        self.spent.total() >= self.bytes()
    }

    pub fn spent_by(&self, client: ClientId) -> usize {
        self.spent.of(client)
    }

    /// When to look again, if the pace allows no more now.
    pub fn paused_until(&self, now: Duration) -> Option<Duration> {
        (self.paced_to > now + self.trip_min / 2).then(|| self.paced_to - self.trip_min / 4)
    }

    pub fn has_room_for(&self, client: ClientId, now: Duration) -> bool {
        self.paused_until(now).is_none() && !self.spent.has_no_part_for(client, self.bytes())
    }

    /// Whatever large writes have spent, small ones have some credit of their own.
    pub fn lets_small_pass(&self, client: ClientId) -> bool {
        self.spent.total() > self.spent_on_small.total()
            && !self.spent_on_small.is_full_for(client, self.bytes().min(PASSING_BYTES_MAX))
    }

    pub fn spend(&mut self, client: ClientId, bytes: usize, now: Duration) -> Ticket {
        let was_alone = self.spent.total() == 0;
        self.spent.add(client, bytes);
        self.spent_on_small.add(client, bytes * usize::from(is_small(bytes)));
        *self.spent_at.entry(now).or_default() += bytes;
        let part = (bytes as f64 / self.bytes() as f64).min(1.0);
        self.paced_to += self.round_trip.max(self.trip_min).mul_f64(part * PACING_PART);
        Ticket { client, bytes, spent_at: now, taken_before: self.taken_bytes, was_alone }
    }

    /// The leader has taken these, and the last of them just now, after its `wait` there.
    pub fn handle_taken(
        &mut self,
        tickets: impl Iterator<Item = Ticket>,
        wait: Wait,
        now: Duration,
    ) {
        let mut last = None;
        self.taken_bytes.1 = self.taken_bytes.1.max(wait.taken_bytes);
        for ticket in tickets {
            self.refund(&ticket);
            self.taken_bytes.0 += ticket.bytes;
            last = Some(ticket);
        }
        if let Some(Ticket { spent_at, taken_before, was_alone, .. }) = last {
            let (took, bytes) = (now - spent_at, self.taken_bytes.0 - taken_before.0);
            // If each went by its own rate alone, whoever had fallen behind would stay there. So
            // each claims a third of what the leader takes, or twice its own part if that is less.
            let third = (self.taken_bytes.1 - taken_before.1) as f64 / 3.0;
            let shortfall = (third / bytes as f64).clamp(1.0, 2.0);
            let slack = took.mul_f64(QUEUED_BYTES / bytes as f64);
            self.budget.slack =
                slack.clamp(self.request_timeout * 3 / 1000, self.request_timeout / 50);
            let was_alone = was_alone && self.spent.total() == 0;
            self.budget
                .observe(Sample { took, queued: wait.time, bytes, was_alone, shortfall }, now);
            self.round_trip = took.min(self.budget.aim()).min(self.request_timeout / 8);
        }
    }

    /// Alone, this is for a write that ended with no word of when it was taken, and so shows no rate.
    pub fn refund(&mut self, ticket: &Ticket) {
        self.spent.remove(ticket.client, ticket.bytes);
        self.spent_on_small
            .remove(ticket.client, ticket.bytes * usize::from(is_small(ticket.bytes)));
        let bytes = self.spent_at.get_mut(&ticket.spent_at).expect("a ticket is refunded once");
        *bytes -= ticket.bytes;
        if *bytes == 0 {
            self.spent_at.remove(&ticket.spent_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const BYTES: usize = 8 << 10;

    /// Three keepers, near and far, are each offered 20 writes a millisecond. The leader takes
    /// `capacity`. Returns the longest that a write of each waited to be taken, in milliseconds.
    fn longest_waits(capacity: impl Fn(u32) -> usize) -> [u32; 3] {
        let mut keepers =
            [0, 2, 10].map(|way| (way, Credit::new(&Tuning::default()), VecDeque::new()));
        let (mut at_leader, mut taken, mut longest) = (VecDeque::new(), 0, [0; 3]);
        let mut on_links = Vec::new();
        for now in 0..4000 {
            for (id, (way, credit, queue)) in keepers.iter_mut().enumerate() {
                queue.extend([now; 20]);
                credit.poll(now * MS);
                while let Some(came) =
                    queue.pop_front_if(|_| credit.has_room_for(ClientId(0), now * MS))
                {
                    on_links.push((
                        now + *way,
                        id,
                        came,
                        credit.spend(ClientId(0), BYTES, now * MS),
                    ));
                }
            }
            at_leader.extend(on_links.extract_if(.., |it| it.0 <= now));
            for (since, id, came, ticket) in at_leader.drain(..capacity(now).min(at_leader.len())) {
                taken += BYTES as u64;
                longest[id] = longest[id].max(now - came);
                let wait = Wait { time: (now - since) * MS, taken_bytes: taken };
                keepers[id].1.handle_taken([ticket].into_iter(), wait, now * MS);
            }
        }
        longest
    }

    #[test]
    fn a_long_request_timeout_does_not_slow_the_pace() {
        let request_timeout = Duration::from_mins(10);
        let mut credit = Credit::new(&Tuning { request_timeout, ..Tuning::default() });
        credit.spend(ClientId(0), credit.bytes(), Duration::ZERO);
        assert_eq!([0, 5].map(|it| credit.paused_until(it * MS).is_some()), [true, false]);
    }

    #[test]
    fn a_backlog_is_shared_evenly_by_near_and_far_keepers() {
        let waits = longest_waits(|now| if now < 500 { 30 } else { 70 });
        assert!(waits.iter().all(|&it| it < 300), "{waits:?}");
    }
}
