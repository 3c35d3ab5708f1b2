//! A [`HardState`] is everything an acceptor remembers apart from the shares themselves.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::ids::{Ballot, DealingId, Slot};
use crate::share::Tag;
use crate::signed::Signed;
use crate::statements::{Opening, Watermarks};

/// Written only for a new ballot, opening, trim point, veteran, gap or release, and for the word that
/// a slot is secured if that comes with no share. A share needs no more than its own record on disk
/// (see [`HardState::fit_to_log`]).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    pub promised: Signed<Ballot>,
    /// The latest that the acceptor has taken. Its shares are always a prefix of that term's log.
    pub opening: Signed<Opening>,
    /// As of the last write. Later ones are stored beside the shares. They are part of a vote, so
    /// each write takes the latest: a share that is truncated or damaged must not take them along.
    pub watermarks: Signed<Watermarks>,
    /// The end of that prefix.
    pub end: Slot,
    /// Slots that were trimmed before the acceptor had them, and whose live values it still lacks.
    pub gap: Range<Slot>,
    pub displaced: Option<Displaced>,
    /// The disk was found wiped, and may have had a vote for any slot below this. Its first share
    /// would otherwise erase the proof of that. See [`HardState::unfinished_refill`].
    pub refill_end: Slot,
}

/// Shares from the end of the opening's recovered log on, which its term has dropped. They are no
/// votes. Until that term is established, a later one may not hear of it, and recover them all the
/// same. So they stay until the term is seen to have dealt, which a keeper does only after that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Displaced {
    /// There is only one: all that came before a term's own dealing is committed.
    pub dealing: DealingId,
    pub end: Slot,
}

impl wire::Message for HardState {}

impl HardState {
    pub fn promised(&self) -> Ballot {
        *self.promised.unverified()
    }

    /// The slots that the acceptor votes for.
    pub fn span(&self) -> Range<Slot> {
        self.opening.unverified().recovered.start().max(self.watermarks.unverified().trim)..self.end
    }

    /// The dealings in those slots.
    pub fn chain(&self) -> Chain {
        self.opening.unverified().log(self.span())
    }

    /// The slots whose shares are on disk: its votes, and then any that are displaced.
    pub fn stored_span(&self) -> Range<Slot> {
        self.span().start..self.displaced.map_or(self.end, |it| it.end)
    }

    /// The dealings in those slots.
    pub fn stored_chain(&self) -> Chain {
        let mut chain = self.chain();
        self.displaced.inspect(|it| chain.extend(it.end, it.dealing));
        chain
    }

    /// Where its refill ends, or slot 0 if it has come that far.
    pub fn unfinished_refill(&self) -> Slot {
        if self.end < self.refill_end { self.refill_end } else { Slot(0) }
    }

    /// Whether `tag` names the dealing that the opening has in its slot.
    pub fn expects(&self, tag: &Tag) -> bool {
        self.opening.unverified().dealing(tag.slot) == Some(tag.dealing)
    }

    /// Reconciles a hard state read from disk with the last share found there, if any. The caller
    /// must then cut its log of shares to [`HardState::stored_span`].
    pub fn fit_to_log(&mut self, last: Option<&Tag>) {
        let displaced = self.displaced.take();
        match last {
            // A share of another term's log is no vote.
            Some(tag) if tag.slot >= self.end && !self.expects(tag) => {
                let found = displaced.filter(|it| it.dealing == tag.dealing);
                self.displaced = found.map(|it| Displaced { end: it.end.min(tag.slot + 1), ..it });
            }
            _ => self.set_end(last.map_or(Slot(0), |tag| tag.slot + 1)),
        }
    }

    /// Whether its gap reaches outside an `earlier` one, so that it has skipped ahead since.
    pub fn gap_exceeds(&self, earlier: &Range<Slot>) -> bool {
        !self.gap.is_empty() && (self.gap.start < earlier.start || self.gap.end > earlier.end)
    }

    /// False only for a hard state that was decoded from bad bytes.
    pub fn is_well_formed(&self) -> bool {
        self.opening.unverified().recovered.is_well_formed()
            && self.span().start <= self.end
            && self.end < Slot::LIMIT
            && self.chain().end() == self.end
            && self.displaced.is_none_or(|it| self.end < it.end && it.end < Slot::LIMIT)
    }

    /// Takes `watermarks` if they are later. Their commit point must hold for its slots.
    pub fn take(&mut self, watermarks: Signed<Watermarks>) {
        let new = watermarks.unverified();
        if new.cover(self.watermarks.unverified()) && new.trim < Slot::LIMIT {
            self.watermarks = watermarks;
            self.skip_to_start(self.end);
        }
    }

    /// Takes a later opening, whose log parts from the stored one at `parting`.
    pub(crate) fn open(&mut self, opening: Signed<Opening>, parting: Slot) {
        // What that term has dropped was never committed.
        self.refill_end = self.unfinished_refill().min(opening.unverified().recovered.end());
        let stored = self.stored_chain();
        let may_return =
            parting == opening.unverified().recovered.end() && stored.terms_from(parting) == 1;
        let dealing = stored.dealing(parting).filter(|_| may_return);
        self.displaced = dealing.map(|dealing| Displaced { dealing, end: stored.end() });
        (self.opening, self.end) = (opening, parting);
    }

    /// Moves on to the trim point, if the log is not known to be the leader's up to there. That is
    /// known only below `known_end`.
    pub(crate) fn skip_to_start(&mut self, known_end: Slot) {
        let start = self.span().start;
        if known_end < start {
            let first = if self.gap.is_empty() { known_end } else { self.gap.start.min(known_end) };
            self.gap = first..start;
        }
        // No release or backfill may meet the fragments of a dealing that lost.
        if known_end < start || self.watermarks.unverified().committed > self.end {
            self.displaced = None;
        }
        self.set_end(self.end);
    }

    /// Goes no lower than the trim point.
    pub(crate) fn set_end(&mut self, end: Slot) {
        self.end = end.max(self.span().start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::tests::{chain, tags};
    use crate::ids::ShardId;
    use crate::signed::TestKey;
    use crate::statements::tests::opening;

    /// What an acceptor holds after a restart, if it had saved `end` under a term `c` that
    /// recovered `aab` and trimmed to `trim`, and finds the shares of `log`.
    fn fitted(trim: u64, end: u64, log: &str) -> Chain {
        let signer = TestKey(1).signer(ShardId(0));
        let mut hard_state = HardState {
            opening: signer.sign(opening("aab", b'c')),
            watermarks: signer.sign(Watermarks { trim: Slot(trim), ..Watermarks::default() }),
            end: Slot(end),
            ..HardState::default()
        };
        hard_state.fit_to_log(tags(log).last());
        assert!(hard_state.is_well_formed());
        hard_state.chain()
    }

    #[test]
    fn shares_that_the_opening_expects_are_votes() {
        assert_eq!(fitted(0, 1, "aabcc"), chain("aabcc", 0));
    }

    #[test]
    fn slots_whose_shares_never_landed_are_no_votes() {
        assert_eq!(fitted(0, 4, "aa"), chain("aa", 0));
        assert_eq!(fitted(0, 4, ""), chain("", 0));
    }

    #[test]
    fn shares_of_another_term_are_no_votes() {
        assert_eq!(fitted(0, 2, "aabd"), chain("aa", 0));
        let mut empty = HardState::default();
        empty.fit_to_log(tags("aa").last());
        assert_eq!(empty, HardState::default());
    }

    #[test]
    fn a_refill_ends_for_good_and_no_later_than_the_latest_opening() {
        let signer = TestKey(1).signer(ShardId(0));
        let reopened = |end, parting, recovered| {
            let first = signer.sign(opening("aaaa", b'b'));
            let mut it =
                HardState { opening: first, end, refill_end: Slot(4), ..HardState::default() };
            it.open(signer.sign(opening(recovered, b'd')), parting);
            it.unfinished_refill()
        };
        assert_eq!(reopened(Slot(1), Slot(1), "aaaabb"), Slot(4));
        assert_eq!(reopened(Slot(1), Slot(1), "aa"), Slot(2));
        assert_eq!(reopened(Slot(4), Slot(2), "aacc"), Slot(0));
    }

    #[test]
    fn the_trim_point_outlives_the_shares() {
        let chain = fitted(3, 4, "");
        assert_eq!((chain.start(), chain.end()), (Slot(3), Slot(3)));
    }
}
