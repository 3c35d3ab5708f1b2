//! Reads that keepers confirm among themselves, without a round to the acceptors.
//!
//! Only keepers can lead, so they can tell each other that no later leader exists:
//!
//! 1. An opening names [`Witnesses`]: one incarnation of every keeper, or none. Its leader uses them
//!    only while that opening is established, and is the last that it has signed.
//! 2. A read is confirmed once every [`Witness`] has vouched for the ballot, after the read arrived.
//!    [`Vouchers`] counts that.
//! 3. A candidate fences two witnesses of the latest opening before it signs its own, and a fenced
//!    witness vouches for no earlier ballot. See [`Fencing`].
//! 4. A candidate that cannot fence two waits [`FENCE_WAIT`]. Each witness vouches only under a
//!    [`LEASE`], which has run out by then.
//!
//! A candidate is either a witness, and has fenced itself, or it has restarted, and so one witness is
//! gone for good. Clocks therefore matter only if a keeper runs beside its predecessor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{Ballot, Incarnation};

/// It spans a heartbeat, the wait for the leader's next round, and that round. No setting changes it,
/// because all keepers must agree on it.
pub const LEASE: Duration = Duration::from_millis(200);

/// A lease has run out by then, unless its holder's clock runs at under half the candidate's speed.
pub const FENCE_WAIT: Duration = LEASE.saturating_mul(2);

/// One would do, but for a standby that was cloned with its memory, and so with its incarnation.
const FENCES: usize = 2;

/// With fewer, the loss of the leader alone would make its successor wait.
pub const WITNESSES_MIN: usize = FENCES + 1;

/// One for each [`KeeperId`](crate::KeeperId).
const WITNESSES_MAX: usize = 256;

/// A term's first opening names none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witnesses {
    /// How often they have changed in this term.
    pub changes: u64,
    #[serde(deserialize_with = "wire::at_most::<WITNESSES_MAX, _, _>")]
    pub keepers: Vec<Incarnation>,
}

/// One keeper's part. It is never stored: a restored disk would bring back an old fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Witness {
    id: Incarnation,
    fence: Ballot,
    /// The ballot, and a time at which no later leader existed.
    lease: Option<(Ballot, Duration)>,
}

/// The highest ask that each witness has answered, for the latest ballot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vouchers {
    ballot: Ballot,
    answered: BTreeMap<Incarnation, u64>,
}

/// A candidate's part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fencing {
    fenced: BTreeSet<Incarnation>,
    /// From then on no earlier leader could grant a lease.
    elected_at: Option<Duration>,
}

impl Witness {
    /// `id` must be drawn at random.
    pub fn new(id: Incarnation) -> Self {
        Self { id, fence: Ballot::default(), lease: None }
    }

    pub fn id(&self) -> Incarnation {
        self.id
    }

    pub fn fence(&mut self, ballot: Ballot) {
        self.fence = self.fence.max(ballot);
    }

    /// A quorum has confirmed `ballot`, in a round that began after this keeper's clock showed `asked_at`.
    pub fn renew(&mut self, ballot: Ballot, asked_at: Duration) {
        self.lease = self.lease.max(Some((ballot, asked_at)));
    }

    /// `now` must be read after the question arrived.
    pub fn vouches_for(&self, ballot: Ballot, now: Duration) -> bool {
        let is_leased = |(leased, since)| leased == ballot && now < since + LEASE;
        self.fence <= ballot && self.lease.is_some_and(is_leased)
    }
}

impl Vouchers {
    /// Asks are numbered in the order in which they were made.
    pub fn add(&mut self, witness: Incarnation, ballot: Ballot, ask: u64) {
        if ballot > self.ballot {
            *self = Self { ballot, answered: BTreeMap::new() };
        }
        if ballot == self.ballot {
            let highest = self.answered.entry(witness).or_default();
            *highest = ask.max(*highest);
        }
    }

    /// Reads that arrived before this ask are confirmed. The leader of `ballot` named `witnesses` in
    /// its answer to `ask`.
    pub fn confirmed(&self, ballot: Ballot, witnesses: &[Incarnation], ask: u64) -> Option<u64> {
        let answers = witnesses.iter().map(|it| self.answered.get(it).copied());
        let slowest = answers.min()?.filter(|_| ballot == self.ballot)?;
        Some(slowest.min(ask))
    }
}

impl Fencing {
    pub fn add(&mut self, fenced: Incarnation) {
        self.fenced.insert(fenced);
    }

    /// Call once the promises of a quorum are known to have been in force together.
    pub fn elect(&mut self, now: Duration) {
        self.elected_at.get_or_insert(now);
    }

    /// `latest` are those of the latest opening that the candidate has found.
    pub fn may_open(&self, latest: &Witnesses, now: Duration) -> bool {
        let fenced = self.fenced.iter().filter(|it| latest.keepers.contains(it));
        latest.keepers.is_empty()
            || fenced.count() >= FENCES
            || self.elected_at.is_some_and(|at| now >= at + FENCE_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [Incarnation; 3] = [Incarnation(7), Incarnation(8), Incarnation(9)];

    fn ballot(number: u64) -> Ballot {
        Ballot { number, nonce: 0 }
    }

    #[test]
    fn an_ask_is_confirmed_once_the_leader_and_every_witness_have_answered_it_or_a_later_one() {
        let mut vouchers = Vouchers::default();
        for (witness, ask, confirmed) in
            [(0, 5, None), (1, 9, None), (2, 3, Some(3)), (2, 6, Some(5))]
        {
            vouchers.add(ALL[witness], ballot(1), ask);
            assert_eq!(vouchers.confirmed(ballot(1), &ALL, 9), confirmed);
        }
        assert_eq!(vouchers.confirmed(ballot(1), &ALL, 4), Some(4));
        assert_eq!(vouchers.confirmed(ballot(1), &[], 4), None);
    }

    #[test]
    fn vouchers_for_one_ballot_count_for_no_other() {
        let mut vouchers = Vouchers::default();
        ALL.iter().for_each(|&it| vouchers.add(it, ballot(2), 1));
        ALL.iter().for_each(|&it| vouchers.add(it, ballot(1), 2));
        let confirmed = [1, 2, 3].map(|it| vouchers.confirmed(ballot(it), &ALL, 2));
        assert_eq!(confirmed, [None, Some(1), None]);
    }
}
