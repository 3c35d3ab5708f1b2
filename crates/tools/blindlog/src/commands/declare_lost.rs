//! `blindlog declare-lost`: ends a recovery's wait for acceptors that will never return.
//!
//! A new leader that can neither rebuild a slot nor rule it out must wait, since two of the
//! acceptors that deny having it may be lying. The operator can say that the budget of two is
//! spent on the silent ones instead. Keepers hold that only until a leader serves, and only while
//! this command keeps checking and repeating it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use config::{Cluster, Role};
use futures_util::future::join_all;
use keeper_server::admin;
use paxos::{ShardId, Slot};

use crate::commands::find_node;
use crate::health::census::Census;
use crate::health::survey::Survey;
use crate::output::say;

const POLL_INTERVAL: Duration = Duration::from_millis(300);

pub const RISK: &str = "\
The keepers will take the other acceptors' word about the last writes. That loses nothing if those
others are honest and intact. But if one of them lies, or was wiped or restored from a backup, writes
that were acknowledged may be dropped without notice. None is known to, but nothing can rule it out.";

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The acceptors whose disks are gone for good, as `blindlog status` names them. At most two,
    /// with the usual quorums
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// How long to wait while recovery makes no progress
    #[arg(long, value_name = "TIME", default_value = "30s")]
    timeout: humantime::Duration,
}

/// The acceptors to declare lost in one shard.
struct Declaration {
    shard: ShardId,
    acceptors: Vec<String>,
}

/// The command that declares `names` lost, fit to be pasted into a shell.
pub fn command_line(config: &Path, names: &[String]) -> String {
    let path = config.to_string_lossy();
    let path = shlex::try_quote(&path).expect("a path holds no zero byte");
    format!("blindlog declare-lost --config {path} {}", names.join(" "))
}

pub async fn run(args: Args) -> Result<()> {
    let ours = Cluster::load(&args.config)?;
    let census = Census::take(&ours).await;
    census.check_own_certificate()?;
    let cluster = census.later_guide().await.unwrap_or_else(|| ours.clone());
    let mut census = Census::take(&cluster).await;
    let names = Vec::from_iter(BTreeSet::from_iter(args.names));
    let mut waiting = declarations(&census, &names)?;
    waiting.retain(|it| !is_serving(&census, it.shard));
    if waiting.is_empty() {
        say("Nothing was declared, because no shard waits for them. If they are gone for good, \
             use `blindlog replace`.");
        return Ok(());
    }
    check_absence(&census, &names)?;
    if let Err(objection) = check_budget(&census, &waiting) {
        // An earlier run may have ended before this was known.
        withdraw(&census, &waiting).await;
        return Err(objection.context("nothing was declared"));
    }
    say(format!("Declaring {} lost.\n{RISK}\n", names.join(" and ")));

    let (mut reached, mut progressed_at) = (BTreeMap::new(), Instant::now());
    while !waiting.is_empty() {
        // All at once, or the first shard's declaration could end before the last one is told.
        let telling = waiting.iter().map(async |declaration| {
            let survey = Survey::of(&census, cluster.shard(declaration.shard));
            (declaration, tell_keepers(&survey, declaration).await, survey)
        });
        let mut reasons = Vec::new();
        for (declaration, refusals, survey) in join_all(telling).await {
            reasons.push(format!(
                "shard {} is still waiting for {}{refusals}",
                declaration.shard,
                survey.awaited()
            ));
            // A keeper that starts from nothing may take hours to rebuild the log.
            let applied = survey.keepers().map(|(_, status)| status.applied).max();
            let farthest: &mut Option<Slot> = reached.entry(declaration.shard).or_default();
            if applied > *farthest {
                (*farthest, progressed_at) = (applied, Instant::now());
            }
        }
        if progressed_at.elapsed() >= *args.timeout {
            withdraw(&census, &waiting).await;
            bail!("{}\nThe declaration ends with this command.", reasons.join("\n"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        census = Census::take(&cluster).await;
        for done in waiting.extract_if(.., |it| is_serving(&census, it.shard)) {
            say(format!("Shard {} is serving.", done.shard));
        }
        // A keeper that was silent at first may know of a liar.
        if let Err(objection) = check_budget(&census, &waiting) {
            withdraw(&census, &waiting).await;
            return Err(objection.context("the declaration is withdrawn"));
        }
    }
    say(format!("Now use `blindlog replace` on {}.", names.join(" and ")));
    Ok(())
}

/// One for each shard in which any of `names` votes.
fn declarations(census: &Census, names: &[String]) -> Result<Vec<Declaration>> {
    let cluster = census.cluster;
    for name in names {
        // One that has been removed from the file may still vote.
        ensure!(
            !census.voting_generations(name).is_empty()
                || find_node(cluster, name)?.role == Role::Acceptor,
            "{name} is a keeper, and only acceptors can be declared lost. A keeper that lost its \
             disk can start empty"
        );
    }
    let budget = cluster.quorums().losses_tolerated();
    ensure!(
        names.len() <= budget,
        "at most {budget} acceptors can be declared lost. With more disks gone, acknowledged \
         writes may be too: bring one back, or salvage the rest with `blindlog recover`"
    );
    let declarations = cluster.shards().iter().filter_map(|shard| {
        let voters = census.membership(shard.id).acceptors.iter().map(|it| &it.name);
        let acceptors = Vec::from_iter(voters.filter(|name| names.contains(name)).cloned());
        (!acceptors.is_empty()).then_some(Declaration { shard: shard.id, acceptors })
    });
    Ok(declarations.collect())
}

/// A declaration also counts against an acceptor whose share is merely on its way, so a mistyped
/// name would take effect. One that runs may be declared only if it withholds what recovery needs.
fn check_absence(census: &Census, names: &[String]) -> Result<()> {
    let shards = census.cluster.shards().iter();
    let awaited = Vec::from_iter(shards.flat_map(|it| Survey::of(census, it).stalled_on()));
    for name in names {
        let generations = census.voting_generations(name);
        let mut voters = (census.answers.iter())
            .filter(|it| it.node.name == *name && generations.contains(&it.node.generation));
        ensure!(
            voters.all(|it| it.said.is_err()) || awaited.contains(name),
            "{name} is running, and no keeper waits for it. Nothing was declared; `blindlog \
             status` says which acceptors to name"
        );
    }
    Ok(())
}

fn check_budget(census: &Census, declarations: &[Declaration]) -> Result<()> {
    for Declaration { shard, acceptors } in declarations {
        let survey = Survey::of(census, census.cluster.shard(*shard));
        if let Some(objection) = survey.objection_to_declaring(acceptors) {
            bail!("in shard {shard}, {objection}");
        }
    }
    Ok(())
}

/// Sooner than the declaration would end.
async fn withdraw(census: &Census<'_>, declarations: &[Declaration]) {
    let cluster = census.cluster;
    let withdrawals = declarations.iter().map(async |&Declaration { shard, .. }| {
        let survey = Survey::of(census, cluster.shard(shard));
        let told = survey.of_role(Role::Keeper).map(async |seen| {
            if let Err(error) = admin::withdraw_declaration(cluster, seen.node, shard).await {
                let name = &seen.node.name;
                say(format!("At {name}, any declaration ends by itself within seconds: {error}"));
            }
        });
        join_all(told).await
    });
    join_all(withdrawals).await;
}

fn is_serving(census: &Census, shard: ShardId) -> bool {
    Survey::of(census, census.cluster.shard(shard)).serving_leader().is_some()
}

/// Any of them may be the next to campaign. Returns the words of those that refuse.
async fn tell_keepers(survey: &Survey<'_>, declaration: &Declaration) -> String {
    let told = survey.of_role(Role::Keeper).map(async |seen| {
        let outcome = match &seen.answer.said {
            Err(error) => Err(error.to_string()),
            Ok(_) => {
                let Declaration { shard, acceptors } = declaration;
                let telling =
                    admin::declare_lost(survey.cluster, seen.node, *shard, acceptors.clone());
                telling.await.map_err(|error| error.to_string())
            }
        };
        Some(format!("\n  {} was not told: {}", seen.node.name, outcome.err()?))
    });
    join_all(told).await.into_iter().flatten().collect()
}
