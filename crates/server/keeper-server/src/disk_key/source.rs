//! A [`Source`] gives a keeper its disk key: 64 hexadecimal digits, and any former keys on later lines.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::{fmt, fs};

use anyhow::{Context, Result};
use config::Cluster;
use zeroize::Zeroizing;

use super::Keys;
use crate::key_command::KeyCommand;

#[derive(Clone)]
pub enum Source {
    /// It is made if the data folder needs no key yet.
    OwnFile(PathBuf),
    File(PathBuf),
    Command(KeyCommand),
}

impl Source {
    /// It is not in `pki/`, which a node may not write to and a new bundle replaces.
    pub fn default_of(cluster: &Cluster, keeper: &str) -> Self {
        Self::OwnFile(cluster.own_folder("disk-keys").join(format!("{keeper}.key")))
    }

    pub(super) fn path(&self) -> Option<&PathBuf> {
        match self {
            Self::OwnFile(path) | Self::File(path) => Some(path),
            Self::Command(_) => None,
        }
    }

    /// Empty only if an own file has yet to be made.
    pub(super) fn read(&self) -> Result<Keys> {
        let text = Zeroizing::new(match self {
            Self::OwnFile(path) | Self::File(path) => match fs::read(path) {
                Err(error)
                    if error.kind() == ErrorKind::NotFound && matches!(self, Self::OwnFile(_)) =>
                {
                    return Ok(Keys::default());
                }
                text => text.with_context(|| format!("cannot read {self}"))?,
            },
            Self::Command(command) => {
                tracing::info!("waiting for {self}");
                std::mem::take(&mut *command.run("disk key")?)
            }
        });
        parse(&text).with_context(|| format!("{self} must give 64 hexadecimal digits"))
    }
}

/// A command is not shown, since it may hold a password.
impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.path() {
            Some(path) => write!(f, "the disk key's file {}", path.display()),
            None => f.write_str("the disk key's command"),
        }
    }
}

/// The decoder's own complaint would quote a part of the key.
fn parse(text: &[u8]) -> Option<Keys> {
    let mut keys = Keys::default();
    for digits in str::from_utf8(text).ok()?.trim_start_matches('\u{feff}').split_whitespace() {
        keys.push(hex::FromHex::from_hex(digits).ok()?);
    }
    Some(keys).filter(|keys| !keys.is_empty())
}
