//! `blindlog apply`: makes an edited `cluster.toml` the next edition, and sends it to every node.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use config::Cluster;
use futures_util::future::join_all;

use crate::bundle;
use crate::census::Census;
use crate::file::{self, ClusterFile};
use crate::output::{counted, say};

#[derive(clap::Args)]
pub struct Args {
    /// The edited cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The right to make the next editions. Two commands at once would make different ones of the
/// same number, so this keeps out the others on this machine.
pub struct Publisher {
    /// The latest that any node follows.
    edition: u64,
    _lock: File,
}

pub async fn run(args: Args) -> Result<()> {
    let publisher = Publisher::begin(&args.config).await?;
    apply(publisher, ClusterFile::read(&args.config)?).await
}

pub async fn apply(mut publisher: Publisher, file: ClusterFile) -> Result<()> {
    let (cluster, absent) = publisher.publish(file).await?;
    if bundle::path(&cluster, "").exists() {
        bundle::refresh(&cluster)?;
    }
    let present = cluster.nodes().len() - absent.len();
    ensure!(present > 0, "no node could be reached; run `blindlog apply` once they can");
    say(format!("{} took edition {}.", counted(present, "node"), cluster.edition));
    if !absent.is_empty() {
        say(format!("Keepers will pass it to {} once they can be reached.", absent.join(", ")));
    }
    Ok(())
}

impl Publisher {
    pub async fn begin(config: &Path) -> Result<Self> {
        let pki_dir = Cluster::load(config)?.pki_dir();
        let _lock = File::open(&pki_dir).with_context(|| pki_dir.display().to_string())?;
        _lock.try_lock().context("another command is changing this cluster")?;

        let cluster = Cluster::load(config)?;
        let census = Census::take(&cluster).await;
        census.check_own_certificate()?;
        // Acceptors are not asked: one that lied could keep every change out.
        let keepers = census.of_role(config::Role::Keeper);
        let latest = keepers.filter_map(|it| Some((it.edition()?, &it.node.name))).max();
        if let Some((edition, name)) = latest.filter(|(edition, _)| *edition > cluster.edition) {
            bail!(
                "{name} follows edition {edition}, and this is {}; start from its copy",
                cluster.edition
            );
        }
        Ok(Self { edition: latest.map_or(cluster.edition, |(edition, _)| edition), _lock })
    }

    /// Saves `file` as the next edition, and offers it to all. Returns who did not take it.
    pub async fn publish(&mut self, mut file: ClusterFile) -> Result<(Cluster, Vec<String>)> {
        self.edition = file.parse().context("nothing was changed")?.edition.max(self.edition + 1);
        file::set(&mut file.document, "edition", i64::try_from(self.edition)?);
        let cluster = file.save()?;
        // Keepers first: where nodes share a file, an acceptor's copy must not take its place.
        let mut outcomes = Vec::new();
        for role in [config::Role::Keeper, config::Role::Acceptor] {
            let nodes = Vec::from_iter(cluster.nodes().iter().filter(|node| node.role == role));
            let offers = join_all(nodes.iter().map(|node| net::offer_layout(&cluster, node)));
            outcomes.extend(std::iter::zip(nodes.clone(), offers.await));
        }
        let mut absent = Vec::new();
        for (node, error) in
            outcomes.into_iter().filter_map(|(node, outcome)| Some((node, outcome.err()?)))
        {
            if matches!(error, net::Error::Refused(_)) && node.role == config::Role::Keeper {
                bail!("{} would not take {}: {error}", node.name, cluster.path().display());
            }
            absent.push(node.name.clone());
        }
        Ok((cluster, absent))
    }
}
