//! What a keeper is told once, at its start.

use std::sync::Arc;
use std::time::Duration;

use config::Tuning;
use dealing::Dealer;
use paxos::leader::Timing;
use paxos::{
    ClusterId, KeeperId, Membership, Opening, Quorums, ShardId, Sign, Signed, Signer, Slot,
};
use store::StateMachine;

#[derive(Clone)]
pub struct Settings {
    pub name: String,
    /// Its place in the membership. With another, it must be started anew.
    pub id: KeeperId,
    pub bootstrap: Bootstrap,
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub is_only_shard: bool,
    pub inherited_slots: Slot,
    pub quorums: Quorums,
    /// See [`Input::Dealer`](crate::Input::Dealer).
    pub dealer: Arc<Dealer>,
    pub signing_key: Arc<dyn Sign>,
    pub machine: Arc<dyn StateMachine>,
    /// See [`config::is_upgraded`].
    pub is_upgraded: Arc<dyn Fn() -> bool + Send + Sync>,
    pub tuning: Tuning,
    pub store: store::Options,
}

/// Whom a keeper asks first. It follows the acceptors' openings from there, however old this is.
#[derive(Clone, Debug)]
pub enum Bootstrap {
    /// Those with whom the log began. If they hold nothing yet, the keeper may begin it.
    Founders(Membership),
    /// Unverified, so the keeper does not lead until one of these has shown it an opening.
    Hint(Membership),
    /// From a source that is trusted.
    Known(Signed<Opening>),
}

impl Bootstrap {
    pub fn membership(&self) -> &Membership {
        match self {
            Self::Founders(membership) | Self::Hint(membership) => membership,
            Self::Known(opening) => &opening.unverified().membership,
        }
    }
}

impl Settings {
    pub fn timing(&self) -> Timing {
        Timing::for_election_timeout(self.tuning.election_timeout)
    }

    pub(crate) fn signer(&self) -> Signer {
        Signer::new(self.shard, self.signing_key.clone())
    }

    /// Well over a failover. Once an outage has lasted this long, requests are refused at once:
    /// while they wait they hold streams and memory that other shards' requests need. With no
    /// other, they may as well wait: the outage may end in time.
    pub(crate) fn patience(&self) -> Duration {
        if self.is_only_shard { Duration::MAX } else { self.tuning.election_timeout * 3 }
    }

    /// Every place, the vacant ones too.
    pub fn keeper_ids(&self) -> impl Iterator<Item = KeeperId> + use<> {
        (0..self.bootstrap.membership().keepers.len()).map(|index| KeeperId(index as u8))
    }
}
