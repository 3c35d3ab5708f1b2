//! `blindlog rebalance`: moves shards from busy machines to idle ones, while the cluster runs.
//!
//! It only commits the tables that it wants, a few at a time, and watches. Each shard's leader makes
//! the move, and finishes it even if this command is killed. Only keepers are asked, so nothing
//! that an acceptor says of itself can keep a move from beginning or from being seen to end.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use config::{Cluster, Move, Shard};
use paxos::{ShardId, Slot};

use crate::admin::consent::Consent;
use crate::admin::editor::Editor;
use crate::admin::file::ClusterFile;
use crate::admin::room::RoomCheck;
use crate::commands::find_node;
use crate::health::census::Census;
use crate::health::moves::MoveUnderWay;
use crate::health::remains::Remains;
use crate::health::survey::Survey;
use crate::output::{counted, say};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// For a drained node to drop its shards. One that lies may never say that it has.
const DROP_PATIENCE: Duration = Duration::from_secs(15);
/// Moves take as long as they take, and the operator can interrupt the wait.
const PATIENCE: Duration = Duration::from_hours(365 * 24);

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
    /// Call off the moves that are under way. Those that have ended stay
    #[arg(long, conflicts_with_all = ["drain", "dry_run"])]
    cancel: bool,
    #[command(flatten)]
    room: RoomCheck,
    #[command(flatten)]
    consent: Consent,
}

/// For each shard, the moves that are not committed yet, in order.
type Queues = BTreeMap<ShardId, VecDeque<Move>>;

pub async fn run(args: Args) -> Result<()> {
    // Bad input is refused before any wait for the cluster.
    let queues = plan(&Cluster::load(&args.config)?, &args.drain)?;
    if args.dry_run {
        announce(&queues);
        return Ok(());
    }
    let mut editor = Editor::begin(&args.config, PATIENCE, args.consent).await?;
    if args.cancel {
        cancel(&mut editor).await?;
        carry_out(&mut editor, Queues::new(), &args).await?;
        say("No shard is moving.");
        return Ok(());
    }
    let queues = plan(editor.cluster(), &args.drain)?;
    let mut wanted = editor.cluster().shards().to_vec();
    for (id, queue) in &queues {
        queue.iter().for_each(|next| wanted[usize::from(id.0)].apply(next));
    }
    args.room.run(&editor, &wanted).await?;
    // More shards on a machine leave less of its quota to each one's audit trail.
    let mut outcome = editor.draft()?;
    queues.keys().try_for_each(|id| outcome.set_shard(&wanted[usize::from(id.0)]))?;
    editor.confirm_outcome(&outcome.parse()?)?;
    announce(&queues);
    // The file may list new machines that have not been applied.
    editor.commit(editor.draft()?).await?;
    let began = Instant::now();
    carry_out(&mut editor, queues, &args).await?;
    let took = humantime::format_duration(Duration::from_secs(began.elapsed().as_secs()));
    say(format!("The shards are spread evenly, after {took}."));
    // Other commands may run from here on.
    let cluster = editor.cluster().clone();
    drop(editor);
    let holders = await_drops(&cluster, &args.drain).await;
    for name in &args.drain {
        say(format!("To remove {name}, stop it, delete its [[node]], and run `blindlog apply`."));
        if holders.contains(name) {
            say(format!(
                "But {name} has not shown that it has dropped its shards. Let it run until it has, \
                 or wipe its disk."
            ));
        }
    }
    Ok(())
}

/// Returns those of the `drained` nodes that may still hold a shard. It waits for none that is away.
async fn await_drops(cluster: &Cluster, drained: &[String]) -> Vec<String> {
    let began = Instant::now();
    while !drained.is_empty() {
        let (census, mut holders, mut is_held) = (Census::take(cluster).await, Vec::new(), false);
        for survey in cluster.shards().iter().map(|it| Survey::of(&census, it)) {
            for answer in census.answers.iter().filter(|it| drained.contains(&it.node.name)) {
                let remains = survey.remains_at(answer, Slot(u64::MAX));
                is_held |= remains == Remains::Held;
                holders.extend((remains != Remains::NoFolder).then(|| answer.node.name.clone()));
            }
        }
        if !is_held || began.elapsed() > DROP_PATIENCE {
            return holders;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Vec::new()
}

fn plan(cluster: &Cluster, drained: &[String]) -> Result<Queues> {
    drained.iter().try_for_each(|name| find_node(cluster, name).map(drop))?;
    let (mut queues, mut shards) = (Queues::new(), cluster.shards().to_vec());
    for (id, next) in config::rebalance(cluster, drained) {
        shards[usize::from(id.0)].apply(&next);
        queues.entry(id).or_default().push_back(next);
    }
    let mut members = shards.iter().flat_map(Shard::members);
    if let Some(name) = members.find(|name| drained.iter().any(|it| it == name)) {
        bail!(
            "no node can take every shard of {name}; add one like it in its zone, or use \
             `blindlog replace`. Nothing was moved"
        );
    }
    Ok(queues)
}

fn announce(queues: &Queues) {
    for (id, queue) in queues {
        queue.iter().for_each(|Move { from, to }| say(format!("shard {id}: {from} to {to}")));
    }
    say(format!("That is {}.", counted(queues.values().flatten().count(), "move")));
}

/// Returns once every shard is where its table says, those that an earlier run left moving too.
async fn carry_out(editor: &mut Editor, mut queues: Queues, args: &Args) -> Result<()> {
    let total = queues.values().flatten().count();
    let (mut begun, mut done) = (Vec::<(ShardId, Move)>::new(), 0);
    let mut reported = Instant::now();
    loop {
        let cluster = editor.cluster().clone();
        let census = Census::of_keepers(&cluster).await;
        let surveys = Vec::from_iter(cluster.shards().iter().map(|it| Survey::of(&census, it)));
        let has_arrived = |(id, _): &mut (ShardId, _)| surveys[usize::from(id.0)].has_arrived();
        for (id, Move { from, to }) in begun.extract_if(.., has_arrived) {
            done += 1;
            say(format!("[{done}/{total}] shard {id} has moved from {from} to {to}"));
        }
        if queues.values().all(VecDeque::is_empty) && surveys.iter().all(Survey::has_arrived) {
            return Ok(());
        }

        let chosen = choose(&surveys, &queues, &begun, args);
        if !chosen.is_empty() {
            let mut draft = editor.draft()?;
            for (id, count) in chosen {
                let moves = Vec::from_iter(queues.entry(id).or_default().drain(..count));
                edit_table(&mut draft, cluster.shard(id), &moves)?;
                begun.extend(moves.into_iter().map(|it| (id, it)));
            }
            editor.commit(draft).await?;
        } else if reported.elapsed() > REPORT_INTERVAL {
            for survey in surveys.iter().filter(|survey| !survey.has_arrived()) {
                say(format!("  shard {}: {}", survey.shard.id, survey.describe_move()));
            }
            reported = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The shards whose next moves may be committed now, and how many of those.
fn choose(
    surveys: &[Survey],
    queues: &Queues,
    begun: &[(ShardId, Move)],
    args: &Args,
) -> Vec<(ShardId, usize)> {
    let is_moving =
        |it: &Survey| begun.iter().any(|(id, _)| *id == it.shard.id) || !it.matches_table();
    let (mut chosen, mut ready) = (Vec::new(), Vec::new());
    for survey in surveys {
        let id = survey.shard.id;
        let Some(queue) = queues.get(&id) else { continue };
        let is_awaited =
            |it: &Move| args.drain.contains(&it.from) && survey.is_waiting_for(&it.from);
        if survey.has_arrived() {
            ready.extend(queue.front().map(|next| (id, next)));
        } else if let Some(last) = queue.iter().rposition(is_awaited) {
            // The move onto that node may never end, so the one off it cannot wait for its turn.
            chosen.push((id, last + 1));
        }
    }
    // The least busy newcomer goes first, so that one which never catches up cannot collect every turn.
    let mut targets = Vec::from_iter(begun.iter().map(|(_, it)| &it.to));
    for _ in surveys.iter().filter(|it| is_moving(it)).count()..args.at_once.get() {
        let load = |next: &Move| targets.iter().filter(|to| ***to == next.to).count();
        let Some(best) = (0..ready.len()).min_by_key(|&at| load(ready[at].1)) else { break };
        let (id, next) = ready.remove(best);
        chosen.push((id, 1));
        targets.push(&next.to);
    }
    chosen
}

/// Makes each table want the members that its shard still has.
async fn cancel(editor: &mut Editor) -> Result<()> {
    let (cluster, mut draft) = (editor.cluster().clone(), editor.draft()?);
    let census = editor.census().await?;
    for table in cluster.shards() {
        let mut back = Vec::new();
        for MoveUnderWay { from, to } in Survey::of(&census, table).moves() {
            let Some(to) = to else { continue };
            if to == from {
                say(format!("shard {} goes on replacing {from}; see `replace --cancel`", table.id));
                continue;
            }
            ensure!(
                cluster.node(&from).is_some(),
                "shard {} cannot stay on {from}, whose [[node]] has been deleted. Put that back in \
                 the place of {to}, and run `blindlog apply`. Nothing was changed",
                table.id
            );
            say(format!("shard {} stays on {from}", table.id));
            back.push(Move { from: to, to: from });
        }
        if !back.is_empty() {
            edit_table(&mut draft, table, &back)?;
        }
    }
    editor.commit(draft).await
}

fn edit_table<'a>(
    draft: &mut ClusterFile,
    table: &Shard,
    moves: impl IntoIterator<Item = &'a Move>,
) -> Result<()> {
    let mut table = table.clone();
    moves.into_iter().for_each(|next| table.apply(next));
    draft.set_shard(&table)
}
