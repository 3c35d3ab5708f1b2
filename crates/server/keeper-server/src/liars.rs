//! Keeps the acceptors that this keeper has caught lying in a file, so that a restart does not make
//! them spares again. One that is caught in one shard is named in all that this keeper runs.
//!
//! An entry is for one generation of a node, and so never applies to its replacement.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use keeper::{Input, Offence, Status};
use paxos::{AcceptorId, MemberId};
use serde::{Deserialize, Serialize};

use crate::Host;

/// In the keeper's data folder.
const FILE: &str = "liars.json";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Entry {
    /// Only for whoever reads the file.
    name: String,
    offence: Offence,
}

type Entries = BTreeMap<MemberId, Entry>;

pub(crate) async fn keep_liars_named(host: &Host) -> Infallible {
    let identity = host.identity();
    let path = identity.cluster().data_dir(&identity.node().name).join(FILE);
    let (mut entries, mut has_complained) = (Entries::new(), false);
    // How many the file has. It is not written before it has been read.
    let mut saved = None;
    loop {
        for keeper in host.shards().into_values() {
            let status = keeper.status();
            for (position, member) in status.membership.positions() {
                match (lasting_offence(&status, position), entries.get(&member.id)) {
                    (Some(offence), None) => {
                        entries.insert(member.id, Entry { name: member.name.clone(), offence });
                    }
                    (None, Some(entry)) => keeper.deliver(Input::Accuse(member.id, entry.offence)),
                    _ => {}
                }
            }
        }
        match reconcile(&path, &mut entries, saved).await {
            Ok(count) => (saved, has_complained) = (Some(count), false),
            Err(_) if std::mem::replace(&mut has_complained, true) => {}
            Err(error) => tracing::warn!("trying {} again: {error}", path.display()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Ignored challenges are left out, since an answer withdraws them.
fn lasting_offence(status: &Status, position: AcceptorId) -> Option<Offence> {
    let liar = status.liars.iter().find(|liar| liar.acceptor == position)?;
    liar.offence.is_lasting().then_some(liar.offence)
}

/// Reads the file unless that has been done, or else saves what is new. Returns how many it has.
async fn reconcile(path: &Path, entries: &mut Entries, saved: Option<usize>) -> Result<usize> {
    match saved {
        None => {
            let stored = load(path).await?;
            let count = stored.len();
            entries.extend(stored);
            Ok(count)
        }
        Some(count) if count == entries.len() => Ok(count),
        Some(_) => save(path.into(), entries).await.map(|()| entries.len()),
    }
}

/// Only damage is passed over. A file that cannot be read may be sound.
async fn load(path: &Path) -> Result<Entries> {
    match tokio::fs::read(path).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Entries::new()),
        text => Ok(serde_json::from_slice(&text?).unwrap_or_else(|error| {
            tracing::warn!("ignoring {}: {error}", path.display());
            Entries::new()
        })),
    }
}

async fn save(path: PathBuf, entries: &Entries) -> Result<()> {
    let text = serde_json::to_string_pretty(entries)? + "\n";
    Ok(tokio::task::spawn_blocking(move || net::pki::write_whole(&path, &text, 0o600)).await??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_that_could_not_be_read_is_read_later_and_loses_no_liar() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        let liar =
            |id| (MemberId(id), Entry { name: String::new(), offence: Offence::ForgedShare });
        std::fs::create_dir(&path).unwrap();
        let mut entries = Entries::from([liar(1)]);
        assert!(reconcile(&path, &mut entries, None).await.is_err());
        std::fs::remove_dir(&path).unwrap();
        save(path.clone(), &Entries::from([liar(2)])).await.unwrap();
        let saved = reconcile(&path, &mut entries, None).await.ok();
        reconcile(&path, &mut entries, saved).await.unwrap();
        assert_eq!(load(&path).await.unwrap().len(), 2);
    }
}
