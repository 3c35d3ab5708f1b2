//! The cluster's [`Erasures`], which no restore may undo, whatever time it goes back to.
//!
//! A backup has them twice. Each entry has those that are new, and the first of each run and of each
//! generation has all. The object `erasures` also has all, and is used unless it is damaged or out of date.

use std::collections::{BTreeSet, HashSet};
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use config::Cluster;
use futures_util::TryStreamExt;
use keeper_server::shard_key::ShardMap;
use transfer::{Erased, Erasure, Erasures, Source};

use crate::archive::is_damage;
use crate::entry::Id;
use crate::{Archive, Entry, Plan, Refusal, Row};

const ERASURES: &str = "erasures";

/// The cluster that is restored into.
#[derive(Clone)]
pub struct Destination {
    pub shards: Vec<Source>,
    pub shard_map: ShardMap,
    pub erasures: Erasures,
}

impl Archive {
    /// Those that `entry` knows of, and any that were stored after it.
    pub(crate) async fn erasures(&self, entry: &Entry) -> Result<Erasures> {
        let is_current = |all: &Erasures| {
            let mut counts = entry.erasures_by_shard.iter().enumerate();
            all.done.len() >= entry.erasures && counts.all(|(shard, &it)| all.done_in(shard) >= it)
        };
        let mut all = match self.listed_erasures(entry).await {
            Ok(all) if is_current(&all) => all,
            Err(error) if !error.is::<Refusal>() => return Err(error),
            listed => match self.erasures_in_entries(entry).await? {
                Some(done) => Erasures { done, ..Default::default() },
                None => return listed.and(Err(self.blame(Refusal::Damaged, ERASURES))),
            },
        };
        let mut known = HashSet::<_>::from_iter(all.done.iter().map(|it| (it.id, it.shard)));
        all.under_way.extend_from_slice(&entry.new_erasures.under_way);
        all.under_way.retain(|it| known.insert((it.id, it.shard)));
        Ok(Erasures { shards: entry.shards.len(), ..all })
    }

    pub(crate) async fn listed_erasures(&self, entry: &Entry) -> Result<Erasures> {
        match self.get::<(Id, Erasures)>(ERASURES).await? {
            Some((backup, all)) if backup == entry.backup => Ok(all),
            Some(_) => Err(self.blame(Refusal::Damaged, ERASURES)),
            None if entry.erasures == 0 => Ok(Erasures::default()),
            None => Err(self.blame(Refusal::Missing, ERASURES)),
        }
    }

    /// Those that are done. `None` if release 0.2.0 wrote the entry.
    async fn erasures_in_entries(&self, last: &Entry) -> Result<Option<Vec<Erasure>>> {
        let (mut entries, mut done) = (pin!(self.back_from(last, last.oldest())), Vec::new());
        while done.len() < last.erasures {
            match entries.try_next().await?.filter(|it| !it.erasures_by_shard.is_empty()) {
                Some(entry) => done.extend(entry.new_erasures.done.into_iter().rev()),
                None => return Ok(None),
            }
        }
        done.reverse();
        Ok(Some(done))
    }

    /// To be called before `draft` is stored. It gets all if its `erasures_by_shard` is empty.
    pub(crate) async fn save_erasures(&self, all: &Erasures, draft: &mut Entry) -> Result<()> {
        let gets_all =
            draft.erasures_by_shard.is_empty() || draft.number == draft.generation().first;
        let done = all.done[if gets_all { 0 } else { draft.erasures }..].to_vec();
        let is_new = !done.is_empty() || all.under_way != draft.new_erasures.under_way;
        if is_new {
            self.put(ERASURES, self.encode(ERASURES, &(draft.backup, all))?).await?;
        }
        if is_new || gets_all {
            draft.erasures = all.done.len();
            draft.erasures_by_shard = (0..draft.shards.len()).map(|it| all.done_in(it)).collect();
            draft.new_erasures = Erasures { done, under_way: all.under_way.clone(), ..*all };
        }
        Ok(())
    }
}

impl Plan {
    /// Also leaves out what `cluster` has erased, although the backup never heard of that.
    pub async fn honour_erasures_of(&mut self, cluster: &Cluster) -> Result<()> {
        let (shards, shard_map) = (Source::of_each_shard(cluster)?, ShardMap::load(cluster)?);
        let erasures = Erasures::of(&shards).await?;
        if cluster.id == self.cluster && erasures.parts().count() >= self.erasures_due {
            self.erasures_due = 0;
        }
        self.destination = Some(Destination { shards, shard_map, erasures });
        Ok(())
    }

    /// Whether the backup's damaged end may have known of an erasure that the plan does not.
    pub fn may_lack_erasures(&self) -> bool {
        self.erasures.parts().count() < self.erasures_due
    }

    /// Learns of those that the backup or the destination have got since. Returns their prefixes.
    pub(crate) async fn refresh_erasures(&mut self) -> Result<BTreeSet<Bytes>> {
        let name = |(at, it): (usize, &Erasure)| (at, it.id, it.shard);
        let known = HashSet::<_>::from_iter(self.parts().map(name));
        let stored = async { self.archive.erasures(&self.archive.end().await?.entry).await };
        match stored.await {
            // A part that was under way stays so, since its rows have been left out.
            Ok(all) => {
                let new = all.parts().filter(|it| !known.contains(&name((0, it))));
                self.erasures.done.extend(new.cloned());
            }
            Err(error) if is_damage(&error) => {}
            Err(error) => return Err(error),
        }
        if let Some(Destination { shards, erasures, .. }) = &mut self.destination {
            erasures.refresh(shards).await?;
        }
        let new = self.parts().filter(|&it| !known.contains(&name(it)));
        Ok(new.map(|(_, it)| it.prefix.clone()).collect())
    }

    /// The erased prefixes that have any key in common with `prefix`: those that every shard has
    /// erased, and those that only some have.
    pub fn erased_around(&self, prefix: &[u8]) -> [BTreeSet<Bytes>; 2] {
        let near = |it: &Erasure| it.meets(prefix).then(|| it.prefix.clone());
        let whole =
            BTreeSet::from_iter(self.accounts().flat_map(Erasures::in_all_shards).filter_map(near));
        let is_partial = |it: &Bytes| (1..=it.len()).all(|length| !whole.contains(&it[..length]));
        let partial = self.parts().filter_map(|(_, it)| near(it)).filter(is_partial).collect();
        [whole, partial]
    }

    /// Tells which rows of the backup's `shard` stay out. A part that the destination has, and whose
    /// end the backup has not seen, is later than all of them. It takes the keys of its own shard there.
    pub(crate) fn erased_in(&self, shard: usize) -> impl Fn(&Row) -> bool + use<> {
        let own = Erased::from_iter(self.erasures.parts().filter(|it| it.shard == shard).cloned());
        let ended = self.erasures.done.iter().filter(|it| it.shard == shard);
        let ended = HashSet::<_>::from_iter(ended.map(|it| it.id));
        let later = self.destination.as_ref().map(|Destination { erasures, shard_map, .. }| {
            let later = erasures.parts().filter(|it| !ended.contains(&it.id));
            let later = later.map(|it| Erasure { revision: i64::MAX, ..it.clone() });
            (Erased::from_iter(later), shard_map.clone())
        });
        let later = later.filter(|(erased, _)| !erased.is_empty());
        move |row| {
            own.covers(shard, &row.key, row.mod_revision)
                || later.as_ref().is_some_and(|(erased, shard_map)| {
                    erased.covers(shard_map.shard_of(&row.key).0.into(), &row.key, row.mod_revision)
                })
        }
    }

    /// The backup's, and then the destination's.
    fn accounts(&self) -> impl Iterator<Item = &Erasures> {
        [&self.erasures].into_iter().chain(self.destination.as_ref().map(|it| &it.erasures))
    }

    /// Each with the number of its account.
    fn parts(&self) -> impl Iterator<Item = (usize, &Erasure)> {
        self.accounts().enumerate().flat_map(|(at, all)| all.parts().map(move |it| (at, it)))
    }
}
