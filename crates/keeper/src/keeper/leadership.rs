//! When a keeper begins and stops leading: campaigns, leader transfers and stepping down.

use std::time::Duration;

use paxos::{KeeperId, Request};
use rand::Rng;

use super::parts::{Keeper, context};
use crate::messages::Message;
use crate::outbox::Output;
use crate::term::{Context, Term};

impl Keeper {
    pub(super) fn campaign_if_due(&mut self, now: Duration) {
        if self.term.is_some() {
            return;
        }
        if self.out.is_due(self.probe_at, now) {
            self.probe_at = now + self.settings.timing().heartbeat;
            for id in self.settings.quorums.acceptor_ids() {
                self.out.push(Output::ToAcceptor(id, Request::Probe));
            }
        }
        // Keepers take turns, the best informed first, so that they rarely duel.
        let turn = self.peers.better_candidates(self.log.committed().end(), now) as u32;
        let patience = self.settings.tuning.election_timeout * (2 + turn) / 2;
        // A campaign that is given up at once would only make the better keeper's wait begin anew.
        if self.is_eligible(now) && self.election.is_vacant(patience, now) && !self.is_outdone(now)
        {
            self.campaign(now);
        }
    }

    pub(super) fn campaign(&mut self, now: Duration) {
        let ballot = self.election.next_ballot(self.rng.next_u64());
        tracing::info!(%ballot, committed = %self.log.committed().end(), "campaigning");
        self.term = Some(Term::new(ballot, &self.log, &self.settings, now));
    }

    pub(super) fn transfer_leadership(&mut self, to: Option<KeeperId>, now: Duration) {
        let fit = self.peers.successors(now).into_iter().find(|&id| to.is_none_or(|to| to == id));
        if let (Some(term), Some(to)) = (&mut self.term, fit) {
            term.transfer_leadership(to, context!(self, now));
        }
    }

    pub(super) fn transfer_leadership_if_due(&mut self, now: Duration) {
        if self.retired {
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
        } else if leader.is_cut_off(now) {
            "too few acceptors answer"
        } else if term.stuck().is_some_and(|(_, since)| now - since > stall * 3) {
            "recovery is stuck"
        } else if term.is_recovering() && self.is_outdone(now) {
            "another keeper has far less to recover"
        } else {
            return;
        };
        tracing::warn!(ballot = %leader.ballot(), reason, "stepping down");
        self.abstain_until = now + self.settings.tuning.election_timeout;
        self.term.take().expect("checked above").end(context!(self, now));
    }

    /// Whether a keeper that is fit to lead has far less to recover.
    fn is_outdone(&self, now: Duration) -> bool {
        let far_ahead = self.log.committed().end() + self.settings.tuning.window_slots as u64;
        self.peers.better_candidates(far_ahead, now) > 0
    }

    pub(super) fn is_eligible(&self, now: Duration) -> bool {
        !self.retired
            && now >= self.abstain_until
            && self.log.jammed_for(now) < self.settings.timing().stall
            && self.election.is_vacant(Duration::ZERO, now)
    }
}
