//! Notes that a shard's log has begun, beside `data/`, where wiping that does not reach.
//!
//! A cluster that has lost every disk must not answer as an empty one.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use config::Cluster;
use paxos::ShardId;

use crate::host::{CONFIGURATION_SHARD, Host};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const NOTE: &str =
    "This shard has committed. While this file is here, no keeper begins it again.\n";

/// Whether anything in the folder of `file` shows that `shard` has committed a slot. Those that
/// were salvaged from another cluster do not count. A note that cannot be looked for may be there.
/// One from before the node was given `--data-dir` counts too.
pub fn has_begun(file: &Cluster, shard: ShardId) -> bool {
    shard == CONFIGURATION_SHARD && file.version > 0
        || [file, &file.clone().with_data_root(None)]
            .into_iter()
            .any(|it| folders::exists(&path(it, shard)).unwrap_or(true))
}

pub(crate) async fn keep_noted(host: &Host) -> Infallible {
    let file = host.identity().view().file().clone();
    let (mut noted, mut has_complained) = (BTreeSet::new(), false);
    loop {
        for (shard, keeper) in host.shards() {
            if noted.contains(&shard) || keeper.status().committed <= file.inherited_slots(shard) {
                continue;
            }
            let path = path(&file, shard);
            let write = move || {
                if path.exists() { Ok(()) } else { net::pki::write_whole(&path, NOTE, 0o644) }
            };
            match tokio::task::spawn_blocking(write).await {
                Ok(Err(_)) if std::mem::replace(&mut has_complained, true) => {}
                Ok(Err(error)) => tracing::warn!("cannot note that the log has begun: {error}"),
                _ => _ = noted.insert(shard),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// It names the cluster, since the machine may later serve a salvaged one.
fn path(file: &Cluster, shard: ShardId) -> PathBuf {
    file.own_folder("begun").join(format!("{}.shard-{shard}", file.id))
}
