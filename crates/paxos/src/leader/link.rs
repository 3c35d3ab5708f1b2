//! A [`Link`] is what a leader knows about one incarnation of an acceptor.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::messages::Promise;
use crate::{AcceptorId, Inflights, Round, Share, Slot};

/// Dropped whole when the session breaks, so no vote outlives the incarnation that cast it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Link {
    pub id: AcceptorId,
    pub promise: Promise,
    pub standing: Standing,
    pub heard_at: Duration,
    /// The first round begun after the promise arrived.
    pub first_round: Round,
    pub answered: Round,
    pub damaged: Vec<Range<Slot>>,
    pub low_on_space: bool,
    pub inflow: Inflow,
    /// None during recovery, and for an acceptor whose log contradicts ours.
    pub inflights: Option<Inflights>,
    pub matched: Slot,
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

/// Shares on their way back to a recovering leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Inflow {
    /// Ascending by slot.
    pub shares: VecDeque<Share>,
    pub bytes: usize,
    /// The acceptor has sent all it can of the slots below this.
    pub end: Slot,
    /// The first slot of the fetch that is under way, and when it was asked for.
    pub asked: Option<(Slot, Duration)>,
}

impl Link {
    pub fn new(id: AcceptorId, promise: Promise, first_round: Round, now: Duration) -> Self {
        Self {
            id,
            standing: if promise.proven { Standing::Voting } else { Standing::Unconfirmed },
            heard_at: now,
            first_round,
            answered: Round::default(),
            damaged: promise.damaged.clone(),
            low_on_space: false,
            inflow: Inflow::default(),
            inflights: None,
            matched: Slot::default(),
            admission_end: Slot::default(),
            promise,
        }
    }

    pub fn is_voting(&self) -> bool {
        self.standing == Standing::Voting
    }

    /// Whether the incarnation came back with nothing at all, not even a trim point.
    pub fn came_empty(&self) -> bool {
        !self.is_voting() && self.promise.hard_state.chain().end() == Slot(0)
    }

    /// The end of the prefix it votes for. A share that it cannot read back is no vote.
    pub fn vote(&self, committed: Slot) -> Slot {
        let damage = self.damaged.iter().find(|slots| slots.end > committed);
        damage.map_or(self.matched, |slots| slots.start.min(self.matched))
    }

    /// How long it has owed us an answer that involves its disk.
    pub fn stalled_for(&self, now: Duration) -> Duration {
        match (&self.inflights, self.inflow.asked) {
            (Some(inflights), _) => inflights.stalled_for(now),
            (None, Some((_, asked_at))) => now - asked_at,
            (None, None) => Duration::ZERO,
        }
    }
}

impl Inflow {
    pub fn share(&self, slot: Slot) -> Option<&Share> {
        let index = self.shares.binary_search_by_key(&slot, |share| share.tag.slot).ok()?;
        self.shares.get(index)
    }

    pub fn discard_below(&mut self, slot: Slot) {
        while let Some(share) = self.shares.pop_front_if(|share| share.tag.slot < slot) {
            self.bytes -= share.body.len();
        }
    }
}
