//! Checks that one shard's revisions follow real time, and that no two writes share one.

use std::collections::{BTreeSet, VecDeque};

use super::Wrong;
use crate::operation::Revision;
use crate::record::OperationId;

#[derive(Default)]
pub struct Clock {
    /// Operations from this id on began after an answer had shown this revision. Both ascend.
    floors: VecDeque<(OperationId, Revision)>,
    horizon: Revision,
    /// The revisions of writes past the horizon. Earlier ones are beneath every open floor.
    taken: BTreeSet<Revision>,
}

impl Clock {
    /// Notes a revision that an answer showed before operation `next_id` began.
    pub fn reach(&mut self, revision: Revision, next_id: OperationId) {
        if self.floors.back().is_none_or(|&(_, newest)| revision > newest) {
            self.floors.push_back((next_id, revision));
        }
    }

    /// No operation that is open, or still to come, may be answered from before this revision.
    pub fn horizon(&self) -> Revision {
        self.horizon
    }

    pub fn check_read(&self, id: OperationId, answered: Revision) -> Result<(), Wrong> {
        let floor = self.floor(id);
        if answered < floor { Err(Wrong::Stale { answered, floor }) } else { Ok(()) }
    }

    pub fn check_write(&mut self, id: OperationId, answered: Revision) -> Result<(), Wrong> {
        let floor = self.floor(id);
        if answered <= floor {
            return Err(Wrong::Stale { answered, floor });
        }
        if self.taken.insert(answered) { Ok(()) } else { Err(Wrong::RevisionReused(answered)) }
    }

    pub fn forget_before(&mut self, oldest_open: OperationId) {
        while self.floors.get(1).is_some_and(|&(from, _)| from <= oldest_open) {
            self.floors.pop_front();
        }
        self.horizon = self.floor(oldest_open);
        while self.taken.first().is_some_and(|&revision| revision <= self.horizon) {
            self.taken.pop_first();
        }
    }

    fn floor(&self, id: OperationId) -> Revision {
        let later = self.floors.partition_point(|&(from, _)| from <= id);
        later.checked_sub(1).map_or(0, |last| self.floors[last].1)
    }
}
