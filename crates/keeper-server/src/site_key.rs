//! The site key's file, `pki/site.key`, and the dealer that a cluster's configuration calls for.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, SiteKeyCheck};
use dealing::{Dealer, SiteKey};
use zeroize::Zeroizing;

pub fn path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("site.key")
}

/// Makes the key of a new cluster. Returns what its `cluster.toml` must give as `site_key_check`.
pub fn create(path: &Path) -> Result<SiteKeyCheck> {
    ensure!(!path.exists(), "{} already holds a site key, and is left alone", path.display());
    let key = SiteKey::random(&mut rand::rng());
    net::pki::write_whole(path, &Zeroizing::new(hex::encode(key.expose()) + "\n"), 0o600)?;
    Ok(SiteKeyCheck(key.check()))
}

/// Fails unless the file at `path` is the key that `cluster` names. Under any other, a keeper
/// would take sound shares for forged, and deal ones that the others cannot read.
pub fn dealer(cluster: &Cluster, path: &Path) -> Result<Dealer> {
    let dealer = Dealer::new(cluster.sharing, cluster.quorums());
    let (file, config) = (path.display(), cluster.path().display());
    match (read(path)?, cluster.site_key_check) {
        (None, None) => Ok(dealer),
        (Some(key), Some(check)) if key.check() == check.0 => Ok(dealer.with_site_key(key)),
        (Some(key), Some(check)) => bail!(
            "{file} is not this cluster's site key: its check is {}, and {config} asks for \
             {check}. Copy the right one from another keeper, or from escrow",
            SiteKeyCheck(key.check())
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

fn read(path: &Path) -> Result<Option<SiteKey>> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => Zeroizing::new(text.with_context(|| format!("cannot read {}", path.display()))?),
    };
    // The decoder's own complaint would quote a part of the key.
    let bytes = Zeroizing::new(hex::decode(text.trim_ascii()).unwrap_or_default());
    let key = SiteKey::from_bytes(&bytes);
    key.map(Some).with_context(|| format!("{} must hold 64 hexadecimal digits", path.display()))
}
