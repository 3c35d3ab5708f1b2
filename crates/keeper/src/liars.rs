//! [`Liars`] remembers the acceptors that this keeper has caught lying, to tell the operator.
//!
//! Their votes still count. Safety assumes that any two may lie, caught or not, and ignoring them
//! would only stop the log sooner.

use std::collections::BTreeMap;

use paxos::{AcceptorId, Membership};

use crate::status::{Liar, Offence};

#[derive(Default)]
pub(crate) struct Liars(BTreeMap<AcceptorId, Offence>);

impl Liars {
    /// Logs only the first offence of each: it could otherwise fill the keeper's disk.
    pub fn accuse(&mut self, acceptor: AcceptorId, offence: Offence) {
        if self.0.get(&acceptor).is_none_or(|&known| known == Offence::IgnoredChallenges)
            && self.0.insert(acceptor, offence) != Some(offence)
        {
            let advice = "it is no spare, and should be replaced";
            tracing::error!(%acceptor, advice, "an acceptor {offence}");
        }
    }

    /// Withdraws [`Offence::IgnoredChallenges`], and no other.
    pub fn excuse(&mut self, acceptor: AcceptorId) {
        self.0.retain(|&id, &mut offence| (id, offence) != (acceptor, Offence::IgnoredChallenges));
    }

    /// An accusation stays with the machine, and not with its position.
    pub fn follow(&mut self, old: &Membership, new: &Membership) {
        let moved = |id| new.position_of(old.acceptor(id)?.id);
        self.0 = self.0.iter().filter_map(|(&id, &offence)| Some((moved(id)?, offence))).collect();
    }

    pub fn contains(&self, acceptor: AcceptorId) -> bool {
        self.0.contains_key(&acceptor)
    }

    pub fn list(&self) -> Vec<Liar> {
        self.0.iter().map(|(&acceptor, &offence)| Liar { acceptor, offence }).collect()
    }
}
