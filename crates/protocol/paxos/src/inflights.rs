//! An [`Inflights`] streams consecutive slots to one peer, never too far ahead of its answers.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Slot;

/// Twice what a standby's feed, or a `shamir` acceptor 35 ms away, has in the air at 330 MB/s.
const IN_FLIGHT_BYTES_MAX: usize = 32 << 20;
/// Charged on top of each message, so that empty ones cannot pile up either.
const MESSAGE_BYTES: usize = 256;

/// A peer that acknowledges nothing for a second or so is taken for stalled, and is sent things
/// again. So even a slow link must carry a message in well under that.
const PARCEL_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Inflights {
    next: Slot,
    /// The end and size of each message not yet acknowledged.
    in_flight: VecDeque<(Slot, usize)>,
    in_flight_bytes: usize,
    acknowledged_bytes: u64,
    progress_at: Duration,
}

impl Inflights {
    pub fn new(next: Slot) -> Self {
        Self {
            next,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            acknowledged_bytes: 0,
            progress_at: Duration::ZERO,
        }
    }

    /// Cuts consecutive slots into messages of about a megabyte.
    pub fn parcels<T>(slots: Vec<T>, size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
        let (mut parcels, mut bytes) = (Vec::<Vec<T>>::new(), PARCEL_BYTES);
        for slot in slots {
            if bytes >= PARCEL_BYTES {
                parcels.push(Vec::new());
                bytes = 0;
            }
            bytes += size(&slot);
            parcels.last_mut().expect("one was just pushed").push(slot);
        }
        parcels
    }

    pub fn next(&self) -> Slot {
        self.next
    }

    pub fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    pub fn bytes(&self) -> usize {
        self.in_flight_bytes
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < IN_FLIGHT_BYTES_MAX
    }

    pub fn sent(&mut self, end: Slot, bytes: usize, now: Duration) {
        if self.in_flight.is_empty() {
            self.progress_at = now;
        }
        self.next = end;
        self.in_flight.push_back((end, bytes + MESSAGE_BYTES));
        self.in_flight_bytes += bytes + MESSAGE_BYTES;
    }

    /// The peer has the slots below `end` from elsewhere. That frees no room in the window.
    pub fn skip_to(&mut self, end: Slot) {
        self.next = self.next.max(end);
    }

    /// The peer says that it lacks `slot`. If nothing is on its way, we have skipped too much.
    pub fn resume_if_idle(&mut self, slot: Slot) {
        if self.in_flight.is_empty() {
            self.next = slot;
        }
    }

    pub fn acknowledge(&mut self, end: Slot, now: Duration) {
        self.skip_to(end);
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(sent, _)| *sent <= end) {
            self.in_flight_bytes -= bytes;
            self.acknowledged_bytes += bytes as u64;
            self.progress_at = now;
        }
    }

    /// The peer still owes an answer, although it has acknowledged the slot that the last message
    /// ended at. An empty message ends where the one before it does.
    pub fn await_more(&mut self, now: Duration) {
        if self.in_flight.is_empty() {
            self.sent(self.next, 0, now);
        }
    }

    /// How long the oldest message has waited since anything was last acknowledged.
    pub fn stalled_for(&self, now: Duration) -> Duration {
        if self.in_flight.is_empty() { Duration::ZERO } else { now - self.progress_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_full_window_opens_only_when_a_whole_message_is_acknowledged() {
        let mut inflights = Inflights::new(Slot(0));
        inflights.sent(Slot(2), IN_FLIGHT_BYTES_MAX, SECOND);
        inflights.acknowledge(Slot(1), SECOND);
        assert!(!inflights.has_room());
        inflights.acknowledge(Slot(2), SECOND);
        assert!(inflights.has_room());
    }

    #[test]
    fn a_backlog_leaves_in_messages_that_a_slow_link_carries_in_time() {
        let [half, large] = [PARCEL_BYTES / 2, PARCEL_BYTES * 2];
        let parcels = Inflights::parcels(vec![half, half, large, half], |&bytes| bytes);
        assert_eq!(parcels, [vec![half, half], vec![large], vec![half]]);
    }

    #[test]
    fn empty_messages_fill_the_window_too() {
        let mut inflights = Inflights::new(Slot(0));
        (0..IN_FLIGHT_BYTES_MAX / MESSAGE_BYTES).for_each(|_| inflights.sent(Slot(0), 0, SECOND));
        assert!(!inflights.has_room());
    }

    #[test]
    fn it_skips_what_the_peer_has_and_never_goes_back() {
        let mut inflights = Inflights::new(Slot(3));
        inflights.acknowledge(Slot(5), SECOND);
        inflights.acknowledge(Slot(4), SECOND);
        assert_eq!(inflights.next(), Slot(5));
    }

    #[test]
    fn a_stall_counts_from_the_last_progress_and_not_while_idle() {
        let mut inflights = Inflights::new(Slot(0));
        assert_eq!(inflights.stalled_for(SECOND * 10), Duration::ZERO);
        inflights.sent(Slot(1), 1, SECOND * 10);
        inflights.sent(Slot(2), 1, SECOND * 12);
        assert_eq!(inflights.stalled_for(SECOND * 13), SECOND * 3);
        inflights.acknowledge(Slot(1), SECOND * 13);
        inflights.acknowledge(Slot(1), SECOND * 14);
        assert_eq!(inflights.stalled_for(SECOND * 15), SECOND * 2);
    }
}
