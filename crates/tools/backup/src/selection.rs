//! Chooses each record once from a plan's packs, so that a restore writes nothing twice.
//!
//! Changes are read newest first, and the first of each key counts. The base gives the keys that
//! did not change. If it was a difference, older packs give the values that it left out. A large
//! delete counts whole from its start, since no client could see or write its range until its end.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Result, anyhow};
use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use futures_util::future::ready;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use transfer::Rows;

use crate::entry::Base;
use crate::pack::{Contents, Pack, Row};
use crate::plan::ShardPlan;
use crate::{Plan, Time, spawn};

pub const INDEXES_AT_ONCE: usize = 32;
pub const PACKS_AT_ONCE: usize = 16;

/// Stands for a key or a value in memory.
pub type Fingerprint = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Changes,
    Base,
    Older,
}

/// Some rows of one pack.
pub struct Choice {
    pack: Pack,
    index: Vec<Row>,
    pub chosen: Vec<bool>,
}

struct Selection {
    base: Base,
    limit: Option<Time>,
    changed: HashSet<Fingerprint>,
    /// By large deletes, even if their last pieces came later. A zero byte stands for no end.
    deleted: Vec<Range<Bytes>>,
    /// Keys with their revisions, whose values are in older packs.
    wanted: HashSet<(Fingerprint, i64)>,
}

pub fn fingerprint(bytes: &[u8]) -> Fingerprint {
    *digest(&SHA256, bytes).as_ref().first_chunk().expect("256 bits")
}

impl Plan {
    /// Each record whose key starts with `prefix`, once and in no order.
    pub fn records(&self, prefix: &Bytes) -> Rows {
        let archive = self.archive.clone();
        let read = move |Choice { pack, index, chosen }| {
            let archive = archive.clone();
            spawn(async move { pack.read_values(&archive, index, chosen).await })
        };
        self.choices(prefix).map_ok(read).try_buffered(PACKS_AT_ONCE).boxed()
    }

    /// The highest that any shard had at the plan's time.
    pub async fn revision(&self) -> Result<i64> {
        let mut highest = 0;
        for shard in &self.shards {
            let (selection, mut revision) = (Selection::new(self, shard), None);
            for pack in shard.packs.iter().filter(|it| selection.role(it) == Some(Role::Changes)) {
                let index = pack.read_index(&self.archive).await?;
                revision =
                    index.iter().rfind(|it| selection.includes(it)).map(|it| it.mod_revision);
                if revision.is_some() {
                    break;
                }
            }
            highest = highest.max(revision.unwrap_or(shard.base.end.revision));
        }
        Ok(highest)
    }

    /// Of all keys and values.
    pub(crate) async fn record_bytes(&self) -> Result<u64> {
        let add = |sum: u64, Choice { index, chosen, .. }| {
            let rows = index.iter().zip(chosen).filter(|(_, is_chosen)| *is_chosen);
            ready(Ok(sum + rows.map(|(row, _)| row.record_bytes()).sum::<u64>()))
        };
        self.choices(&Bytes::new()).try_fold(0, add).await
    }

    pub(crate) fn choices(&self, prefix: &Bytes) -> BoxStream<'static, Result<Choice>> {
        let shards =
            Vec::from_iter((0..self.shards.len()).map(|it| self.choose(it, prefix.clone())));
        stream::iter(shards).flatten().try_filter(|it| ready(it.chosen.contains(&true))).boxed()
    }

    fn choose(&self, shard: usize, prefix: Bytes) -> BoxStream<'static, Result<Choice>> {
        let (is_erased, shard) = (self.erased_in(shard), &self.shards[shard]);
        let (mut selection, archive) = (Selection::new(self, shard), self.archive.clone());
        let packs = shard.packs.iter().filter(|it| may_hold(it, &prefix));
        let mut packs =
            Vec::from_iter(packs.flat_map(|it| Some((selection.role(it)?, it.clone()))));
        packs.sort_by_key(|(role, _)| *role);
        let indexes = stream::iter(packs).map(move |(role, pack)| {
            let archive = archive.clone();
            spawn(async move { Ok((role, pack.read_index(&archive).await?, pack)) })
        });
        let mut indexes = indexes.buffered(INDEXES_AT_ONCE);
        Box::pin(async_stream::try_stream! {
            while let Some((role, index, pack)) = indexes.try_next().await? {
                // The key of a large delete is only where its range begins.
                let counts = |row: &Row| !row.range_end.is_empty() || row.key.starts_with(&prefix) && !is_erased(row);
                let take = |row: &Row| counts(row) && selection.take(role, row);
                let mut chosen = Vec::from_iter(index.iter().rev().map(take));
                chosen.reverse();
                yield Choice { pack, index, chosen };
            }
            if !selection.wanted.is_empty() {
                Err(anyhow!("the backup lacks the values of {} records", selection.wanted.len()))?;
            }
        })
    }
}

fn may_hold(pack: &Pack, prefix: &[u8]) -> bool {
    match &pack.contents {
        Contents::Changes { .. } => true,
        Contents::Trail { .. } | Contents::Configuration(_) => false,
        Contents::Records { first, last, .. } => {
            &last[..] >= prefix && (&first[..] <= prefix || first.starts_with(prefix))
        }
    }
}

impl Selection {
    fn new(plan: &Plan, shard: &ShardPlan) -> Self {
        let (changed, deleted, wanted) = Default::default();
        Self { base: shard.base, limit: plan.limit, changed, deleted, wanted }
    }

    /// `None` for a pack of a later scan.
    fn role(&self, pack: &Pack) -> Option<Role> {
        let start = self.base.start;
        match pack.contents {
            Contents::Changes { last } if last.revision > start.revision => Some(Role::Changes),
            Contents::Records { scan, .. } if scan == start.entry => Some(Role::Base),
            Contents::Records { scan, .. } if scan > start.entry => None,
            _ => Some(Role::Older),
        }
    }

    /// The scan may have seen any change up to its end, so those count whatever their dates.
    fn includes(&self, change: &Row) -> bool {
        change.mod_revision <= self.base.end.revision
            || self.limit.is_none_or(|limit| change.dated <= limit)
    }

    fn take(&mut self, role: Role, row: &Row) -> bool {
        let key = fingerprint(&row.key);
        let covers =
            |it: &Range<Bytes>| it.contains(&row.key) || *it.end == [0] && it.start <= row.key;
        match role {
            _ if !row.range_end.is_empty() => {
                if role == Role::Changes && self.includes(row) {
                    self.deleted.push(row.key.clone()..row.range_end.clone());
                }
                false
            }
            Role::Changes | Role::Base if self.deleted.iter().any(covers) => false,
            Role::Changes => self.includes(row) && self.changed.insert(key) && row.version > 0,
            Role::Base if self.changed.contains(&key) => false,
            Role::Base if row.has_value() => true,
            Role::Base => {
                self.wanted.insert((key, row.mod_revision));
                false
            }
            Role::Older => {
                row.has_value() && row.version > 0 && self.wanted.remove(&(key, row.mod_revision))
            }
        }
    }
}
