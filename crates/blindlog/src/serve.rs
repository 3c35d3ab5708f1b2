//! `blindlog serve`: runs one node until it is stopped, replaced, or meets a fault it cannot mend.
//!
//! All that a node has acknowledged is already on disk, so a signal simply ends the process.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result};
use config::{Cluster, Node, Role};
use records::{Records, Retention};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's cluster.toml. Certificates are in pki/ beside it, and data in data/NAME/
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of the node to run. Its data folder may be missing, empty or out of date
    #[arg(long, value_name = "NAME")]
    pub node: String,
    /// Threads for links to other nodes; a keeper has as many again for its clients
    /// [default: 4 for a keeper, else 1; at most one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// How to write the log, which goes to stderr
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: crate::logging::Format,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.config)?;
    let node = find_node(&cluster, &args.node)?.clone();
    let threads = args.threads.map(NonZeroUsize::get).unwrap_or(match node.role {
        Role::Keeper => 4,
        Role::Acceptor => 1,
    });
    tracing::info!("{} of cluster {} is starting on {}", node.name, cluster.id, node.address);
    crate::run_on(threads, play_role(cluster, &node))
}

pub fn find_node<'a>(cluster: &'a Cluster, name: &str) -> Result<&'a Node> {
    cluster.node(name).with_context(|| {
        let names: Vec<_> = cluster.nodes().iter().map(|node| node.name.as_str()).collect();
        format!("there is no node named {name}; choose one of {}", names.join(", "))
    })
}

async fn play_role(cluster: Cluster, node: &Node) -> Result<()> {
    match node.role {
        Role::Acceptor => acceptor::serve(cluster, &node.name).await,
        Role::Keeper => {
            let retention = Retention::from(&cluster.tuning_of(node));
            let keeper =
                keeper::start(cluster, &node.name, move || Records::new(retention)).await?;
            tokio::select! {
                outcome = etcd_api::serve(keeper.clone()) => outcome,
                fault = keeper.stopped() => Err(fault),
            }
        }
    }
}
