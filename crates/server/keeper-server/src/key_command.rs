//! A [`KeyCommand`] prints a key, so that no file on the keeper's machine need hold it.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

/// For `sh`. It is never shown, since it may hold a password.
#[derive(Clone)]
pub struct KeyCommand(pub String);

/// Where a keeper gets its keys. Those without a command come from `pki/`.
pub struct KeySources {
    pub disk: crate::disk_key::Source,
    pub signing: Option<KeyCommand>,
    pub site: Option<KeyCommand>,
}

impl KeyCommand {
    /// Returns what it printed. `what` names the key.
    pub fn run(&self, what: &str) -> Result<Zeroizing<Vec<u8>>> {
        let output = Command::new("/bin/sh").args(["-c", &self.0]).stdin(Stdio::null()).output();
        let output = output.with_context(|| format!("cannot run the {what}'s command"))?;
        let (printed, complaint) =
            (Zeroizing::new(output.stdout), String::from_utf8_lossy(&output.stderr));
        ensure!(
            output.status.success(),
            "the {what}'s command failed, with {}: {:?}",
            output.status,
            complaint.trim()
        );
        Ok(printed)
    }

    /// One or more, each of 64 hexadecimal digits.
    pub fn keys<Key>(&self, what: &str, from_bytes: fn(&[u8]) -> Option<Key>) -> Result<Vec<Key>> {
        let printed = self.run(what)?;
        let words = printed.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty());
        // The decoder's own complaint would quote a part of the key.
        let keys = words.map(|it| from_bytes(&Zeroizing::new(hex::decode(it).ok()?)));
        let keys = keys.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty());
        keys.with_context(|| format!("the {what}'s command must give 64 hexadecimal digits"))
    }
}
