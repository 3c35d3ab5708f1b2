//! Moves a [`Plan`] back to one moment that is common to all shards: if it restores a write, it also
//! restores every write that was acknowledged before that one was sent.
//!
//! A change's date is when it reached the backup, or the end of the second in which its leader wrote
//! it, whichever is earlier. Within a second, dates therefore say nothing of the order between two
//! shards. A whole second divides all changes as the leaders' clocks did. Any other time is common
//! only if it does not part two shards' changes of one second.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use config::Cluster;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::archive::is_damage;
use crate::pack::{Contents, Pack};
use crate::plan::{has_all_of, shard_plans};
use crate::selection::INDEXES_AT_ONCE;
use crate::{Plan, Time};

/// What moving to a common moment came to.
#[derive(Debug, PartialEq)]
pub enum Moved {
    /// It leaves out so many changes that the plan had before.
    Back { changes: usize },
    /// The plan is unchanged, and its shards' moments may differ.
    Impossible,
}

/// How many changes of one shard are dated in the second of a time, and later.
#[derive(Clone, Copy, Default)]
struct Around {
    up_to_time: usize,
    rest_of_second: usize,
    later: usize,
}

impl Plan {
    /// Whether `cluster` is the one that was backed up, and has all of `prefix` in one shard.
    pub fn is_in_one_shard(&self, prefix: &[u8], cluster: &Cluster) -> bool {
        let partitioning = &cluster.partitioning;
        self.cluster == cluster.id
            && !partitioning.has_branches()
            && partitioning.partition_of_range(prefix, &::trail::prefix_end(prefix)).is_some()
    }

    /// Only the changes under `prefix` count.
    pub async fn move_to_common_moment(&mut self, prefix: &Bytes) -> Result<Moved> {
        let newest = &self.newest;
        if self.shards.len() == 1 || !self.is_time_given && newest.is_level() {
            return Ok(Moved::Back { changes: 0 });
        }
        // Its run has reported that the backup has writes which a common moment may lack.
        if !self.is_time_given && newest.writer.is_none() && !newest.is_end_common {
            return Ok(Moved::Impossible);
        }
        let date = self.limit.or(newest.spans.end()).expect("a plan has a time");
        let fraction = self.time.past_whole_second();
        if self.is_time_given && fraction.is_zero() {
            return Ok(Moved::Back { changes: 0 });
        }
        let second = date - fraction;
        let at_first = (self.shards.clone(), self.limit);
        if !self.is_time_given {
            self.shards = shard_plans(&self.archive, newest, Some(date)).await?;
            self.limit = Some(date);
        }
        let shards = match self.changes_around(second, date, prefix).await {
            Err(error) if is_damage(&error) && self.is_time_given => return Ok(Moved::Impossible),
            shards => shards?,
        };
        let is_parted = shards
            .iter()
            .permutations(2)
            .any(|it| it[0].up_to_time > 0 && it[1].rest_of_second > 0);
        let mut changes = match self.is_time_given {
            true => 0,
            false => shards.iter().map(|it| it.rest_of_second + it.later).sum(),
        };
        if is_parted {
            if !newest.spans.contains(second) {
                (self.shards, self.limit) = at_first;
                return Ok(Moved::Impossible);
            }
            changes += shards.iter().map(|it| it.up_to_time).sum::<usize>();
            self.shards = shard_plans(&self.archive, newest, Some(second)).await?;
            (self.time, self.limit) = (self.time - fraction, Some(second));
        }
        Ok(Moved::Back { changes })
    }

    /// By shard. With a given time, it does not count all of the later ones.
    async fn changes_around(
        &self,
        second: Time,
        date: Time,
        prefix: &Bytes,
    ) -> Result<Vec<Around>> {
        let next_second = second + Duration::from_secs(1);
        let last = if self.is_time_given { next_second } else { Time(u64::MAX) };
        let read =
            async |pack: Pack| anyhow::Ok((pack.shard, pack.read_index(&self.archive).await?));
        let packs = stream::iter(self.packs_between(second, last).await?);
        let mut indexes = pin!(packs.map(read).buffered(INDEXES_AT_ONCE));
        let mut shards = vec![Around::default(); self.shards.len()];
        while let Some((shard, rows)) = indexes.try_next().await? {
            // The key of a large delete is only where its range begins.
            let rows = rows.iter().filter(|it| {
                !it.range_end.is_empty() || !it.key.is_empty() && it.key.starts_with(prefix)
            });
            let scanned = self.shards[shard].base.end.revision;
            for row in rows.filter(|it| it.dated > second) {
                let around = &mut shards[shard];
                *match row.dated {
                    dated if dated <= date || row.mod_revision <= scanned => &mut around.up_to_time,
                    dated if dated <= next_second => &mut around.rest_of_second,
                    _ => &mut around.later,
                } += 1;
            }
        }
        Ok(shards)
    }

    /// Those that may have changes that are dated after `first`, and up to `last`.
    async fn packs_between(&self, first: Time, last: Time) -> Result<Vec<Pack>> {
        let has_all = |it: &crate::Entry| it.shards.iter().all(|it| has_all_of(it, last));
        let top = self.archive.first_with(&self.newest, has_all).await?;
        let mut entries = pin!(self.archive.back_from(&top, self.newest.oldest()));
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        while let Some(entry) = entries.try_next().await?
            && entry.shards.iter().any(|it| it.dated > first)
        {
            for pack in entry.packs.into_iter().rev() {
                if let Contents::Changes { last: end } = pack.contents
                    && end.time > first
                {
                    let packs = &mut by_shard[pack.shard];
                    // Dates never go back, so all that follow this one are too late.
                    if end.time > last {
                        packs.clear();
                    }
                    packs.push(pack);
                }
            }
        }
        Ok(by_shard.concat())
    }
}
