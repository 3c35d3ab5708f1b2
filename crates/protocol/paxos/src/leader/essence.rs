//! The part of a [`Leader`] that decides what it will do, for the model checker.
//!
//! A leader counts rounds and attempts, so no two histories leave it in the very same state, and a
//! search would never end. Two leaders with the same essence behave alike, as long as the clock
//! stands still. The patterns below name every field, so that a new one cannot be overlooked.

use std::hash::Hash;

use super::link::{Link, Standing};
use super::{Leader, Phase};
use crate::{AcceptorId, Round};

impl Leader {
    /// What concerns no acceptor in particular, which leaves out `peers` and `veterans`. The
    /// leader itself never acts on `outbid_by` or `forgers`.
    pub fn essence(&self) -> impl Hash {
        let Self {
            ballot,
            membership,
            phase,
            lives,
            // A search fences only as it opens, and the opening has the names.
            fencing: _,
            named: _,
            life: _,
            recovered_end,
            superseded_by,
            chain,
            committed,
            backed_up: _,
            dispersed: _,
            outbid_by: _,
            peers: _,
            veterans: _,
            watermarks: _,
            counts_fifth_holders: _,
            forgers: _,
            signer: _,
            quorums: _,
            timing: _,
            round: _,
            round_begun_at: _,
            fit: _,
            is_unopposed: _,
            in_touch_at: _,
            ticked_at: _,
            outbox: _,
        } = self;
        let phase = match phase {
            Phase::Recovering(notes) => Err((notes.essence(), lives.essence())),
            Phase::Replicating { opening, is_established } => Ok((opening, is_established)),
        };
        (ballot, membership, phase, chain, recovered_end, committed, self.secured(), superseded_by)
    }

    /// What it knows of one acceptor. That is nowhere named, so that all are interchangeable.
    pub fn essence_of_peer(&self, id: AcceptorId) -> impl Hash {
        let link = self.peers[id.index()].link.as_ref();
        let failed = match &self.phase {
            Phase::Recovering(notes) => notes.failed.iter().map(|it| it.contains(id)).collect(),
            Phase::Replicating { .. } => Vec::new(),
        };
        (self.veterans.contains(id), failed, link.map(|link| self.essence_of_link(link)))
    }

    fn essence_of_link<'a>(&self, link: &'a Link) -> impl Hash + use<'a> {
        let Link {
            life,
            held,
            held_committed,
            refill_end,
            standing,
            first_round,
            answered,
            damaged,
            inflow,
            inflights,
            has_opening,
            matched,
            gap,
            admission_end,
            told_secured,
            secured,
            held_by_others: _,
            // A search leaves out the names of veterans, and has every acceptor claim them all.
            told_veterans: _,
            veterans: _,
            id: _,
            session: _,
            heard_at: _,
            low_on_space: _,
            room: _,
        } = link;

        // Rounds matter only in who answered after whose promise, and only for the promises at
        // which a count may yet be taken.
        let recovering = !self.is_replicating();
        let awaits_count = |it: &&Link| recovering || it.standing == Standing::Unconfirmed;
        let oldest = self.links().filter(awaits_count).map(|it| it.first_round).min();
        let counts = |round: Round| oldest.is_some_and(|oldest| round >= oldest);
        let promised_before =
            self.links().filter(|it| counts(it.first_round) && it.first_round <= *answered).count();
        let answered_after =
            self.links().filter(|it| counts(it.answered) && it.answered >= *first_round).count();

        let life = life.filter(|_| !self.lives.is_sure());
        let evidence = (life, held, held_committed, refill_end, inflow.essence());
        (
            (standing, counts(*first_round), promised_before, answered_after),
            (inflights.as_ref().map(|inflights| inflights.next()), has_opening, matched, damaged),
            ((!gap.is_empty()).then_some(gap), told_secured, secured, self.secured_for(link)),
            recovering.then_some(evidence),
            (!link.is_voting()).then_some((admission_end, link.came_empty())),
        )
    }
}
