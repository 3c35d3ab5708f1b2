//! A term's part in [reads that keepers confirm](crate::witness): it fences the witnesses of earlier
//! terms, and names its own.

use std::time::Duration;

use super::Leader;
use crate::{Ballot, Incarnation};

impl Leader {
    /// Whether to ask every keeper, this one too, to fence earlier ballots. Before a quorum has promised,
    /// a campaign that comes to nothing would take the witnesses from a leader that stays.
    pub fn wants_fences(&self) -> bool {
        !self.is_replicating()
            && self.lives.has_witnesses()
            && self.votes_of(self.links()) >= self.quorums.prepare()
    }

    pub fn handle_fenced(&mut self, ballot: Ballot, witness: Incarnation) {
        if ballot == self.ballot() {
            self.fencing.add(witness);
        }
    }

    /// Those that may confirm a read now.
    pub fn read_witnesses(&self) -> &[Incarnation] {
        if self.is_established() { &self.named.keepers } else { &[] }
    }

    /// Signs an opening that names one incarnation of every keeper, or none. The last must be
    /// [established](Leader::is_established).
    pub fn name_witnesses(&mut self, keepers: Vec<Incarnation>, now: Duration) {
        assert!(self.is_established());
        (self.named.keepers, self.named.changes) = (keepers, self.named.changes + 1);
        self.reopen(now);
    }
}
