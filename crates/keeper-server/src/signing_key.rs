//! The signing key's file, `pki/signing.key`, which keepers and the administrator hold.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use config::{Cluster, FoundersSignature, PublicKey};
use dealing::SigningKey;

use crate::key_file;

pub fn path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("signing.key")
}

/// Makes the key of a new cluster. Returns what its `cluster.toml` must give as `public_key` and
/// as `founders`.
pub fn create(cluster: &Cluster) -> Result<(PublicKey, FoundersSignature)> {
    let key = SigningKey::random(&mut rand::rng());
    key_file::create(&path(cluster), key.expose())?;
    Ok((PublicKey(key.verifying_key().0), cluster.sign_founders(&key)))
}

/// Fails unless the file holds the key that `cluster` names. With any other, a keeper would take
/// honest acceptors for liars.
pub fn load(cluster: &Cluster) -> Result<SigningKey> {
    const ADVICE: &str = "Copy it from another keeper, the administrator's folder or escrow. If \
                          every copy is lost, `blindlog recover` needs none";
    let (wanted, path) = (cluster.public_key()?, path(cluster));
    let (file, config) = (path.display(), cluster.path().display());
    let Some(key) = key_file::read(&path, SigningKey::from_bytes)? else {
        bail!("{file} is missing, and no keeper runs without the cluster's signing key. {ADVICE}");
    };
    ensure!(
        key.verifying_key().0 == wanted.0,
        "{file} is not this cluster's signing key: it does not match the public_key in {config}. \
         {ADVICE}"
    );
    Ok(key)
}
