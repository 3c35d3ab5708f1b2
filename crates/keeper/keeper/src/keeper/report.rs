//! How a [`Keeper`] describes itself, and what it is waiting for.

use std::time::Duration;

use paxos::leader::Shortfall;
use paxos::{AcceptorId, Slot};

use super::parts::Keeper;
use crate::messages::{Heartbeat, MESSAGE_BYTES};
use crate::ranking::Resource;
use crate::status::{AcceptorState, Flow, Lag, State, Status, Trouble};
use crate::term::Term;

impl Keeper {
    pub fn status(&self, now: Duration) -> Status {
        let leader = self.peers.leader(now);
        let usage = self.log.reader().usage();
        let is_whole = self.log.reader().is_whole();
        let state = match &self.term {
            Some(term) if term.lead().serving => State::Leader,
            None if self.progress.is_keeping_up()
                && is_whole
                && !self.log.is_loading(&self.settings.machine)
                && self.missing_site_key().is_none() =>
            {
                State::Standby
            }
            _ => State::CatchingUp,
        };
        let is_far_behind = !self.progress.is_keeping_up()
            && self.progress.lag().slots > self.settings.tuning.window_slots as u64;
        let (budget_bytes, brake) = self.term.as_ref().map_or((0, None), |it| it.budget(now));
        Status {
            state,
            membership: self.members.membership().clone(),
            moving: self.members.moving.clone(),
            missing_site_key: self.missing_site_key(),
            site_key_is_settled: self.site_key_is_settled(),
            leader: leader.map(|(id, _)| id),
            ballot: leader.map_or(0, |(_, lead)| lead.ballot.number),
            has_other_leader: self.has_other_leader(now),
            successors: self.peers.successors(now),
            heard_keepers: self.peers.others(now).map(|(id, _)| id).collect(),
            trim: self.log.committed().start(),
            committed: self.log.committed().end(),
            applied: self.log.applied(),
            pass: usage.pass,
            dealt_from: usage.dealt_from,
            purged_below: self.log.reader().purged_below(),
            in_flight: self.log.end() - self.log.committed().end(),
            lag: Lag {
                is_uncounted: !is_whole && self.log.reader().known_missing_count().is_none(),
                ..self.value_fetcher.backlog.add_to(self.progress.lag())
            },
            delayed: self.term.is_none()
                && leader.is_some()
                && (self.progress.is_delayed() || !is_whole),
            log_bytes: usage.log_bytes,
            live_bytes: usage.live_bytes,
            disk_bytes: self.log.reader().bytes_on_disk(),
            cold_storage: self.log.reader().cold_status(),
            low_on_space: self.is_low_on_space(),
            clear_bytes: self.log.reader().usage().clear_bytes,
            awaits_room: !self.log.has_space_for(MESSAGE_BYTES),
            flow: Flow { budget_bytes: budget_bytes as u64, brake, ..self.writes.flow() },
            slowing_writes: self.term.as_ref().is_some_and(Term::is_slowing_writes),
            waiting_for: self.waiting_for(now).map(|awaited| self.with_cause(awaited)),
            refusing: self.refusing(now),
            bottleneck: self.bottleneck(now),
            link_is_congested: self.probe.link_is_congested(),
            impairment: self.scorer.impairment(),
            sheds_clients: self.sheds_clients(now),
            unheard: self.unheard(now),
            out_of_reach: (self.settings.quorums.acceptor_ids())
                .filter(|&id| self.term.is_none() && !self.probe.is_answering(id))
                .collect(),
            is_hung: self.probe.is_hung(),
            unfit: state != State::Leader && (!self.is_fit() || is_far_behind),
            liars: self.liars.list(),
            known_liars: self.liars.proven_by_any().iter().collect(),
            faulty: self.faulty_acceptors().iter().collect(),
            declare_lost: self.lost_acceptors.awaited_for(self.settings.timing().silence, now),
            acceptors: self.term.as_ref().map(Term::acceptors).unwrap_or_default(),
        }
    }

    /// A leader's clients would wait for it wherever they went, so it gives up the lead first.
    fn sheds_clients(&self, now: Duration) -> bool {
        let is_sound = |(it, _): (Heartbeat, _)| {
            let is_slow = |resource: &Resource| resource.is_slow(&it.score, &self.limits);
            (it.current || it.lead.is_some())
                && !(it.retired || it.score.is_impaired || Resource::BOTH.iter().any(is_slow))
        };
        let others = || self.peers.heard_within(self.limits.silence, now);
        // Load fills equal disks and links, and more so at standbys that spread values or feed others.
        let lags_alone =
            matches!(self.scorer.impairment(), Some(Trouble::SlowDisk | Trouble::SlowLink))
                && others().all(is_sound);
        self.term.is_none()
            && (lags_alone || self.quicker_keepers(now).next().is_some())
            && others().any(is_sound)
    }

    pub(super) fn is_low_on_space(&self) -> bool {
        self.log.reader().usage().low_on_space
            || self.log.reader().lacks_room_for_values()
            || self.term.as_ref().is_some_and(|term| term.leader().is_low_on_space())
    }

    /// See [`Status::faulty`].
    pub(super) fn faulty_acceptors(&self) -> paxos::AcceptorSet {
        let (wiped, views) = (self.lost_acceptors.wiped(), self.term.as_ref().map(Term::acceptors));
        let is_damaged = |id| views.iter().flatten().any(|it| it.id == id && it.damaged_slots > 0);
        let voters = self.settings.quorums.acceptor_ids();
        voters
            .filter(|&id| self.liars.is_known(id) || wiped.contains(id) || is_damaged(id))
            .collect()
    }

    /// What clients are told decides whether there is trouble. The bottleneck only names it.
    fn refusing(&self, now: Duration) -> Option<Trouble> {
        if self.peers.leaders_heartbeat(now).is_some_and(|it| it.lacks_space) {
            return Some(Trouble::LowOnSpace);
        }
        let told = self.refusals.lately(now)?;
        self.bottleneck(now).or(Some(told))
    }

    fn bottleneck(&self, now: Duration) -> Option<Trouble> {
        let own_link = self.bottleneck.found().filter(|&it| it == Trouble::SlowLink);
        own_link.or_else(|| self.peers.leaders_heartbeat(now)?.bottleneck)
    }

    /// Acceptors whose disks or links are slow enough lose their sessions, and then seem to be down.
    fn with_cause(&self, awaited: String) -> String {
        let quorums = self.settings.quorums;
        let answering = quorums.acceptor_ids().filter(|&id| self.probe.is_answering(id)).count();
        let is_plausible =
            |&it: &Trouble| it != Trouble::SlowAcceptors || answering >= quorums.accept();
        match self.bottleneck.found().filter(is_plausible) {
            Some(cause) => format!("{awaited} ({cause})"),
            None => awaited,
        }
    }

    fn has_other_leader(&self, now: Duration) -> Option<bool> {
        let quorums = self.settings.quorums;
        let are_enough = |count| count > quorums.acceptors() - quorums.accept();
        let in_reach = quorums.acceptors().saturating_sub(self.unheard(now).len());
        are_enough(in_reach)
            .then(|| self.term.is_none() && are_enough(self.probe.witnesses_of_a_leader().len()))
    }

    fn unheard(&self, now: Duration) -> Vec<AcceptorId> {
        let Some(term) = &self.term else {
            let all = self.settings.quorums.acceptor_ids();
            return all.filter(|&id| !self.election.is_answering(id, now)).collect();
        };
        let down = term.acceptors().into_iter().filter(|it| it.state == AcceptorState::Down);
        down.map(|it| it.id).collect()
    }

    fn waiting_for(&self, now: Duration) -> Option<String> {
        let quorums = self.settings.quorums;
        let Some(term) = &self.term else {
            return match self.peers.leader(now) {
                Some((_, lead)) if lead.serving => {
                    let lacks_votes =
                        self.peers.leaders_heartbeat(now).is_some_and(|it| it.lacks_votes);
                    lacks_votes.then(|| format!("{} voting acceptors", quorums.accept()))
                }
                Some(_) => Some("the new leader to recover the log".into()),
                None if self.members.opening().is_none() => Some(
                    "an acceptor that knows the shard's membership: cluster.toml does not list its founders".into(),
                ),
                None if let Some(key) = self.missing_site_key() => {
                    Some(format!("a keeper that has the site key {key}"))
                }
                None if self.election.is_vacant(Duration::ZERO, now) => Some("a leader".into()),
                None => Some(format!("{} acceptors to elect a leader", quorums.prepare())),
            };
        };
        Some(match term.stuck() {
            Some((Shortfall::Promises, _)) => {
                format!("promises from {} acceptors", quorums.prepare())
            }
            Some((Shortfall::Shares(Slot(0)), _)) if self.unheard(now).is_empty() => {
                "slot 0, which may have been acknowledged but has too few shares left; restore a lost \
                 disk, or salvage with `blindlog recover`. If all disks were wiped on purpose, make a \
                 new cluster with `blindlog init`"
                    .into()
            }
            Some((Shortfall::Shares(slot), _)) if self.unheard(now).is_empty() => format!(
                "slot {slot}, which may have been acknowledged but has too few shares left; \
                 restore a lost disk, or salvage with `blindlog recover`"
            ),
            Some((Shortfall::Shares(slot), _)) => format!(
                "one more acceptor: slot {slot} may have been acknowledged, and those in reach can \
                 neither rebuild it nor rule that out"
            ),
            None if term.is_recovering() => "the log to be rebuilt from the acceptors".into(),
            None if !term.leader().has_quorum() => format!("{} voting acceptors", quorums.accept()),
            None if !term.lead().serving => "the recovered slots to commit".into(),
            None => return None,
        })
    }
}
