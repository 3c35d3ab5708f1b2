//! The signing key's file, `pki/signing.key`, which keepers and the administrator hold.

use std::path::PathBuf;

use anyhow::{Context, Result};
use config::{Cluster, FoundersSignature, PublicKey};
use dealing::SigningKey;

use crate::key_command::KeyCommand;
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
    let wanted = cluster.public_key()?;
    let fits = |key: &SigningKey| key.verifying_key().0 == wanted.0;
    key_file::require(&path(cluster), "signing key", SigningKey::from_bytes, fits)
}

/// Like [`load`].
pub(crate) fn obtain(cluster: &Cluster, command: Option<KeyCommand>) -> Result<SigningKey> {
    let Some(command) = command else { return load(cluster) };
    tracing::info!("waiting for the signing key's command");
    let wanted = cluster.public_key()?;
    let mut keys = command.keys("signing key", SigningKey::from_bytes)?.into_iter();
    keys.find(|key| key.verifying_key().0 == wanted.0).context(
        "the signing key's command does not give this cluster's key, going by cluster.toml",
    )
}
