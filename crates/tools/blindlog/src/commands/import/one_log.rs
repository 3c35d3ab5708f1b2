//! Imports etcd, or a blindlog with one shard: the records of its oldest revision, and then every change.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use tokio::sync::watch;
use transfer::{Load, Phase, is_compacted};

use super::Import;
use super::progress::Progress;
use super::switch_over::{Revisions, SwitchOver};
use crate::output::say;

/// Each attempt leaves out so many sixteenths of the source's history, if its compaction overtook
/// the attempt before. That gives the copy more time.
const SIXTEENTHS_LEFT_OUT: [i64; 8] = [0, 0, 1, 4, 8, 16, 16, 16];
/// If an earlier run checked all records, the first records and the last revisions show whether this
/// is still the same source.
const REVISIONS_CHECKED_AGAIN: i64 = 100;
const RECORDS_CHECKED_AGAIN: usize = 1000;

impl Import {
    /// Returns once the target has all that the source has, and may open.
    pub(super) async fn of_one_log(
        &self,
        mut switch_over: SwitchOver,
    ) -> Result<(Load, Revisions)> {
        for sixteenths in SIXTEENTHS_LEFT_OUT {
            match self.attempt(sixteenths, &mut switch_over).await {
                Err(error) if is_compacted(&error) => {
                    say("The source has compacted revisions that were still to be copied.")
                }
                outcome => return outcome,
            }
        }
        anyhow::bail!(
            "the source compacts its history faster than it can be copied. Have it keep more, or \
             stop its writers, and run this again"
        )
    }

    async fn attempt(
        &self,
        sixteenths: i64,
        switch_over: &mut SwitchOver,
    ) -> Result<(Load, Revisions)> {
        let (load, revision) = self.prepare(sixteenths).await?;
        let is_checked = self.target.states().await?.iter().all(|it| it.is_checked)
            && self.ends_alike(revision).await?;
        let reached = watch::Sender::new(revision);
        let until_reached =
            async |revision| reached.subscribe().wait_for(|&it| it >= revision).await.map(drop);
        let conclude = async {
            until_reached(self.source.revision().await?).await?;
            self.check(&load, &reached, is_checked).await?;
            loop {
                let still = switch_over.until_due(&self.source).await?;
                let last = *still.values().next().expect("a source has a shard");
                until_reached(last).await?;
                let ours = self.target.states().await?.iter().map(|it| it.records).sum::<i64>();
                let theirs = self.source.count(last).await?;
                if self.source.revision().await? == last {
                    ensure!(
                        ours == theirs,
                        "the source has {theirs} records, and the new cluster {ours}"
                    );
                    return Ok(still);
                }
            }
        };
        let copied = tokio::select! {
            Err(error) = self.follow(&load, &reached) => return Err(error),
            copied = conclude => copied?,
        };
        // No watch tells of a Compact. Every history begins at revision 1 without one.
        if let oldest @ 2.. = self.source.oldest_revision().await? {
            load.compact(copied.values().copied().fold(oldest, i64::min)).await?;
        }
        Ok((load, copied))
    }

    /// Gives the target the records of one revision, unless it has those of one that can be followed.
    async fn prepare(&self, sixteenths: i64) -> Result<(Load, i64)> {
        let mut load = self.target.begin(&self.origin).await?;
        let states = self.target.states().await?;
        let mut newest = states.iter().map(|it| it.newest.max(it.revision)).fold(1, i64::max);
        ensure!(
            newest <= self.source.revision().await?,
            "the source has gone back behind revision {newest}, which was copied from it. Empty the \
             new cluster with --abandon, and import again"
        );
        if states.iter().any(|it| it.phase() != Phase::Records) {
            let whole_at = states.iter().map(|it| it.revision).filter(|&it| it > 0).min();
            if let Some(revision) = whole_at
                && states.iter().all(|it| it.phase() != Phase::Clearing)
                && revision >= self.source.oldest_revision().await?
            {
                say(format!("Resuming at revision {revision}."));
                load.advance_all(revision).await?;
                return Ok((load, revision));
            }
            say("What was copied is too old to be brought up to date. Removing it.");
            load.clear().await?;
            (load, newest) = (self.target.begin(&self.origin).await?, 1);
        }
        let oldest = self.source.oldest_revision().await?;
        let base = newest.max(oldest + (self.source.revision().await? - oldest) * sixteenths / 16);
        say(format!("Copying the records of revision {base}, where the history will begin."));
        self.copy_records(&load, base).await?;
        load.advance_all(base).await?;
        Ok((load, base))
    }

    async fn follow(&self, load: &Load, reached: &watch::Sender<i64>) -> Result<Infallible> {
        let (first, goal) = (*reached.borrow(), self.source.revision().await?);
        say(format!("Following the source's changes. It is at revision {goal}."));
        let (mut changes, mut progress) =
            (self.source.changes(first), Progress::new("changes copied"));
        loop {
            let changes = changes.try_next().await?.context("the source's changes ended")?;
            let revision = changes[changes.len() - 1].mod_revision;
            progress.count(&changes);
            load.add_changes(self.copies_of(changes)).await?;
            load.advance_all(revision).await?;
            let remark = || format!("; at revision {revision}");
            if (reached.send_replace(revision) + 1..=revision).contains(&goal) {
                progress.report(&remark());
            }
            progress.report_if_due(remark);
        }
    }

    /// Whether the target shows the source's last changes up to `revision`. A source that was put back
    /// from a snapshot has made others under the same numbers.
    async fn ends_alike(&self, revision: i64) -> Result<bool> {
        let mut reached =
            self.source.oldest_revision().await?.max(revision - REVISIONS_CHECKED_AGAIN);
        let (mut changes, mut by_key) = (self.source.changes(reached), BTreeMap::new());
        while reached < revision {
            let mut batch = changes.try_next().await?.context("the source's changes ended")?;
            reached = batch[batch.len() - 1].mod_revision;
            batch.retain(|it| it.mod_revision <= revision);
            by_key.extend(batch.into_iter().map(|it| (it.key.clone(), it)));
        }
        let mut puts = Vec::from_iter(by_key.into_values().filter(|it| it.version > 0));
        puts.sort_by_key(|it| it.mod_revision);
        let puts = puts.into_iter().rev().take(RECORDS_CHECKED_AGAIN);
        let alike = try_join_all(puts.map(async |theirs| {
            let ours = self.target.read_range(
                theirs.key.clone(),
                [&theirs.key, &[0][..]].concat().into(),
                revision,
            );
            ours.await.map(|ours| ours.first().is_some_and(|ours| self.is_same(&theirs, ours)))
        }))
        .await?;
        Ok(!alike.is_empty() && !alike.contains(&false))
    }

    /// It runs beside [`Self::follow`], and moves on to a later revision if either side compacts.
    async fn check(
        &self,
        load: &Load,
        reached: &watch::Sender<i64>,
        is_checked: bool,
    ) -> Result<()> {
        let (records_max, which) = match is_checked {
            true => (
                RECORDS_CHECKED_AGAIN,
                "An earlier run checked every record. Checking the first ones",
            ),
            false => (usize::MAX, "Checking every record"),
        };
        say(format!("{which} against the source."));
        let (mut from, mut reached) = (Bytes::new(), reached.subscribe());
        loop {
            let revision = *reached.borrow_and_update();
            match self.check_records(revision, &mut from, records_max).await {
                Err(error) if is_compacted(&error) => reached.changed().await?,
                Err(error) => return Err(error),
                Ok(()) => return load.note_checked().await,
            }
        }
    }
}
