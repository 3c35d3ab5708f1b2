//! `blindlog restore`: fills an empty cluster from a backup, or brings back one prefix in a running one.

mod print;

use std::io::{IsTerminal, stdin};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use backup::{Archive, Moved, Owners, Place, Plan, Reversal, Say, Time};
use bytes::Bytes;
use clap::builder::NonEmptyStringValueParser;
use config::Cluster;

use crate::admin::consent;
use crate::admin::prefix::PrefixGuard;
use crate::output::{counted, say};

#[derive(clap::Args)]
#[command(after_help = "For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with AWS_REGION \
                        or AWS_ENDPOINT_URL.")]
pub struct Args {
    /// The cluster.toml of the running cluster to restore into. Without --prefix it must be empty.
    /// With --print it is optional, and what that cluster has erased stays out too
    #[arg(long, value_name = "FILE", required_unless_present = "print")]
    config: Option<PathBuf>,
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: Place,
    /// The backup's key
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The time to go back to, such as 2027-01-08T14:30:00Z [default: the backup's end]
    #[arg(long, value_name = "TIME")]
    at: Option<Time>,
    /// Take all that the backup has of each shard, beyond the last moment that is common to them. A
    /// write may then come without an earlier one to another shard, such as its index entry
    #[arg(long, conflicts_with = "at")]
    all_writes: bool,
    /// Make only the keys that begin with this what they were, such as patient/7/
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Change nothing, and print the records under the prefix as JSON lines
    #[arg(long, requires = "prefix")]
    print: bool,
    #[command(flatten)]
    guard: PrefixGuard,
    /// Do not ask before overwriting or deleting records under the prefix, using another cluster's, or
    /// going on without erasures that the backup has lost, or room for the audit trail
    #[arg(long, short)]
    yes: bool,
}

/// Says what will be left out.
async fn make_plan(args: &Args, cluster: Option<&Cluster>, say: Say) -> Result<Plan> {
    let owners = Owners::of(&args.from, &args.key_file);
    let mut plan =
        Plan::make(Archive::open(args.from.clone(), &args.key_file).await?, args.at).await?;
    owners.check(plan.cluster)?;
    if let Some(cluster) = cluster {
        plan.honour_erasures_of(cluster).await?;
    }
    plan.check_end().await?;
    if let Some(damage) = &plan.damage {
        ensure!(
            !plan.may_lack_erasures() || args.yes,
            "nothing was changed: {damage}, and erasures after {} may be lost with it. Repeat those \
             on this cluster with `blindlog erase`, and then add --yes",
            plan.end()
        );
        say(format!("Going on without the backup's end, since {damage}."));
    }
    if args.at.is_some() {
        say(format!("The backup ends at {}.", plan.end()));
    }
    let under = Bytes::from(args.prefix.clone().unwrap_or_default());
    if !args.all_writes && !cluster.is_some_and(|it| plan.is_in_one_shard(&under, it)) {
        move_to_common_moment(&mut plan, &under, args.at, say).await?;
    }
    let [erased, partly] = plan.erased_around(&under);
    match Vec::from_iter(erased).as_slice() {
        [] => {}
        [one] => {
            say(format!("Leaving out what was erased under {:?}.", String::from_utf8_lossy(one)))
        }
        many => say(format!("Leaving out what was erased under {} prefixes.", many.len())),
    }
    for prefix in partly {
        say(format!(
            "An erasure of {:?} was interrupted before it had begun in every shard. The other \
             shards' records there are restored; `blindlog erase` removes them.",
            String::from_utf8_lossy(&prefix)
        ));
    }
    Ok(plan)
}

pub async fn run(args: Args) -> Result<()> {
    args.prefix.iter().try_for_each(|it| args.guard.check(it))?;
    let cluster = args.config.as_deref().map(Cluster::load).transpose()?;
    if let Some(prefix) = args.prefix.as_deref().filter(|_| args.print) {
        let plan = make_plan(&args, cluster.as_ref(), |note| eprintln!("{note}")).await?;
        return print::records(&plan, prefix).await;
    }
    let cluster = cluster.expect("only --print needs none");
    let mut plan = make_plan(&args, Some(&cluster), say).await?;
    let (time, origin) = (plan.time, plan.cluster);
    let Some(prefix) = args.prefix else {
        let committed = backup::committed(&cluster).await?;
        let missing = plan.clients_missing_in(&committed, say).await?;
        if let Some(bytes) = plan.audit_bytes_lacking_in(&committed).await? {
            ensure!(
                args.yes,
                "nothing was changed: the cluster has less room for the audit trail than the old one \
                 had. To keep all of it, set audit_bytes = \"{}MB\" under [tuning], and `apply` that. \
                 To drop a part, add --yes",
                bytes.div_ceil(1_000_000)
            );
            say(
                "Dropping the part of the audit trail that is over audit_bytes. The backup keeps it.",
            );
        }
        let revision = plan.revision().await?;
        let (records, next) = backup::restore_all(&mut plan, &cluster, say).await?;
        let records = counted(records as usize, "record");
        say(format!(
            "Restored {records} of cluster {origin} as of {time}, at revision {revision}.\nThe cluster is \
             open to clients. It goes on from revision {next}, which the old one cannot have reached.\n\
             Begin a new backup of it, in another place."
        ));
        if !missing.is_empty() {
            say(format!(
                "It lacks {} of the old one: {}. `blindlog backup --show-config` prints their rights.",
                counted(missing.len(), "client"),
                missing.join(", ")
            ));
        }
        return Ok(());
    };

    let reversal = Reversal::prepare(plan, &cluster, prefix.clone().into()).await?;
    let ([absent, changed, newer], unchanged) = (reversal.counts(), reversal.unchanged);
    ensure!(
        absent + changed + unchanged > 0,
        "nothing was changed: the backup has no record under {prefix:?} as of {time}. Check the \
         prefix, or give an earlier --at"
    );
    // A provider could swap two backups that share a key.
    let is_foreign = origin != cluster.id;
    let source =
        if is_foreign { format!(" from another cluster, {origin},") } else { String::new() };
    let summary = format!(
        "{prefix:?}{source} as of {time}: {absent} brought back, {changed} overwritten, {newer} \
         deleted and {unchanged} unchanged"
    );
    if (changed + newer > 0 || is_foreign) && !args.yes {
        ensure!(
            stdin().is_terminal(),
            "nothing was changed. This would restore {summary}. If that is meant, add --yes"
        );
        consent::ask(&format!("This would restore {summary}.\nType yes to go on: "))?;
    }
    reversal.apply().await?;
    say(format!("Restored {summary}."));
    for id in reversal.endless_leases() {
        say(format!(
            "Lease {id:x} had ended before the backup learned its TTL. Its records now stay until \
             `etcdctl lease revoke {id:x}`."
        ));
    }
    Ok(())
}

async fn move_to_common_moment(
    plan: &mut Plan,
    prefix: &Bytes,
    at: Option<Time>,
    say: Say,
) -> Result<()> {
    match plan.move_to_common_moment(prefix).await? {
        Moved::Back { changes: 0 } => {}
        Moved::Back { changes } => say(format!(
            "Going back to {}, the last moment that is common to all shards. That leaves out {}{}.",
            plan.time,
            counted(changes, "later change"),
            at.map_or(", which --all-writes takes too".into(), |at| format!(" up to {at}"))
        )),
        Moved::Impossible => say(format!(
            "The shards' moments may differ around {}, so a write may come without an earlier one to \
             another shard. An --at of a whole second is common to them.",
            plan.time
        )),
    }
    Ok(())
}
