//! What a keeper is told once, at its start.

use std::sync::Arc;
use std::time::Duration;

use config::Tuning;
use dealing::Dealer;
use paxos::leader::Timing;
use paxos::{ClusterId, KeeperId, Quorums, ShardId, Sign, Signer, Slot};
use store::StateMachine;

#[derive(Clone)]
pub struct Settings {
    pub id: KeeperId,
    pub keepers: usize,
    /// The keepers in this one's zone, which may fail together with it.
    pub neighbours: Vec<KeeperId>,
    pub cluster: ClusterId,
    pub shard: ShardId,
    pub is_only_shard: bool,
    pub inherited_slots: Slot,
    pub quorums: Quorums,
    pub dealer: Arc<Dealer>,
    pub signing_key: Arc<dyn Sign>,
    pub machine: Arc<dyn StateMachine>,
    pub tuning: Tuning,
    pub store: store::Options,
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

    pub fn keeper_ids(&self) -> impl Iterator<Item = KeeperId> + use<> {
        (0..self.keepers).map(|index| KeeperId(index as u8))
    }
}
