//! When a keeper begins and stops leading. See `docs/leadership.md`. Nothing here bears on safety.

use std::time::Duration;

use paxos::leader::Shortfall;
use paxos::{Ballot, KeeperId, MemberId, Score, Slot};
use rand::Rng;

use super::parts::{Keeper, context};
use crate::messages::{Lead, Message};
use crate::ranking::{Lack, Resource, lack_across_a_cut, lack_of, sort_best_first};
use crate::term::{Context, Term};

/// After every other keeper, even by a clock that runs twice as fast.
const LAST_TURN: u32 = 14;

/// Waits stop doubling at 64 times their length.
const VAIN_TERMS_MAX: u8 = 6;

/// Each try stops reads for a moment, and a disk that is slow to empty may never get ahead of the trim point.
const RETAKES_MAX: u8 = 3;

impl Keeper {
    /// Once a tick. A leader that has been plainly worse than a rival for a while hands over. If it
    /// does not, or its order is lost, the rival campaigns unasked.
    pub(super) fn rank(&mut self, elapsed: Duration, now: Duration) {
        self.weigh_stalls(now);
        let own = self.term.is_some().then_some(self.score);
        let leader = own.or_else(|| Some(self.other_leader(now)?.0));
        let rivals = Vec::from_iter(self.candidates(now).into_iter().filter_map(|(id, rival)| {
            Some((id, self.lack_beside(&leader?, (id, &rival), now)?, rival))
        }));
        let (candidacy, ballot) = (&mut self.candidacy, leader.and_then(|it| it.ballot));
        if std::mem::replace(&mut candidacy.ranked, ballot) != ballot {
            candidacy.outranked_for = Duration::ZERO;
        }
        // It runs down as fast as up, so that a moment's lapse of the rival does not restart the wait.
        candidacy.outranked_for = match rivals.first() {
            Some(_) => candidacy.outranked_for + elapsed,
            None => candidacy.outranked_for.saturating_sub(elapsed),
        };
        let outranked_for = candidacy.outranked_for;
        let lack = rivals.first().map(|&(_, lack, _)| lack);
        candidacy.lack = lack.or(candidacy.lack.filter(|_| !outranked_for.is_zero()));

        let serves = self.peers.leader(now).is_some_and(|(_, lead)| lead.serving);
        candidacy.calm_for = (candidacy.calm_for + elapsed) * u32::from(serves && lack.is_none());
        if candidacy.calm_for > self.limits.memory || serves && own.is_some() {
            (candidacy.vain_terms, candidacy.takeover, candidacy.deposed) = (0, None, None);
        }

        for (turn, (heir, lack, rival)) in (1..).zip(rivals) {
            let wait = match lack {
                Lack::Ability(_) => self.limits.grace,
                Lack::Speed(_) => self.limits.wait,
            };
            let Some(overdue) = outranked_for.checked_sub(doubled(wait, rival.vain_terms)) else {
                continue;
            };
            // A transfer crosses a slow link twice, with the last shares and with the order. The less
            // hope that leaves of its ending in time, the less it is waited for.
            let head_start = match (lack, leader) {
                (Lack::Speed(Resource::Link), Some(leader)) => leader.link.time * 2,
                _ => Duration::ZERO,
            };
            let overdue = overdue + head_start.min(self.limits.tick * 8);
            if own.is_some() && self.peers.others(now).any(|(id, _)| id == heir) {
                return self.give_way((heir, rival), lack, now);
            } else if heir == self.settings.id && overdue >= self.limits.tick * 8 * turn {
                let leader = leader.unwrap_or_default();
                tracing::warn!(trouble = %lack, %leader, own = %rival, "taking over from a leader that does worse");
                return self.take_over(leader, RETAKES_MAX, now);
            }
        }
    }

    /// Tells the others of this thread's stalls. If it leads, it gives way to one that has far fewer.
    fn weigh_stalls(&mut self, now: Duration) {
        let (delay, own) = (self.health.own(), &self.score);
        if !delay.mean.is_zero() && (self.settings.is_upgraded)() {
            for id in self.settings.keeper_ids().filter(|&id| id != self.settings.id) {
                self.out.send(id, Message::Delay(delay));
            }
        }
        let serves = self.term.as_ref().is_some_and(|it| it.lead().serving);
        if !serves || self.health.may_blame_the_lead(now) {
            return;
        }
        let is_no_worse = |(_, rival): &(KeeperId, Score)| {
            rival.is_candidate
                && !rival.is_impaired
                && rival.ability >= own.ability
                && lack_of(rival, own, &self.limits).is_none()
        };
        let mut heirs = Vec::from_iter(self.quicker_keepers(now).filter(is_no_worse));
        sort_best_first(&mut heirs);
        if let Some(&heir) = heirs.first() {
            self.give_way(heir, Lack::Ability("it keeps standing still"), now);
        }
    }

    /// Those whose threads add far less delay. One that has just stood still knows only old scores, so
    /// these may be older than the ones that are ranked. Before the upgrade, no keeper tells its delay.
    pub(super) fn quicker_keepers(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Score)> {
        let others = self.settings.keeper_ids().filter(|&id| id != self.settings.id);
        others.filter_map(move |id| {
            let (heartbeat, heard_at) = self.peers.last_heartbeat(id)?;
            let is_known = now - heard_at <= self.limits.silence && !heartbeat.score.is_starting;
            (is_known && self.health.is_outdone_by(id, now) && (self.settings.is_upgraded)())
                .then_some((id, heartbeat.score))
        })
    }

    /// Keepers fill a vacancy in the order of their scores, so that they rarely duel.
    pub(super) fn campaign_if_due(&mut self, now: Duration) {
        if self.term.is_some() {
            return;
        }
        if let Some((leader, retakes)) = self.retaken_lead(now) {
            tracing::warn!(%leader, "taking over again from a leader that came back meanwhile");
            return self.take_over(leader, retakes - 1, now);
        }
        let timeout = self.settings.tuning.election_timeout;
        // One that has only just started has yet to hear of better keepers.
        let has_left = self.election.leader_has_left(now) && now - self.started_at > timeout;
        let patience = if has_left { Duration::ZERO } else { timeout };
        // Its takeover was cut short, as by having to start over at the trim point.
        let goes_on = self.candidacy.takeover == Some(self.election.highest_ballot());
        if !(goes_on || self.election.is_vacant(patience, now)) || !self.is_eligible(now) {
            return;
        }
        // A leader whose connections were only reset is still heard.
        let is_taken = self.other_leader(now).is_some_and(|(leader, age)| {
            leader.holds_on && (!has_left || age < self.limits.tick * 3 / 2)
        });
        let mut better = self.candidates(now);
        better.truncate(better.iter().take_while(|(id, _)| *id != self.settings.id).count());
        // A long recovery that is soon given up would only make the better keeper's wait begin anew.
        let is_outdone =
            !self.score.ability.is_current && better.iter().any(|(_, it)| it.ability.is_current);
        // If it led, it could not be told that its move is cancelled, nor find a successor.
        let is_lone_newcomer = self.members.membership().newcomer == Some(self.settings.id)
            && self.peers.others(now).next().is_none();
        let turn = if is_lone_newcomer { LAST_TURN } else { better.len() as u32 };
        let has_turn = self.election.is_vacant(patience + timeout / 2 * turn, now);
        if goes_on || has_turn && !is_taken && !is_outdone {
            tracing::info!(leader_hung_up = has_left, turn, own = %self.score, "the lead is vacant");
            self.campaign(now);
        }
    }

    fn take_over(&mut self, leader: Score, retakes: u8, now: Duration) {
        leader.ballot.into_iter().for_each(|ballot| self.election.saw(ballot));
        self.campaign(now);
        self.candidacy.takeover = self.score.ballot;
        self.candidacy.deposed =
            (!self.hears(leader.keeper, now)).then_some((leader.keeper, retakes));
    }

    /// The leader that it deposed, if that one came back while this keeper was starting over. Across a
    /// cut only leading refills a store, so an empty one would rank last for as long as the cut lasts.
    fn retaken_lead(&self, now: Duration) -> Option<(Score, u8)> {
        let (deposed, retakes) = self.candidacy.deposed?;
        let (leader, _) = self.other_leader(now).filter(|(it, _)| it.keeper == deposed)?;
        let is_recent = now - self.started_at <= self.limits.memory;
        (retakes > 0 && is_recent && !self.hears(deposed, now) && self.is_eligible(now))
            .then_some((leader, retakes))
    }

    fn hears(&self, keeper: MemberId, now: Duration) -> bool {
        self.peers.others(now).any(|(_, it)| it.score.keeper == keeper)
    }

    pub(super) fn campaign(&mut self, now: Duration) {
        let known = self.members.opening().expect("only a keeper that may lead campaigns");
        self.election.saw(known.ballot);
        let ballot = self.election.next_ballot(self.rng.next_u64());
        tracing::info!(%ballot, committed = %self.log.committed().end(), "campaigning");
        self.term = Some(Term::new(ballot, &known, &self.log, &self.settings, now));
        (self.score.ballot, self.score.holds_on) = (Some(ballot), true);
        self.candidacy.takeover = self.candidacy.lack.take().map(|_| ballot);
        self.term_begun_at = self.probe.clock();
        self.scorer.begin_term(self.probe.clock());
    }

    /// A campaign that has to start over at `trim` goes on, unless another keeper need not start over.
    pub(super) fn keep_campaign(&mut self, trim: Slot, now: Duration) {
        let is_no_worse = trim > Slot(0) && self.others(now).all(|(_, it)| it.committed <= trim);
        if let Some(term) = self.term.as_ref().filter(|_| is_no_worse) {
            self.candidacy.takeover = Some(term.lead().ballot);
        }
    }

    pub(super) fn transfer_leadership(&mut self, to: Option<KeeperId>, now: Duration) {
        let fit = self.peers.successors(now).into_iter().find(|&id| to.is_none_or(|to| to == id));
        if let (Some(term), Some(to)) = (&mut self.term, fit) {
            term.transfer_leadership(to, false, context!(self, now));
        }
    }

    pub(super) fn transfer_leadership_if_due(&mut self, now: Duration) {
        if self.is_retired(now) {
            self.transfer_leadership(None, now);
        }
        let Some(term) = self.term.as_mut().filter(|term| term.lead().closing) else { return };
        let (ballot, cx) = (term.lead().ballot, context!(self, now));
        if let Some(successor) = term.successor(cx) {
            self.end_term(now);
            self.abstain_until = now + self.settings.tuning.election_timeout / 2;
            self.out.send(successor, Message::TakeOver(ballot));
        }
    }

    pub(super) fn resign_if_due(&mut self, now: Duration) {
        let Some(term) = &self.term else { return };
        let (leader, stall) = (term.leader(), self.settings.timing().stall);
        let rival = leader.outbid_by().max(self.peers.leader(now).map(|(_, lead)| lead.ballot));
        let reason = if let Some(rival) = rival.filter(|&rival| rival > leader.ballot()) {
            self.election.saw(rival);
            "another keeper has a higher ballot"
        } else if leader.is_cut_off(now) && !self.is_in_touch() {
            "too few acceptors answer"
        } else if self.stuck_for(now) > stall * 3 {
            "recovery is stuck"
        } else {
            return;
        };
        self.step_down(reason, now);
    }

    pub(super) fn step_down(&mut self, reason: &str, now: Duration) {
        if let Some(term) = &self.term {
            tracing::warn!(ballot = %term.leader().ballot(), reason, own = %self.score, "stepping down");
            self.end_term(now);
        }
    }

    /// See [`Score::holds_on`].
    pub(super) fn holds_on(&self, now: Duration) -> bool {
        self.term.is_some() && self.stuck_for(now).is_zero() && self.is_in_touch()
    }

    /// Whether no later leader has followed the one with `ballot`. A later campaign may have reached
    /// no acceptor, which shows once it has had the time to.
    pub(super) fn is_in_force(&self, ballot: Ballot, now: Duration) -> bool {
        ballot >= self.election.highest_ballot()
            || now >= self.abstain_until && self.election.is_promised(ballot, now)
    }

    pub(super) fn is_eligible(&self, now: Duration) -> bool {
        self.may_lead()
            && !self.is_retired(now)
            && now >= self.abstain_until
            && self.election.is_vacant(Duration::ZERO, now)
    }

    /// The keepers that could campaign, this one included, the best first.
    fn candidates(&self, now: Duration) -> Vec<(KeeperId, Score)> {
        let all = self.others(now).chain([(self.settings.id, self.score)]);
        let mut all = Vec::from_iter(all.filter(|(_, it)| it.is_candidate && it.ballot.is_none()));
        sort_best_first(&mut all);
        all
    }

    /// Why `rival` should replace `leader`, if it should. The lead crosses a cut to the side that has
    /// most of the keepers, unless the other side would take it back.
    fn lack_beside(
        &self,
        leader: &Score,
        (id, rival): (KeeperId, &Score),
        now: Duration,
    ) -> Option<Lack> {
        let (limits, patience) = (&self.limits, self.limits.memory);
        let mut heard = self.peers.heard_within(patience, now);
        if self.term.is_some() || heard.any(|(it, _)| it.score.keeper == leader.keeper) {
            return lack_of(leader, rival, limits);
        }
        let is_most = |keepers: usize| keepers * 2 > self.members.membership().places().count();
        let beyond = self.others(now).filter(|&(id, _)| self.peers.silent_since(id, now).is_some());
        if is_most(beyond.count()) {
            let has_clients = self.called_at.is_some_and(|at| now - at <= patience);
            return lack_across_a_cut(leader, (rival, has_clients), limits);
        }
        let unserved = Vec::from_iter(self.peers.alive(now).filter_map(|(id, it)| {
            // Full disks may let a leader that is heard commit nothing. 0.2.0 names no ballot.
            let hears_it = it.current || Some(it.invited.0.0) == leader.ballot;
            (!hears_it && it.unserved_for.is_none_or(|time| time > patience)).then_some(id)
        }));
        let is_unheard =
            now - self.started_at > patience && is_most(unserved.len()) && unserved.contains(&id);
        // Only by taking the lead back does the other side tell that it has clients.
        let would_last = rival.ability.has_votes
            && !rival.is_impaired
            && lack_across_a_cut(rival, (leader, rival.vain_terms > 0), limits).is_none();
        lack_of(leader, rival, limits)
            .or((is_unheard && would_last).then_some(Lack::Ability("most keepers cannot hear it")))
    }

    fn give_way(&mut self, (heir, rival): (KeeperId, Score), lack: Lack, now: Duration) {
        let term = self.term.as_mut().expect("the caller has a term");
        let Lead { ballot, serving, closing } = term.lead();
        if !closing {
            tracing::warn!(%ballot, trouble = %lack, to = heir.0, own = %self.score, %rival, "giving way to a keeper that will do better");
        }
        if serving {
            term.transfer_leadership(heir, true, context!(self, now));
        } else {
            self.end_term(now);
            self.out.send(heir, Message::TakeOver(ballot));
        }
    }

    fn end_term(&mut self, now: Duration) {
        let term = self.term.take().expect("the caller has a term");
        let candidacy = &mut self.candidacy;
        if let Some(Lack::Speed(slow)) = candidacy.lack.take() {
            self.scorer.lose_term(slow, &self.score, &self.limits, self.probe.clock());
        }
        candidacy.vain_terms =
            VAIN_TERMS_MAX.min(candidacy.vain_terms + u8::from(!term.lead().serving));
        (candidacy.takeover, candidacy.deposed) = (None, None);
        self.abstain_until = now + self.settings.tuning.election_timeout;
        term.end(context!(self, now));
    }

    /// How long recovery has lacked something that another keeper might have. Promises are not
    /// among those things: a rival would have to wait as long for them. One more promise may also bring
    /// the shares that are lacking, so each vain term gives the next more time for it.
    fn stuck_for(&self, now: Duration) -> Duration {
        let Some(term) = &self.term else { return Duration::ZERO };
        let Some((Shortfall::Shares(_), since)) = term.stuck() else { return Duration::ZERO };
        let awaits_a_promise = (self.settings.quorums.acceptor_ids())
            .any(|id| self.probe.is_answering(id) && term.leader().acceptor(id).is_none());
        let grace = doubled(self.limits.grace, self.candidacy.vain_terms) - self.limits.grace;
        (now - since).saturating_sub(grace * awaits_a_promise.into())
    }

    /// Whether a quorum answers probes. Those queue behind shares, so while the connections stand, a
    /// silence may be only a slow link. A rival with a better one need not wait for it to end.
    fn is_in_touch(&self) -> bool {
        let patience = doubled(self.limits.long / 2, self.candidacy.vain_terms);
        self.probe.silence()
            <= if self.probe.is_disconnected() { self.limits.hung } else { patience }
    }
}

fn doubled(wait: Duration, vain_terms: u8) -> Duration {
    wait * (1 << vain_terms.min(VAIN_TERMS_MAX))
}
