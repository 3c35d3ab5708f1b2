//! Finds the one shard that a request is for.

use std::collections::HashSet;

use keeper_server::Outdated;
use parking_lot::RwLock;
use paxos::ShardId;
use records::{Rejection, Request};
use tonic::Status;

use crate::rights::{Need, Permit};
use crate::{Api, errors};

/// Past this, all are forgotten, and marked again as they are needed.
const BRANCH_BYTES_MAX: usize = 16 << 20;
/// About what remembering one takes besides its name.
const BRANCH_BYTES: usize = 64;

/// Partitions that are known to be marked as branches, as are all above them.
#[derive(Default)]
pub struct Branches(RwLock<(HashSet<Box<[u8]>>, usize)>);

impl Api {
    /// Refuses a request that no single log could make atomic.
    pub fn shard_of(&self, request: &Request) -> Result<ShardId, Rejection> {
        if self.cluster.shards().len() == 1 {
            return Ok(ShardId(0));
        }
        if let Request::Compact(_) = request {
            return Err(Rejection::CompactsShards);
        }
        let spans = request.spans().into_iter();
        let mut shards = spans.map(|it| self.shard_map.shard_of_range(it.key, it.end));
        let first = shards.next().unwrap_or(Some(ShardId(0)));
        first.filter(|_| shards.all(|shard| shard == first)).ok_or(Rejection::SpansShards)
    }

    /// Must succeed before `request` is written. [`records::mark_branch`] says why.
    pub async fn mark_branches(
        &self,
        request: &Request,
        permit: &mut Permit<'_>,
    ) -> Result<(), Status> {
        let partitioning = self.cluster.partitioning;
        if !partitioning.has_branches() {
            return Ok(());
        }
        let puts = request.spans().into_iter().filter(|span| span.is_put);
        for put in puts.filter(|put| put.key.len() <= records::KEY_BYTES_MAX) {
            let branches = partitioning.branches_above(put.key);
            let known = branches.iter().rposition(|branch| self.branches.contains(branch));
            for branch in &branches[known.map_or(0, |at| at + 1)..] {
                let (shard, mark) = (self.shard_map.shard_of(branch), records::mark_branch(branch));
                while let Err(Outdated(_)) =
                    self.host.write(shard, permit.version, &mark).await.map_err(errors::refused)?
                {
                    *permit = self.gate.check_again(permit.caller, Need::Request(request))?;
                }
                self.branches.insert(branch);
            }
        }
        Ok(())
    }
}

impl Branches {
    fn contains(&self, branch: &[u8]) -> bool {
        self.0.read().0.contains(branch)
    }

    fn insert(&self, branch: &[u8]) {
        let (known, bytes) = &mut *self.0.write();
        if *bytes > BRANCH_BYTES_MAX {
            (*known, *bytes) = Default::default();
        }
        if known.insert(branch.into()) {
            *bytes += BRANCH_BYTES + branch.len();
        }
    }
}
