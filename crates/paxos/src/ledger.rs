//! A [`Ledger`] is everything an acceptor remembers apart from the shares themselves.

use serde::{Deserialize, Serialize};

use crate::runs::Runs;
use crate::{Ballot, Chain, Roster, Slot, Tag};

/// Small, because it holds runs, and rarely written: a share that only lengthens the last run
/// is its own record on disk (see [`Ledger::fit_to_log`]).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) promised: Ballot,
    chain: Chain,
    /// The ballot at which each slot of the chain was last accepted.
    accepted: Runs<Ballot>,
    pub(crate) veterans: Roster,
}

impl wire::Message for Ledger {}

impl Ledger {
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
    pub fn veterans(&self) -> Roster {
        self.veterans
    }

    /// Reconciles a ledger read from disk with the last share found there, if any. The caller
    /// must then cut its log of shares to the span of [`Ledger::chain`].
    pub fn fit_to_log(&mut self, last: Option<&Tag>) {
        let end = last.map_or(self.chain.start(), |tag| tag.slot + 1);
        let last_dealing = self.chain.previous(self.chain.end());
        match self.accepted.last() {
            _ if end <= self.chain.end() => self.truncate(end),
            Some(ballot) if last.map(|tag| tag.dealing) == last_dealing => {
                self.chain.stretch(end);
                self.accepted.extend(end, ballot);
            }
            // Shares that the ledger knows nothing about have no ballot, so they are no votes.
            _ => {}
        }
    }

    /// False only for a ledger that was decoded from bad bytes.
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

    fn ledger(text: &str) -> Ledger {
        let mut ledger = Ledger { promised: Ballot { number: 1, nonce: 1 }, ..Ledger::default() };
        for tag in tags(text) {
            ledger.push(&tag);
        }
        ledger
    }

    fn fitted(mut ledger: Ledger, log: &str) -> Ledger {
        ledger.fit_to_log(tags(log).last());
        ledger
    }

    #[test]
    fn shares_that_lengthen_the_last_run_are_votes() {
        assert_eq!(fitted(ledger("ab"), "abbb"), ledger("abbb"));
    }

    #[test]
    fn they_take_that_runs_ballot_and_not_a_later_promise() {
        let promised = Ballot { number: 2, nonce: 2 };
        assert_eq!(
            fitted(Ledger { promised, ..ledger("a") }, "aaa"),
            Ledger { promised, ..ledger("aaa") }
        );
    }

    #[test]
    fn slots_whose_shares_never_landed_are_no_votes() {
        assert_eq!(fitted(ledger("aabb"), "aa"), ledger("aa"));
        assert_eq!(fitted(ledger("aabb"), ""), ledger(""));
    }

    #[test]
    fn shares_of_an_unknown_run_are_no_votes() {
        assert_eq!(fitted(ledger("aa"), "aab"), ledger("aa"));
        assert_eq!(fitted(ledger(""), "aa"), ledger(""));
    }

    #[test]
    fn the_trim_point_outlives_the_shares() {
        let mut trimmed = ledger("aaaa");
        trimmed.trim(Slot(3));
        let chain = fitted(trimmed, "").chain;
        assert_eq!((chain.start(), chain.end()), (Slot(3), Slot(3)));
    }

    /// Otherwise `fit_to_log` would give the share the wrong dealing or ballot, or none.
    #[test]
    fn a_new_dealing_or_ballot_must_be_written_down() {
        assert!(ledger("").push(&tags("a")[0]));
        assert!(!ledger("a").push(&tags("aa")[1]));
        assert!(ledger("a").push(&tags("ab")[1]));
        let promised = Ballot { number: 2, nonce: 2 };
        assert!(Ledger { promised, ..ledger("a") }.push(&tags("aa")[1]));
    }
}
