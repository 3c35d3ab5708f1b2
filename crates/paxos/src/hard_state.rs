//! A [`HardState`] is everything an acceptor remembers apart from the shares themselves.

use serde::{Deserialize, Serialize};

use crate::runs::Runs;
use crate::{AcceptorSet, Ballot, Chain, Slot, Tag};

/// Small, because it holds runs, and rarely written: a share that only lengthens the last run
/// is its own record on disk (see [`HardState::fit_to_log`]).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    pub(crate) promised: Ballot,
    chain: Chain,
    /// The ballot at which each slot of the chain was last accepted.
    accepted: Runs<Ballot>,
    pub(crate) veterans: AcceptorSet,
}

impl wire::Message for HardState {}

impl HardState {
    pub fn promised(&self) -> Ballot {
        self.promised
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn accepted(&self, slot: Slot) -> Option<Ballot> {
        self.accepted.get(slot)
    }

    /// The acceptors known to have held a committed slot. A wiped disk cannot tell that it was
    /// ever anything else, so the others remember for it.
    pub fn veterans(&self) -> AcceptorSet {
        self.veterans
    }

    /// Reconciles a hard state read from disk with the last share found there, if any. The caller
    /// must then cut its log of shares to the span of [`HardState::chain`].
    pub fn fit_to_log(&mut self, last: Option<&Tag>) {
        let end = last.map_or(self.chain.start(), |tag| tag.slot + 1);
        let last_dealing = self.chain.previous(self.chain.end());
        match self.accepted.last() {
            _ if end <= self.chain.end() => self.truncate(end),
            Some(ballot) if last.map(|tag| tag.dealing) == last_dealing => {
                self.chain.stretch(end);
                self.accepted.extend(end, ballot);
            }
            // Shares that the hard state knows nothing about have no ballot, so they are no votes.
            _ => {}
        }
    }

    /// False only for a hard state that was decoded from bad bytes.
    pub fn is_well_formed(&self) -> bool {
        self.chain.is_well_formed()
            && self.accepted.is_well_formed()
            && self.accepted.start() == self.chain.start()
            && self.accepted.end() == self.chain.end()
    }

    /// Accepts the next slot at the promised ballot. Returns whether that began a run.
    pub(crate) fn push(&mut self, tag: &Tag) -> bool {
        let begins_run = self.accepted.last() != Some(self.promised) || tag.dealing != tag.previous;
        self.chain.push(tag);
        self.accepted.extend(tag.slot + 1, self.promised);
        begins_run
    }

    /// Accepts the slots below `end` again, at the promised ballot. Returns whether any changed.
    pub(crate) fn restamp_below(&mut self, end: Slot) -> bool {
        // Only prefixes are stamped, so ballots never rise along the log and one look is enough.
        let stale =
            end > self.chain.start() && self.accepted(Slot(end.0 - 1)) != Some(self.promised);
        if stale {
            self.accepted.overwrite_below(end, self.promised);
        }
        stale
    }

    pub(crate) fn truncate(&mut self, from: Slot) {
        self.chain.truncate(from);
        self.accepted.truncate(from);
    }

    pub(crate) fn trim(&mut self, to: Slot) {
        self.chain.trim(to);
        self.accepted.trim(to);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::tests::tags;

    fn hard_state(text: &str) -> HardState {
        let mut hard_state =
            HardState { promised: Ballot { number: 1, nonce: 1 }, ..HardState::default() };
        for tag in tags(text) {
            hard_state.push(&tag);
        }
        hard_state
    }

    fn fitted(mut hard_state: HardState, log: &str) -> HardState {
        hard_state.fit_to_log(tags(log).last());
        hard_state
    }

    #[test]
    fn shares_that_lengthen_the_last_run_are_votes() {
        assert_eq!(fitted(hard_state("ab"), "abbb"), hard_state("abbb"));
    }

    #[test]
    fn they_take_that_runs_ballot_and_not_a_later_promise() {
        let promised = Ballot { number: 2, nonce: 2 };
        assert_eq!(
            fitted(HardState { promised, ..hard_state("a") }, "aaa"),
            HardState { promised, ..hard_state("aaa") }
        );
    }

    #[test]
    fn slots_whose_shares_never_landed_are_no_votes() {
        assert_eq!(fitted(hard_state("aabb"), "aa"), hard_state("aa"));
        assert_eq!(fitted(hard_state("aabb"), ""), hard_state(""));
    }

    #[test]
    fn shares_of_an_unknown_run_are_no_votes() {
        assert_eq!(fitted(hard_state("aa"), "aab"), hard_state("aa"));
        assert_eq!(fitted(hard_state(""), "aa"), hard_state(""));
    }

    #[test]
    fn the_trim_point_outlives_the_shares() {
        let mut trimmed = hard_state("aaaa");
        trimmed.trim(Slot(3));
        let chain = fitted(trimmed, "").chain;
        assert_eq!((chain.start(), chain.end()), (Slot(3), Slot(3)));
    }

    /// Otherwise `fit_to_log` would give the share the wrong dealing or ballot, or none.
    #[test]
    fn a_new_dealing_or_ballot_must_be_written_down() {
        assert!(hard_state("").push(&tags("a")[0]));
        assert!(!hard_state("a").push(&tags("aa")[1]));
        assert!(hard_state("a").push(&tags("ab")[1]));
        let promised = Ballot { number: 2, nonce: 2 };
        assert!(HardState { promised, ..hard_state("a") }.push(&tags("aa")[1]));
    }
}
