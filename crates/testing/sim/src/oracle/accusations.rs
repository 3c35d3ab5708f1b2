//! [`Accusations`] knows what each acceptor is guilty of, so that no keeper names it for more.

use std::collections::BTreeMap;
use std::time::Duration;

use keeper::{Offence, Status};
use paxos::{AcceptorId, AcceptorSet};

use crate::context::acceptor_machine;

/// A rollback loses acknowledged shares, and can fail one challenge. A keeper must forgive this many.
const ROLLBACKS_FORGIVEN: u32 = 4;

#[derive(Default)]
pub struct Accusations {
    liars: AcceptorSet,
    forgers: AcceptorSet,
    damaged: AcceptorSet,
    /// Until when each may be named for ignoring challenges.
    hung: BTreeMap<AcceptorId, Duration>,
    rollbacks: BTreeMap<AcceptorId, u32>,
}

/// The machines that a keeper names.
pub fn accused(status: &Status) -> impl Iterator<Item = (AcceptorId, Offence)> {
    status.liars.iter().map(|liar| {
        let member =
            status.membership.acceptor(liar.acceptor).expect("P7: a keeper accuses a vacancy");
        (acceptor_machine(member.id), liar.offence)
    })
}

impl Accusations {
    pub fn lies(&mut self, machine: AcceptorId) {
        self.liars.insert(machine);
    }

    pub fn forges_shares(&mut self, machine: AcceptorId) {
        self.forgers.insert(machine);
    }

    /// Its disk lost shares behind its back. From outside, that is the same as discarding them.
    pub fn has_damage(&mut self, machine: AcceptorId) {
        self.damaged.insert(machine);
    }

    /// Its disk hangs. From outside, that is the same as ignoring challenges.
    pub fn hangs(&mut self, machine: AcceptorId) {
        self.hung.insert(machine, Duration::MAX);
    }

    /// Its disk works again, and no keeper may name it for the hang after `deadline`.
    pub fn recovers(&mut self, machine: AcceptorId, deadline: Duration) {
        self.hung.insert(machine, deadline);
    }

    /// It came back with an old or empty disk.
    pub fn rolled_back(&mut self, machine: AcceptorId) {
        let rollbacks = self.rollbacks.entry(machine).or_default();
        *rollbacks += 1;
        if *rollbacks > ROLLBACKS_FORGIVEN {
            self.has_damage(machine);
        }
    }

    pub fn check(&self, status: &Status, now: Duration) {
        for (acceptor, offence) in accused(status) {
            let forges = self.forgers.contains(acceptor);
            let is_fair = self.liars.contains(acceptor)
                || match offence {
                    Offence::ForgedShare => forges,
                    Offence::MissingShares => forges || self.damaged.contains(acceptor),
                    Offence::IgnoredChallenges | Offence::ColdStorageAway => {
                        self.hung.get(&acceptor) >= Some(&now)
                    }
                    Offence::ForgedSignature => false,
                };
            assert!(is_fair, "P7: a keeper says that honest acceptor {acceptor} {offence}");
        }
    }
}
