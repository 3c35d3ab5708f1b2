//! `blindlog-liar` takes the place of `blindlog serve` for one acceptor, with that acceptor's
//! certificate and folder. It is for tests: the product links none of it.

mod plots;
mod shard;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use config::Cluster;
use liar::Loot;
use net::Identity;
use paxos::ShardId;
use paxos::acceptor::Seat;
use serde_json::json;
use tenancy::{Landlord, Tenancy};

use crate::plots::Plots;

/// Runs an acceptor that lies to the keepers.
#[derive(Parser)]
struct Args {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[arg(long, value_name = "NAME")]
    node: String,
    /// One of the plots that crates/liar/src/plot.rs names, or a number: the seed of random plots.
    #[arg(long)]
    plot: Plots,
}

struct Host {
    identity: Identity,
    listener: net::Listener,
    plot: Plots,
    /// One for all shards, so that what was meant for one can be shown to another.
    loot: Loot,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Args { config, node, plot } = Args::parse();
    let cluster = Cluster::load(&config)?;
    let identity = Identity::load(&cluster, &node)?;
    // Asked by an operator, it says that all is well.
    let well = acceptor::Status { state: acceptor::State::Voting, ..Default::default() };
    let shards = BTreeMap::from_iter(cluster.shards().iter().map(|it| (it.id, well.clone())));
    let listener = net::listen(&identity, move || json!({ "shards": shards })).await?;
    let host = Host { identity: identity.clone(), listener, plot, loot: Loot::default() };
    Err(Tenancy::begin(&identity, host).await?.follow().await)
}

impl Landlord for Host {
    type Tenant = (net::Service, std::thread::JoinHandle<()>);

    async fn open(&self, cluster: &Cluster, id: ShardId, _: config::Seat) -> Result<Self::Tenant> {
        let node = self.identity.node();
        let seat =
            Seat { cluster: cluster.id, shard: id, number: node.share.expect("an acceptor") };
        let (folder, tuning) = (cluster.shard_dir(&node.name, id), cluster.tuning_of(node));
        let shard = shard::Shard::open(&folder, seat, &tuning, &self.plot, &self.loot)?;
        let (requests, inbox) = std::sync::mpsc::channel();
        let service = self.listener.serve(id, move |from, request, replies| {
            _ = requests.send((from, request, replies.clone()));
        });
        let runtime = tokio::runtime::Handle::current();
        Ok((service, std::thread::spawn(move || shard.serve(inbox, &runtime))))
    }

    async fn close(&self, _: ShardId, (service, thread): Self::Tenant) {
        drop(service);
        _ = tokio::task::spawn_blocking(move || thread.join()).await;
    }
}
