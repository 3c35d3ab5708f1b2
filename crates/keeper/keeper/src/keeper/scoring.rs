//! Once a tick, a keeper gathers the others' scores, makes its own, and sends out the next probe.

use std::time::Duration;

use paxos::messages::Probe;
use paxos::{Ability, Ballot, KeeperId, Rank, Request, Score, Unverified};

use super::parts::Keeper;
use crate::ranking::Scene;
use crate::status::Offence;
use crate::term::Term;

/// Longer than the keeper with the last turn waits, so that the others campaign meanwhile.
const STARTING_TIMEOUTS: u32 = 3;

/// On a congested link, a lost packet holds up its connection for up to about this long.
const GAP_ROUND_TRIPS: u32 = 4;

impl Keeper {
    pub(super) fn score(&mut self, elapsed: Duration, now: Duration) {
        let hears_all = self.gather_scores(now);
        let (term, limits) = (self.term.as_ref(), &self.limits);
        let disk_wait =
            self.bottleneck.sample(&self.log, term.and_then(Term::held), &self.probe, limits);

        let ability = self.ability();
        let (term, reader) = (self.term.as_ref(), self.log.reader());
        let member = self.members.membership().keeper(self.settings.id);
        let mut own = Score {
            keeper: member.map(|it| it.id).unwrap_or_default(),
            incarnation: self.score.incarnation,
            number: self.score.number + 1,
            ballot: term.map(|it| it.lead().ballot),
            holds_on: self.holds_on(now),
            is_candidate: self.is_eligible(now),
            ability,
            has_room: reader.usage().has_room,
            missing_values: if ability.is_whole { Some(0) } else { reader.known_missing_count() },
            committed: self.log.committed().end(),
            is_starting: self.has_just_started(now) || reader.snapshot().live().is_none(),
            vain_terms: self.candidacy.vain_terms,
            ..Score::default()
        };
        let scene = Scene {
            limits: &self.limits,
            probe: &self.probe,
            log: &self.log,
            others: &Vec::from_iter(self.others(now).map(|(_, score)| score)),
            leader: self.other_leader(now).map(|(score, _)| score),
            is_settled_leader: term.is_some_and(|it| it.lead().serving) && ability.is_whole,
            is_short_of_credit: term.is_some_and(|it| it.is_window_full(now)),
            is_outdone: self.quicker_keepers(now).next().is_some(),
            disk_wait,
            elapsed,
        };
        let [disk_padding, link_padding] = self.scorer.complete(&mut own, &scene);
        self.score = own;
        tracing::trace!(target: "scores", leads = own.ballot.is_some(), disk_padding, link_padding, "{own}");

        if own.ballot.is_some() && disk_padding > 0 {
            self.probe.hasten_disk_padding();
        }
        let end = self.others(now).map(|(_, it)| it.committed).fold(self.log.end(), Ord::max);
        self.probe.sync(disk_padding, elapsed, (&self.log, end), &mut self.out);
        let padding = self.probe.send(link_padding, elapsed);
        let score = self.settings.signer().sign(own);
        for (id, _) in self.members.membership().positions() {
            // A term learns of later openings from the promises.
            let latest = Rank(Ballot { number: u64::MAX, nonce: 0 }, 0);
            let probe = Probe {
                known: if own.ballot.is_some() { latest } else { self.members.rank_seen_from(id) },
                sent_at: self.probe.clock(),
                score,
                wants_scores: !hears_all,
                padding: padding[id.index()].clone(),
            };
            self.out.request(id, Request::Probe(Box::new(probe)));
        }
    }

    /// The other keepers' scores, as far as those are fresh.
    pub(super) fn others(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Score)> {
        let age_max = self.settings.tuning.election_timeout / 2;
        self.scores(now).filter(move |&(.., age)| age <= age_max).map(|(id, score, _)| (id, score))
    }

    /// The score of another keeper that has the highest ballot, and its age. If that keeper's link
    /// was congested, gaps are to be expected.
    pub(super) fn other_leader(&self, now: Duration) -> Option<(Score, Duration)> {
        let usual = self.settings.tuning.election_timeout / 2;
        let gap = |it: &Score| it.link.time.min(self.limits.grace) * GAP_ROUND_TRIPS;
        (self.scores(now).map(|(_, score, age)| (score, age)))
            .filter(|(it, age)| *age <= usual + gap(it))
            .filter(|(it, _)| it.ballot.is_some_and(|ballot| self.is_in_force(ballot, now)))
            .max_by_key(|(it, _)| it.ballot)
    }

    /// It could commit a write now, if it led and had room.
    pub(super) fn is_fit(&self) -> bool {
        let quorums = self.settings.quorums;
        let answering = quorums.acceptor_ids().filter(|&id| self.probe.is_answering(id));
        self.may_lead()
            && self.score.ability.works
            && self.log.reader().is_whole()
            && answering.count() >= quorums.accept()
    }

    pub(super) fn has_just_started(&self, now: Duration) -> bool {
        now - self.started_at < self.settings.tuning.election_timeout * STARTING_TIMEOUTS
    }

    /// Each other keeper's last score, from itself or through the acceptors, and its age.
    fn scores(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Score, Duration)> {
        self.settings.keeper_ids().filter(|&id| id != self.settings.id).filter_map(move |id| {
            let direct = self.peers.last_heartbeat(id).map(|(it, at)| (it.score, at));
            let heard = direct.into_iter().chain(self.relayed.get(&id).copied());
            heard.max_by_key(|&(_, at)| at).map(|(score, at)| (id, score, now - at))
        })
    }

    /// Takes in what acceptors have relayed. Returns whether every keeper is heard without them.
    fn gather_scores(&mut self, now: Duration) -> bool {
        self.relayed.clear();
        let mut hears_all = true;
        for (id, member) in self.members.membership().places() {
            let silence = self.peers.last_heartbeat(id).map_or(Duration::MAX, |(_, at)| now - at);
            if id == self.settings.id || silence < self.limits.tick * 2 {
                continue;
            }
            hears_all = false;
            let is_genuine = |from, score: &_| {
                let verified = self.election.verify::<Score>(from, score, now);
                if verified == Err(Unverified::Forged) {
                    self.liars.accuse(from, Offence::ForgedSignature);
                }
                matches!(verified, Ok(Some(_)))
            };
            let wanted = (member.id, silence.min(self.limits.memory));
            let heard = self.relay.score(wanted, self.settings.quorums, is_genuine, now);
            self.relayed
                .extend(heard.and_then(|(it, age)| Some((id, (it, now.checked_sub(age)?)))));
        }
        hears_all
    }

    fn ability(&mut self) -> Ability {
        let (reader, term) = (self.log.reader(), self.term.as_ref());
        let is_whole = reader.is_whole();
        let wanted = &mut self.candidacy.wanted_bytes;
        let next_bytes = term.map(Term::wanted_value_bytes).filter(|&it| it > 0);
        *wanted = if is_whole { 0 } else { next_bytes.unwrap_or(*wanted) };
        // Entries that wait to be written count too, so even no values at all may be too many.
        let is_cramped = (*wanted > 0 || !term.is_some_and(|it| it.lead().serving))
            && !reader.can_take_values(*wanted);
        let has_quorum = |needs_space| {
            self.members.membership().votes(self.probe.voters(needs_space))
                >= self.settings.quorums.accept()
        };
        let behind = self.peers.committed() - self.log.committed().end();
        // Its disk is idle, and seems quick. But recovery would write all that it lacks, past the bound.
        let is_held_back = term.is_none() && behind > 0 && self.log.is_at_bound();
        Ability {
            works: !self.probe.is_hung() && !is_cramped,
            has_votes: has_quorum(false),
            takes_reads: reader.has_all_rows() && !reader.lacks_room_for_values(),
            is_current: behind <= self.settings.tuning.window_slots as u64
                && !is_held_back
                && !self.log.is_loading(&self.settings.machine),
            is_whole,
            takes_puts: !reader.usage().low_on_space && has_quorum(true),
        }
    }
}
