//! A [`Link`] is what a leader knows about one incarnation of an acceptor.

use std::ops::Range;
use std::time::Duration;

use super::inflow::Inflow;
use super::patience::Wait;
use crate::hard_state::Displaced;
use crate::messages::Promise;
use crate::{AcceptorId, AcceptorSet, Chain, Inflights, Life, Opening, Round, Session};
use crate::{Secured, Slot, Watermarks};

/// Twice what an honest acceptor reports at a time.
const DAMAGED_RANGES_MAX: usize = 128;

/// Dropped whole when the session breaks, so no vote outlives the incarnation that cast it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub id: AcceptorId,
    pub session: Session,
    /// That of the opening in its promise.
    pub life: Option<Life>,
    /// What it said in its promise that it holds, displaced shares included.
    pub held: Chain,
    /// How much of `held` it knew to be committed.
    pub held_committed: Slot,
    /// See [`Promise::refill_end`].
    pub refill_end: Slot,
    pub standing: Standing,
    pub heard_at: Duration,
    /// The first round begun after the promise arrived.
    pub first_round: Round,
    pub answered: Round,
    pub damaged: Vec<Range<Slot>>,
    pub low_on_space: bool,
    pub room: crate::Room,
    pub inflow: Inflow,
    /// None during recovery, and for an acceptor whose log contradicts ours.
    pub inflights: Option<Inflights>,
    /// Whether it has acknowledged the current opening. Its votes count only then.
    pub has_opening: bool,
    /// It has the slots below this, and their live values.
    pub matched: Slot,
    /// See [`Watermarks::secured`]: the last that it was sent in an Accept, and that it has stored.
    pub told_secured: Secured,
    pub secured: Secured,
    /// The same for [`Watermarks::veterans`].
    pub told_veterans: AcceptorSet,
    pub veterans: AcceptorSet,
    /// It has been sent the slots below this, and with it a quorum would have them.
    pub held_by_others: Slot,
    /// As it last said. See [`HardState::gap`](crate::HardState::gap).
    pub gap: Range<Slot>,
    /// An earlier incarnation may have voted for any slot below this, and for none above.
    pub admission_end: Slot,
}

/// How far an incarnation has come through admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It may have forgotten a promise to a later leader.
    Unconfirmed,
    /// There was no later leader when it started, but it may have forgotten votes.
    CatchingUp,
    Voting,
}

impl Link {
    /// `opening` and `watermarks` are those of `promise`, verified.
    pub fn new(
        id: AcceptorId,
        promise: &Promise,
        (opening, watermarks): (&Opening, &Watermarks),
        first_round: Round,
        now: Duration,
    ) -> Self {
        let mut held = opening.log(watermarks.trim..promise.end.min(Slot::LIMIT));
        let held_committed = watermarks.committed.min(held.end());
        let follows = |it: &Displaced| held.end() == promise.end && promise.end < it.end;
        if let Some(Displaced { dealing, end }) = promise.displaced.filter(follows)
            && end < Slot::LIMIT
        {
            held.extend(end, dealing);
        }
        let mut link = Self {
            id,
            session: promise.session,
            life: opening.life(),
            held_committed,
            held,
            refill_end: promise.refill_end,
            standing: if promise.proven { Standing::Voting } else { Standing::Unconfirmed },
            heard_at: now,
            first_round,
            answered: Round::default(),
            damaged: Vec::new(),
            low_on_space: false,
            room: Default::default(),
            inflow: Inflow::default(),
            inflights: None,
            has_opening: false,
            matched: Slot::default(),
            told_secured: Secured::default(),
            secured: Secured::default(),
            told_veterans: AcceptorSet::default(),
            veterans: AcceptorSet::default(),
            held_by_others: Slot::default(),
            gap: Range::default(),
            admission_end: Slot::default(),
        };
        link.set_damaged(&promise.damaged);
        link
    }

    pub fn set_damaged(&mut self, damaged: &[Range<Slot>]) {
        self.damaged = damaged.iter().take(DAMAGED_RANGES_MAX).cloned().collect();
    }

    pub fn is_voting(&self) -> bool {
        self.standing == Standing::Voting
    }

    /// Whether the incarnation came back with nothing at all, not even a trim point.
    pub fn came_empty(&self) -> bool {
        !self.is_voting() && self.held.end() == Slot(0)
    }

    /// The end of the prefix it votes for. A share that it cannot read back is no vote.
    pub fn vote(&self, committed: Slot) -> Slot {
        let damage = self.damaged.iter().find(|slots| slots.end > committed);
        damage.map_or(self.matched, |slots| slots.start.min(self.matched))
    }

    pub fn wait(&self, now: Duration) -> Wait {
        Wait { silent: now - self.heard_at, stalled: self.stalled_for(now) }
    }

    /// How long it has owed us an answer that involves its disk.
    fn stalled_for(&self, now: Duration) -> Duration {
        match (&self.inflights, self.inflow.asked_at()) {
            (Some(inflights), _) => inflights.stalled_for(now),
            (None, Some(asked_at)) => now - asked_at,
            (None, None) => Duration::ZERO,
        }
    }
}
