//! A keeper that serves the [`Diary`] on its standard input, in place of the record store.
//!
//! ```text
//! $ appointments cluster.toml keeper-a1
//! book ada
//! ada 2027-01-04T09:30:00Z 6f1c0e5d22a9b874
//! ```
//!
//! The acceptors are the usual ones, from `blindlog serve`: they cannot tell what the log is for.

mod diary;

use anyhow::{Context, Result, bail, ensure};
use config::Cluster;
use diary::Diary;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

const NAME_BYTES_MAX: usize = 200;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, config, name] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: appointments CLUSTER_TOML KEEPER_NAME");
    };
    let cluster = Cluster::load(config)?;
    // Keepers may hold different shards, and each shard would be a diary of its own.
    let shards = cluster.shards().len();
    ensure!(shards == 1, "the diary needs a cluster of one shard, and {config} has {shards}");
    let host = keeper_server::start(cluster, name, |_| Diary).await?;
    let (_, keeper) = host.shards().pop_first().context("this keeper is no member of any shard")?;
    let mut requests = BufReader::new(stdin()).lines();
    loop {
        let request = tokio::select! {
            request = requests.next_line() => request?,
            fault = host.stopped() => return Err(fault),
        };
        let Some(request) = request else { return Ok(()) };
        match answer(&keeper, &request).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => println!("error: {error}"),
        }
    }
}

async fn answer(keeper: &keeper_server::Handle, request: &str) -> Result<String> {
    let answer = match request.split_once(' ') {
        Some(("book", patient)) if patient.len() <= NAME_BYTES_MAX => {
            keeper.write(patient.to_owned().into()).await?.to_vec()
        }
        None if request == "list" => keeper.read_with(diary::bookings).await??.join(&b", "[..]),
        None if request == "role" => return Ok(format!("{:?}", keeper.status().state)),
        _ => bail!("say `book NAME` (of up to {NAME_BYTES_MAX} bytes), `list` or `role`"),
    };
    Ok(String::from_utf8(answer)?)
}
