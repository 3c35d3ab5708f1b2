//! A read that lacks values gives back its thread and its snapshot, and starts again once they have come.

use keeper_server::{Fetches, Handle};
use paxos::ShardId;
use tonic::Status;

use crate::{Api, errors};

impl Api {
    /// Like [`has_fetched`], at this machine's keeper of `shard`.
    pub async fn has_fetched(&self, shard: ShardId, fetches: &mut Fetches, error: &Status) -> bool {
        match self.host.shards().remove(&shard) {
            Some(keeper) => has_fetched(&keeper, fetches, error).await,
            None => false,
        }
    }
}

/// Whether to try a read again that has failed with `error`. It waits until that is worth doing.
pub async fn has_fetched(keeper: &Handle, fetches: &mut Fetches, error: &Status) -> bool {
    match errors::wanted(error) {
        Some(wanted) => fetches.wait(wanted, keeper).await,
        None => false,
    }
}
