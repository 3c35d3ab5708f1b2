//! [`Pace`] notices that this keeper's thread stands still for most of the time, and another's does not.
//!
//! A keeper makes one score in each tick in which it runs, so their numbers show that with no clock.
//! Stops of under three ticks do not show. A quota of CPU makes none as long, so its own load cannot.

use std::collections::BTreeMap;

use paxos::Score;

use super::order::SLOWER_RATIO;

// In ticks.
/// One stop counts for no more than an election timeout.
const STOP_MAX: u64 = 14;
/// It is outrun from this lead on, which takes six seconds if it runs for 20 ms in every 400.
const LEAD_MIN: u64 = 80;
const LEAD_MAX: u64 = 2 * LEAD_MIN;
/// A leader must have kept pace for so long. Otherwise leading may be what stops it, as it would the next.
const CALM_MIN: u64 = 28;

#[derive(Default)]
pub(crate) struct Pace {
    /// By incarnation.
    rivals: BTreeMap<u64, Rival>,
    /// For how long it has kept pace while serving in this term. That ends at `CALM_MIN`.
    calm: u64,
}

#[derive(Clone, Copy)]
struct Rival {
    number: u64,
    /// Its scores beyond [`SLOWER_RATIO`] for each of ours.
    lead: u64,
}

impl Pace {
    /// Once for each of this keeper's scores.
    pub fn observe(&mut self, others: impl Iterator<Item = Score>, serves: bool) {
        let updated = |it: Score| {
            let lead = self.rivals.get(&it.incarnation).map_or(0, |last| {
                let lead = last.lead + it.number.saturating_sub(last.number).min(STOP_MAX);
                lead.saturating_sub(SLOWER_RATIO.into()).min(LEAD_MAX)
            });
            (it.incarnation, Rival { number: it.number, lead })
        };
        self.rivals = others.map(updated).collect();
        if self.calm < CALM_MIN {
            self.calm = (self.calm + 1) * u64::from(self.rivals.values().all(|it| it.lead == 0));
        }
        self.calm *= u64::from(serves);
    }

    pub fn is_outrun(&self) -> bool {
        self.rivals.values().any(|it| it.lead >= LEAD_MIN)
    }

    /// Whether a leader's want of time is a reason to give way to `rival`.
    pub fn yields_to(&self, rival: &Score) -> bool {
        self.calm >= CALM_MIN
            && self.rivals.get(&rival.incarnation).is_some_and(|it| it.lead >= LEAD_MIN)
    }
}
