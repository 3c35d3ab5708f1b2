//! The site key's file, `pki/site.key`, and the dealer that a cluster's configuration calls for.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use config::{Cluster, KeyCheck};
use dealing::{Dealer, SiteKey};

use crate::key_file;

pub fn path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("site.key")
}

/// Makes the key of a new cluster. Returns what its `cluster.toml` must give as `site_key_check`.
pub fn create(path: &Path) -> Result<KeyCheck> {
    let key = SiteKey::random(&mut rand::rng());
    key_file::create(path, key.expose())?;
    Ok(KeyCheck(key.check()))
}

/// Fails unless the file at `path` is the key that `cluster` names. Under any other, a keeper
/// would take sound shares for forged, and deal ones that the others cannot read.
pub fn dealer(cluster: &Cluster, path: &Path) -> Result<Dealer> {
    let dealer = Dealer::new(cluster.sharing, cluster.quorums());
    let (file, config) = (path.display(), cluster.path().display());
    match (key_file::read(path, SiteKey::from_bytes)?, cluster.site_key_check) {
        (None, None) => Ok(dealer),
        (Some(key), Some(check)) if key.check() == check.0 => Ok(dealer.with_site_key(key)),
        (Some(key), Some(check)) => bail!(
            "{file} is not this cluster's site key: its check is {}, and {config} asks for \
             {check}. Copy the right one from another keeper, or from escrow",
            KeyCheck(key.check())
        ),
        (None, Some(_)) => bail!(
            "this cluster has a site key, but {file} is missing. Copy it from another keeper, or \
             from escrow: no share can be read without it"
        ),
        (Some(_), None) => bail!(
            "there is a site key in {file}, but {config} has no site_key_check. Put that line back \
             if it was lost. If the cluster was made without a key, remove the file: only \
             `blindlog recover --new-site-key` can add one"
        ),
    }
}
