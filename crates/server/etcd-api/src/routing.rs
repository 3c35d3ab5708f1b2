//! Finds the one shard that a request is for.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use keeper_server::{Command, Outdated};
use parking_lot::RwLock;
use paxos::ShardId;
use records::{Rejection, Request};
use store::ClientId;
use tonic::Status;

use crate::rights::{Need, Permit};
use crate::{Api, errors};

/// Past this, all are forgotten, and marked again as they are needed.
const BRANCH_BYTES_MAX: usize = 16 << 20;
/// About what remembering one takes besides its name.
const BRANCH_BYTES: usize = 64;
/// Several commits across the WAN.
const MARK_PATIENCE: Duration = Duration::from_millis(200);

/// Partitions that are known to be marked as branches, as are all above them.
#[derive(Default)]
pub struct Branches(RwLock<(HashSet<Box<[u8]>>, usize)>);

impl Api {
    /// Refuses a request that spans partitions, even if they happen to be in one shard. Otherwise an
    /// application would work or fail by the luck of the hash.
    pub fn shard_of(&self, request: &Request) -> Result<ShardId, Rejection> {
        if self.cluster.shards().len() == 1 {
            return Ok(ShardId(0));
        }
        // Only a client of the keys that are not spread can take revisions to be the cluster's.
        if matches!(request, Request::Compact(_)) && self.cluster.partitioning.spread.is_none() {
            return Err(Rejection::CompactsShards);
        }
        let spans = request.spans().into_iter();
        let mut partitions = spans.map(|it| self.shard_map.partition_of_range(it.key, it.end));
        let Some(first) = partitions.next() else { return Ok(ShardId(0)) };
        let only = first.filter(|_| partitions.all(|it| it == first));
        Ok(self.shard_map.shard_of_partition(only.ok_or(Rejection::SpansShards)?))
    }

    /// Whether `request` has a key, or a range, that lies wholly in another shard.
    pub fn leaves(&self, shard: ShardId, request: &Request) -> bool {
        let spans = request.spans().into_iter();
        spans.filter_map(|it| self.shard_map.shard_of_range(it.key, it.end)).any(|it| it != shard)
    }

    /// For each put of `request`, whether a branch above it may still lack its mark.
    pub fn unmarked_puts(&self, request: &Request) -> Result<Vec<bool>, Rejection> {
        let partitioning = &self.cluster.partitioning;
        if !partitioning.has_branches() {
            return Ok(Vec::new());
        }
        let is_unmarked = |key: &Bytes| {
            let branches = partitioning.branches_above(key);
            if branches.len() > records::SEPARATORS_MAX {
                return Err(Rejection::KeyTooDeep);
            }
            Ok(branches.last().is_some_and(|branch| !self.branches.contains(branch)))
        };
        request.put_keys().into_iter().map(is_unmarked).collect()
    }

    /// Must succeed before the `chosen` puts of `request` are written to `shard`.
    /// [`records::mark_branch`] says why.
    pub async fn mark_branches(
        &self,
        shard: ShardId,
        client: ClientId,
        request: &Request,
        chosen: &[bool],
        permit: &mut Permit<'_>,
    ) -> Result<(), Status> {
        for (key, _) in request.put_keys().into_iter().zip(chosen).filter(|(_, chosen)| **chosen) {
            let branches = self.cluster.partitioning.branches_above(key);
            let known = branches.iter().rposition(|branch| self.branches.contains(branch));
            for branch in &branches[known.map_or(0, |at| at + 1)..] {
                while let Err(Outdated(_)) =
                    self.mark(branch, shard, client, permit.version).await?
                {
                    *permit = self.gate.check_again(permit.caller, Need::Request(request))?;
                }
                self.branches.insert(branch);
            }
        }
        Ok(())
    }

    /// If the branch's own shard is slow or down, `ours` may be able to prove an earlier mark.
    async fn mark(
        &self,
        branch: &[u8],
        ours: ShardId,
        client: ClientId,
        version: u64,
    ) -> Result<Result<(), Outdated>, Status> {
        let command = |body: &[u8]| Command::new(client, version, |it| it.extend_from_slice(body));
        let (home, mark) =
            (self.shard_map.shard_of(branch), command(&records::mark_branch(branch)));
        let mut marking = std::pin::pin!(self.host.execute(home, &mark));
        let prompt = tokio::time::timeout(MARK_PATIENCE, &mut marking).await.ok();
        if home != ours && !matches!(prompt, Some(Ok(_))) {
            match self.host.execute(ours, &command(&records::find_below(branch))).await {
                Ok(Ok(reply)) if records::is_found_below(&reply) => return Ok(Ok(())),
                Ok(Err(outdated)) => return Ok(Err(outdated)),
                Ok(Ok(_)) | Err(_) => {}
            }
        }
        let marked = match prompt {
            Some(marked) => marked,
            None => marking.await,
        };
        Ok(marked.map_err(errors::refused)?.map(drop))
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
