//! A [`Chain`] is a log without its bytes: the dealing in each slot.
//!
//! A dealing names its predecessor, so two chains that agree on a slot agree on all before it.

use serde::{Deserialize, Serialize};

use crate::runs::Runs;
use crate::{DealingId, Slot, Tag};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    dealings: Runs<DealingId>,
    /// What the first slot names as its predecessor. Meaningless while the chain is empty.
    before_start: DealingId,
}

impl Chain {
    pub fn empty_at(start: Slot) -> Self {
        Self { dealings: Runs::empty_at(start), before_start: DealingId::default() }
    }

    /// The trim point: every slot below it was committed, and is needed no more.
    pub fn start(&self) -> Slot {
        self.dealings.start()
    }

    pub fn end(&self) -> Slot {
        self.dealings.end()
    }

    pub fn dealing(&self, slot: Slot) -> Option<DealingId> {
        self.dealings.get(slot)
    }

    /// The dealing that `slot` follows, if the chain knows it. `slot` may be the end.
    pub fn previous(&self, slot: Slot) -> Option<DealingId> {
        if slot > self.start() {
            self.dealing(Slot(slot.0 - 1))
        } else {
            self.dealing(slot).map(|_| self.before_start)
        }
    }

    /// How many terms dealt `slot` and the slots after it.
    pub fn terms_from(&self, slot: Slot) -> usize {
        self.dealings.count_from(slot)
    }

    /// Whether `tag` belongs in the next slot.
    pub fn is_continued_by(&self, tag: &Tag) -> bool {
        tag.slot == self.end() && self.dealings.last().is_none_or(|last| last == tag.previous)
    }

    pub fn push(&mut self, tag: &Tag) {
        assert!(self.is_continued_by(tag), "slot {} does not continue the chain", tag.slot);
        if self.start() == self.end() {
            self.before_start = tag.previous;
        }
        self.dealings.extend(tag.slot + 1, tag.dealing);
    }

    /// Drops the slots below `to`, which may lie past the end.
    pub fn trim(&mut self, to: Slot) {
        if to > self.start() {
            self.before_start = self.previous(to).unwrap_or_default();
            self.dealings.trim(to);
        }
    }

    /// Drops `from` and all slots after it.
    pub fn truncate(&mut self, from: Slot) {
        self.dealings.truncate(from);
    }

    /// The first slot, at or above both trim points, that the two chains do not share.
    pub fn parts_from(&self, other: &Chain) -> Slot {
        let floor = self.start().max(other.start());
        let shared = self.dealings.ends().find_map(|(end, dealing)| {
            let (other_end, _) = other.dealings.ends().find(|&(_, other)| other == dealing)?;
            Some(end.min(other_end))
        });
        shared.map_or(floor, |end| end.max(floor))
    }

    /// False only for a chain that was decoded from bad bytes.
    pub fn is_well_formed(&self) -> bool {
        self.dealings.is_well_formed()
    }

    /// Puts `dealing` in every slot from the present end up to `end`.
    pub(crate) fn extend(&mut self, end: Slot, dealing: DealingId) {
        self.dealings.extend(end, dealing);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The tags of a log that is written one letter a slot.
    pub fn tags(text: &str) -> Vec<Tag> {
        let dealings = text.bytes().map(|letter| DealingId(letter.into()));
        let previous = [DealingId::default()].into_iter().chain(dealings.clone());
        let tag = |(slot, (dealing, previous))| Tag { slot, dealing, previous, ..Tag::default() };
        (0..).map(Slot).zip(dealings.zip(previous)).map(tag).collect()
    }

    pub fn chain(text: &str, trim: u64) -> Chain {
        let mut chain = Chain::default();
        tags(text).iter().for_each(|tag| chain.push(tag));
        chain.trim(Slot(trim));
        chain
    }

    #[test]
    fn only_the_next_slot_with_the_right_predecessor_continues_it() {
        let chain = chain("aa", 0);
        assert!(chain.is_continued_by(&tags("aab")[2]));
        assert!(!chain.is_continued_by(&tags("abb")[2]));
        assert!(!chain.is_continued_by(&tags("aaaa")[3]));
    }

    #[test]
    fn the_first_slot_remembers_its_trimmed_predecessor() {
        let chain = chain("aabb", 2);
        assert_eq!(chain.dealing(Slot(1)), None);
        assert_eq!(chain.previous(Slot(1)), None);
        assert_eq!(chain.previous(Slot(2)), Some(tags("a")[0].dealing));
        assert_eq!(chain.previous(Slot(4)), Some(tags("b")[0].dealing));
        assert_eq!(chain.previous(Slot(5)), None);
    }

    #[test]
    fn two_chains_part_after_their_last_common_slot() {
        for (one, other, parting) in [
            (chain("aabb", 0), chain("aabb", 0), 4),
            (chain("aabb", 0), chain("aab", 0), 3),
            (chain("aabb", 0), chain("aaac", 0), 2),
            (chain("aabb", 0), chain("cc", 0), 0),
            (chain("aabb", 0), chain("", 0), 0),
            (chain("aabb", 1), chain("aabc", 2), 3),
            (chain("aabb", 3), chain("aaaaa", 0), 3),
            (chain("aaaa", 3), chain("a", 0), 3),
        ] {
            assert_eq!(one.parts_from(&other), Slot(parting), "{one:?} and {other:?}");
            assert_eq!(other.parts_from(&one), Slot(parting), "{other:?} and {one:?}");
        }
    }
}
