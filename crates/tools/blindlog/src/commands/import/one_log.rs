//! Imports etcd, or a blindlog with one shard: the records of its oldest revision, and then every change.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use tokio::sync::watch;
use transfer::{
    Erasures, KeyValue, Landmark, Load, OtherHistory, Phase, changes_a_record, is_compacted,
};

use super::Import;
use super::progress::Progress;
use super::switch_over::{Revisions, SwitchOver, WRITTEN_MEANWHILE};
use crate::output::say;

/// Each attempt leaves out so many sixteenths of the source's history, if its compaction overtook
/// the attempt before. That gives the copy more time.
const SIXTEENTHS_LEFT_OUT: [i64; 8] = [0, 0, 1, 4, 8, 16, 16, 16];
/// Before the operator is asked, if an earlier run checked all. The switch-over checks all in any case.
const RECORDS_CHECKED_AGAIN: usize = 1000;

impl Import {
    /// Returns once the target has all that the source has, and may open.
    pub(super) async fn of_one_log(
        &self,
        switch_over: &mut SwitchOver,
    ) -> Result<(Load, Revisions)> {
        let mut overtaken = 0;
        while let Some(&sixteenths) = SIXTEENTHS_LEFT_OUT.get(overtaken) {
            let erasures = self.erasures().await?;
            let outcome = tokio::select! {
                outcome = self.attempt(sixteenths, &erasures, switch_over) => outcome,
                erased = self.until_erased(erasures.clone()) => {
                    erased?;
                    continue;
                }
            };
            match outcome {
                Err(error) if is_compacted(&error) => {
                    say("The source has compacted revisions that were still to be copied.");
                    overtaken += 1;
                }
                // An erasure makes the two sides differ.
                Err(_)
                    if self
                        .erasures()
                        .await
                        .is_ok_and(|now| now.done.len() > erasures.done.len()) => {}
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
        erasures: &Erasures,
        switch_over: &mut SwitchOver,
    ) -> Result<(Load, Revisions)> {
        let (load, revision) = self.prepare(sixteenths, erasures).await?;
        let landmark = self.landmark_at(revision).await?;
        let reached = watch::Sender::new(revision);
        let until_reached =
            async |revision| reached.subscribe().wait_for(|&it| it >= revision).await.map(drop);
        let conclude = async {
            until_reached(self.source.revision().await?).await?;
            if switch_over.will_ask(&self.source.shard_revisions().await?) {
                self.check_ahead(&load, &reached).await?;
                self.check_trail_ahead().await?;
            }
            loop {
                let still = switch_over.until_due(&self.source).await?;
                let last = *still.values().next().expect("a source has a shard");
                until_reached(last).await?;
                say("Checking every record against the source, before the new cluster opens.");
                let checked = self.check_records(last, &mut Bytes::new(), usize::MAX).await;
                let reached = *reached.borrow();
                if self.source.revision().await? == last {
                    ensure!(reached == last, OtherHistory(reached));
                    return checked.map(|()| still);
                }
                say(WRITTEN_MEANWHILE);
            }
        };
        let copied = tokio::select! {
            Err(error) = self.follow(&load, landmark, &reached) => return Err(error),
            copied = conclude => copied?,
        };
        // No watch tells of a Compact. Every history begins at revision 1 without one.
        if let oldest @ 2.. = self.source.oldest_revision().await? {
            load.compact(copied.values().copied().fold(oldest, i64::min)).await?;
        }
        Ok((load, copied))
    }

    /// Gives the target the records of one revision, unless it has those of one that can be followed.
    async fn prepare(&self, sixteenths: i64, erasures: &Erasures) -> Result<(Load, i64)> {
        let mut load = self.target.begin(&self.origin).await?;
        if !self.has_inherited(erasures).await? {
            if self.target.states().await?.iter().any(|it| it.newest > 0) {
                say("The source has erased records since they were copied. Copying it again.");
            }
            load.clear().await?;
            load = self.target.begin(&self.origin).await?;
        }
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
                // The run before may have ended just as it had passed a large delete.
                if !self.erasing_shards.is_empty() && revision > 1 {
                    match self.source.count(revision - 1).await {
                        Err(error) if is_compacted(&error) => load.compact(revision).await?,
                        counted => _ = counted?,
                    }
                }
                return Ok((load, revision));
            }
            say("What was copied is too old to be brought up to date. Removing it.");
            load.clear().await?;
            (load, newest) = (self.target.begin(&self.origin).await?, 1);
        }
        load.inherit_with_history(erasures).await?;
        let oldest = self.source.oldest_revision().await?;
        let base = newest.max(oldest + (self.source.revision().await? - oldest) * sixteenths / 16);
        say(format!("Copying the records of revision {base}, where the history will begin."));
        self.copy_records(&load, base).await?;
        load.advance_all(base).await?;
        Ok((load, base))
    }

    async fn follow(
        &self,
        load: &Load,
        first: Landmark,
        reached: &watch::Sender<i64>,
    ) -> Result<Infallible> {
        let goal = self.source.revision().await?;
        say(format!("Following the source's changes. It is at revision {goal}."));
        let (mut changes, mut progress) =
            (self.source.changes(first), Progress::new("changes copied"));
        // The target would show a part of a large delete, so its history begins at the end of the last.
        let mut delete_ends_at = None;
        loop {
            let mut changes = changes.try_next().await?.context("the source's changes ended")?;
            let revision = changes[changes.len() - 1].mod_revision;
            if let Some(delete) = changes.iter().rfind(|it| !it.range_end.is_empty()) {
                delete_ends_at = delete_ends_at
                    .max(Some(self.source.end_of_large_delete(delete.mod_revision).await?));
            }
            changes.retain(changes_a_record);
            progress.count(&changes);
            load.add_changes(self.copies_of(changes)).await?;
            if let Some(end) = delete_ends_at.take_if(|end| *end <= revision) {
                say(format!(
                    "A large delete ends at revision {end}, so the history will begin there."
                ));
                load.advance_all(end).await?;
                load.compact(end).await?;
            } else if delete_ends_at.is_some() {
                continue;
            }
            load.advance_all(revision).await?;
            let remark = || format!("; at revision {revision}");
            if (reached.send_replace(revision) + 1..=revision).contains(&goal) {
                progress.report(&remark());
            }
            progress.report_if_due(remark);
        }
    }

    /// The source's landmark at `revision`, once the target is seen to have those changes.
    async fn landmark_at(&self, revision: i64) -> Result<Landmark> {
        let changes = self.source.last_changes(revision).await?;
        let last = &changes[changes.len().saturating_sub(RECORDS_CHECKED_AGAIN)..];
        let by_key = BTreeMap::from_iter(
            last.iter().filter(|it| changes_a_record(it)).map(|it| (&it.key, it)),
        );
        let check = async |theirs: KeyValue| {
            let end = [&theirs.key, &[0][..]].concat().into();
            let is_same =
                match self.target.read_range(theirs.key.clone(), end, revision).await?.pop() {
                    Some(ours) => self.is_same(&theirs, &ours),
                    None => theirs.version == 0,
                };
            ensure!(is_same, OtherHistory(theirs.mod_revision));
            Ok(())
        };
        try_join_all(by_key.into_values().cloned().map(check)).await?;
        let mut landmark = Landmark::from(revision);
        landmark.pass(&changes);
        Ok(landmark)
    }

    /// Finds a difference before the operator stops any client. It runs beside [`Self::follow`], and
    /// moves on to a later revision if either side compacts.
    async fn check_ahead(&self, load: &Load, reached: &watch::Sender<i64>) -> Result<()> {
        let is_checked = self.target.states().await?.iter().all(|it| it.is_checked);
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
