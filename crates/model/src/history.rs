//! A [`History`] is all that keepers have signed and proposed. Liars may replay any of it, and
//! other keepers may have copies of its batches.

use std::sync::Arc;

use paxos::{Chain, DealingId, Opening, Signed, Slot, Tag};

/// One [`Record`] for each term that has opened, by ballot.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct History(pub Vec<Record>);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Record {
    pub opening: Arc<Signed<Opening>>,
    /// The end of what the term proposed.
    pub end: Slot,
    pub committed: Slot,
    pub trim: Slot,
    pub is_established: bool,
}

impl History {
    /// No slot from here on was ever proposed.
    pub fn end(&self) -> Slot {
        self.0.iter().map(|record| record.end).max().unwrap_or_default()
    }

    /// The batch that was dealt as `dealing` in `slot`, if one was.
    pub fn proposal(&self, slot: Slot, dealing: DealingId) -> Option<Tag> {
        self.0.iter().find_map(|record| record.tag(slot, dealing))
    }

    /// The same, if a keeper still has it and it continues `chain`. Once a term is established,
    /// keepers drop the batches that are not in its log.
    pub fn copy(&self, chain: &Chain, dealing: DealingId) -> Option<Tag> {
        let oldest = self.0.iter().rposition(|record| record.is_established).unwrap_or(0);
        let tag = self.0[oldest..].iter().find_map(|record| record.tag(chain.end(), dealing));
        tag.filter(|tag| chain.is_continued_by(tag))
    }
}

impl Record {
    fn tag(&self, slot: Slot, dealing: DealingId) -> Option<Tag> {
        let opening = self.opening.unverified();
        let previous = opening.previous(slot).unwrap_or_default();
        (slot < self.end && opening.dealing(slot) == Some(dealing)).then_some(Tag {
            slot,
            dealing,
            previous,
            ..Tag::default()
        })
    }
}
