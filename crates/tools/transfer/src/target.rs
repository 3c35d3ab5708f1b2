//! A [`Target`] is a cluster that its administrator wants to fill.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use config::{Cluster, Partitioning};
use etcd_proto::load_request::Step;
use etcd_proto::loader_client::LoaderClient;
use etcd_proto::{LoadBegin, LoadRequest, LoadResponse};
use futures_util::future::{join_all, try_join_all};
use keeper_server::shard_key::ShardMap;
use paxos::ShardId;

use crate::endpoints::Endpoints;
use crate::source::range;
use crate::{KeyValue, Load, LoadState, Phase};

/// The origin of the empty load that opens a cleared shard. Under the removed load's own origin, an
/// interrupted one would pass for that load with all its records in.
const REMOVAL: &str = "removal";
/// To each keeper, which works on 8 MiB of large messages from one connection at a time.
const CONNECTIONS: usize = 4;

#[derive(Clone)]
pub struct Target {
    /// The keepers of each shard.
    shards: Arc<[Endpoints]>,
    pub(crate) shard_map: ShardMap,
    pub(crate) partitioning: Partitioning,
}

impl Target {
    pub fn connect(cluster: &Cluster) -> Result<Self> {
        let count = CONNECTIONS.div_ceil(cluster.shards().len());
        let connect = |shard| Ok(Endpoints::of_shard(cluster, shard)?.with_connections(count));
        let shards = cluster.shards().iter().map(connect);
        let (shard_map, partitioning) = (ShardMap::load(cluster)?, cluster.partitioning.clone());
        Ok(Self { shards: shards.collect::<Result<_>>()?, shard_map, partitioning })
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    /// By shard.
    pub async fn states(&self) -> Result<Vec<LoadState>> {
        try_join_all(self.shards().map(|shard| self.take(shard, 0, None))).await
    }

    /// Closes an empty cluster to clients, or takes over an unfinished load from the same origin.
    /// No step of an earlier [`Load`] has any effect afterwards.
    pub async fn begin(&self, origin: &str) -> Result<Load> {
        let mut states = self.states().await?;
        if states.iter().any(|it| it.origin == REMOVAL && is_closed(it)) {
            self.abandon().await?;
            states = self.states().await?;
        }
        for state in &states {
            match state.phase() {
                Phase::InUse => {
                    bail!("the cluster is not empty: clients have written to it, or hold leases")
                }
                Phase::Finished => bail!(
                    "the cluster is not empty: the {} has filled it, up to revision {}",
                    state.origin,
                    state.revision
                ),
                Phase::Empty | Phase::Cleared => {}
                _ if state.origin == origin => {}
                _ => bail!(
                    "the cluster is not empty: it holds an unfinished {}. Run that again, or remove \
                     it with `blindlog import --abandon`",
                    state.origin
                ),
            }
        }
        let run = rand::random_range(1..=u64::MAX);
        let begin = self.shards().zip(states).map(|(shard, state)| {
            let begin = LoadBegin { origin: origin.to_owned(), previous_run: state.run };
            self.take(shard, run, Some(Step::Begin(begin)))
        });
        if let Some(error) = join_all(begin).await.into_iter().find_map(Result::err) {
            // A client has written to one shard just now, so the others must not stay closed.
            if self.states().await?.iter().any(|it| it.phase() == Phase::InUse) {
                self.abandon().await?;
            }
            return Err(error);
        }
        Ok(Load::new(self.clone(), run))
    }

    /// Opens the other shards, if a load from `origin` was interrupted when it had opened some.
    /// Returns whether that was so.
    pub async fn finish_opening(&self, origin: &str) -> Result<bool> {
        let states = self.states().await?;
        let has = |phase| states.iter().any(|it| it.phase() == phase && it.origin == origin);
        if !(has(Phase::Finished) && has(Phase::Changes)) {
            return Ok(false);
        }
        for (shard, state) in self.shards().zip(&states) {
            self.take(shard, state.run, Some(Step::Finish(true))).await?;
        }
        Ok(true)
    }

    /// Removes what an unfinished load has left, and opens the cluster again. Returns whether there was one.
    pub async fn abandon(&self) -> Result<bool> {
        let states = self.states().await?;
        if let Some(state) = states.iter().find(|it| it.phase() == Phase::Finished) {
            bail!("the {} has opened the cluster to clients, and cannot be undone", state.origin);
        }
        let closed = Vec::from_iter(self.shards().zip(states).filter(|it| is_closed(&it.1)));
        let [clearing, opening] = [(); 2].map(|()| rand::random_range(1..=u64::MAX));
        let begin = |origin: &str, previous_run| {
            Step::Begin(LoadBegin { origin: origin.to_owned(), previous_run })
        };
        for (shard, state) in &closed {
            self.take(*shard, clearing, Some(begin(&state.origin, state.run))).await?;
        }
        self.clear(&Vec::from_iter(closed.iter().map(|it| it.0)), clearing).await?;
        for (shard, _) in &closed {
            for step in [begin(REMOVAL, clearing), Step::Advance(1), Step::Finish(true)] {
                self.take(*shard, opening, Some(step)).await?;
            }
        }
        Ok(!closed.is_empty())
    }

    /// What the shards of an unfinished load hold in etcd's range from `key` to `end`, in order.
    pub async fn read_range(&self, key: Bytes, end: Bytes, revision: i64) -> Result<Vec<KeyValue>> {
        let of_shard = async |shard| {
            let (mut records, mut from) = (Vec::new(), key.clone());
            loop {
                let read = Step::Read(range(from, end.clone(), revision));
                let chunk = self.call(shard, 0, Some(read)).await?;
                records.extend(chunk.kvs);
                if chunk.next.is_empty() {
                    return anyhow::Ok(records);
                }
                from = chunk.next;
            }
        };
        let mut records = try_join_all(self.shards().map(of_shard)).await?.concat();
        records.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(records)
    }

    /// All that one shard of an unfinished load holds at `revision`, in order.
    pub fn records(&self, shard: ShardId, revision: i64) -> crate::Rows {
        Load::new(self.clone(), 0).read(shard, Bytes::new(), revision, false)
    }

    /// All shards begin before any ends, so that no cleared one stands beside one that looks whole.
    pub(crate) async fn clear(&self, shards: &[ShardId], run: u64) -> Result<()> {
        let step = |&shard| self.take(shard, run, Some(Step::Clear(true)));
        while try_join_all(shards.iter().map(step))
            .await?
            .iter()
            .any(|it| it.phase() != Phase::Cleared)
        {}
        Ok(())
    }

    pub(crate) async fn take(
        &self,
        shard: ShardId,
        run: u64,
        step: Option<Step>,
    ) -> Result<LoadState> {
        self.call(shard, run, step).await?.state.context("the keeper's answer has no state")
    }

    pub(crate) async fn call(
        &self,
        shard: ShardId,
        run: u64,
        step: Option<Step>,
    ) -> Result<LoadResponse> {
        let request = LoadRequest { shard: shard.0.into(), run, step };
        let call = |channel| {
            let request = request.clone();
            async move { LoaderClient::new(channel).load(request).await }
        };
        Ok(self.shards[usize::from(shard.0)].call(call).await?.into_inner())
    }
}

fn is_closed(state: &LoadState) -> bool {
    !matches!(state.phase(), Phase::Empty | Phase::InUse | Phase::Finished)
}
