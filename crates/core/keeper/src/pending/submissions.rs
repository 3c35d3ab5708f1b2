//! [`Submissions`] bounds what one keeper has on its link to the leader and in the leader's queue.
//!
//! A write that has been submitted is executed however late it arrives, and until then it keeps
//! others off the link. So the window holds only what the leader has taken in about the last sixteenth of
//! `request_timeout`, and a little more, by which it doubles with each round trip. The rest waits at
//! this keeper, where it can still be refused. The time to commit does not count.

use std::time::Duration;

use config::Tuning;
use store::ClientId;

use crate::held_bytes::HeldBytes;
use crate::timed_window::{BYTES_AT_FIRST, BYTES_MIN};

#[derive(Default)]
pub(super) struct Submissions {
    under_way: HeldBytes,
    /// It fades with time.
    taken_bytes: f64,
    faded_at: Duration,
    overloaded_until: Duration,
    /// When a write was last taken, or nothing was under way.
    moved_at: Duration,
}

impl Submissions {
    pub fn fade(&mut self, tuning: &Tuning, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.faded_at, now);
        self.taken_bytes /= 1.0 + elapsed.div_duration_f64(tuning.request_timeout / 16);
        if self.under_way.total() == 0 {
            self.moved_at = now;
        }
    }

    /// A write has been refused because the leader is offered more than it takes.
    pub fn note_overload(&mut self, tuning: &Tuning, now: Duration) {
        // Writes that overfill the window are taken far apart, and so are also refused far apart.
        let is_overfull = self.under_way.total() >= 2 * self.window_bytes();
        let lasting = tuning.request_timeout / if is_overfull { 2 } else { 4 };
        self.overloaded_until = self.overloaded_until.max(now + lasting);
    }

    /// A write has been refused on arrival. That proves less, so the gap between two large writes ends it.
    pub fn renew_overload(&mut self, tuning: &Tuning, now: Duration) {
        self.overloaded_until = self.overloaded_until.max(now + tuning.request_timeout / 4);
    }

    pub fn is_overloaded(&self) -> bool {
        self.faded_at < self.overloaded_until
    }

    /// For a client that is alone. Others still find room beside it: see [`HeldBytes`].
    pub fn window_bytes(&self) -> usize {
        self.taken_bytes as usize + if self.is_overloaded() { BYTES_MIN } else { BYTES_AT_FIRST }
    }

    pub fn has_room_for(&self, client: ClientId) -> bool {
        !self.under_way.has_no_part_for(client, self.window_bytes())
    }

    /// One large write can be more than the window, and than all that may wait beside it.
    /// If it is only just on its way, that is no sign of overload.
    pub fn is_overfull_for(&self, client: ClientId, tuning: &Tuning) -> bool {
        self.faded_at - self.moved_at > tuning.request_timeout / 16
            && self.under_way.has_no_part_for(client, 2 * self.window_bytes())
    }

    pub fn add(&mut self, client: ClientId, bytes: usize) {
        self.under_way.add(client, bytes);
    }

    /// A write that `was_taken` shows the rate. One that was refused or given up does not.
    pub fn remove(&mut self, client: ClientId, bytes: usize, was_taken: bool) {
        self.under_way.remove(client, bytes);
        if was_taken {
            self.taken_bytes += bytes as f64;
            self.moved_at = self.faded_at;
        }
    }
}
