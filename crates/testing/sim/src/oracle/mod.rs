//! The [`Oracle`] overhears everything, and panics at the first broken promise.
//!
//! It shares no logic with what it checks, and believes no node's account of itself beyond this:
//! a keeper that says a slot is committed is held to it. Each failure opens with the promise at
//! stake: P1 durable, P2 linearizable, P3 blind, P4 never wrong, P5 available, P6 no amnesia,
//! P7 no trust in providers.

mod accusations;
mod dealings;
mod disks;
mod history;
mod load;
mod look_alikes;
mod memberships;
mod model;
mod request_ids;
mod site_keys;
mod spread;
mod values;
mod votes;

use dealing::Dealer;
use membership::Desired;
use paxos::{AcceptorId, Ballot, Opening, Request, Signed, Slot};

use crate::context::Node;
use crate::scenario::Scenario;
use accusations::Accusations;
pub use accusations::accused;
use dealings::Dealings;
use history::History;
pub use history::{Call, Try};
#[cfg(test)]
pub use load::LoadStep;
use memberships::Memberships;
pub use model::{Operation, shows_a_record};
pub use site_keys::Keyring;
use spread::Spread;
use values::Values;
use votes::Votes;

pub struct Oracle {
    pub accusations: Accusations,
    pub dealings: Dealings,
    pub values: Values,
    pub spread: Spread,
    pub votes: Votes,
    pub memberships: Memberships,
    pub history: History,
    keys: Keyring,
    dealer: Dealer,
    numbers: Vec<AcceptorId>,
    /// The latest trim point in a committed batch.
    trim: Slot,
}

impl Oracle {
    pub fn new(scenario: &Scenario, first: Desired) -> Self {
        let (dealings, history) = (Dealings::default(), History::new());
        let keys = Keyring::new(scenario);
        let (accusations, votes) = (Accusations::default(), Votes::new(scenario));
        let memberships = Memberships::new(scenario, first);
        let (values, numbers) = (Values::default(), scenario.quorums.acceptor_ids().collect());
        let (dealer, trim) = (Keyring::dealer(scenario), Slot(0));
        Self {
            accusations,
            dealings,
            values,
            spread: Spread::new(scenario, &history),
            votes,
            memberships,
            history,
            keys,
            dealer,
            numbers,
            trim,
        }
    }

    /// A leader has signed `opening`. Returns whether it is a new step of a change.
    pub fn signed(&mut self, opening: &Opening) -> bool {
        self.memberships.signed(opening);
        self.votes.signed(opening)
    }

    pub fn established(&mut self, opening: &Signed<Opening>) {
        self.signed(opening.unverified());
        self.votes.check_established(opening.unverified().rank());
        self.memberships.established(opening);
        self.check_clean();
        // Only a change of membership can change the key.
        if opening.unverified().membership.version > 0 {
            self.dealings.check_site_keys(opening.unverified(), &self.keys);
        }
    }

    pub fn check_clean(&self) {
        self.memberships.check_clean(&self.votes, &self.values);
    }

    /// The leader of `ballot` has committed up to `end`. Returns whether that is news.
    pub fn committed(&mut self, ballot: Ballot, end: Slot) -> bool {
        let is_news = self.votes.committed(ballot, end);
        while let Some(dealing) = self.votes.dealing(self.values.end()) {
            let header = self.dealings.header(self.values.end(), dealing, &self.keys);
            self.trim = store::trim_point(&header).unwrap_or(self.trim);
            self.values.commit(&header, &self.dealer, &self.numbers);
            let slot = header.tag.slot;
            for (_, life) in self.values.of(slot..slot + 1) {
                for machine in self.spread.holders_of(&life.body) {
                    tracing::info!("a value that was spread committed");
                    self.memberships.was_spread(machine, slot, dealing);
                }
            }
        }
        is_news
    }

    /// A leader that had version `since` when this poll began sends `request` to a machine that holds
    /// share `number`. What it has committed in this poll must be known.
    pub fn check_values(
        &mut self,
        since: u64,
        to: AcceptorId,
        number: AcceptorId,
        request: &Request,
    ) {
        match request {
            Request::Accept(_, accept) => {
                let committed = accept.watermarks.unverified().committed;
                for share in &accept.shares {
                    self.values.sent(&self.spread.complete(share), committed);
                }
            }
            Request::Repair(_, shares) => {
                shares.iter().for_each(|share| self.values.sent(share, self.values.end()));
            }
            Request::Backfill(session, backfill) => {
                self.values.check_backfill(number, backfill);
                let slots = backfill.fragments.iter().map(|fragment| fragment.address.slot);
                let dealt = slots.filter_map(|slot| Some((slot, self.votes.dealing(slot)?)));
                self.memberships.sent(session.ballot, since, to, dealt);
            }
            Request::Release(_, release) => self.values.check_release(release),
            _ => {}
        }
    }

    #[cfg(test)]
    pub fn trim(&self) -> Slot {
        self.trim
    }

    /// The trim point that the last batch to be dealt would set, if it sets one.
    #[cfg(test)]
    pub fn latest_trim_proposed(&self) -> Slot {
        let (slot, dealing) = self.dealings.last();
        let in_batch = store::trim_point(&self.dealings.header(slot, dealing, &self.keys));
        in_batch.unwrap_or_default().max(self.trim)
    }

    /// `node` is about to erase all below `trim`. Some committed batch must have allowed that.
    pub fn check_erasure(&self, node: Node, trim: Slot) {
        let allowed = self.trim;
        assert!(trim <= allowed, "P1: {node} erases ..{trim}, and the log allows only ..{allowed}");
    }
}
