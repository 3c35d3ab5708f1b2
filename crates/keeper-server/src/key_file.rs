//! A keeper's secrets are files in `pki/`, each of 64 hexadecimal digits: short enough to print.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

/// Never overwrites: the key that is there may be the only copy.
pub fn create(path: &Path, key: &[u8]) -> Result<()> {
    ensure!(!path.exists(), "{} already holds a key, and is left alone", path.display());
    Ok(net::pki::write_whole(path, &Zeroizing::new(hex::encode(key) + "\n"), 0o600)?)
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
