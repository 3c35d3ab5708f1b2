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

    /// Lengthens the last run.
    pub(crate) fn stretch(&mut self, end: Slot) {
        let last = self.dealings.last().expect("an empty chain has no last run");
        self.dealings.extend(end, last);
    }
}
