//! `blindlog status`: the cluster at a glance, for people or for scripts.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use config::{Cluster, Node, Role};
use serde::Serialize;
use serde_json::{Value, json};

use crate::admin::file::ClusterFile;
use crate::commands::declare_lost;
use crate::health::census::{Answer, Census};
use crate::health::history;
use crate::health::overview::Overview;
use crate::health::report::{NodeReport, Report, ShardReport};
use crate::health::survey::{State, Survey};
use crate::output::{counted, say, table};

/// As on the status page.
const LISTED_NODES_MAX: usize = 50;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml. Nodes are asked with the client certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print JSON, with all that each node reports
    #[arg(long)]
    json: bool,
    /// List every node and shard. Beyond 50 nodes, those that are healthy are otherwise only counted
    #[arg(long)]
    all: bool,
}

/// How the local file compares with the committed configuration.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
enum FileState {
    Current,
    Behind,
    Edited,
}

pub async fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.config)?;
    let census = Census::take(&cluster).await;
    census.check_own_certificate()?;
    if let Some(former) = without_silent_successors(&census) {
        let census = Census::take(&former).await;
        let has_returned = |it: &&Answer| {
            let successor = cluster.node(&it.node.name).map(|it| it.generation);
            it.generation().is_some_and(|running| Some(running) < successor)
        };
        let returned = Vec::from_iter(census.of_role(Role::Keeper).filter(has_returned));
        for name in returned.iter().map(|it| &it.node.name) {
            eprintln!(
                "The old {name} runs, though this file replaces it. Start the new one, or run \
                 `blindlog replace --node {name} --cancel`."
            );
        }
        if !returned.is_empty() {
            return show(&census, Some(FileState::Edited), &args);
        }
    }
    let Some(committed) = census.last_committed().await else {
        return show(&census, None, &args);
    };
    let (version, config) = (committed.version, &args.config);
    for keeper in census.of_role(Role::Keeper) {
        let Node { name, generation, .. } = &keeper.node;
        let known = committed.node(name).map(|it| it.generation).max(Some(*generation));
        if keeper.generation() > known {
            eprintln!(
                "{name} has been replaced from another folder, and that is not committed yet; \
                 run `blindlog apply` there."
            );
        }
    }
    if version > cluster.version {
        if census.has_new_keepers(&committed) {
            eprintln!("{config:?} has new keepers; run `blindlog fetch`, and then `apply`.");
            return show(&census, Some(FileState::Behind), &args);
        }
        eprintln!("Going by version {version}; `blindlog fetch` brings {config:?} up to date.");
        return show(&Census::take(&committed).await, Some(FileState::Behind), &args);
    }
    // A keeper that is behind cannot say what the file's version holds.
    if version < cluster.version {
        return show(&census, None, &args);
    }
    let is_edited = config::with_version(cluster.text(), version) != committed.text();
    if is_edited {
        eprintln!("{config:?} has edits that are not committed; `blindlog apply` commits them.");
    }
    let file = if is_edited { FileState::Edited } else { FileState::Current };
    show(&census.against(&committed), Some(file), &args)
}

/// The file as it was before those uncommitted replacements whose new keepers do not answer.
fn without_silent_successors(census: &Census) -> Option<Cluster> {
    let cluster = census.cluster;
    let mut file = ClusterFile::new(cluster.text(), cluster.path().to_owned()).ok()?;
    let mut has_any = false;
    for keeper in census.of_role(Role::Keeper).filter(|it| it.is_listed && it.said.is_err()) {
        has_any |= file.restore_keeper(&keeper.node.name, cluster.version).ok()?;
    }
    has_any.then(|| file.parse().ok())?
}

fn show(census: &Census, file: Option<FileState>, args: &Args) -> Result<()> {
    let (overview, report) = (Overview::of(census), Report::of(census));
    if args.json {
        say(format!("{:#}", to_json(census, &report, file)));
        return Ok(());
    }
    let lists_all = args.all || census.answers.len() <= LISTED_NODES_MAX;
    let nodes = report.nodes.iter().chain(&report.leaving).zip(&census.answers);
    let (listed, healthy): (Vec<_>, Vec<_>) =
        nodes.partition(|(node, _)| lists_all || !node.is_healthy());
    if !listed.is_empty() {
        let rows = listed.into_iter().map(|(node, answer)| node_row(&overview, node, answer));
        say(table(["NODE", "ZONE", "STATE", "SLOTS BEHIND", "LOG", "RELEASE", ""], rows));
    }
    if !healthy.is_empty() {
        say(sum_up_nodes(&Vec::from_iter(healthy.into_iter().map(|(node, _)| node))));
    }
    if report.shards.len() > 1 {
        let shards = overview.shards.iter().zip(&report.shards);
        let (listed, healthy): (Vec<_>, Vec<_>) =
            shards.partition(|(_, shard)| lists_all || !shard.is_healthy());
        if !listed.is_empty() {
            let titles = ["SHARD", "LEADER", "SLOTS", "RECORDS", "HISTORY", "SPARE", ""];
            say(format!("\n{}", table(titles, listed.into_iter().map(shard_row))));
        }
        if !healthy.is_empty() {
            let bytes = healthy.iter().filter_map(|(it, _)| Some(it.leader()?.1.live_bytes)).sum();
            let shards = counted(healthy.len(), "shard");
            say(format!("\nHealthy: {shards}, with {} of records.", ByteSize(bytes)));
        }
    } else {
        if let Some(history) = &report.shards[0].history {
            say(format!("\nHistory reaches back {}.", history::describe(history)));
        }
        report.shards[0].under_way().for_each(|work| say(format!("\nUnder way: {work}.")));
    }
    let forecast = report.shards.iter().filter_map(|it| it.forecast).reduce(|a, b| a.worst(b));
    forecast.into_iter().for_each(|it| say(format!("\n{}", it.describe())));
    let backups = report.shards.iter().filter_map(|it| it.backup);
    if let Some(backup) = backups.min_by_key(|it| (!it.stale, it.through_ms)) {
        say(format!("\n{}", backup.describe()));
    }
    let spoken = census.answers.iter().map(|it| Some(it.release()?.protocol)).min().flatten();
    if let Some(next) = spoken.filter(|&it| it > census.desired.protocol) {
        say(format!("\nEvery node speaks protocol {next}. `blindlog upgrade` puts it in force."));
    }
    say(format!("\n{}", report.verdict));
    let awaited = report.shards.iter().map(|it| &it.declare_lost).filter(|it| !it.is_empty());
    for names in BTreeSet::from_iter(awaited) {
        say(format!(
            "\nBring {} back if you can. Otherwise this ends the wait:\n\n  {}\n\n{}",
            names.join(" or "),
            declare_lost::command_line(census.cluster.path(), names),
            declare_lost::RISK
        ));
    }
    Ok(())
}

fn sum_up_nodes(nodes: &[&NodeReport]) -> String {
    let count = |role| nodes.iter().filter(|it| it.role == role).count();
    let releases = BTreeSet::from_iter(nodes.iter().filter_map(|it| it.release.as_deref()));
    format!(
        "Healthy: {} and {}, of release {}. `--all` lists them.",
        counted(count(Role::Keeper), "keeper"),
        counted(count(Role::Acceptor), "acceptor"),
        Vec::from_iter(releases).join(" and ")
    )
}

fn to_json(census: &Census, report: &Report, file: Option<FileState>) -> Value {
    let mut all = json!(report);
    all["file"] = json!(file);
    all["protocol"] = census.desired.protocol.into();
    all["configuration_version"] = census.desired.version.into();
    for (index, answer) in census.answers.iter().enumerate() {
        let node = match index.checked_sub(report.nodes.len()) {
            None => &mut all["nodes"][index],
            Some(index) => &mut all["leaving"][index],
        };
        match &answer.said {
            Ok(said) => node["details"] = details(said, report),
            Err(error) => node["error"] = json!(error.to_string()),
        }
    }
    for (index, shard) in report.shards.iter().enumerate() {
        if !shard.declare_lost.is_empty() {
            let command = declare_lost::command_line(census.cluster.path(), &shard.declare_lost);
            all["shards"][index]["command"] = command.into();
        }
    }
    all
}

/// With one shard, its figures are the node's.
fn details(said: &Value, report: &Report) -> Value {
    let mut details = said.as_object().cloned().unwrap_or_default();
    if let [_] = report.shards[..] {
        details.remove("shards");
        details.extend(said["shards"]["0"].as_object().cloned().unwrap_or_default());
    }
    details.into()
}

fn node_row(overview: &Overview, node: &NodeReport, answer: &Answer) -> [String; 7] {
    let places = overview.places_of(&answer.node);
    let leaders = overview.shards.iter().filter_map(Survey::leader);
    let led = Vec::from_iter(leaders.filter(|(leader, _)| leader.name == node.name));
    let duty = match (overview.shards.len(), &led[..]) {
        (1, [(_, it)]) => {
            Some(format!("ballot {}, slots {}..{}", it.ballot, it.trim, it.committed))
        }
        (1, _) => None,
        (_, []) => Some(counted(places.count(), "shard")),
        (_, led) => Some(format!("{}, leads {}", counted(places.count(), "shard"), led.len())),
    };
    let cold = node.cold_bytes.map(|bytes| format!("{} in cold storage", ByteSize(bytes)));
    [
        match answer.is_listed {
            true => node.name.clone(),
            false => format!("{} (generation {})", node.name, node.generation),
        },
        node.zone.clone(),
        node.state.to_string(),
        node.slots_behind.map(|slots| slots.to_string()).unwrap_or_default(),
        node.log_bytes.map(|bytes| ByteSize(bytes).to_string()).unwrap_or_default(),
        node.release.clone().unwrap_or_default(),
        Vec::from_iter(duty.into_iter().chain(cold).chain(node.warnings.clone())).join("; "),
    ]
}

fn shard_row((survey, shard): (&Survey, &ShardReport)) -> [String; 7] {
    let moving = shard.under_way();
    let unsound = [State::Down, State::CatchingUp].into_iter().filter_map(|state| {
        let nodes = shard.nodes.iter().filter(|it| it.state == state);
        let names = Vec::from_iter(nodes.map(|it| it.name.as_str()));
        (!names.is_empty()).then(|| format!("{state}: {}", names.join(", ")))
    });
    let refusing = shard.refusing.iter().map(|why| format!("refusing writes: {why}"));
    let remarks = match &shard.waiting_for {
        Some(what) => Vec::from_iter(moving.chain([format!("waiting for {what}")])),
        None => Vec::from_iter(moving.chain(refusing).chain(unsound)),
    };
    let of_leader = |say: fn(&keeper::Status) -> String| survey.leader().map(|(_, it)| say(it));
    [
        shard.id.to_string(),
        shard.leader.clone().unwrap_or_default(),
        of_leader(|it| format!("{}..{}", it.trim, it.committed)).unwrap_or_default(),
        of_leader(|it| ByteSize(it.live_bytes).to_string()).unwrap_or_default(),
        shard.history.as_ref().map(history::describe).unwrap_or_default(),
        shard.failures_to_spare.map(|spare| spare.to_string()).unwrap_or_default(),
        remarks.join("; "),
    ]
}
