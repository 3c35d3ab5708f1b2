//! The keeper's part in naming and fencing witnesses. Those of each opening are new, and never restart.

use std::collections::BTreeSet;
use std::sync::Arc;

use paxos::Incarnation;

use super::{NOW, Term};
use crate::history::Record;
use crate::rule::Rule;

impl Term {
    /// Names three, or none if the last opening named some.
    pub fn name_witnesses(&mut self) -> Option<()> {
        let last = self.opening.clone().filter(|_| self.leader.is_established())?;
        let (ballot, named) = (last.unverified().ballot, &last.unverified().witnesses);
        let first = ballot.number << 16 | named.changes << 8;
        let keepers = (first..first + 3).filter(|_| named.keepers.is_empty()).map(Incarnation);
        self.leader.name_witnesses(keepers.collect(), NOW);
        self.steps.push(Record::of_step(last, self.leader.chain().end()));
        self.opening = self.leader.opening().cloned().map(Arc::new);
        self.post();
        Some(())
    }

    pub fn fenced(&self) -> &[Incarnation] {
        &self.fenced
    }

    /// Whether its witnesses would confirm a stale read. No lease ever runs out here.
    pub fn has_unfenced_witnesses(&self, fenced: &BTreeSet<Incarnation>) -> bool {
        let witnesses = match &self.opening {
            Some(last) if self.setup.lacks(Rule::EstablishedWitnesses) => {
                &last.unverified().witnesses.keepers
            }
            _ => self.leader.read_witnesses(),
        };
        self.awaits_stale_read()
            && !witnesses.is_empty()
            && !witnesses.iter().any(|it| fenced.contains(it))
    }

    /// Fences two witnesses of the latest opening that it was shown, and no others.
    pub(super) fn fence(&mut self) {
        let witnesses = &self.shown.unverified().witnesses.keepers[..2];
        assert!(self.fenced != witnesses, "the leader awaits other witnesses than the latest");
        self.fenced = witnesses.to_vec();
        self.fenced.iter().for_each(|&it| self.leader.handle_fenced(self.leader.ballot(), it));
    }
}
