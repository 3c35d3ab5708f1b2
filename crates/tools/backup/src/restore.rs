//! Fills an empty cluster from a backup. Clients are kept out until every record is in.

use std::collections::HashSet;
use std::future::ready;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use config::Cluster;
use futures_util::TryStreamExt;
use keeper_server::admin;
use transfer::{KeyValue, Load, Phase, Target, bytes_of, one_by_one, read_ahead, unused_revision};

use crate::{Plan, Say};

const ORIGIN: &str = "restore of backup";
/// Small packs are loaded together, up to this size.
const BATCH_BYTES: usize = 16 << 20;
const BATCHES_AT_ONCE: usize = 12;
const FETCH_PATIENCE: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the number of records, and the revision from which every shard goes on.
pub async fn restore_all(plan: &mut Plan, cluster: &Cluster, say: Say) -> Result<(i64, i64)> {
    let (target, origin) = (Target::connect(cluster)?, origin(plan));
    if !target.finish_opening(&origin).await? {
        open_other_restore(&target).await?;
        clear_other_restore(&target, &origin, say).await?;
        let mut load = target.begin(&origin).await?;
        // Otherwise an earlier run has set them all.
        if target.states().await?.iter().all(|it| it.phase() == Phase::Records) {
            let filled = async {
                fill(plan, &load, say).await?;
                for prefix in plan.refresh_erasures().await? {
                    // A run names each key only once.
                    load = target.begin(&origin).await?;
                    remove_erased(plan, &load, prefix).await?;
                }
                load.inherit(&plan.erasures).await
            };
            filled.await.context(
                "the restore is unfinished, and the cluster stays closed to clients until one succeeds",
            )?;
        }
        let known = plan.newest.shards.iter().map(|it| it.revision).max().unwrap_or(0);
        load.advance_all(unused_revision(known)).await?;
        load.finish().await?;
    }
    let states = target.states().await?;
    Ok((states.iter().map(|it| it.records).sum(), states[0].revision))
}

/// The configuration that the keepers go by. The file may be older, or have edits that are not applied.
pub async fn committed(file: &Cluster) -> Result<Cluster> {
    Ok(Cluster::parse(&admin::fetch(file, FETCH_PATIENCE).await?.text, file.path())?)
}

/// Two tries with the same origin load the same rows.
fn origin(plan: &Plan) -> String {
    let changes = plan.shards.iter().map(|it| i128::from(it.revision)).sum::<i128>();
    let (backup, time) = (u128::from_be_bytes(plan.newest.backup), plan.time);
    let origin = match plan.limit {
        Some(_) => format!("{ORIGIN} {backup:032x} as of {time}"),
        None => format!("{ORIGIN} {backup:032x} with {changes} revisions"),
    };
    // Shards that an earlier try has opened list the backup's erasures as well.
    let ids = HashSet::<_>::from_iter(plan.erasures.parts().map(|it| it.id));
    let own = plan.destination.iter().flat_map(|it| it.erasures.parts());
    let own = own.filter(|it| !ids.contains(&it.id)).count();
    match (plan.erasures.done.len(), plan.erasures.under_way.len(), own) {
        (0, 0, 0) => origin,
        (done, under_way, own) => format!("{origin} and {done}+{under_way}+{own} erasures"),
    }
}

/// Removes what an erasure has taken of the rows that were loaded under `prefix` before it was known.
async fn remove_erased(plan: &Plan, load: &Load, prefix: Bytes) -> Result<()> {
    let kept: HashSet<_> =
        one_by_one(plan.records(&prefix)).map_ok(|it| it.key).try_collect().await?;
    let loaded = load.read_all(prefix.clone(), 0, true);
    let loaded: Vec<_> =
        loaded.try_take_while(|it| ready(Ok(it.key.starts_with(&prefix)))).try_collect().await?;
    let erased = loaded.into_iter().filter(|it| !kept.contains(&it.key));
    load.set_records(erased.map(|it| KeyValue { key: it.key, ..Default::default() }).collect())
        .await
}

/// One that has opened some shards can only be completed, even if the backup has grown since.
async fn open_other_restore(target: &Target) -> Result<()> {
    let other = target.states().await?.remove(0).origin;
    ensure!(
        !(other.starts_with(ORIGIN) && target.finish_opening(&other).await?),
        "the earlier {other} had opened some shards. It is now complete, and the cluster is open; \
         nothing else was restored. Repeat any erasure that is later than it"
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
