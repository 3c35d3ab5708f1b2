//! The `blindlog` program. This is its list of [`commands`].

mod admin;
mod commands;
mod health;
mod monitor;
mod output;
mod process;
mod stamp;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

use crate::commands::{
    apply, audit, backup, cert, declare_lost, dev, disk_key, erase, fetch, import, init, inspect,
    plan, rebalance, record, recover, redeal, replace, restore, serve, site_key, status, upgrade,
};
use crate::process::logging::Log;
use crate::process::{allow_many_open_files, run_on};

/// A replicated record store whose log lives as secret shares on machines that cannot read it.
///
/// Trusted keepers hold the records and speak etcd's API. Acceptors, which may run anywhere, each
/// store one share of every write. To try it, run `blindlog dev`.
#[derive(Parser)]
#[command(version = version(), after_help = "Logs go to stderr. Set RUST_LOG=debug for more of them.")]
enum Command {
    /// Run a whole cluster on this machine, to try blindlog or to develop against it
    Dev(dev::Args),
    /// Save one record, to try a cluster out. Applications use any etcd client
    Put(record::Put),
    /// Print one record's value
    Get(record::Record),
    /// Turn a description of sites and hosts into a cluster.toml, and a bundle for each machine
    Init(init::Args),
    /// Check a layout, and explain what it survives and what it costs
    Plan(plan::Args),
    /// Run one node of a cluster
    Serve(serve::Args),
    /// Show how each node is, and how many more failures the cluster can take
    Status(status::Args),
    /// Have the cluster check and commit an edited cluster.toml. It names any nodes that must restart
    /// for a change
    Apply(apply::Args),
    /// Bring a copy of cluster.toml up to the committed version
    Fetch(fetch::Args),
    /// Put this release's protocol in force, once the nodes run it. Until then they can go back
    Upgrade(upgrade::Args),
    /// Issue, renew and revoke the certificates of nodes and clients
    #[command(subcommand)]
    Cert(cert::Command),
    /// Replace or move a node while the cluster runs
    Replace(replace::Args),
    /// Move shards onto new machines, or off old ones, while the cluster runs
    Rebalance(rebalance::Args),
    /// Deal every record afresh while the cluster runs, so that shares from before stop counting
    Redeal(redeal::Args),
    /// Add, change or remove the site key while the cluster runs
    #[command(subcommand)]
    SiteKey(site_key::Command),
    /// Change the key that encrypts a keeper's disk
    #[command(subcommand)]
    DiskKey(disk_key::Command),
    /// Say that some acceptors' disks are gone for good, so that a waiting cluster can go on
    DeclareLost(declare_lost::Args),
    /// Bring an encrypted backup up to date while the cluster runs, keep it so, or verify it
    Backup(backup::Args),
    /// Fill an empty cluster from a backup, or bring back one prefix in a running one, as of any time
    Restore(restore::Args),
    /// Remove the records under a prefix and their history for good, and see them leave every disk
    Erase(erase::Args),
    /// Print who read, wrote, watched, administered or was refused which keys, and when
    Audit(audit::Args),
    /// Salvage a lost cluster's records into a new one, from three or more acceptors' folders
    Recover(recover::Args),
    /// Fill an empty cluster from a running etcd or an earlier blindlog, with its revisions
    Import(import::Args),
    /// Show all that an acceptor's disk reveals, byte for byte
    Inspect(inspect::Args),
    /// Offer load to a cluster, or to etcd, check every answer, and report latency
    Bench(Box<bench::Args>),
    /// Print the script with which a shell completes these commands
    Completions { shell: clap_complete::Shell },
}

fn version() -> &'static str {
    let [earlier @ .., data] = net::stamp::FORMATS;
    let (release, earlier) = (env!("CARGO_PKG_VERSION"), earlier.join(", "));
    let protocol = Vec::from_iter(config::PROTOCOLS.map(|it| it.to_string())).join(" or ");
    format!("{release} (data format {data}, also opens {earlier}; protocol {protocol})").leak()
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "blindlog", &mut script);
    output::say(String::from_utf8(script)?);
    Ok(())
}

fn main() -> ExitCode {
    let command = Command::parse();
    let log = match &command {
        Command::Serve(args) => Log::of_node(&args.node, args.log_format),
        _ => Log::of_command(),
    };
    allow_many_open_files();
    let outcome = match command {
        Command::Dev(args) => run_on(1, dev::run(args)),
        Command::Put(args) => run_on(1, record::put(args)),
        Command::Get(args) => run_on(1, record::get(args)),
        Command::Serve(args) => serve::run(args),
        Command::Status(args) => run_on(1, status::run(args)),
        Command::Inspect(args) => inspect::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Init(args) => init::run(args),
        Command::Cert(command) => run_on(1, cert::run(command)),
        Command::Bench(args) => run_on(1, bench::run(*args)),
        Command::DeclareLost(args) => run_on(1, declare_lost::run(args)),
        Command::Backup(args) => run_on(8, backup::run(args)),
        Command::Restore(args) => run_on(8, restore::run(args)),
        Command::Audit(args) => run_on(2, audit::run(args)),
        Command::Erase(args) => run_on(1, erase::run(args)),
        Command::Recover(args) => recover::run(args),
        Command::Import(args) => run_on(4, import::run(args)),
        Command::Completions { shell } => print_completions(shell),
        Command::Apply(args) => run_on(1, apply::run(args)),
        Command::Fetch(args) => run_on(1, fetch::run(args)),
        Command::Upgrade(args) => run_on(1, upgrade::run(args)),
        Command::Rebalance(args) => run_on(1, rebalance::run(args)),
        Command::Redeal(args) => run_on(1, redeal::run(args)),
        Command::SiteKey(command) => run_on(1, site_key::run(command)),
        Command::DiskKey(command) => disk_key::run(command),
        Command::Replace(args) => run_on(1, replace::run(args)),
    };
    match outcome.and_then(|()| output::check_all_said()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log.last_words(&error);
            ExitCode::FAILURE
        }
    }
}
