//! [`Keyring`] has the site keys that the administrator goes through, and finds which one a slot
//! was dealt under.

use dealing::{Dealer, Entry, SiteKey};
use paxos::{KeyCheck, Share, SiteKeys};

use crate::scenario::Scenario;

pub struct Keyring {
    dealers: [(Option<KeyCheck>, Dealer); 3],
    threshold: usize,
}

impl Keyring {
    pub fn new(scenario: &Scenario) -> Self {
        let dealer = Self::dealer(scenario);
        let dealers = [0, 1, 2]
            .map(Self::key_of)
            .map(|key| (key, dealer.accepting(SiteKeys::only(key)).expect("it has them all")));
        Self { dealers, threshold: scenario.quorums.threshold() }
    }

    /// Every keeper has both keys. It still rebuilds only under those that its opening names.
    pub fn dealer(scenario: &Scenario) -> Dealer {
        let dealer = Dealer::new(scenario.sharing, scenario.quorums);
        dealer.with_site_key(key(1)).with_site_key(key(2))
    }

    /// Successive versions of the configuration add a key, change it and remove it.
    pub fn key_of(version: usize) -> Option<KeyCheck> {
        let turn = (version % 3) as u8;
        (turn > 0).then(|| KeyCheck(key(turn).check()))
    }

    pub fn rebuild(&self, shares: &[Share]) -> Option<(Option<KeyCheck>, Entry)> {
        // No share is forged, so these are enough, and a wrong key costs one try.
        let shares = &shares[..shares.len().min(self.threshold)];
        self.dealers
            .iter()
            .find_map(|(key, dealer)| Some((*key, dealer.rebuild(shares).ok()?.entry)))
    }
}

fn key(turn: u8) -> SiteKey {
    SiteKey::from_bytes(&[turn; 32]).expect("32 bytes")
}
