//! `blindlog dev`: a whole cluster on this machine, each node a process of its own.

mod folder;
mod processes;
mod tour;

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use config::{Cluster, Node};
use paxos::Sharing;
use tokio::net::TcpStream;

use self::folder::Folder;
use self::processes::Processes;
use self::tour::quoted;
use crate::health::census::Census;
use crate::health::overview::Overview;
use crate::output::{say, table};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REMINDER_INTERVAL: Duration = Duration::from_secs(5);
/// Whoever waits for `ready` may kill nodes at once, so stragglers get this long to join first.
const STRAGGLER_GRACE: Duration = Duration::from_secs(3);

/// Each shard has 40 threads and 33 links on this one machine.
const SHARDS_MAX: i64 = 64;

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster lives. It is created if needed, and otherwise resumed
    #[arg(long, default_value = "blindlog-dev")]
    dir: PathBuf,
    /// The first of the 30 ports that a new cluster uses [default: 23790]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=65506))]
    base_port: Option<u16>,
    /// How a new cluster splits records: ssms shares are a third the size of shamir's [default: ssms]
    #[arg(long, value_name = "ssms|shamir")]
    sharing: Option<Sharing>,
    // Gains nothing on one machine but a rehearsal. Off because a transaction or range must then
    // stay in one partition. Turn it on to try an application against that rule. See
    // journal/partitions.md, and for the gain on many machines journal/shards-on-machines.md.
    /// How many logs a new cluster has. Without --as-init, a key's partition is the key up to its last "/" [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=SHARDS_MAX))]
    shards: Option<u16>,
    // Gains a true rehearsal of production. Off because scripts rely on `dev` as it always was.
    // Turn it on to develop an application. See journal/whole-bundles.md.
    /// Set a new cluster up as `init` does: transactions of 10,000 operations and 32 MiB, and with
    /// --shards, only the keys under "patient/" are spread
    #[arg(long)]
    as_init: bool,
    // Gains what `init --site-key` does, at a cost in time that was not measured. Off because
    // losing the key loses the records. Turn it on to rehearse a cluster that has one. See
    // journal/site-key.md.
    /// Give a new cluster a site key, without which even all seven shares reveal nothing
    #[arg(long)]
    site_key: bool,
    // Gains latencies like those between real sites, to within 0.3 ms a round trip. Off because it
    // only slows the cluster. Turn it on to measure on one machine. See journal/links.md.
    /// Delay messages, for this run, as if the zones were far apart
    #[arg(long, value_name = "PROFILE")]
    wan: Option<WanProfile>,
    // Gains nothing on one machine but a rehearsal. Turn it on to try a bucket, with a small
    // `hot_bytes` in cluster.toml. See journal/cold-storage.md.
    /// Give each node of a new cluster PLACE/NAME as cold storage: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    cold_storage: Option<config::Place>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum WanProfile {
    /// Round trips of 2 ms between the sites, and of 10, 20 and 35 ms to the providers
    Larkspur,
}

pub async fn run(args: Args) -> Result<()> {
    // Caught from before the first child exists, so that none is ever left behind.
    let stop_request = crate::process::signals::stop_request()?;
    let hangup = crate::process::signals::hangup()?;
    let folder = Folder::open(&args)?;
    let mut processes = Processes::default();
    let outcome = tokio::select! {
        biased;
        () = stop_request => Ok(()),
        () = hangup => Ok(()),
        Err(error) = start_and_watch(&args, &folder, &mut processes) => Err(error),
    };
    processes.stop().await;
    outcome
}

async fn start_and_watch(
    args: &Args,
    folder: &Folder,
    processes: &mut Processes,
) -> Result<Infallible> {
    for node in folder.cluster.nodes() {
        processes.start(folder, &node.name)?;
    }
    describe(args, folder);
    let announce = async {
        let leaders = until_ready(&folder.cluster).await;
        say(format!("ready: {leaders}. Ctrl-C stops the cluster, and keeps its data."));
    };
    let ((), never) = tokio::join!(announce, processes.report_deaths(folder));
    Ok(never)
}

fn describe(args: &Args, folder: &Folder) {
    let cluster = &folder.cluster;
    let quorums = cluster.quorums();
    say(format!(
        "Cluster {} in {}: {} sharing, {}.\nAny {} of the {} shares rebuild a record{}, and a write \
         needs {} votes.\n",
        cluster.id,
        args.dir.display(),
        cluster.sharing,
        if args.wan.is_some() { "larkspur WAN delays" } else { "no WAN delays" },
        quorums.threshold(),
        quorums.acceptors(),
        if cluster.site_key_check.is_some() { " with the site key" } else { "" },
        quorums.accept(),
    ));
    let rows = cluster.nodes().iter().map(|node| {
        let is_trusted = is_trusted(cluster, node);
        [
            node.name.clone(),
            format!("{} ({})", node.zone, if is_trusted { "trusted" } else { "untrusted" }),
            node.share.map_or("records".to_owned(), |share| format!("share {share}")),
            node.client.clone().unwrap_or_default(),
            node.monitor.as_ref().map(|at| format!("http://{at}/metrics")).unwrap_or_default(),
        ]
    });
    say(table(["NODE", "ZONE", "HOLDS", "CLIENTS", "METRICS"], rows));

    say(format!("\nLogs are in {}. Try these in another terminal.\n", quoted(&folder.run_dir())));
    for (purpose, commands) in tour::steps(folder) {
        say(format!("{purpose}:\n\n  {}\n", commands.join("\n  ")));
    }
    let mut keepers = cluster.nodes().iter().filter(|node| node.client.is_some());
    if let Some(address) = keepers.find_map(|node| node.monitor.as_ref()) {
        say(format!("Watch the nodes in a browser: http://{address}/\n"));
    }
}

fn is_trusted(cluster: &Cluster, node: &Node) -> bool {
    cluster.zones().iter().any(|zone| zone.name == node.zone && zone.trusted)
}

fn client_addresses(cluster: &Cluster) -> impl Iterator<Item = &str> {
    cluster.nodes().iter().filter_map(|node| node.client.as_deref())
}

/// Says who leads, once a write would succeed, without making one.
async fn until_ready(cluster: &Cluster) -> String {
    let mut remind_at = Instant::now() + REMINDER_INTERVAL;
    let mut writable_since = None;
    loop {
        let census = Census::take(cluster).await;
        let overview = Overview::of(&census);
        let leaders = overview.shards.iter().map(|shard| Some(&shard.serving_leader()?.0.name));
        if let Some(leaders) = leaders.collect::<Option<Vec<_>>>()
            && cluster.shards().iter().all(|shard| census.version_in(shard.id).is_some())
            && keepers_take_requests(&overview).await
        {
            let mut places = overview.shards.iter().flat_map(|shard| &shard.nodes);
            let mut keepers = overview.shards.iter().flat_map(|shard| shard.keepers());
            let is_whole = places.all(|seen| seen.state.is_sound())
                && keepers.all(|(_, it)| !it.unfit && it.out_of_reach.is_empty());
            if is_whole
                || writable_since.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_GRACE
            {
                return match leaders[..] {
                    [only] => format!("{only} leads"),
                    _ => format!("all {} shards have leaders", leaders.len()),
                };
            }
        } else if Instant::now() > remind_at {
            remind_at += REMINDER_INTERVAL;
            say(format!("starting: {}", overview.verdict()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Whether each keeper that is up listens to clients, and knows where to forward their writes.
async fn keepers_take_requests(overview: &Overview<'_>) -> bool {
    for (node, status) in overview.shards.iter().flat_map(|shard| shard.keepers()) {
        let Some(address) = &node.client else { continue };
        if status.leader.is_none() || TcpStream::connect(address).await.is_err() {
            return false;
        }
    }
    true
}
