//! The [`PassLimit`] keeps a pass from trimming what a standby is about to be sent.
//!
//! A pass takes the trim point right up to the head, and in a small log at once. A standby that was
//! only a moment late would have to start over, and its watches would lose their place.

use std::time::Duration;

use paxos::Slot;

#[derive(Default)]
pub(super) struct PassLimit {
    /// The commit point at `noted_at`, and the one that was noted before it.
    newer: Slot,
    older: Slot,
    noted_at: Duration,
}

impl PassLimit {
    /// The first slot that a pass should leave for now. `slowest` is the least commit point of the
    /// standbys. No slot waits for them longer than twice `patience`.
    pub fn end(
        &mut self,
        committed: Slot,
        slowest: Slot,
        patience: Duration,
        now: Duration,
    ) -> Slot {
        if now - self.noted_at >= patience {
            *self = Self { newer: committed, older: self.newer, noted_at: now };
        }
        slowest.max(self.older)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_waits_for_a_standby_but_not_for_long() {
        let (mut limit, patience) = (PassLimit::default(), Duration::from_secs(2));
        let ends = [10, 11, 12, 13, 14].map(|second| {
            limit.end(Slot(second * 10), Slot(50), patience, Duration::from_secs(second)).0
        });
        assert_eq!(ends, [50, 50, 100, 100, 120]);
    }
}
