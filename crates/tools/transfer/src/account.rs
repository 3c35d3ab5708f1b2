//! The one account of what a cluster has erased, for backups, restores and imports.
//!
//! An erasure has one id, and a part in each shard:
//!
//! | the part | has taken, of that shard's rows under the prefix |
//! |---|---|
//! | is done | those up to its revision |
//! | is under way | all, since its end is later than any row that was read with the account |
//! | has not begun | none: the command was interrupted, and clients still read them |

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::Source;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    /// It only grows, and each shard's parts come in the order of their numbers.
    pub done: Vec<Erasure>,
    pub under_way: Vec<Erasure>,
    /// How many the cluster has.
    pub shards: usize,
}

/// One shard's part.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub id: u64,
    pub shard: usize,
    pub prefix: Bytes,
    /// It took all that the shard had under the prefix up to this revision.
    pub revision: i64,
    /// From the first revision that had any of it, to the last that lost a change. No backup has it.
    #[serde(skip)]
    pub span: (i64, i64),
}

/// Tells which rows some parts have taken.
#[derive(Default)]
pub struct Erased {
    /// By shard and prefix.
    revisions: HashMap<usize, HashMap<Bytes, i64>>,
    prefix_lengths: BTreeSet<usize>,
}

impl Erasures {
    /// `shards` has a source [for each](Source::of_each_shard).
    pub async fn of(shards: &[Source]) -> Result<Self> {
        let mut erasures = Self::default();
        erasures.refresh(shards).await?;
        Ok(erasures)
    }

    /// Adds all that had begun before the call. Returns whether anything was new.
    pub async fn refresh(&mut self, shards: &[Source]) -> Result<bool> {
        let ask = |(shard, source)| news(source, shard, self.done_in(shard));
        let news = try_join_all(shards.iter().enumerate().map(ask)).await?.concat();
        let (under_way, done): (Vec<_>, Vec<_>) =
            news.into_iter().partition(|it| it.revision == i64::MAX);
        let is_new = !done.is_empty() || under_way != self.under_way;
        self.done.extend(done);
        (self.under_way, self.shards) = (under_way, shards.len());
        Ok(is_new)
    }

    pub fn parts(&self) -> impl Iterator<Item = &Erasure> {
        self.done.iter().chain(&self.under_way)
    }

    pub fn done_in(&self, shard: usize) -> u64 {
        self.done.iter().filter(|it| it.shard == shard).count() as u64
    }

    pub fn begun_in(&self, shard: usize) -> u64 {
        self.parts().filter(|it| it.shard == shard).count() as u64
    }

    /// One part of each erasure that has begun in every shard.
    pub fn in_all_shards(&self) -> impl Iterator<Item = &Erasure> {
        let mut shards = HashMap::<u64, HashSet<usize>>::new();
        self.parts().filter(move |it| {
            let reached = shards.entry(it.id).or_default();
            reached.insert(it.shard) && reached.len() == self.shards
        })
    }
}

impl Erasure {
    /// Whether any key lies under both prefixes.
    pub fn meets(&self, prefix: &[u8]) -> bool {
        self.prefix.starts_with(prefix) || prefix.starts_with(&self.prefix)
    }
}

/// The shard's parts from the number `from` on.
async fn news(source: &Source, shard: usize, from: u64) -> Result<Vec<Erasure>> {
    let listed = source.list_erasures(from).await?;
    let mut all = [listed.erasures, listed.under_way].concat();
    if from + (all.len() as u64) < listed.begun {
        all = source.await_erasures(from).await?;
    }
    let part = |etcd_proto::Erasure { id, prefix, revision, oldest, newest, .. }| Erasure {
        span: (oldest, newest),
        id,
        shard,
        prefix,
        revision: if revision == 0 { i64::MAX } else { revision },
    };
    Ok(all.into_iter().map(part).collect())
}

impl FromIterator<Erasure> for Erased {
    fn from_iter<T: IntoIterator<Item = Erasure>>(parts: T) -> Self {
        let mut erased = Self::default();
        for Erasure { shard, prefix, revision, .. } in parts {
            erased.prefix_lengths.insert(prefix.len());
            let last = erased.revisions.entry(shard).or_default().entry(prefix).or_default();
            *last = revision.max(*last);
        }
        erased
    }
}

impl Erased {
    pub fn is_empty(&self) -> bool {
        self.revisions.is_empty()
    }

    pub fn covers(&self, shard: usize, key: &[u8], mod_revision: i64) -> bool {
        let Some(revisions) = self.revisions.get(&shard) else { return false };
        let mut prefixes = self.prefix_lengths.iter().map_while(|&length| key.get(..length));
        prefixes.any(|prefix| revisions.get(prefix).is_some_and(|&it| mod_revision <= it))
    }
}
