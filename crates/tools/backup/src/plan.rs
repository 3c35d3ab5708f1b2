//! A [`Plan`] names the packs from which one time is restored. Making it reads only entries.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use paxos::ClusterId;
use tokio::time::sleep;
use transfer::Erasures;

use crate::archive::is_damage;
use crate::chain::End;
use crate::entry::{Base, Progress};
use crate::erasures::Destination;
use crate::pack::{Contents, Pack};
use crate::{Archive, Entry, Say, Time};

/// A time so recent may be yet to reach a backup that is being written.
const LAG_MAX: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Plan {
    pub(crate) archive: Archive,
    pub(crate) newest: Entry,
    /// The one that was backed up.
    pub cluster: ClusterId,
    /// All that was acknowledged a moment before this time is restored.
    pub time: Time,
    /// Changes that are dated later are left out.
    pub(crate) limit: Option<Time>,
    /// Whether the operator named the time.
    pub(crate) is_time_given: bool,
    pub(crate) shards: Vec<ShardPlan>,
    /// To the backup's end, which a given time does not depend on.
    pub damage: Option<anyhow::Error>,
    pub(crate) erasures: Erasures,
    /// How many parts the damaged end knew of, at least.
    pub(crate) erasures_due: usize,
    pub(crate) destination: Option<Destination>,
}

#[derive(Clone)]
pub struct ShardPlan {
    pub base: Base,
    /// The last that its packs hold.
    pub revision: i64,
    /// Newest first, back to the start of the base's generation.
    pub packs: Vec<Pack>,
}

impl Plan {
    /// Without `at`, it restores all that the backup has of each shard.
    pub async fn make(archive: Archive, at: Option<Time>) -> Result<Self> {
        let End { entry: newest, head, damage, .. } = end(&archive, at).await?;
        let lost_head = head.filter(|it| it.number > newest.number);
        let now = Time::now();
        let (spans, place) = (newest.times(now), &archive.place);
        let Some(time) = at.or(newest.end()) else { bail!("{place} is incomplete. {spans}") };
        ensure!(at.is_none() || spans.contains(time), "{place} cannot restore {time}. {spans}");
        let at = at.map(|it| newest.setbacks.date_of(it, now));

        let shards = shard_plans(&archive, &newest, at).await?;
        Ok(Self {
            erasures: archive.erasures(&newest).await?,
            erasures_due: lost_head.map_or(0, |it| it.erasures.unwrap_or(1)),
            destination: None,
            damage,
            archive,
            cluster: ClusterId(newest.cluster),
            time,
            limit: at,
            is_time_given: at.is_some(),
            shards,
            newest,
        })
    }

    /// The last time that the backup can restore.
    pub fn end(&self) -> Time {
        self.newest.end().unwrap_or(self.time)
    }

    /// The records of a given time are restored whatever else is damaged.
    pub(crate) fn unless_damaged<T>(
        &self,
        read: Result<T>,
        what: &str,
        say: Say,
    ) -> Result<Option<T>> {
        match read {
            Err(error) if is_damage(&error) && self.is_time_given => {
                say(format!("Going on without {what}, since {error}."));
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}

impl ShardPlan {
    /// Dates never go back, so no pack is needed after the first that passes both `time` and the base.
    fn leave_out_changes_after(&mut self, time: Time) {
        let last_of = |pack: &Pack| match pack.contents {
            Contents::Changes { last } => Some(last),
            _ => None,
        };
        let passing = self.packs.iter().filter_map(last_of);
        let passing = passing.filter(|it| it.time > time && it.revision >= self.base.end.revision);
        if let Some(revision) = passing.map(|it| it.revision).min() {
            self.packs.retain(|pack| last_of(pack).is_none_or(|it| it.revision <= revision));
        }
    }
}

/// `at` is a date.
pub async fn shard_plans(
    archive: &Archive,
    newest: &Entry,
    at: Option<Time>,
) -> Result<Vec<ShardPlan>> {
    let times = Vec::from_iter(newest.shards.iter().map(|it| at.unwrap_or(it.through)));
    let tops = times.iter().enumerate().map(async |(shard, &time)| {
        match newest.shards[shard].base.is_some_and(|it| at.is_none() && it.end.time <= time) {
            true => Ok(newest.clone()),
            false => archive.first_with(newest, |it| has_all_of(&it.shards[shard], time)).await,
        }
    });
    let tops = try_join_all(tops).await?;
    let mut shards = gather(archive, newest.oldest(), &tops, &times).await?;
    if let Some(at) = at {
        shards.iter_mut().for_each(|it| it.leave_out_changes_after(at));
    }
    Ok(shards)
}

/// A given time does not depend on what came after it, so only then may the end be damaged.
async fn end(archive: &Archive, at: Option<Time>) -> Result<End> {
    loop {
        let mut end = archive.end().await?;
        let spans = end.entry.times(Time::now());
        if let Some(error) = end.damage.take_if(|_| !at.is_some_and(|at| spans.contains(at))) {
            return Err(error);
        }
        let is_recent = at.is_some_and(|at| (at - LAG_MAX..at + LAG_MAX).contains(&Time::now()));
        if end.entry.end() >= at || end.entry.writer.is_none() || !is_recent {
            return Ok(end);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// In a run that catches up on a day, the changes pass each time long before `through` does.
pub fn has_all_of(shard: &Progress, time: Time) -> bool {
    let serves = |it: Base| it.end.time <= time && it.end.revision <= shard.revision;
    shard.through >= time || shard.dated > time && shard.base.is_some_and(serves)
}

/// Goes back from each shard's top entry to the newest base that had ended by its time.
async fn gather(
    archive: &Archive,
    oldest: u64,
    tops: &[Entry],
    times: &[Time],
) -> Result<Vec<ShardPlan>> {
    let last = tops.iter().max_by_key(|it| it.number).context("the backup has no shard")?;
    let mut entries = pin!(archive.back_from(last, oldest));
    let (mut bases, mut packs) = (vec![None::<Base>; tops.len()], vec![Vec::new(); tops.len()]);
    while let Some(entry) = entries.try_next().await? {
        for (shard, base) in bases.iter_mut().enumerate() {
            if base.is_none() && entry.number <= tops[shard].number {
                let found = entry.shards[shard].base;
                let found = found.context("the backup has a gap there; was its clock set back?")?;
                *base = Some(found).filter(|it| it.end.time <= times[shard]);
            }
        }
        for pack in entry.packs.into_iter().rev() {
            let first = bases[pack.shard].map_or(0, |it| it.start.generation);
            if (first..=tops[pack.shard].number).contains(&entry.number) {
                packs[pack.shard].push(pack);
            }
        }
        let whole = bases.iter().map(|it| it.filter(|it| it.start.generation >= entry.number));
        if let Some(bases) = whole.collect::<Option<Vec<_>>>() {
            let plan = |(shard, (base, packs)): (usize, _)| ShardPlan {
                base,
                revision: tops[shard].shards[shard].revision,
                packs,
            };
            return Ok(bases.into_iter().zip(packs).enumerate().map(plan).collect());
        }
    }
    bail!("that time has been pruned")
}
