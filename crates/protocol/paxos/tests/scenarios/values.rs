//! [`Values`] is what the keepers know between them: the value that each committed slot created,
//! and where it died. A real keeper that lacked one would get it from another, or from fragments.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use paxos::{Chain, DealingId, Slot, Tag};

#[derive(Clone, Default)]
pub struct Values(Rc<RefCell<Known>>);

#[derive(Default)]
struct Known {
    committed: BTreeMap<Slot, DealingId>,
    /// The proposal that deletes each value.
    deleted_by: BTreeMap<Slot, Tag>,
}

impl Values {
    pub fn commit(&self, log: &Chain) {
        let slots = (log.start().0..log.end().0).map(Slot);
        let dealings = slots.filter_map(|slot| Some((slot, log.dealing(slot)?)));
        self.0.borrow_mut().committed.extend(dealings);
    }

    pub fn delete(&self, value: Slot, by: Tag) {
        self.0.borrow_mut().deleted_by.insert(value, by);
    }

    pub fn has_died(&self, value: Slot, as_of: Slot) -> bool {
        let Known { committed, deleted_by } = &*self.0.borrow();
        let death = deleted_by.get(&value).filter(|by| by.slot < as_of);
        death.is_some_and(|by| committed.get(&by.slot) == Some(&by.dealing))
    }

    /// The dealing of a committed value, unless it died below `as_of`.
    pub fn live(&self, value: Slot, as_of: Slot) -> Option<DealingId> {
        self.0.borrow().committed.get(&value).copied().filter(|_| !self.has_died(value, as_of))
    }
}
