//! `blindlog replace`: hands a node's place to a new machine, while the cluster runs.
//!
//! Two live processes for one acceptor could each vote, unaware of the other. So the old
//! certificate is revoked first, and the new one does not exist until every keeper has confirmed
//! that. If the command is interrupted, running it again starts over with a later generation.

mod former_shares;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use config::{Cluster, Node, Role};
use net::pki;

use crate::admin::file::{self, ClusterFile};
use crate::admin::issuer::Issuer;
use crate::admin::publisher::{Publisher, Reach};
use crate::commands::find_node;
use crate::health::census::{Answer, Census};
use crate::output::{counted, say};

const POLL_INTERVAL: Duration = Duration::from_millis(300);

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
    /// How long to wait for every keeper to revoke the old certificate
    #[arg(long, value_name = "TIME", default_value = "10min")]
    timeout: humantime::Duration,
    /// Do not wait for keepers, however few answer: you vouch that the old process can never run again
    #[arg(long)]
    old_is_dead: bool,
}

pub async fn run(args: Args) -> Result<()> {
    // Two of these at once could issue two certificates of one generation, and so could a
    // stale copy of the file.
    let reach = if args.old_is_dead { Reach::Any } else { Reach::Majority(*args.timeout) };
    let mut publisher = Publisher::begin(&args.config, reach).await?;
    let before = Cluster::load(&args.config)?;
    let old = find_node(&before, &args.node)?;
    let issuer = Issuer::of(&before)?;
    let census = Census::take(&before).await;

    let mut file = ClusterFile::read(&args.config)?;
    former_shares::review(&mut file, &census)?;
    move_node(&mut file, &args, old)?;
    if args.zone.as_ref().is_some_and(|zone| *zone != old.zone) {
        former_shares::record(&mut file, &before, old)?;
    }
    let (cluster, absent) = publisher.publish(file).await?;
    let new = find_node(&cluster, &args.node)?;
    say(format!(
        "{:?} now revokes generation {} of {}, and {} took it.",
        args.config,
        old.generation,
        old.name,
        counted(cluster.nodes().len() - absent.len(), "node")
    ));

    if !args.old_is_dead {
        wait_for_revocation(&cluster, new, *args.timeout).await?;
    }
    issuer.issue(&cluster, &[&new.name], pki::LIFETIME)?;
    explain_start(&cluster, new);

    // A keeper's status can be a heartbeat old, and this one must postdate the revocation.
    tokio::time::sleep(POLL_INTERVAL).await;
    let mut file = ClusterFile::read(&args.config)?;
    former_shares::review(&mut file, &Census::take(&cluster).await)?;
    publisher.publish(file).await.map(drop)
}

fn move_node(file: &mut ClusterFile, args: &Args, old: &Node) -> Result<()> {
    let entry = file.entry("node", &old.name)?;
    file::set(entry, "generation", i64::from(old.generation) + 1);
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

async fn wait_for_revocation(cluster: &Cluster, new: &Node, timeout: Duration) -> Result<()> {
    let began = Instant::now();
    let mut announced = String::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let census = Census::take(cluster).await;
        let unaware = |role| {
            let others = census.of_role(role).filter(|seen| seen.node.name != new.name);
            let unaware = others.filter(|seen| !has_revoked(seen, new));
            unaware.map(|seen| seen.node.name.as_str()).collect::<Vec<_>>().join(", ")
        };
        let (keepers, acceptors) = (unaware(Role::Keeper), unaware(Role::Acceptor));
        if keepers.is_empty() {
            say("Every keeper has revoked the old certificate.");
            if new.role == Role::Keeper && !acceptors.is_empty() {
                say(format!("Until they get the file, the old keeper can still use {acceptors}."));
            }
            return Ok(());
        }
        if began.elapsed() > timeout {
            bail!(
                "{keepers} did not confirm, so {} has no new certificate yet. Run this command \
                 again once they can, or with --old-is-dead if the old process can never run again",
                new.name
            );
        }
        if keepers != announced {
            say(format!("Waiting for {keepers} to confirm..."));
            announced = keepers;
        }
    }
}

/// Whether `seen` will have nothing more to do with the generations before `node`'s.
fn has_revoked(seen: &Answer, node: &Node) -> bool {
    // A node of this machine that is not running will read this very file when it starts.
    let is_stopped_here = seen.said.as_ref().is_err_and(net::Error::is_nobody_listening)
        && pki::LOOPBACK.contains(&seen.node.host());
    is_stopped_here || seen.generation_of(node) >= Some(node.generation.into())
}

fn explain_start(cluster: &Cluster, new: &Node) {
    say(format!(
        "\n{} generation {} may start at {} in {}, from that bundle and nothing else. Stop the old \
         process if it still runs, and in the bundle's folder run:\n\n  blindlog serve --config cluster.toml --node {0}\n\nIt catches up by itself; \
         `blindlog status --config {:?}` shows how far it has come.",
        new.name,
        new.generation,
        new.address,
        new.zone,
        cluster.path(),
    ));
}
