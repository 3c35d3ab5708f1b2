//! `blindlog certify`: issues the certificates for a `cluster.toml` that was written by hand.

use std::path::PathBuf;

use anyhow::Result;
use config::Cluster;
use net::pki;

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The new cluster's cluster.toml. The certificates go into pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = Cluster::load(&args.config)?;
    pki::create(&cluster)?;
    say(format!(
        "The certificates are in {}. Give each machine cluster.toml, pki/ca.pem, and its own \
         pki/NAME.pem and pki/NAME-key.pem.\nGive it nothing else: any other key would let a \
         provider read records.",
        cluster.pki_dir().display()
    ));
    Ok(())
}
