//! The arithmetic that everything else rests on.

use crate::ids::AcceptorId;

/// Sizes that are known to be safe together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Quorums {
    acceptors: usize,
    threshold: usize,
    prepare: usize,
    accept: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("a threshold of {0} lets a single acceptor read records; it must be at least 2")]
    ThresholdTooLow(usize),
    #[error("{0} acceptors are too many; share numbers end at 254")]
    TooManyAcceptors(usize),
    #[error("a quorum of {quorum} can never be met by {acceptors} acceptors")]
    QuorumTooLarge { quorum: usize, acceptors: usize },
    #[error(
        "quorums of {prepare} and {accept} among {acceptors} acceptors may overlap in fewer than \
         the {threshold} shares that rebuild a record, so a new leader could lose an acknowledged \
         write; their sum must be at least acceptors + threshold"
    )]
    OverlapTooSmall { acceptors: usize, threshold: usize, prepare: usize, accept: usize },
}

impl Quorums {
    /// The paper's n, t, q1 and q2.
    pub fn new(
        acceptors: usize,
        threshold: usize,
        prepare: usize,
        accept: usize,
    ) -> Result<Self, QuorumError> {
        let quorum = prepare.max(accept);
        if threshold < 2 {
            Err(QuorumError::ThresholdTooLow(threshold))
        } else if acceptors >= usize::from(u8::MAX) {
            Err(QuorumError::TooManyAcceptors(acceptors))
        } else if quorum > acceptors {
            Err(QuorumError::QuorumTooLarge { quorum, acceptors })
        } else if (prepare + accept).saturating_sub(acceptors) < threshold {
            Err(QuorumError::OverlapTooSmall { acceptors, threshold, prepare, accept })
        } else {
            Ok(Self { acceptors, threshold, prepare, accept })
        }
    }

    pub fn acceptors(&self) -> usize {
        self.acceptors
    }

    pub fn acceptor_ids(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        (0..self.acceptors).map(AcceptorId::from_index)
    }

    /// Those, and the position of an acceptor that is joining, whether there is one or not.
    pub fn positions(&self) -> impl Iterator<Item = AcceptorId> + use<> {
        (0..=self.acceptors).map(AcceptorId::from_index)
    }

    /// Shares that rebuild a slot.
    pub fn threshold(&self) -> usize {
        self.threshold
    }

    /// Promises that make a leader.
    pub fn prepare(&self) -> usize {
        self.prepare
    }

    /// Votes that commit a slot.
    pub fn accept(&self) -> usize {
        self.accept
    }

    /// Votes that commit a slot which is only [locally secured](crate::Secured). With one acceptor
    /// down, recovery can then always rebuild it or rule it out. There may not be so many acceptors.
    pub fn accept_locally_secured(&self) -> usize {
        self.accept + 1
    }

    /// Acceptors enough to include one from every prepare quorum.
    pub fn blocking(&self) -> usize {
        self.acceptors - self.prepare + 1
    }

    /// Acceptors enough to vouch that no later leader exists, even if some of them lie. The paper
    /// needs only [`Quorums::blocking`].
    pub fn confirm(&self) -> usize {
        self.blocking() + self.losses_tolerated()
    }

    /// Acceptors that may be down while the log keeps running and can still change leader.
    pub fn crashes_tolerated(&self) -> usize {
        self.acceptors - self.prepare.max(self.accept)
    }

    /// The budget: acceptors that may lie, or have lost what they voted for. A committed slot must
    /// keep a threshold of shares, and every prepare quorum one voter that tells of it.
    pub fn losses_tolerated(&self) -> usize {
        (self.accept - self.threshold).min(self.prepare + self.accept - self.acceptors - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_layout_tolerates_two_of_each() {
        let quorums = Quorums::new(7, 3, 5, 5).unwrap();
        assert_eq!(quorums.confirm(), 5);
        assert_eq!((quorums.crashes_tolerated(), quorums.losses_tolerated()), (2, 2));
    }

    #[test]
    fn unsafe_sizes_are_refused() {
        assert_eq!(Quorums::new(3, 1, 2, 2), Err(QuorumError::ThresholdTooLow(1)));
        assert_eq!(Quorums::new(256, 2, 200, 200), Err(QuorumError::TooManyAcceptors(256)));
        assert!(matches!(Quorums::new(7, 3, 8, 5), Err(QuorumError::QuorumTooLarge { .. })));
        assert!(matches!(Quorums::new(7, 3, 5, 4), Err(QuorumError::OverlapTooSmall { .. })));
        assert!(matches!(Quorums::new(7, 3, 0, 0), Err(QuorumError::OverlapTooSmall { .. })));
    }

    #[test]
    fn every_accepted_size_survives_its_budget() {
        for (n, t, q1, q2) in itertools::iproduct!(1..10, 1..10, 1..10, 1..10) {
            let Ok(quorums) = Quorums::new(n, t, q1, q2) else { continue };
            let (lost, down) = (quorums.losses_tolerated(), quorums.crashes_tolerated());
            assert!(q2 - lost >= t, "a committed slot can be rebuilt: {quorums:?}");
            assert!(q1 + q2 - lost > n, "a prepare quorum remembers it: {quorums:?}");
            assert!(t - 1 + lost.max(down) < q2, "fewer than t shares are free: {quorums:?}");
            let local = quorums.accept_locally_secured();
            assert!(t - 1 + 1 + lost < local, "and with one silent, if local: {quorums:?}");
            assert!(down + lost < q2, "a slot that nobody holds is free: {quorums:?}");
            assert!(quorums.confirm() <= q2, "reads need no more than writes: {quorums:?}");
        }
    }
}
