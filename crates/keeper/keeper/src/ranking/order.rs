//! The one comparison of scores. Every keeper applies it to the same scores, so all reach the same
//! verdict, on either side of a cut.

use std::cmp::{Ordering, Reverse};
use std::fmt;
use std::time::Duration;

use paxos::{Ability, KeeperId, Reading, Score};

use super::limits::Limits;
use crate::status::Trouble;

/// One probe is far slower than another if it takes so many times as long.
pub(super) const SLOWER_RATIO: u32 = 3;
/// Each handover for want of values divides their number by this, so there are few.
const MISSING_RATIO: u64 = 4;
/// A standby that falls behind for a moment is fed headers alone. A leader rebuilds this many values
/// from the acceptors in a few round trips, and serves meanwhile.
const FEW_VALUES: u64 = 1024;
/// Scores are up to a tick old, so keepers that are both current may seem this far apart.
const NEAR_SLOTS: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    Disk,
    Link,
}

/// What makes a leader plainly worse than a rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    Ability(&'static str),
    Speed(Resource),
}

/// The order in which keepers get their turn to lead.
pub(crate) fn sort_best_first(keepers: &mut [(KeeperId, Score)]) {
    let furthest = keepers.iter().map(|(_, it)| it.committed).max().unwrap_or_default();
    keepers.sort_by_key(|&(id, it)| {
        let Ability { works, has_votes, takes_reads, .. } = it.ability;
        let missing = it.missing_values.unwrap_or(u64::MAX).checked_ilog(MISSING_RATIO);
        let behind = ((furthest - it.committed) / NEAR_SLOTS).checked_ilog2();
        let ability = (Reverse((works, has_votes, takes_reads)), missing, Reverse(it.ability));
        (ability, it.is_impaired, it.vain_terms, it.is_starting, behind, id)
    });
}

/// Why `rival` would plainly lead better than `leader`, if it would.
pub(crate) fn lack_of(leader: &Score, rival: &Score, limits: &Limits) -> Option<Lack> {
    let (own, its) = (leader.ability, rival.ability);
    // An overload can also make a disk seem hung, or a link seem cut. But no job queues for ever.
    let is_unproven = |it: Resource| it.is_blocked(leader, limits) && !it.of(rival).passes_trial;
    if Resource::BOTH.into_iter().any(is_unproven) && leader.disk.time < limits.long / 2 {
        return None;
    }
    // Without one of these nothing is served, so the first difference decides.
    let needs = [
        (own.works, its.works, "its disk has hung, or has no room to catch up"),
        (own.has_votes, its.has_votes, "too few acceptors take its writes"),
        (own.takes_reads, its.takes_reads, "it has much to fetch"),
    ];
    for (own, theirs, lack) in needs {
        match own.cmp(&theirs) {
            Ordering::Less => return Some(Lack::Ability(lack)),
            Ordering::Equal if its.works => {}
            Ordering::Equal | Ordering::Greater => return None,
        }
    }
    let counts = leader.missing_values.zip(rival.missing_values);
    let lacks_more = counts.is_some_and(|(own, its)| its < own / MISSING_RATIO);
    if !own.takes_reads {
        return lacks_more.then_some(Lack::Ability("it has much to fetch"));
    }
    // In the rest, the rival must be no worse in any way, and better in one.
    let is_worse = own.is_current && !its.is_current
        || own.is_whole && !is_nearly_whole(rival)
        || own.takes_puts && !its.takes_puts
        || Resource::BOTH.iter().any(|&it| is_far_slower(it, rival, leader, limits));
    let slowness = |it: Resource| {
        (it.of(rival).passes_trial && is_far_slower(it, leader, rival, limits), Lack::Speed(it))
    };
    // A few missing values are overlooked only beside a slow leader, which may be unable to send them.
    let is_as_whole = own.is_whole <= its.is_whole;
    // A leader serves while it fetches. One that lost the lead for slowness only seems quick while idle.
    let has_more = (!own.is_whole && its.is_whole || lacks_more) && !rival.is_impaired;
    let lacks = [
        slowness(Resource::Disk),
        slowness(Resource::Link),
        (!own.is_current && its.is_current && is_as_whole, Lack::Ability("it has much to recover")),
        (has_more, Lack::Ability("it has much to fetch")),
        // Equal disks fill moments apart, so the rival needs a margin.
        (
            !own.takes_puts && its.takes_puts && rival.has_room && is_as_whole,
            Lack::Ability("low on space"),
        ),
    ];
    lacks.into_iter().find(|&(is_so, _)| is_so && !is_worse).map(|(_, lack)| lack)
}

/// The same across a cut. A leader cannot be fed there what it has missed, and rebuilds it from the
/// acceptors while it serves. So that is held against it only if it cannot serve meanwhile, and the
/// rival `is_awaited` by clients.
pub(crate) fn lack_across_a_cut(
    leader: &Score,
    (rival, is_awaited): (&Score, bool),
    limits: &Limits,
) -> Option<Lack> {
    let mut leader = *leader;
    leader.ability.takes_reads |= !is_awaited;
    if leader.ability.takes_reads {
        leader.ability.is_current |= rival.ability.is_current;
        leader.ability.is_whole |= rival.ability.is_whole;
        leader.missing_values = None;
    }
    lack_of(&leader, rival, limits)
}

pub(super) fn is_nearly_whole(score: &Score) -> bool {
    score.ability.is_whole || score.missing_values.is_some_and(|it| it <= FEW_VALUES)
}

pub(crate) fn is_far_slower(
    resource: Resource,
    one: &Score,
    other: &Score,
    limits: &Limits,
) -> bool {
    // An acceptor that is far from everyone must not make two liars enough.
    let is_its_own =
        resource == Resource::Disk || limits.spoil_quorum(one.late.without(other.distant).len());
    resource.is_slow(one, limits)
        && resource.of(other).time < resource.of(one).time / SLOWER_RATIO
        && is_its_own
}

impl Resource {
    pub const BOTH: [Self; 2] = [Self::Disk, Self::Link];

    pub fn of(self, score: &Score) -> Reading {
        match self {
            Self::Disk => score.disk,
            Self::Link => score.link,
        }
    }

    pub fn of_mut(self, score: &mut Score) -> &mut Reading {
        match self {
            Self::Disk => &mut score.disk,
            Self::Link => &mut score.link,
        }
    }

    pub fn slow_time(self, limits: &Limits) -> Duration {
        match self {
            Self::Disk => limits.slow_disk,
            Self::Link => limits.slow_link,
        }
    }

    pub fn is_slow(self, score: &Score, limits: &Limits) -> bool {
        self.of(score).time > self.slow_time(limits)
    }

    /// So slow that it costs the keeper its [`Ability`].
    pub fn is_blocked(self, score: &Score, limits: &Limits) -> bool {
        match self {
            Self::Disk => score.disk.time > limits.hung,
            Self::Link => !score.ability.has_votes && score.link.time > limits.wait,
        }
    }

    pub fn trouble(self) -> Trouble {
        match self {
            Self::Disk => Trouble::SlowDisk,
            Self::Link => Trouble::SlowLink,
        }
    }
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ability(lack) => f.write_str(lack),
            Self::Speed(resource) => resource.trouble().fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use paxos::Quorums;

    use super::*;

    fn lack(leader: &Score, rival: &Score) -> Option<Lack> {
        let quorums = Quorums::new(7, 3, 5, 5).unwrap();
        lack_of(leader, rival, &Limits::of(quorums, Duration::from_millis(700)))
    }

    /// Each of the six low `bits` is a part of its ability. It passes any trial.
    fn score(bits: u8, disk_millis: u64) -> Score {
        let [works, has_votes, takes_reads, is_current, is_whole, takes_puts] =
            std::array::from_fn(|bit| bits >> bit & 1 == 1);
        let time = Duration::from_millis(disk_millis);
        Score {
            ability: Ability { works, has_votes, takes_reads, is_current, is_whole, takes_puts },
            has_room: takes_puts,
            disk: Reading { time, passes_trial: true, ..Reading::default() },
            ..Score::default()
        }
    }

    #[test]
    fn a_rival_must_be_far_quicker_than_a_leader_that_is_slow() {
        let lacks = [(240, 1), (300, 110), (300, 90)]
            .map(|(leader, rival)| lack(&score(63, leader), &score(63, rival)));
        assert_eq!(lacks, [None, None, Some(Lack::Speed(Resource::Disk))]);
    }

    #[test]
    fn a_rival_must_lack_far_fewer_values() {
        let lacking = |values| Score { missing_values: Some(values), ..score(0b10_1111, 1) };
        let lacks = [400, 100, 99].map(|values| lack(&lacking(400), &lacking(values)));
        assert_eq!(lacks, [None, None, Some(Lack::Ability("it has much to fetch"))]);
    }

    #[test]
    fn a_few_missing_values_are_overlooked_only_beside_a_slow_leader() {
        let lacking = |values| Score { missing_values: values, ..score(0b10_1111, 1) };
        let lacks = [Some(FEW_VALUES), Some(FEW_VALUES + 1), None]
            .map(|values| lack(&score(63, 300), &lacking(values)));
        assert_eq!(lacks, [Some(Lack::Speed(Resource::Disk)), None, None]);
        assert_eq!(lack(&lacking(Some(1)), &score(63, 300)), None);
        for behind_or_full in [0b11_0111, 0b01_1111] {
            assert_eq!(lack(&score(behind_or_full, 1), &lacking(Some(1))), None);
        }
    }

    #[test]
    fn the_lead_cannot_go_round_while_the_scores_stay_the_same() {
        let mut scores =
            Vec::from_iter((0..64).flat_map(|bits| [1, 300].map(|it| score(bits, it))));
        while !scores.is_empty() {
            let rivals = scores.clone();
            scores.retain(|leader| rivals.iter().any(|rival| lack(leader, rival).is_some()));
            assert!(scores.len() < rivals.len(), "each of these loses to another: {scores:?}");
        }
    }
}
