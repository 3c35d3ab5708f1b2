//! [`Dealings`] keeps every share that any keeper ever sent, as a curious provider would.

use std::collections::BTreeMap;

use dealing::Entry;
use paxos::{AcceptorId, DealingId, Opening, Share, Slot};

use super::{Keyring, shows_a_record};

#[derive(Default)]
pub struct Dealings(BTreeMap<(Slot, DealingId), Vec<Share>>);

impl Dealings {
    /// `to` is the share number of the machine that they go to.
    pub fn sent(&mut self, to: AcceptorId, shares: &[Share]) {
        for share in shares {
            // `Values` looks after those.
            let share = &Share { fragments: Vec::new(), ..share.clone() };
            assert!(share.number == to, "P3: acceptor {to} was sent {share:?}");
            let known = self.0.entry((share.tag.slot, share.tag.dealing)).or_default();
            if let Some(earlier) = known.iter().find(|it| it.number == to) {
                assert!(earlier == share, "P1: {share:?} was dealt again, and came out different");
                continue;
            }
            assert!(!shows_a_record(&share.body), "P3: a share shows a record");
            let is_anothers = known.iter().any(|it| it.body == share.body);
            assert!(!is_anothers, "P3: acceptor {to} was sent the bytes of another's share");
            assert!(known.iter().all(|it| it.tag == share.tag), "P4: one dealing has two tags");
            known.push(share.clone());
        }
    }

    /// On the strength of an established opening, the operator destroys every key that it omits.
    pub fn check_site_keys(&self, opening: &Opening, keys: &Keyring) {
        let (chain, named) = (&opening.recovered, opening.membership.site_keys);
        let since_trim = self.0.range((chain.start(), DealingId(0))..);
        for (&(slot, _), shares) in
            since_trim.filter(|((slot, it), _)| chain.dealing(*slot) == Some(*it))
        {
            let is_named =
                keys.rebuild(shares).is_none_or(|(key, _)| named.all().any(|it| it == key));
            assert!(is_named, "P1: slot {slot} needs a site key that its opening does not name");
        }
    }

    /// This dealing's header, going by the shares that were sent.
    pub fn header(&self, slot: Slot, dealing: DealingId, keys: &Keyring) -> Entry {
        let rebuilt = keys.rebuild(&self.0[&(slot, dealing)]);
        rebuilt.expect("a committed slot has been dealt to a quorum").1
    }

    /// The last that enough shares have been sent of.
    #[cfg(test)]
    pub fn last(&self) -> (Slot, DealingId) {
        *self.0.iter().rfind(|(_, shares)| shares.len() >= 5).expect("something was dealt").0
    }

    #[cfg(test)]
    pub fn first_slot_sent_to(&self, id: AcceptorId) -> Option<Slot> {
        self.0.values().flatten().find(|share| share.number == id).map(|share| share.tag.slot)
    }

    pub fn fingerprint(&self) -> u64 {
        self.0
            .values()
            .flatten()
            .fold(0, |sum, share| sum.rotate_left(7) ^ u64::from(share.checksum))
    }
}
