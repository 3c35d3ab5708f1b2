//! [`Members`] is what a keeper knows of its shard's membership, and of the one that is wanted.

use std::time::Duration;

use membership::Desired;
use paxos::{AcceptorId, KeeperId, Membership, Opening, Rank, Sightings, Signed, Slot};

use crate::settings::Bootstrap;

pub(crate) struct Members {
    pub latest: Bootstrap,
    pub sightings: Sightings,
    /// With the end of the log that it was read from.
    pub desired: Option<(Desired, Slot)>,
    /// The last opening that was reported as established.
    pub established: Rank,
    /// The places that have changed hands since the last poll. The driver has yet to hear of that,
    /// so what it passes on as theirs comes from those who had them before.
    pub reassigned: Vec<KeeperId>,
    /// When to look for the next step.
    pub step_at: Duration,
    /// The earliest time for the next change of witnesses.
    pub name_witnesses_at: Duration,
    /// When the incoming acceptor last had a session, or was first called.
    pub incoming_heard_at: Duration,
    /// When the incoming acceptor's turn began.
    pub turn_began_at: Duration,
    /// Turns that have run out since no acceptor was last incoming. Each doubles the next, so that
    /// an honest learner gets one that is long enough for any log.
    pub turns_missed: u32,
    /// When there was last no other keeper that the shard could do without.
    pub no_leaver_at: Duration,
    /// See [`Status::moving`](crate::Status::moving).
    pub moving: Option<String>,
}

impl Members {
    pub fn new(latest: Bootstrap) -> Self {
        let (established, step_at, incoming_heard_at, reassigned) = Default::default();
        Self {
            latest,
            sightings: Sightings::default(),
            desired: None,
            established,
            reassigned,
            step_at,
            name_witnesses_at: Duration::ZERO,
            incoming_heard_at,
            turn_began_at: Duration::ZERO,
            turns_missed: 0,
            no_leaver_at: Duration::ZERO,
            moving: None,
        }
    }

    pub fn membership(&self) -> &Membership {
        self.latest.membership()
    }

    pub fn signed(&self) -> Option<&Signed<Opening>> {
        let Bootstrap::Known(opening) = &self.latest else { return None };
        Some(opening)
    }

    pub fn rank(&self) -> Rank {
        self.signed().map(|it| it.unverified().rank()).unwrap_or_default()
    }

    /// Names the acceptors that values are spread to. A change of witnesses leaves it as it is.
    pub fn spreading_rank(&self) -> Rank {
        self.signed()
            .map(|it| Rank(it.unverified().ballot, self.membership().version))
            .unwrap_or_default()
    }

    /// An acceptor answers a probe only with an opening, until it is known not to have a later one.
    pub fn rank_seen_from(&self, position: AcceptorId) -> Rank {
        let shown = self.membership().acceptor(position).map(|it| self.sightings.rank(it.id));
        self.rank().max(shown.unwrap_or_default())
    }

    /// What a campaign starts from. None if all that the keeper has is a hint.
    pub fn opening(&self) -> Option<Opening> {
        match &self.latest {
            Bootstrap::Founders(it) => {
                Some(Opening { membership: it.clone(), ..Opening::default() })
            }
            Bootstrap::Hint(_) => None,
            Bootstrap::Known(opening) => Some(opening.unverified().clone()),
        }
    }
}
