//! Which [witnesses](paxos::witness) a leader names. Only how soon reads and failovers end depends on it.

use std::time::Duration;

use paxos::witness::WITNESSES_MIN;
use paxos::{Ballot, Incarnation};

use super::parts::Keeper;

impl Keeper {
    /// Whether the latest opening that it knows is of `ballot`, and names witnesses. That also shows
    /// that every keeper understands their messages.
    pub(super) fn has_witnesses(&self, ballot: Ballot) -> bool {
        let opening = self.members.signed().map(|it| it.unverified());
        opening.is_some_and(|it| it.ballot == ballot && !it.witnesses.keepers.is_empty())
    }

    /// Call it after a step of the membership has had its turn.
    pub(super) fn name_witnesses_if_due(&mut self, now: Duration) {
        let serving = self.term.as_ref().filter(|it| it.lead().serving && !it.lead().closing);
        let Some(leader) = serving.map(|it| it.leader()) else { return };
        let rank = leader.opening().map(|it| it.unverified().rank());
        let desired = self.members.desired.as_ref().filter(|it| it.1 >= leader.recovered_end());
        let Some((desired, _)) = desired.filter(|_| rank == Some(self.members.established)) else {
            return;
        };
        let named = leader.read_witnesses();
        let wanted = match desired.keepers_confirm_reads {
            true => self.wanted_witnesses(named, now),
            false => Vec::new(),
        };
        if wanted != named && now >= self.members.name_witnesses_at {
            // Two keepers that run under one name would else have it sign at each heartbeat.
            self.members.name_witnesses_at = now + self.settings.tuning.election_timeout / 2;
            tracing::info!(count = wanted.len(), "naming the keepers that confirm reads");
            self.term.as_mut().expect("it serves").name_witnesses(wanted, now);
        }
    }

    /// A new opening holds up commits for a round trip, so a keeper that is merely silent stays
    /// named. One that has restarted cannot be fenced, and would make the next leader wait.
    fn wanted_witnesses(&self, named: &[Incarnation], now: Duration) -> Vec<Incarnation> {
        let places = || self.members.membership().places().map(|(place, _)| place);
        let last_heard = places().filter_map(|place| self.peers.last_heartbeat(place));
        let latest = Vec::from_iter(last_heard.map(|(it, _)| Incarnation(it.score.incarnation)));
        let are_all_alive = places().all(|place| self.peers.alive(now).any(|it| it.0 == place));
        let is_usable = latest == named || are_all_alive && latest.len() >= WITNESSES_MIN;
        if is_usable { latest } else { Vec::new() }
    }
}
