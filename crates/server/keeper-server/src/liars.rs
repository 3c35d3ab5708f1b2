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
    let mut entries = load(&path).unwrap_or_else(|error| {
        tracing::warn!("ignoring {}: {error}", path.display());
        Entries::new()
    });
    let (mut saved, mut has_complained) = (entries.len(), false);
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
        if saved < entries.len() {
            match save(path.clone(), &entries).await {
                Ok(()) => (saved, has_complained) = (entries.len(), false),
                Err(_) if std::mem::replace(&mut has_complained, true) => {}
                Err(error) => tracing::warn!("cannot record a liar: {error}"),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Ignored challenges are left out, since an answer withdraws them.
fn lasting_offence(status: &Status, position: AcceptorId) -> Option<Offence> {
    let liar = status.liars.iter().find(|liar| liar.acceptor == position)?;
    (liar.offence != Offence::IgnoredChallenges).then_some(liar.offence)
}

fn load(path: &Path) -> Result<Entries> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Entries::new()),
        text => Ok(serde_json::from_slice(&text?)?),
    }
}

async fn save(path: PathBuf, entries: &Entries) -> Result<()> {
    let text = serde_json::to_string_pretty(entries)? + "\n";
    Ok(tokio::task::spawn_blocking(move || net::pki::write_whole(&path, &text, 0o600)).await??)
}
