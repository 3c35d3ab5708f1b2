//! `blindlog audit`: prints who did what, as JSON lines, once or as it happens, or checks that the trail is whole.

mod follow;
mod lines;
mod seal;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use backup::Time;
use clap::builder::NonEmptyStringValueParser;
use config::Cluster;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt};
use net::pki;
use trail::{Found, Purpose, Query};
use transfer::{Source, Tls, flush_trail};

use crate::admin::latest::latest;
use lines::Lines;
use seal::Seal;

const FETCH_PATIENCE: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster.toml of an auditor or an administrator, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only calls that named a key which begins with this, or a range that has such keys
    #[arg(long)]
    prefix: Option<String>,
    /// Only calls made with this client's certificates
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    client: Option<String>,
    /// Only calls that had this blindlog-user
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    user: Option<String>,
    /// Only from this time on, such as 2027-01-08T14:30:00Z, or 2h for two hours ago
    #[arg(long, value_name = "TIME", value_parser = time)]
    since: Option<Time>,
    /// Only up to this time
    #[arg(long, value_name = "TIME", value_parser = time)]
    until: Option<Time>,
    /// Go on printing calls as they are stored, until it is stopped
    #[arg(long, conflicts_with_all = ["until", "verify"])]
    follow: bool,
    /// Keep its place in this file, and go on from there the next time
    #[arg(long, value_name = "FILE", requires = "follow")]
    cursor: Option<PathBuf>,
    /// Print no calls: check every byte of the trail, and print a seal to keep elsewhere
    #[arg(long, conflicts_with_all = ["prefix", "client", "user", "since", "until"])]
    verify: bool,
    /// Also check that the trail still has all that it had when it got this seal
    #[arg(long, requires = "verify")]
    seal: Option<Seal>,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { config, prefix, client, user, since, until, follow, cursor, verify, seal } = args;
    ensure!(until.is_none() || since <= until, "--since is later than --until");
    let cluster = with_latest_keepers(&config).await?;
    let shards = Source::of_each_shard(&cluster)?;
    let note = |note| eprintln!("{note}");
    match is_administrator(&cluster)? {
        _ if follow => {}
        true => flush_trail(&cluster, note).await,
        false => Source::of_cluster(&cluster)?.flush_trail(Some(&Tls::of(&cluster)), note).await?,
    }
    if verify {
        return seal::verify(&shards, seal).await;
    }
    if let Some(name) = client.as_ref().filter(|name| cluster.client(name).is_none())
        && !config::is_without_rights(cluster.text())
    {
        eprintln!("cluster.toml has no client named {name:?} now.");
    }
    let query = Query {
        prefix: prefix.unwrap_or_default().into(),
        client,
        user,
        since_ms: since.unwrap_or_default().0,
        until_ms: until.map(|it| it.0),
        purpose: Purpose::Events,
    };
    if follow {
        return follow::follow(cluster, &query, cursor.as_deref()).await;
    }
    match print(&shards, &query).await {
        // As after `| head`.
        Err(error)
            if error.downcast_ref().map(std::io::Error::kind)
                == Some(std::io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// An auditor may not fetch the committed file, and so goes by its own.
async fn with_latest_keepers(config: &Path) -> Result<Cluster> {
    let file = Cluster::load(config)?;
    if !is_administrator(&file)? {
        return Ok(file);
    }
    Ok(latest(&file, FETCH_PATIENCE).await.unwrap_or_else(|error| {
        eprintln!("The latest calls to any keeper that this file lacks may be missing: {error:#}.");
        file
    }))
}

fn is_administrator(file: &Cluster) -> Result<bool> {
    let own = pki::identity_of(file, pki::CLIENT)?;
    Ok(file.client(own.bearer.name()).is_some_and(|it| it.admin))
}

/// It always reads on in the shard that is furthest back.
async fn print(shards: &[Source], query: &Query) -> Result<()> {
    let openings = try_join_all(shards.iter().map(|it| it.search_pages(query, 0..0))).await?;
    let searches = shards
        .iter()
        .zip(openings)
        .map(|(it, opening)| it.search_trail(query, opening).boxed_local());
    let mut searches = Vec::from_iter(searches.enumerate().map(|(shard, it)| (None, shard, it)));
    let (mut lines, mut flaws) = (Lines::new(), Vec::new());
    while let Some(at) = (0..searches.len()).min_by_key(|&at| searches[at].0) {
        let (reached_ms, shard, search) = &mut searches[at];
        let Some(found) = search.try_next().await? else {
            drop(searches.swap_remove(at));
            continue;
        };
        if reached_ms.is_none() && found.kept.start > 0 && query.since_ms < found.oldest_ms {
            eprintln!(
                "Shard {shard} no longer keeps its trail from before {}.",
                Time(found.oldest_ms)
            );
        }
        flaws.extend(flaw(*shard, &found));
        *reached_ms = (*reached_ms).max(Some(lines.add(&found.pages)?));
    }
    lines.finish()?;
    ensure!(flaws.is_empty(), "{}", flaws.join("\n"));
    Ok(())
}

fn flaw(shard: usize, found: &Found) -> Option<String> {
    let page = found.next;
    found
        .is_broken
        .then(|| format!("page {page} of shard {shard} is lost, or has been tampered with"))
}

fn time(text: &str) -> Result<Time, String> {
    let ago = super::backup::duration(text).map(|ago| Time::now() - ago);
    ago.or_else(|_| text.parse().map_err(|it| format!("{it}, or how long ago, such as 90min")))
}
