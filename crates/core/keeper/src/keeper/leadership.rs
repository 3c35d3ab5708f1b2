//! When a keeper begins and stops leading: campaigns, leader transfers and stepping down.

use std::time::Duration;

use paxos::leader::Shortfall;
use paxos::{KeeperId, Request};
use rand::Rng;

use super::parts::{Keeper, context};
use crate::messages::{Lead, Message};
use crate::status::Trouble;
use crate::term::{Context, Term};

/// On a congested link, a lost packet holds up its connection for up to about this long.
const GAP_ROUND_TRIPS: u32 = 4;

/// A leader is not taken for cut off while a share could still be crossing a link this slow.
const LINK_BYTES_PER_SECOND_MIN: u64 = 256 << 10;

/// Longer than the keeper with the last turn waits, so that the others campaign meanwhile.
const STARTING_TIMEOUTS: u32 = 3;

impl Keeper {
    pub(super) fn campaign_if_due(&mut self, now: Duration) {
        if self.term.is_some() {
            return;
        }
        if self.out.is_due(self.probe_at, now) {
            self.probe_at = now + self.settings.timing().heartbeat;
            for id in self.settings.quorums.positions() {
                self.out.request(id, Request::Probe(self.members.rank_seen_from(id)));
            }
        }
        let overdue = self.health.overdue_leader(&self.log, &self.peers, &self.settings, now);
        if let Some(ballot) = overdue.filter(|&ballot| ballot >= self.election.highest_ballot())
            && self.is_eligible(now)
            && self.is_fit()
        {
            tracing::warn!(%ballot, "taking over from a leader whose link is much worse");
            self.election.saw(ballot);
            return self.campaign(Some(Trouble::SlowLink), now);
        }
        // Keepers take turns, so that they rarely duel.
        let is_sound = self.health.vitals().impairment.is_none() && self.is_fit();
        let (is_starting, committed) = (self.is_starting(now), self.log.committed().end());
        let turn = self.peers.better_candidates(is_sound, is_starting, committed, now) as u32;
        // A candidate that can be heard speaks for itself.
        let hears_all = self.hears_all_keepers(now);
        let backoff = if hears_all { Duration::ZERO } else { self.promise_backoff.time(now) };
        let patience = self.settings.tuning.election_timeout * (2 + turn) / 2 + backoff;
        // A campaign that is given up at once would only make the better keeper's wait begin anew.
        if self.is_eligible(now)
            && self.election.is_vacant(patience + self.deference(now), now)
            && !self.is_taken(now)
            && !self.is_outdone(now)
        {
            self.campaign(None, now);
        }
    }

    /// `inherited` is what made the last leader give way, if it did.
    pub(super) fn campaign(&mut self, inherited: Option<Trouble>, now: Duration) {
        let known = self.members.opening().expect("only a keeper that may lead campaigns");
        self.election.saw(known.ballot);
        let ballot = self.election.next_ballot(self.rng.next_u64());
        tracing::info!(%ballot, committed = %self.log.committed().end(), "campaigning");
        self.term = Some(Term::new(ballot, &known, &self.log, &self.settings, now));
        self.health.begin_term(inherited);
    }

    pub(super) fn give_way_if_due(&mut self, now: Duration) {
        let sounder = self.health.take_heir().map(|(heir, trouble)| (heir, trouble.to_string()));
        let heir =
            sounder.or_else(|| self.fitter_heir(now).map(|(heir, lack)| (heir, lack.into())));
        let (Some((heir, trouble)), Some(term)) = (heir, &mut self.term) else { return };
        let Lead { ballot, serving, closing } = term.lead();
        if !closing {
            tracing::warn!(%ballot, %trouble, to = heir.0, "giving way to a keeper that will do better");
        }
        if serving {
            term.transfer_leadership(heir, true, context!(self, now));
        } else {
            self.end_term(now);
            self.out.send(heir, Message::TakeOver(ballot));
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
            self.term.take().expect("checked above").end(cx);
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
        } else if leader.is_cut_off(now) && !self.is_in_touch(now) {
            "too few acceptors answer"
        } else if self.stuck_for(now) > stall * 3 {
            "recovery is stuck"
        } else if term.is_recovering() && self.is_outdone(now) {
            "another keeper has far less to recover"
        } else {
            return;
        };
        self.step_down(reason, now);
    }

    pub(super) fn step_down(&mut self, reason: &str, now: Duration) {
        if let Some(term) = &self.term {
            tracing::warn!(ballot = %term.leader().ballot(), reason, "stepping down");
            self.end_term(now);
        }
    }

    /// See [`Heartbeat::holds_on`](crate::messages::Heartbeat::holds_on).
    pub(super) fn holds_on(&self, now: Duration) -> bool {
        self.term.is_some()
            && self.stuck_for(now).is_zero()
            && self.log.jammed_for(now) < self.settings.timing().stall
            && self.is_in_touch(now)
            && !self.is_hung_alone(now)
    }

    /// Whether another keeper holds on. If its link was congested when it last said so, a gap in its
    /// heartbeats is to be expected, unless this keeper's link has proved better.
    fn is_taken(&self, now: Duration) -> bool {
        let usual = self.settings.tuning.election_timeout / 2;
        let round_trips = if self.health.has_passed_a_test() { 0 } else { GAP_ROUND_TRIPS };
        let mut heartbeats = self.peers.heard_within(Duration::MAX, now);
        heartbeats.any(|(it, age)| it.holds_on && age <= usual + it.vitals.link_delay * round_trips)
    }

    /// A campaign that ends while a slow acceptor's promise is on its way was given too little
    /// time, and so may one be that ends while a large share blocks its links. This keeper gives the
    /// next one longer.
    fn end_term(&mut self, now: Duration) {
        let timeout = self.settings.tuning.election_timeout;
        let awaits_a_promise = self.awaits_a_promise();
        let term = self.term.take().expect("the caller has a term");
        if awaits_a_promise {
            self.promise_backoff.raise(now - term.begun_at(), timeout, now);
        }
        if self.health.silence_and_round_trip().0 > timeout {
            self.silence_backoff.raise(now - term.begun_at(), timeout, now);
        }
        self.abstain_until = now + timeout;
        term.end(context!(self, now));
    }

    /// Whether recovery is held up, and an acceptor that answers pings has yet to promise.
    fn awaits_a_promise(&self) -> bool {
        self.term.as_ref().filter(|term| term.stuck().is_some()).is_some_and(|term| {
            let mut ids = self.settings.quorums.acceptor_ids();
            ids.any(|id| self.health.is_answering(id) && term.leader().acceptor(id).is_none())
        })
    }

    /// How long recovery has lacked something that another keeper might have. Promises are not
    /// among those things: a rival would have to wait as long for them.
    fn stuck_for(&self, now: Duration) -> Duration {
        let Some((Shortfall::Shares(_), since)) = self.term.as_ref().and_then(Term::stuck) else {
            return Duration::ZERO;
        };
        let grace =
            if self.awaits_a_promise() { self.promise_backoff.time(now) } else { Duration::ZERO };
        (now - since).saturating_sub(grace)
    }

    /// Whether a quorum of acceptors answers pings. Those queue behind shares, so a silence may be
    /// only a slow link. A keeper that can be tested against another gets longer to find out.
    fn is_in_touch(&self, now: Duration) -> bool {
        let (timing, (silence, round_trip)) =
            (self.settings.timing(), self.health.silence_and_round_trip());
        let has_company = self.peers.others(now).next().is_some();
        let share_bytes =
            self.health.largest_entry_bytes() / self.settings.dealer.batch_to_share_ratio();
        let crossing = Duration::from_secs(share_bytes / LINK_BYTES_PER_SECOND_MIN);
        let patience =
            timing.stall + round_trip * GAP_ROUND_TRIPS + crossing + self.silence_backoff.time(now);
        silence
            <= if has_company { patience } else { timing.silence + round_trip * GAP_ROUND_TRIPS }
    }

    /// Whether a sound keeper that is fit to lead has far less to recover.
    fn is_outdone(&self, now: Duration) -> bool {
        let far_ahead = self.log.committed().end() + self.settings.tuning.window_slots as u64;
        self.peers.has_candidate_at(far_ahead, now)
    }

    /// See [`Heartbeat::is_starting`](crate::messages::Heartbeat::is_starting).
    pub(super) fn is_starting(&self, now: Duration) -> bool {
        now - self.started_at < self.settings.tuning.election_timeout * STARTING_TIMEOUTS
            || self.log.reader().snapshot().live().is_none()
    }

    pub(super) fn is_eligible(&self, now: Duration) -> bool {
        self.may_lead()
            && !self.is_retired(now)
            && now >= self.abstain_until
            && self.log.jammed_for(now) < self.settings.timing().stall
            && self.election.is_vacant(Duration::ZERO, now)
    }
}
