//! A keeper's [`Credit`] bounds what it has on its link to the leader and in the leader's queue.
//!
//! The leader returns credit as it takes writes into its window. So the [`Budget`] here follows this
//! keeper's part of the leader's, or its own link if that is slower.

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

pub(crate) struct Credit {
    budget: Budget,
    /// So that three keepers cannot overflow the leader's queue.
    bytes_max: usize,
    spent: HeldBytes,
    /// All that the leader has taken.
    taken_bytes: usize,
}

/// The credit that one write holds.
pub(crate) struct Ticket {
    client: ClientId,
    bytes: usize,
    spent_at: Duration,
    taken_before: usize,
    was_alone: bool,
}

impl Credit {
    pub fn new(tuning: &Tuning) -> Self {
        let budget = Budget::new(CREDIT_BYTES_MIN, GROWTH_MAX, tuning);
        Self {
            budget,
            bytes_max: tuning.queue_bytes.div_ceil(4),
            spent: HeldBytes::default(),
            taken_bytes: 0,
        }
    }

    pub fn fade(&mut self, now: Duration) {
        self.budget.fade(self.spent.total(), now);
    }

    /// For a client that is alone. Others still find room beside it: see [`HeldBytes`].
    pub fn bytes(&self) -> usize {
        self.budget.bytes().min(self.bytes_max)
    }

    pub fn is_spent(&self) -> bool {
        self.spent.total() >= self.bytes()
    }

    pub fn has_room_for(&self, client: ClientId) -> bool {
        !self.spent.has_no_part_for(client, self.bytes())
    }

    pub fn spend(&mut self, client: ClientId, bytes: usize, now: Duration) -> Ticket {
        let was_alone = self.spent.total() == 0;
        self.spent.add(client, bytes);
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
        for ticket in tickets {
            self.spent.remove(ticket.client, ticket.bytes);
            self.taken_bytes += ticket.bytes;
            last = Some(ticket);
        }
        if let Some(Ticket { spent_at, taken_before, was_alone, .. }) = last {
            let (took, bytes) = (now - spent_at, self.taken_bytes - taken_before);
            // If each went by its own rate alone, whoever had fallen behind would stay there. So
            // each claims half of what the leader takes, or twice its own part if that is less.
            let rate = |bytes: f64, time: Duration| bytes / (time.as_secs_f64() + 1e-6);
            let half = rate(wait.taken_bytes as f64, wait.time) / 2.0;
            let shortfall = (half / rate(bytes as f64, took)).clamp(1.0, 2.0);
            self.budget
                .observe(Sample { took, queued: wait.time, bytes, was_alone, shortfall }, now);
        }
    }

    /// For a write that ended with no word of when it was taken, and so shows no rate.
    pub fn refund(&mut self, ticket: Ticket) {
        self.spent.remove(ticket.client, ticket.bytes);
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
                credit.fade(now * MS);
                while let Some(came) = queue.pop_front_if(|_| credit.has_room_for(ClientId(0))) {
                    on_links.push((
                        now + *way,
                        id,
                        came,
                        credit.spend(ClientId(0), BYTES, now * MS),
                    ));
                }
            }
            at_leader.extend(on_links.extract_if(.., |it| it.0 <= now).map(|it| (it, taken)));
            for ((since, id, came, ticket), before) in
                at_leader.drain(..capacity(now).min(at_leader.len()))
            {
                taken += BYTES as u64;
                longest[id] = longest[id].max(now - came);
                let wait = Wait { time: (now - since) * MS, taken_bytes: taken - before };
                keepers[id].1.handle_taken([ticket].into_iter(), wait, now * MS);
            }
        }
        longest
    }

    #[test]
    fn a_backlog_is_shared_evenly_by_near_and_far_keepers() {
        let waits = longest_waits(|now| if now < 500 { 30 } else { 70 });
        assert!(waits.iter().all(|&it| it < 300), "{waits:?}");
    }
}
