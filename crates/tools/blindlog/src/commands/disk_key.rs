//! `blindlog disk-key rotate`, and the flags that say where a keeper's disk key comes from.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use config::{Cluster, Role};
use keeper_server::disk_key::{self, Source};
use keeper_server::key_command::KeyCommand;

use crate::commands::find_node;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a keeper's folder under a new disk key. Run it on that keeper's machine
    Rotate {
        /// The keeper's cluster.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The keeper's name. It may be running
        #[arg(long, value_name = "NAME")]
        node: String,
        /// As the keeper was given it
        #[arg(long, value_name = "DIR")]
        data_dir: Option<PathBuf>,
        #[command(flatten)]
        source: SourceArgs,
    },
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct SourceArgs {
    /// A file with this keeper's disk key, as 64 hexadecimal digits [default: disk-keys/NAME.key
    /// beside data/, which the keeper makes]
    #[arg(long, value_name = "FILE")]
    disk_key_file: Option<PathBuf>,
    /// A shell command that prints that key, such as one that asks a key service
    #[arg(long, value_name = "COMMAND")]
    disk_key_command: Option<String>,
}

impl SourceArgs {
    pub fn resolve(self, cluster: &Cluster, keeper: &str) -> Result<Source> {
        let file = self.disk_key_file.map(std::path::absolute).transpose()?.map(Source::File);
        let given = file.or(self.disk_key_command.map(KeyCommand).map(Source::Command));
        Ok(given.unwrap_or_else(|| Source::default_of(cluster, keeper)))
    }
}

pub fn run(Command::Rotate { config, node, data_dir, source }: Command) -> Result<()> {
    let cluster = Cluster::load(&config)?.with_data_root(data_dir);
    let is_keeper = find_node(&cluster, &node)?.role == Role::Keeper;
    ensure!(is_keeper, "{node} is an acceptor. It stores only shares, and has no disk key");
    disk_key::rotate(&cluster, &node, &source.resolve(&cluster, &node)?)?;
    say(format!(
        "Only the new disk key opens the folder of {node} now. Restart {node}, so that what it writes \
         from then on is also safe from the old key together with an old copy of the folder."
    ));
    Ok(())
}
