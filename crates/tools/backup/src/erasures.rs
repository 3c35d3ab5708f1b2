//! The cluster's erasures, which no restore may undo, whatever time it goes back to.
//!
//! A backup keeps them all in one object, which only ever grows. Each entry says how many there
//! were, so an older state of that object is noticed.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use bytes::Bytes;
use config::Cluster;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use transfer::Source;

use crate::entry::Id;
use crate::{Archive, Entry, Plan, Refusal, Row};

const ERASURES: &str = "erasures";
const ERASURES_AT_ONCE: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Erasure {
    pub id: u64,
    pub shard: usize,
    pub prefix: Bytes,
    /// It took all that the shard had under the prefix up to this revision.
    pub revision: i64,
}

/// Tells which rows of one shard have been erased.
#[derive(Default)]
pub struct Erased {
    revisions: HashMap<Bytes, i64>,
    prefix_lengths: BTreeSet<usize>,
}

impl Archive {
    /// Those that `entry` knows of, and any that were stored after it.
    pub(crate) async fn erasures(&self, entry: &Entry) -> Result<Vec<Erasure>> {
        match self.get::<(Id, Vec<Erasure>)>(ERASURES).await? {
            Some((backup, all)) if backup == entry.backup && all.len() >= entry.erasures => Ok(all),
            Some(_) => Err(self.blame(Refusal::Damaged, ERASURES)),
            None if entry.erasures == 0 => Ok(Vec::new()),
            None => Err(self.blame(Refusal::Missing, ERASURES)),
        }
    }

    /// To be called before `draft` is stored.
    pub(crate) async fn save_erasures(&self, all: &[Erasure], draft: &mut Entry) -> Result<()> {
        if all.len() > draft.erasures {
            self.put(ERASURES, self.encode(ERASURES, &(draft.backup, all))?).await?;
            draft.erasures = all.len();
        }
        Ok(())
    }
}

impl Plan {
    /// Also leaves out what `cluster` has erased, although the backup never heard of that.
    pub async fn honour_erasures_of(&mut self, cluster: &Cluster) -> Result<()> {
        let sources = Source::of_each_shard(cluster)?;
        let lists = try_join_all(sources.iter().map(|source| source.erasures(0))).await?;
        let mut known = HashSet::<_>::from_iter(self.erasures.iter().map(|it| (it.id, it.shard)));
        for etcd_proto::Erasure { id, prefix, .. } in lists.into_iter().flat_map(|(list, _)| list) {
            let unaware = (0..self.shards.len()).filter(|&shard| known.insert((id, shard)));
            let whole = |shard| Erasure { id, shard, prefix: prefix.clone(), revision: i64::MAX };
            self.erasures.extend(unaware.map(whole));
        }
        Ok(())
    }

    /// Repeats the erasures in a cluster that is empty, so that no older backup undoes them there.
    /// One that has not reached every shard is left out, since some of its records are restored.
    pub(crate) async fn hand_down_erasures(&self, cluster: &Cluster) -> Result<()> {
        let reached = self.erasures.iter().map(|it| it.id).counts();
        let is_whole = |it: &&Erasure| reached[&it.id] >= self.shards.len();
        let repeat = async |shard: Source| {
            let mut known =
                HashSet::<_>::from_iter(shard.await_erasures(0).await?.iter().map(|it| it.id));
            let lacking =
                stream::iter(self.erasures.iter().filter(|it| is_whole(it) && known.insert(it.id)));
            let begun = lacking.map(|it| shard.begin_erasure(it.id, &it.prefix));
            begun.buffered(ERASURES_AT_ONCE).try_collect::<Vec<_>>().await?;
            shard.await_erasures(0).await
        };
        try_join_all(Source::of_each_shard(cluster)?.into_iter().map(repeat)).await.map(drop)
    }

    /// The erased prefixes that have any key in common with `prefix`.
    pub fn erased_around(&self, prefix: &[u8]) -> BTreeSet<Bytes> {
        let all = self.erasures.iter().map(|it| it.prefix.clone());
        all.filter(|it| it.starts_with(prefix) || prefix.starts_with(it)).collect()
    }
}

impl Erased {
    pub fn in_shard(shard: usize, erasures: &[Erasure]) -> Self {
        let mut erased = Self::default();
        for Erasure { prefix, revision, .. } in erasures.iter().filter(|it| it.shard == shard) {
            let last = erased.revisions.entry(prefix.clone()).or_default();
            *last = (*last).max(*revision);
            erased.prefix_lengths.insert(prefix.len());
        }
        erased
    }

    pub fn covers(&self, row: &Row) -> bool {
        let mut prefixes = self.prefix_lengths.iter().map_while(|&length| row.key.get(..length));
        prefixes.any(|prefix| self.revisions.get(prefix).is_some_and(|&it| row.mod_revision <= it))
    }
}
