//! [`Liars`] remembers the acceptors that this keeper has caught lying, to tell the operator.
//!
//! Their votes still count. Safety assumes that any two may lie, caught or not, and ignoring them
//! would only stop the log sooner.
//!
//! Those that other keepers have caught count against a declaration of lost acceptors too. They are
//! not passed on, so an acceptor is cleared once each keeper that caught it has cleared it.

use std::collections::BTreeMap;

use paxos::{AcceptorId, AcceptorSet, KeeperId, Membership};

use crate::status::{Liar, Offence};

#[derive(Default)]
pub(crate) struct Liars {
    caught: BTreeMap<AcceptorId, Offence>,
    /// What each keeper said last, however long ago.
    reported: BTreeMap<KeeperId, AcceptorSet>,
}

impl Liars {
    /// Logs only the first offence of each: it could otherwise fill the keeper's disk.
    pub fn accuse(&mut self, acceptor: AcceptorId, offence: Offence) {
        if self.caught.get(&acceptor).is_none_or(|known| !known.is_lasting())
            && self.caught.insert(acceptor, offence) != Some(offence)
            && offence.is_blamed()
        {
            let advice = "it is no spare, and should be replaced";
            tracing::error!(%acceptor, advice, "an acceptor {offence}");
        }
    }

    /// Withdraws what is not [lasting](Offence::is_lasting).
    pub fn excuse(&mut self, acceptor: AcceptorId) {
        self.caught.retain(|&id, offence| id != acceptor || offence.is_lasting());
    }

    /// An accusation stays with the machine, and not with its position.
    pub fn follow(&mut self, old: &Membership, new: &Membership) {
        let moved = |id| new.position_of(old.acceptor(id)?.id);
        self.caught =
            self.caught.iter().filter_map(|(&id, &offence)| Some((moved(id)?, offence))).collect();
        self.reported.values_mut().for_each(|it| *it = it.iter().filter_map(moved).collect());
    }

    /// What to tell the other keepers. Ignored challenges are left out, since this keeper may not
    /// live to withdraw them.
    pub fn proven(&self) -> AcceptorSet {
        let lasting = self.caught.iter().filter(|(_, it)| it.is_lasting());
        lasting.map(|(&id, _)| id).collect()
    }

    pub fn hear(&mut self, from: KeeperId, proven: AcceptorSet) {
        self.reported.insert(from, proven);
    }

    /// Whether this keeper or another has caught it.
    pub fn is_known(&self, acceptor: AcceptorId) -> bool {
        self.contains(acceptor) || self.reported.values().any(|it| it.contains(acceptor))
    }

    /// Those of them that no answer can clear.
    pub fn proven_by_any(&self) -> AcceptorSet {
        let mut all = self.proven();
        self.reported.values().for_each(|&it| all.merge(it));
        all
    }

    pub fn contains(&self, acceptor: AcceptorId) -> bool {
        self.caught.contains_key(&acceptor)
    }

    pub fn list(&self) -> Vec<Liar> {
        self.caught.iter().map(|(&acceptor, &offence)| Liar { acceptor, offence }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anothers_liar_is_known_until_that_keeper_clears_it() {
        let (mut witness, mut other) = (Liars::default(), Liars::default());
        witness.accuse(AcceptorId(5), Offence::MissingShares);
        witness.accuse(AcceptorId(6), Offence::IgnoredChallenges);
        other.hear(KeeperId(0), witness.proven());
        other.hear(KeeperId(1), AcceptorSet::default());
        assert_eq!([5, 6].map(|id| other.is_known(AcceptorId(id))), [true, false]);
        assert!(other.proven().is_empty());

        other.hear(KeeperId(0), AcceptorSet::default());
        assert!(!other.is_known(AcceptorId(5)));
    }
}
