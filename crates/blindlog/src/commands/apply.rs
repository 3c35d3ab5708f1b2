//! `blindlog apply`: makes an edited `cluster.toml` the next edition, and sends it to every node.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::admin::file::ClusterFile;
use crate::admin::publisher::{Publisher, Reach};
use crate::output::{counted, say};

/// A busy keeper may take a few seconds to answer.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The edited cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Go ahead with few keepers in reach: you vouch that nobody is changing the file at the rest
    #[arg(long)]
    minority: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let publisher = Publisher::begin(
        &args.config,
        if args.minority { Reach::Any } else { Reach::Majority(PATIENCE) },
    )
    .await?;
    apply(publisher, ClusterFile::read(&args.config)?).await
}

pub async fn apply(mut publisher: Publisher, file: ClusterFile) -> Result<()> {
    let (cluster, absent) = publisher.publish(file).await?;
    let present = cluster.nodes().len() - absent.len();
    ensure!(present > 0, "no keeper could be reached; run `blindlog apply` once one can");
    say(format!("{} took edition {}.", counted(present, "node"), cluster.edition));
    if !absent.is_empty() {
        say(format!("Keepers will pass it to {} once they can be reached.", absent.join(", ")));
    }
    Ok(())
}
