//! Imports a blindlog with several shards: its present records, with their revisions and versions.
//!
//! Such a source shows history only one partition at a time, and cannot list the partitions whose
//! keys were all deleted. A history that lacked those would give wrong answers, so none is kept. Every
//! shard of the target goes on from beyond the highest revision of any. So no client sees one go back,
//! and no watch is resumed in a shard that now has other partitions.

use anyhow::Result;
use bytes::Bytes;
use transfer::{Load, Phase};

use super::Import;
use super::switch_over::{Revisions, SwitchOver, WRITTEN_MEANWHILE};
use crate::output::say;

/// The revision at which the target opens, if the source's shards have ended at these.
pub(super) fn opening_revision(source: &Revisions) -> i64 {
    source.values().copied().fold(1, i64::max) + i64::from(source.len() > 1)
}

impl Import {
    /// Returns once the target has all that the source has, and may open.
    pub(super) async fn of_shards(
        &self,
        switch_over: &mut SwitchOver,
    ) -> Result<(Load, Revisions)> {
        let load = self.target.begin(&self.origin).await?;
        if self.target.states().await?.iter().any(|it| it.phase() != Phase::Records) {
            say("What was copied can no longer be brought up to date. Removing it.");
            load.clear().await?;
        }
        say(
            "The source has several shards. Copying its records with their revisions, and no history.",
        );
        self.copy_records(&self.target.begin(&self.origin).await?, 0).await?;
        if switch_over.will_ask(&self.source.shard_revisions().await?) {
            self.check_trail_ahead().await?;
        }
        loop {
            let still = switch_over.until_due(&self.source).await?;
            say("Copying what has changed, and checking every record against the source.");
            let load = self.target.begin(&self.origin).await?;
            self.copy_records(&load, 0).await?;
            let checked = self.check_records(0, &mut Bytes::new(), usize::MAX).await;
            if self.source.shard_revisions().await? == still {
                checked?;
                load.advance_all(opening_revision(&still)).await?;
                return Ok((load, still));
            }
            say(WRITTEN_MEANWHILE);
        }
    }
}
