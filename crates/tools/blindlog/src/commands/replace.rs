//! `blindlog replace`: hands a node's place to a new machine, while the cluster runs.
//!
//! It commits the next generation, and only then issues that generation's certificate, so two
//! administrators cannot each start one. Each shard's leader does the rest once the new machine
//! runs. If the command is interrupted, running it again starts over with a later generation.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Node, Role};
use keeper_server::admin;
use net::pki;

use crate::admin::bundle;
use crate::admin::consent::Consent;
use crate::admin::editor::{self, Editor, Timeout};
use crate::admin::file::{self, ClusterFile, PLACEMENT};
use crate::admin::issuer::Issuer;
use crate::commands::find_node;
use crate::health::census::{self, Census};
use crate::output::say;

/// With `--old-is-dead`, long enough for an election if any keeper is left.
const SEARCH_MAX: Duration = Duration::from_secs(3);

/// The start of 2025, from which a generation can count seconds until 2161.
const CLOCK_ORIGIN: Duration = Duration::from_secs(1_735_689_600);

const NO_QUORUM: &str = "\
a replacement must be committed, so the cluster must serve first. Start lost acceptors empty, from \
their own bundles; or use `blindlog declare-lost` if `blindlog status` suggests it; or, with more \
than two disks gone, `blindlog recover`. If every keeper is lost, replace those with --old-is-dead";

const NO_GENERATION_LEFT: &str =
    "it has no generation left; add a node of another name in its place, and remove this one";

#[derive(clap::Args)]
pub struct Args {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The keeper or acceptor to replace
    #[arg(long, value_name = "NAME")]
    node: String,
    /// Where other nodes will find the replacement
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where it will listen instead, behind NAT
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// Where clients will find the replacement, if it is a keeper
    #[arg(long, value_name = "HOST:PORT")]
    client: Option<String>,
    /// The zone to move it to, which cluster.toml must declare
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// The machine it will run on, if its address does not tell
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    consent: Consent,
    // Gains a replacement when no leader can commit one; there is nothing to measure. Off because
    // it shuts the old keeper out on the operator's word alone. Turn it on when that machine is
    // gone for good, as after losing both sites. See journal/bugs/new-keepers-at-a-new-site.md.
    /// Do not wait for every shard. For a keeper, go ahead even if no leader can commit the change
    #[arg(long)]
    old_is_dead: bool,
    /// Go back to the old acceptor, if its replacement has not taken over yet, or to the old keeper,
    /// if its replacement was neither committed nor started
    #[arg(long, conflicts_with_all = ["address", "listen", "client", "zone", "machine", "old_is_dead"])]
    cancel: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let on_disk = Cluster::load(&args.config)?;
    let role = find_node(&on_disk, &args.node)?.role;
    let issuer = Issuer::of(&on_disk)?;
    if args.cancel && role == Role::Keeper {
        return cancel_uncommitted(&args, &issuer).await;
    }
    let may_go_alone = args.old_is_dead && role == Role::Keeper;
    let patience = args.timeout.get().min(if may_go_alone { SEARCH_MAX } else { Duration::MAX });
    let mut editor = match Editor::begin(&args.config, patience, args.consent).await {
        Err(error) if matches!(error.downcast_ref(), Some(admin::Error::Unavailable(_))) => {
            return match may_go_alone {
                true => replace_uncommitted(&args, &issuer).await,
                false => Err(error.context(NO_QUORUM)),
            };
        }
        begun => begun?,
    };

    let old = find_node(editor.cluster(), &args.node)?.clone();
    // A replacement must not wait for every shard, since it may be what one of them needs.
    let census = match args.cancel {
        true => editor.census().await?,
        false => Census::of_keepers(editor.cluster()).await,
    };
    let voters = census.voting_generations(&old.name);
    let mut draft = editor.draft()?;
    let entry = draft.entry("node", &old.name)?;
    if args.cancel {
        ensure!(
            voters.iter().any(|&generation| generation != old.generation),
            "no replacement of {} is under way; to go back, replace it again",
            old.name
        );
        file::restore(entry, &PLACEMENT).context(
            "the file no longer says where the old one is; put its generation, zone and address \
             back by hand, and run `blindlog apply`",
        )?;
    } else {
        // A generation that never took over is nothing to go back to.
        if voters.contains(&old.generation) {
            file::remember(entry, &PLACEMENT);
        }
        let mut generation =
            editor.committed().next_generation(&old.name).max(next_after(old.generation)?);
        if role == Role::Keeper {
            // The clock of the folder that made the running one may have been ahead of ours.
            let running = census.proven_generation(&old).await;
            let known = census::generation_known_to_acceptors(editor.cluster(), &old.name).await;
            generation = keepers_next(editor.cluster(), &old, generation, running.max(known))?;
        }
        move_node(&mut draft, &args, &old, generation)?;
    }
    editor.commit(draft).await?;

    // Before the wait, since a shard may need this very node to serve again.
    let (cluster, new) = (editor.cluster(), find_node(editor.cluster(), &args.node)?);
    issuer.issue(cluster, &[&new.name], pki::LIFETIME)?;
    match args.cancel {
        true => say(format!(
            "{} stays at {}. Keep its replacement running until `blindlog status` no longer lists \
             that: where it has taken over, it votes until the old one has caught up again.",
            new.name, new.address
        )),
        false => explain_start(cluster, new),
    }
    if args.old_is_dead { Ok(()) } else { editor.await_shards().await }
}

/// A keeper's certificate of a later generation is an order that acceptors obey without a commit.
async fn replace_uncommitted(args: &Args, issuer: &Issuer) -> Result<()> {
    let _lock = editor::lock(&args.config)?;
    let mut file = ClusterFile::read(&args.config)?;
    let before = file.parse()?;
    let old = find_node(&before, &args.node)?;
    let known = census::generation_known_to_acceptors(&before, &old.name).await;
    // Once it has called, there is no way back to the one before it.
    if known == Some(old.generation) {
        file.forget_keeper(&old.name)?;
    } else if old.former_generation.is_some() {
        // `--cancel` would go back past this one, and some bundle may name it.
        file.revoke_subject(&before, &before.subject_of(&old.name), None)?;
    }
    file.remember_keeper(&old.name, before.version)?;
    move_node(
        &mut file,
        args,
        old,
        keepers_next(&before, old, next_after(old.generation)?, known)?,
    )?;
    let cluster = file.save().context("nothing was changed")?;
    issuer.issue(&cluster, &[&old.name], pki::LIFETIME)?;
    explain_start(&cluster, find_node(&cluster, &old.name)?);
    say(format!(
        "No leader could be reached, so this is not committed. Replace any other lost keeper, start \
         the new ones, and once the cluster serves run `blindlog apply --config {:?}`. If the \
         old one returns before the new one is started, `blindlog replace --cancel` goes back to it.",
        args.config
    ));
    if known.is_none() {
        say(
            "Too few acceptors answered to confirm that this generation is beyond theirs. If the new \
             keeper stops, and says that it has been replaced, run this again where they can be reached.",
        );
    }
    Ok(())
}

/// Changes only this folder, since other replacements in it may still be undecided. It revokes the
/// abandoned generation: once that is committed, it corrects every bundle that was copied meanwhile.
async fn cancel_uncommitted(args: &Args, issuer: &Issuer) -> Result<()> {
    let _lock = editor::lock(&args.config)?;
    let mut file = ClusterFile::read(&args.config)?;
    let (before, name) = (file.parse()?, args.node.as_str());
    bundle::check(&before)?;
    ensure!(
        file.restore_keeper(name, before.version)?,
        "this file has no uncommitted replacement of {name}, and a keeper's committed replacement \
         is final; replace it again"
    );
    let (new, census) = (find_node(&before, name)?, Census::of_keepers(&before).await);
    ensure!(
        census.answer_of(Role::Keeper, &new.member()).is_none_or(|it| it.said.is_err()),
        "the new {name} runs already, and has shut the old one out; run `blindlog apply`"
    );
    // The one that has run may be of an earlier replacement, which this file no longer names.
    let restored = find_node(&file.parse()?, name)?.generation;
    ensure!(
        census::generation_known_to_acceptors(&before, name).await <= Some(restored),
        "the new {name} has run, and has shut the old one out; start it again, or replace it"
    );
    file.revoke_subject(&before, &before.subject_of(name), None)?;
    let cluster = file.save().context("nothing was changed")?;
    issuer.issue(&cluster, &[name], pki::LIFETIME)?;
    say(format!(
        "{name} stays at {}. After the last --cancel, run `blindlog apply`. Until then, a keeper \
         whose bundle was copied since the replacement looks for the abandoned one, and one that \
         is started from the abandoned bundle shuts the old one out.",
        find_node(&cluster, name)?.address
    ));
    Ok(())
}

/// A keeper's generation may be in no commit, and a file may be of any age, so nobody can say which
/// have been used. Counting seconds puts each replacement beyond all earlier ones, from any folder,
/// unless a clock was ahead. So it is also beyond the latest that is `known`.
fn keepers_next(file: &Cluster, old: &Node, least: u32, known: Option<u32>) -> Result<u32> {
    let since = SystemTime::now().duration_since(UNIX_EPOCH + CLOCK_ORIGIN).unwrap_or_default();
    let beyond_known = known.map_or(Ok(0), next_after)?;
    let least = least.max(beyond_known).max(since.as_secs().try_into()?);
    (least..=u32::MAX).find(|&it| !file.has_abandoned(&old.name, it)).context(NO_GENERATION_LEFT)
}

fn next_after(generation: u32) -> Result<u32> {
    generation.checked_add(1).context(NO_GENERATION_LEFT)
}

fn move_node(file: &mut ClusterFile, args: &Args, old: &Node, generation: u32) -> Result<()> {
    let entry = file.entry("node", &old.name)?;
    file::set(entry, "generation", i64::from(generation));
    let Args { address, listen, client, zone, machine, .. } = args;
    for (dialled, key) in [(address, "listen"), (client, "client_listen")] {
        if dialled.is_some() {
            entry.remove(key);
        }
    }
    // A monitor at the old machine's own address moves with it.
    let monitor = old.monitor.as_ref().zip(address.as_ref()).and_then(|(monitor, address)| {
        let port = monitor.strip_prefix(old.host())?.strip_prefix(':')?;
        Some(format!("{}:{port}", address.rsplit_once(':')?.0))
    });
    for (key, value) in [
        ("address", address),
        ("monitor", &monitor),
        ("listen", listen),
        ("client", client),
        ("zone", zone),
        ("machine", machine),
    ] {
        if let Some(value) = value {
            file::set(entry, key, value);
        }
    }
    Ok(())
}

fn explain_start(cluster: &Cluster, new: &Node) {
    let Node { name, generation, address, zone, .. } = new;
    let old = match new.role {
        Role::Keeper => "The old keeper is shut out, and stops when it hears of this.",
        Role::Acceptor => {
            "If the old acceptor runs, it votes until the new one has caught up, and then erases \
             its shares. Stop it after that, or now if the new one needs its address."
        }
    };
    let bundle = match pki::has_outside_authority(cluster) {
        true => "its bundle as `cert accept` leaves it",
        false => "that bundle",
    };
    say(format!(
        "\n{name} generation {generation} may start at {address} in {zone}, from {bundle} and \
         nothing else. In the bundle's folder run:\n\n  blindlog serve --config cluster.toml --node \
         {name}\n\nIt catches up by itself; `blindlog status --config {:?}` shows how far it has \
         come.\n{old}\n",
        cluster.path(),
    ));
}
