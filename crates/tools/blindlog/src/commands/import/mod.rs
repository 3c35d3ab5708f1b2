//! `blindlog import`: fills an empty cluster from a running etcd or blindlog, with its revisions.
//!
//! The cluster holds all that is needed to resume, and stays closed to clients until the switch-over.
//! The source is only ever read.

mod copy;
mod erasures;
mod one_log;
mod opening;
mod progress;
mod shards;
mod switch_over;
mod trail;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use config::Cluster;
use transfer::{KeyValue, Source, Target, Tls};

use crate::admin::progress::await_leaders;
use crate::health::survey::Survey;
use crate::output::say;
use switch_over::SwitchOver;

#[derive(clap::Args)]
pub struct Args {
    /// The new cluster's cluster.toml, with the administrator's pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The source's client addresses, separated by commas
    #[arg(long, value_name = "LIST", value_delimiter = ',', required_unless_present = "abandon")]
    endpoints: Vec<String>,
    /// The authority of the source's certificates. Without it, the source is read without TLS
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// A certificate that may read every key of the source, and list the erasures of a blindlog
    #[arg(long, value_name = "FILE", requires_all = ["key", "cacert"])]
    cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// Copy keys that have a lease as ordinary keys, which never expire after the switch-over
    #[arg(long)]
    drop_leases: bool,
    /// Leave a blindlog's audit trail behind
    #[arg(long)]
    drop_audit: bool,
    /// Do not ask: switch over as soon as the source has had no write for three seconds
    #[arg(long, short)]
    yes: bool,
    /// Keep following the source if there is no input to answer from, until a run with --yes takes over
    #[arg(long, conflicts_with = "yes")]
    follow: bool,
    /// Remove what an unfinished import or restore has loaded, and open the cluster, empty
    #[arg(long, conflicts_with = "follow")]
    abandon: bool,
}

struct Import {
    config: PathBuf,
    source: Source,
    tls: Option<Tls>,
    /// Empty if the source cannot erase.
    erasing_shards: Vec<Source>,
    target: Target,
    /// Names the source in the target's state.
    origin: String,
    drops_leases: bool,
    drops_trail: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.config)?;
    let target = Target::connect(&cluster)?;
    target.states().await.context("cannot use the new cluster")?;
    if args.abandon {
        let was_closed = target.abandon().await?;
        until_status_agrees(&args.config).await?;
        say(match was_closed {
            true => "The cluster is empty again, and open to clients.",
            false => "No import or restore is under way, so nothing was changed.",
        });
        return Ok(());
    }
    let tls = args.cacert.map(|authority| Tls { authority, identity: args.cert.zip(args.key) });
    let source =
        Source::connect(&args.endpoints, tls.as_ref()).await.context("cannot read the source")?;
    let at_first = source.shard_revisions().await.context("cannot read the source")?;
    let id = *at_first.keys().next().expect("a source has a shard");
    ensure!(
        !at_first.contains_key(&cluster.id.0),
        "--endpoints must name the source, and these are the new cluster's"
    );
    let flag = if args.drop_leases { " with --drop-leases" } else { "" };
    let origin = format!("import from cluster {id:016x}{flag}");
    let erasing_shards = source.erasing_shards().await?;
    // Only a watch of one named shard passes erasures, and is told of large deletes.
    let source = if let [only] = &erasing_shards[..] { only.clone() } else { source };
    let import = Import {
        config: args.config.clone(),
        source,
        tls,
        erasing_shards,
        target,
        origin,
        drops_leases: args.drop_leases,
        drops_trail: args.drop_audit,
    };

    let copied = match import.finish_opening(&cluster).await? {
        Some(copied) => copied,
        None => {
            let has_shards = at_first.len() > 1;
            say(format!("These are not copied: {}.", import.left_behind(has_shards).join("; ")));
            import.fill_and_open(has_shards, SwitchOver::new(args.yes, args.follow)).await?
        }
    };
    // An operator may well stop the source at once.
    if let Ok(Ok(now)) =
        tokio::time::timeout(switch_over::QUIET, import.source.shard_revisions()).await
    {
        ensure!(
            now == copied,
            "the new cluster is open, but the source took a write just as it opened, which it \
             lacks. It has the revisions up to {:?}",
            Vec::from_iter(copied.values())
        );
    }
    until_status_agrees(&args.config).await?;
    let states = import.target.states().await?;
    say(format!(
        "Imported {} records, at revision {}. The new cluster is open: point the clients at it.\n\
         `blindlog status` says how far back its history reaches.",
        states.iter().map(|it| it.records).sum::<i64>(),
        states[0].revision
    ));
    Ok(())
}

/// Keepers bring their status up to date only twice a second.
async fn until_status_agrees(config: &Path) -> Result<()> {
    let is_closed = |survey: &Survey| survey.history().is_some_and(|it| it.is_loading);
    await_leaders(config, |survey, _| Ok(is_closed(survey).then(|| "opening".into())))
        .await
        .map(drop)
}

impl Import {
    fn left_behind(&self, has_shards: bool) -> Vec<&'static str> {
        let is_blindlog = has_shards || !self.erasing_shards.is_empty();
        let all = [
            (true, "users and their rights, which belong in cluster.toml"),
            (true, "the source's settings"),
            (is_blindlog, "request ids, so a write that is sent to both clusters is applied twice"),
            (has_shards, "the history, since the source has several shards"),
            (self.drops_leases, "leases"),
            (is_blindlog && self.drops_trail, "the audit trail"),
        ];
        all.into_iter().filter(|it| it.0).map(|it| it.1).collect()
    }

    /// What the new cluster is to have for a row of the source.
    fn copy_of(&self, theirs: KeyValue) -> KeyValue {
        let lease = if self.drops_leases { 0 } else { theirs.lease };
        KeyValue { lease, written_before: 0, ..theirs }
    }

    fn copies_of(&self, theirs: Vec<KeyValue>) -> Vec<KeyValue> {
        theirs.into_iter().map(|it| self.copy_of(it)).collect()
    }

    fn is_same(&self, theirs: &KeyValue, ours: &KeyValue) -> bool {
        self.copy_of(theirs.clone()) == *ours
    }
}
