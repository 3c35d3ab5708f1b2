//! `blindlog serve`: runs one node until it is stopped, replaced, or meets a fault it cannot repair.
//!
//! All that a node has acknowledged is already on disk, so it may be killed at any moment.
//! SIGTERM and SIGINT are gentler only to clients: a keeper first transfers leadership, and answers them.

use std::num::NonZeroUsize;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use config::{Cluster, Node, Role};
use dealing::ShardKey;
use etcd_api::Clocks;
use keeper_server::key_command::{KeyCommand, KeySources};
use keeper_server::shard_key::ShardMap;
use records::{Records, Retention};

use crate::commands::find_node;
use crate::monitor;
use crate::process::open_files;

/// Enough to catch up after a restart. A keeper that needs longer can at least forward writes.
const CATCHING_UP_MAX: Duration = Duration::from_secs(3);
/// From a request to stop that comes before the client port opens. The process has five seconds.
const FAREWELL_MAX: Duration = Duration::from_millis(3500);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml. Certificates are in pki/ beside it, and data in data/NAME/
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of the node to run. Its data folder may be missing, empty or out of date
    #[arg(long, value_name = "NAME")]
    pub node: String,
    /// Keep data/, disk-keys/ and begun/ in this folder, and write nothing beside cluster.toml
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The most threads for links to other nodes; a keeper has as many again for its clients
    /// [default: 4 for a keeper, else 1; at most one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    #[command(flatten)]
    disk_key: super::disk_key::SourceArgs,
    /// A shell command that prints a keeper's signing key [default: pki/signing.key]
    #[arg(long, value_name = "COMMAND")]
    signing_key_command: Option<String>,
    /// A shell command that prints its site keys, one a line, besides any in pki/. It runs once a minute
    #[arg(long, value_name = "COMMAND")]
    site_key_command: Option<String>,
    /// How to write the log, which goes to stderr
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: crate::process::logging::Format,
}

pub fn run(args: Args) -> Result<()> {
    let data_root = args.data_dir.as_deref().map(absolute).transpose()?;
    if let Some(folder) = &data_root {
        let files = folders::entries(folder).with_context(|| folder.display().to_string())?;
        ensure!(
            !files
                .iter()
                .any(|it| it.file_name().to_string_lossy().ends_with(net::stamp::EXTENSION)),
            "{} is a node's own folder. --data-dir takes the folder that has data/{} in it",
            folder.display(),
            args.node
        );
    }
    let cluster = Cluster::load(&absolute(&args.config)?)?.with_data_root(data_root);
    let keys = KeySources {
        disk: args.disk_key.resolve(&cluster, &args.node)?,
        signing: args.signing_key_command.map(KeyCommand),
        site: args.site_key_command.map(KeyCommand),
    };
    // The index's library panics if the working directory has been deleted.
    std::env::set_current_dir("/")?;
    let node = find_node(&cluster, &args.node)?.clone();
    // Before the folder is stamped with a charter that lacks it.
    cluster.public_key()?;
    let threads = args.threads.map(NonZeroUsize::get).unwrap_or(match node.role {
        Role::Keeper => 4,
        Role::Acceptor => 1,
    });
    tracing::info!("{} of cluster {} is starting on {}", node.name, cluster.id, node.address);
    for slip in cluster.slips() {
        tracing::warn!("{}: {slip}", cluster.path().display());
    }
    check_memory(&cluster, node.role)?;
    net::pki::await_validity(&cluster, &node.name);
    let view = net::load_view(&cluster, &node.name)?;
    super::upgrade::check_spoken(view.protocol())?;
    crate::stamp::claim(&cluster.data_dir(&node.name), &cluster, node.role, view.protocol())?;
    let threads = threads.min(std::thread::available_parallelism()?.get());
    open_files::plan(view.latest(), &node, threads)?;
    crate::process::run_on(threads, play_role(cluster, &node, threads, keys))
}

fn check_memory(cluster: &Cluster, role: Role) -> Result<()> {
    let (limit, needed) = (resources::memory::limit(), role.memory_bytes_min());
    let [has, needs] = [limit, needed].map(|it| ByteSize(it).display().si());
    ensure!(
        limit >= needed,
        "the machine or container has {has} of memory, and this node needs at least {needs}"
    );
    let cache_bytes = cluster.tuning.cache_bytes_within(limit);
    if role == Role::Keeper && cache_bytes < cluster.tuning.cache_bytes {
        let cache = ByteSize(cache_bytes).display().si();
        tracing::info!("with {has} of memory, the cache takes {cache} and not all of cache_bytes");
    }
    Ok(())
}

/// It does not pass through the working directory by `..`. The file itself is not resolved, since the
/// node's folders lie beside its name, even if that is a link.
fn absolute(file: &Path) -> Result<PathBuf> {
    let whole = std::path::absolute(file)?;
    let resolved = || Some(whole.parent()?.canonicalize().ok()?.join(whole.file_name()?));
    let climbs = whole.components().any(|it| it == Component::ParentDir);
    Ok(climbs.then(resolved).flatten().unwrap_or(whole))
}

async fn play_role(cluster: Cluster, node: &Node, threads: usize, keys: KeySources) -> Result<()> {
    let mut stop_request = std::pin::pin!(crate::process::signals::stop_request()?);
    crate::process::signals::survive_reload_requests()?;
    match node.role {
        Role::Acceptor => tokio::select! {
            outcome = run_acceptor(cluster, node, threads) => outcome,
            () = stop_request => Ok(()),
        },
        Role::Keeper => {
            let (shard_map, clocks) = (ShardMap::load(&cluster)?, Arc::<Clocks>::default());
            let (keeper, opening) = tokio::select! {
                prepared = prepare_keeper(cluster, node, keys, shard_map.key().cloned(), clocks.clone()) => prepared?,
                () = &mut stop_request => return Ok(()),
            };
            let mut opening = std::pin::pin!(opening);
            // It may lead one shard while it opens the store of the next.
            tokio::select! {
                opened = &mut opening => opened?,
                () = &mut stop_request => {
                    tracing::info!("asked to stop");
                    _ = tokio::time::timeout(FAREWELL_MAX, keeper.leave_while_opening()).await;
                    return Ok(());
                }
            }
            let identity = keeper.identity().clone();
            let retentions = move || (retention(&identity), trail_retention(&identity));
            tokio::spawn(crate::health::history::follow(keeper.clone(), retentions));
            let mut retired = std::pin::pin!(async {
                stop_request.await;
                let asked_at = tokio::time::Instant::now();
                tracing::info!("asked to stop");
                keeper.retire().await;
                asked_at
            });
            // It may lead some shards already, and have writes that others forwarded.
            tokio::select! {
                () = await_readiness(&keeper) => {}
                asked_at = &mut retired => {
                    _ = tokio::time::timeout_at(asked_at + FAREWELL_MAX, keeper.bid_farewell()).await;
                    return Ok(());
                }
            }
            let (watched, asked) = (keeper.clone(), keeper.clone());
            let ask_shards = move || monitor::ask_keeper(asked.clone());
            monitor::start(keeper.identity(), move || watched.status(), ask_shards);
            open_files::follow(keeper.identity(), threads);
            tokio::select! {
                outcome = etcd_api::serve(keeper.clone(), shard_map, clocks, retired) => outcome,
                fault = keeper.stopped() => Err(fault),
            }
        }
    }
}

async fn run_acceptor(cluster: Cluster, node: &Node, threads: usize) -> Result<()> {
    let acceptor = acceptor::start(cluster, &node.name).await?;
    open_files::follow(acceptor.identity(), threads);
    monitor::start(acceptor.identity(), acceptor.status_source(), async || ());
    Err(acceptor.stopped().await)
}

async fn prepare_keeper(
    cluster: Cluster,
    node: &Node,
    keys: KeySources,
    shard_key: Option<ShardKey>,
    clocks: Arc<Clocks>,
) -> Result<(keeper_server::Host, impl Future<Output = Result<()>>)> {
    let has_branches = cluster.partitioning.has_branches();
    let records = move |identity: &net::Identity| {
        let (identity, audited) = (identity.clone(), identity.clone());
        let trail = trail::Ledger::following(move || trail_retention(&audited));
        let (retention, clocks) = (move || retention(&identity), clocks.clone());
        Records::following(retention)
            .with_id_clock(move |own| clocks.agreed(own))
            .with_trail(trail)
            .with_branches(has_branches)
            .with_shard_key(shard_key.clone())
    };
    keeper_server::prepare(cluster, &node.name, keys, records).await
}

/// One keeper erases history for all. It may have started beside an old file, or one with an edit
/// that is never applied, so it keeps at least what is committed.
fn retention(identity: &net::Identity) -> Retention {
    let own = Retention::from(&identity.tuning());
    let committed = Retention::from(&identity.view().committed_or_file().tuning);
    own.or(committed)
}

fn trail_retention(identity: &net::Identity) -> trail::Retention {
    let committed = trail::Retention::from(&**identity.view().committed_or_file());
    committed.or(trail::Retention::from(&*identity.tuned_by()))
}

/// Clients come back as soon as the port opens, and until it has caught up and has its links they
/// are better off with the other keepers.
async fn await_readiness(host: &keeper_server::Host) {
    let began = Instant::now();
    while !host.is_ready() && began.elapsed() < CATCHING_UP_MAX {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_does_not_pass_through_the_working_directory() {
        let (here, file) = (std::env::current_dir().unwrap(), Path::new("../cluster.toml"));
        let above = here.parent().unwrap().join("cluster.toml");
        assert_eq!(absolute(file).unwrap(), above);
        assert_eq!(absolute(&here.join(file)).unwrap(), above);
    }
}
