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

/// Together, the keepers then have about the leader's least window waiting there.
pub(crate) const CREDIT_BYTES_MIN: usize = WINDOW_BYTES_MIN / 2;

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
        let budget = Budget::new(CREDIT_BYTES_MIN, tuning);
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

    /// The leader has taken these, and the last of them just now, when it had been `queued` there so long.
    pub fn handle_taken(
        &mut self,
        tickets: impl Iterator<Item = Ticket>,
        queued: Duration,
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
            self.budget.observe(Sample { took, queued, bytes, was_alone }, now);
        }
    }

    /// For a write that ended with no word of when it was taken, and so shows no rate.
    pub fn refund(&mut self, ticket: Ticket) {
        self.spent.remove(ticket.client, ticket.bytes);
    }
}
