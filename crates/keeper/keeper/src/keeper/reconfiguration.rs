//! How a keeper follows its shard's membership and, while it leads, changes it.

use std::time::Duration;

use membership::{Health, Observed, Step, next_site_key_step};
use paxos::{AcceptorId, KeeperId, Leader, Membership, Opening, Sightings, Signed, Unverified};

use super::parts::{Keeper, context};
use crate::messages::Heartbeat;
use crate::outbox::Output;
use crate::settings::Bootstrap;
use crate::status::{AcceptorState, Offence};
use crate::term::Context;

impl Keeper {
    /// The latest opening that it knows of.
    pub fn opening(&self) -> Option<&Signed<Opening>> {
        self.members.signed()
    }

    pub(super) fn handle_opening(
        &mut self,
        from: AcceptorId,
        opening: Signed<Opening>,
        now: Duration,
    ) {
        if opening.unverified().rank() > self.members.rank_seen_from(from) {
            match self.election.verify(from, &opening, now) {
                Ok(Some(_)) => self.consider(from, opening, now),
                Err(Unverified::Forged) => self.liars.accuse(from, Offence::ForgedSignature),
                Ok(None) | Err(Unverified::OtherShard) => {}
            }
        }
    }

    fn consider(&mut self, from: AcceptorId, verified: Signed<Opening>, now: Duration) {
        let Some(from) = self.members.membership().acceptor(from).map(|it| it.id) else { return };
        self.members.sightings.add(from, verified);
        let known = self.members.signed().map(|it| it.unverified().life);
        let own = self.members.membership();
        if let Some(opening) = self.members.sightings.believed(own, known, self.settings.quorums) {
            self.learn(opening.clone(), now);
        }
    }

    /// `opening` must be verified, and of no earlier life. A term under a lower ballot or another
    /// membership ends.
    pub(super) fn learn(&mut self, opening: Signed<Opening>, now: Duration) {
        let (Opening { ballot, membership: new, .. }, old) =
            (opening.unverified(), self.members.membership());
        if opening.unverified().rank() <= self.members.rank() {
            return;
        }
        self.election.saw(*ballot);
        let is_over = |leader: &Leader| leader.ballot() < *ballot || leader.membership() != new;
        if let Some(term) = self.term.take_if(|term| is_over(term.leader())) {
            tracing::info!(ballot = %term.leader().ballot(), "stepping down, to follow a later opening");
            term.end(context!(self, now));
        }
        if new != old {
            let incoming = new.incoming.as_ref().map(|it| (&it.member.name, it.is_joint));
            let keepers = Vec::from_iter(new.places().map(|(_, it)| &it.name));
            let version = new.version;
            tracing::info!(version, ?incoming, ?keepers, "the membership has changed");
            if new.site_keys != old.site_keys {
                let key = new.site_keys.current.map_or("none".into(), |it| it.to_string());
                let is_changing = new.site_keys.change.is_some();
                tracing::info!(%key, is_changing, "the site key has taken a step");
            }
            for position in old.positions_changed(new).iter() {
                self.election.forget(position);
                self.relay.forget(position);
                self.lost_acceptors.forget(position);
            }
            self.liars.follow(old, new);
            let name = |it: &Membership, place| it.keeper(place).map(|keeper| keeper.name.clone());
            let others = self.settings.keeper_ids().filter(|&place| place != self.settings.id);
            let reassigned = Vec::from_iter(others.filter(|&it| name(old, it) != name(new, it)));
            reassigned.iter().for_each(|&place| self.peers.forget(place));
            self.members.reassigned.extend(reassigned);
            self.out.set_membership(new);
        }
        // The budget holds for a moment. Disks that were put back in turn must not add up.
        self.members.sightings = Sightings::default();
        self.members.latest = Bootstrap::Known(opening);
    }

    /// Takes in what the term has signed or been shown. Call it before the term is polled, since
    /// its requests are addressed by the membership that the keeper knows.
    pub(super) fn reconfigure(&mut self, now: Duration) {
        if now >= self.members.step_at {
            self.members.step_at = now + self.settings.timing().heartbeat / 5;
            self.take_step(now);
            self.name_witnesses_if_due(now);
        }
        let Some(leader) = self.term.as_ref().map(|term| term.leader()) else { return };
        if let Some(later) = leader.superseded_by().cloned() {
            self.term.take().expect("it has a leader").end(context!(self, now));
            self.learn(later, now);
            // The acceptors have just promised this keeper, and will not look leaderless for a while.
            if self.may_lead() {
                self.campaign(now);
            }
        } else if let Some(opening) = leader.opening() {
            let rank = opening.unverified().rank();
            if leader.is_established()
                && std::mem::replace(&mut self.members.established, rank) != rank
            {
                self.out.push(Output::Established(Box::new(opening.clone())));
            }
            if rank > self.members.rank() {
                self.learn(opening.clone(), now);
            }
        }
    }

    /// Whether it has a place in a membership that a keeper has signed, or in the founders', and
    /// the site keys that it names.
    pub(super) fn may_lead(&self) -> bool {
        !matches!(self.members.latest, Bootstrap::Hint(_))
            && self.members.membership().place_of(&self.settings.name) == Some(self.settings.id)
            && self.missing_site_key().is_none()
    }

    /// Whether it has been told to stop, or the shard can now do without it.
    pub(super) fn is_retired(&self, now: Duration) -> bool {
        let is_unwanted =
            |keepers: &[paxos::Member]| keepers.iter().all(|it| it.name != self.settings.name);
        self.retired
            || self.members.desired.as_ref().is_some_and(|(desired, _)| {
                let membership = self.members.membership();
                is_unwanted(&desired.keepers)
                    && membership::surplus_keeper(membership, desired, &self.keepers_health(now))
                        == Some(self.settings.id)
            })
    }

    /// The leader drops a leaver as soon as it says so, and no answer reaches it afterwards. Keepers
    /// outside the shard go on calling a former leader for a moment, so it waits until they have ceased.
    pub(super) fn announces_retirement(&self, now: Duration) -> bool {
        let is_idle = now - self.needed_at > self.settings.tuning.election_timeout / 2;
        self.retired || is_idle && self.is_retired(now)
    }

    pub(super) fn note_whether_needed(&mut self, now: Duration) {
        if self.term.is_some() || self.writes.first_deadline().is_some() || !self.reads.is_empty() {
            self.needed_at = now;
        }
    }

    /// A learner is the newcomer of a move, while it is behind.
    pub(super) fn note_whether_learner(&mut self) {
        let is_newcomer = self.members.membership().newcomer == Some(self.settings.id);
        let is_behind = self.peers.own_heartbeat().is_none_or(|(it, _)| !it.current);
        self.log.set_learner(is_newcomer && is_behind && self.term.is_none());
    }

    fn take_step(&mut self, now: Duration) {
        let mut keepers = self.keepers_health(now);
        let all_have_key = self.every_keeper_has_wanted_site_key(now);
        let members = &mut self.members;
        let Some(term) = self.term.as_mut().filter(|it| it.lead().serving && !it.lead().closing)
        else {
            (members.incoming_heard_at, members.turn_began_at) = (now, now);
            members.no_leaver_at = now;
            return members.moving = None;
        };
        let leader = term.leader();
        // What was read from an older log may name an acceptor that must never be sent a share again.
        let desired =
            members.desired.as_ref().filter(|(_, as_of)| *as_of >= leader.recovered_end());
        // A step is reported as established before the next is taken.
        let rank = leader.opening().map(|opening| opening.unverified().rank());
        let Some((desired, _)) = desired.filter(|_| rank == Some(members.established)) else {
            return;
        };

        if term.has_run_from_before_last_step() {
            return;
        }

        let current = leader.membership();
        let state = term.acceptor(current.incoming_position()).state;
        if state != AcceptorState::Down {
            members.incoming_heard_at = now;
        }
        let stall = self.settings.timing().stall;
        let turn = stall.saturating_mul(2_u32.saturating_pow(members.turns_missed));
        let incoming = match state {
            AcceptorState::Voting => Health::Current,
            _ if now - members.incoming_heard_at > stall => Health::Silent,
            _ if now - members.turn_began_at > turn => Health::Overdue,
            _ => Health::CatchingUp,
        };
        // A keeper retires by what its own log says, and one that is behind may never get that far.
        // It takes no new calls meanwhile, and those that it has may last until they time out.
        let tuning = &self.settings.tuning;
        match membership::next_leaver(current, desired, &keepers) {
            Some(leaver) if leaver != self.settings.id => {
                if now - members.no_leaver_at > tuning.request_timeout + tuning.election_timeout {
                    keepers[usize::from(leaver.0)] = Health::Overdue;
                }
            }
            _ => members.no_leaver_at = now,
        }
        let (trim, end) = (leader.chain().start(), leader.chain().end());
        let log = self.log.reader().usage().dealt_from.min(trim)..end;
        let observed = Observed { incoming, keepers: &keepers, log };
        let step = match next_site_key_step(current, desired.site_key, all_have_key, trim..end) {
            Some(next) => Step::Change(next),
            None => membership::next_step(current, desired, &observed),
        };
        match step {
            Step::Change(next) => {
                if next.incoming != current.incoming {
                    members.incoming_heard_at = now;
                }
                let learner = |it: &Membership| it.incoming.as_ref().map(|it| it.member.id);
                if learner(&next) != learner(current) {
                    members.turn_began_at = now;
                    members.turns_missed = match learner(&next).and(learner(current)) {
                        Some(_) => members.turns_missed + u32::from(incoming == Health::Overdue),
                        None => 0,
                    };
                }
                members.moving = Some("a quorum to take the next step".into());
                term.reconfigure(next, now);
            }
            Step::Wait(what) => members.moving = Some(what),
            Step::Done => members.moving = None,
        }
    }

    /// A keeper is current only if it could stand in for one that leaves.
    fn keepers_health(&self, now: Duration) -> Vec<Health> {
        let is_leaving = |place| {
            let keeper = self.members.membership().keeper(place).zip(self.members.desired.as_ref());
            keeper
                .is_some_and(|(it, (desired, _))| desired.keepers.iter().all(|k| k.name != it.name))
        };
        // A move may be the very cure for a lack of room.
        let needs_room = !self.peers.alive(now).any(|(id, it)| it.low_on_space && is_leaving(id));
        let could_stand_in =
            |it: &Heartbeat| (it.fit || it.lead.is_some()) && !(needs_room && it.low_on_space);
        let health = |place: KeeperId| match self.peers.alive(now).find(|&(id, _)| id == place) {
            None if place == self.settings.id => Health::CatchingUp,
            None => Health::Silent,
            Some((_, it)) if it.retired && it.lead.is_none() => Health::Retired,
            Some((_, it)) if it.current && could_stand_in(&it) => Health::Current,
            Some(_) => Health::CatchingUp,
        };
        self.settings.keeper_ids().map(health).collect()
    }
}
