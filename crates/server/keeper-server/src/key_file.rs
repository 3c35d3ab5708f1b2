//! A keeper's secrets are files in `pki/`, each of 64 hexadecimal digits: short enough to print.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

/// Never overwrites: the key that is there may be the only copy.
pub fn create(path: &Path, key: &[u8]) -> Result<()> {
    ensure!(!path.exists(), "{} already holds a key, and is left alone", path.display());
    Ok(net::pki::write_new(path, &Zeroizing::new(hex::encode(key) + "\n"), 0o600)?)
}

/// Reads a key that the cluster cannot do without. `fits` holds it against `cluster.toml`.
pub fn require<Key>(
    path: &Path,
    what: &str,
    from_bytes: fn(&[u8]) -> Option<Key>,
    fits: impl Fn(&Key) -> bool,
) -> Result<Key> {
    const ADVICE: &str = "Copy it from another keeper, the administrator's folder or escrow. If \
                          every copy is lost, `blindlog recover` needs none";
    let file = path.display();
    let key = read(path, from_bytes)?;
    let key = key.with_context(|| {
        format!("{file} is missing, and no keeper runs without the {what}. {ADVICE}")
    })?;
    ensure!(fits(&key), "{file} is not this cluster's {what}, going by cluster.toml. {ADVICE}");
    Ok(key)
}

/// `None` if there is no such file.
pub fn read<Key>(path: &Path, from_bytes: fn(&[u8]) -> Option<Key>) -> Result<Option<Key>> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => Zeroizing::new(text.with_context(|| format!("cannot read {}", path.display()))?),
    };
    // The decoder's own complaint would quote a part of the key.
    let bytes = Zeroizing::new(hex::decode(text.trim_ascii()).unwrap_or_default());
    let key = from_bytes(&bytes);
    key.map(Some).with_context(|| format!("{} must hold 64 hexadecimal digits", path.display()))
}
