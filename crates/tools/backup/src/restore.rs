//! Fills an empty cluster from a backup. Clients are kept out until every record is in.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use config::Cluster;
use futures_util::TryStreamExt;
use transfer::{Load, Phase, Target, bytes_of, read_ahead};

use crate::{Plan, Say};

const ORIGIN: &str = "restore of backup";
/// Small packs are loaded together, up to this size.
const BATCH_BYTES: usize = 16 << 20;
const BATCHES_AT_ONCE: usize = 12;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the number of records, and the revision from which every shard goes on.
pub async fn restore_all(plan: &Plan, cluster: &Cluster, say: Say) -> Result<(i64, i64)> {
    let (target, revision) = (Target::connect(cluster)?, plan.revision().await?);
    let changes = plan.shards.iter().map(|it| i128::from(it.revision)).sum::<i128>();
    let (backup, time) = (u128::from_be_bytes(plan.newest.backup), plan.time);
    let origin = match plan.limit {
        Some(_) => format!("{ORIGIN} {backup:032x} as of {time}"),
        None => format!("{ORIGIN} {backup:032x} with {changes} revisions"),
    };
    if !target.finish_opening(&origin).await? {
        open_other_restore(&target).await?;
        clear_other_restore(&target, &origin, say).await?;
        if target.states().await?.iter().all(|it| it.phase() == Phase::Empty) {
            plan.hand_down_erasures(cluster).await?;
        }
        let load = target.begin(&origin).await?;
        // Otherwise an earlier run has set them all.
        if target.states().await?.iter().all(|it| it.phase() == Phase::Records) {
            fill(plan, &load, say).await.context(
                "the restore is unfinished, and the cluster stays closed to clients until one succeeds",
            )?;
        }
        load.advance_all(revision).await?;
        load.finish().await?;
    }
    Ok((target.states().await?.iter().map(|it| it.records).sum(), revision))
}

/// One that has opened some shards can only be completed, even if the backup has grown since.
async fn open_other_restore(target: &Target) -> Result<()> {
    let other = target.states().await?.remove(0).origin;
    ensure!(
        !(other.starts_with(ORIGIN) && target.finish_opening(&other).await?),
        "the earlier {other} had opened some shards. It is now complete, and the cluster is open; \
         nothing else was restored"
    );
    Ok(())
}

/// No client has seen what an unfinished restore left.
async fn clear_other_restore(target: &Target, origin: &str, say: Say) -> Result<()> {
    let other = target.states().await?.into_iter().find(|it| match it.phase() {
        Phase::Records | Phase::Changes => it.origin != origin,
        phase => phase == Phase::Clearing,
    });
    let Some(other) = other.filter(|it| it.origin.starts_with(ORIGIN)) else { return Ok(()) };
    let load = target.begin(&other.origin).await?;
    say(format!("Removing the unfinished {}.", other.origin));
    load.clear().await
}

/// The trail comes last, since the room that it may take grows with the records.
async fn fill(plan: &Plan, load: &Load, say: Say) -> Result<()> {
    let set = async |batch: Vec<_>| {
        let size = (batch.len(), bytes_of(&batch) as u64);
        load.set_records(batch).await.map(|()| size)
    };
    let batches = read_ahead(plan.records(&Bytes::new()), BATCH_BYTES);
    let mut sizes = batches.map_ok(set).try_buffer_unordered(BATCHES_AT_ONCE);
    let (mut records, mut bytes, mut reported) = (0, 0, Instant::now());
    while let Some(size) = sizes.try_next().await? {
        (records, bytes) = (records + size.0, bytes + size.1);
        if reported.elapsed() >= REPORT_INTERVAL {
            say(format!("Restored {records} records ({}) so far.", ByteSize(bytes)));
            reported = Instant::now();
        }
    }
    load.add_trail(plan.trail(say)).await
}
