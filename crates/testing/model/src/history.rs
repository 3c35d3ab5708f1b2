//! A [`History`] is all that keepers have signed and proposed. Liars may replay any of it, and
//! other keepers may have copies of its batches.

use std::sync::Arc;

use itertools::iproduct;
use paxos::{Chain, DealingId, Membership, Opening, Secured, Signed, Slot, Tag};

use crate::members::listed;
use crate::set::Set;

/// One [`Record`] for each opening, by rank.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct History(pub Vec<Record>);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Record {
    pub opening: Arc<Signed<Opening>>,
    /// The end of what the term proposed.
    pub end: Slot,
    pub committed: Slot,
    pub trim: Slot,
    /// What its first watermarks had for `secured`, and what its last would have.
    pub secured: [Secured; 2],
    /// What standbys had, of the slots that were not yet so secured as the term opened.
    pub backed_up: Secured,
    pub is_established: bool,
    pub has_watermarks: bool,
}

/// Which batches a new leader can get from keepers.
#[derive(Clone, Copy)]
pub enum Copies<'a> {
    None,
    /// Every leader so far is gone, and only these standbys are left.
    BackedUp(&'a History, Standbys),
    /// Those, and the [disputed](History::is_disputed) ones.
    BackedUpOrDisputed(&'a History, Standbys),
    All(&'a History),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standbys {
    Any,
    /// Those outside the leader's zone.
    Remote,
}

impl Standbys {
    /// How far they secure the log.
    pub fn end(self, secured: Secured) -> Slot {
        if self == Self::Any { secured.end } else { secured.firm_end }
    }
}

impl Copies<'_> {
    pub fn find(self, chain: &Chain, dealing: DealingId) -> Option<Tag> {
        match self {
            Self::None => None,
            Self::BackedUp(it, by) => {
                it.copy(chain, dealing).filter(|tag| it.is_backed_up(tag, by))
            }
            Self::BackedUpOrDisputed(it, by) => it
                .copy(chain, dealing)
                .filter(|tag| it.is_backed_up(tag, by) || it.is_disputed(tag)),
            Self::All(it) => it.copy(chain, dealing),
        }
    }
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
    fn copy(&self, chain: &Chain, dealing: DealingId) -> Option<Tag> {
        let tag = self.in_force().iter().find_map(|record| record.tag(chain.end(), dealing));
        tag.filter(|tag| chain.is_continued_by(tag))
    }

    /// Whether a leader was told that such a standby had `tag`.
    fn is_backed_up(&self, tag: &Tag, by: Standbys) -> bool {
        self.0
            .iter()
            .filter(|it| it.tag(tag.slot, tag.dealing).is_some())
            .any(|record| (by.end(record.secured[0])..by.end(record.backed_up)).contains(&tag.slot))
    }

    /// Whether `tag` was secured, one term dropped it, and a later one recovered it all the same.
    /// Its shares may be gone if the one between proposed before it was established, as no keeper does.
    fn is_disputed(&self, tag: &Tag) -> bool {
        let lists = |it: &&Record| it.tag(tag.slot, tag.dealing).is_some();
        let is_secured = |it: &&Record| it.has_dealt(tag) && tag.slot < it.secured[1].end;
        self.0.iter().skip_while(|it| !is_secured(it)).skip_while(lists).any(|it| lists(&it))
    }

    /// The latest established opening and all after it. A new leader may find any of them.
    pub fn in_force(&self) -> &[Record] {
        &self.0[self.0.iter().rposition(|record| record.is_established).unwrap_or(0)..]
    }

    /// The machines that were listed once, and are not in any opening that is in force.
    pub fn departed(&self) -> Set {
        let all = |records: &[Record]| {
            Set::of(records.iter().flat_map(|record| listed(record.membership()).ids()))
        };
        all(&self.0).less(all(self.in_force()))
    }

    /// Whether each membership is at most a step on from the last established one before it.
    pub fn is_one_line<'a>(&'a self, founders: &'a Membership) -> bool {
        let mut last = founders;
        self.0.iter().all(|record| {
            let follows = last == record.membership() || last.is_next_to(record.membership());
            if record.is_established {
                last = record.membership();
            }
            follows
        })
    }
}

impl Record {
    /// For an opening from which its term has moved on. The term's last record has its watermarks.
    pub fn of_step(opening: Arc<Signed<Opening>>, end: Slot) -> Self {
        let (committed, trim, secured, backed_up) = Default::default();
        Self {
            opening,
            end,
            committed,
            trim,
            secured,
            backed_up,
            is_established: true,
            has_watermarks: false,
        }
    }

    /// Each value that its watermarks can have had for `secured`, in one order of events or another.
    pub fn each_secured(&self) -> impl Iterator<Item = Secured> + Clone + use<> {
        let [first, last] = self.secured;
        iproduct!(first.end.0..=last.end.0, first.firm_end.0..=last.firm_end.0)
            .filter(|(end, firm_end)| firm_end <= end)
            .map(|(end, firm_end)| Secured { end: Slot(end), firm_end: Slot(firm_end) })
    }

    pub fn membership(&self) -> &Membership {
        &self.opening.unverified().membership
    }

    fn has_dealt(&self, tag: &Tag) -> bool {
        self.opening.unverified().ballot.dealing() == tag.dealing
    }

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
