//! The [`Loot`] is what accomplices have been sent, and share with each other.

use std::sync::Arc;

use parking_lot::Mutex;
use paxos::{Ballot, Request};

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct Loot(Arc<Mutex<Ballot>>);

impl Loot {
    pub(crate) fn take_from(&self, request: &Request) {
        if let Request::Prepare(prepare) = request {
            let mut highest = self.0.lock();
            *highest = prepare.ballot.max(*highest);
        }
    }

    pub(crate) fn highest_ballot(&self) -> Ballot {
        *self.0.lock()
    }
}
