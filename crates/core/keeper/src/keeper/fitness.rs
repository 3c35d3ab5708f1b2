//! Whether a keeper could commit a write now, and whether another could do so much sooner.
//!
//! A keeper is *fit* if it has the site key and every value, its disk has not hung, and it can use
//! a quorum of acceptors. Who campaigns, who is an heir, who holds on and who is a spare all go by
//! that. Room is judged apart, since a keeper without it still serves reads and deletes. But one that
//! is *cramped*, with no room for the values or the log that it needs in order to serve, is unfit
//! for good, and any other is better.
//!
//! An unfit leader gives way to a better keeper that it hears, and else stays. For the keepers that
//! it cannot hear it leaves *gaps*, in which the acceptors report no leader. A fit keeper campaigns
//! in the first gap. An unfit one that has had its turn waits longer than a gap, so the lead does
//! not go round. A cramped or hung leader's gaps are long enough for those too, and only a cramped
//! or hung keeper waits longer still. A leader that is only low on space leaves short gaps, which
//! only a fit keeper with room takes, and seldom if it fails. Nothing here bears on safety.

use std::time::Duration;

use paxos::{AcceptorId, AcceptorSet, KeeperId};

use super::parts::{Fitness, Keeper};
use crate::messages::Heartbeat;
use crate::term::Term;

// Times are in election timeouts.

/// What is cured sooner than this is not worth an election.
const GRACE: u32 = 2;
/// Longer than a fit keeper waits before it campaigns. Gaps are one timeout apart.
const GAP: u32 = 3;
/// Longer than a gap, even by a clock that runs twice as fast.
const DEFERENCE: u32 = 7;
/// The same two for a cramped or hung keeper. Each outlasts the one before, by such a clock too.
const CRAMPED_GAP: u32 = 19;
const CRAMPED_DEFERENCE: u32 = 39;
/// In quarters of a timeout. The first keeper in turn campaigns after 4, which is within a short
/// gap. With the deference the first two do after 9 and 11, which is within a `GAP` only.
const SHORT_GAP_QUARTERS: u32 = 6;
const SHORT_DEFERENCE_QUARTERS: u32 = 5;
/// Each try at a short gap stops reads for a moment, so this doubles while they fail.
const PAUSE_AFTER_A_VAIN_TRY: u32 = 180;
/// Only a leader can see that an acceptor takes writes again, so a finding must expire.
const MEMORY: u32 = 30;

/// Each handover for want of values divides their number by this, so there are few.
const MISSING_RATIO: u64 = 4;

impl Keeper {
    pub(super) fn assess_fitness(&mut self, now: Duration) {
        let (quorums, timeout) = (self.settings.quorums, self.settings.tuning.election_timeout);
        let (answering, usable) = (self.answering_acceptors(), self.usable_acceptors(now));
        let failing = answering.without(usable);
        // An honest acceptor is always a little behind while others, liars too, vote sooner.
        let committed = self.log.committed().end();
        let commits = std::mem::replace(&mut self.fitness.committed, committed) != committed
            && self
                .term
                .as_ref()
                .is_some_and(|it| it.lead().serving && !it.leader().is_low_on_space());
        // With fewer answers its own shares may be in the way, which only a link test can tell.
        let is_short = self.term.is_some()
            && !commits
            && usable.len() < quorums.accept()
            && answering.len() >= quorums.accept()
            && failing.len() <= quorums.acceptors() - quorums.accept();
        let is_whole = self.log.reader().is_whole();
        let is_behind = (self.term.as_ref())
            .is_some_and(|term| term.is_recovering() || !is_whole || self.fitness.is_cramped);
        let serves = self.term.as_ref().is_some_and(|term| term.lead().serving);
        let leader = self.peers.leaders_heartbeat(now).filter(|it| !it.lacks_votes);
        let leads_apart = self.term.is_some() && !self.hears_all_keepers(now);
        let is_hung = leads_apart && self.health.vitals().is_hung;
        let is_low = leads_apart && self.log.reader().usage().low_on_space;
        let is_served = serves || leader.and_then(|it| it.lead).is_some_and(|it| it.serving);

        let own = &mut self.fitness;
        if is_served {
            own.vain_tries = None;
        } else if leads_apart {
            own.vain_tries.get_or_insert((now, now)).1 = now;
        }
        own.hung_since = is_hung.then(|| own.hung_since.unwrap_or(now));
        own.low_since = is_low.then(|| own.low_since.unwrap_or(now));
        own.behind_since = is_behind.then(|| own.behind_since.unwrap_or(now));
        let wanted_bytes = self.term.as_ref().map(Term::wanted_value_bytes).filter(|&it| it > 0);
        own.wanted_bytes = if is_whole { 0 } else { wanted_bytes.unwrap_or(own.wanted_bytes) };
        // Entries that wait to be written count too, so even no values at all may be too many.
        let lacks_room = (own.wanted_bytes > 0 || !serves)
            && !self.log.reader().can_take_values(own.wanted_bytes);
        own.no_room_since = lacks_room.then(|| own.no_room_since.unwrap_or(now));
        own.is_cramped = own.no_room_since.is_some_and(|since| now - since > timeout * GRACE);
        own.short_since = is_short.then(|| own.short_since.unwrap_or(now));
        if own.short_since.is_some_and(|since| now - since > timeout * GRACE) {
            own.failing = (failing, now);
        } else if now - own.failing.1 > timeout * MEMORY {
            own.failing.0 = AcceptorSet::default();
        } else if let Some(leader) = leader {
            own.failing.0 = own.failing.0.without(leader.usable);
        }
        self.fitness.has_had_its_turn =
            !self.is_fit() && (self.fitness.has_had_its_turn || self.leaves_a_gap(now));
    }

    pub(super) fn is_fit(&self) -> bool {
        self.may_lead()
            && self.log.reader().is_whole()
            && !self.health.vitals().is_hung
            && !self.fitness.is_cramped
            && self.trusted_acceptors().len() >= self.settings.quorums.accept()
    }

    /// See [`Heartbeat::missing_values`].
    pub(super) fn values_to_go(&self) -> Option<u64> {
        self.log.reader().known_missing_count().filter(|_| !self.fitness.is_cramped)
    }

    /// See [`Heartbeat::usable`].
    pub(super) fn usable_acceptors(&self, now: Duration) -> AcceptorSet {
        let Some(leader) = self.term.as_ref().map(Term::leader) else {
            return self.trusted_acceptors();
        };
        let membership = leader.membership();
        // In the joint step, the acceptor that leaves has no vote without the one that comes.
        let is_halved = |id| {
            membership.incoming.as_ref().is_some_and(|it| it.is_joint && it.number == id)
                && !leader.takes_writes(membership.incoming_position(), now)
        };
        let is_usable = |&id: &AcceptorId| leader.takes_writes(id, now) && !is_halved(id);
        self.answering_acceptors().iter().filter(is_usable).collect()
    }

    /// The keeper that this one's term should give way to, and why.
    pub(super) fn fitter_heir(&self, now: Duration) -> Option<(KeeperId, &'static str)> {
        let grace = self.settings.tuning.election_timeout * GRACE;
        let has_lasted = |since: Option<Duration>| since.is_some_and(|since| now - since > grace);
        let for_votes = has_lasted(self.fitness.short_since).then(|| self.heir_with_votes(now));
        let for_data = has_lasted(self.fitness.behind_since).then(|| self.heir_with_data(now));
        let lack = if self.fitness.is_cramped {
            "it has no room to catch up"
        } else {
            "it has much to fetch"
        };
        (for_votes.flatten().map(|id| (id, "too few acceptors take its writes")))
            .or(for_data.flatten().map(|id| (id, lack)))
    }

    /// How much longer than usual the lead must be vacant before this keeper campaigns. It is not
    /// for ever, since liars may keep the better keeper from seeing the vacancy.
    pub(super) fn deference(&self, now: Duration) -> Duration {
        let sits_out_gaps = self.fitness.has_had_its_turn && !self.hears_all_keepers(now);
        let defers = self.heir_with_votes(now).or(self.heir_with_data(now)).is_some()
            || sits_out_gaps
            || self.is_lone_newcomer(now);
        let is_last = sits_out_gaps && self.is_cramped_or_hung();
        let timeouts = if is_last { CRAMPED_DEFERENCE } else { DEFERENCE };
        let timeout = self.settings.tuning.election_timeout;
        if defers {
            timeout * timeouts
        } else {
            timeout * SHORT_DEFERENCE_QUARTERS / 4 * u32::from(self.sits_out_short_gaps(now))
        }
    }

    /// Whether the acceptors should for now report no leader, to the keepers that it cannot hear.
    pub(super) fn leaves_a_gap(&self, now: Duration) -> bool {
        let Fitness { behind_since, short_since, hung_since, low_since, is_cramped, .. } =
            self.fitness;
        let (timeout, stall) =
            (self.settings.tuning.election_timeout, self.settings.timing().stall);
        let lacking_since = behind_since.filter(|_| is_cramped || !self.log.reader().is_whole());
        // A disk counts as hung only after a stall, so that is not waited for again.
        let unfit_from = hung_since.or(lacking_since.or(short_since).map(|since| since + stall));
        let (from, gap) = match (unfit_from, low_since) {
            (Some(from), _) if self.is_cramped_or_hung() => (from, timeout * CRAMPED_GAP),
            (Some(from), _) => (from, timeout * GAP),
            (None, Some(since)) => (since + stall, timeout * SHORT_GAP_QUARTERS / 4),
            (None, None) => return false,
        };
        let Some(overdue) = now.checked_sub(from) else { return false };
        overdue.as_nanos() % (gap + timeout).as_nanos() < gap.as_nanos()
            && !self.hears_all_keepers(now)
    }

    /// Its disk has hung and it hears nobody to give way to, though there may be somebody.
    pub(super) fn is_hung_alone(&self, now: Duration) -> bool {
        self.health.vitals().is_hung
            && !self.hears_all_keepers(now)
            && self.peers.others(now).all(|(_, it)| !it.eligible)
    }

    pub(super) fn hears_all_keepers(&self, now: Duration) -> bool {
        self.peers.alive(now).count() == self.members.membership().places().count()
    }

    fn is_cramped_or_hung(&self) -> bool {
        self.fitness.is_cramped || self.health.vitals().is_hung
    }

    /// It would do no better than a leader that is low on space. Short gaps begin only a stall
    /// after a cut, so a leader that was heard since then has failed, and is replaced at once.
    fn sits_out_short_gaps(&self, now: Duration) -> bool {
        let would_do_better = self.is_fit() && self.health.vitals().has_room;
        let least = self.settings.tuning.election_timeout * PAUSE_AFTER_A_VAIN_TRY;
        let is_pausing = |(first, last)| now - last < least.max(last - first);
        (!would_do_better || self.fitness.vain_tries.is_some_and(is_pausing))
            && !self.hears_all_keepers(now)
            && self.peers.unserved_for(now).is_none_or(|it| it > self.settings.timing().stall)
    }

    /// If it led, it could not be told that its move is cancelled, nor find a successor.
    fn is_lone_newcomer(&self, now: Duration) -> bool {
        self.members.membership().newcomer == Some(self.settings.id)
            && self.peers.others(now).next().is_none()
    }

    /// One that has a quorum without the acceptors that failed this keeper, if this one has none.
    fn heir_with_votes(&self, now: Duration) -> Option<KeeperId> {
        let (needed, failing) = (self.settings.quorums.accept(), self.fitness.failing.0);
        if failing.is_empty() || self.trusted_acceptors().len() >= needed {
            return None;
        }
        let mut heirs = self.heirs(now);
        heirs.find(|(_, it)| it.fit && it.usable.without(failing).len() >= needed).map(|it| it.0)
    }

    /// One that has far less to fetch, of values or of slots. Either may take this keeper hours,
    /// or for ever if it is cramped.
    fn heir_with_data(&self, now: Duration) -> Option<KeeperId> {
        let (reader, is_cramped) = (self.log.reader(), self.fitness.is_cramped);
        let far_ahead = self.log.committed().end() + self.settings.tuning.window_slots as u64;
        let fit = |it: &Heartbeat| {
            it.fit && (is_cramped || !reader.is_whole() || it.committed > far_ahead)
        };
        // A cramped keeper tells no count, so it is nobody's heir, and the lead does not go round.
        let finishes_sooner = |it: &Heartbeat| {
            let lacks_far_fewer =
                |its| reader.known_missing_count().is_some_and(|own| its < own / MISSING_RATIO);
            it.missing_values.is_some_and(|its| is_cramped || lacks_far_fewer(its))
                && !it.vitals.is_hung
                && it.usable.len() >= self.settings.quorums.accept()
        };
        let heirs = self.heirs(now).filter(|(_, it)| fit(it) || finishes_sooner(it));
        heirs.min_by_key(|(_, it)| (!fit(it), is_cramped && !it.vitals.has_room)).map(|(id, _)| id)
    }

    fn heirs(&self, now: Duration) -> impl Iterator<Item = (KeeperId, Heartbeat)> {
        self.peers.heirs(self.log.committed(), self.settings.tuning.window_slots, now).into_iter()
    }

    /// Those that answer, and are not known to take no writes.
    fn trusted_acceptors(&self) -> AcceptorSet {
        self.answering_acceptors().without(self.fitness.failing.0)
    }

    fn answering_acceptors(&self) -> AcceptorSet {
        self.settings.quorums.acceptor_ids().filter(|&id| self.health.is_answering(id)).collect()
    }
}
