//! [`Accusations`] knows what each acceptor is guilty of, so that no keeper names it for more.

use keeper::{Liar, Offence};
use paxos::{AcceptorId, AcceptorSet};

#[derive(Default)]
pub struct Accusations {
    liars: AcceptorSet,
    forgers: AcceptorSet,
    damaged: AcceptorSet,
}

impl Accusations {
    pub fn lies(&mut self, number: AcceptorId) {
        self.liars.insert(number);
    }

    pub fn forges_shares(&mut self, number: AcceptorId) {
        self.forgers.insert(number);
    }

    /// Its disk lost shares behind its back. From outside, that is the same as discarding them.
    pub fn has_damage(&mut self, number: AcceptorId) {
        self.damaged.insert(number);
    }

    pub fn check(&self, named: &[Liar]) {
        for &Liar { acceptor, offence } in named {
            let forges = self.forgers.contains(acceptor);
            let is_fair = self.liars.contains(acceptor)
                || match offence {
                    Offence::ForgedShare => forges,
                    Offence::MissingShares => forges || self.damaged.contains(acceptor),
                    Offence::ForgedSignature | Offence::IgnoredChallenges => false,
                };
            assert!(is_fair, "P7: a keeper says that honest acceptor {acceptor} {offence}");
        }
    }
}
