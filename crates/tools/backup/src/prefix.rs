//! A [`Reversal`] makes one prefix of a running cluster what it was at a plan's time.
//!
//! It uses ordinary transactions, so records get new revisions and watchers hear of them. Each
//! requires that its keys are as they were when the operator was asked, and that no erasure has begun
//! which the plan does not allow for.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use config::{Cluster, TxnLimits};
use etcd_proto::compare::{CompareTarget, TargetUnion};
use etcd_proto::request_op::Request;
use etcd_proto::{Compare, DeleteRangeRequest, PutRequest, RequestOp, TxnRequest};
use futures_util::future::{ready, try_join_all};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use keeper_server::shard_key::ShardMap;
use tokio::sync::Mutex;
use transfer::{Erasures, KeyValue, Leases, Source, one_by_one};

use crate::Plan;
use crate::deletions::Deletions;
use crate::erasures::Destination;
use crate::selection::fingerprint;

/// More than a transaction needs for each edit, besides its value and twice its key.
const EDIT_BYTES: usize = 64;
/// A lease that is granted again lasts at least until its keys are in.
const LEASE_TTL_MIN: i64 = 60;
/// For one whose TTL the backup lacks. Any shorter guess could delete the restored records too soon.
const LEASE_TTL_UNKNOWN: i64 = 9_000_000_000;
const TRANSACTIONS_AT_ONCE: usize = 8;
/// How often a Compact or an erasure may overtake one transaction.
const TRIES_MAX: usize = 100;
/// The first may name a revision that was heard of a while ago.
const TRIES_AT_FULL_SIZE: usize = 2;
const CONFLICT: &str = "a client has written under the prefix meanwhile. Its write was kept, and \
                        the restore is unfinished; run it again";

pub struct Reversal {
    plan: Plan,
    prefix: Bytes,
    cluster: Source,
    shard_map: ShardMap,
    /// Its erasures are those that the plan allows for, and any later ones beside the prefix.
    destination: Mutex<Destination>,
    limits: TxnLimits,
    /// By shard, from when the present records had been read.
    deletions: Vec<Deletions>,
    /// Each key with its present revision, or 0 if it is absent.
    to_put: HashMap<Bytes, i64>,
    to_delete: Vec<(Bytes, i64)>,
    /// The highest TTL that any record has for its lease. Those read after it had ended have 0.
    leases: Leases,
    pub unchanged: usize,
}

struct Edit {
    key: Bytes,
    present_revision: i64,
    /// `None` deletes it.
    value: Option<Bytes>,
    /// Its id and TTL.
    lease: Option<(i64, i64)>,
}

impl Reversal {
    /// Changes nothing. It reads all that it will need of the backup, so damage shows here.
    pub async fn prepare(plan: Plan, cluster: &Cluster, prefix: Bytes) -> Result<Self> {
        let limits = cluster.tuning.txn_limits();
        let destination =
            plan.destination.clone().context("the plan lacks the cluster's erasures")?;
        let (shard_map, cluster) = (destination.shard_map.clone(), Source::of_cluster(cluster)?);
        // A slice would keep its whole pack or response in memory.
        let summary = |it: KeyValue| {
            (Bytes::copy_from_slice(&it.key), ((fingerprint(&it.value), it.lease), it.mod_revision))
        };
        let mut leases = Leases::new();
        let earlier = one_by_one(plan.records(&prefix)).inspect_ok(|it| {
            let ttl = leases.entry(it.lease).or_default();
            *ttl = it.lease_ttl.max(*ttl);
        });
        let earlier: Vec<_> = earlier.map_ok(summary).try_collect().await?;
        leases.remove(&0);
        let present = cluster.fetch(keys_under(&cluster, prefix.clone()), 0);
        let mut present: HashMap<_, _> = one_by_one(present).map_ok(summary).try_collect().await?;
        // Only now, since that read waits for a large delete that is under way, which is no later write.
        let watch = |shard: &Source| Deletions::from_now(shard.clone(), prefix.clone());
        let deletions = try_join_all(destination.shards.iter().map(watch)).await?;
        let destination = Mutex::new(destination);
        let (mut to_put, mut unchanged) = (HashMap::new(), 0);
        for (key, (value, _)) in earlier {
            match present.remove(&key) {
                Some((present_value, _)) if present_value == value => unchanged += 1,
                other => _ = to_put.insert(key, other.map_or(0, |(_, revision)| revision)),
            }
        }
        let to_delete = present.into_iter().map(|(key, (_, revision))| (key, revision)).collect();
        Ok(Self {
            plan,
            prefix,
            cluster,
            shard_map,
            destination,
            limits,
            deletions,
            to_put,
            to_delete,
            leases,
            unchanged,
        })
    }

    /// How many records it brings back, overwrites and deletes.
    pub fn counts(&self) -> [usize; 3] {
        let absent = self.to_put.values().filter(|&&revision| revision == 0).count();
        [absent, self.to_put.len() - absent, self.to_delete.len()]
    }

    /// The ids of the leases that it grants without an end, since the backup lacks their TTLs.
    pub fn endless_leases(&self) -> impl Iterator<Item = i64> {
        self.leases.iter().filter(|(_, ttl)| **ttl == 0).map(|(id, _)| *id)
    }

    pub async fn apply(&self) -> Result<()> {
        self.check_erasures().await?;
        let puts = one_by_one(self.plan.records(&self.prefix)).try_filter_map(|record| {
            let KeyValue { key, value, lease, .. } = record;
            let lease = self.leases.get(&lease).map(|&ttl| match ttl {
                0 => (lease, LEASE_TTL_UNKNOWN),
                ttl => (lease, ttl.max(LEASE_TTL_MIN)),
            });
            let present = self.to_put.get(&key).copied();
            ready(Ok(present.map(|it| Edit {
                key,
                present_revision: it,
                value: Some(value),
                lease,
            })))
        });
        let deletes = self.to_delete.iter().cloned();
        let deletes = deletes
            .map(|(key, it)| Ok(Edit { key, present_revision: it, value: None, lease: None }));
        let groups = self.in_groups(puts.chain(stream::iter(deletes)));
        groups.try_for_each_concurrent(TRANSACTIONS_AT_ONCE, |edits| self.commit(edits)).await
    }

    /// As few as the shards and the limits on a transaction allow. Each comes with whether it has all
    /// of its shard's edits, and so must be atomic.
    fn in_groups(
        &self,
        mut edits: impl Stream<Item = Result<Edit>> + Unpin,
    ) -> impl Stream<Item = Result<(Vec<Edit>, bool)>> {
        async_stream::try_stream! {
            let mut groups = BTreeMap::<_, (Vec<Edit>, usize, bool)>::new();
            while let Some(edit) = edits.try_next().await? {
                let (group, bytes, has_others) = groups.entry(self.shard_map.shard_of(&edit.key)).or_default();
                *bytes += edit.bytes();
                if group.len() == self.limits.operations || *bytes > self.limits.bytes && !group.is_empty() {
                    (*bytes, *has_others) = (edit.bytes(), true);
                    yield (std::mem::take(group), false);
                }
                group.push(edit);
            }
            for (group, _, has_others) in groups.into_values() {
                yield (group, !has_others);
            }
        }
    }

    /// A large transaction takes longer to reach the leader than frequent Compacts leave it. So those
    /// that keep being overtaken get smaller, unless the edits must be atomic.
    async fn commit(&self, (edits, is_atomic): (Vec<Edit>, bool)) -> Result<()> {
        let (mut rest, mut size, mut misses) = (&edits[..], edits.len(), 0);
        while !rest.is_empty() {
            size = size.min(rest.len());
            if misses == 0 {
                self.cluster.grant(rest[..size].iter().filter_map(|it| it.lease).collect()).await?;
            }
            if self.try_commit(&rest[..size]).await? {
                (rest, size, misses) = (&rest[size..], 2 * size, 0);
                continue;
            }
            misses += 1;
            ensure!(
                misses < TRIES_MAX,
                "the cluster drops its history too soon to show whether a client has written under the \
                 prefix. The restore is unfinished; pause any client that compacts, or raise \
                 history_bytes, and run it again"
            );
            if !is_atomic && misses >= TRIES_AT_FULL_SIZE {
                size = size.div_ceil(2);
            }
        }
        Ok(())
    }

    /// False if a Compact or an erasure beside the prefix has overtaken it.
    async fn try_commit(&self, edits: &[Edit]) -> Result<bool> {
        let shard = self.shard_map.shard_of(&edits[0].key);
        let deletions = &self.deletions[usize::from(shard.0)];
        let begun = async || self.destination.lock().await.erasures.begun_in(shard.0.into());
        let absent = edits.iter().filter(|it| it.present_revision == 0).map(|it| &it.key);
        let (revision, erasures) = (deletions.spare(absent), begun().await);
        if let Some(revision) = revision {
            let mut compare = Vec::from_iter(edits.iter().map(|it| it.comparison(revision)));
            compare[0].erasures_below = erasures + 1;
            let success = edits.iter().map(Edit::operation).collect();
            let txn = TxnRequest { compare, success, failure: Vec::new() };
            if self.cluster.transact(shard, txn).await? {
                return Ok(true);
            }
        }
        self.check_erasures().await?;
        let revision = revision.context(CONFLICT)?;
        ensure!(
            begun().await != erasures || deletions.catch_up_if_compacted(revision).await?,
            CONFLICT
        );
        Ok(false)
    }

    /// Fails if one has begun that has any key in common with the prefix.
    async fn check_erasures(&self) -> Result<()> {
        let Destination { shards, erasures, .. } = &mut *self.destination.lock().await;
        let near = |all: &Erasures| all.parts().filter(|it| it.meets(&self.prefix)).count();
        let mut latest = erasures.clone();
        latest.refresh(shards).await?;
        ensure!(
            near(&latest) == near(erasures),
            "an erasure has begun under the prefix meanwhile. What it erases stays erased, and the \
             restore is unfinished; run it again"
        );
        *erasures = latest;
        Ok(())
    }
}

fn keys_under(cluster: &Source, prefix: Bytes) -> transfer::Rows {
    let keys = cluster.keys(prefix.clone(), 0).map_ok(move |mut keys| {
        keys.retain(|it| it.key.starts_with(&prefix));
        keys
    });
    keys.try_take_while(|keys| ready(Ok(!keys.is_empty()))).boxed()
}

impl Edit {
    fn bytes(&self) -> usize {
        EDIT_BYTES + 2 * self.key.len() + self.value.as_ref().map_or(0, Bytes::len)
    }

    /// A key that was absent at `revision` has no revision again once it is put and deleted.
    fn comparison(&self, revision: i64) -> Compare {
        Compare {
            unchanged_since: if self.present_revision == 0 { revision } else { 0 },
            key: self.key.clone(),
            target: CompareTarget::Mod.into(),
            target_union: Some(TargetUnion::ModRevision(self.present_revision)),
            ..Default::default()
        }
    }

    fn operation(&self) -> RequestOp {
        let (key, lease) = (self.key.clone(), self.lease.unwrap_or_default().0);
        let request = match self.value.clone() {
            Some(value) => {
                Request::RequestPut(PutRequest { key, value, lease, ..Default::default() })
            }
            None => Request::RequestDeleteRange(DeleteRangeRequest { key, ..Default::default() }),
        };
        RequestOp { request: Some(request) }
    }
}
