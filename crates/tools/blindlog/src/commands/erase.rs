//! `blindlog erase`: removes the records under a prefix with their history, and then watches them
//! leave every disk. Each shard's leader does the work, so the command may be interrupted.

use std::collections::BTreeSet;
use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use backup::Time;
use bytes::Bytes;
use config::Cluster;
use etcd_proto::Erasure;
use futures_util::future::try_join_all;
use paxos::Slot;
use records::{ERASED_PREFIX_BYTES_MAX, prefix_end};
use tokio::time::sleep;
use transfer::Source;

use crate::admin::consent;
use crate::admin::cut_off::{self, Change};
use crate::admin::latest::{LEADER_PATIENCE, latest};
use crate::admin::prefix::PrefixGuard;
use crate::health::census::Census;
use crate::health::remains::Remains;
use crate::health::survey::Survey;
use crate::output::{counted, say, table};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For a keeper that may give stale reads to apply the erasure.
const KEEPERS_PATIENCE: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "It fails, and names them, if any nodes are away and may still hold the records."
)]
pub struct Args {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Erase the keys that begin with this, such as patient/7/
    #[arg(long, value_parser = prefix, required_unless_present = "status")]
    prefix: Option<String>,
    #[command(flatten)]
    guard: PrefixGuard,
    /// Return once no client can read them. They leave the disks all the same
    #[arg(long)]
    no_wait: bool,
    /// Erase nothing: list the erasures so far, and wait until they have left every disk
    #[arg(long, conflicts_with_all = ["prefix", "yes"])]
    status: bool,
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let file = Cluster::load(&args.config)?;
    // Any keeper of a shard can begin the work. Only the all-clear needs to know every node.
    let cluster = explain_wait(&file, latest(&file, Duration::ZERO)).await.unwrap_or(file);
    let shards = Source::of_each_shard(&cluster)?;
    let lists = match &args.prefix {
        Some(prefix) => {
            args.guard.check(prefix)?;
            if !args.yes {
                confirm(prefix, &shards).await?;
            }
            let done = explain_wait(&cluster, erase(prefix, &shards)).await?;
            let sum = |of: fn(&Erasure) -> u64| done.iter().map(of).sum::<u64>() as usize;
            let (records, versions) = (
                counted(sum(|it| it.records), "record"),
                counted(sum(|it| it.versions), "version"),
            );
            let lists = Vec::from_iter(done.into_iter().map(|it| vec![it]));
            await_stale_readers(&cluster, &shards, &lists).await?;
            say(format!(
                "Erased {records} under {prefix:?}, {versions} in all. No client can read them."
            ));
            lists
        }
        None => {
            let lists = explain_wait(&cluster, list(&shards)).await?;
            await_stale_readers(&cluster, &shards, &lists).await?;
            lists
        }
    };
    if args.no_wait || lists.iter().all(Vec::is_empty) {
        return Ok(());
    }
    if let Some(erasure) = interrupted(&lists) {
        bail!(
            "the erasure under {:?} has not reached every shard; run it again",
            String::from_utf8_lossy(&erasure.prefix)
        );
    }
    let slots = last_slots(&cluster, &shards, &lists).await?;
    let away = await_disks(cluster, &slots).await?;
    ensure!(
        away.is_empty(),
        "these nodes are away, and their disks may still hold what was erased: {}. No other node's \
         does. Each purges it when it returns; check that with `blindlog erase --status`",
        joined(&away)
    );
    say("No node's disk can yield what was erased.");
    say(
        "Still there: the prefix, the keys' names in the audit trail, older backups until they are \
         pruned, and any copy that a provider has made. Bring each backup up to date, so that no \
         restore brings the records back.",
    );
    Ok(())
}

/// Says at intervals what holds the leaders up, if anything does.
async fn explain_wait<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let explain = async {
        loop {
            sleep(REPORT_INTERVAL).await;
            let census = Census::of_keepers(cluster).await;
            let surveys = cluster.shards().iter().map(|shard| Survey::of(&census, shard));
            surveys.filter_map(|it| obstacle(&it)).for_each(say);
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = explain => never,
    }
}

fn obstacle(survey: &Survey) -> Option<String> {
    let cause = match survey.serving_leader() {
        None => "no leader; `blindlog status` says why",
        Some((_, leader)) if leader.low_on_space => {
            "low on space, and like any delete an erasure waits while the disks are nearly full. \
             `blindlog status` says where to add space"
        }
        Some(_) => return None,
    };
    Some(format!("  shard {}: {cause}", survey.shard.id))
}

async fn confirm(prefix: &str, shards: &[Source]) -> Result<()> {
    let (start, end) = (Bytes::from(prefix.to_owned()), prefix_end(prefix.as_bytes()));
    let counts = shards.iter().map(|it| it.count_between(start.clone(), end.clone()));
    let all = try_join_all(counts).await?.into_iter().sum::<i64>() as usize;
    let summary =
        format!("{} under {prefix:?} for good, and all history there", counted(all, "record"));
    ensure!(
        stdin().is_terminal(),
        "nothing was changed. This would erase {summary}. If that is meant, add --yes"
    );
    consent::ask(&format!("This erases {summary}. No restore undoes it.\nType yes to go on: "))
}

async fn erase(text: &str, shards: &[Source]) -> Result<Vec<Erasure>> {
    let (id, prefix) = (rand::random(), Bytes::from(text.to_owned()));
    let numbers = try_join_all(shards.iter().map(|it| it.begin_erasure(id, &prefix))).await;
    let numbers =
        numbers.map_err(|it| it.context("some shards may not have begun; run it again"))?;
    say("Erasing. That goes on if you interrupt this; `blindlog erase --status` watches it.");
    let done = shards.iter().zip(numbers).map(|(shard, number)| await_done(shard, number));
    try_join_all(done).await
}

/// Fails if a keeper could still show what was erased to a client with `stale_reads`.
async fn await_stale_readers(
    cluster: &Cluster,
    shards: &[Source],
    lists: &[Vec<Erasure>],
) -> Result<()> {
    if lists.iter().all(Vec::is_empty) || !cut_off::may_read_stale(cluster).await {
        return Ok(());
    }
    let slots = last_slots(cluster, shards, lists).await?;
    cut_off::await_keepers(cluster, Change::Erasure(&slots), &[], KEEPERS_PATIENCE).await
}

async fn last_slots(
    cluster: &Cluster,
    shards: &[Source],
    lists: &[Vec<Erasure>],
) -> Result<Vec<Option<Slot>>> {
    let slots = shards.iter().zip(lists).map(|(shard, list)| last_slot(shard, list));
    explain_wait(cluster, try_join_all(slots)).await
}

/// Returns each shard's.
async fn list(shards: &[Source]) -> Result<Vec<Vec<Erasure>>> {
    let lists = try_join_all(shards.iter().map(|it| it.await_erasures(0))).await?;
    let mut all = Vec::from_iter(lists.iter().flatten());
    all.sort_by_key(|it| it.id);
    let describe = |parts: &[&Erasure]| {
        [
            Time(parts[0].time_ms).to_string(),
            format!("{:?}", String::from_utf8_lossy(&parts[0].prefix)),
            parts.iter().map(|it| it.records).sum::<u64>().to_string(),
            match parts.len() {
                count if count < shards.len() => format!("only {count}: it was interrupted"),
                _ => "all".to_owned(),
            },
        ]
    };
    let mut rows = Vec::from_iter(all.chunk_by(|a, b| a.id == b.id).map(describe));
    rows.sort();
    say(match rows.is_empty() {
        true => "Nothing has been erased.".to_owned(),
        false => table(["time", "prefix", "records", "shards"], rows.into_iter()),
    });
    Ok(lists)
}

/// One that some shard lacks, and whose prefix no later one has taken from all of them.
fn interrupted(lists: &[Vec<Erasure>]) -> Option<&Erasure> {
    let ids =
        Vec::from_iter(lists.iter().map(|list| BTreeSet::from_iter(list.iter().map(|it| it.id))));
    let is_whole = |it: &Erasure| ids.iter().all(|ids| ids.contains(&it.id));
    let mut tails = lists.iter().flat_map(|list| (0..list.len()).map(|from| &list[from..]));
    tails
        .find(|tail| !tail.iter().any(|it| is_whole(it) && tail[0].prefix.starts_with(&it.prefix)))
        .map(|tail| &tail[0])
}

/// No later slot has anything that the shard's erasures took.
async fn last_slot(shard: &Source, erasures: &[Erasure]) -> Result<Option<Slot>> {
    let Some(newest) = erasures.last() else { return Ok(None) };
    let slot = match newest.slot {
        0 => {
            let number = shard.begin_erasure(newest.id, &newest.prefix).await?;
            await_done(shard, number).await?.slot
        }
        slot => slot,
    };
    ensure!(
        slot > 0,
        "the disks were not checked, because the leader names no slot for the erasure"
    );
    Ok(Some(Slot(slot)))
}

async fn await_done(shard: &Source, number: u64) -> Result<Erasure> {
    shard.await_erasures(number).await?.into_iter().next().context("the shard has lost its log")
}

/// Returns the nodes that are away, once all others have purged each shard's slot.
async fn await_disks(mut cluster: Cluster, slots: &[Option<Slot>]) -> Result<BTreeSet<String>> {
    let mut reported = Instant::now();
    // A node that has purged a slot cannot get it back, so it may go away afterwards.
    let mut purged = BTreeSet::new();
    loop {
        let census = Census::take(&cluster).await;
        census.check_own_certificate()?;
        let (mut away, mut holders, mut passes) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (shard, &slot) in cluster.shards().iter().zip(slots) {
            let Some(slot) = slot else { continue };
            let survey = Survey::of(&census, shard);
            passes.extend(survey.describe_pass().map(|it| format!("  shard {}: {it}", shard.id)));
            passes.extend(obstacle(&survey));
            for answer in &census.answers {
                let name = answer.node.name.clone();
                let seat = (shard.id, name.clone(), answer.node.generation);
                match survey.remains_at(answer, slot) {
                    _ if purged.contains(&seat) => {}
                    Remains::NoFolder => {}
                    Remains::Purged => _ = purged.insert(seat),
                    Remains::Held => _ = holders.insert(name),
                    Remains::Unknown => _ = away.insert(name),
                }
            }
        }
        if holders.is_empty() {
            // Asked last, since a node may have joined during the wait.
            let now = explain_wait(&cluster, latest(&cluster, LEADER_PATIENCE)).await.context(
                "cannot tell which nodes the cluster has; check with `blindlog erase --status`",
            )?;
            if now.nodes() == cluster.nodes() {
                return Ok(away);
            }
            cluster = now;
            continue;
        }
        if reported.elapsed() >= REPORT_INTERVAL {
            let absent =
                if away.is_empty() { String::new() } else { format!(" Away: {}.", joined(&away)) };
            say(format!("Still on the disks of {}.{absent}", joined(&holders)));
            passes.into_iter().for_each(say);
            reported = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn joined(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}

fn prefix(text: &str) -> Result<String, String> {
    match text.len() {
        1..=ERASED_PREFIX_BYTES_MAX => Ok(text.to_owned()),
        _ => Err(format!("a prefix has 1 to {ERASED_PREFIX_BYTES_MAX} bytes")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_that_missed_a_shard_counts_until_a_later_one_covers_it() {
        let list = |all: &[(u64, &'static str)]| {
            Vec::from_iter(all.iter().map(|&(id, it)| Erasure {
                id,
                prefix: it.into(),
                ..Default::default()
            }))
        };
        let found = |first, second| interrupted(&[list(first), list(second)]).map(|it| it.id);
        assert_eq!(found(&[(1, "a/"), (2, "a/")], &[(1, "a/")]), Some(2));
        assert_eq!(found(&[(1, "a/"), (2, "a/b/")], &[(2, "a/b/")]), Some(1));
        assert_eq!(found(&[(1, "a/b/"), (2, "a/")], &[(2, "a/")]), None);
    }
}
