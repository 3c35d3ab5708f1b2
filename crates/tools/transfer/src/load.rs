//! A [`Load`] is one run at filling a [`Target`]. It routes rows to their shards, and sends many
//! steps at once. `records/load.rs` has the rules.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use bytes::Bytes;
use etcd_proto::load_request::Step;
use etcd_proto::{
    LeaseGrantRequest, LoadErasures, LoadLeases, LoadRow, LoadRows, LoadTrail, RangeRequest,
};
use futures_util::future::try_join_all;
use futures_util::stream::BoxStream;
use futures_util::{Stream, TryStreamExt};
use parking_lot::Mutex;
use paxos::ShardId;
use records::leases::HOME;
use records::{LEAP_END_MIN, LOAD_ROWS_MAX, Rejection, SEPARATORS_MAX, WRITE_BYTES_MAX};
use tokio::sync::Semaphore;

use crate::rows::read_ahead;
use crate::source::{ZERO, range};
use crate::{Erasure, Erasures, KeyValue, Leases, LoadState, Rows, Target, bytes_of, one_by_one};

const STEP_BYTES: usize = 512 << 10;
/// 64 MiB, which is 670 MB/s if a commit takes 100 ms.
const STEPS_AT_ONCE: usize = 128;
/// They may overtake each other. So many hold 300,000 calls, which `audit` can still sort.
const TRAIL_STEPS_AT_ONCE: usize = 8;
/// Past this, all are forgotten, and marked again as they are needed.
const KNOWN_BRANCHES_MAX: usize = 1 << 18;
const READ_AHEAD_BYTES: usize = 8 << 20;
const ERASURES_PER_STEP: usize = STEP_BYTES / records::ERASED_PREFIX_BYTES_MAX;

/// The revision from which a cluster goes on after another was lost, of which `known` is the highest
/// revision that is left. It is the time in microseconds, and no shard writes a million times a
/// second. So it is also past those of any cluster that was made from the same remains before.
pub fn unused_revision(known: i64) -> i64 {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    if now > known.max(LEAP_END_MIN) { now } else { known + LEAP_END_MIN }
}

pub struct Load {
    target: Target,
    run: u64,
    steps: Semaphore,
    marked_branches: Mutex<HashSet<Bytes>>,
}

type Kind = fn(LoadRows) -> Step;

impl Load {
    pub(crate) fn new(target: Target, run: u64) -> Self {
        Self {
            target,
            run,
            steps: Semaphore::new(STEPS_AT_ONCE),
            marked_branches: Mutex::default(),
        }
    }

    /// Sets or removes the records with which history begins. A run must name each key only once,
    /// since a step may take effect again later.
    pub async fn set_records(&self, rows: Vec<KeyValue>) -> Result<()> {
        let leased = rows.iter().filter(|it| it.lease_ttl > 0);
        self.grant(leased.map(|it| (it.lease, it.lease_ttl)).collect()).await?;
        self.send(rows, Step::Records).await
    }

    /// Each has its whole TTL once the cluster opens. Any other lease that rows name expires then.
    pub async fn grant(&self, leases: Leases) -> Result<()> {
        let leases =
            Vec::from_iter(leases.into_iter().map(|(id, ttl)| LeaseGrantRequest { id, ttl }));
        let step = |it: &[_]| self.take(HOME, Step::Leases(LoadLeases { leases: it.to_vec() }));
        try_join_all(leases.chunks(LOAD_ROWS_MAX).map(step)).await.map(drop)
    }

    /// Adds whole revisions to the history, in order. Calls for one shard must not overlap.
    pub async fn add_changes(&self, rows: Vec<KeyValue>) -> Result<()> {
        self.send(rows, Step::Changes).await
    }

    /// Adds pages to the audit trail, about in this order. Each comes with the shard that had it.
    pub async fn add_trail(&self, pages: impl Stream<Item = Result<(usize, Bytes)>>) -> Result<()> {
        let shards = Vec::from_iter(self.target.shards());
        let steps = async_stream::try_stream! {
            let mut open = BTreeMap::<_, (LoadTrail, usize)>::new();
            for await page in pages {
                let (shard, page) = page.map(|(old, page)| (shards[old % shards.len()], page))?;
                let (step, bytes) = open.entry(shard).or_default();
                if is_full(step.pages.len(), *bytes, page.len()) {
                    yield (shard, std::mem::take(step));
                    *bytes = 0;
                }
                *bytes += page.len();
                step.pages.push(page);
            }
            for (shard, (step, _)) in open {
                yield (shard, step);
            }
        };
        let taken =
            TryStreamExt::map_ok(steps, |(shard, step)| self.take(shard, Step::Trail(step)));
        taken.try_buffered(TRAIL_STEPS_AT_ONCE).try_collect().await
    }

    /// Hands the origin's erasures down, so that no older backup undoes them in this cluster. It
    /// removes no row: the caller must have left out what they took.
    pub async fn inherit(&self, erasures: &Erasures) -> Result<()> {
        self.hand_down(erasures.in_all_shards().map(without_history).collect()).await
    }

    /// For a load that brings the history of the origin's one log. A watch that would miss an
    /// erased delete is then cancelled, as it is there.
    pub async fn inherit_with_history(&self, erasures: &Erasures) -> Result<()> {
        let whole = |it @ &Erasure { revision, span: (oldest, newest), .. }| etcd_proto::Erasure {
            oldest,
            newest,
            revision,
            ..without_history(it)
        };
        self.hand_down(erasures.in_all_shards().map(whole).collect()).await
    }

    async fn hand_down(&self, all: Vec<etcd_proto::Erasure>) -> Result<()> {
        for (first, some) in (0..).step_by(ERASURES_PER_STEP).zip(all.chunks(ERASURES_PER_STEP)) {
            let step = Step::Erasures(LoadErasures { first, erasures: some.to_vec() });
            ensure!(
                self.take_in_all(step)
                    .await?
                    .iter()
                    .all(|it| it.erasures >= first + some.len() as u64),
                "a shard has not stored the erasures that it is to inherit"
            );
        }
        Ok(())
    }

    /// Says that the shard is whole at `revision`, where a later run can resume. The first call ends
    /// the setting of records, and history begins there.
    pub async fn advance(&self, shard: ShardId, revision: i64) -> Result<LoadState> {
        self.target.take(shard, self.run, Some(Step::Advance(revision))).await
    }

    pub async fn advance_all(&self, revision: i64) -> Result<Vec<LoadState>> {
        self.take_in_all(Step::Advance(revision)).await
    }

    /// Drops the history before `revision`, which every shard must have reached.
    pub async fn compact(&self, revision: i64) -> Result<()> {
        self.take_in_all(Step::Compact(revision)).await.map(drop)
    }

    /// Sets [`LoadState::is_checked`].
    pub async fn note_checked(&self) -> Result<()> {
        self.take_in_all(Step::Checked(true)).await.map(drop)
    }

    /// Removes all that was loaded. The cluster stays closed, for the next [`Target::begin`].
    pub async fn clear(self) -> Result<()> {
        self.target.clear(&Vec::from_iter(self.target.shards()), self.run).await
    }

    /// Opens the cluster to clients. If that is interrupted, [`Target::finish_opening`] completes it.
    pub async fn finish(self) -> Result<()> {
        self.take_in_all(Step::Finish(true)).await.map(drop)
    }

    /// What one shard holds from the key `from` on, in order. Revision 0 stands for the last.
    pub fn read(&self, shard: ShardId, mut from: Bytes, revision: i64, keys_only: bool) -> Rows {
        let (target, run) = (self.target.clone(), self.run);
        let chunks = async_stream::try_stream! {
            loop {
                let range = RangeRequest { keys_only, ..range(from, ZERO, revision) };
                let chunk = target.call(shard, run, Some(Step::Read(range))).await?;
                if !chunk.kvs.is_empty() {
                    yield chunk.kvs;
                }
                if chunk.next.is_empty() {
                    break;
                }
                from = chunk.next;
            }
        };
        read_ahead(Box::pin(chunks), READ_AHEAD_BYTES)
    }

    /// Like [`Self::read`], of all shards together.
    pub fn read_all(
        &self,
        from: Bytes,
        revision: i64,
        keys_only: bool,
    ) -> BoxStream<'static, Result<KeyValue>> {
        let read = |shard| one_by_one(self.read(shard, from.clone(), revision, keys_only));
        let mut unread = Vec::from_iter(self.target.shards().map(read));
        Box::pin(async_stream::try_stream! {
            let mut by_next_key = BTreeMap::new();
            loop {
                while let Some(mut shard) = unread.pop() {
                    if let Some(next) = shard.try_next().await? {
                        by_next_key.insert(next.key.clone(), (next, shard));
                    }
                }
                let Some((_, (record, shard))) = by_next_key.pop_first() else { break };
                unread.push(shard);
                yield record;
            }
        })
    }

    /// Rows go in lanes by their keys. Lanes run side by side, and each sends one step at a time.
    async fn send(&self, rows: Vec<KeyValue>, kind: Kind) -> Result<()> {
        self.mark_branches(&rows, kind).await?;
        let steps = (bytes_of(&rows) / STEP_BYTES).max(rows.len() / LOAD_ROWS_MAX);
        let lanes_per_shard = 1 + (steps.min(STEPS_AT_ONCE) / self.target.shards().count()) as u64;
        let (mut lanes, mut places) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let hasher = RandomState::new();
        for kv in rows {
            ensure!(
                kv.key.len() + kv.value.len() <= WRITE_BYTES_MAX,
                "a record of revision {} is larger than blindlog's limit of {WRITE_BYTES_MAX} bytes",
                kv.mod_revision
            );
            let shard = self.target.shard_map.shard_of(&kv.key);
            let place = match places.get(&shard) {
                Some(&(revision, last)) if revision == kv.mod_revision => last + 1,
                _ => 0,
            };
            places.insert(shard, (kv.mod_revision, place));
            let lane = hasher.hash_one(&kv.key) % lanes_per_shard;
            lanes.entry((shard, lane)).or_default().push(LoadRow { kv: Some(kv), place });
        }
        let sent = lanes.into_iter().map(|((shard, _), rows)| self.send_lane(shard, rows, kind));
        try_join_all(sent).await.map(drop)
    }

    async fn send_lane(&self, shard: ShardId, rows: Vec<LoadRow>, kind: Kind) -> Result<()> {
        let (mut step, mut bytes) = (LoadRows::default(), 0);
        for row in rows {
            let more_bytes = bytes_of(&row.kv);
            if is_full(step.rows.len(), bytes, more_bytes) {
                self.take(shard, kind(std::mem::take(&mut step))).await?;
                bytes = 0;
            }
            bytes += more_bytes;
            step.rows.push(row);
        }
        self.take(shard, kind(step)).await
    }

    /// Before the rows, so that a run which finds a row in place can count on its marks.
    async fn mark_branches(&self, rows: &[KeyValue], kind: Kind) -> Result<()> {
        let mut unmarked = BTreeSet::new();
        for row in rows {
            let above = self.target.partitioning.branches_above(&row.key);
            ensure!(above.len() <= SEPARATORS_MAX, Rejection::KeyTooDeep);
            let marked = self.marked_branches.lock();
            unmarked.extend(above.into_iter().filter(|it| !marked.contains(*it)));
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for branch in unmarked.into_iter().map(Bytes::copy_from_slice) {
            by_shard.entry(self.target.shard_map.shard_of(&branch)).or_default().push(branch);
        }
        let mut steps = Vec::new();
        for (&shard, branches) in &by_shard {
            let longest = branches.iter().map(Bytes::len).fold(1, usize::max);
            for branches in branches.chunks((STEP_BYTES / longest).clamp(1, LOAD_ROWS_MAX)) {
                let marks = LoadRows { rows: Vec::new(), branches: branches.to_vec() };
                steps.push(self.take(shard, kind(marks)));
            }
        }
        try_join_all(steps).await?;
        let mut marked = self.marked_branches.lock();
        if marked.len() > KNOWN_BRANCHES_MAX {
            marked.clear();
        }
        marked.extend(by_shard.into_values().flatten());
        Ok(())
    }

    async fn take(&self, shard: ShardId, step: Step) -> Result<()> {
        let _turn = self.steps.acquire().await?;
        self.target.take(shard, self.run, Some(step)).await.map(drop)
    }

    async fn take_in_all(&self, step: Step) -> Result<Vec<LoadState>> {
        let take = |shard| self.target.take(shard, self.run, Some(step.clone()));
        try_join_all(self.target.shards().map(take)).await
    }
}

/// Whether a step of `count` rows and `bytes` must go without the next.
fn is_full(count: usize, bytes: usize, more_bytes: usize) -> bool {
    count == LOAD_ROWS_MAX || bytes > 0 && bytes + more_bytes > STEP_BYTES
}

fn without_history(erasure: &Erasure) -> etcd_proto::Erasure {
    etcd_proto::Erasure { id: erasure.id, prefix: erasure.prefix.clone(), ..Default::default() }
}
