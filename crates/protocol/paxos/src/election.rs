//! [`Election`] tells a keeper when to campaign. Nothing here affects safety.
//!
//! Keepers do not watch the leader; they ask the acceptors, who hear its heartbeats. So a keeper
//! that is cut off from the leader alone, or from everyone, never finds a reason to unseat it.

use std::time::Duration;

use crate::ids::{AcceptorId, Ballot};
use crate::messages::Probed;
use crate::quorums::Quorums;
use crate::signed::{Signed, Signer, Statement, Unverified};

#[derive(Clone, Debug)]
pub struct Election {
    quorums: Quorums,
    signer: Signer,
    /// An answer older than this says nothing about the present.
    max_age: Duration,
    answers: Vec<Answer>,
    highest: Ballot,
}

/// An acceptor's last answer to a probe.
#[derive(Clone, Debug, Default)]
struct Answer {
    at: Option<Duration>,
    /// How much of the silence that it tells of has counted.
    witnessed: Duration,
    /// The same, but zero once a new ballot has been seen.
    leaderless_for: Duration,
    leader_has_left: bool,
    /// Unverified. None once a new ballot has been seen.
    promised: Option<Ballot>,
    /// After a bad signature, what it relays is ignored until then: checking it costs time.
    ignored_until: Duration,
}

impl Election {
    pub fn new(quorums: Quorums, signer: Signer, max_age: Duration) -> Self {
        let answers = vec![Answer::default(); quorums.positions().count()];
        Self { quorums, signer, max_age, answers, highest: Ballot::default() }
    }

    /// A silence counts only while this keeper was being answered promptly. Whatever holds up its
    /// own probes, such as a starved machine, may well be holding up the leader's heartbeats too.
    pub fn handle_probed(
        &mut self,
        from: AcceptorId,
        probed: &Probed,
        now: Duration,
    ) -> Result<(), Unverified> {
        if *probed.promised.unverified() > self.highest
            && let Some(&promised) = self.verify(from, &probed.promised, now)?
        {
            self.saw(promised);
        }
        let answer = &mut self.answers[from.index()];
        let step = answer.at.map_or(Duration::MAX, |at| (now - at).min(self.max_age / 3));
        answer.witnessed = answer.witnessed.saturating_add(step).min(probed.leaderless_for);
        (answer.at, answer.leaderless_for) = (Some(now), answer.witnessed);
        answer.promised = Some(*probed.promised.unverified());
        answer.leader_has_left =
            probed.leader_has_left && *probed.promised.unverified() == self.highest;
        Ok(())
    }

    /// Verifies what an acceptor has relayed. None if that acceptor is being ignored for now.
    pub fn verify<'a, T: Statement>(
        &mut self,
        from: AcceptorId,
        signed: &'a Signed<T>,
        now: Duration,
    ) -> Result<Option<&'a T>, Unverified> {
        let answer = &mut self.answers[from.index()];
        let verified = (now >= answer.ignored_until).then(|| self.signer.verify(signed));
        verified.transpose().inspect_err(|_| answer.ignored_until = now + self.max_age)
    }

    /// Another acceptor has this position now.
    pub fn forget(&mut self, position: AcceptorId) {
        self.answers[position.index()] = Answer::default();
    }

    /// A new ballot means that someone has begun to campaign since the answers were given.
    pub fn saw(&mut self, ballot: Ballot) {
        if ballot > self.highest {
            self.highest = ballot;
            for answer in &mut self.answers {
                (answer.leaderless_for, answer.leader_has_left) = (Duration::ZERO, false);
                answer.promised = None;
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
        self.quorum_says(|answer| answer.leaderless_for >= patience, now)
    }

    /// Whether a prepare quorum has seen the keeper with the highest ballot close its connection.
    pub fn leader_has_left(&self, now: Duration) -> bool {
        self.quorum_says(|answer| answer.leader_has_left, now)
    }

    /// Whether a prepare quorum has promised `ballot`, and no later one.
    pub fn is_promised(&self, ballot: Ballot, now: Duration) -> bool {
        self.quorum_says(|answer| answer.promised == Some(ballot), now)
    }

    pub fn next_ballot(&mut self, nonce: u64) -> Ballot {
        self.saw(Ballot { number: self.highest.number.saturating_add(1), nonce });
        self.highest
    }

    fn quorum_says(&self, holds: impl Fn(&Answer) -> bool, now: Duration) -> bool {
        let answers = self.quorums.acceptor_ids().filter_map(|id| self.answer(id, now));
        answers.filter(|answer| holds(answer)).count() >= self.quorums.prepare()
    }

    fn answer(&self, acceptor: AcceptorId, now: Duration) -> Option<&Answer> {
        let answer = &self.answers[acceptor.index()];
        (now - answer.at? <= self.max_age).then_some(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::ShardId;
    use crate::signed::TestKey;

    const TIMEOUT: Duration = Duration::from_millis(700);

    fn election() -> Election {
        Election::new(Quorums::new(7, 3, 5, 5).unwrap(), TestKey(1).signer(ShardId(0)), TIMEOUT / 2)
    }

    /// How long after the leader's last heartbeat a keeper campaigns, if it is answered so often.
    fn campaigns_after(gap_millis: u64) -> u128 {
        let (mut election, mut now) = (election(), Duration::ZERO);
        loop {
            let probed = Probed { leaderless_for: now, ..Probed::default() };
            for id in election.quorums.acceptor_ids() {
                election.handle_probed(id, &probed, now).unwrap();
            }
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

    #[test]
    fn only_a_signed_ballot_raises_the_next() {
        let mut election = election();
        for (acceptor, key, number, result) in
            [(1, 1, 8, Ok(())), (2, 2, u64::MAX, Err(Unverified::Forged))]
        {
            let promised = TestKey(key).signer(ShardId(0)).sign(Ballot { number, nonce: 1 });
            let probed = Probed { promised, leaderless_for: TIMEOUT, ..Probed::default() };
            assert_eq!(election.handle_probed(AcceptorId(acceptor), &probed, TIMEOUT), result);
        }
        assert_eq!(election.next_ballot(0).number, 9);
    }
}
