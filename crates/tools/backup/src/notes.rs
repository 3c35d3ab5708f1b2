//! Each shard keeps a note of how far its backup reaches, for `status`, and so that a backup which
//! was put back to an older state shows.

use std::sync::Arc;

use anyhow::{Result, bail};
use etcd_proto::BackupNote;
use futures_util::future::{BoxFuture, FutureExt, try_join_all};
use transfer::Source;

use crate::lineage::Lineage;
use crate::{Entry, Plan, Refusal, Time};

pub struct Notifier {
    pub backup_id: u64,
    pub place: String,
    /// Both by shard.
    pub sources: Vec<Source>,
    pub lineages: Arc<[Lineage]>,
}

impl Notifier {
    /// `reach` is the backup's end, and when it will be stale. Without it, those stay as they are.
    pub fn tell(&self, reach: Option<(Time, Time)>) -> Vec<BoxFuture<'_, Result<BackupNote>>> {
        let (Time(through_ms), Time(stale_ms)) = reach.unwrap_or_default();
        let note = BackupNote { through_ms, stale_ms, ..self.blank_note() };
        self.in_each_shard(|lineage, source| lineage.tell(source, note).boxed())
    }

    pub fn read(&self) -> Vec<BoxFuture<'_, Result<BackupNote>>> {
        let note = self.blank_note();
        self.in_each_shard(|lineage, source| lineage.ask(source, note).boxed())
    }

    fn blank_note(&self) -> BackupNote {
        // It counts only if the log has none yet.
        let log_id = rand::random_range(1..=u64::MAX);
        BackupNote { log_id, backup_id: self.backup_id, ..Default::default() }
    }

    fn in_each_shard<'a>(
        &'a self,
        send: impl Fn(&'a Lineage, &'a Source) -> BoxFuture<'a, Result<Option<BackupNote>>>,
    ) -> Vec<BoxFuture<'a, Result<BackupNote>>> {
        let answers = self.lineages.iter().zip(&self.sources).map(|(it, source)| send(it, source));
        let judge = |answer: Result<Option<_>>| {
            Ok(answer?.ok_or_else(|| Refusal::OtherCluster(self.place.clone()))?)
        };
        answers.map(|it| it.map(judge).boxed()).collect()
    }
}

impl Entry {
    pub(crate) fn backup_id(&self) -> u64 {
        u128::from_be_bytes(self.backup) as u64
    }

    /// The latest that any of the shards' `notes` gives for this backup.
    pub(crate) fn noted_end(&self, notes: &[BackupNote]) -> Option<Time> {
        notes
            .iter()
            .filter(|it| it.backup_id == self.backup_id())
            .map(|it| Time(it.through_ms))
            .max()
    }
}

impl Plan {
    /// Refuses to take the backup's end for the latest, if the destination has heard of a later one.
    pub async fn check_end(&self) -> Result<()> {
        let shards =
            self.destination.iter().flat_map(|it| &it.shards).filter(|_| !self.is_time_given);
        let question = BackupNote { backup_id: self.newest.backup_id(), ..Default::default() };
        let notes = try_join_all(shards.map(|it| it.note_backup(question))).await?;
        // A writer may have gone on since the plan was made.
        if let Some(noted) = self.newest.noted_end(&notes).filter(|&it| it > self.end())
            && Some(noted) > self.archive.newest().await?.end()
        {
            bail!(
                "nothing was changed: {} has been put back to an older state. It had reached {noted}, \
                 and ends at {1}. Run the backup again, or give --at {1}",
                self.archive.place,
                self.end()
            );
        }
        Ok(())
    }
}
