//! What keepers sign: a [`Ballot`] when they campaign, an [`Opening`] when recovery ends or
//! the membership or the witnesses change, and [`Watermarks`] as the term goes on.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::acceptor_set::AcceptorSet;
use crate::chain::Chain;
use crate::ids::{Ballot, DealingId, Life, Slot};
use crate::membership::Membership;
use crate::secured::Secured;
use crate::signed::Statement;
use crate::witness::Witnesses;

/// Everything that one term will ever propose, by tag: the recovered chain, and after it the
/// ballot's own dealing in every slot. It plays the part of PBFT's new-view message.
///
/// The paper's acceptors keep an accepted ballot for each slot. Ours keep the latest opening and a
/// prefix of its log, and so vote for that prefix at its ballot. One signature covers the term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Opening {
    pub ballot: Ballot,
    /// The one that the term found, or else a new one.
    pub life: Life,
    /// Whose votes count. To change that, the leader signs another opening for the same log.
    pub membership: Membership,
    /// The term's log as far as it went when this was signed.
    pub recovered: Chain,
    /// The keepers that confirm reads. To change them, too, the leader signs another opening.
    pub witnesses: Witnesses,
}

/// Orders openings: by ballot, and then by the changes of membership and of witnesses.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rank(pub Ballot, pub u64);

/// How far the log had come under `ballot`. These only rise, so old ones are still true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedWatermarks", try_from = "EncodedWatermarks")]
pub struct Watermarks {
    pub ballot: Ballot,
    /// Its opening's. They say nothing about another.
    pub life: Life,
    pub committed: Slot,
    /// The slots below this are needed no more, and the batch that says so is committed.
    pub trim: Slot,
    /// The acceptors known to have held a committed slot. A wiped disk cannot tell that it was
    /// ever anything else, so the others remember for it. Its votes count only once they do.
    pub veterans: AcceptorSet,
    /// A slot commits only once its voters have stored that it is secured, so recovery may drop the rest.
    pub secured: Secured,
    /// `secured` counts the receiver as a holder, so it may take these only if it has those shares.
    /// See `leader/fifth_holder.rs`.
    pub counts_receiver: bool,
}

/// `counts_receiver` is the top bit of `secured`, which no slot reaches. Without it, these are the
/// bytes that earlier releases signed and stored.
#[derive(Serialize, Deserialize)]
struct EncodedWatermarks(Ballot, Life, Slot, Slot, AcceptorSet, u128);

const COUNTS_RECEIVER: u128 = 1 << 127;

impl Opening {
    pub fn rank(&self) -> Rank {
        Rank(self.ballot, self.membership.version.saturating_add(self.witnesses.changes))
    }

    /// None before the first term.
    pub fn life(&self) -> Option<Life> {
        (self.ballot != Ballot::default()).then_some(self.life)
    }

    /// None below the trim point, and before the first term.
    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        if slot < self.recovered.end() {
            self.recovered.dealing(slot)
        } else {
            (self.ballot != Ballot::default()).then(|| self.ballot.dealing())
        }
    }

    /// The dealing that `slot` follows, if the opening knows it.
    pub fn previous(&self, slot: Slot) -> Option<DealingId> {
        if slot <= self.recovered.end() {
            self.recovered.previous(slot)
        } else {
            self.dealing(Slot(slot.0 - 1))
        }
    }

    /// The part of this term's log that lies within `slots`.
    pub fn log(&self, slots: Range<Slot>) -> Chain {
        let mut log = self.recovered.clone();
        if let Some(own) = self.dealing(log.end()).filter(|_| slots.end > log.end()) {
            log.extend(slots.end, own);
        }
        log.truncate(slots.end);
        log.trim(slots.start);
        log
    }
}

impl Watermarks {
    /// Whether these say all that `other` does.
    pub fn cover(&self, other: &Self) -> bool {
        self.committed >= other.committed
            && self.trim >= other.trim
            && self.veterans.includes(other.veterans)
            && self.secured_under() >= other.secured_under()
    }

    /// `secured` may fall from one term to the next, so it is ordered by its ballot first.
    pub fn secured_under(&self) -> (Ballot, Secured) {
        (self.ballot, self.secured)
    }
}

impl From<Watermarks> for EncodedWatermarks {
    fn from(it: Watermarks) -> Self {
        let secured = u128::from(it.secured) | (COUNTS_RECEIVER * u128::from(it.counts_receiver));
        Self(it.ballot, it.life, it.committed, it.trim, it.veterans, secured)
    }
}

impl TryFrom<EncodedWatermarks> for Watermarks {
    type Error = &'static str;

    fn try_from(encoded: EncodedWatermarks) -> Result<Self, Self::Error> {
        let EncodedWatermarks(ballot, life, committed, trim, veterans, bits) = encoded;
        let (secured, counts_receiver) =
            ((bits & !COUNTS_RECEIVER).try_into()?, bits & COUNTS_RECEIVER != 0);
        Ok(Self { ballot, life, committed, trim, veterans, secured, counts_receiver })
    }
}

impl Statement for Ballot {
    const LABEL: &'static str = "blindlog ballot";
}

impl Statement for Opening {
    const LABEL: &'static str = "blindlog opening";
}

impl Statement for Watermarks {
    const LABEL: &'static str = "blindlog watermarks";
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::chain::tests::chain;

    /// The term named `letter`, which recovered `text`.
    pub fn opening(text: &str, letter: u8) -> Opening {
        let ballot = Ballot { number: letter.into(), nonce: letter.into() };
        Opening { ballot, recovered: chain(text, 0), ..Opening::default() }
    }

    #[test]
    fn a_terms_log_is_what_it_recovered_and_then_its_own_dealing() {
        let opening = opening("aab", b'c');
        for (slots, text) in [(0..2, "aa"), (0..3, "aab"), (0..5, "aabcc"), (4..6, "aabccc")] {
            let log = opening.log(Slot(slots.start)..Slot(slots.end));
            assert_eq!(log, chain(text, slots.start));
            for slot in slots.map(Slot) {
                assert_eq!(log.dealing(slot), opening.dealing(slot));
                assert!(slot == Slot(0) || log.previous(slot) == opening.previous(slot));
            }
        }
    }

    #[test]
    fn watermarks_that_count_their_receiver_survive_encoding() {
        for counts_receiver in [false, true] {
            let secured = Secured { end: Slot::LIMIT, firm_end: Slot(0) };
            let watermarks = Watermarks { secured, counts_receiver, ..Watermarks::default() };
            let bytes = postcard::to_stdvec(&watermarks).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok(watermarks));
        }
    }

    #[test]
    fn before_the_first_term_the_log_is_empty() {
        assert_eq!(Opening::default().log(Slot(0)..Slot(9)), Chain::default());
    }
}
