//! `blindlog fetch`: brings a copy of `cluster.toml` up to the edition that the keepers follow.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use config::{Cluster, Role};

use crate::commands::find_node;
use crate::health::census::Census;
use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// Any edition of the cluster's cluster.toml. What it holds now is kept in FILE.old
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take this keeper's copy, even if it is not the latest
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let ours = Cluster::load(&args.config)?;
    let census = Census::take(&ours).await;
    census.check_own_certificate()?;
    let keeper = match &args.from {
        Some(name) => Some(find_node(&ours, name)?).filter(|node| node.role == Role::Keeper),
        None => census.best_informed().map(|(_, keeper)| keeper),
    };
    let keeper = keeper.context("only a keeper that is running can give its copy")?;
    let theirs = net::fetch_layout(&ours, keeper).await?;
    if theirs.text_for(Role::Keeper) != ours.text_for(Role::Keeper) {
        fs::write(args.config.with_added_extension("old"), ours.text_for(Role::Keeper))?;
        net::pki::write_whole(&args.config.canonicalize()?, &theirs.text_for(Role::Keeper), 0o644)?;
    }
    say(format!("{:?} is edition {}, as {} has it.", args.config, theirs.edition, keeper.name));
    Ok(())
}
