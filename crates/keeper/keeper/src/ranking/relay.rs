//! The [`Relay`] holds the scores that acceptors pass on from keepers that this one cannot hear.
//!
//! A liar cannot forge a score, but it can repeat an old one and call it new. So an incarnation of a
//! keeper counts as heard only when more acceptors say so than may lie. One of those is honest, so
//! the highest number among their scores is at least that recent.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use paxos::messages::Relayed;
use paxos::{AcceptorId, MemberId, Quorums, Score, Signed};

#[derive(Default)]
pub(crate) struct Relay {
    /// What each acceptor last relayed, and when.
    reports: BTreeMap<AcceptorId, (Vec<Relayed>, Duration)>,
}

impl Relay {
    pub fn hear(&mut self, from: AcceptorId, scores: Vec<Relayed>, now: Duration) {
        self.reports.insert(from, (scores, now));
    }

    /// Another acceptor has this position now, and must not be blamed for what the last one forged.
    pub fn forget(&mut self, position: AcceptorId) {
        self.reports.remove(&position);
    }

    /// The latest score of `keeper` that `is_genuine`, and its age, if that is under `age_max`.
    pub fn score(
        &self,
        (keeper, age_max): (MemberId, Duration),
        quorums: Quorums,
        mut is_genuine: impl FnMut(AcceptorId, &Signed<Score>) -> bool,
        now: Duration,
    ) -> Option<(Score, Duration)> {
        let mut reports = Vec::from_iter(self.reports.iter().filter_map(|(&from, (all, at))| {
            let Relayed { score, age } =
                all.iter().find(|it| it.score.unverified().keeper == keeper)?;
            Some((from, score, age.saturating_add(now - *at))).filter(|it| it.2 < age_max)
        }));
        reports.sort_by_key(|&(_, score, age)| (score.unverified().incarnation, age));
        let incarnations = reports
            .chunk_by_mut(|a, b| a.1.unverified().incarnation == b.1.unverified().incarnation);
        let (age, witnessed) = incarnations
            .filter_map(|it| Some((it.get(quorums.losses_tolerated())?.2, it)))
            .min_by_key(|&(age, _)| age)?;
        witnessed.sort_by_key(|(_, score, _)| Reverse(score.unverified().number));
        let (_, score, _) = witnessed.iter().find(|(from, score, _)| is_genuine(*from, score))?;
        Some((*score.unverified(), age))
    }
}

#[cfg(test)]
mod tests {
    use paxos::{ShardId, TestKey};

    use super::*;

    /// Each report is an acceptor's: the key, incarnation and number of its score, and the age in
    /// milliseconds. Returns the last three of the score that is believed.
    fn believed(reports: &[(u64, u64, u64, u64)]) -> Option<(u64, u64, u128)> {
        let (mut relay, keeper, now) = (Relay::default(), MemberId(7), Duration::ZERO);
        for (&(key, incarnation, number, age), from) in reports.iter().zip(1..) {
            let score = Score { keeper, incarnation, number, ..Score::default() };
            let score = TestKey(key).signer(ShardId(0)).sign(score);
            let relayed = Relayed { score, age: Duration::from_millis(age) };
            relay.hear(AcceptorId(from), vec![relayed; 3], now);
        }
        let is_genuine = |_, it: &_| TestKey(1).signer(ShardId(0)).verify(it).is_ok();
        let quorums = Quorums::new(7, 3, 5, 5).unwrap();
        let (score, age) =
            relay.score((keeper, Duration::from_secs(5)), quorums, is_genuine, now)?;
        Some((score.incarnation, score.number, age.as_millis()))
    }

    #[test]
    fn two_liars_can_neither_revive_a_keeper_nor_change_its_score() {
        let honest = [(1, 2, 8, 900), (1, 2, 9, 910), (1, 2, 8, 920)];
        let beside = |lie| believed(&[&honest[..], &[lie; 2]].concat());
        assert_eq!(believed(&[(1, 2, 9, 0); 2]), None, "they alone tell of it");
        assert_eq!(beside((1, 2, 9, 0)), Some((2, 9, 900)), "they call its last score new");
        assert_eq!(beside((1, 2, 3, 0)), Some((2, 9, 900)), "they repeat an earlier one");
        assert_eq!(beside((1, 1, 99, 0)), Some((2, 9, 920)), "or one of an earlier start");
        assert_eq!(beside((2, 2, 99, 0)), Some((2, 9, 900)), "they forge one");
    }
}
