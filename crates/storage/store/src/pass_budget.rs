//! The [`PassBudget`] says who may write, beside cleaning, while a disk is critical.
//!
//! A delete takes room until its history has been swept and a pass has been over both. So clients
//! and the sweep must leave the room to the pass, and yet the next pass frees only what they do
//! meanwhile. Each therefore has a small budget for each pass, which the other cannot spend. The
//! sweep's is the larger, so that it gains on the clients. Theirs is handed out as the pass goes on:
//! if they could spend it at once, the next delete would wait for all of the pass. A large command
//! overdraws it, so small ones may go on meanwhile with a part of their own.
//!
//! If there is no pass, there is too little garbage for one, and only they can make more. Even then
//! they leave it the last of the room.

use paxos::{Room, Slot};

/// The parts of the reserve that may be written during one pass, by all shards together.
const CLIENTS_DIVISOR: u64 = 128;
const HOUSEKEEPING_DIVISOR: u64 = 32;

/// A command is small up to this size. By default their part earns that much in 5 s of a pass that
/// takes ten minutes.
const SMALL_COMMAND_BYTES: usize = 16 << 10;
/// Their part of the clients' budget.
const SMALL_COMMANDS_DIVISOR: u64 = 4;

/// About what a slot with an empty batch takes on a disk. No command is counted as less.
const SLOT_BYTES: usize = 256;

#[derive(Clone, Copy)]
pub(crate) enum Writer {
    Clients,
    Housekeeping,
}

pub(crate) struct PassBudget {
    pub reserve_bytes: u64,
    shards: u64,
    room: Room,
    is_squeezing: bool,
    /// Where the latest pass ends, which tells it from the next.
    pass_end: Slot,
    /// The part of it that is done, from 0 to 1.
    pass_done: f64,
    /// By each [`Writer`], since that pass began.
    spent_bytes: [u64; 2],
    /// The part of the clients' that small commands have spent.
    small_bytes: u64,
}

impl PassBudget {
    pub fn new(reserve_bytes: u64, shards: u64) -> Self {
        Self {
            reserve_bytes,
            shards,
            room: Room::default(),
            is_squeezing: false,
            pass_end: Slot(0),
            pass_done: 0.0,
            spent_bytes: [0; 2],
            small_bytes: 0,
        }
    }

    /// `pass` is None unless low space has one under way.
    pub fn begin_run(&mut self, room: Room, pass: Option<(Slot, f64)>) {
        (self.room, self.is_squeezing) = (room, pass.is_some());
        let Some((end, done)) = pass else { return };
        self.pass_done = done;
        if end != self.pass_end {
            (self.pass_end, self.spent_bytes, self.small_bytes) = (end, [0; 2], 0);
        }
    }

    pub fn is_binding(&self) -> bool {
        self.room.is_critical && self.is_squeezing
    }

    /// Whether `writer` may write nothing at all.
    pub fn holds(&self, writer: Writer) -> bool {
        let has_small_part = matches!(writer, Writer::Clients)
            && self.small_bytes <= self.allowed_bytes(writer) / SMALL_COMMANDS_DIVISOR;
        let is_spent = self.is_overdrawn(writer) && !has_small_part;
        let is_last = self.room.is_critical && self.room.bytes <= self.reserve_bytes / 8;
        self.room.bytes == 0 || is_last || self.is_binding() && is_spent
    }

    /// Whether a client's command must wait for its size, though smaller ones may not have to.
    pub fn holds_command_of(&self, bytes: usize) -> bool {
        self.is_binding() && bytes > SMALL_COMMAND_BYTES && self.is_overdrawn(Writer::Clients)
    }

    pub fn spend(&mut self, writer: Writer, bytes: usize) {
        let counted_bytes = bytes.max(SLOT_BYTES) as u64;
        self.spent_bytes[writer as usize] += counted_bytes;
        if matches!(writer, Writer::Clients) && bytes <= SMALL_COMMAND_BYTES {
            self.small_bytes += counted_bytes;
        }
    }

    fn is_overdrawn(&self, writer: Writer) -> bool {
        self.spent_bytes[writer as usize] > self.allowed_bytes(writer)
    }

    fn allowed_bytes(&self, writer: Writer) -> u64 {
        let allowed_bytes = match writer {
            Writer::Clients => {
                (self.reserve_bytes as f64 * self.pass_done) as u64 / CLIENTS_DIVISOR
            }
            Writer::Housekeeping => self.reserve_bytes / HOUSEKEEPING_DIVISOR,
        };
        allowed_bytes / self.shards
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_shards_together_spend_what_one_would() {
        let spent_by = |shards: u64| {
            let mut budget = PassBudget::new(1 << 30, shards);
            budget.begin_run(
                Room { is_critical: true, bytes: 1 << 28, ..Room::default() },
                Some((Slot(1), 1.0)),
            );
            let mut spent_bytes = 0;
            while !budget.holds(Writer::Clients) && spent_bytes < 1 << 30 {
                budget.spend(Writer::Clients, 1000);
                spent_bytes += 1000 * shards;
            }
            spent_bytes >> 20
        };
        assert_eq!([1, 16].map(spent_by), [8, 8]);
    }

    #[test]
    fn a_steady_client_waits_for_a_small_part_of_the_pass() {
        let mut budget = PassBudget::new(1 << 30, 1);
        let (mut let_in_at, mut spent_bytes) = (0, 0);
        for percent in 0..=100 {
            let pass = Some((Slot(1), f64::from(percent) / 100.0));
            budget.begin_run(Room { is_critical: true, bytes: 1 << 28, ..Room::default() }, pass);
            while !budget.holds(Writer::Clients) && !budget.holds_command_of(1 << 20) {
                budget.spend(Writer::Clients, 1 << 20);
                (let_in_at, spent_bytes) = (percent, spent_bytes + (1 << 20));
            }
            assert!(percent - let_in_at <= 13, "no delete since {let_in_at}% of the pass");
        }
        assert_eq!(spent_bytes, 9 << 20);
    }

    /// K166. A pass over 250 million records takes 600 s, and a request times out after 5.
    fn a_deadline_after_a_large_delete() -> PassBudget {
        let mut budget = PassBudget::new(1 << 30, 1);
        let room = Room { is_critical: true, bytes: 1 << 28, ..Room::default() };
        budget.begin_run(room, Some((Slot(1), 0.0)));
        assert!(!budget.holds_command_of(1 << 20));
        budget.spend(Writer::Clients, 1 << 20);
        budget.begin_run(room, Some((Slot(1), 5.0 / 600.0)));
        budget
    }

    #[test]
    fn one_large_delete_does_not_hold_the_next_past_its_deadline() {
        let budget = a_deadline_after_a_large_delete();
        assert!(!budget.holds(Writer::Clients), "the next delete times out");
        assert!(!budget.holds_command_of(1000));
    }

    #[test]
    #[should_panic(expected = "the next large delete times out")]
    fn one_large_delete_does_not_hold_another_large_one_past_its_deadline() {
        let budget = a_deadline_after_a_large_delete();
        assert!(!budget.holds_command_of(1 << 20), "the next large delete times out");
    }
}
