//! Which site keys a keeper needs and has and, while it leads, when the next step of a change is due.

use std::time::Duration;

use paxos::{KeeperId, KeyCheck, SiteKeys};

use super::parts::Keeper;

impl Keeper {
    /// One that the log needs. Without it the keeper would take sound shares for forged, so it
    /// does not lead. It can still follow, since keepers send each other plaintext.
    pub(super) fn missing_site_key(&self) -> Option<KeyCheck> {
        self.settings.dealer.missing_site_key(self.members.membership().site_keys)
    }

    /// A key whose file is gone may have been destroyed everywhere, so no change to it may begin.
    pub(super) fn wanted_site_key_at_hand(&self) -> Option<KeyCheck> {
        let (desired, _) = self.members.desired.as_ref()?;
        desired.site_key.filter(|&key| self.settings.dealer.has_stored_site_key(key))
    }

    /// A silent keeper counts against it: it might come back as the only one left.
    pub(super) fn every_keeper_has_wanted_site_key(&self, now: Duration) -> bool {
        let Some(wanted) = self.wanted_site_key_at_hand() else { return false };
        let has_it = |place: KeeperId| {
            self.peers.alive(now).any(|(id, it)| id == place && it.site_key == Some(wanted))
        };
        self.members.membership().places().all(|(place, _)| has_it(place))
    }

    /// See [`Status::site_key_is_settled`](crate::Status::site_key_is_settled).
    pub(super) fn site_key_is_settled(&self) -> bool {
        let wanted = self.members.desired.as_ref().map(|(it, _)| SiteKeys::only(it.site_key));
        self.term.as_ref().is_some_and(|term| term.lead().serving)
            && self.members.established == self.members.rank()
            && wanted == Some(self.members.membership().site_keys)
    }
}
