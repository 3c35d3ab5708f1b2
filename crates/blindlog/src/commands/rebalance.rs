//! `blindlog rebalance`: moves seats from busy machines to idle ones, while the cluster runs.
//!
//! To its shard a move is one node that fails and comes back empty, so a shard makes one at a
//! time, and only while all its other nodes are well. Each step is an edition of `cluster.toml`
//! (see [`config::Shard`]), so an interrupted run carries on when it is started again.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use config::{Cluster, Move, Role, Shard};
use paxos::ShardId;

use crate::admin::file::ClusterFile;
use crate::admin::publisher::{Publisher, Reach};
use crate::commands::find_node;
use crate::health::census::Census;
use crate::health::report::Progress;
use crate::health::survey::{Seen, Survey};
use crate::output::{counted, say};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml, which already lists any new machines, and they are running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Move every shard off this node, so that it can be removed. May be repeated
    #[arg(long, value_name = "NAME")]
    drain: Vec<String>,
    /// How many shards may be moving at once
    #[arg(long, value_name = "N", default_value = "4")]
    at_once: NonZeroUsize,
    /// Only print the moves
    #[arg(long)]
    dry_run: bool,
}

/// The shard's next table, or what that waits for.
type Step = Result<Shard, String>;

pub async fn run(args: Args) -> Result<()> {
    let mut cluster = Cluster::load(&args.config)?;
    let mut errands = plan(&cluster, &args.drain)?;
    if args.dry_run {
        say(format!("That is {}.", counted(errands.values().flatten().count(), "move")));
        return Ok(());
    }
    let mut publisher = Publisher::begin(&args.config, Reach::Majority(Duration::MAX)).await?;
    // This tells every node of any new machines.
    (cluster, _) = publisher.publish(ClusterFile::read(&args.config)?).await?;
    let total: usize = errands.values().map(VecDeque::len).sum();
    let (began, mut reported, mut done) = (Instant::now(), Instant::now(), 0);
    while done < total {
        let pause = tokio::time::sleep(POLL_INTERVAL);
        let census = Census::take(&cluster).await;
        let mut moving = cluster.shards().iter().filter(|shard| shard.moving.is_some()).count();
        let (mut steps, mut waits) = (Vec::new(), Vec::new());
        for (&id, queue) in &mut errands {
            let survey = Survey::of(&census, cluster.shard(id));
            let is_new = survey.shard.moving.is_none();
            let Some(next @ Move { from, to }) = queue.front() else { continue };
            if is_new && moving >= args.at_once.get() {
                continue;
            }
            match step(&census, &survey, next) {
                Err(wait) => waits.push(format!("  shard {id}, {from} to {to}: {wait}")),
                Ok(shard) => {
                    moving += usize::from(is_new);
                    if shard.moving.is_none() {
                        done += 1;
                        say(format!("[{done}/{total}] shard {id} has moved from {from} to {to}"));
                        queue.pop_front();
                    }
                    steps.push(Shard { epoch: shard.epoch + 1, ..shard });
                }
            }
        }
        // An edition that reached no keeper would never spread.
        if !steps.is_empty() || !census.of_role(Role::Keeper).any(|keeper| keeper.follows(&cluster))
        {
            let silent =
                census.answers.iter().filter(|it| matches!(it.said, Err(net::Error::Silent)));
            let silent = Vec::from_iter(silent.map(|it| it.node.name.clone()));
            (cluster, _) =
                publisher.publish_with(ClusterFile::read(&args.config)?, &steps, &silent).await?;
        }
        if reported.elapsed() > REPORT_INTERVAL && !waits.is_empty() {
            say(waits.join("\n"));
            reported = Instant::now();
        }
        pause.await;
    }
    let took = humantime::format_duration(Duration::from_secs(began.elapsed().as_secs()));
    say(format!("The shards are spread evenly, after {} in {took}.", counted(total, "move")));
    for name in &args.drain {
        say(format!("To remove {name}, stop it, delete its [[node]], and run `blindlog apply`."));
    }
    Ok(())
}

fn plan(cluster: &Cluster, drained: &[String]) -> Result<BTreeMap<ShardId, VecDeque<Move>>> {
    drained.iter().try_for_each(|name| find_node(cluster, name).map(drop))?;
    let begun = cluster.shards().iter().filter_map(|it| Some((it.id, it.moving.clone()?)));
    let (mut errands, mut shards) = (BTreeMap::<_, VecDeque<_>>::new(), cluster.shards().to_vec());
    for (id, moving) in begun.chain(config::rebalance(cluster, drained)) {
        say(format!("shard {id}: {} to {}", moving.from, moving.to));
        shards[usize::from(id.0)].reseat(&moving);
        errands.entry(id).or_default().push_back(moving);
    }
    let mut seated = shards.iter().flat_map(Shard::members);
    if let Some(name) = seated.find(|name| drained.iter().any(|it| it == name)) {
        bail!(
            "no node can take every seat of {name}; add one like it in its zone, or use \
             `blindlog replace`. Nothing was moved"
        );
    }
    Ok(errands)
}

fn step(census: &Census, survey: &Survey, next: &Move) -> Step {
    let (Move { from, to }, mut shard) = (next, survey.shard.clone());
    let others = || survey.nodes.iter().filter(|seen| seen.node.name != *from);
    let is_unaware = |seen: &&Seen| !seen.answer.follows(census.cluster);
    if census.answer_of(to).said.is_err() {
        return Err(format!("waiting for {to}, which does not answer"));
    }
    if shard.moving.is_none() {
        wait_for(
            "to be well",
            others().filter(|it| !it.state.is_sound() || survey.is_unreliable(it)),
        )?;
        shard.moving = Some(next.clone());
    } else if shard.members().any(|name| name == from) {
        // If it has missed losing this seat before, it would vote as though it had never been away.
        if census.answer_of(to).about(shard.id).is_some() {
            return Err(format!("waiting for {to} to give up its old copy of the shard"));
        }
        // Safety does not rest on this. But the seat is empty until they have all heard.
        wait_for("to answer", others().filter(is_unaware))?;
        let leader = survey.serving_leader().ok_or("waiting for a leader")?;
        let is_busy = |it: &&Seen| {
            it.node.name == *from && it.keeper.is_some() && (is_unaware(it) || it.node == leader.0)
        };
        wait_for("to hand over", survey.nodes.iter().filter(is_busy))?;
        shard.reseat(next);
    } else {
        let newcomer = others().find(|seen| seen.node.name == *to).expect("it is listed");
        if !newcomer.state.is_sound() || !survey.is_serving() {
            let progress = Progress::of([(survey, newcomer)]);
            return Err(progress.map_or("catching up".into(), |it| it.describe()));
        }
        // Until the leader has this table, its view of the seat is of the old holder.
        let leader = survey.leader().map(|(node, _)| node);
        wait_for("to answer", others().filter(|it| Some(it.node) == leader && is_unaware(it)))?;
        if let Some(offence) = survey.offences(newcomer.node).next() {
            return Err(format!("{to} {offence}; interrupt this, and replace it"));
        }
        shard.moving = None;
    }
    Ok(shard)
}

fn wait_for<'a>(what: &str, nodes: impl Iterator<Item = &'a Seen<'a>>) -> Result<(), String> {
    let names = Vec::from_iter(nodes.map(|seen| seen.node.name.as_str()));
    if names.is_empty() { Ok(()) } else { Err(format!("waiting for {} {what}", names.join(", "))) }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::health::tests::{census, cluster};

    /// The step of a move from acceptor-6 to acceptor-7, or with `has_handed_over` from elsewhere.
    /// The census is of ten nodes, so acceptor-7 has a seat already; only its answer matters.
    fn next_step(has_handed_over: bool, change: impl FnOnce(&mut [Value])) -> Step {
        let cluster = cluster(1);
        let from = if has_handed_over { "acceptor-7x" } else { "acceptor-6" };
        let next = Move { from: from.into(), to: "acceptor-7".into() };
        let moving = has_handed_over.then(|| next.clone());
        let shard = Shard { moving, ..cluster.shards()[0].clone() };
        let census = census(&cluster, change);
        step(&census, &Survey::of(&census, &shard), &next)
    }

    fn caught(acceptor: u8) -> impl FnOnce(&mut [Value]) {
        move |answers| {
            answers[1]["liars"] = json!([{ "acceptor": acceptor, "offence": "forged-share" }])
        }
    }

    #[test]
    fn no_move_begins_beside_a_liar_unless_it_is_the_one_to_go() {
        assert!(next_step(false, |_| {}).is_ok());
        assert!(next_step(false, caught(6)).is_ok());
        assert_eq!(next_step(false, caught(3)).unwrap_err(), "waiting for acceptor-3 to be well");
    }

    #[test]
    fn no_move_ends_on_the_newcomers_word() {
        assert!(next_step(true, |_| {}).is_ok_and(|shard| shard.moving.is_none()));
        next_step(true, |answers| answers[0]["acceptors"][6]["state"] = json!("down")).unwrap_err();
        next_step(true, caught(7)).unwrap_err();
    }
}
