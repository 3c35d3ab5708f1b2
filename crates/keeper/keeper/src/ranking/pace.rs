//! [`Pace`] notices that this keeper's thread stands still for most of the time, and another's does not.
//!
//! A keeper makes one score in each tick in which it runs, so the others' numbers show that they run.
//! Stops of under three ticks do not show. A quota of CPU makes none as long, so its own load cannot.

use std::collections::BTreeMap;
use std::time::Duration;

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
    /// The same lead, of its own clock. A rival with a shorter `election_timeout` makes more scores anyway.
    clock_lead: u64,
    observed_at: Duration,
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
    pub fn observe(
        &mut self,
        others: impl Iterator<Item = Score>,
        serves: bool,
        tick: Duration,
        now: Duration,
    ) {
        let gap = now - std::mem::replace(&mut self.observed_at, now);
        self.clock_lead = next_lead(self.clock_lead, gap.div_duration_f64(tick).ceil() as u64);
        let updated = |it: Score| {
            let last = self.rivals.get(&it.incarnation);
            let lead =
                last.map_or(0, |last| next_lead(last.lead, it.number.saturating_sub(last.number)));
            (it.incarnation, Rival { number: it.number, lead })
        };
        self.rivals = others.map(updated).collect();
        if self.calm < CALM_MIN {
            self.calm = (self.calm + 1) * u64::from(self.clock_lead == 0);
        }
        self.calm *= u64::from(serves);
    }

    pub fn is_outrun(&self) -> bool {
        self.rivals.values().any(|it| self.is_far_behind(it))
    }

    /// Whether a leader's want of time is a reason to give way to `rival`.
    pub fn yields_to(&self, rival: &Score) -> bool {
        self.calm >= CALM_MIN
            && self.rivals.get(&rival.incarnation).is_some_and(|it| self.is_far_behind(it))
    }

    fn is_far_behind(&self, rival: &Rival) -> bool {
        rival.lead.min(self.clock_lead) >= LEAD_MIN
    }
}

/// After one of our scores, for which another count has gone on by so many `ticks`.
fn next_lead(lead: u64, ticks: u64) -> u64 {
    (lead + ticks.min(STOP_MAX)).saturating_sub(SLOWER_RATIO.into()).min(LEAD_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// TQ2.
    #[test]
    fn a_rival_with_shorter_ticks_outruns_only_a_keeper_that_stands_still() {
        let tick = Duration::from_millis(50);
        let is_outrun = |ticks_between_scores: u32| {
            let mut pace = Pace::default();
            for step in 0..100 {
                let rival = Score { number: u64::from(step) * 8, ..Score::default() };
                pace.observe([rival].into_iter(), true, tick, tick * ticks_between_scores * step);
            }
            pace.is_outrun()
        };
        assert_eq!([1, 8].map(is_outrun), [false, true]);
    }

    #[test]
    fn only_a_leader_that_once_kept_pace_yields() {
        let tick = Duration::from_millis(50);
        let yields = |calm_scores: u32| {
            let (mut pace, mut ticks, mut rival) = (Pace::default(), 0, Score::default());
            for score in 0..calm_scores + 100 {
                ticks += if score < calm_scores { 1 } else { 8 };
                rival.number = ticks.into();
                pace.observe([rival].into_iter(), true, tick, tick * ticks);
            }
            assert!(pace.is_outrun());
            pace.yields_to(&rival)
        };
        assert_eq!([0, 50].map(yields), [false, true]);
    }
}
