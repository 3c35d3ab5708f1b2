//! `blindlog-liar` takes the place of `blindlog serve` for one acceptor, with that acceptor's
//! certificate and folder. It is for tests: the product links none of it.

mod plots;
mod shard;
#[path = "../../../tools/blindlog/src/stamp.rs"]
mod stamp;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use config::Cluster;
use liar::Loot;
use net::{Identity, Topic};
use paxos::KeeperId;
use paxos::acceptor::Seat;
use serde_json::json;

use crate::plots::Plots;

/// Runs an acceptor that lies to the keepers.
#[derive(Parser)]
struct Args {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[arg(long, value_name = "NAME")]
    node: String,
    /// One of the plots that crates/testing/liar/src/plot.rs names, or a number: the seed of random plots.
    #[arg(long)]
    plot: Plots,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Args { config, node, plot } = Args::parse();
    let cluster = Cluster::load(&config)?;
    // A liar runs on any folder, but the honest program may follow it, and needs a stamp.
    _ = stamp::claim(&cluster.data_dir(&node), &cluster, config::Role::Acceptor, cluster.protocol);
    let identity = Identity::load(&cluster, &node)?;
    // Asked by an operator, it says that all is well.
    let well = acceptor::Status { state: acceptor::State::Voting, ..Default::default() };
    let shards = BTreeMap::from_iter(cluster.shards().iter().map(|it| (it.id, well.clone())));
    let listener = net::listen(&identity, move || json!({ "shards": shards })).await?;
    // One for all shards, so that what was meant for one can be shown to another.
    let loot = Loot::default();
    let (node, mut services) = (identity.node(), Vec::new());
    // It serves every shard, and retires from none.
    for id in cluster.shards().iter().map(|shard| shard.id) {
        let seat =
            Seat { cluster: cluster.id, shard: id, number: node.share.expect("an acceptor") };
        let (folder, tuning) = (cluster.shard_dir(&node.name, id), cluster.tuning_of(node));
        let shard = shard::Shard::open(&folder, seat, &tuning, &plot, &loot)?;
        let (requests, inbox) = std::sync::mpsc::channel();
        let places = cluster.membership(id);
        services.push(listener.serve(Topic::Shard(id), move |from, request, replies| {
            let spare = KeeperId(places.keepers.len() as u8 - 1);
            _ = requests.send((places.place_of(from).unwrap_or(spare), request, replies.clone()));
        }));
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || shard.serve(inbox, &runtime));
    }
    std::future::pending().await
}
