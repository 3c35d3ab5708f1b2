//! The [`Oracle`] overhears everything, and panics at the first broken promise.
//!
//! It shares no logic with what it checks, and believes no node's account of itself beyond this:
//! a keeper that says a slot is committed is held to it. Each failure opens with the promise at
//! stake: P1 durable, P2 linearizable, P3 blind, P4 never wrong, P5 available, P6 no amnesia,
//! P7 no trust in providers.

mod accusations;
mod dealings;
mod history;
mod memberships;
mod model;
mod site_keys;
mod votes;

use membership::Desired;
use paxos::{Opening, Signed, Slot};

use crate::context::Node;
use crate::scenario::Scenario;
use accusations::Accusations;
pub use accusations::accused;
use dealings::Dealings;
use history::History;
pub use history::{Call, was_refused_for_space};
use memberships::Memberships;
pub use model::{Operation, shows_a_record};
pub use site_keys::Keyring;
use votes::Votes;

pub struct Oracle {
    pub accusations: Accusations,
    pub dealings: Dealings,
    pub votes: Votes,
    pub memberships: Memberships,
    pub history: History,
    keys: Keyring,
    /// The highest trim point seen so far in a committed batch.
    trim: Slot,
}

impl Oracle {
    pub fn new(scenario: &Scenario, first: Desired) -> Self {
        let (dealings, history) = (Dealings::default(), History::new());
        let keys = Keyring::new(scenario);
        let (accusations, votes) = (Accusations::default(), Votes::new(scenario));
        let memberships = Memberships::new(scenario, first);
        Self { accusations, dealings, votes, memberships, history, keys, trim: Slot(0) }
    }

    /// A leader has signed `opening`. Returns whether it is a new step of a change.
    pub fn signed(&mut self, opening: &Opening) -> bool {
        self.memberships.signed(opening);
        self.votes.signed(opening)
    }

    pub fn established(&mut self, opening: &Signed<Opening>) {
        self.signed(opening.unverified());
        self.votes.check_established(opening.unverified().rank());
        self.memberships.established(opening, &self.votes);
        // Only a change of membership can change the key.
        if opening.unverified().membership.version > 0 {
            self.dealings.check_site_keys(opening.unverified(), &self.keys);
        }
    }

    /// The trim point that the last batch to be dealt would set, if it sets one.
    #[cfg(test)]
    pub fn latest_trim_proposed(&self) -> Slot {
        let (slot, dealing) = self.dealings.last();
        let in_batch = self.dealings.trim_point(slot, dealing, &self.keys);
        in_batch.unwrap_or_default().max(self.trim)
    }

    /// `node` is about to erase all below `trim`. Some committed batch must have allowed that.
    pub fn check_erasure(&mut self, node: Node, trim: Slot) {
        if trim > self.trim {
            let mut committed = (0..self.votes.end().0).rev().map(Slot);
            let latest = committed.find_map(|slot| {
                self.dealings.trim_point(slot, self.votes.dealing(slot)?, &self.keys)
            });
            self.trim = latest.unwrap_or_default();
        }
        let allowed = self.trim;
        assert!(trim <= allowed, "P1: {node} erases ..{trim}, and the log allows only ..{allowed}");
    }
}
