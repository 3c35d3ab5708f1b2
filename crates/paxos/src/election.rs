//! [`Election`] tells a keeper when to campaign. Nothing here affects safety.
//!
//! Keepers do not watch the leader; they ask the acceptors, who hear its heartbeats. So a keeper
//! that is cut off from the leader alone, or from everyone, never finds a reason to unseat it.

use std::time::Duration;

use crate::messages::Probed;
use crate::{AcceptorId, Ballot, Quorums};

/// How far one campaign goes beyond what a threshold of acceptors has promised. Otherwise a single
/// one could claim the last ballot there is, and no leader could ever follow the next.
const LEAP_MAX: u64 = 1024;

#[derive(Clone, Debug)]
pub struct Election {
    quorums: Quorums,
    /// An answer older than this says nothing about the present.
    max_age: Duration,
    /// Each acceptor's last answer to a probe, and when it came.
    answers: Vec<Option<(Probed, Duration)>>,
    /// How much of the silence that each tells of has counted.
    witnessed: Vec<Duration>,
    highest: Ballot,
    /// The last that this keeper campaigned with.
    own: Ballot,
}

impl Election {
    pub fn new(quorums: Quorums, max_age: Duration) -> Self {
        Self {
            quorums,
            max_age,
            answers: vec![None; quorums.acceptors()],
            witnessed: vec![Duration::ZERO; quorums.acceptors()],
            highest: Ballot::default(),
            own: Ballot::default(),
        }
    }

    /// A silence counts only while this keeper was being answered promptly. Whatever holds up its
    /// own probes, such as a starved machine, may well be holding up the leader's heartbeats too.
    pub fn handle_probed(&mut self, from: AcceptorId, mut probed: Probed, now: Duration) {
        self.saw(probed.promised);
        let since_last = self.answers[from.index()].map(|(_, at)| now - at);
        let step = since_last.map_or(Duration::MAX, |gap| gap.min(self.max_age / 3));
        let witnessed = &mut self.witnessed[from.index()];
        *witnessed = witnessed.saturating_add(step).min(probed.leaderless_for);
        probed.leaderless_for = *witnessed;
        self.answers[from.index()] = Some((probed, now));
    }

    /// A new ballot means that someone has begun to campaign since the answers were given.
    pub fn saw(&mut self, ballot: Ballot) {
        if ballot > self.highest {
            self.highest = ballot;
            for (probed, _) in self.answers.iter_mut().flatten() {
                probed.leaderless_for = Duration::ZERO;
            }
        }
    }

    pub fn highest_ballot(&self) -> Ballot {
        self.highest
    }

    pub fn is_answering(&self, acceptor: AcceptorId, now: Duration) -> bool {
        self.answer(acceptor, now).is_some()
    }

    /// Whether a prepare quorum is in reach, and has had no leader for `patience`.
    pub fn is_vacant(&self, patience: Duration, now: Duration) -> bool {
        let answers = self.quorums.acceptor_ids().filter_map(|id| self.answer(id, now));
        answers.filter(|probed| probed.leaderless_for >= patience).count() >= self.quorums.prepare()
    }

    pub fn next_ballot(&mut self, nonce: u64) -> Ballot {
        let answers = self.answers.iter().flatten();
        let mut promised: Vec<u64> = answers.map(|(probed, _)| probed.promised.number).collect();
        promised.sort_unstable();
        let attested = promised.into_iter().rev().nth(self.quorums.threshold() - 1).unwrap_or(0);
        let credible = attested.max(self.own.number).saturating_add(LEAP_MAX);
        self.own = Ballot { number: self.highest.number.min(credible).saturating_add(1), nonce };
        self.highest = Ballot::default();
        self.saw(self.own);
        self.own
    }

    fn answer(&self, acceptor: AcceptorId, now: Duration) -> Option<Probed> {
        let (probed, at) = self.answers[acceptor.index()]?;
        (now - at <= self.max_age).then_some(probed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(700);

    /// How long after the leader's last heartbeat a keeper campaigns, if it is answered so often.
    fn campaigns_after(gap_millis: u64) -> u128 {
        let quorums = Quorums::new(7, 3, 5, 5).unwrap();
        let (mut election, mut now) = (Election::new(quorums, TIMEOUT / 2), Duration::ZERO);
        loop {
            let probed = Probed { promised: Ballot::default(), leaderless_for: now };
            quorums.acceptor_ids().for_each(|id| election.handle_probed(id, probed, now));
            if election.is_vacant(TIMEOUT, now) {
                return now.as_millis();
            }
            now += Duration::from_millis(gap_millis);
        }
    }

    #[test]
    fn a_keeper_that_is_held_up_itself_waits_longer_but_not_for_ever() {
        assert_eq!([50, 100, 500].map(campaigns_after), [700, 700, 3500]);
    }
}
