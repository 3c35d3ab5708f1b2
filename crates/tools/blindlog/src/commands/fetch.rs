//! `blindlog fetch`: brings a copy of `cluster.toml` up to the committed version.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use config::{Cluster, Role, Spread};
use keeper_server::admin;
use keeper_server::shard_key::ShardMap;
use membership::{CONFIGURATION_BYTES_MAX, Configuration};
use net::pki;

use crate::admin::bundle;
use crate::admin::editor::{self, Timeout};
use crate::admin::file::ClusterFile;
use crate::admin::latest::keep_replacements;
use crate::commands::find_node;
use crate::output::say;

/// A provider may hand over a file of any size. This leaves ample room for each shard's opening.
const DIRECTORY_BYTES_MAX: u64 = CONFIGURATION_BYTES_MAX as u64 + (16 << 20);

#[derive(clap::Args)]
pub struct Args {
    /// Any version of the cluster's cluster.toml. What it holds now is kept in FILE.old
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take the last version that this keeper has heard of. That needs no quorum, and may be old
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Take it from a copy of an acceptor's data/NAME/directory, when no keeper is left. That lacks
    /// the clients' rights, and its provider could have edited it
    #[arg(long, value_name = "FILE", conflicts_with = "from")]
    stored: Option<PathBuf>,
    #[command(flatten)]
    timeout: Timeout,
}

pub async fn run(args: Args) -> Result<()> {
    let _lock = editor::lock(&args.config)?;
    let ours = Cluster::load(&args.config)?;
    bundle::check(&ours)?;
    let committed = match (&args.from, &args.stored) {
        (None, None) => admin::fetch(&ours, args.timeout.get()).await?,
        (None, Some(path)) => stored(&ours, path).with_context(|| path.display().to_string())?,
        (Some(name), _) => {
            let keeper = Some(find_node(&ours, name)?).filter(|node| node.role == Role::Keeper);
            admin::last_heard(&ours, keeper.context("only a keeper has the configuration")?).await?
        }
    };
    let old = ClusterFile::read(&args.config)?;
    let mut new = ClusterFile::new(&committed.text, args.config.clone())?;
    if args.stored.is_some() {
        find_spread(&mut new, &old)?;
    }
    let theirs = new.parse()?;
    for keeper in keep_replacements(&ours, &committed, &mut new)? {
        say(format!(
            "Kept the replacement of {keeper}; `blindlog apply` commits it, and so does any other \
             change. If it was given up, run `blindlog replace --node {keeper} --cancel` first."
        ));
    }
    // No other file says which of those have been given up.
    for (subject, &revocation) in &ours.revocations {
        if let Some((name, generation)) = subject.split_once('/')
            && theirs.keepers().any(|it| it.name == name)
            && generation.parse().is_ok_and(|it: u32| it >= committed.next_generation(name))
            && theirs.series_of(subject) < revocation.below_series
        {
            new.set_revocation(subject, revocation)?;
            say(format!("Kept the revocation of {subject}; `blindlog apply` commits it."));
        }
    }
    if new.document.to_string() != ours.text() {
        pki::write_whole(&args.config.with_added_extension("old"), ours.text(), 0o600)?;
        new.save()?;
    }
    // Even if the file was up to date, since an earlier try may have ended here.
    bundle::refresh_existing(&Cluster::load(&args.config)?)?;
    say(format!("{:?} is at version {}.", args.config, committed.version));
    Ok(())
}

/// Acceptors are not told `spread`. The shard key's check shows whether it is the `old` file's, the
/// one that `init` writes, or none.
fn find_spread(new: &mut ClusterFile, old: &ClusterFile) -> Result<()> {
    let usual: toml_edit::DocumentMut = Spread::default().to_toml().parse()?;
    let mut fits = Ok(());
    for spread in [old.document.get("spread"), usual.get("spread"), None] {
        new.document["spread"] = spread.cloned().unwrap_or_default();
        fits = new.parse().and_then(|it| ShardMap::load(&it)).map(drop);
        if fits.is_ok() {
            break;
        }
    }
    fits.context(
        "nothing was changed. Acceptors are not told `spread`: if the cluster has that line, write \
         it at the top of this file as it was",
    )
}

/// Nodes never rewrite their `cluster.toml`, so only this tells a new folder what has been revoked.
fn stored(ours: &Cluster, path: &Path) -> Result<Configuration> {
    let mut bytes = Vec::new();
    File::open(path)?.take(DIRECTORY_BYTES_MAX).read_to_end(&mut bytes)?;
    let directory = net::intact_directory(ours, Role::Acceptor, &bytes);
    let found = directory.as_ref().and_then(|it| it.configuration());
    let found = found.context("it is damaged, or is no directory of this cluster's acceptors")?;
    let theirs = Cluster::parse(&found.text, ours.path())?;
    ensure!((theirs.id, theirs.charter()) == (ours.id, ours.charter()), "it is another cluster's");
    ensure!(theirs.version >= ours.version, "it has version {}, which is older", theirs.version);
    Ok(Configuration::clone(found))
}
